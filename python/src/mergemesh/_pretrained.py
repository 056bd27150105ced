"""Reads the files from which a model was loaded."""

import json
import math
import re
import zlib
from collections import defaultdict
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from safetensors import SafetensorError, safe_open

from mergemesh._merge_rounding import has_only_rounding_error
from mergemesh._peft import find_local_region, get_local_value, is_sharded

_FLOAT_DTYPES = ("F64", "F32", "F16", "BF16")
VERSION_KEY = "_mergemesh_version"
# A shorter prefix may be the name of a pin or a channel.
DIGEST_PREFIX_PATTERN = re.compile(r"[0-9a-f]{8,64}")
# A commit of the Hub protocol starts with this many characters of its set digest.
_COMMIT_PREFIX_LENGTH = 16
_WRAPPER_NAMES = ("base_model", "base_layer", "model")
# A pool names a tensor of a sentence-transformers module by its file, and the model by its index.
_MODULE_FILE_PATTERN = re.compile(r"^(\d+)_[^/]*/model\.safetensors:")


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


def is_hub_snapshot(directory: Path) -> bool:
    return directory.parent.name == "snapshots"


def is_pool_snapshot(directory: Path) -> bool:
    return directory.parent.parent.name.startswith("models--mergemesh--")


def _list_pool_snapshots(model: Any) -> list[Path]:
    """Return the cached revisions of the pool that `model` names, of which none may be `main`."""
    name = str(getattr(getattr(model, "config", None), "_name_or_path", ""))
    if name.startswith("mergemesh/"):
        with suppress(ImportError, OSError):
            from huggingface_hub import constants

            repository = Path(constants.HF_HUB_CACHE, f"models--{name.replace('/', '--')}")
            return sorted((repository / "snapshots").iterdir())
    return []


def list_source_directories(model: Any) -> list[Path]:
    """Return the directory that `model` names, and the other revisions in the Hub's cache."""
    if (directory := find_source_directory(model)) is None:
        return _list_pool_snapshots(model)
    revisions = sorted(directory.parent.iterdir()) if is_hub_snapshot(directory) else []
    return [directory, *(path for path in revisions if path != directory)]


def format_config(model: Any) -> str | None:
    """Return the `config.json` of `model`, with the `model_type` of the files that it loaded."""
    config = getattr(model, "config", None)
    # `transformers` serializes the config, and `diffusers` the model.
    owner: Any = config if hasattr(config, "to_json_string") else model
    if not hasattr(owner, "to_json_string"):
        return None
    text, directory = str(owner.to_json_string()), find_source_directory(model)
    if directory is not None and not getattr(config, "base_config_key", ""):
        with suppress(OSError, ValueError, KeyError):
            values, stored = json.loads(text), json.loads((directory / "config.json").read_bytes())
            # A submodel keeps its type, which selects the nested config that it is compared with.
            nested_configs = [value for value in stored.values() if isinstance(value, dict)]
            types = [entry.get("model_type") for entry in [stored, *nested_configs]]
            if values["model_type"] not in types:
                return json.dumps(values | {"model_type": stored["model_type"]})
    return text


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


def read_version_name(directory: Path) -> str | None:
    """Like `read_set_digest`, but return a prefix for the Hub's shards, which have no digest."""
    prefix = directory.name[:_COMMIT_PREFIX_LENGTH] if is_pool_snapshot(directory) else None
    return read_set_digest(directory) or prefix


def has_version_mark(directory: Path, mark: str) -> bool:
    """Return whether the config in `directory`, or a nested one, has `mark`."""
    with suppress(OSError):
        return f'"{mark}"'.encode() in (directory / "config.json").read_bytes()
    return False


def _normalize_name(name: str) -> str:
    return "".join(f".{part}" for part in name.split(".") if part not in _WRAPPER_NAMES)


def _list_suffixes(name: str) -> list[str]:
    """Return the normalized `name`, and what remains of it after each of its prefixes."""
    name = _normalize_name(name)
    return [name[index:] for index, character in enumerate(name) if character == "."]


def convert_to_stored_form(model: Any, tensors: Mapping[str, Any]) -> dict[str, Any]:
    """Return what `save_pretrained` writes for `tensors`. A loader may rename, fuse or split."""
    tensors = {
        name.removeprefix("base_model.model.").replace(".base_layer.", "."): value
        for name, value in tensors.items()
    }
    # Earlier releases convert nothing, and a part of a split tensor has no stored form of its own.
    with suppress(Exception):
        from transformers.core_model_loading import revert_weight_conversion

        return dict(revert_weight_conversion(model, tensors) or tensors)
    return tensors


def compute_checksum(value: Any) -> int:
    return zlib.crc32(get_local_value(value).cpu().float().contiguous().numpy())


@dataclass(frozen=True)
class RemoteShard:
    """Describes another rank's part of a tensor with the global `shape`."""

    shape: tuple[int, ...]
    region: tuple[slice, ...] | None
    dtype: Any
    checksum: int
    requires_grad: bool
    is_sharded: bool


def describe_shard(value: Any) -> RemoteShard:
    region, checksum = find_local_region(value), compute_checksum(value)
    shape = tuple(value.shape)
    return RemoteShard(shape, region, value.dtype, checksum, value.requires_grad, is_sharded(value))


