"""Finds the state of a model with a PEFT adapter that the adapter's files omit."""

import math
import re
from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import Any

from mergemesh._errors import InvalidInputError
from mergemesh._rescaling import list_divisors, restore_scale

_ADAPTER_NAME_FRAGMENTS = (".lora_", ".modules_to_save.", ".trainable_tokens_")
_WRAPPER_PATTERN = re.compile(r"\b(_orig_mod|_(fsdp|checkpoint)_wrapped_module|token_adapter)\.")
# The error of an orthogonal matrix that was computed in F32.
_MIN_PRODUCT_TOLERANCE = 1e-6
# The standard deviations by which the rounding error of new factors may exceed its mean.
_MAX_DEVIATION_COUNT = 6
_FLOAT_DTYPES = ("torch.float64", "torch.float32", "torch.float16", "torch.bfloat16")


def check_model_class(model: Any) -> None:
    if any(type(module).__name__ == "PeftMixedModel" for module in model.modules()):
        message = "PEFT cannot save a PeftMixedModel; push the result of merge_and_unload()"
        raise InvalidInputError("invalid_payload", message)


def find_adapted_model(model: Any) -> Any | None:
    """Return the `PeftModel`, or the model on which `add_adapter` was called, inside `model`."""
    for module in model.modules():
        if getattr(module, "peft_config", None) and hasattr(type(module), "active_adapters"):
            return module
    return None


def is_peft_model(model: Any) -> bool:
    return hasattr(model, "get_base_model")


def get_base_model(model: Any) -> Any:
    return model.get_base_model() if is_peft_model(model) else model


def list_active_adapters(model: Any) -> list[str]:
    return list(model.active_adapters if is_peft_model(model) else model.active_adapters())


def is_factor(name: str) -> bool:
    return ".lora_" in name and ".lora_magnitude" not in name


def list_adapter_parameters(model: Any, adapter: str) -> list[tuple[str, Any]]:
    """PEFT keeps them under the key `adapter` of dictionaries. A module may have that name too."""
    from torch.nn import ModuleDict, ParameterDict

    segment_pairs = {
        (path.rpartition(".")[2], adapter)
        for path, module in model.named_modules()
        if isinstance(module, ModuleDict | ParameterDict) and adapter in module
    }
    parameters = model.named_parameters()
    return [it for it in parameters if not segment_pairs.isdisjoint(pairwise(it[0].split(".")))]


def _has_absolute_values(model: Any, adapter: str) -> bool:
    names = (name for name, _ in list_adapter_parameters(model, adapter))
    has_biases = getattr(model.peft_config[adapter], "bias", "none") != "none"
    return has_biases or not all(map(is_factor, names))


def _is_trained(model: Any, adapter: str) -> bool:
    """The usual initializations set one factor to zero. Any other counts as a training."""
    entries = list_adapter_parameters(model, adapter)
    factors = (it for name, it in entries if re.search(r"\.lora_(B|embedding_A)\.", name))
    return any(not it.is_meta and get_local_value(it).any() for it in factors)


def _predict_rounding_error(factor: Any, gram: Any, dtype: Any) -> tuple[float, float]:
    """Return the mean and the variance of the square norm that rounding `factor` to `dtype` adds.

    `factor` has one row for each rank, and `gram` is the Gram matrix of the other factor.
    """
    import torch

    limits = torch.finfo(dtype)
    steps = limits.eps * factor.abs().clamp(min=limits.tiny).log2().floor().exp2()
    variances, diagonal = steps.square() / 12, gram.diagonal()[:, None]
    means = diagonal * variances
    # A uniform error has an excess kurtosis of -1.2.
    variance = 2 * (gram.square() @ variances * variances).sum() - 1.2 * means.square().sum()
    return float(means.sum()), float(variance)


def _measure_product(layer: Any, adapter: str) -> tuple[float, float] | None:
    """Return by how much the product's square norm exceeds that of new factors, and its variance.

    PEFT rounds those to the dtype of the adapted weight. Return `None` for other values, as after
    any update of F32 factors, and for factors that are kept in 16 bits or cannot be read.
    """
    import torch

    factors = layer.lora_B[adapter].weight, layer.lora_A[adapter].weight
    dtype = layer.get_base_layer().weight.dtype
    if not dtype.is_floating_point or any(it.is_meta or is_sharded(it) for it in factors):
        return None
    if any(torch.finfo(it.dtype).bits < 32 for it in factors):
        return None
    left, right = (get_local_value(it).flatten(1).cpu().double() for it in factors)
    if not all(torch.equal(it.to(dtype).double(), it) for it in (left, right)):
        return None
    # The two Gram matrices give the product's norm without a matrix of the weight's size.
    left_gram, right_gram = left.T @ left, right @ right.T
    left_mean, left_variance = _predict_rounding_error(left.T, right_gram, dtype)
    right_mean, right_variance = _predict_rounding_error(right, left_gram, dtype)
    tolerance = (_MIN_PRODUCT_TOLERANCE * left.norm() * right.norm()) ** 2 / len(right)
    excess = float((left_gram * right_gram).sum() - tolerance) - left_mean - right_mean
    return excess, left_variance + right_variance


def _has_zero_products(layers: Iterable[Any], adapter: str) -> bool:
    """Return whether the initial rounding of the factors explains the products of all `layers`."""
    excess = variance = 0.0
    for layer in layers:
        if (measurement := _measure_product(layer, adapter)) is None:
            return False
        excess, variance = excess + measurement[0], variance + measurement[1]
    return excess <= _MAX_DEVIATION_COUNT * math.sqrt(variance)


