"""Saves a state dict as a safetensors file. It imports torch and numpy only to use their values."""

import os
import sys
import tempfile
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeAlias

from mergemesh._errors import InvalidInputError

StrPath: TypeAlias = str | os.PathLike[str]
Tensors: TypeAlias = StrPath | Mapping[str, Any]
"""A path, or a state dict of torch tensors or of numpy arrays."""


def _has_only_instances(state_dict: Mapping[str, Any], module_name: str, type_name: str) -> bool:
    expected_type = getattr(sys.modules.get(module_name), type_name, ())
    return all(isinstance(value, expected_type) for value in state_dict.values())


def _save_torch_tensors(state_dict: Mapping[str, Any], path: Path) -> None:
    from safetensors.torch import save_file

    tensors, storage_addresses = {}, set()
    for name, value in state_dict.items():
        tensor = value.detach().cpu().contiguous()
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


@contextmanager
def provide_path(tensors: Tensors) -> Iterator[str]:
    """Yield `tensors` if it is a path, and otherwise a temporary file with the state dict."""
    if not isinstance(tensors, Mapping):
        yield os.fspath(tensors)
        return
    if not tensors:
        raise InvalidInputError("invalid_payload", "the state dict is empty")
    if _has_only_instances(tensors, "torch", "Tensor"):
        save_tensors = _save_torch_tensors
    elif _has_only_instances(tensors, "numpy", "ndarray"):
        save_tensors = _save_numpy_arrays
    else:
        name_by_type = {type(value).__name__: name for name, value in tensors.items()}
        found = ", ".join(f"{type_name} at {name!r}" for type_name, name in name_by_type.items())
        message = f"expected only torch tensors or only numpy arrays, got {found}"
        raise InvalidInputError("invalid_payload", message)
    with tempfile.TemporaryDirectory(prefix="mergemesh-") as directory:
        path = Path(directory, "state_dict.safetensors")
        save_tensors(tensors, path)
        yield str(path)