def _is_loaded_from(value: Any, stored: Any, allows_rounding: bool = False) -> bool:
    """Return whether `value` is `stored` after a conversion, also through a 16-bit type."""
    import torch

    dtypes = dict.fromkeys((value.dtype, torch.bfloat16, torch.float16))
    candidates = (stored.to(dtype).to(value.dtype) for dtype in dtypes)
    if isinstance(value, RemoteShard):
        return value.checksum in map(compute_checksum, candidates)
    value = value.cpu()
    return any(
        torch.equal(value, it) or (allows_rounding and has_only_rounding_error(value, it))
        for it in candidates
    )


class StoredTensors:
    """The float tensors of safetensors files."""

    def __init__(self, files: list[tuple[str, Any]]) -> None:
        """Each entry of `files` has the prefix of that file's tensor names in a pool."""
        self._slices_by_shape: dict[tuple[int, ...], list[Any]] = defaultdict(list)
        self._slices_by_name: dict[str, list[Any]] = defaultdict(list)
        self._slices_by_suffix: dict[str, list[Any]] = defaultdict(list)
        self._names_without_prefix: set[str] = set()
        for prefix, file in files:
            for key in file.keys():  # noqa: SIM118
                name, stored = _MODULE_FILE_PATTERN.sub(r"\1.", prefix + key), file.get_slice(key)
                shape = tuple(stored.get_shape())
                if stored.get_dtype() in _FLOAT_DTYPES and math.prod(shape):
                    self._slices_by_shape[shape].append(stored)
                    self._slices_by_name[_normalize_name(name)].append(stored)
                    self._names_without_prefix.update(_list_suffixes(name)[1:2])
                    for suffix in _list_suffixes(name):
                        self._slices_by_suffix[suffix].append(stored)

    def _find_named_slices(self, name: str) -> list[Any]:
        """Return the tensors with `name`, apart from a class's prefix."""
        slices = list(self._slices_by_suffix.get(_normalize_name(name), []))
        for suffix in _list_suffixes(name):
            slices += self._slices_by_name.get(suffix, [])
        return slices

    def _find_slices(self, name: str, value: Any) -> list[Any]:
        """Return the tensors with `name` and the shape of `value`."""
        slices = self._find_named_slices(name)
        return [stored for stored in slices if tuple(stored.get_shape()) == tuple(value.shape)]

    def _is_stored_name(self, name: str) -> bool:
        """Return whether a stored name differs from `name` at most by a `base_model_prefix`."""
        return _normalize_name(name) in self._names_without_prefix or any(
            suffix in self._slices_by_name for suffix in _list_suffixes(name)[:2]
        )

    def has_names(self, tensors: Mapping[str, Any]) -> bool:
        return all(self._find_slices(name, value) for name, value in tensors.items())

    def _list_candidates(self, name: str, value: Any) -> list[Any]:
        slices = self._find_slices(name, value)
        if not slices or not self._is_stored_name(name):
            slices += self._slices_by_shape[tuple(value.shape)]
        return slices

    def has_padded_tensor(self, name: str, value: Any, allows_rounding: bool = False) -> bool:
        """Like `has_tensor`, for a `value` that has NaN for the elements of other ranks."""
        mask = value.isnan()
        return bool(mask.all()) or any(
            _is_loaded_from(
                value.masked_fill(mask, 0), stored[...].masked_fill(mask, 0), allows_rounding
            )
            for stored in self._list_candidates(name, value)
        )

    def has_tensor(self, name: str, value: Any, allows_rounding: bool = False) -> bool:
        """Return whether this rank's part of `value` is stored. Its `name` may be absent."""
        slices = self._list_candidates(name, value)
        if isinstance(value, RemoteShard):
            return any(_is_loaded_from(value, stored[value.region or ...]) for stored in slices)
        region, value = find_local_region(value), get_local_value(value)
        if not region:
            return any(_is_loaded_from(value, stored[...]) for stored in slices)
        first_row = value[:1].cpu()
        row_region = slice(region[0].start, region[0].start + 1), *region[1:]
        return any(
            _is_loaded_from(first_row, stored[row_region], allows_rounding)
            and _is_loaded_from(value, stored[region], allows_rounding)
            for stored in slices
        )

    def compare_common_rows(self, name: str, value: Any) -> bool | None:
        """Compare a resized embedding with its stored rows, or return `None` if it has none."""
        if isinstance(value, RemoteShard) or is_sharded(value) or not value.ndim:
            return None
        value, results = get_local_value(value), []
        for stored in self._find_named_slices(name):
            if (shape := stored.get_shape()) and tuple(shape[1:]) == tuple(value.shape[1:]):
                row_count = min(shape[0], len(value))
                results.append(_is_loaded_from(value[:row_count], stored[:row_count]))
        return any(results) if results else None


@contextmanager
def open_stored_tensors(path: Path) -> Iterator[StoredTensors]:
    """Yield the tensors of the file or the model directory `path`."""
    files = []
    with ExitStack() as stack:
        prefixes = dict.fromkeys(list_weight_files(path), "")
        for file_path in path.glob("[0-9]*_*/model.safetensors"):
            prefixes[file_path] = f"{file_path.relative_to(path).as_posix()}:"
        for file_path, prefix in prefixes.items():
            # Any other file in a directory may hold trained values.
            if file_path == path or file_path.name.startswith(("model", "diffusion_pytorch_model")):
                with suppress(OSError, SafetensorError):
                    files.append((prefix, stack.enter_context(safe_open(file_path, "pt"))))
        yield StoredTensors(files)
