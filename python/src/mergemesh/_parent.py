"""Confirms the version that a training run starts from, which its pushes subtract.

As in `push`, the caller declares it, or the model's mark or equal weights confirm it.
"""

import re
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Any

from mergemesh._errors import (
    InvalidInputError,
    MergemeshError,
    NotFoundError,
    UnavailableError,
    VersionGoneError,
)
from mergemesh._model_weights import ModelWeights, WeightMatch
from mergemesh._peft import get_base_model
from mergemesh._pretrained import (
    DIGEST_PREFIX_PATTERN,
    VERSION_KEY,
    find_source_directory,
    is_hub_snapshot,
    is_pool_snapshot,
    list_source_directories,
    read_set_digest,
    read_version_name,
)
from mergemesh._push_target import BASE_NAME, PushTarget, StartModel

PARENT_FILE_NAME = "mergemesh_parent.txt"
"""The file in a checkpoint that has the set digest of its parent."""
CHECKED_START_FILE_NAME = "mergemesh_checked_start"
"""Tells `push` that the start of the LoRA factors beside it was checked before their training."""
REPLACED_START_FILE_NAME = "mergemesh_replaced_start"
"""Tells `push` to compare the input with the earlier rounds, although its parent is the base."""
DIGEST_PATTERN = re.compile(r"[0-9a-f]{64}")


def _list_marked_configs(model: Any) -> list[Any]:
    configs = (getattr(module, "config", None) for module in model.modules())
    return [config for config in configs if hasattr(config, VERSION_KEY)]


def get_version_mark(model: Any) -> str | None:
    return next((getattr(config, VERSION_KEY) for config in _list_marked_configs(model)), None)


def set_version_mark(model: Any, set_digest: str) -> None:
    """Record the confirmed parent in the config, for the checkpoints and for a later run."""
    for config in _list_marked_configs(model):
        setattr(config, VERSION_KEY, set_digest)
    if hasattr(getattr(model, "config", None), "to_json_string"):
        setattr(model.config, VERSION_KEY, set_digest)


def delete_version_mark(model: Any) -> None:
    for config in _list_marked_configs(model):
        # Several modules share one config.
        vars(config).pop(VERSION_KEY, None)


def _create_refusal(cause: str, start: StartModel, target: PushTarget) -> InvalidInputError:
    state = "the pool's base" if start.is_base else f"now version {start.set_digest}"
    message = (
        f"{cause}. Parent {target.parent or BASE_NAME} is {state}. Pass as parent the whole digest "
        "of the version that the first training started from"
    )
    if target.parent == BASE_NAME and start.path is not None:
        message += f". That of the pool's base is {start.set_digest}"
    elif not start.is_declared:
        message += f", or {BASE_NAME!r}"
    return InvalidInputError("invalid_parameter", message)


def _list_loaded_versions(model: Any) -> list[StartModel]:
    """Return the versions that are now in the directories which `model` names."""
    paths = list_source_directories(get_base_model(model))
    return [StartModel(digest, path) for path in paths if (digest := read_set_digest(path))]


def locate_parent(model: Any, target: PushTarget) -> StartModel:
    """Return the version that `target.parent` names now."""
    path, name = target.get_parent_path(), target.get_parent_name()
    if path is not None and (digest := read_set_digest(path)) and name in (None, digest):
        return StartModel(digest, path, is_declared=name is not None or is_hub_snapshot(path))
    copies = _list_loaded_versions(model)
    if path is None and (copy := next((it for it in copies if it.set_digest == name), None)):
        return replace(copy, is_declared=True)
    try:
        return target.fetch_start(target.parent)
    except UnavailableError:
        # An outage must not stop a training whose parent is known. Each push repeats the download.
        if name == BASE_NAME or DIGEST_PATTERN.fullmatch(name or ""):
            return StartModel(str(name), None, is_base=name == BASE_NAME, is_declared=True)
        # `confirm_parent` compares the wrapper and the other ranks.
        weights = ModelWeights(model, model)
        if copy := next((it for it in copies if all(weights.compare_ranks(it.path))), None):
            return copy
        raise


def locate_recorded_parent(record: str, model: Any, target: PushTarget) -> StartModel:
    """Return the parent in a resumed checkpoint. The restarted job may have pulled another."""
    path = target.get_parent_path()
    if path is not None and read_set_digest(path) == record:
        return StartModel(record, path)
    return locate_parent(model, replace(target, parent=record))


def _compare_base(
    weights: ModelWeights, target: PushTarget
) -> tuple[StartModel | None, list[WeightMatch]]:
    with suppress(MergemeshError):
        base = target.fetch_start(None)
        return base, weights.compare_ranks(base.path)
    return None, [WeightMatch.NONE]


