"""Saves a state dict or a PEFT model. It imports torch and numpy only to use their values."""

import json
import os
import sys
import tempfile
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any, Protocol, TypeAlias

from safetensors import SafetensorError, safe_open

from mergemesh._changed_tensors import ChangeDetector
from mergemesh._errors import ClientError, InvalidInputError
from mergemesh._peft import (
    check_model_class,
    get_active_adapter,
    get_base_model,
    is_factor,
    is_sharded,
)
from mergemesh._pretrained import VERSION_KEY, format_config
from mergemesh._push_target import PushTarget
from mergemesh._rescaling import check_saved_scales

StrPath: TypeAlias = str | os.PathLike[str]
Tensors: TypeAlias = StrPath | Mapping[str, Any]
"""A path, or a state dict of torch tensors or of numpy arrays."""


class PeftModel(Protocol):
    """The part of `peft.PeftModel` that saves an adapter."""

    @property
    def active_adapters(self) -> list[str]: ...

    def save_pretrained(self, save_directory: str, *, selected_adapters: list[str]) -> None: ...

    def named_parameters(self, *, remove_duplicate: bool) -> Iterator[tuple[str, Any]]: ...


def _update_adapter_config(directory: Path, **changes: str | None) -> None:
    path = directory / "adapter_config.json"
    values = json.loads(path.read_bytes()) | changes
    path.unlink()
    path.write_text(json.dumps(values), encoding="utf-8")


def complete_adapter(model: Any, directory: Path, detector: ChangeDetector) -> list[str]:
    """Add the config and the other trained tensors of `model` to its adapter in `directory`.

    Return the names of those tensors.
    """
    from safetensors.torch import load

    # The files may be hard links into a checkpoint, so each is unlinked before it is written.
    if (config := format_config(get_base_model(model))) is not None:
        (directory / "config.json").unlink(missing_ok=True)
        (directory / "config.json").write_text(config, encoding="utf-8")
    path = directory / "adapter_model.safetensors"
    with safe_open(path, "pt") as file:
        saved_names = set(file.keys())
    tensors = detector.list_changed_tensors(saved_names)
    if detector.has_replaced_weights():
        # `push` would compare the parent with files whose weights the model no longer has.
        _update_adapter_config(directory, base_model_name_or_path=None)
    elif commit := detector.find_loaded_commit():
        # `push` would read the cache's `main`, which any later load of the model changes.
        _update_adapter_config(directory, revision=commit)
    names = list(tensors)
    if tensors:
        tensors |= load(path.read_bytes())
        path.unlink()
        # The mark describes the model's own tensors. An adapter's may have been loaded onto it.
        mark = json.loads(config or "{}").get(VERSION_KEY)
        is_marked = mark is not None and all(map(is_factor, saved_names))
        _save_torch_tensors(tensors, path, {VERSION_KEY: mark} if is_marked else None)
    return names


def _save_adapter(model: PeftModel, directory: str, target: PushTarget | None) -> Path:
    check_model_class(model)
    adapter = get_active_adapter(model)
    # `save_pretrained` would gather a sharded tensor, and so wait for every other rank.
    for name, value in model.named_parameters(remove_duplicate=False):
        if is_sharded(value):
            message = (
                f"{name!r} is split over several ranks. Call save_pretrained on every rank, and "
                "push its directory from one rank"
            )
            raise InvalidInputError("invalid_payload", message)
    check_saved_scales(model, is_adapter=True)
    model.save_pretrained(directory, selected_adapters=[adapter])
    adapter_directory = Path(directory, "" if adapter == "default" else adapter)
    complete_adapter(model, adapter_directory, ChangeDetector(model, target))
    return adapter_directory


def _has_only_instances(state_dict: Mapping[str, Any], module_name: str, type_name: str) -> bool:
    expected_type = getattr(sys.modules.get(module_name), type_name, ())
    return all(isinstance(value, expected_type) for value in state_dict.values())


def _get_local_tensor(name: str, value: Any) -> Any:
    """Return `value` as a plain tensor. Gathering a DTensor would wait for every other rank."""
    if value.is_meta:
        message = f"{name!r} is a meta tensor; save an offloaded model with save_pretrained instead"
        raise InvalidInputError("invalid_payload", message)
    if not hasattr(value, "to_local"):
        return value.to_dense()
    if not is_sharded(value):
        return value.to_local()
    message = (
        f"{name!r} is a DTensor that is split over several ranks. On every rank, call "
        "torch.distributed.checkpoint.state_dict.get_model_state_dict with "
        "StateDictOptions(full_state_dict=True), and push the result from one rank"
    )
    raise InvalidInputError("invalid_payload", message)


def _save_torch_tensors(
    state_dict: Mapping[str, Any], path: Path, metadata: dict[str, str] | None = None
) -> None:
    from safetensors.torch import save_file

    tensors, storage_addresses = {}, set()
    for name, value in state_dict.items():
        tensor = _get_local_tensor(name, value.detach()).cpu().contiguous()
        # safetensors refuses tensors that share memory, as tied weights do.
        address = tensor.untyped_storage().data_ptr()
        is_whole = tensor.untyped_storage().nbytes() == tensor.nbytes
        tensors[name] = tensor if is_whole and address not in storage_addresses else tensor.clone()
        storage_addresses.add(address)
    save_file(tensors, path, metadata)


def _save_numpy_arrays(state_dict: Mapping[str, Any], path: Path) -> None:
    import numpy
    from safetensors.numpy import save_file

    # safetensors copies an array's buffer, whatever its strides are.
    save_file({name: numpy.asarray(value, order="C") for name, value in state_dict.items()}, path)


def _save_state_dict(state_dict: Mapping[str, Any], directory: str) -> Path:
    if not state_dict:
        raise InvalidInputError("invalid_payload", "the state dict is empty")
    if keys := [key for key in state_dict if not isinstance(key, str)]:
        raise InvalidInputError("invalid_payload", f"expected a tensor name, got {keys[0]!r}")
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
def convert_save_errors() -> Iterator[None]:
    """Give the documented classes to the errors of torch, PEFT and safetensors during a save."""
    try:
        yield
    except (OSError, MemoryError) as error:
        raise ClientError("client_error", f"cannot copy the tensors: {error}") from error
    except (SafetensorError, RuntimeError, ValueError, TypeError, KeyError) as error:
        # safetensors has one class for a failed write and for an unsupported type.
        if "I/O error" in str(error) or "IoError" in str(error):
            raise ClientError("client_error", f"cannot copy the tensors: {error}") from error
        raise InvalidInputError("invalid_payload", f"cannot save the tensors: {error!r}") from error


def _save_tensors(
    tensors: Mapping[str, Any] | PeftModel, directory: str, target: PushTarget | None
) -> Path:
    if isinstance(tensors, Mapping):
        return _save_state_dict(tensors, directory)
    if hasattr(tensors, "merge_and_unload"):
        return _save_adapter(tensors, directory, target)
    message = f"expected a path, a state dict or a PeftModel, got {type(tensors).__name__}"
    raise InvalidInputError("invalid_payload", message)


@contextmanager
def provide_path(tensors: Tensors | PeftModel, target: PushTarget | None = None) -> Iterator[str]:
    """Yield `tensors` if it is a path, and otherwise the path of a temporary copy."""
    if isinstance(tensors, str | os.PathLike):
        yield os.fspath(tensors)
        return
    with ExitStack() as stack:
        with convert_save_errors():
            directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="mergemesh-"))
            path = _save_tensors(tensors, directory, target)
        yield str(path)
