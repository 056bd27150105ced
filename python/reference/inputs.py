"""Contributions, recipes and the hashes that name them."""

import itertools
import struct
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from reference.floats import FLOAT_DTYPES, decode_floats
from reference.payload import ELEMENT_SIZES, Payload, Tensor, hash_bytes, hash_payload, sort_names

SPEC_VERSION = 2
STATISTICS = ("running_mean", "running_var")
# The index of a strategy, mask mode or rounding is its code.
STRATEGIES = ("average", "task_arithmetic", "ties", "dare_linear", "dare_ties")
MASK_MODES = ("auto", "redraw", "rotate")
ROUNDINGS = ("nearest", "stochastic")
DARE_STRATEGIES = ("dare_linear", "dare_ties")


@dataclass(frozen=True)
class Contribution:
    delta: Payload
    weight: float = 1.0
    revision: int = 0

    @cached_property
    def payload_hash(self) -> bytes:
        return hash_payload(self.delta)

    @cached_property
    def contribution_id(self) -> bytes:
        revision = struct.pack("<I", self.revision)
        return hash_bytes(b"mergemesh contribution v1\0", self.payload_hash, revision)


@dataclass(frozen=True)
class Recipe:
    """A recipe after defaults and resets. Construct it with `create_recipe`."""

    base_payload_hash: bytes
    strategy: str
    density_percent: int
    lambda_: float
    normalize: bool
    mask: str
    spec_version: int = 1
    rounding: str = "nearest"
    statistics: tuple[str, ...] = ()
    tie_groups: tuple[tuple[str, ...], ...] = ()
    # The base's tensor names in data order, which the encoding of `tie_groups` refers to.
    names: tuple[str, ...] = ()

    def is_statistic(self, name: str) -> bool:
        return name.endswith(self.statistics)

    def get_key_name(self, name: str) -> str:
        return next((group[0] for group in self.tie_groups if name in group), name)

    def list_tie_indexes(self) -> list[list[int]]:
        return [[self.names.index(name) for name in group] for group in self.tie_groups]


def find_tie_groups(base: Payload) -> tuple[tuple[str, ...], ...]:
    groups: dict[Tensor, list[str]] = {}
    for name in sort_names(base):
        tensor = base[name]
        first_element = tensor.data[: ELEMENT_SIZES[tensor.dtype]]
        if tensor.dtype in FLOAT_DTYPES and tensor.data != first_element * tensor.element_count:
            groups.setdefault(tensor, []).append(name)
    return tuple(tuple(names) for names in groups.values() if len(names) > 1)


def find_shared_biases(base: Payload) -> tuple[tuple[str, ...], ...]:
    """Return the groups that spec version 3 adds."""
    groups = []
    for name, tensor in base.items():
        head = name.removesuffix(".decoder.bias")
        if head == name or head.endswith(".decoder") or base.get(f"{head}.bias") != tensor:
            continue
        is_constant = (
            tensor.data == tensor.data[: ELEMENT_SIZES[tensor.dtype]] * tensor.element_count
        )
        if tensor.dtype in FLOAT_DTYPES and tensor.element_count > 1 and is_constant:
            groups.append((f"{head}.bias", name))
    return tuple(groups)


def create_recipe(
    base: Payload,
    strategy: str,
    density_percent: int | None = None,
    lambda_: float | None = None,
    normalize: bool | None = None,
    mask: str | None = None,
    rounding: str | None = None,
    spec_version: int | None = None,
) -> Recipe:
    """Apply the default to each parameter that is None, and reset those without an effect."""
    if strategy in ("average", "task_arithmetic"):
        density_percent = 100
    if density_percent is None or not 1 <= density_percent <= 100:
        raise ValueError(f"{strategy} needs a density_percent in 1..100, got {density_percent}")
    if strategy not in DARE_STRATEGIES or density_percent == 100:
        mask = "auto"
    if mask is None:
        mask = "auto" if spec_version == 1 else "rotate"
    if normalize is None:
        normalize = strategy != "task_arithmetic"
    if lambda_ is None:
        lambda_ = 1.0
    if not abs(lambda_) <= 2.0**20:
        raise ValueError(f"lambda {lambda_} is outside [-2^20, 2^20]")
    # Adding +0 turns -0 into +0 and preserves every other value.
    recipe = Recipe(hash_payload(base), strategy, density_percent, lambda_ + 0.0, normalize, mask)
    if spec_version == 1:
        if rounding == "stochastic":
            raise ValueError("rounding must be nearest in spec version 1")
        return recipe
    names = sort_names(base)
    bias_groups = () if spec_version == 2 else find_shared_biases(base)
    tie_groups = sorted(
        find_tie_groups(base) + bias_groups, key=lambda group: names.index(group[0])
    )
    return replace(
        recipe,
        spec_version=spec_version or (3 if bias_groups else SPEC_VERSION),
        rounding=rounding or "stochastic",
        statistics=STATISTICS,
        tie_groups=tuple(tie_groups),
        names=tuple(names),
    )


