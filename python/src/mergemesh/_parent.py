"""Determines the version that a training run starts from, which its pushes subtract."""

import re
from pathlib import Path
from typing import Any

from mergemesh._errors import InvalidInputError
from mergemesh._peft import find_adapted_model, get_base_model
from mergemesh._pretrained import VERSION_KEY, find_source_directory, read_set_digest
from mergemesh._state_dict import StrPath

PARENT_FILE_NAME = "mergemesh_parent.txt"
"""The file in a checkpoint that has the set digest of its parent."""
DIGEST_PATTERN = re.compile(r"[0-9a-f]{64}")


def select_parent(
    parent: StrPath, model: Any, *, is_resumed: bool, resumed_digest: str | None
) -> Path | str:
    """Return the output of a `pull` or a version's name, preferring what cannot have moved.

    `resumed_digest` is the parent that the resumed checkpoint has recorded.
    """
    path = Path(parent) if Path(parent).exists() else None
    if is_resumed:
        # The restarted job may have pulled and loaded a later version.
        if path is not None and resumed_digest in (None, read_set_digest(path)):
            return path
        return resumed_digest or str(parent)
    if path is None and DIGEST_PATTERN.fullmatch(str(parent)):
        return str(parent)
    source = find_source_directory(get_base_model(find_adapted_model(model) or model))
    # The Hub's cache does not tell which of its revisions was loaded.
    is_local = source is not None and source.parent.name != "snapshots"
    source_digest = read_set_digest(source) if source is not None and is_local else None
    if path is None:
        return source if source is not None and source_digest else str(parent)
    if source_digest not in (None, read_set_digest(path)):
        message = f"the model was loaded from version {source_digest}, which parent {path} is not"
        raise InvalidInputError("invalid_parameter", message)
    return path


def replace_version_mark(model: Any, set_digest: str) -> None:
    """Correct the version that `pull` has written into the config, once a checkpoint is resumed."""
    for module in model.modules():
        if hasattr(config := getattr(module, "config", None), VERSION_KEY):
            setattr(config, VERSION_KEY, set_digest)
