"""Presents the tensors of a loaded torch model as the bytes of its pool's model file."""

import math
import mmap
import re
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import torch
from torch.overrides import TorchFunctionMode

from mergemesh._derived_state import DerivedState, create_refusal
from mergemesh._pretrained import convert_to_stored_form
from mergemesh._rescaling import RESCALED_FLAG, list_divisors

_DTYPES = {
    "F64": torch.float64,
    "F32": torch.float32,
    "F16": torch.float16,
    "BF16": torch.bfloat16,
    "F8_E4M3": torch.float8_e4m3fn,
    "F8_E5M2": torch.float8_e5m2,
    "I64": torch.int64,
    "I32": torch.int32,
    "I16": torch.int16,
    "I8": torch.int8,
    "U64": torch.uint64,
    "U32": torch.uint32,
    "U16": torch.uint16,
    "U8": torch.uint8,
    "BOOL": torch.bool,
}
_FLOAT_DTYPES = (torch.float64, torch.float32, torch.float16, torch.bfloat16)
_SLOT_COUNT = 2
# Of the model's size. A patch applies only to exact values, so rounded tensors need a copy.
_MAX_ROUNDED_SHARE = 0.1


class _ViewMode(TorchFunctionMode):  # type: ignore[misc]
    """Makes a conversion that splits or transposes a tensor return views of it."""

    def __torch_function__(
        self,
        function: Callable[..., Any],
        types: Any,
        arguments: Sequence[Any] = (),
        options: Mapping[str, Any] | None = None,
    ) -> Any:
        if function in (torch.Tensor.contiguous, torch.Tensor.clone):
            return arguments[0]
        return function(*arguments, **(options or {}))


def _get_storage_key(tensor: Any) -> tuple[Any, int]:
    return tensor.device, tensor.untyped_storage().data_ptr()


def _get_view_key(tensor: Any) -> tuple[Any, ...]:
    return tensor.device, tensor.data_ptr(), tensor.shape, tensor.stride()


def check_compiler_options() -> None:
    """Refuse Inductor's freezing. Each thread has its own value of the option."""
    if getattr(sys.modules.get("torch._inductor.config"), "freezing", False):
        raise create_refusal("torch._inductor.config.freezing makes constants of its tensors")


def _check_frozen_modules(model: Any) -> None:
    for name, module in model.named_modules():
        if isinstance(module, torch.jit.ScriptModule) and not hasattr(module, "training"):
            raise create_refusal(f"torch.jit.freeze has made constants of {name or 'its tensors'}")


def _read_state(model: Any) -> dict[str, Any]:
    _check_frozen_modules(model)
    state = {}
    for name, value in model.state_dict(keep_vars=True).items():
        if not isinstance(value, torch.Tensor):
            continue
        if type(value) not in (torch.Tensor, torch.nn.Parameter):
            raise create_refusal(f"{name} is a {type(value).__name__}, not a plain tensor")
        if value.is_meta:
            raise create_refusal(f"{name} is on the meta device, so it is offloaded or not loaded")
        state[name] = value.detach()
    return state


def _check_absent_weight(modules: Mapping[str, Any], name: str) -> None:
    """Refuse a layer that keeps its weight `name` in another form, as a quantized LSTM does."""
    path, _, local_name = name.rpartition(".")
    is_layer = bool(path) and path in modules and not isinstance(modules[path], torch.nn.Identity)
    if is_layer and re.fullmatch("weight(_.+)?", local_name):
        cause = f"it has the layer {path}, but its state dict lacks {name}"
        raise create_refusal(f"{cause}; a quantized model is not supported")


def _find_views(
    model: Any, state: dict[str, Any], specs: Sequence[Mapping[str, Any]]
) -> list[Any | None]:
    """Return the model's view of each stored tensor, or `None` for one that it has not loaded."""
    prefix = getattr(model, "base_model_prefix", "") + "."
    with _ViewMode():
        candidates = state | convert_to_stored_form(model, state)
    storage_keys = set(map(_get_storage_key, state.values()))
    views: list[Any | None] = []
    absent_names: list[str] = []
    for spec in specs:
        name, shape = spec["name"], tuple(spec["shape"])
        aliases = name, prefix + name, name.removeprefix(prefix)
        view = next((candidates[alias] for alias in aliases if alias in candidates), None)
        if view is not None and view.shape != shape:
            raise create_refusal(f"{name} has shape {tuple(view.shape)}, and {shape} in the pool")
        if view is not None and view.numel() and _get_storage_key(view) not in storage_keys:
            raise create_refusal(f"the loader has split or permuted {name}")
        views.append(view)
        absent_names += aliases if view is None else ()
    found = {spec["name"]: it for spec, it in zip(specs, views, strict=True) if it is not None}
    _check_coverage(state, list(found.values()))
    if not any(view.numel() for view in found.values()):
        raise create_refusal("its state dict has none of the pool's tensors")
    modules = dict(model.named_modules())
    for name in absent_names:
        _check_absent_weight(modules, name)
    _check_overlaps(found)
    return views


