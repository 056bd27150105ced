"""The pseudorandom masks of `dare_linear` and `dare_ties`, and the dither."""

import struct

import numpy as np
from numpy.typing import NDArray

from reference.inputs import Recipe, hash_recipe
from reference.payload import hash_bytes

BLOCK_SIZE = 65_536
MULTIPLIERS = (0x9E3779B1, 0x85EBCA6B, 0xC2B2AE35, 0x27D4EB2F)


def count_rotations(density_percent: int) -> int:
    """Return `J`."""
    return -(-100 // min(density_percent, 100 - density_percent))


def resolve_mask_mode(recipe: Recipe, contribution_count: int) -> str:
    if recipe.mask != "auto":
        return recipe.mask
    is_small_set = contribution_count <= 16 * count_rotations(recipe.density_percent)
    return "redraw" if is_small_set else "rotate"


def evaluate_prf(key: bytes, counter_count: int) -> NDArray[np.int64]:
    """Return `prf(key, counter)` for each counter below `counter_count`."""
    state = np.arange(counter_count, dtype=np.uint32)
    for round_key, multiplier in zip(struct.unpack("<4I", key[:16]), MULTIPLIERS, strict=True):
        state ^= state >> 16
        state = (state + np.uint32(round_key)) * np.uint32(multiplier)
    return state.astype(np.int64)


def compute_mask(
    mask_mode: str,
    density_percent: int,
    set_digest: bytes,
    contribution_id: bytes,
    name: str,
    element_count: int,
) -> NDArray[np.bool_]:
    """Return which elements are kept, for key `name`. `mask_mode` is `redraw` or `rotate`."""
    threshold = density_percent * 2**32 // 100
    rotation_count = count_rotations(density_percent)
    mask = np.empty(element_count, dtype=np.bool_)
    for block, start in enumerate(range(0, element_count, BLOCK_SIZE)):
        size = min(BLOCK_SIZE, element_count - start)
        suffix = struct.pack("<Q", block) + name.encode()
        if mask_mode == "redraw":
            block_key = hash_bytes(b"mergemesh redraw v1\0", set_digest, suffix)
            samples = evaluate_prf(hash_bytes(block_key, contribution_id), size)
        else:
            position_key = hash_bytes(b"mergemesh position v1\0", suffix)
            positions = evaluate_prf(hash_bytes(position_key, contribution_id), size)
            offset_key = hash_bytes(b"mergemesh offset v1\0", set_digest, suffix)
            rotations = ((evaluate_prf(offset_key, size) >> 8) * rotation_count) >> 24
            samples = (positions - rotations * (2**32 // rotation_count)) % 2**32
        mask[start : start + size] = samples < threshold
    return mask


def compute_dithers(recipe: Recipe, name: str, element_count: int) -> NDArray[np.int64]:
    prefix = b"mergemesh dither v2\0" + hash_recipe(recipe)
    dithers = np.empty(element_count, dtype=np.int64)
    for block, start in enumerate(range(0, element_count, BLOCK_SIZE)):
        size = min(BLOCK_SIZE, element_count - start)
        key = hash_bytes(prefix, struct.pack("<Q", block), recipe.get_key_name(name).encode())
        dithers[start : start + size] = evaluate_prf(key, size) >> 16
    return dithers
