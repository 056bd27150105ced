"""Deterministic test tensors. They derive from SplitMix64, so no library version affects them."""

import json
import math
import struct
import zlib

import numpy as np

from reference.floats import decode_floats, encode_floats
from reference.payload import Tensor


def generate_words(seed, count):
    """Return the first `count` outputs of SplitMix64 for the string `seed`."""
    steps = np.arange(1, count + 1, dtype=np.uint64)
    state = steps * np.uint64(0x9E3779B97F4A7C15) + np.uint64(zlib.crc32(seed.encode()))
    state = (state ^ (state >> 30)) * np.uint64(0xBF58476D1CE4E5B9)
    state = (state ^ (state >> 27)) * np.uint64(0x94D049BB133111EB)
    return state ^ (state >> 31)


def generate_integers(seed, count, minimum, maximum):
    remainders = generate_words(seed, count) % np.uint64(maximum - minimum + 1)
    return remainders.astype(np.int64) + minimum


def generate_floats(seed, count, min_exponent, max_exponent):
    """Return values with a random sign, 24-bit significand and exponent in the inclusive range."""
    signs = generate_choices(f"{seed}/sign", count, [-1.0, 1.0])
    significands = generate_integers(f"{seed}/significand", count, 2**23, 2**24 - 1)
    exponents = generate_integers(f"{seed}/exponent", count, min_exponent, max_exponent)
    return np.ldexp(signs * significands, exponents - 23)


def generate_choices(seed, count, choices):
    return np.array(choices)[generate_integers(seed, count, 0, len(choices) - 1)]


def shuffle_items(seed, items):
    items = list(items)
    return [items[index] for index in np.argsort(generate_words(seed, len(items)), kind="stable")]


def create_tensor(dtype, values, shape=None):
    """Round `values` to the float `dtype`, with saturation."""
    values = np.asarray(values, dtype=np.float64)
    shape = values.shape if shape is None else shape
    return Tensor(dtype, shape, encode_floats(values.reshape(math.prod(shape)), dtype))


def get_values(tensor):
    return decode_floats(tensor.data, tensor.dtype)


def encode_noncanonical_file(seed, payload):
    """Return `payload` as a valid safetensors file that violates each rule of the canonical form.

    Header and data are shuffled independently, non-ASCII names are escaped, the JSON has whitespace
    and metadata, and the data starts at an odd file offset.
    """
    entries = {"__metadata__": {"format": "np", "seed": seed}}
    data = bytearray()
    for name in shuffle_items(f"{seed}/data", payload):
        tensor = payload[name]
        offsets = [len(data), len(data) + len(tensor.data)]
        entries[name] = {"dtype": tensor.dtype, "shape": tensor.shape, "data_offsets": offsets}
        data += tensor.data
    header = json.dumps(dict(shuffle_items(f"{seed}/header", entries.items())), indent=1).encode()
    header += b" " * (1 - len(header) % 2)
    return struct.pack("<Q", len(header)) + header + data
