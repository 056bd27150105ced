"""Checks that the conformance cases contain the edge cases that they are meant to contain."""

import itertools
import math

import numpy as np
import pytest

from generators import encode_noncanonical_file, get_values
from golden import load_golden_hashes
from merge_cases import AUTO_MASK_LIMITS, CASES, Parameters, get_reference_model, merge_case
from merge_datasets import (
    CHUNK_SIZE,
    DTYPE_MODES,
    SMALLEST_SUBNORMAL,
    build_edge_dataset,
    build_large_set_dataset,
    build_multichunk_dataset,
)
from reference import merge
from reference.floats import FLOAT_DTYPES, LARGEST_FINITE, encode_floats
from reference.inputs import DARE_STRATEGIES, MASK_MODES, STRATEGIES
from reference.masks import resolve_mask_mode
from reference.payload import DTYPE_ORDER, ELEMENT_SIZES, decode_payload, encode_payload

SUM_CASE = "edge-{}-moderate:task_arithmetic,normalize=false"
EXTREME_SUM_CASE = "edge-{}-extreme:task_arithmetic,lambda=1048576.0,normalize=false"
TIES_CASE = "edge-{}-moderate:ties,density=0.2,lambda=0.7,normalize=true"
DENSE_TIES_CASE = "edge-{}-moderate:ties,density=0.5,normalize=false"
CANCELLATION_CASE = "cancellation:{},density=0.7,lambda=0.9,normalize=true"


def compute_case_terms(case_name, tensor_name):
    case = CASES[case_name]
    dataset = case.build_dataset()
    count = dataset.base[tensor_name].element_count
    return merge.compute_terms(case.create_recipe(), dataset.contributions, tensor_name, count)


def get_model_tensor(case_name, tensor_name):
    return decode_payload(get_reference_model(case_name).file_bytes)[tensor_name]


def find_threshold_ties(tensor, density_percent):
    """Return the indices of the kept and of the trimmed elements at the threshold magnitude."""
    magnitudes = np.abs(get_values(tensor))
    is_kept = merge.select_largest(magnitudes, density_percent)
    is_at_threshold = magnitudes == magnitudes[is_kept].min()
    return np.flatnonzero(is_at_threshold & is_kept), np.flatnonzero(is_at_threshold & ~is_kept)


def find_negative_zeros(values):
    return (values == 0) & np.signbit(values)


@pytest.mark.parametrize("dtype_mode", DTYPE_MODES)
def test_each_strategy_mask_and_normalize_value_has_a_case(dtype_mode):
    recipes = [case.create_recipe() for name, case in CASES.items() if f"-{dtype_mode}-" in name]
    assert {(recipe.strategy, recipe.mask, recipe.normalize) for recipe in recipes} == {
        (strategy, mask, normalize)
        for strategy, mask, normalize in itertools.product(STRATEGIES, MASK_MODES, (False, True))
        if strategy in DARE_STRATEGIES or mask == "auto"
    }


@pytest.mark.parametrize(("density_percent", "limit"), AUTO_MASK_LIMITS.items())
def test_auto_mask_has_cases_on_both_sides_of_its_switch(density_percent, limit):
    for count, expected in ((limit, "redraw"), (limit + 1, "rotate")):
        case = CASES[f"set{count}-mixed:dare_ties,density={density_percent / 100}"]
        contribution_count = len(case.build_dataset().contributions)
        assert resolve_mask_mode(case.create_recipe(), contribution_count) == expected


