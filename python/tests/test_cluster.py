"""End-to-end tests on five node processes."""

import json
import shutil
from dataclasses import replace

import numpy as np
import pytest
import safetensors
import safetensors.numpy
from blake3 import blake3

from generators import encode_noncanonical_file, generate_floats
from manifests import assert_manifests_equal, assert_model_files_equal, create_manifest
from merge_cases import Parameters
from merge_datasets import (
    build_edge_dataset,
    build_large_set_dataset,
    build_multichunk_dataset,
    build_tied_dataset,
)
from product import wait_until
from reference.floats import parse_weight
from reference.inputs import DARE_STRATEGIES, STRATEGIES, Contribution
from reference.merge import merge_model
from reference.payload import encode_payload

PARAMETER_LIST = [
    Parameters("average"),
    Parameters("task_arithmetic", lambda_=0.7),
    Parameters("ties", 29, rounding="nearest"),
    Parameters("ties", 50, -1.3, normalize=False),
    Parameters("dare_linear", 30, mask="redraw"),
    Parameters("dare_linear", 30, 0.7, normalize=False, mask="rotate"),
    Parameters("dare_ties", 7, normalize=False, mask="redraw"),
    Parameters("dare_ties", 60, 0.7, mask="rotate"),
]


class PoolClient:
    """Writes to a pool through successive nodes, and compares every node with the reference."""

    def __init__(self, cluster, directory, base, parameters):
        self.cluster = cluster
        self.directory = directory
        self.name = directory.name
        self.base = base
        self.recipe = parameters.create_recipe(base)
        self.contributions = []
        self.write_count = 0
        base_path = self.write_payload(base)
        self.run_write("pool", "create", self.name, "--base", base_path, *parameters.format_flags())

    def write_payload(self, payload):
        path = self.directory / "upload.safetensors"
        path.write_bytes(encode_noncanonical_file(str(self.write_count), payload))
        return path

    def run_write(self, *arguments):
        self.write_count += 1
        return self.cluster.nodes[self.write_count % len(self.cluster.nodes)].run_command(
            *arguments
        )

    def push_contribution(self, contribution, weight_text=None):
        flags = [f"--weight={weight_text or contribution.weight}"]
        flags += ["--resubmit"] if contribution.revision else []
        result = self.run_write("push", self.name, self.write_payload(contribution.delta), *flags)
        assert result["payload_hash"] == contribution.payload_hash.hex()
        assert result["contribution_id"] == contribution.contribution_id.hex()
        assert result["duplicate"] == (contribution in self.contributions)
        if not result["duplicate"]:
            self.contributions.append(contribution)

    def retract_contribution(self, contribution):
        self.run_write("retract", self.name, contribution.contribution_id.hex())
        self.contributions.remove(contribution)

    def assert_nodes_match_reference(self):
        model = merge_model(self.recipe, self.base, self.contributions)
        manifest = create_manifest(self.recipe, self.contributions, model)
        self.cluster.wait_for_version(self.name, model.set_digest.hex())
        for node in self.cluster.nodes:
            response = node.http.get(f"/v1/pools/{self.name}/model").raise_for_status()
            assert_model_files_equal(response.content, model.file_bytes)
            assert response.headers["X-Set-Digest"] == model.set_digest.hex()
            assert response.headers["X-Model-Hash"] == model.model_hash.hex()
            assert_manifests_equal(
                node.http.get(f"/v1/pools/{self.name}/manifest").json(), manifest
            )


@pytest.mark.parametrize("parameters", PARAMETER_LIST, ids=lambda x: " ".join(x.format_flags()))
def test_edge_cases_match_reference(cluster, tmp_path, parameters):
    dataset = build_edge_dataset("mixed", "moderate")
    pool = PoolClient(cluster, tmp_path, dataset.base, parameters)
    pool.assert_nodes_match_reference()

    for contribution in (*dataset.contributions, dataset.contributions[2]):
        pool.push_contribution(contribution)
    pool.assert_nodes_match_reference()

    pool.retract_contribution(dataset.contributions[3])
    pool.assert_nodes_match_reference()

    pool.push_contribution(replace(dataset.contributions[3], weight=0.75, revision=1))
    pool.assert_nodes_match_reference()

    for contribution in list(pool.contributions):
        pool.retract_contribution(contribution)
    pool.assert_nodes_match_reference()


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_multichunk_tensors_match_reference(cluster, tmp_path, strategy):
    dataset = build_multichunk_dataset()
    pool = PoolClient(cluster, tmp_path, dataset.base, Parameters(strategy, 40, mask="rotate"))
    for contribution in dataset.contributions:
        pool.push_contribution(contribution)
    pool.assert_nodes_match_reference()
    pool.retract_contribution(dataset.contributions[0])
    pool.assert_nodes_match_reference()


