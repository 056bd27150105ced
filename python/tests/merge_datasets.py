"""Bases and contributions for the conformance cases. test_case_coverage.py checks their claims."""

import itertools
from dataclasses import dataclass
from functools import cache

import numpy as np

from generators import (
    create_tensor,
    generate_choices,
    generate_floats,
    generate_integers,
    get_values,
)
from reference.floats import FLOAT_DTYPES, LARGEST_FINITE, parse_weight
from reference.inputs import Contribution
from reference.payload import ELEMENT_SIZES, Tensor

DTYPE_MODES = (*FLOAT_DTYPES, "mixed")
CHUNK_SIZE = 256 * 1024
SMALLEST_SUBNORMAL = {"F32": 2.0**-149, "BF16": 2.0**-133, "F16": 2.0**-24}
# Both infinities, a quiet NaN, a negative NaN with a payload, and a signaling NaN.
NON_FINITE_BITS = {
    "F32": [0x7F800000, 0xFF800000, 0x7FC00000, 0xFFC12345, 0x7F800001],
    "BF16": [0x7F80, 0xFF80, 0x7FC0, 0xFFC5, 0x7F81],
    "F16": [0x7C00, 0xFC00, 0x7E00, 0xFE45, 0x7C01],
}
WEIGHT_PROFILES = {
    "moderate": ("1", "1", "0.3", "2.5", "0.5"),
    # The last weight is 2^-10 * (1 + 2^-9), so that an F16 subnormal has a half-integer term.
    "extreme": ("1", "1", "1048576", "0.0009765625", "0.0009784698486328125"),
}
UNUSUAL_NAMES = (
    "",
    " ",
    'quote"backslash\\slash/',
    "controls\b\t\n\f\r",
    "controls\x00\x01\x1b\x1f\x7f",
    "Uppercase",  # Sorts before __metadata__.
    "__metadata__.weight",
    "caf\u00e9",
    "cafe\u0301",
    "\u5c42\u2028",
    "\uff5e",  # Sorts before the next name in UTF-8, and after it in UTF-16.
    "\U0001f600",
    "a\\",  # Sorts between the next two names only when compared without escapes.
    'a"',
    "a\n",
    "n" * 1024,
)


@dataclass(frozen=True)
class Dataset:
    base: dict
    contributions: tuple


def select_dtype(dtype_mode, seed):
    return str(generate_choices(seed, 1, FLOAT_DTYPES)[0]) if dtype_mode == "mixed" else dtype_mode


def compute_largest_accepted(dtype, weight):
    """Return the largest value `x` of `dtype` with `weight * x < 2^60`."""
    nearest = create_tensor(dtype, [2.0**60 / weight])
    if weight * get_values(nearest)[0] < 2.0**60:
        return get_values(nearest)[0]
    bits = int.from_bytes(nearest.data, "little") - 1
    return get_values(Tensor(dtype, (1,), bits.to_bytes(len(nearest.data), "little")))[0]


def generate_edge_base_values(dtype):
    subnormal, largest = SMALLEST_SUBNORMAL[dtype], LARGEST_FINITE[dtype]
    return {
        "typical": generate_floats("base/typical", 1003, -8, 0).reshape(17, 59),
        "wide_range": generate_floats("base/wide_range", 700, -60, 38),
        "threshold_ties": generate_floats("base/threshold_ties", 257, -3, 0),
        "zero_sums": generate_choices("base/zero_sums", 200, [-0.0, 0.0, 0.75, -subnormal]),
        "subnormals": generate_integers("base/subnormals", 300, -3, 3) * subnormal,
        "term_rounding": generate_choices("base/term_rounding", 300, [0.0, -0.0]),
        "largest": generate_choices("base/largest", 200, [0.0, 1.0, largest, -largest]),
        "saturation": generate_choices("base/saturation", 200, [65504, -65504, 65472, 0]),
        "double_rounding": np.ones(8),
        "sparse": generate_floats("base/sparse", 150, -3, 0),
        "in_no_delta": np.array([-0.0, subnormal, largest]),
        "in_one_delta": generate_floats("base/in_one_delta", 65, -3, 0),
        "short": np.array([0.5, -0.5, 0.25]),
        "scalar": np.array(0.5),
        "empty": np.zeros((0,)),
        "empty_matrix": np.zeros((3, 0, 2)),
        "max_dimensions": np.ones((1,) * 63 + (2,)),
    } | {name: generate_floats(f"base/{name}", 9, -3, 0) for name in UNUSUAL_NAMES}