@pytest.mark.parametrize("dtype", FLOAT_DTYPES)
class TestEdgeDataset:
    def test_trim_threshold_splits_equal_magnitudes(self, dtype):
        for contribution in build_edge_dataset(dtype, "moderate").contributions:
            kept, trimmed = find_threshold_ties(contribution.delta["threshold_ties"], 20)
            assert len(kept) > 0
            assert len(trimmed) > 0

    def test_nonzero_terms_cancel_over_a_negative_zero(self, dtype):
        for case_name in (SUM_CASE.format(dtype), DENSE_TIES_CASE.format(dtype)):
            terms = compute_case_terms(case_name, "zero_sums")
            assert (terms.sum(axis=0) == 0).all()
            base = CASES[case_name].build_dataset().base["zero_sums"]
            assert (find_negative_zeros(get_values(base)) & (terms[0] != 0)).any()
        assert get_model_tensor(SUM_CASE.format(dtype), "zero_sums") == base

    def test_inputs_and_outputs_have_subnormals(self, dtype):
        dataset = build_edge_dataset(dtype, "moderate")
        for tensor in (
            dataset.base["subnormals"],
            dataset.contributions[0].delta["subnormals"],
            get_model_tensor(SUM_CASE.format(dtype), "subnormals"),
        ):
            assert SMALLEST_SUBNORMAL[dtype] in get_values(tensor)

    def test_deltas_have_negative_zeros(self, dtype):
        delta = build_edge_dataset(dtype, "moderate").contributions[0].delta
        assert find_negative_zeros(get_values(delta["sparse"])).any()

    def test_largest_accepted_values_overflow_i64(self, dtype):
        terms = compute_case_terms(EXTREME_SUM_CASE.format(dtype), "largest")
        precision = {"F32": 24, "BF16": 8, "F16": 11}[dtype]
        largest_term = 65504 * 2**62 if dtype == "F16" else 2**102 - 2 ** (102 - precision)
        assert terms.max() >= largest_term
        assert terms.sum(axis=0).max() > 2**63
        assert terms.sum(axis=0).min() < -(2**63)

    def test_terms_within_i64_have_a_sum_beyond_it(self, dtype):
        dataset = build_large_set_dataset(dtype, 33)
        recipe = Parameters("average").create_recipe(dataset.base)
        terms = merge.compute_terms(recipe, dataset.contributions, "i64_overflow", 20)
        assert terms.max() < 2**62
        assert terms.sum(axis=0).min() > 2**64

    def test_terms_round_to_even_in_both_directions(self, dtype):
        contributions = build_edge_dataset(dtype, "extreme").contributions
        products = np.concatenate(
            [
                item.weight * get_values(item.delta["term_rounding"]) * 2.0**42
                for item in contributions
                if "term_rounding" in item.delta
            ]
        )
        assert {0.5, 1.5} <= set(products % 2)
        # The smallest F16 term is 2^8.
        assert dtype == "F16" or ((np.abs(products) <= 0.5) & (products != 0)).any()

    def test_weights_differ_and_deltas_omit_tensors(self, dtype):
        dataset = build_edge_dataset(dtype, "extreme")
        assert {2.0**-10, 1, 2.0**20} <= {item.weight for item in dataset.contributions}
        delta_counts = {
            sum(name in item.delta for item in dataset.contributions) for name in dataset.base
        }
        assert {0, 1, len(dataset.contributions)} <= delta_counts

    def test_non_finite_and_integer_elements_keep_their_bits(self, dtype):
        case_name = SUM_CASE.format(dtype)
        dataset = CASES[case_name].build_dataset()
        base = dataset.base["non_finite"]
        values = get_values(base)
        assert np.isnan(values).any()
        assert {math.inf, -math.inf} <= set(values)
        base_bits, model_bits = (
            np.frombuffer(tensor.data, f"<u{ELEMENT_SIZES[dtype]}")
            for tensor in (base, get_model_tensor(case_name, "non_finite"))
        )
        assert ((base_bits == model_bits) == ~np.isfinite(values)).all()
        for name in (f"integer.{item}" for item in DTYPE_ORDER if item not in FLOAT_DTYPES):
            assert name in dataset.contributions[0].delta
            assert get_model_tensor(case_name, name) == dataset.base[name]


def test_f16_results_saturate():
    case_name = SUM_CASE.format("F16")
    base = get_values(CASES[case_name].build_dataset().base["saturation"])
    exact = base + merge.convert_to_f64(compute_case_terms(case_name, "saturation").sum(0)) / 2**42
    model = get_values(get_model_tensor(case_name, "saturation"))
    assert set(model[np.abs(exact) > 65520]) == {65504, -65504}


def test_results_underflow_to_both_zeros():
    case_name = "edge-mixed-moderate:task_arithmetic,lambda=1e-300"
    base = get_values(CASES[case_name].build_dataset().base["term_rounding"])
    model = get_values(get_model_tensor(case_name, "term_rounding"))
    assert (find_negative_zeros(model) & ~np.signbit(base)).any()
    assert (find_negative_zeros(base) & ~np.signbit(model)).any()