@pytest.mark.parametrize("strategy", ["ties", "dare_ties"])
def test_tie_groups_and_statistics_match_reference(cluster, tmp_path, strategy):
    dataset = build_tied_dataset("BF16")
    pool = PoolClient(cluster, tmp_path, dataset.base, Parameters(strategy, 30))
    for contribution in dataset.contributions:
        pool.push_contribution(contribution)
    pool.assert_nodes_match_reference()


@pytest.mark.parametrize("strategy", DARE_STRATEGIES)
def test_auto_mask_switches_in_both_directions(cluster, tmp_path, strategy):
    dataset = build_large_set_dataset("mixed", 33)
    pool = PoolClient(cluster, tmp_path, dataset.base, Parameters(strategy, 50, mask="auto"))
    for contribution in dataset.contributions[:32]:
        pool.push_contribution(contribution)
    pool.assert_nodes_match_reference()
    pool.push_contribution(dataset.contributions[32])
    pool.assert_nodes_match_reference()
    pool.retract_contribution(dataset.contributions[0])
    pool.assert_nodes_match_reference()


def test_weight_text_is_rounded_once(cluster, tmp_path):
    # The first is just above the midpoint of two f32 values, and its nearest f64 is that midpoint.
    # The last two are outside the valid range before they are rounded.
    weight_texts = ("1.0000000596046447753906251", "0.1", "0.00097656249", "1048576.01")
    dataset = build_large_set_dataset("F32", len(weight_texts))
    pool = PoolClient(cluster, tmp_path, dataset.base, Parameters("average"))
    for contribution, text in zip(dataset.contributions, weight_texts, strict=True):
        pool.push_contribution(Contribution(contribution.delta, parse_weight(text)), text)
    pool.assert_nodes_match_reference()


def test_nodes_store_the_canonical_form(cluster, tmp_path):
    dataset = build_edge_dataset("mixed", "extreme")
    contribution = dataset.contributions[0]
    pool = PoolClient(cluster, tmp_path, dataset.base, Parameters("average"))
    pool.push_contribution(contribution)
    pool.assert_nodes_match_reference()
    for node in cluster.nodes:
        response = node.http.get(f"/v1/payloads/{contribution.payload_hash.hex()}")
        assert_model_files_equal(response.content, encode_payload(contribution.delta))


@pytest.fixture
def large_file_directory(tmp_path):
    yield tmp_path
    shutil.rmtree(tmp_path)


def test_safetensors_library_loads_model_of_200_mb_delta(cluster, large_file_directory):
    names = [f"layers.{index}.weight" for index in range(200)]
    element_count = 500 * 500
    base_values = generate_floats("large/base", element_count, -8, 0).astype(np.float32)
    delta_values = generate_floats("large/delta", element_count, -12, -4).astype(np.float32)

    def create_array(values, index):
        return np.roll(values, index * 1009).reshape(500, 500)

    base_path = large_file_directory / "base.safetensors"
    delta_path = large_file_directory / "delta.safetensors"
    for path, values in ((base_path, base_values), (delta_path, delta_values)):
        tensors = {name: create_array(values, index) for index, name in enumerate(names)}
        safetensors.numpy.save_file(tensors, path)
    assert delta_path.stat().st_size > 200_000_000

    pool = "large-model"
    nodes = cluster.nodes
    nodes[0].run_command("pool", "create", pool, "--base", base_path, "--strategy=average")
    pushed = nodes[1].run_command("push", pool, delta_path)
    assert len(set(pushed["replicas"])) == 3
    versions = wait_until(
        lambda: [node.http.get(f"/v1/pools/{pool}/version").json() for node in nodes],
        lambda versions: all(version.get("contribution_count") == 1 for version in versions),
    )
    ((set_digest, model_hash),) = {(item["set_digest"], item["model_hash"]) for item in versions}

    model_path = large_file_directory / "model.safetensors"
    lockfile_path = large_file_directory / "lock.json"
    for node in nodes:
        model_path.unlink(missing_ok=True)
        node.run_command("pull", pool, "--output", model_path, "--lockfile", lockfile_path)
        assert blake3().update_mmap(model_path).hexdigest() == model_hash
        (entry,) = json.loads(lockfile_path.read_text())["contributions"]
        assert entry["contribution_id"] == pushed["contribution_id"]

    # Each delta element is a multiple of 2^-42, so the merge adds it exactly and rounds once.
    expected_values = base_values + delta_values
    with safetensors.safe_open(model_path, framework="numpy") as model:
        assert model.metadata() == {"format": "pt", "set_digest": set_digest}
        assert model.keys() == sorted(names)
        for index, name in enumerate(names):
            expected = create_array(expected_values, index)
            np.testing.assert_array_equal(model.get_tensor(name), expected, strict=True)
    nodes[2].run_command("pool", "delete", pool)
