"""Provides the model that a push subtracts."""

import os
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING

from mergemesh._errors import MergemeshError, NotFoundError, VersionGoneError

if TYPE_CHECKING:
    from mergemesh._client import Client
    from mergemesh._state_dict import StrPath

BASE_NAME = "base"
"""As a parent, the pool's base."""


@dataclass(frozen=True)
class StartModel:
    """A version from which a training may have started."""

    set_digest: str
    """It is `BASE_NAME` for a base that no node has resolved."""
    path: Path | None
    """A local copy of the weights."""
    is_base: bool = False
    is_declared: bool = False
    """False for a directory or a channel, which may have had another version."""
    is_cached: bool = False
    """Whether `path` is in the client's cache, where no `pull` replaces it."""


@dataclass(frozen=True)
class PoolBases:
    """The bases of the pool that a name has resolved to, and of its ancestors."""

    address: str
    base_hash: str
    base_digest: str
    """The digest of the pool's version without contributions."""
    ancestor_base_hashes: list[str]

    def has_earlier_base(self) -> bool:
        return any(it != self.base_hash for it in self.ancestor_base_hashes)


@dataclass(frozen=True)
class PushTarget:
    """The arguments of a push, which can provide the model that the training started from."""

    client: "Client"
    pool: str
    parent: "StrPath | None" = None
    base: "StrPath | None" = None

    def _split_parent(self) -> tuple[Path | None, str | None]:
        """Split `PATH`, `PATH@DIGEST` or a version's name, as `push --parent` does."""
        text = None if self.parent is None else os.fspath(self.parent)
        if text is None or text == BASE_NAME:
            return None, text
        if Path(text).exists():
            return Path(text), None
        path, _, digest = text.rpartition("@")
        return (Path(path), digest) if path and Path(path).exists() else (None, text)

    def get_parent_path(self) -> Path | None:
        return self._split_parent()[0]

    def get_parent_name(self) -> str | None:
        return self._split_parent()[1]

    def fetch_start(self, version: "StrPath | None") -> StartModel:
        """Return a verified copy of `version`, or of the base if that is `None`."""
        parent, base = (None if it is None else os.fspath(it) for it in (version, self.base))
        result = self.client._run_command("fetch-start", self.pool, parent=parent, base=base)
        return StartModel(path=Path(result.pop("path")), **result)

    def fetch_bases(self) -> PoolBases:
        return PoolBases(**self.client._run_command("fetch-start", self.pool, list_bases=True))

    def has_version(self, set_digest: str) -> bool | None:
        """Return whether the pool has had `set_digest`, or `None` if no node answers."""
        try:
            self.client.diff(self.pool, set_digest, set_digest)
        except NotFoundError as error:
            # The pool's base may have the mark of another pool's version.
            return isinstance(error, VersionGoneError)
        except MergemeshError:
            return None
        return True

    def list_downloads(self) -> list[str]:
        """Return the versions that the team has last downloaded from the node."""
        result = self.client._run_command("fetch-start", self.pool, list_downloads=True)
        return list(result["versions"])
