"""Holds the temporary files of a training run, which a later run deletes after a kill."""

import fcntl
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from mergemesh._command import inherited_descriptors

_PREFIX = ".mergemesh-"
_LOCK_NAME = "callback.lock"


def delete_unused_directories(output_directory: Path) -> None:
    """Delete each `RunDirectory` whose lock no process holds."""
    for path in list(output_directory.glob(f"{_PREFIX}*/{_LOCK_NAME}")):
        with suppress(OSError):
            with path.open("r+b") as file:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            # The lock file goes last, so that a later run completes an interrupted deletion.
            for directory in [entry for entry in path.parent.iterdir() if entry.is_dir()]:
                shutil.rmtree(directory)
            shutil.rmtree(path.parent)


class RunDirectory:
    """A hidden directory in `output_directory`, whose file system allows links to checkpoints."""

    def __init__(self, output_directory: Path) -> None:
        output_directory.mkdir(parents=True, exist_ok=True)
        self._directory = tempfile.TemporaryDirectory(
            prefix=_PREFIX, dir=output_directory, ignore_cleanup_errors=True
        )
        path = Path(self._directory.name, f"{_LOCK_NAME}.new")
        self._lock_file = path.open("wb")
        # The file gets its name only once it is locked, which some file systems do not support.
        with suppress(OSError):
            fcntl.flock(self._lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            path.rename(path.with_name(_LOCK_NAME))

    def create_subdirectory(self) -> Path:
        return Path(tempfile.mkdtemp(dir=self._directory.name))

    @contextmanager
    def share_lock(self) -> Iterator[None]:
        """Let this thread's commands hold the lock too, since they may outlive this process."""
        token = inherited_descriptors.set((self._lock_file.fileno(),))
        try:
            yield
        finally:
            inherited_descriptors.reset(token)

    def delete_files(self) -> None:
        # NFS cannot remove a directory that has an open file.
        self._lock_file.close()
        self._directory.cleanup()
