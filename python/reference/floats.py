"""Conversions between the float dtypes, f64 and decimal text."""

from fractions import Fraction

import numpy as np
from numpy.typing import NDArray

FloatArray = NDArray[np.float64]

LARGEST_FINITE = {"F32": 2.0**128 - 2.0**104, "BF16": 2.0**128 - 2.0**120, "F16": 65504.0}
FLOAT_DTYPES = tuple(LARGEST_FINITE)


def decode_floats(data: bytes, dtype: str) -> FloatArray:
    """Widen little-endian elements of `dtype` to f64, which is exact."""
    if dtype == "BF16":
        data = (np.frombuffer(data, "<u2").astype("<u4") << 16).astype("<u4").tobytes()
    # Widening a signaling NaN raises the invalid flag.
    with np.errstate(invalid="ignore"):
        return np.frombuffer(data, "<f2" if dtype == "F16" else "<f4").astype(np.float64)


def encode_floats(values: FloatArray, dtype: str) -> bytes:
    """Clamp finite `values` to the range of `dtype`, round to f32, and round again to `dtype`."""
    largest = LARGEST_FINITE[dtype]
    singles = np.clip(values, -largest, largest).astype("<f4")
    if dtype == "BF16":
        bits = singles.view("<u4")
        return np.asarray((bits + 0x7FFF + ((bits >> 16) & 1)) >> 16, "<u2").tobytes()
    return singles.astype("<f2" if dtype == "F16" else "<f4").tobytes()


def round_stochastically(values: FloatArray, dtype: str, dithers: NDArray[np.int64]) -> FloatArray:
    """Clamp finite `values`, round to f32, and choose a neighbor in `dtype`, BF16 or F16."""
    largest = LARGEST_FINITE[dtype]
    singles = np.clip(values, -largest, largest).astype("<f4").astype(np.float64)
    precision, smallest_step = {"BF16": (8, 2.0**-133), "F16": (11, 2.0**-24)}[dtype]
    steps = np.maximum(np.ldexp(1.0, np.frexp(singles)[1] - precision), smallest_step)
    fractions, step_counts = np.modf(np.abs(singles) / steps)
    is_rounded_up = fractions >= 1 - dithers / 65536
    return np.asarray(np.copysign((step_counts + is_rounded_up) * steps, singles))


def parse_weight(text: str) -> float:
    """Round decimal `text` to the nearest f32. Parsing to f64 first would round twice."""
    exact = Fraction(text)
    if exact <= 0:
        raise ValueError(f"weight {text} is not positive")
    exponent = exact.numerator.bit_length() - exact.denominator.bit_length()
    if exact < Fraction(2) ** exponent:
        exponent -= 1
    unit = Fraction(2) ** (exponent - 23)
    weight = float(round(exact / unit) * unit)
    if not 2.0**-10 <= weight <= 2.0**20:
        raise ValueError(f"weight {text} is outside [2^-10, 2^20]")
    return weight