def _has_initial_orthogonal_factors(model: Any, adapter: str) -> bool:
    """That initialization sets both factors to nonzero values whose product is zero."""
    if getattr(model.peft_config[adapter], "init_lora_weights", None) != "orthogonal":
        return False
    names = (name for name, _ in list_adapter_parameters(model, adapter))
    layers = (it for it in model.modules() if adapter in getattr(it, "lora_B", ()))
    return (
        not _has_absolute_values(model, adapter)
        and all(re.search(r"\.lora_[AB]\..*weight$", name) for name in names)
        and _has_zero_products(layers, adapter)
    )


def has_trained_factors(model: Any) -> bool:
    return any(
        _is_trained(model, adapter) and not _has_initial_orthogonal_factors(model, adapter)
        for adapter in list_active_adapters(model)
    )


def has_trained_absolute_values(model: Any) -> bool:
    """Return whether an earlier training has set adapter tensors besides the LoRA factors."""
    adapters = list_active_adapters(model)
    return any(_has_absolute_values(model, it) and _is_trained(model, it) for it in adapters)


def is_sharded(value: Any) -> bool:
    """Return whether other ranks hold parts of the tensor `value`."""
    if hasattr(value, "to_local"):
        mesh, placements = value.device_mesh, enumerate(value.placements)
        return not all(entry.is_replicate() or mesh.size(axis) == 1 for axis, entry in placements)
    # DeepSpeed's ZeRO-3 and the first FSDP mark their parameters.
    return any(hasattr(value, name) for name in ("ds_id", "_fsdp_flattened", "_is_flat_param"))


def get_local_value(value: Any) -> Any:
    return (value.to_local() if hasattr(value, "to_local") else value).detach()


def find_local_region(value: Any) -> tuple[slice, ...] | None:
    """Return the index of this rank's part of the tensor `value`, or `None` if it has no index."""
    if not is_sharded(value):
        return tuple(slice(0, size) for size in value.shape)
    # A strided shard is not contiguous, and ZeRO-3 and the first FSDP flatten their parameters.
    kinds = {type(entry).__name__ for entry in getattr(value, "placements", [None])}
    if not kinds <= {"Shard", "Replicate"} or not hasattr(value, "__create_chunk_list__"):
        return None
    (chunk,) = value.__create_chunk_list__()
    bounds = zip(chunk.offsets, chunk.sizes, strict=True)
    return tuple(slice(offset, offset + size) for offset, size in bounds)


def _describe_layer_change(layer: Any, adapter: str) -> str | None:
    if layer.merged:
        return "is merged into its weight; call unmerge_adapter()"
    if layer.disable_adapters:
        return "is disabled; call enable_adapter_layers()"
    if adapter not in layer.scaling:
        return None
    if list(layer.active_adapters) != [adapter]:
        return f"has the active adapters {layer.active_adapters}; call set_adapter({adapter!r})"
    rank, scale = layer.r[adapter], layer.scaling[adapter]
    expected = layer.lora_alpha[adapter] / (math.sqrt(rank) if layer.use_rslora[adapter] else rank)
    if not math.isclose(scale, expected):
        return f"has the scale {scale}, but {expected} in its config; call set_scale with 1"
    return None


def get_active_adapter(model: Any) -> str:
    """Return the name of the adapter. Fail if its files would not give the model's update."""
    names = list(model.active_adapters if is_peft_model(model) else model.active_adapters())
    if len(names) != 1:
        message = f"the model has {len(names)} active adapters {names}; select one with set_adapter"
        raise InvalidInputError("invalid_payload", message)
    for name, module in model.named_modules():
        is_lora_layer = {"lora_alpha", "use_rslora", "scaling"} <= vars(module).keys()
        if is_lora_layer and (cause := _describe_layer_change(module, names[0])):
            message = f"LoRA layer {name!r} {cause}, or push the result of merge_and_unload()"
            raise InvalidInputError("invalid_payload", message)
    return str(names[0])


def _is_float(value: Any) -> bool:
    is_wrapper = type(value.data).__name__ not in ("Tensor", "DTensor", "Parameter")
    return str(value.dtype) in _FLOAT_DTYPES and not (is_wrapper or hasattr(value, "quant_state"))


def iterate_base_tensors(
    model: Any, *, includes_originals: bool = False
) -> Iterator[tuple[str, Any]]:
    """Yield the tensors outside the adapters that can be trained, with their names in its file."""
    prefix = "" if is_peft_model(model) else "base_model.model"
    divisors = list_divisors(model)
    for module_name, module in model.named_modules(prefix=prefix, remove_duplicate=False):
        tensors = dict(module.named_parameters(recurse=False, remove_duplicate=False))
        for name, value in module.named_buffers(recurse=False):
            if name not in module._non_persistent_buffers_set:
                tensors[name] = value
        is_quantized = any(value.ndim > 1 and not _is_float(value) for value in tensors.values())
        # PEFT keeps the original of each saved module, which its adapter replaces.
        if includes_originals:
            module_name = module_name.replace(".original_module", "")
        is_constant = is_quantized or ".original_module" in module_name
        for local_name, value in tensors.items():
            if value.requires_grad or (_is_float(value) and not is_constant):
                if id(value) in divisors and find_local_region(value) is not None:
                    value = restore_scale(value, divisors[id(value)])
                # The first FSDP joins several parameters in one.
                for part_name in getattr(value, "_fqns", [local_name]):
                    name = _WRAPPER_PATTERN.sub("", f"{module_name}.{part_name}")
                    if not any(fragment in name for fragment in _ADAPTER_NAME_FRAGMENTS):
                        yield name, value
