"""A property of encodings: however a delta is pushed, it has the reference's id and model bytes."""

import json
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest

from generators import (
    create_tensor,
    encode_noncanonical_file,
    generate_choices,
    generate_floats,
    generate_integers,
)
from manifests import assert_model_files_equal
from merge_cases import Parameters
from product import create_client
from reference.floats import FLOAT_DTYPES, decode_floats
from reference.inputs import Contribution
from reference.merge import merge_model
from reference.payload import Payload, encode_payload

MODULES = ("layers.0.up_proj", "layers.1.down_proj", "layers.2.o_proj")
# The first module has over 2^18 elements, so it spans several chunks and frames.
SHAPE_RANGES = ((520, 800), (100, 300), (20, 40))


@dataclass(frozen=True)
class Input:
    path: Path
    is_checkpoint: bool
    delta: Payload


def select_value(seed, choices):
    return generate_choices(seed, 1, choices)[0].item()


def generate_tensor(seed, dtype, shape, max_exponent):
    values = generate_floats(seed, shape[0] * shape[1], max_exponent - 4, max_exponent)
    return create_tensor(dtype, values, shape)


def read_matrix(tensor):
    return decode_floats(tensor.data, tensor.dtype).reshape(tensor.shape)


def generate_base(seed):
    base = {}
    for module, lengths in zip(MODULES, SHAPE_RANGES, strict=True):
        shape = tuple(generate_integers(f"{seed}/{module}", 2, *lengths).tolist())
        dtype = select_value(f"{seed}/{module}/dtype", FLOAT_DTYPES)
        base[f"{module}.weight"] = generate_tensor(f"{seed}/{module}/base", dtype, shape, -4)
    return base


def write_checkpoint(seed, base, directory):
    checkpoint, delta = {}, {}
    for name, tensor in base.items():
        update = read_matrix(generate_tensor(f"{seed}/{name}", "F32", tensor.shape, -11))
        row_scales = generate_choices(f"{seed}/{name}/rows", tensor.shape[0], [0.0, 0.5, 1.0, 1.0])
        values = read_matrix(tensor) + update * row_scales[:, None]
        checkpoint[name] = create_tensor(tensor.dtype, values)
        difference = read_matrix(checkpoint[name]) - read_matrix(tensor)
        delta[name] = create_tensor("F32", difference + 0.0)
    path = directory / "checkpoint.safetensors"
    path.write_bytes(encode_noncanonical_file(seed, checkpoint))
    return Input(path, True, delta)


def write_adapter(seed, base, directory):
    rank, dtype = select_value(f"{seed}/rank", [1, 3, 16]), select_value(seed, FLOAT_DTYPES)
    factors, delta, alpha = {}, {}, 5
    for module in MODULES:
        row_count, column_count = base[f"{module}.weight"].shape
        left = generate_tensor(f"{seed}/{module}/B", dtype, (row_count, rank), -6)
        right = generate_tensor(f"{seed}/{module}/A", dtype, (rank, column_count), -4)
        factors[f"base_model.model.{module}.lora_B.weight"] = left
        factors[f"base_model.model.{module}.lora_A.weight"] = right
        sums = np.zeros((row_count, column_count))
        for column, row in zip(read_matrix(left).T, read_matrix(right), strict=True):
            sums += np.outer(column, row)
        delta[f"{module}.weight"] = create_tensor("F32", sums * (alpha / rank))
    path = directory / "adapter"
    path.mkdir()
    (path / "adapter_model.safetensors").write_bytes(encode_payload(factors))
    targets = [module.split(".")[-1] for module in MODULES]
    config = {"peft_type": "LORA", "r": rank, "lora_alpha": alpha, "target_modules": targets}
    (path / "adapter_config.json").write_text(json.dumps(config))
    return Input(path, False, delta)


def push_input(route, node, pool, source):
    """Return the hex id of the contribution."""
    if route == "python":
        client = create_client(node)
        return client.push(pool, source.path, checkpoint=source.is_checkpoint).contribution_id
    if route.startswith("http"):
        is_canonical = route == "http-canonical"
        encode = encode_payload if is_canonical else lambda x: encode_noncanonical_file(pool, x)
        response = node.http.post(f"/v1/pools/{pool}/contributions", content=encode(source.delta))
        return response.raise_for_status().json()["contribution_id"]
    flags = [f"--codec={route}", *(["--checkpoint"] if source.is_checkpoint else [])]
    return node.run_command("push", pool, source.path, *flags)["contribution_id"]


ROUTES = ("huffman", "http-canonical", "bit-packing", "python", "http-shuffled", "zstd-planes")


@pytest.mark.parametrize("write_input", [write_checkpoint, write_adapter])
@pytest.mark.parametrize("first_index", range(len(ROUTES)))
def test_every_route_gives_the_same_id_and_model(cluster, tmp_path, write_input, first_index):
    """The fleet stores the first route's encoding, and each later entry node its own."""
    seed = f"{write_input.__name__}-{first_index}"
    base, base_path = generate_base(seed), tmp_path / "base.safetensors"
    base_path.write_bytes(encode_payload(base))
    source = write_input(seed, base, tmp_path)
    parameters = Parameters("ties", select_value(f"{seed}/density", [1, 20, 55, 90]))
    contribution = Contribution(source.delta)
    model = merge_model(parameters.create_recipe(base), base, [contribution])

    for index, route in enumerate(ROUTES[first_index:] + ROUTES[:first_index]):
        node, pool = cluster.nodes[index % len(cluster.nodes)], f"{seed}-{route}"
        node.run_command("pool", "create", pool, "--base", base_path, *parameters.format_flags())
        assert push_input(route, node, pool, source) == contribution.contribution_id.hex()
        versions = cluster.wait_for_version(pool, model.set_digest.hex())
        assert {version["model_hash"] for version in versions} == {model.model_hash.hex()}
        response = node.http.get(f"/v1/pools/{pool}/model").raise_for_status()
        assert_model_files_equal(response.content, model.file_bytes)
        node.run_command("pool", "delete", pool)
