"""Contributions, recipes and the hashes that name them."""

import struct
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from reference.floats import FLOAT_DTYPES, decode_floats
from reference.payload import Payload, hash_bytes, hash_payload

SPEC_VERSION = 1
# The index of a strategy or mask mode is its code.
STRATEGIES = ("average", "task_arithmetic", "ties", "dare_linear", "dare_ties")
MASK_MODES = ("auto", "redraw", "rotate")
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


def create_recipe(
    base: Payload,
    strategy: str,
    density_percent: int | None = None,
    lambda_: float | None = None,
    normalize: bool | None = None,
    mask: str | None = None,
) -> Recipe:
    """Apply the default to each parameter that is None, and reset those without an effect."""
    if strategy in ("average", "task_arithmetic"):
        density_percent = 100
    if density_percent is None or not 1 <= density_percent <= 100:
        raise ValueError(f"{strategy} needs a density_percent in 1..100, got {density_percent}")
    if mask is None or strategy not in DARE_STRATEGIES or density_percent == 100:
        mask = "auto"
    if normalize is None:
        normalize = strategy != "task_arithmetic"
    if lambda_ is None:
        lambda_ = 1.0
    if not abs(lambda_) <= 2.0**20:
        raise ValueError(f"lambda {lambda_} is outside [-2^20, 2^20]")
    # Adding +0 turns -0 into +0 and preserves every other value.
    return Recipe(hash_payload(base), strategy, density_percent, lambda_ + 0.0, normalize, mask)


def hash_recipe(recipe: Recipe) -> bytes:
    parameters = struct.pack(
        "<BBBBd",
        STRATEGIES.index(recipe.strategy),
        recipe.density_percent,
        recipe.normalize,
        MASK_MODES.index(recipe.mask),
        recipe.lambda_,
    )
    version = struct.pack("<I", SPEC_VERSION)
    return hash_bytes(b"mergemesh recipe", version, recipe.base_payload_hash, parameters)


def format_recipe(recipe: Recipe) -> dict[str, object]:
    """Return `recipe` as the JSON object of a manifest."""
    return {
        "spec_version": SPEC_VERSION,
        "base_payload_hash": recipe.base_payload_hash.hex(),
        "strategy": recipe.strategy,
        "density": recipe.density_percent / 100,
        "lambda": recipe.lambda_,
        "normalize": recipe.normalize,
        "mask": recipe.mask,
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
