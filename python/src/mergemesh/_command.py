"""Runs the `mergemesh` binary, which implements conversion, failover and verification."""

import functools
import json
import logging
import os
import shutil
import socket
import subprocess
import tempfile
import threading
from collections.abc import Callable, Generator, Mapping, Sequence
from contextlib import ExitStack, suppress
from contextvars import ContextVar
from importlib import metadata
from typing import Any

from mergemesh._errors import ClientError, InvalidInputError, MergemeshError, create_error

_USAGE_EXIT_STATUS = 2
_WARNING_POLL_SECONDS = 0.5
_WARNING_PREFIX = "warning: "

_logger = logging.getLogger("mergemesh")

inherited_descriptors = ContextVar[tuple[int, ...]]("inherited_descriptors", default=())
"""The file descriptors that the processes of this context inherit."""

# A fork during `Popen`, as of a DataLoader worker, would inherit the write ends of its pipes, and
# so delay their EOF until the fork exits. The lock is reentrant, since a signal handler may fork.
_spawn_lock = threading.RLock()
os.register_at_fork(
    before=_spawn_lock.acquire,
    after_in_parent=_spawn_lock.release,
    after_in_child=_spawn_lock.release,
)


@functools.cache
def _find_bundled_binary() -> str | None:
    try:
        files = metadata.files("mergemesh") or []
    except metadata.PackageNotFoundError:
        return None
    return next((str(file.locate()) for file in files if file.name == "mergemesh"), None)


def find_binary() -> str:
    path = os.environ.get("MERGEMESH_BINARY") or _find_bundled_binary() or shutil.which("mergemesh")
    if path is None:
        message = "the mergemesh binary is missing; install the wheel or set MERGEMESH_BINARY"
        raise ClientError("client_error", message)
    return path


def format_arguments(
    command: str, operands: Sequence[object], options: Mapping[str, object]
) -> list[str]:
    """Return a command line in which no operand or option value can be read as a flag.

    An option whose value is a list is repeated for each item.
    """
    flags = []
    for name, value in options.items():
        flag = "--" + name.removesuffix("_").replace("_", "-")
        if isinstance(value, list):
            flags += [f"{flag}={item}" for item in value]
        elif value is not None and value is not False:
            flags.append(flag if value is True else f"{flag}={value}")
    return [*command.split(), "--json", *flags, "--", *map(str, operands)]


def _log_warnings(descriptor: int, stop_event: threading.Event) -> None:
    """Log the warnings that are appended to `descriptor` until `stop_event`, and then close it."""
    offset = 0
    try:
        while not stop_event.wait(_WARNING_POLL_SECONDS):
            # The process shares the file position, which pread does not move.
            data = os.pread(descriptor, os.fstat(descriptor).st_size - offset, offset)
            lines, separator, _ = data.rpartition(b"\n")
            offset += len(lines) + len(separator)
            for line in lines.decode(errors="replace").splitlines():
                if line.startswith(_WARNING_PREFIX):
                    _logger.warning("%s", line.removeprefix(_WARNING_PREFIX))
    finally:
        os.close(descriptor)


def stream_command(
    arguments: Sequence[str],
    environment: Mapping[str, str],
    *,
    acknowledges: bool = False,
    logs_warnings: bool = False,
    register_process: Callable[[subprocess.Popen[bytes]], None] | None = None,
) -> Generator[dict[str, Any], str | None, None]:
    """Yield each JSON line that the binary prints. Closing the generator stops the process.

    With `acknowledges`, the process gets a line on its standard input after each value is used,
    which has the text that was sent to the generator, if any.
    With `logs_warnings`, its warnings go to the `mergemesh` logger while it runs.
    """
    with ExitStack() as stack:
        try:
            stderr = stack.enter_context(tempfile.TemporaryFile())
            command = [find_binary(), *arguments]
            with _spawn_lock:
                # Unlike the close of a pipe, a shutdown gives EOF although a fork has the socket.
                answers, stdin = socket.socketpair()
                stack.enter_context(answers).setblocking(True)
                with stdin:
                    stdin.setblocking(True)
                    process = subprocess.Popen(
                        command,
                        stdin=stdin.fileno(),
                        stdout=subprocess.PIPE,
                        stderr=stderr,
                        pass_fds=inherited_descriptors.get(),
                        env={**os.environ, **environment},
                    )
        except OSError as error:
            raise ClientError("client_error", f"cannot run mergemesh: {error}") from error
        except ValueError as error:
            raise InvalidInputError("invalid_parameter", f"an argument: {error}") from error
        stack.enter_context(process)
        parent_id = os.getpid()
        assert process.stdout is not None
        try:
            if register_process is not None:
                register_process(process)
            if logs_warnings:
                stop_event = threading.Event()
                stack.callback(stop_event.set)
                thread_arguments = os.dup(stderr.fileno()), stop_event
                threading.Thread(target=_log_warnings, args=thread_arguments, daemon=True).start()
            for line in process.stdout:
                value = json.loads(line)
                if "error" in value:
                    raise create_error(value["error"]["code"], value["error"]["message"])
                answer = yield value
                if acknowledges:
                    # If the process has exited, its status is reported below.
                    with suppress(ConnectionError):
                        answers.sendall(f"{answer or ''}\n".encode())
            status = process.wait()
        finally:
            # A fork that exits closes its copy of this generator.
            if os.getpid() == parent_id:
                process.terminate()
                answers.shutdown(socket.SHUT_WR)
        if status != 0:
            stderr.seek(0)
            raise _describe_failure(status, stderr.read().decode(errors="replace").strip())


def _describe_failure(status: int, stderr: str) -> MergemeshError:
    if status == _USAGE_EXIT_STATUS:
        return InvalidInputError("invalid_parameter", stderr.partition("\n")[0])
    # The process was killed, so a write may have been sent.
    return create_error("outcome_unknown", f"mergemesh exited with status {status}: {stderr}")
