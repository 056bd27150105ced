"""Reads the files from which a model was loaded."""

import json
import math
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

from safetensors import SafetensorError, safe_open

_FLOAT_DTYPES = ("F64", "F32", "F16", "BF16")
VERSION_KEY = "_mergemesh_version"
_WRAPPER_NAMES = ("base_model", "base_layer", "model")


def find_source_directory(model: Any) -> Path | None:
    """Return the directory, also in the Hub's cache, from which `from_pretrained` read `model`."""
    name = getattr(getattr(model, "config", None), "_name_or_path", None)
    if not name:
        return None
    with suppress(ImportError, OSError, ValueError):
        if Path(name).is_dir():
            return Path(name)
        from huggingface_hub import try_to_load_from_cache

        if isinstance(path := try_to_load_from_cache(str(name), "config.json"), str):
            return Path(path).parent
    return None


def is_submodel(model: Any) -> bool:
    """Return whether `model` is a part, such as the text model, of the model in its files."""
    config = getattr(model, "config", None)
    model_type = getattr(config, "model_type", "")
    if model_type and (directory := find_source_directory(model)) is not None:
        with suppress(OSError, ValueError, KeyError):
            stored_config = json.loads((directory / "config.json").read_bytes())
            return bool(stored_config["model_type"] != model_type)
    return bool(getattr(config, "base_config_key", "")) or model_type.endswith("_text")


def list_weight_files(path: Path) -> list[Path]:
    return sorted(path.glob("*.safetensors")) if path.is_dir() else [path]


def read_set_digest(path: Path) -> str | None:
    """Return the version of the model that `pull` has written to the file or directory `path`."""
    digests = set()
    for file_path in list_weight_files(path):
        with suppress(OSError, SafetensorError), safe_open(file_path, "pt") as file:
            digests.add((file.metadata() or {}).get("set_digest"))
    digests.discard(None)
    return digests.pop() if len(digests) == 1 else None


def _may_have_other_version(directory: Path, model: Any) -> bool:
    """Return whether `directory` may have another version than the one that `model` loaded."""
    # The Hub's cache does not tell which of its revisions was loaded.
    if directory.parent.name == "snapshots" and len(list(directory.parent.iterdir())) > 1:
        return True
    return read_set_digest(directory) not in (None, getattr(model.config, VERSION_KEY, None))


def _normalize_name(name: str) -> str:
    return "".join(f".{part}" for part in name.split(".") if part not in _WRAPPER_NAMES)


def _is_loaded_from(value: Any, stored: Any) -> bool:
    """Return whether `value` is `stored` after a conversion, also through a 16-bit type."""
    import torch

    value = value.cpu()
    dtypes = (value.dtype, torch.bfloat16, torch.float16)
    return any(torch.equal(value, stored.to(dtype).to(value.dtype)) for dtype in dtypes)


class StoredTensors:
    """The float tensors of safetensors files. Loaders rename tensors, so it searches by value."""

    def __init__(self, files: list[Any]) -> None:
        self._names_by_shape: dict[tuple[int, ...], list[str]] = defaultdict(list)
        self._slices_by_shape: dict[tuple[int, ...], list[Any]] = defaultdict(list)
        for file in files:
            for name in file.keys():  # noqa: SIM118
                stored = file.get_slice(name)
                if stored.get_dtype() in _FLOAT_DTYPES and math.prod(stored.get_shape()):
                    self._slices_by_shape[tuple(stored.get_shape())].append(stored)
                    self._names_by_shape[tuple(stored.get_shape())].append(_normalize_name(name))

    def has_name(self, name: str, shape: tuple[int, ...]) -> bool:
        """Return whether a tensor has `shape` and `name`, apart from the prefix of a class."""
        name, stored_names = _normalize_name(name), self._names_by_shape[shape]
        return bool(shape) and any(name.endswith(it) or it.endswith(name) for it in stored_names)

    def has_tensor(self, value: Any) -> bool:
        if value.ndim == 0:
            return False
        first_row = value[:1].cpu()
        return any(
            _is_loaded_from(first_row, stored[:1]) and _is_loaded_from(value, stored[:])
            for stored in self._slices_by_shape[tuple(value.shape)]
        )


@contextmanager
def open_source_tensors(model: Any) -> Iterator[StoredTensors]:
    """Yield the tensors from which `model` was loaded, or none if they are not identifiable."""
    directory, files = find_source_directory(model), []
    if directory is not None and _may_have_other_version(directory, model):
        directory = None
    with ExitStack() as stack:
        for path in [] if directory is None else list_weight_files(directory):
            # Any other file in the directory may hold trained values.
            if path.name.startswith(("model", "diffusion_pytorch_model")):
                with suppress(OSError, SafetensorError):
                    files.append(stack.enter_context(safe_open(path, "pt")))
        yield StoredTensors(files)
