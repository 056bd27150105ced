"""Finds the tensors outside an adapter that a training has changed.

A trained parameter can be frozen again, so only a comparison with the model that was loaded tells.
A difference from any other model must not be pushed, since it is other teams' contributions.
"""

import warnings
import zlib
from collections import defaultdict
from collections.abc import Container, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any

from mergemesh._errors import InvalidInputError, NotFoundError
from mergemesh._peft import get_base_model, is_sharded, iterate_base_tensors
from mergemesh._pretrained import (
    VERSION_KEY,
    convert_to_stored_form,
    is_hub_snapshot,
    is_pool_snapshot,
    list_source_directories,
    open_stored_tensors,
    read_set_digest,
)

if TYPE_CHECKING:
    from mergemesh._client import Client
    from mergemesh._state_dict import StrPath


@dataclass(frozen=True)
class PushTarget:
    """The arguments of a push, which can provide the model that the training started from."""

    client: "Client"
    pool: str
    parent: "StrPath | None" = None
    base: "StrPath | None" = None

    def get_parent_path(self) -> Path | None:
        return Path(self.parent) if self.parent is not None and Path(self.parent).exists() else None

    def fetch_start(self, adapter_directory: Path, version: str | None) -> Path:
        """Return the path of a cached copy of `version`, or of the base if that is `None`."""
        operands = self.pool, adapter_directory
        return Path(self.client._run_command("fetch-start", *operands, parent=version)["path"])


@dataclass(frozen=True)
class _Comparison:
    """How the tensors of a model differ from those of some files."""

    set_digest: str | None
    is_loaded_model: bool
    """Whether the files are known to be those that the model loaded."""
    compared_names: set[str]
    changed_names: set[str]

    def is_conclusive(self, frozen_names: set[str]) -> bool:
        """Return whether the files have the start of the training, given the `frozen_names`."""
        if frozen_names and frozen_names.isdisjoint(self.compared_names):
            return False
        return self.is_loaded_model or frozen_names.isdisjoint(self.changed_names)


def _get_local_value(value: Any) -> Any:
    return (value.to_local() if hasattr(value, "to_local") else value).detach()


def _is_readable(value: Any) -> bool:
    return not (value.is_meta or is_sharded(value))


def _compute_checksum(value: Any) -> int:
    return zlib.crc32(_get_local_value(value).cpu().float().contiguous().numpy())


