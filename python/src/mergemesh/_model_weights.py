"""Compares the weights of all ranks with a version's files, which only rank 0 needs."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from enum import IntEnum
from pathlib import Path
from typing import Any

from mergemesh._changed_tensors import compare_with_files, is_readable, list_unsaved_names
from mergemesh._peft import (
    find_adapted_model,
    find_local_region,
    get_base_model,
    is_sharded,
    iterate_base_tensors,
)
from mergemesh._pretrained import RemoteShard, describe_shard, open_stored_tensors


class WeightMatch(IntEnum):
    NONE = 0
    PARTIAL = 1
    """The pretrained model has no differing tensor, but some saved element may differ.

    This may refuse another parent, and never confirms one.
    """
    EQUAL = 2


@dataclass(frozen=True)
class RankWeights:
    """The readable tensors of one rank. In another process, each is a `RemoteShard`."""

    loaded_tensors: Mapping[str, Any]
    outer_tensors: Mapping[str, Any]
    """All tensors of a wrapper that has some outside its pretrained model, by their full names.

    A name inside the pretrained model may also match the tensor of a sibling module.
    """
    is_complete: bool
    """Whether the rank holds no unreadable tensor."""
    has_shards: bool

    def describe_tensors(self) -> "RankWeights":
        """Return a copy with checksums instead of values. Tied tensors share an object."""
        groups = self.loaded_tensors, self.outer_tensors
        values = {id(value): value for tensors in groups for value in tensors.values()}
        shards = {key: describe_shard(value) for key, value in values.items()}
        loaded, outer = ({name: shards[id(it)] for name, it in group.items()} for group in groups)
        return RankWeights(loaded, outer, self.is_complete, self.has_shards)


def list_rank_weights(model: Any, loaded_model: Any) -> RankWeights:
    """Return this rank's part of what a push of `model`, which wraps `loaded_model`, subtracts."""
    loaded = dict(iterate_base_tensors(loaded_model, includes_originals=True))
    outer = {}
    # The push of an adapter has no tensor of its wrapper.
    if model is not loaded_model and find_adapted_model(model) is None:
        loaded_ids = set(map(id, [*loaded_model.parameters(), *loaded_model.buffers()]))
        tensors = dict(iterate_base_tensors(model))
        outer = {} if loaded_ids.issuperset(map(id, tensors.values())) else tensors
    values = [*loaded.values(), *outer.values()]
    return RankWeights(
        {name: it for name, it in loaded.items() if is_readable(it)},
        {name: it for name, it in outer.items() if is_readable(it)},
        # An empty shard is not readable, but other ranks have all its tensor's elements.
        is_complete=not any(it.is_meta or find_local_region(it) is None for it in values),
        has_shards=any(map(is_sharded, values)),
    )


class ModelWeights:
    """`ranks` has the result of `describe_tensors` on each rank, or is empty in one process."""

    def __init__(self, model: Any, loaded_model: Any, ranks: Sequence[RankWeights] = ()) -> None:
        self.loaded_model, self._model = loaded_model, model
        self._local = list_rank_weights(model, loaded_model)
        self._lacks_shards = self._local.has_shards and not ranks
        self._remote: list[RankWeights] = []
        # Data parallelism gives replicas, whose comparison has the same result.
        for rank in ranks[1:]:
            if rank != ranks[0] and rank not in self._remote:
                self._remote.append(rank)

    def is_split(self) -> bool:
        """Return whether another rank may have values that rank 0 lacks."""
        return self._local.has_shards or bool(self._remote)

    def has_readable_tensors(self) -> bool:
        return bool(self._local.loaded_tensors)

    def _compare_group(
        self, model: Any, tensors: Mapping[str, Any], path: Path, equal_values: Iterable[Any] = ()
    ) -> WeightMatch:
        """`equal_values` need no counterpart, since they were compared under other names."""
        comparison = compare_with_files(model, tensors, path, False)
        names = comparison.compared_names
        if not names or not names.isdisjoint(comparison.changed_names):
            return WeightMatch.NONE
        # A tied tensor has several names, of which the files have one.
        compared_ids = {id(tensors[name]) for name in names} | set(map(id, equal_values))
        unsaved_names = list_unsaved_names(get_base_model(model))
        is_adapted = find_adapted_model(model) is not None
        with open_stored_tensors(path) as stored:
            for name, value in tensors.items():
                if id(value) in compared_ids or name.endswith(unsaved_names):
                    continue
                if (is_equal := stored.compare_common_rows(name, value)) is False:
                    return WeightMatch.PARTIAL
                if is_equal:
                    compared_ids.add(id(value))

        def is_generated(value: Any) -> bool:
            """Return whether the loader has added a frozen tensor that no version's values are in.

            An adapter's push omits it. In a full model it must be zero, as Bart's logits bias is.
            """
            is_remote = isinstance(value, RemoteShard)
            if value.requires_grad or (value.is_sharded if is_remote else is_sharded(value)):
                return False
            return is_adapted or not (is_remote or value.is_meta or value.any())

        is_complete = all(
            id(value) in compared_ids or name.endswith(unsaved_names) or is_generated(value)
            for name, value in tensors.items()
        )
        return WeightMatch.EQUAL if is_complete else WeightMatch.PARTIAL

    def _compare_rank(self, rank: RankWeights, path: Path) -> WeightMatch:
        match = self._compare_group(self.loaded_model, rank.loaded_tensors, path)
        if match < WeightMatch.EQUAL:
            return match
        if not rank.is_complete or self._lacks_shards:
            return WeightMatch.PARTIAL
        if not rank.outer_tensors:
            return match
        equal_values = rank.loaded_tensors.values()
        match = self._compare_group(self._model, rank.outer_tensors, path, equal_values)
        return max(match, WeightMatch.PARTIAL)

    def compare_ranks(self, path: Path | None) -> list[WeightMatch]:
        """Return how each distinct rank matches the files at `path`, in a constant order."""
        ranks = [self._local, *self._remote]
        return [WeightMatch.NONE if path is None else self._compare_rank(it, path) for it in ranks]

    def equals_files(self, path: Path | None) -> bool:
        return min(self.compare_ranks(path)) == WeightMatch.EQUAL
