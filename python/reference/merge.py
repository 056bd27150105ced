"""The four steps of the merge, and the model file."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from reference.floats import (
    FLOAT_DTYPES,
    FloatArray,
    decode_floats,
    encode_floats,
    round_stochastically,
)
from reference.inputs import (
    DARE_STRATEGIES,
    Contribution,
    Recipe,
    compute_set_digest,
    validate_contribution,
)
from reference.masks import compute_dithers, compute_mask, resolve_mask_mode
from reference.payload import ELEMENT_SIZES, Payload, Tensor, encode_payload, hash_bytes

# The elements are Python integers, which are unbounded.
IntegerArray = NDArray[np.object_]


@dataclass(frozen=True)
class Model:
    set_digest: bytes
    model_hash: bytes
    file_bytes: bytes


def select_largest(values: FloatArray, density_percent: int) -> NDArray[np.bool_]:
    """Step 1 for `ties`. The stable sort orders equal magnitudes by ascending index."""
    kept_count = max(1, density_percent * len(values) // 100)
    mask = np.zeros(len(values), dtype=np.bool_)
    mask[np.argsort(-np.abs(values), kind="stable")[:kept_count]] = True
    return mask


def round_to_integers(values: FloatArray) -> IntegerArray:
    return np.array([round(value) for value in values.tolist()], dtype=np.object_)


def compute_terms(
    recipe: Recipe, contributions: Sequence[Contribution], name: str, element_count: int
) -> IntegerArray:
    """Steps 1 and 2: the terms of tensor `name`, with one row per contribution."""
    set_digest = compute_set_digest(recipe, contributions)
    density_percent = recipe.density_percent
    terms = np.zeros((len(contributions), element_count), dtype=np.object_)
    for row, contribution in enumerate(contributions):
        if name not in contribution.delta:
            continue
        values = decode_floats(contribution.delta[name].data, contribution.delta[name].dtype)
        if recipe.is_statistic(name):
            mask = np.ones(element_count, dtype=np.bool_)
        elif recipe.strategy == "ties":
            mask = select_largest(values, density_percent)
        elif recipe.strategy in DARE_STRATEGIES and density_percent < 100:
            mode = resolve_mask_mode(recipe, len(contributions))
            mask = compute_mask(
                mode,
                density_percent,
                set_digest,
                contribution.contribution_id,
                recipe.get_key_name(name),
                element_count,
            )
        else:
            mask = np.ones(element_count, dtype=np.bool_)
        terms[row, mask] = round_to_integers(contribution.weight * values[mask] * 2.0**42)
    return terms


def find_agreeing_terms(terms: IntegerArray) -> NDArray[np.bool_]:
    """Step 3 for `ties` and `dare_ties`: which terms have the elected sign of their column."""
    return np.where(terms.sum(axis=0) >= 0, terms > 0, terms < 0)


def convert_to_f64(integers: IntegerArray) -> FloatArray:
    return np.array([float(integer) for integer in integers], dtype=np.float64)


def compute_scale(recipe: Recipe, total_weight: int) -> float:
    scale = recipe.lambda_ * 2.0**-42
    if recipe.strategy in DARE_STRATEGIES:
        scale = scale / (float(recipe.density_percent) / 100.0)
    if recipe.normalize:
        scale = scale * 2.0**33
    if recipe.normalize and recipe.strategy != "ties":
        scale = scale / float(total_weight)
    return scale


def merge_tensor(
    recipe: Recipe, contributions: Sequence[Contribution], name: str, base: Tensor
) -> Tensor:
    if base.dtype not in FLOAT_DTYPES or not contributions:
        return base
    terms = compute_terms(recipe, contributions, name, base.element_count)
    weights = np.array([[int(item.weight * 2**33)] for item in contributions], dtype=np.object_)
    if recipe.strategy in ("ties", "dare_ties") and not recipe.is_statistic(name):
        terms = np.where(find_agreeing_terms(terms), terms, 0)
    sums = terms.sum(axis=0)

    base_values = decode_floats(base.data, base.dtype)
    is_updated = (sums != 0) & np.isfinite(base_values)
    if recipe.is_statistic(name):
        updates = convert_to_f64(sums[is_updated]) * 2.0**-9 / float(weights.sum())
    else:
        updates = convert_to_f64(sums[is_updated]) * compute_scale(recipe, weights.sum())
        if recipe.normalize and recipe.strategy == "ties":
            agreeing_weights = np.where(terms != 0, weights, 0).sum(axis=0)
            updates = updates / convert_to_f64(agreeing_weights[is_updated])

    values = base_values[is_updated] + updates
    if recipe.rounding == "stochastic" and base.dtype != "F32":
        dithers = compute_dithers(recipe, name, base.element_count)
        values = round_stochastically(values, base.dtype, dithers[is_updated])

    bits_dtype = f"<u{ELEMENT_SIZES[base.dtype]}"
    bits = np.frombuffer(base.data, bits_dtype).copy()
    bits[is_updated] = np.frombuffer(encode_floats(values, base.dtype), bits_dtype)
    return Tensor(base.dtype, base.shape, bits.tobytes())


def merge_model(recipe: Recipe, base: Payload, contributions: Sequence[Contribution]) -> Model:
    for contribution in contributions:
        validate_contribution(base, contribution)
    set_digest = compute_set_digest(recipe, contributions)
    tensors = {name: merge_tensor(recipe, contributions, name, base[name]) for name in base}
    file_bytes = encode_payload(tensors, {"format": "pt", "set_digest": set_digest.hex()})
    return Model(set_digest, hash_bytes(file_bytes), file_bytes)
