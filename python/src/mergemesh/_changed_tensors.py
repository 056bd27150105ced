"""Finds the tensors outside an adapter that a training has changed.

A trained parameter can be frozen again, so only a comparison with the model that was loaded tells.
A difference from any other model must not be pushed, since it is other teams' contributions.
"""

import warnings
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import chain
from pathlib import Path
from typing import Any

from mergemesh._errors import InvalidInputError, MergemeshError, NotFoundError
from mergemesh._merge_rounding import RowSketch, is_merge_target
from mergemesh._peft import (
    find_local_region,
    get_base_model,
    get_local_value,
    is_factor,
    is_sharded,
    iterate_base_tensors,
    list_active_adapters,
    list_adapter_parameters,
)
from mergemesh._pretrained import (
    DIGEST_PREFIX_PATTERN,
    VERSION_KEY,
    RemoteShard,
    compute_checksum,
    convert_to_stored_form,
    is_hub_snapshot,
    is_pool_snapshot,
    list_source_directories,
    open_stored_tensors,
    read_set_digest,
)
from mergemesh._push_target import BASE_NAME, PushTarget


@dataclass(frozen=True)
class _Comparison:
    """How the tensors of a model differ from those of some files."""

    path: Path
    set_digest: str | None
    is_loaded_model: bool
    """Whether the model has loaded the files. `load_state_dict` may have replaced their values."""
    compared_names: set[str]
    changed_names: set[str]
    is_served_version: bool = False
    """Whether the files are a version that neither the config nor `parent` names."""
    has_other_originals: bool = False
    """Whether the originals of `modules_to_save` differ from the files, if those are a version."""


def _list_frozen_parameters(tensors: Mapping[str, Any]) -> set[str]:
    """Omit the buffers, which a forward pass changes without `requires_grad`."""
    from torch.nn import Parameter

    return {
        name for name, it in tensors.items() if isinstance(it, Parameter) and not it.requires_grad
    }


def is_readable(value: Any) -> bool:
    """Return whether this rank has `value`, or a shard of it that can be compared."""
    if value.is_meta:
        return False
    return not is_sharded(value) or (
        find_local_region(value) is not None and get_local_value(value).numel() > 0
    )


def _convert_readable_tensors(model: Any, tensors: Mapping[str, Any]) -> dict[str, Any]:
    """Return the stored form of `tensors`. Only the name of a sharded tensor can be converted."""
    import torch

    if not any(isinstance(it, RemoteShard) or is_sharded(it) for it in tensors.values()):
        return convert_to_stored_form(model, {n: get_local_value(it) for n, it in tensors.items()})
    # An operation on a sharded tensor may wait for the other ranks.
    placeholders = {name: torch.empty(it.shape, device="meta") for name, it in tensors.items()}
    originals = {id(placeholders[name]): value for name, value in tensors.items()}
    converted = convert_to_stored_form(model, placeholders)
    if all(id(value) in originals for value in converted.values()):
        return {name: originals[id(value)] for name, value in converted.items()}
    return dict(tensors)


def _is_row_shard(value: Any) -> bool:
    """Tensor parallelism may interleave the parts of a fused tensor along another dimension."""
    region = None if isinstance(value, RemoteShard) else find_local_region(value)
    return region is not None and region[1:] == tuple(slice(0, it) for it in value.shape[1:])


def _convert_padded_shards(model: Any, tensors: Mapping[str, Any], device: str) -> dict[str, Any]:
    """Return the stored form of this rank's `tensors`, with NaN for the elements of other ranks."""
    import torch

    padded_tensors = {}
    for name, value in tensors.items():
        padded_tensors[name] = torch.full(value.shape, torch.nan, dtype=value.dtype, device=device)
        if device != "meta":
            padded_tensors[name][find_local_region(value)] = get_local_value(value).to(device)
    return convert_to_stored_form(model, padded_tensors)


def _list_embedding_names(model: Any) -> set[str]:
    """Return the frozen tensors with one row for each token, unless the adapter replaces rows."""
    if any(".trainable_tokens_" in name for name, _ in model.named_parameters()):
        return set()
    weight_ids: set[int] = set()
    for method_name in "get_input_embeddings", "get_output_embeddings":
        with suppress(AttributeError, NotImplementedError):
            weight_ids.update(map(id, getattr(model, method_name)().parameters()))
    tensors = iterate_base_tensors(model)
    return {name for name, it in tensors if id(it) in weight_ids and not it.requires_grad}


