"""`mergemesh merge` against the reference implementation."""

import json
import math
import struct
from dataclasses import replace

import pytest

from generators import create_tensor, encode_noncanonical_file, generate_choices, shuffle_items
from golden import load_golden_hashes
from manifests import assert_manifests_equal, assert_model_files_equal, create_manifest
from merge_cases import CASES, Parameters, get_reference_model, list_boundary_parameters
from merge_datasets import build_edge_dataset, build_tied_dataset
from product import run_command
from reference.inputs import STRATEGIES, Contribution
from reference.merge import merge_model
from reference.payload import Tensor


def write_inputs(directory, seed, base, contributions):
    """Write non-canonical files, and return the `merge` arguments with the deltas shuffled."""
    base_path = directory / "base.safetensors"
    base_path.write_bytes(encode_noncanonical_file(seed, base))
    delta_paths = [directory / f"delta{index}.safetensors" for index in range(len(contributions))]
    for path, contribution in zip(delta_paths, contributions, strict=True):
        path.write_bytes(encode_noncanonical_file(f"{seed}/{path.name}", contribution.delta))
    return [f"--base={base_path}", *shuffle_items(seed, delta_paths)]


def assert_merge_matches(directory, arguments, manifest, model, duplicate_count=0):
    output_path = directory / "model.safetensors"
    actual_manifest = run_command("merge", f"--output={output_path}", *arguments)
    assert_model_files_equal(output_path.read_bytes(), model.file_bytes)
    assert len(actual_manifest.pop("skipped_deltas")) == duplicate_count
    assert_manifests_equal(actual_manifest, manifest)
    return actual_manifest


def write_lockfile(directory, manifest):
    path = directory / "lock.json"
    path.write_text(json.dumps(manifest))
    return f"--lockfile={path}"


@pytest.mark.parametrize("name", CASES)
def test_merge_with_lockfile_matches_reference_and_golden_hashes(tmp_path, name):
    dataset = CASES[name].build_dataset()
    model = get_reference_model(name)
    manifest = create_manifest(CASES[name].create_recipe(), dataset.contributions, model)
    arguments = [
        write_lockfile(tmp_path, manifest),
        f"--threads={generate_choices(name, 1, [1, 2, 7])[0]}",
        *write_inputs(tmp_path, name, dataset.base, dataset.contributions),
    ]
    actual = assert_merge_matches(tmp_path, arguments, manifest, model)
    assert [actual["set_digest"], actual["model_hash"]] == load_golden_hashes()[name]


@pytest.mark.parametrize(
    "parameters",
    [
        *(Parameters(strategy, 20) for strategy in STRATEGIES),
        *(Parameters(strategy, 60, 0.1, strategy == "task_arithmetic") for strategy in STRATEGIES),
        *list_boundary_parameters(),
        *(Parameters(strategy, 20, spec_version=1) for strategy in STRATEGIES),
        Parameters("average", rounding="nearest"),
    ],
    ids=lambda parameters: " ".join(parameters.format_flags()),
)
def test_merge_with_flags_and_duplicate_deltas_matches_reference(tmp_path, parameters):
    """Without a lockfile, the product gets no hash from the reference."""
    dataset = build_edge_dataset("mixed", "moderate")
    # The largest values of a delta whose weight is below 1 are invalid with weight 1.
    contributions = [Contribution(item.delta) for item in dataset.contributions if item.weight >= 1]
    recipe = parameters.create_recipe(dataset.base)
    model = merge_model(recipe, dataset.base, contributions)
    arguments = write_inputs(tmp_path, "flags", dataset.base, [*contributions, contributions[0]])
    manifest = create_manifest(recipe, contributions, model)
    arguments += parameters.format_flags()
    assert_merge_matches(tmp_path, arguments, manifest, model, duplicate_count=1)