class ChangeDetector:
    """Compares a model with the local files that it may have loaded, as they are at this call."""

    def __init__(self, model: Any, target: PushTarget | None) -> None:
        self._model, self._target = model, target
        self._mark = getattr(getattr(get_base_model(model), "config", None), VERSION_KEY, None)
        self._checksums: dict[str, int] = {}
        self._comparisons: list[_Comparison] = []
        for path, is_loaded_model in self._list_local_models():
            comparison = self._compare_files(path, is_loaded_model)
            self._comparisons.append(comparison)
            if comparison.compared_names and (is_loaded_model or not comparison.changed_names):
                break
        self._comparisons.sort(key=lambda it: (not it.is_loaded_model, len(it.changed_names)))

    def _list_local_models(self) -> list[tuple[Path, bool]]:
        """Return paths, each with whether it certainly has the model that was loaded."""
        directories, models = list_source_directories(get_base_model(self._model)), []
        # A directory can be pulled again, and the Hub's cache does not name the loaded revision.
        expected_digest = self._mark or (self._target and str(self._target.parent))
        for path in directories:
            if (set_digest := read_set_digest(path)) is not None:
                models.append((path, set_digest == expected_digest))
            else:
                is_ambiguous = is_hub_snapshot(path) and (
                    len(list(path.parent.iterdir())) > 1 or is_pool_snapshot(path)
                )
                models.append((path, not is_ambiguous))
        parent_path = self._target.get_parent_path() if self._target else None
        if parent_path is not None and parent_path not in directories:
            is_marked = self._mark is not None and read_set_digest(parent_path) == self._mark
            models.append((parent_path, is_marked))
        return sorted(models, key=lambda entry: not entry[1])

    def _list_readable_tensors(self) -> dict[str, Any]:
        return {name: it for name, it in iterate_base_tensors(self._model) if _is_readable(it)}

    def _compare_files(self, path: Path, is_loaded_model: bool) -> _Comparison:
        base_model, tensors = get_base_model(self._model), self._list_readable_tensors()
        compared_names: set[str] = set()
        changed_names: set[str] = set()
        # A model computes these when it is loaded, as Marian does its position embeddings.
        unsaved_names = tuple(getattr(base_model, "_keys_to_ignore_on_save", None) or ())

        def compare_tensors(names: list[str]) -> bool:
            """Return false if the files have no counterpart of the tensors `names` together."""
            parts = {name: _get_local_value(tensors[name]) for name in names}
            if not stored.has_names(parts):
                parts = convert_to_stored_form(base_model, parts)
            if not stored.has_names(parts):
                return False
            compared_names.update(names)
            if not all(stored.has_tensor(*part) for part in parts.items()):
                changed_names.update(names)
            return True

        with open_stored_tensors(path) as stored:
            # A loader splits a stored tensor over sibling modules, as `qkv` into three projections.
            siblings = defaultdict(list)
            for name in tensors:
                if not name.endswith(unsaved_names) and not compare_tensors([name]):
                    segments = name.replace(".base_layer.", ".").split(".")
                    siblings[*segments[:-2], segments[-1]].append(name)
            for names in siblings.values():
                compare_tensors(names)
            for name in tensors.keys() - compared_names:
                value = tensors[name]
                if value.requires_grad and not stored.has_tensor(name, _get_local_value(value)):
                    changed_names.add(name)
        return _Comparison(read_set_digest(path), is_loaded_model, compared_names, changed_names)

    def record_checksums(self) -> None:
        """Prepare for later calls, by which the files and the model may have changed."""
        tensors = self._list_readable_tensors()
        self._checksums = {name: _compute_checksum(value) for name, value in tensors.items()}

    def find_loaded_digest(self) -> str | None:
        """Return the version that the model has loaded, if that is known."""
        equal_files = (it for it in self._comparisons if it.compared_names and not it.changed_names)
        return self._mark or next((comparison.set_digest for comparison in equal_files), None)

    def _iterate_comparisons(self, adapter_directory: Path) -> Iterator[_Comparison]:
        """Yield the local comparisons, and then those that may need a download."""
        yield from self._comparisons
        if (target := self._target) is None:
            return
        parent_name = None if target.get_parent_path() else target.parent
        for version in filter(None, [self._mark, parent_name]):
            # The version may be gone, and the mark of a base is that of another pool.
            with suppress(NotFoundError):
                yield self._compare_files(target.fetch_start(adapter_directory, str(version)), True)
        path = Path(target.base or target.fetch_start(adapter_directory, None))
        yield self._compare_files(path, not target.client.list_contributions(target.pool))

    def _select_changed_names(
        self, tensors: Mapping[str, Any], adapter_directory: Path
    ) -> set[str]:
        """Return which of `tensors` differ from the model that was loaded."""
        frozen_names = {name for name, value in tensors.items() if not value.requires_grad}
        differing_names: set[str] = set()
        for comparison in (
            self._iterate_comparisons(adapter_directory) if frozen_names else self._comparisons
        ):
            if comparison.is_conclusive(frozen_names):
                return comparison.changed_names
            differing_names = differing_names or comparison.changed_names & frozen_names
        if differing_names:
            message = (
                f"frozen tensors such as {min(differing_names)!r} differ from the pool's base, and "
                "the model that was loaded is not available, so they may be trained or be those "
                "of a merged version. Pass that version's digest as parent, or set requires_grad "
                "on the trained tensors, or push the directory of save_pretrained if only the "
                "adapter was trained"
            )
            raise InvalidInputError("invalid_payload", message)
        return tensors.keys() - frozen_names

    def list_changed_tensors(
        self, saved_names: Container[str], adapter_directory: Path
    ) -> dict[str, Any]:
        """Return the tensors beyond `saved_names` that differ from the model that was loaded."""
        tensors = {}
        for name, value in iterate_base_tensors(self._model):
            if name not in saved_names and _is_readable(value):
                tensors[name] = value
            elif name not in saved_names and value.requires_grad:
                message = (
                    f"{name!r} is trained outside the adapter, but is sharded or offloaded; "
                    "list its module in modules_to_save"
                )
                raise InvalidInputError("invalid_payload", message)
        changed_names = {
            name
            for name in tensors.keys() & self._checksums.keys()
            if _compute_checksum(tensors[name]) != self._checksums[name]
        }
        other_tensors = {name: it for name, it in tensors.items() if name not in changed_names}
        changed_names |= self._select_changed_names(other_tensors, adapter_directory)
        # A tied tensor has several names, of which the files have one.
        changed_ids = {id(tensors[name]) for name in changed_names & tensors.keys()}
        tensors = {name: value for name, value in tensors.items() if id(value) in changed_ids}
        if names := [name for name, value in tensors.items() if not value.requires_grad]:
            message = (
                f"{len(names)} frozen tensors, such as {names[0]!r}, differ from the model that "
                "was loaded, and are pushed with the adapter"
            )
            warnings.warn(message, stacklevel=2)
        return tensors