def has_base_weights(weights: ModelWeights, target: PushTarget) -> bool:
    return min(_compare_base(weights, target)[1]) == WeightMatch.EQUAL


def find_equal_base(weights: ModelWeights, target: PushTarget) -> StartModel | None:
    """Return the pool's base if a new run without `target.parent` has its weights."""
    base, matches = _compare_base(weights, target)
    if base is None or min(matches) == WeightMatch.EQUAL:
        return base
    # `push` checks a mark, but its sample may exclude a version that only some ranks have loaded.
    if any(matches) and not all(matches) and get_version_mark(weights.loaded_model) is None:
        _check_other_versions(base, matches, weights, target)
    return None


def _iterate_versions(model: Any, target: PushTarget) -> Iterator[tuple[str, Path | None]]:
    """Yield the digest, or its prefix, and the files of each version that `model` may have."""
    for path in list_source_directories(get_base_model(model)):
        if name := read_version_name(path):
            yield name, path
    for version in {get_version_mark(model), None}:
        with suppress(MergemeshError):
            start = target.fetch_start(version)
            yield start.set_digest, start.path


def _check_other_versions(
    start: StartModel, matches: list[WeightMatch], weights: ModelWeights, target: PushTarget
) -> None:
    """Fail if a rank matches another version better than `start`, for which it has `matches`."""
    for name, path in _iterate_versions(weights.loaded_model, target):
        if not start.set_digest.startswith(name):
            pairs = zip(weights.compare_ranks(path), matches, strict=True)
            if any(other_match > match for other_match, match in pairs):
                raise _create_refusal(f"the model has the weights of version {name}", start, target)


def get_loaded_version(model: Any) -> str | None:
    """Return the mark of `model`, or else the pool's commit that this rank's Hub cache names."""
    if (mark := get_version_mark(model)) is not None:
        return mark
    directory = find_source_directory(get_base_model(model))
    return directory.name if directory is not None and is_pool_snapshot(directory) else None


def check_rank_versions(
    versions: Sequence[str | None], start: StartModel | None, weights: ModelWeights
) -> None:
    """Fail if ranks keep shards of different `versions`, unless all weights equal `start`."""
    rank = next((rank for rank, it in enumerate(versions) if it != versions[0]), None)
    if rank is None or not weights.is_split() or (start and weights.equals_files(start.path)):
        return
    first, other = (f"version {it}" if it else "no version" for it in (versions[0], versions[rank]))
    message = (
        f"the model of rank 0 names {first}, but that of rank {rank} names {other}, and each rank "
        "keeps the shards that it has loaded. Load the same version on every rank, by its digest"
    )
    raise InvalidInputError("invalid_parameter", message)


def is_mark_of_start(mark: str | None, start: StartModel, target: PushTarget) -> bool | None:
    """Return `None` without a `mark` of the pool or an ancestor. A base has several digests."""
    try:
        return None if mark is None else target.fetch_start(mark).set_digest == start.set_digest
    except NotFoundError as error:
        # The pool's base may have the mark of an unrelated pool's version.
        return False if isinstance(error, VersionGoneError) else None
    except MergemeshError:
        return False


def _is_later_base(start: StartModel, target: PushTarget) -> bool:
    with suppress(MergemeshError):
        return start.is_base and start.path is not None and target.fetch_bases().has_earlier_base()
    return False


def confirm_parent(start: StartModel, weights: ModelWeights, target: PushTarget) -> WeightMatch:
    """Fail unless a new run's `weights` are those of `start`, or were trained from it."""
    matches, model = weights.compare_ranks(start.path), weights.loaded_model
    if (match := min(matches)) == WeightMatch.EQUAL:
        return match
    _check_other_versions(start, matches, weights, target)
    name, mark = target.get_parent_name() or "", get_version_mark(model)
    is_digest = DIGEST_PREFIX_PATTERN.fullmatch(name) and start.set_digest.startswith(name)
    if is_digest or mark == start.set_digest:
        return match
    is_confirmed = start.is_declared and is_mark_of_start(mark, start, target)
    if is_confirmed is None:
        # `base` names another model in each round, and differing weights may be of an earlier one.
        has_other_weights = match == WeightMatch.NONE and weights.has_readable_tensors()
        is_confirmed = not (has_other_weights and _is_later_base(start, target))
    if not is_confirmed:
        cause = (
            "the model's weights do not confirm its parent, and its config names "
            f"{f'version {mark}' if mark else 'no version'}"
        )
        raise _create_refusal(cause, start, target)
    return match


def check_adapter_parent(start: StartModel, target: PushTarget) -> None:
    """Fail unless `start` is declared. The model under a trained adapter may be any version."""
    if not start.is_declared:
        cause = "the adapter is already trained and has tensors besides its LoRA factors"
        raise _create_refusal(cause, start, target)