def test_mixed_dataset_has_every_dtype_pair_and_unusual_tensors():
    dataset = build_edge_dataset("mixed", "moderate")
    assert set(itertools.product(FLOAT_DTYPES, repeat=2)) <= {
        (dataset.base[name].dtype, tensor.dtype)
        for item in dataset.contributions
        for name, tensor in item.delta.items()
    }
    assert {(), (0,), (3, 0, 2)} <= {tensor.shape for tensor in dataset.base.values()}
    canonical_form = encode_payload(dataset.base)
    for text in (r"\"", r"\\", r"\b\t\n\f\r", "\\u001b\\u001f\x7f", "\U0001f600"):
        assert text.encode() in canonical_form


def test_noncanonical_file_is_shuffled_and_unaligned():
    base = build_edge_dataset("mixed", "moderate").base
    file_bytes = encode_noncanonical_file("seed", base)
    data_start = 8 + int.from_bytes(file_bytes[:8], "little")
    assert data_start % 2 == 1
    assert not encode_payload(base).endswith(file_bytes[data_start:])
    assert list(decode_payload(file_bytes)) != sorted(base)
    assert decode_payload(file_bytes) == base


@pytest.mark.parametrize("dtype", FLOAT_DTYPES)
def test_threshold_ties_span_chunks(dtype):
    tensor = build_multichunk_dataset().contributions[FLOAT_DTYPES.index(dtype)].delta[dtype]
    assert len(tensor.data) > 2 * CHUNK_SIZE
    kept, trimmed = find_threshold_ties(tensor, 40)
    assert (trimmed[-1] - kept[0]) * ELEMENT_SIZES[dtype] > 2 * CHUNK_SIZE


def select_largest_by_descending_index(values, density_percent, original=merge.select_largest):
    return original(values[::-1], density_percent)[::-1]


def round_half_away_from_zero(values, original=merge.round_to_integers):
    return original(np.where(np.abs(values) % 1 == 0.5, values + np.copysign(0.5, values), values))


def elect_negative_sign_on_zero(terms):
    return np.where(terms.sum(axis=0) > 0, terms > 0, terms < 0)


def convert_to_f64_by_truncation(integers):
    def truncate_integer(integer):
        shift = max(0, abs(integer).bit_length() - 53)
        return math.copysign(abs(integer) >> shift << shift, integer)

    return np.array([truncate_integer(integer) for integer in integers])


def round_once_to_f16(values, dtype):
    return np.clip(values, -LARGEST_FINITE[dtype], LARGEST_FINITE[dtype]).astype("<f2").tobytes()


def discard_sign_of_zero(values, dtype):
    return encode_floats(np.where(np.abs(values) < 1e-200, 0.0, values), dtype)


def increment_scale(recipe, total_weight, original=merge.compute_scale):
    return math.nextafter(original(recipe, total_weight), math.inf)


MUTATIONS = [
    *(("select_largest", select_largest_by_descending_index, TIES_CASE, x) for x in DTYPE_MODES),
    *(("round_to_integers", round_half_away_from_zero, EXTREME_SUM_CASE, x) for x in DTYPE_MODES),
    *(("find_agreeing_terms", elect_negative_sign_on_zero, TIES_CASE, x) for x in DTYPE_MODES),
    *(("compute_scale", increment_scale, CANCELLATION_CASE, x) for x in STRATEGIES[1:]),
    ("convert_to_f64", convert_to_f64_by_truncation, CANCELLATION_CASE, "task_arithmetic"),
    ("encode_floats", round_once_to_f16, SUM_CASE, "F16"),
    (
        "encode_floats",
        discard_sign_of_zero,
        "edge-{}-moderate:task_arithmetic,lambda=1e-300",
        "mixed",
    ),
]


@pytest.mark.parametrize(("function_name", "mutant", "case_template", "argument"), MUTATIONS)
def test_golden_hashes_detect_mutation(monkeypatch, function_name, mutant, case_template, argument):
    case_name = case_template.format(argument)
    _, golden_model_hash = load_golden_hashes()[case_name]
    monkeypatch.setattr(merge, function_name, mutant)
    assert merge_case(case_name).model_hash.hex() != golden_model_hash


def test_tied_dataset_has_tie_groups_and_statistics():
    recipe = CASES["v2/tied-BF16:average,lambda=0.7"].create_recipe()
    assert recipe.tie_groups == (("bias", "head.bias"), ("embedding", "head", "z.third_copy"))
    assert list(filter(recipe.is_statistic, recipe.names)) == ["bn.running_mean", "bn.running_var"]