def encode_varint(value: int) -> bytes:
    if value < 128:
        return bytes([value])
    return bytes([value % 128 + 128]) + encode_varint(value // 128)


def encode_list(items: Sequence[bytes]) -> bytes:
    return encode_varint(len(items)) + b"".join(items)


def encode_extension(recipe: Recipe) -> bytes:
    """Return the bytes that follow `lambda` in a recipe of spec version 2."""
    suffixes = [encode_varint(len(text)) + text for text in map(str.encode, recipe.statistics)]
    groups = [
        encode_list([encode_varint(high - low) for low, high in itertools.pairwise([0, *indexes])])
        for indexes in recipe.list_tie_indexes()
    ]
    return bytes([ROUNDINGS.index(recipe.rounding)]) + encode_list(suffixes) + encode_list(groups)


def hash_recipe(recipe: Recipe) -> bytes:
    parameters = struct.pack(
        "<BBBBd",
        STRATEGIES.index(recipe.strategy),
        recipe.density_percent,
        recipe.normalize,
        MASK_MODES.index(recipe.mask),
        recipe.lambda_,
    )
    if recipe.spec_version > 1:
        parameters += encode_extension(recipe)
    version = struct.pack("<I", recipe.spec_version)
    return hash_bytes(b"mergemesh recipe", version, recipe.base_payload_hash, parameters)


def format_recipe(recipe: Recipe) -> dict[str, object]:
    """Return `recipe` as the JSON object of a manifest."""
    extension = {
        "rounding": recipe.rounding,
        "statistics": list(recipe.statistics),
        "tie_groups": recipe.list_tie_indexes(),
    }
    return {
        "spec_version": recipe.spec_version,
        "base_payload_hash": recipe.base_payload_hash.hex(),
        "strategy": recipe.strategy,
        "density": recipe.density_percent / 100,
        "lambda": recipe.lambda_,
        "normalize": recipe.normalize,
        "mask": recipe.mask,
        **(extension if recipe.spec_version > 1 else {}),
    }


def compute_set_digest(recipe: Recipe, contributions: Sequence[Contribution]) -> bytes:
    weights = {item.contribution_id: item.weight for item in contributions}
    if len(weights) != len(contributions):
        raise ValueError("contributions contains a duplicate contribution_id")
    entries = (key + struct.pack("<f", weights[key]) for key in sorted(weights))
    return hash_bytes(b"mergemesh set v1\0", hash_recipe(recipe), *entries)


def validate_contribution(base: Payload, contribution: Contribution) -> None:
    """Raise ValueError, naming the tensor, unless `contribution` is valid for `base`."""
    for name, tensor in contribution.delta.items():
        if name not in base:
            raise ValueError(f"tensor {name!r} is not in the base")
        if tensor.shape != base[name].shape:
            raise ValueError(f"tensor {name!r} has shape {tensor.shape}, not {base[name].shape}")
        if tensor.dtype in FLOAT_DTYPES:
            values = decode_floats(tensor.data, tensor.dtype)
            if not np.isfinite(values).all():
                raise ValueError(f"tensor {name!r} has a non-finite element")
            if (np.abs(contribution.weight * values) >= 2.0**60).any():
                raise ValueError(f"tensor {name!r} has an element with |weight * x| >= 2^60")
        elif base[name].dtype in FLOAT_DTYPES:
            raise ValueError(f"tensor {name!r} has dtype {tensor.dtype}, not a float dtype")