def _create_shard_error(name: str, cause: str) -> InvalidInputError:
    message = f"{name!r} {cause}, but is sharded or offloaded; list its module in modules_to_save"
    return InvalidInputError("invalid_payload", message)


def compute_adapter_checksums(model: Any) -> tuple[int, ...]:
    """Return a checksum of each readable parameter of the active adapters."""
    return tuple(
        compute_checksum(value)
        for adapter in list_active_adapters(model)
        for _, value in list_adapter_parameters(model, adapter)
        if is_readable(value)
    )


def list_unsaved_names(model: Any) -> tuple[str, ...]:
    """`model` computes these when it is loaded, as Marian does its position embeddings."""
    return tuple(getattr(model, "_keys_to_ignore_on_save", None) or ())


def compare_with_files(
    model: Any, tensors: Mapping[str, Any], path: Path, is_loaded_model: bool
) -> _Comparison:
    base_model = get_base_model(model)
    compared_names: set[str] = set()
    changed_names: set[str] = set()
    unsaved_names = list_unsaved_names(base_model)

    def compare_tensors(names: list[str]) -> bool:
        """Return false if the files have no counterpart of the tensors `names` together."""
        parts = {name: tensors[name] for name in names}
        if not stored.has_names(parts):
            parts = _convert_readable_tensors(base_model, parts)
        has_tensor = stored.has_tensor
        if not stored.has_names(parts):
            parts = {name: tensors[name] for name in names}
            if not (
                all(map(_is_row_shard, parts.values()))
                and any(map(is_sharded, parts.values()))
                and stored.has_names(_convert_padded_shards(base_model, parts, "meta"))
            ):
                return False
            parts = _convert_padded_shards(base_model, parts, "cpu")
            has_tensor = stored.has_padded_tensor
        compared_names.update(names)
        allows_rounding = all(is_merge_target(name, tensors[name]) for name in names)
        if not all(has_tensor(*part, allows_rounding) for part in parts.items()):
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
            if value.requires_grad and not stored.has_tensor(name, value):
                changed_names.add(name)
    return _Comparison(path, read_set_digest(path), is_loaded_model, compared_names, changed_names)