def generate_edge_delta_values(index, dtype, weight):
    """Return the float tensors of contribution `index`. Contributions 0 and 1 have weight 1."""
    seed = f"delta{index}"
    largest = compute_largest_accepted(dtype, weight)
    # Multiples of `unit` have terms that are multiples of 1/4 or 1/2, for some weight.
    unit = 2.0**-24 if dtype == "F16" else 2.0**-44
    values = {
        "typical": generate_floats(f"{seed}/typical", 1003, -12, -4).reshape(17, 59),
        "wide_range": generate_floats(f"{seed}/wide_range", 700, -60, 38),
        "threshold_ties": generate_choices(f"{seed}/ties", 257, [1, -1, 0.5, -0.5, 0.0, -0.0]),
        "subnormals": generate_integers(f"{seed}/sub", 300, -5, 5) * SMALLEST_SUBNORMAL[dtype],
        "largest": generate_choices(f"{seed}/largest", 200, [largest, largest, -largest, 2**-20]),
        "saturation": generate_choices(f"{seed}/saturation", 200, [60000, -60000, 16, -16]),
        "sparse": generate_choices(f"{seed}/sparse", 150, [0.0] * 9 + [-0.0] * 9 + [0.5, -0.25]),
        "non_finite": generate_floats(f"{seed}/non_finite", 40, -3, 0),
        "short": generate_floats(f"{seed}/short", 3, -3, 0),
        "scalar": generate_floats(f"{seed}/scalar", 1, -3, 0).reshape(()),
        "empty": np.zeros((0,)),
        "empty_matrix": np.zeros((3, 0, 2)),
        "max_dimensions": np.full((1,) * 63 + (2,), index / 8),
    }
    if index != 2:
        values["term_rounding"] = generate_integers(f"{seed}/rounding", 300, -14, 14) * unit
    if index < 2:
        values["zero_sums"] = generate_choices("zero_sums", 200, [0.5, -2, 0.0]) * (-1) ** index
        # 1 + half a unit in the last place of F16 or BF16, + 2^-24, which the f32 rounding drops.
        values["double_rounding"] = np.resize([[2**-11, 2**-8], [2**-24]][index], 8)
    if index == 3:
        values["in_one_delta"] = generate_floats(f"{seed}/in_one_delta", 65, -3, 0)
    for name in UNUSUAL_NAMES[index % 2 :: 2]:
        values[name] = generate_floats(f"{seed}/{name}", 9, -3, 0)
    return values


def generate_integer_tensors(seed):
    tensors = {}
    for dtype, size in ELEMENT_SIZES.items():
        if dtype not in FLOAT_DTYPES:
            data = generate_integers(f"{seed}/{dtype}", 3 * size, 0, 1 if dtype == "BOOL" else 255)
            tensors[f"integer.{dtype}"] = Tensor(dtype, (3,), bytes(data.tolist()))
    return tensors


def create_tensors(dtype_mode, seed, generate_values):
    """Convert the arrays of `generate_values(dtype)` to tensors, with a dtype selected for each."""
    values = {dtype: generate_values(dtype) for dtype in FLOAT_DTYPES}
    dtypes = {name: select_dtype(dtype_mode, f"{seed}/{name}") for name in values["F32"]}
    return {name: create_tensor(dtype, values[dtype][name]) for name, dtype in dtypes.items()}


@cache
def build_edge_dataset(dtype_mode, weight_profile):
    """Five contributions of small tensors, each tensor named for the edge case that it contains."""
    base = create_tensors(dtype_mode, "base", generate_edge_base_values)
    base |= generate_integer_tensors("base")
    dtype = select_dtype(dtype_mode, "non_finite")
    bits = np.resize([*NON_FINITE_BITS[dtype], 0, 1], 40).astype(f"<u{ELEMENT_SIZES[dtype]}")
    base["non_finite"] = Tensor(dtype, (40,), bits.tobytes())

    def build_contribution(index, weight):
        seed = f"delta{index}"
        delta = create_tensors(
            dtype_mode, seed, lambda dtype: generate_edge_delta_values(index, dtype, weight)
        )
        if index == 0:
            delta |= generate_integer_tensors(seed)
        if index == 1:
            # Any dtype is valid where the base's tensor has no float dtype.
            delta["integer.I64"] = create_tensor("F32", [1, 2, 3])
            delta["integer.U64"] = Tensor("I8", (3,), b"abc")
        return Contribution(delta, weight)

    weights = map(parse_weight, WEIGHT_PROFILES[weight_profile])
    return Dataset(base, tuple(itertools.starmap(build_contribution, enumerate(weights))))