@pytest.mark.parametrize("spec_version", [1, None])
def test_merge_with_weights_finds_the_tie_groups_of_the_reference(tmp_path, spec_version):
    dataset = build_tied_dataset("BF16")
    parameters = Parameters("dare_ties", 30, spec_version=spec_version)
    recipe = parameters.create_recipe(dataset.base)
    model = merge_model(recipe, dataset.base, dataset.contributions)
    base_flag, *delta_paths = write_inputs(tmp_path, "tied", dataset.base, dataset.contributions)
    arguments = [base_flag, "--weights=1,0.3,2.5", *parameters.format_flags(), *sorted(delta_paths)]
    manifest = create_manifest(recipe, dataset.contributions, model)
    assert_merge_matches(tmp_path, arguments, manifest, model)


@pytest.mark.parametrize(("spec_version", "expected_version"), [(2, 2), (3, 3), (None, 3)])
def test_merge_groups_a_constant_shared_bias_like_the_reference(
    tmp_path, spec_version, expected_version
):
    dataset = build_tied_dataset("BF16")
    names = ["cls.bias", "cls.decoder.bias", "cls.decoder.decoder.bias"]
    base = dataset.base | dict.fromkeys(names, dataset.base["norm.0"])
    deltas = [item.delta for item in dataset.contributions]
    contributions = [Contribution(d | dict.fromkeys(names, d["norm.0"])) for d in deltas]
    parameters = Parameters("dare_ties", 30, spec_version=spec_version)
    recipe = parameters.create_recipe(base)
    assert recipe.spec_version == expected_version
    model = merge_model(recipe, base, contributions)
    arguments = write_inputs(tmp_path, "bias", base, contributions) + parameters.format_flags()
    assert_merge_matches(tmp_path, arguments, create_manifest(recipe, contributions, model), model)


def test_merge_with_revisions_matches_reference(tmp_path):
    dataset = build_edge_dataset("mixed", "moderate")
    first, second, *_ = dataset.contributions
    # A set may contain two revisions of one payload.
    contributions = [first, replace(first, revision=1), replace(second, revision=300)]
    recipe = Parameters("dare_ties", 50, mask="rotate").create_recipe(dataset.base)
    model = merge_model(recipe, dataset.base, contributions)
    manifest = create_manifest(recipe, contributions, model)
    arguments = write_inputs(tmp_path, "revisions", dataset.base, [first, second])
    assert_merge_matches(
        tmp_path, [write_lockfile(tmp_path, manifest), *arguments], manifest, model
    )


INVALID_DELTAS = {
    "unknown tensor": {"layer.unknown": create_tensor("F32", [1, 2])},
    "wrong shape": {"layer.weight": create_tensor("F32", [[1, 2]])},
    "integer dtype": {"layer.weight": Tensor("I32", (2,), bytes(8))},
    "nan": {"layer.weight": Tensor("F16", (2,), struct.pack("<2e", 0, math.nan))},
    "infinity": {"layer.weight": Tensor("F32", (2,), struct.pack("<2f", -math.inf, 0))},
    "2^60": {"layer.weight": create_tensor("F32", [0, 2**60])},
    "-2^60": {"layer.weight": create_tensor("BF16", [-(2**60), 0])},
    "nan for integer base": {"layer.step": Tensor("F32", (), struct.pack("<f", math.nan))},
}


@pytest.mark.parametrize("delta", INVALID_DELTAS.values(), ids=INVALID_DELTAS)
def test_product_and_reference_reject_invalid_delta(tmp_path, delta):
    base = {"layer.weight": create_tensor("F32", [1, 2]), "layer.step": Tensor("I64", (), bytes(8))}
    (tensor_name,) = delta
    # `ties` trims one of the two elements, and must validate both.
    parameters = Parameters("ties", 50)
    with pytest.raises(ValueError, match=tensor_name):
        merge_model(parameters.create_recipe(base), base, [Contribution(delta)])

    output_path = tmp_path / "model.safetensors"
    arguments = [*parameters.format_flags(), f"--output={output_path}"]
    arguments += write_inputs(tmp_path, "invalid", base, [Contribution(delta)])
    result = run_command("merge", *arguments, expected_status=1)
    assert tensor_name in result["error"]["message"]
    assert not output_path.exists()
