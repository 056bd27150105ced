"""Confirms the version that a training run starts from, which its pushes subtract.

As in `push`, the caller declares it, or the model's mark or equal weights confirm it.
"""

import re
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from typing import Any

from mergemesh._changed_tensors import compare_weights
from mergemesh._errors import InvalidInputError, MergemeshError, UnavailableError
from mergemesh._peft import get_base_model
from mergemesh._pretrained import (
    DIGEST_PREFIX_PATTERN,
    VERSION_KEY,
    is_hub_snapshot,
    list_source_directories,
    read_set_digest,
    read_version_name,
)
from mergemesh._push_target import BASE_NAME, PushTarget, StartModel

PARENT_FILE_NAME = "mergemesh_parent.txt"
"""The file in a checkpoint that has the set digest of its parent."""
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
        f"{cause}. Parent {target.parent} is {state}. Pass as parent the whole digest of the "
        f"version that the first training started from, or {BASE_NAME!r}"
    )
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
        if copy := next((it for it in copies if _has_weights(model, it)), None):
            return copy
        raise


def locate_recorded_parent(record: str, model: Any, target: PushTarget) -> StartModel:
    """Return the parent in a resumed checkpoint. The restarted job may have pulled another."""
    path = target.get_parent_path()
    if path is not None and read_set_digest(path) == record:
        return StartModel(record, path)
    return locate_parent(model, replace(target, parent=record))


def _has_weights(model: Any, start: StartModel) -> bool:
    return start.path is not None and bool(compare_weights(model, start.path))


def find_equal_base(model: Any, target: PushTarget) -> StartModel | None:
    """Return the pool's base if `model` has its weights."""
    with suppress(MergemeshError):
        if _has_weights(model, base := target.fetch_start(None)):
            return base
    return None


def _iterate_equal_versions(model: Any, target: PushTarget) -> Iterator[str]:
    """Yield the digest, or its prefix, of each available version whose weights `model` has."""
    for path in list_source_directories(get_base_model(model)):
        if (name := read_version_name(path)) and compare_weights(model, path):
            yield name
    for version in {get_version_mark(model), None}:
        with suppress(MergemeshError):
            if _has_weights(model, start := target.fetch_start(version)):
                yield start.set_digest


def confirm_parent(start: StartModel, model: Any, target: PushTarget) -> None:
    """Fail unless the new run of `model` starts from `start`, or from weights trained from it."""
    if _has_weights(model, start):
        return
    versions = _iterate_equal_versions(model, target)
    if other := next((it for it in versions if not start.set_digest.startswith(it)), None):
        raise _create_refusal(f"the model has the weights of version {other}", start, target)
    name, mark = target.get_parent_name() or "", get_version_mark(model)
    is_digest = DIGEST_PREFIX_PATTERN.fullmatch(name) and start.set_digest.startswith(name)
    if is_digest or mark == start.set_digest:
        return
    if not start.is_declared or (mark is not None and target.has_version(mark) is not False):
        cause = (
            "the model's weights do not confirm its parent, and its config names "
            f"{f'version {mark}' if mark else 'no version'}"
        )
        raise _create_refusal(cause, start, target)


def check_adapter_parent(start: StartModel, target: PushTarget) -> None:
    """Fail unless `start` is declared. The model under a trained adapter may be any version."""
    if not start.is_declared:
        cause = "the adapter is already trained and has tensors besides its LoRA factors"
        raise _create_refusal(cause, start, target)