@cache
def build_empty_dataset():
    return Dataset(build_edge_dataset("mixed", "moderate").base, ())


@cache
def build_multichunk_dataset():
    """Tensors of several chunks and mask blocks, with every pair of base and delta dtypes."""
    base = {"offset": Tensor("I64", (5,), bytes(40))}
    deltas = [{}, {}, {}]
    for dtype in FLOAT_DTYPES:
        count = 2 * CHUNK_SIZE // ELEMENT_SIZES[dtype] + 1234
        base[dtype] = create_tensor(dtype, generate_floats(f"chunk/{dtype}", count, -6, -2))
        for index, delta_dtype in enumerate(FLOAT_DTYPES):
            seed = f"chunk/{dtype}/{delta_dtype}"
            if delta_dtype == dtype:
                # Few distinct magnitudes, so that the ties at the trim threshold span all chunks.
                values = generate_integers(seed, count, -3, 3) / 64
            else:
                values = generate_floats(seed, count, -9, -4)
            # One chunk has a term beyond i64, and the others have none.
            values[count // 2 + index] = 2.0**30
            deltas[index][dtype] = create_tensor(delta_dtype, values)
    weights = map(parse_weight, ("1", "0.3", "2.5"))
    return Dataset(base, tuple(map(Contribution, deltas, weights)))


@cache
def build_large_set_dataset(dtype_mode, contribution_count):
    """Many contributions. In `i64_overflow` each term fits in an i64, and the sums do not."""

    def generate_tensors(seed):
        values = {
            "typical": generate_floats(f"{seed}/typical", 300, -8, -2),
            "i64_overflow": np.abs(generate_floats(f"{seed}/overflow", 20, 14, 14)),
        }
        return create_tensors(dtype_mode, seed, lambda _: values)

    contributions = (
        Contribution(generate_tensors(f"large_set/{index}"), weight=24.0 + index % 7)
        for index in range(contribution_count)
    )
    return Dataset(generate_tensors("large_set/base"), tuple(contributions))


@cache
def build_cancellation_dataset(strategy, density_percent, lambda_, normalize):
    """A base that cancels the update of each element that all contributions keep.

    The remainder exposes the low bits of the f64 update, which the rounding to f32 otherwise
    discards, and so the order of the operations in the last step.
    """
    count = 4000
    weights = [parse_weight(text) for text in ("0.3", "1.7", "0.011")]
    signs = generate_choices("cancellation/sign", count, [-1.0, 1.0])
    rows = [
        signs * np.abs(generate_floats(f"cancellation/{index}", count, min_exponent, 30))
        for index, min_exponent in enumerate((20, 0, -20))
    ]
    updates = lambda_ * sum(weight * row for weight, row in zip(weights, rows, strict=True))
    if strategy.startswith("dare"):
        updates /= density_percent / 100
    if normalize:
        updates /= weights[0] + weights[1] + weights[2]
    deltas = [{"weight": create_tensor("F32", row)} for row in rows]
    base = {"weight": create_tensor("F32", -updates)}
    return Dataset(base, tuple(map(Contribution, deltas, weights)))


@cache
def build_tied_dataset(dtype):
    """Tie groups, equal tensors that are not tied, and running statistics."""

    def generate_tensors(seed, min_exponent, max_exponent):
        def generate_values(name, count):
            return generate_floats(f"{seed}/{name}", count, min_exponent, max_exponent)

        matrix = generate_values("matrix", 600).reshape(20, 30)
        values = dict.fromkeys(("embedding", "head", "z.third_copy"), matrix)
        values["other_shape"] = matrix.reshape(30, 20)
        values |= dict.fromkeys(("bias", "head.bias"), generate_values("bias", 20))
        # With these, the last gap of a tie group needs a varint of two bytes.
        values |= {f"layer.{index}": generate_values(f"layer{index}", 5) for index in range(130)}
        for name in ("bn.running_mean", "bn.running_var", "running_var.weight", "norm.0", "norm.1"):
            values[name] = generate_values(name, 50)
        return {name: create_tensor(dtype, array) for name, array in values.items()}

    base = generate_tensors("tied/base", -4, 0)
    base |= dict.fromkeys(("norm.0", "norm.1"), create_tensor(dtype, np.ones(50)))
    deltas = [generate_tensors(f"tied/{index}", -12, -6) for index in range(3)]
    del deltas[2]["bn.running_mean"], deltas[2]["z.third_copy"]
    weights = map(parse_weight, ("1", "0.3", "2.5"))
    return Dataset(base, tuple(map(Contribution, deltas, weights)))
