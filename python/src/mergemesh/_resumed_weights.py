"""Verifies that the `Trainer` has restored the weights of the checkpoint that it resumes.

It skips each tensor whose stored name is not the model's, as that of a fused expert. Such a tensor
keeps what the restarted job has loaded, which may be a later version than the run's parent.
"""

import inspect
import os
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from safetensors import safe_open

from mergemesh._changed_tensors import compare_with_files, is_readable, list_unsaved_names
from mergemesh._errors import InvalidInputError
from mergemesh._model_weights import RankWeights, list_rank_weights
from mergemesh._peft import (
    find_adapted_model,
    get_active_adapter,
    is_factor,
    is_sharded,
    list_adapter_parameters,
)
from mergemesh._pretrained import RemoteShard, StoredTensors
from mergemesh._wrapped_model import find_loaded_model


def find_resumed_checkpoint(output_directory: Path, step: int) -> Path:
    """Return the argument `resume_from_checkpoint` of a caller, which no callback receives."""
    frame = inspect.currentframe()
    while frame is not None:
        if "resume_from_checkpoint" in frame.f_code.co_varnames:
            value = frame.f_locals.get("resume_from_checkpoint")
            if isinstance(value, str | os.PathLike):
                return Path(value)
        frame = frame.f_back
    return output_directory / f"checkpoint-{step}"


def _list_unrestored_model_names(
    model: Any, ranks: Sequence[RankWeights], checkpoint: Path
) -> set[str]:
    loaded_model, names = find_loaded_model(model), set()
    # Data parallelism gives replicas of rank 0.
    for rank in list_rank_weights(model, loaded_model), *(it for it in ranks if it != ranks[0]):
        owner = model if rank.outer_tensors else loaded_model
        tensors = rank.outer_tensors or rank.loaded_tensors
        comparison = compare_with_files(owner, tensors, checkpoint, False)
        # FSDP and DeepSpeed restore their own files, and may have saved no others.
        if not comparison.compared_names:
            continue
        # The shard of a fused tensor has no stored form.
        names |= {
            name
            for name in comparison.changed_names
            if name in comparison.compared_names or not _is_shard(tensors[name])
        }
    # No checkpoint and no push has these.
    return {name for name in names if not name.endswith(list_unsaved_names(loaded_model))}


def _is_shard(value: Any) -> bool:
    return isinstance(value, RemoteShard) or is_sharded(value)


def _list_unrestored_adapter_names(model: Any, checkpoint: Path) -> set[str]:
    """Omit the LoRA factors, which have no values of the model under them."""
    adapter = get_active_adapter(model)
    paths = (it / "adapter_model.safetensors" for it in (checkpoint / adapter, checkpoint))
    if (path := next((it for it in paths if it.exists()), None)) is None:
        return set()
    with safe_open(path, "pt") as file:
        stored = StoredTensors([("", file)])
        return {
            name
            for name, value in list_adapter_parameters(model, adapter)
            if not is_factor(name) and is_readable(value)
            if value.numel() and not stored.has_tensor(name, value)
        }


def check_restored_weights(model: Any, ranks: Sequence[RankWeights], checkpoint: Path) -> None:
    """Fail if a tensor differs from `checkpoint`. `ranks` is empty in a run with one process."""
    if (adapted_model := find_adapted_model(model)) is None:
        names = _list_unrestored_model_names(model, ranks, checkpoint)
    else:
        names = _list_unrestored_adapter_names(adapted_model, checkpoint)
    if names:
        name = min(names).removeprefix("base_model.model.")
        message = (
            f"the Trainer has not restored {len(names)} tensors of {checkpoint}, such as "
            f"{name!r}, so they lack the run's training and may have other contributions. "
            "Load the model from that checkpoint with from_pretrained, and then resume"
        )
        raise InvalidInputError("invalid_parameter", message)
