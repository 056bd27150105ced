"""Saves a state dict or a PEFT model. It imports torch and numpy only to use their values."""

import os
import sys
import tempfile
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Protocol, TypeAlias

from mergemesh._errors import InvalidInputError

StrPath: TypeAlias = str | os.PathLike[str]
Tensors: TypeAlias = StrPath | Mapping[str, Any]
"""A path, or a state dict of torch tensors or of numpy arrays."""


class PeftModel(Protocol):
    """The part of `peft.PeftModel` that saves an adapter."""

    @property
    def active_adapters(self) -> list[str]: ...

    def save_pretrained(self, save_directory: str, *, selected_adapters: list[str]) -> None: ...

    def named_parameters(self, *, remove_duplicate: bool) -> Iterator[tuple[str, Any]]: ...

    def named_buffers(self) -> Iterator[tuple[str, Any]]: ...


_ADAPTER_NAME_FRAGMENTS = (".lora_", ".modules_to_save.", ".trainable_tokens_")
_RUNNING_STATISTICS = (".running_mean", ".running_var")


def _list_trained_base_tensors(model: PeftModel) -> dict[str, Any]:
    """Return what training changes outside the adapter, which `save_pretrained` omits."""
    parameters = model.named_parameters(remove_duplicate=False)
    tensors = {name: value for name, value in parameters if value.requires_grad}
    # BatchNorm updates its statistics even while its parameters are frozen.
    tensors |= {
        name: value
        for name, value in model.named_buffers()
        if name.endswith(_RUNNING_STATISTICS) and ".original_module." not in name
    }
    return {
        name: value
        for name, value in tensors.items()
        if not any(fragment in name for fragment in _ADAPTER_NAME_FRAGMENTS)
    }


def _save_adapter(model: PeftModel, directory: str) -> Path:
    names = list(model.active_adapters)
    if len(names) != 1:
        message = f"the model has {len(names)} active adapters {names}; select one with set_adapter"
        raise InvalidInputError("invalid_payload", message)
    model.save_pretrained(directory, selected_adapters=names)
    adapter_directory = Path(directory, "" if names == ["default"] else names[0])
    if trained_tensors := _list_trained_base_tensors(model):
        from safetensors.torch import load

        path = adapter_directory / "adapter_model.safetensors"
        _save_torch_tensors(trained_tensors | load(path.read_bytes()), path)
    return adapter_directory


def _has_only_instances(state_dict: Mapping[str, Any], module_name: str, type_name: str) -> bool:
    expected_type = getattr(sys.modules.get(module_name), type_name, ())
    return all(isinstance(value, expected_type) for value in state_dict.values())


def _get_local_tensor(name: str, value: Any) -> Any:
    """Return `value` as a plain tensor. Gathering a DTensor would wait for every other rank."""
    if not hasattr(value, "to_local"):
        return value
    placements = enumerate(value.placements)
    if all(entry.is_replicate() or value.device_mesh.size(axis) == 1 for axis, entry in placements):
        return value.to_local()
    message = (
        f"{name!r} is a DTensor that is split over several ranks. On every rank, call "
        "torch.distributed.checkpoint.state_dict.get_model_state_dict with "
        "StateDictOptions(full_state_dict=True), and push the result from one rank"
    )
    raise InvalidInputError("invalid_payload", message)


def _save_torch_tensors(state_dict: Mapping[str, Any], path: Path) -> None:
    from safetensors.torch import save_file

    tensors, storage_addresses = {}, set()
    for name, value in state_dict.items():
        tensor = _get_local_tensor(name, value.detach()).cpu().contiguous()
        # safetensors refuses tensors that share memory, as tied weights do.
        address = tensor.untyped_storage().data_ptr()
        is_whole = tensor.untyped_storage().nbytes() == tensor.nbytes
        tensors[name] = tensor if is_whole and address not in storage_addresses else tensor.clone()
        storage_addresses.add(address)
    save_file(tensors, path)


def _save_numpy_arrays(state_dict: Mapping[str, Any], path: Path) -> None:
    import numpy
    from safetensors.numpy import save_file

    # safetensors copies an array's buffer, whatever its strides are.
    save_file({name: numpy.asarray(value, order="C") for name, value in state_dict.items()}, path)


def _save_state_dict(state_dict: Mapping[str, Any], directory: str) -> Path:
    if not state_dict:
        raise InvalidInputError("invalid_payload", "the state dict is empty")
    # A module's `get_extra_state` returns any object, and a step counter may be a plain integer.
    state_dict = {
        name: value
        for name, value in state_dict.items()
        if not name.endswith("_extra_state") and not isinstance(value, int)
    } or state_dict
    path = Path(directory, "state_dict.safetensors")
    if _has_only_instances(state_dict, "torch", "Tensor"):
        _save_torch_tensors(state_dict, path)
    elif _has_only_instances(state_dict, "numpy", "ndarray"):
        _save_numpy_arrays(state_dict, path)
    else:
        name_by_type = {type(value).__name__: name for name, value in state_dict.items()}
        found = ", ".join(f"{type_name} at {name!r}" for type_name, name in name_by_type.items())
        message = f"expected only torch tensors or only numpy arrays, got {found}"
        raise InvalidInputError("invalid_payload", message)
    return path


@contextmanager
def provide_path(tensors: Tensors | PeftModel) -> Iterator[str]:
    """Yield `tensors` if it is a path, and otherwise the path of a temporary copy."""
    if isinstance(tensors, str | os.PathLike):
        yield os.fspath(tensors)
        return
    with tempfile.TemporaryDirectory(prefix="mergemesh-") as directory:
        if isinstance(tensors, Mapping):
            yield str(_save_state_dict(tensors, directory))
        elif hasattr(tensors, "merge_and_unload"):
            yield str(_save_adapter(tensors, directory))
        else:
            message = f"expected a path, a state dict or a PeftModel, got {type(tensors).__name__}"
            raise InvalidInputError("invalid_payload", message)