def _get_address_range(view: Any) -> tuple[int, int]:
    last_index = sum(
        (size - 1) * step for size, step in zip(view.shape, view.stride(), strict=True)
    )
    return view.data_ptr(), view.data_ptr() + (last_index + 1) * view.element_size()


def _check_overlaps(views: Mapping[str, Any]) -> None:
    """Refuse views that share elements without being identical, since no check compares those."""
    names = {_get_view_key(view): name for name, view in views.items() if view.numel()}
    ranges = [(str(views[it].device), *_get_address_range(views[it]), it) for it in names.values()]
    # The views whose address ranges intersect. Those of a fused tensor interleave.
    groups: list[dict[str, Any]] = []
    group_end = ("", 0)
    for device, start, end, name in sorted(ranges):
        if (device, start) >= group_end:
            groups.append({})
        groups[-1][name], group_end = views[name], max(group_end, (device, end))
    for group in groups:
        if len(group) > 1:
            _check_disjoint_elements(group)


def _check_disjoint_elements(views: Mapping[str, Any]) -> None:
    starts, ends = zip(*map(_get_address_range, views.values()), strict=True)
    start, unit_size = min(starts), min(view.element_size() for view in views.values())
    is_used = torch.zeros((max(ends) - start) // unit_size, dtype=torch.bool, device="cpu")
    for name, view in views.items():
        unit_count = view.element_size() // unit_size
        strides = [*(stride * unit_count for stride in view.stride()), 1]
        offset = (view.data_ptr() - start) // unit_size
        units = is_used.as_strided([*view.shape, unit_count], strides, offset)
        if units.any():
            other_names = ", ".join([other for other in views if other != name][:3])
            cause = f"{name} shares memory with {other_names}, but has another shape or layout"
            raise create_refusal(cause)
        units.fill_(True)


def _list_rescaled_tensors(model: Any, *, includes_pending: bool) -> list[tuple[Any, int]]:
    divisors = list_divisors(model, includes_pending=includes_pending)
    return [(it.detach(), divisors[id(it)]) for it in model.parameters() if id(it) in divisors]


def _check_coverage(state: Mapping[str, Any], views: Sequence[Any]) -> None:
    """Refuse a model that has float values which no version determines."""
    missing_counts: dict[tuple[Any, int], int] = defaultdict(int)
    for sign, tensors in (1, state.values()), (-1, views):
        for tensor in {_get_view_key(tensor): tensor for tensor in tensors}.values():
            missing_counts[_get_storage_key(tensor)] += sign * tensor.numel()
    view_keys = set(map(_get_view_key, views))
    for name, value in state.items():
        is_missing = missing_counts[_get_storage_key(value)] > 0
        if is_missing and value.is_floating_point() and _get_view_key(value) not in view_keys:
            raise create_refusal(f"the pool has no tensor for {name}")


def _split_range(tensor: Any, start: int, end: int) -> Iterator[Any]:
    """Yield views that have the elements `start` to `end` of `tensor`, in row-major order."""
    if tensor.is_contiguous() or tensor.dim() == 1:
        yield tensor.view(-1)[start:end]
        return
    row_length = math.prod(tensor.shape[1:])
    while start < end:
        row_index, offset = divmod(start, row_length)
        if offset == 0 and (row_count := (end - start) // row_length):
            yield tensor[row_index : row_index + row_count]
            start += row_count * row_length
        else:
            length = min(row_length - offset, end - start)
            yield from _split_range(tensor[row_index], offset, offset + length)
            start += length


@dataclass
class _Binding:
    offset: int
    """In the model file."""
    dtype: Any
    source: Any
    """Has the exact values."""
    targets: list[Any]


def _bind_tensors(specs: Sequence[Mapping[str, Any]], views: Sequence[Any]) -> list[_Binding]:
    bindings, total_size, rounded_sizes = [], 0, {}
    for spec, view in zip(specs, views, strict=True):
        name, dtype = spec["name"], _DTYPES.get(spec["dtype"])
        if dtype is None:
            raise create_refusal(f"{name} has the unsupported dtype {spec['dtype']} in the pool")
        size = math.prod(spec["shape"]) * dtype.itemsize
        total_size += size
        difference = None if view is None else f"{name} is {view.dtype}, and {dtype} in the pool"
        if view is None:
            targets = [torch.zeros(spec["shape"], dtype=dtype, device="cpu")]
        elif view.dtype != dtype and not {view.dtype, dtype} <= set(_FLOAT_DTYPES):
            raise create_refusal(f"{difference}; a quantized model is not supported")
        elif torch.promote_types(view.dtype, dtype) == view.dtype:
            targets = [view]
        else:
            rounded_sizes[difference], targets = size, [view.to("meta"), view]
        bindings.append(_Binding(spec["offset"], dtype, targets[0], targets))
    if sum(rounded_sizes.values()) > _MAX_ROUNDED_SHARE * total_size:
        raise create_refusal(f"{next(iter(rounded_sizes))}; load it in that dtype or a wider one")
    for binding in bindings:
        if binding.source.is_meta:
            binding.source = binding.targets[0] = binding.targets[1].to("cpu", binding.dtype)
    return bindings


class ModelTensors:
    """Copies windows of the model file between `model` and the slots in the file `path`."""

    def __init__(
        self, model: Any, specs: Sequence[Mapping[str, Any]], path: Path, window_size: int
    ) -> None:
        self._model, self._state = model, _read_state(model)
        views = _find_views(model, self._state, specs)
        bindings, groups = _bind_tensors(specs, views), defaultdict(list)
        for index, view in enumerate(views):
            if view is not None and view.numel():
                groups[_get_view_key(view)].append(index)
        # A request may divide these at any time, and a division may round, so they need a copy.
        rescaled = _list_rescaled_tensors(model, includes_pending=True)
        rescaled_keys = {_get_view_key(tensor) for tensor, _ in rescaled}
        rescaled = _list_rescaled_tensors(model, includes_pending=False)
        divisors = {_get_view_key(tensor): divisor for tensor, divisor in rescaled}
        for key in rescaled_keys:
            for binding in (bindings[index] for index in groups[key]):
                view = binding.targets[-1]
                binding.source = (view * divisors.get(key, 1)).to("cpu", binding.dtype)
                binding.targets = [binding.source, view]
        self.tied_groups = [group for group in groups.values() if len(group) > 1]
        # Each copy is patched from the old values, so only the last one writes the shared tensor.
        for group in self.tied_groups:
            for index in group[:-1]:
                bindings[index].targets.pop()
        self._devices = {view.device for view in views if view is not None and not view.is_cpu}
        with path.open("r+b") as file:
            self._slots = torch.frombuffer(mmap.mmap(file.fileno(), 0), dtype=torch.uint8)
        self._window_size = window_size
        # The pairs of a target and a source, by window index.
        self._reads: dict[int | None, list[tuple[Any, Any]]] = defaultdict(list)
        self._writes: dict[int | None, list[tuple[Any, Any]]] = defaultdict(list)
        for binding in bindings:
            for index, slot, piece in self._list_pieces(binding, binding.source):
                self._reads[index].append((slot, piece))
            for target in binding.targets:
                for index, slot, piece in self._list_pieces(binding, target):
                    self._writes[index].append((piece, slot))
        self._derived_state = DerivedState(model, self._check_write)
        self._write_counts = self._get_write_counts()

    def _check_write(self, tensor: Any) -> None:
        for name, value in self._state.items():
            if value.numel() and _get_storage_key(value) == _get_storage_key(tensor):
                raise create_refusal(f"a module's train() or eval() changes {name}")

    def _get_write_counts(self) -> dict[str, int]:
        return {name: it._version for name, it in self._state.items() if not it.is_inference()}

    def _list_pieces(self, binding: _Binding, tensor: Any) -> Iterator[tuple[int, Any, Any]]:
        """Yield a window's index, a view of its slot, and the view of `tensor` that is there."""
        start, element_size = 0, binding.dtype.itemsize
        while start < tensor.numel():
            index, offset = divmod(binding.offset + start * element_size, self._window_size)
            end = min(tensor.numel(), start + (self._window_size - offset) // element_size)
            offset += index % _SLOT_COUNT * self._window_size
            for piece in _split_range(tensor, start, end):
                slot = self._slots[offset : offset + piece.numel() * element_size]
                yield index, slot.view(binding.dtype).view(piece.shape), piece
                offset += slot.numel()
            start = end

    def copy_windows(self, write_index: int | None, read_index: int | None) -> None:
        # One call releases the GIL once, however many tensors a window has.
        for pairs in self._writes[write_index], self._reads[read_index]:
            if pairs:
                torch._foreach_copy_(*zip(*pairs, strict=True))

    def check_addresses(self) -> None:
        """Refuse a model that no longer uses the tensors which an update would write."""
        for name, value in _read_state(self._model).items():
            if name not in self._state or _get_view_key(value) != _get_view_key(self._state[name]):
                raise create_refusal(f"{name} was moved, converted or added after follow_model")

    def check_model(self) -> None:
        """Refuse a model that would not compute the next version after its tensors are written."""
        self.check_addresses()
        self._derived_state.check_managers()
        for name, count in self._get_write_counts().items():
            if count != self._write_counts[name]:
                for flag in self._derived_state.list_changed_flags(name):
                    if not flag.endswith(RESCALED_FLAG):
                        cause = f"{name} was changed in place, which {flag} may record"
                        raise create_refusal(cause)

    def reset_derived_state(self) -> None:
        """Make the model compute as after a load. Every tensor must be newly written."""
        self._derived_state.reset_caches()
        self.check_addresses()
        for tensor, divisor in _list_rescaled_tensors(self._model, includes_pending=False):
            tensor.div_(divisor)
        self._write_counts = self._get_write_counts()

    def synchronize_devices(self) -> None:
        """Wait for the kernels of all streams, which may still use the tensors."""
        for device in self._devices:
            torch.accelerator.synchronize(device)
