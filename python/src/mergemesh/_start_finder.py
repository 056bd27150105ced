"""Decides from which version a new or a resumed `train()` starts, before its first step."""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any
from weakref import WeakKeyDictionary

from mergemesh._changed_tensors import ChangeDetector, compute_adapter_checksums
from mergemesh._errors import MergemeshError
from mergemesh._model_weights import ModelWeights, RankWeights, WeightMatch, list_rank_weights
from mergemesh._parent import (
    check_adapter_parent,
    check_rank_versions,
    confirm_parent,
    find_equal_base,
    get_loaded_version,
    get_version_mark,
    has_base_weights,
    locate_parent,
    locate_recorded_parent,
)
from mergemesh._peft import (
    find_adapted_model,
    get_base_model,
    has_trained_absolute_values,
    has_trained_factors,
    is_factor,
)
from mergemesh._pretrained import has_version_mark, list_source_directories
from mergemesh._push_target import BASE_NAME, PoolBases, PushTarget, StartModel
from mergemesh._run_start import (
    RunStart,
    check_declared_start,
    find_recorded_start,
    has_replaced_start,
    require_declared_start,
)
from mergemesh._wrapped_model import find_loaded_model

# By adapted model, the pool's base hash and the adapter's checksums at the end of each `train()`
# with a verified start.
_verified_adapters: WeakKeyDictionary[Any, set[tuple[str | None, tuple[int, ...]]]] = (
    WeakKeyDictionary()
)


def record_verified_adapter(adapted_model: Any, start: RunStart) -> None:
    if not start.has_earlier_training:
        entry = start.base_hash, compute_adapter_checksums(adapted_model)
        _verified_adapters.setdefault(adapted_model, set()).add(entry)


@dataclass(frozen=True)
class RankReport:
    """What one rank has loaded."""

    version: str | None
    weights: RankWeights


def create_rank_report(model: Any) -> RankReport:
    loaded_model = find_loaded_model(model)
    weights = list_rank_weights(model, loaded_model).describe_tensors()
    return RankReport(get_loaded_version(loaded_model), weights)


def _has_adapted_embedding(model: Any) -> bool:
    """Return whether PEFT saves the frozen weight of the embedding or the head with the factors."""
    for method_name in "get_input_embeddings", "get_output_embeddings":
        with suppress(AttributeError, NotImplementedError):
            if hasattr(getattr(model, method_name)(), "base_layer"):
                return True
    return False


def _has_loaded_weights(weights: ModelWeights) -> bool:
    """Return false if `weights` differ from the files that have given the model its mark.

    The checkpoint of a run that has replaced its weights has the mark too, and does not count.
    """
    if not weights.has_readable_tensors():
        return True
    mark = get_version_mark(weights.loaded_model)
    return any(
        (mark is None or has_version_mark(path, mark))
        and not has_replaced_start(path)
        and all(weights.compare_ranks(path))
        for path in list_source_directories(get_base_model(weights.loaded_model))
    )


