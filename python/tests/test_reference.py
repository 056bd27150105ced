"""The reference implementation against the golden hashes and results computed independently."""

from dataclasses import replace

import numpy as np
import pytest
import safetensors

from generators import create_tensor, encode_noncanonical_file, get_values
from golden import compute_case_hashes, load_golden_hashes
from merge_cases import CASES, Parameters, get_reference_model
from merge_datasets import build_edge_dataset
from product import REPOSITORY_ROOT
from reference.floats import parse_weight
from reference.inputs import Contribution
from reference.merge import merge_model
from reference.payload import decode_payload


def test_golden_file_lists_exactly_the_cases():
    assert load_golden_hashes().keys() == CASES.keys()


@pytest.mark.parametrize("name", CASES)
def test_reference_reproduces_golden_hashes(name):
    assert compute_case_hashes(name) == load_golden_hashes()[name]


@pytest.mark.parametrize(
    ("parameters", "expected"),
    [
        (Parameters("average"), [0.5, 4.0, 1.0, 1.375]),
        (Parameters("task_arithmetic", lambda_=0.5), [0.0, 7.0, 1.0, 1.75]),
        (Parameters("ties", 50), [-1.0, 5.0, 4.0, 1.0]),
        (Parameters("ties", 100, normalize=False), [-5.0, 13.0, 4.0, 2.5]),
        (Parameters("dare_ties", 100), [-0.5, 4.0, 1.75, 1.375]),
    ],
)
def test_reference_matches_worked_example(parameters, expected):
    base = {"w": create_tensor("F32", np.ones(4))}
    contributions = [
        Contribution({"w": create_tensor("F16", [4, 0, 3, 0])}, weight=1),
        Contribution({"w": create_tensor("BF16", [-2, 4, -1, 0.5])}, weight=3),
    ]
    model = merge_model(parameters.create_recipe(base), base, contributions)
    assert get_values(decode_payload(model.file_bytes)["w"]).tolist() == expected


@pytest.mark.parametrize(
    "parameters",
    [
        Parameters("average"),
        Parameters("task_arithmetic"),
        Parameters("ties", 50),
        Parameters("dare_linear", 50, mask="redraw"),
        Parameters("dare_ties", 30, mask="rotate"),
    ],
)
@pytest.mark.parametrize(("spec_version", "dtype"), [(1, "F32"), (2, "BF16")])
def test_reference_reproduces_example_of_specification(parameters, spec_version, dtype):
    parameters = replace(parameters, spec_version=spec_version)
    base = {"w": create_tensor(dtype, [1, 2, 3, 4])}
    contributions = [
        Contribution({"w": create_tensor("F32", [0.5, -0.25, 0.25, 0])}, weight=1),
        Contribution({"w": create_tensor("F32", [-1, 0.75, 0.125, 0.5])}, weight=2),
    ]
    model = merge_model(parameters.create_recipe(base), base, contributions)
    specification = (REPOSITORY_ROOT / "docs/reference/merge-spec.md").read_text(encoding="utf-8")
    assert f"`{model.set_digest.hex()}` `{model.model_hash.hex()}`" in specification


def test_weight_is_rounded_once():
    # Just above the midpoint of 1 and 1 + 2^-23. The nearest f64 is the midpoint itself.
    assert parse_weight("1.0000000596046447753906251") == 1 + 2.0**-23
    assert parse_weight("1.000000059604644775390625") == 1
    assert parse_weight("0.3") == np.float32(0.3)


def test_safetensors_library_reads_model_and_noncanonical_files():
    base = build_edge_dataset("mixed", "moderate").base
    model = get_reference_model("empty:average,density=0.2")
    expected = {name: (item.dtype, item.shape, item.data) for name, item in base.items()}
    for file_bytes in (model.file_bytes, encode_noncanonical_file("seed", base)):
        assert expected == {
            name: (entry["dtype"], tuple(entry["shape"]), bytes(entry["data"]))
            for name, entry in safetensors.deserialize(file_bytes)
        }
