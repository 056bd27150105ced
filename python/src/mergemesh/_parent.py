"""Determines the version that a training run starts from, which its pushes subtract."""

import re
from contextlib import suppress
from pathlib import Path
from typing import Any

from mergemesh._changed_tensors import ChangeDetector, PushTarget, provide_config_directory
from mergemesh._errors import InvalidInputError, MergemeshError
from mergemesh._peft import find_adapted_model, get_base_model
from mergemesh._pretrained import (
    DIGEST_PREFIX_PATTERN,
    VERSION_KEY,
    find_source_directory,
    is_hub_snapshot,
    read_set_digest,
)
from mergemesh._state_dict import StrPath

PARENT_FILE_NAME = "mergemesh_parent.txt"
"""The file in a checkpoint that has the set digest of its parent."""
DIGEST_PATTERN = re.compile(r"[0-9a-f]{64}")


def _list_marked_configs(model: Any) -> list[Any]:
    configs = (getattr(module, "config", None) for module in model.modules())
    return [config for config in configs if hasattr(config, VERSION_KEY)]


def get_version_mark(model: Any) -> str | None:
    return next((getattr(config, VERSION_KEY) for config in _list_marked_configs(model)), None)


def require_digest(parent: StrPath) -> str:
    """Return the `parent` of an adapter that is already trained, if it is a whole digest."""
    if not DIGEST_PATTERN.fullmatch(str(parent)):
        message = (
            "the adapter is already trained and has tensors besides its LoRA factors, and parent "
            f"{parent} may have a later version than those. Pass as parent the whole digest of the "
            f"version that its first training loaded, as in {PARENT_FILE_NAME} of a checkpoint"
        )
        raise InvalidInputError("invalid_parameter", message)
    return str(parent)


def select_parent(
    parent: StrPath, model: Any, *, is_resumed: bool, resumed_digest: str | None
) -> Path | str:
    """Return the output of a `pull` or a version's name, preferring what cannot have moved.

    `resumed_digest` is the parent that the resumed checkpoint has recorded.
    """
    path = Path(parent) if Path(parent).exists() else None
    if is_resumed and resumed_digest is not None:
        # The restarted job may have pulled and loaded a later version.
        return path if path and read_set_digest(path) == resumed_digest else resumed_digest
    if path is None and DIGEST_PATTERN.fullmatch(str(parent)):
        return str(parent)
    if is_resumed:
        message = (
            f"the resumed checkpoint has no record of its parent, and {parent} may have a later "
            "version. Pass as parent the whole digest of the version that the first run loaded, "
            f"which is {VERSION_KEY} in the config.json of that run's checkpoints if it was pulled"
        )
        raise InvalidInputError("invalid_parameter", message)
    source = find_source_directory(get_base_model(find_adapted_model(model) or model))
    # The Hub's cache does not tell which of its revisions was loaded.
    is_local = source is not None and not is_hub_snapshot(source)
    source_digest = read_set_digest(source) if source is not None and is_local else None
    start: Path | str | None = source
    if source_digest is not None and (mark := get_version_mark(model)) not in (None, source_digest):
        # The directory was pulled again after the model was loaded.
        if path is not None and path.resolve().is_relative_to(Path(str(source)).resolve()):
            return str(mark)
        start = source_digest = mark
    if path is None:
        name = str(parent)
        if start is None or source_digest is None:
            return name
        # `load_state_dict` may have replaced the weights of `source`.
        is_other_digest = DIGEST_PREFIX_PATTERN.fullmatch(name) and not source_digest.startswith(
            name
        )
        return name if is_other_digest else start
    if start is not None and source_digest not in (None, path_digest := read_set_digest(path)):
        if path_digest is not None:
            # `load_state_dict` may have taken the weights from `path`. `confirm_parent` compares.
            return start
        message = f"the model was loaded from version {source_digest}, which parent {path} is not"
        raise InvalidInputError("invalid_parameter", message)
    return path


def _find_digest(parent: Path | str, target: PushTarget) -> str | None:
    if isinstance(parent, Path):
        return read_set_digest(parent)
    if DIGEST_PATTERN.fullmatch(parent):
        return parent
    with suppress(MergemeshError):
        pins = [it for it in target.client.list_pins(target.pool) if it.state != "unpinned"]
        digests = {it.name: it.set_digest for it in target.client.list_channels(target.pool)}
        return (digests | {it.name: it.set_digest for it in pins}).get(parent)
    return None


def confirm_parent(selected: Path | str, model: Any, target: PushTarget) -> Path | str:
    """Return `selected` or `target.parent`. Unless they are one version, the weights decide.

    `load_state_dict` updates neither the mark nor the directory that `selected` is derived from.
    """
    given = target.get_parent_path() or str(target.parent)
    if given == selected:
        return selected
    selected_digest, given_digest = (_find_digest(it, target) for it in (selected, given))
    is_prefix = isinstance(given, str) and DIGEST_PREFIX_PATTERN.fullmatch(given)
    if selected_digest is None or selected_digest == given_digest:
        return selected
    if given_digest is None and is_prefix and selected_digest.startswith(str(given)):
        return selected
    inner_model = find_adapted_model(model) or model
    detector = ChangeDetector(inner_model, None)
    for parent, digest in (selected, selected_digest), (given, given_digest):
        if digest is None:
            continue
        with suppress(MergemeshError), provide_config_directory(inner_model) as directory:
            path = parent if isinstance(parent, Path) else target.fetch_start(directory, digest)
            if detector.has_stored_weights(path):
                replace_version_mark(model, digest)
                return parent if isinstance(parent, Path) else digest
    state = f"is version {given_digest}" if given_digest else "was not resolved by any node"
    message = (
        f"the model was loaded from version {selected_digest}, but parent {given} {state}, "
        "and the weights confirm neither. Pass as parent the whole digest of the "
        "version that the training starts from"
    )
    raise InvalidInputError("invalid_parameter", message)


def replace_version_mark(model: Any, set_digest: str) -> None:
    """Correct the version that `pull` has written into the config, once the weights are others."""
    for config in _list_marked_configs(model):
        setattr(config, VERSION_KEY, set_digest)