class StartFinder:
    """Each `find_` method returns the start and its model, or `None` if `push` gets no parent."""

    def __init__(
        self,
        model: Any,
        target: PushTarget,
        slot: str,
        detector: ChangeDetector | None,
        reports: Sequence[RankReport],
    ) -> None:
        self._model, self._loaded_model = model, find_loaded_model(model)
        self._weights = ModelWeights(model, self._loaded_model, [it.weights for it in reports])
        self._rank_versions = [it.version for it in reports]
        self._target, self._slot, self._detector = target, slot, detector
        self.is_verified = False
        """Whether the model is known to have no training from another start."""
        self._has_other_weights = False
        """Whether the weights do not match `parent`, and so may be of an earlier round."""
        self._has_replaced_weights = False
        self.allows_late_push = True
        """Whether the run may push to a later round."""
        self.bases: PoolBases | None = None
        # An outage must not stop the training. Each push checks the pool again.
        with suppress(MergemeshError):
            self.bases = target.fetch_bases()

    def _has_loaded_adapter(self) -> bool:
        """Return whether an adapter's earlier training may have started from another model."""
        if (model := find_adapted_model(self._model)) is None or not has_trained_factors(model):
            return False
        base_hash = None if self.bases is None else self.bases.base_hash
        entry = base_hash, compute_adapter_checksums(model)
        return entry not in _verified_adapters.get(model, ())

    def _find_new_parent(self, is_loaded: bool) -> StartModel | None:
        """`is_loaded` is true for a loaded adapter with tensors besides its factors."""
        model, target = self._loaded_model, self._target
        if target.parent is not None:
            parent = locate_parent(model, target)
            if is_loaded:
                check_adapter_parent(parent, target)
            else:
                match = confirm_parent(parent, self._weights, target)
                may_be_later_round = self.bases is None or self.bases.has_earlier_base()
                self._has_other_weights = match == WeightMatch.NONE and may_be_later_round
                self._has_replaced_weights = (
                    match == WeightMatch.NONE
                    and target.get_parent_name() == BASE_NAME
                    and not _has_loaded_weights(self._weights)
                )
                self.is_verified = True
            return parent
        # LoRA factors need no parent, and so no download of the base.
        names = (name for name, it in self._model.named_parameters() if it.requires_grad)
        if is_loaded or (all(map(is_factor, names)) and not _has_adapted_embedding(model)):
            self.is_verified = not is_loaded
            return None
        return find_equal_base(self._weights, target)

    def _create_start(self, parent: StartModel | None, base_hash: str | None = None) -> RunStart:
        if parent is not None:
            digest = None if parent.set_digest == BASE_NAME else parent.set_digest
            is_base = parent.is_base
        elif self._detector is not None:
            digest = self._detector.find_loaded_digest()
            is_base = digest is None and self.is_verified
        else:
            digest, is_base = get_version_mark(self._loaded_model), False
        start = RunStart(self._slot, digest, is_base, parent is not None, base_hash)
        if self.bases is not None:
            start.set_base(self.bases)
        return start

    def find_new_start(self) -> tuple[RunStart, StartModel | None]:
        is_loaded = self._has_loaded_adapter()
        parent = self._find_new_parent(
            is_loaded and has_trained_absolute_values(self._loaded_model)
        )
        check_rank_versions(self._rank_versions, parent, self._weights)
        start = self._create_start(parent)
        # A restarted job has the mark of its latest pull, whose base may contain what it restores.
        is_declared = parent is not None and parent.is_declared
        start.has_earlier_training = (is_loaded or self._has_other_weights) and not is_declared
        start.has_replaced_weights = self._has_replaced_weights
        if self.bases is not None:
            start.check_pool(self.bases, self.allows_late_push)
        return start, parent

    def find_resumed_start(
        self, states: dict[str, Any], key: str
    ) -> tuple[RunStart, StartModel | None]:
        """The mark and the weights that the restarted job has loaded tell nothing."""
        model, target, bases = self._loaded_model, self._target, self.bases
        if (record := find_recorded_start(states, key, bases)) is None:
            require_declared_start(states, key, target, bases)
            parent = locate_parent(model, target)
            check_declared_start(states, key, parent)
            return self._create_start(parent), parent
        name = target.get_parent_name()
        is_declared = name is not None and name == record.set_digest
        self.allows_late_push = is_declared and record.slot == self._slot
        if bases is not None:
            record.check_pool(bases, self.allows_late_push)
        if record.is_confirmed:
            digest = record.get_digest(bases) or BASE_NAME
            return record, locate_recorded_parent(digest, model, target)
        if target.parent is None:
            return record, None
        # The first run had no parent. Its record shows that the base is still the same.
        if name != BASE_NAME:
            require_declared_start({}, key, target, bases)
        parent = locate_parent(model, target)
        return self._create_start(parent, record.base_hash), parent

    def has_other_version(self, start: RunStart) -> bool:
        """Return whether the model under an adapter may be another version than `start`."""
        if self._detector is None or self.is_verified:
            return False
        loaded_digest = self._detector.find_loaded_digest()
        if loaded_digest == start.get_digest(self.bases):
            return False
        if not start.is_base or (self.bases and self.bases.base_hash != start.base_hash):
            return True
        # The config of a base has no mark, or that of another pool.
        return loaded_digest is not None and not (
            start.is_confirmed and has_base_weights(self._weights, self._target)
        )