class ChangeDetector:
    """Compares a model with the local files that it may have loaded, as they are at this call."""

    def __init__(self, model: Any, target: PushTarget | None) -> None:
        self._model, self._target = model, target
        self._mark = getattr(getattr(get_base_model(model), "config", None), VERSION_KEY, None)
        self._checksums: dict[tuple[str, bool], int] = {}
        """By name and by whether the tensor is sharded, which FSDP changes at a forward pass."""
        self._sketches: dict[tuple[str, bool], RowSketch] = {}
        self._comparisons: list[_Comparison] = []
        self._remote_changed_names: set[str] = set()
        """The frozen embeddings whose shards on other ranks differ from every available model."""
        self._start: _Comparison | None = None
        """The comparison that the last call of `list_changed_tensors` has used."""
        frozen_names = _list_frozen_parameters(self._list_readable_tensors())
        for path, is_loaded_model in self._list_local_models():
            comparison = self._compare_files(path, is_loaded_model)
            self._comparisons.append(comparison)
            names = comparison.changed_names
            if comparison.compared_names and not (
                names & frozen_names if is_loaded_model else names
            ):
                break
        self._comparisons.sort(key=lambda it: (not it.is_loaded_model, len(it.changed_names)))

    def _list_local_models(self) -> list[tuple[Path, bool]]:
        """Return paths, each with whether it certainly has the model that was loaded."""
        directories, models = list_source_directories(get_base_model(self._model)), []
        # A directory can be pulled again, and the Hub's cache does not name the loaded revision.
        expected_digest = self._mark or (self._target and self._target.get_parent_name())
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
            set_digest = read_set_digest(parent_path)
            models.append((parent_path, set_digest is not None and set_digest == expected_digest))
        return sorted(models, key=lambda entry: not entry[1])

    def _list_readable_tensors(self) -> dict[str, Any]:
        return {name: it for name, it in iterate_base_tensors(self._model) if is_readable(it)}

    def _compare_files(self, path: Path, is_loaded_model: bool) -> _Comparison:
        tensors = self._list_readable_tensors()
        comparison = compare_with_files(self._model, tensors, path, is_loaded_model)
        entries = iterate_base_tensors(self._model, includes_originals=True)
        originals = {name: it for name, it in entries if name not in tensors and is_readable(it)}
        if comparison.set_digest is None or not originals:
            return comparison
        changed_names = compare_with_files(self._model, originals, path, False).changed_names
        return replace(comparison, has_other_originals=bool(changed_names))

    def record_checksums(self) -> None:
        """Prepare for later calls, by which the files and the model may have changed."""
        tensors = self._list_readable_tensors()
        self._checksums = {
            (name, is_sharded(it)): compute_checksum(it) for name, it in tensors.items()
        }
        self._sketches = {
            (name, is_sharded(it)): RowSketch.from_weight(it)
            for name, it in tensors.items()
            if is_merge_target(name, it)
        }
        # The pool's served version changes too. Each save repeats a search that has failed.
        with suppress(MergemeshError):
            comparison = self._find_start(tensors)
            if comparison is not None and comparison not in self._comparisons:
                self._comparisons.insert(0, comparison)

    def compare_remote_embeddings(self, ranks: Sequence[Mapping[str, RemoteShard]]) -> None:
        """A job may set a few tokens' rows, which rank 0 lacks. `ranks` has the others' tensors."""
        names = _list_embedding_names(self._model)
        groups = [
            {name: it for name, it in tensors.items() if name in names and it.is_sharded}
            for tensors in ranks
        ]
        if not any(groups):
            return
        local_paths = (path for path, _ in self._list_local_models())
        changed_names: set[str] = set()
        # An outage must not stop the training, and leaves the start unknown.
        with suppress(MergemeshError):
            for path in chain(local_paths, (it.path for it in self._iterate_comparisons())):
                results = [compare_with_files(self._model, it, path, False) for it in groups]
                differing_names = {name for it in results for name in it.changed_names}
                if not differing_names and any(it.compared_names for it in results):
                    return
                changed_names = changed_names or differing_names
            self._remote_changed_names = changed_names

    def _has_changed(self, name: str, value: Any) -> bool:
        """Return whether `value` has changed beyond a rounding since `record_checksums`."""
        key = name, is_sharded(value)
        if key not in self._checksums or compute_checksum(value) == self._checksums[key]:
            return False
        sketch = self._sketches.get(key) if is_merge_target(name, value) else None
        return sketch is None or not sketch.matches_weight(value)

    def has_replaced_weights(self) -> bool:
        """Return whether the frozen tensors are a version's, and not those of the loaded files."""
        return (
            self._target is not None
            and self._target.parent is not None
            and self._start is not None
            and self._start.set_digest is not None
            and not self._start.changed_names
            and not self._start.has_other_originals
            and any(
                it.is_loaded_model and it.set_digest is None and it.changed_names
                for it in self._comparisons
            )
        )

    def find_loaded_commit(self) -> str | None:
        """Return the revision in the Hub's cache whose weights the frozen tensors have."""
        if self._start is None or not is_hub_snapshot(path := self._start.path):
            return None
        return path.name if path in list_source_directories(get_base_model(self._model)) else None

    def find_loaded_digest(self) -> str | None:
        """Return the version that the model has loaded, if that is known."""
        equal_files = (it for it in self._comparisons if it.compared_names and not it.changed_names)
        return self._mark or next((comparison.set_digest for comparison in equal_files), None)

    def _iterate_comparisons(self) -> Iterator[_Comparison]:
        """Yield the local comparisons, and then those that may need a download."""
        yield from self._comparisons
        if (target := self._target) is None:
            return

        def compare_version(version: str | None, is_loaded_model: bool) -> _Comparison:
            path = target.fetch_start(version).path
            assert path is not None
            return self._compare_files(path, is_loaded_model)

        for version in filter(None, [self._mark, target.get_parent_name()]):
            # The version may be gone, and the mark of a base is that of another pool.
            with suppress(NotFoundError):
                yield compare_version(version, True)
        yield compare_version(None, not self._has_contributions)
        if not self._has_contributions:
            return
        # A model records neither its `cache_dir` nor its commit, but the node saw its download.
        has_files = any(comparison.compared_names for comparison in self._comparisons)
        versions = [] if has_files else target.list_downloads()
        with suppress(NotFoundError):
            versions.append(target.client.get_version(target.pool).set_digest)
        for version in dict.fromkeys(versions):
            with suppress(NotFoundError):
                yield replace(compare_version(version, False), is_served_version=True)

    @cached_property
    def _has_contributions(self) -> bool:
        target = self._target
        return target is not None and bool(target.client.list_contributions(target.pool))

    def _is_confirmed(self, comparison: _Comparison, frozen_names: set[str]) -> bool:
        """Return whether the parameters `frozen_names` cannot be those of another version."""
        if self._target is None or self._target.parent is None:
            return not self._has_contributions
        parent = self._target.get_parent_name() or ""
        if comparison.set_digest is None or parent == BASE_NAME:
            is_base = comparison.set_digest is None and parent == BASE_NAME
            return is_base or not self._has_contributions
        if DIGEST_PREFIX_PATTERN.fullmatch(parent) and not comparison.set_digest.startswith(parent):
            return False
        # Files that are closer to the model contradict the parent.
        names = comparison.changed_names & frozen_names
        others = (it for it in self._comparisons if it.is_loaded_model and it.compared_names)
        return not any(it.changed_names & frozen_names < names for it in others)

    def _find_start(self, tensors: Mapping[str, Any]) -> _Comparison | None:
        """Return the comparison of `tensors` with the start of their training."""
        frozen_names = {name for name, value in tensors.items() if not value.requires_grad}
        if not frozen_names:
            return next(iter(self._comparisons), None)
        parameter_names = _list_frozen_parameters(tensors)
        differing_names: set[str] = set()
        for comparison in self._iterate_comparisons():
            names = comparison.changed_names & frozen_names
            if frozen_names.isdisjoint(comparison.compared_names):
                continue
            if not names or (
                comparison.is_loaded_model
                and (
                    names.isdisjoint(parameter_names)
                    or self._is_confirmed(comparison, parameter_names)
                )
            ):
                return comparison
            differing_names = differing_names or names
        if differing_names:
            message = (
                f"frozen tensors such as {min(differing_names)!r} differ from every available "
                "model, so they may be trained or be those "
                "of a merged version. Pass that version's digest as parent, or set requires_grad "
                "on the trained tensors, or push the directory of save_pretrained if only the "
                "adapter was trained"
            )
            raise InvalidInputError("invalid_payload", message)
        return None

    def list_changed_tensors(self, saved_names: Collection[str]) -> dict[str, Any]:
        """Return the tensors beyond `saved_names` that differ from the model that was loaded."""
        tensors = {}
        for name, value in iterate_base_tensors(self._model):
            if name in saved_names:
                continue
            if value.requires_grad and (value.is_meta or is_sharded(value)):
                raise _create_shard_error(name, "is trained outside the adapter")
            if is_readable(value):
                tensors[name] = value
        changed_names = {name for name, value in tensors.items() if self._has_changed(name, value)}
        other_tensors = {name: it for name, it in tensors.items() if name not in changed_names}
        self._start = start = self._find_start(other_tensors)
        if start is None:
            changed_names |= {name for name, it in other_tensors.items() if it.requires_grad}
        else:
            changed_names |= start.changed_names
            names = [name for name in [*changed_names, *saved_names] if not is_factor(name)]
            if start.is_served_version and names:
                message = (
                    f"{min(names)!r} was trained from version {start.set_digest}, so its delta "
                    "would repeat that version's contributions. Pass that digest as parent"
                )
                raise InvalidInputError("invalid_payload", message)
        # A tied tensor has several names, of which the files have one.
        changed_ids = {id(tensors[name]) for name in changed_names & tensors.keys()}
        tensors = {name: value for name, value in tensors.items() if id(value) in changed_ids}
        names = [name for name, value in tensors.items() if is_sharded(value)]
        if names := names + sorted(self._remote_changed_names.difference(saved_names)):
            raise _create_shard_error(names[0], "differs from the model that was loaded")
        if names := [name for name, value in tensors.items() if not value.requires_grad]:
            message = (
                f"{len(names)} frozen tensors, such as {names[0]!r}, differ from the model that "
                "was loaded, and are pushed with the adapter"
            )
            warnings.warn(message, stacklevel=2)
        return tensors
