"""A `PushCallback` on 2 ranks confirms its parent by the shards and the marks of both."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest
import torch
import transformers
from safetensors.torch import load_file

from product import create_client, run_command
from small_models import build_model

RANK_TIMEOUT_SECONDS = 300


def pull_delta(client, pool, delta, directory):
    client.push(pool, delta, wait="fleet")
    return client.pull(pool, directory).set_digest


def copy_without_mark(source, destination):
    path = shutil.copytree(source, destination) / "config.json"
    config = json.loads(path.read_text())
    del config["_mergemesh_version"]
    path.write_text(json.dumps(config))


def run_ranks(directory, cases, url, token):
    (directory / "cases.json").write_text(json.dumps(cases))
    command = [sys.executable, Path(__file__).with_name("rank_program.py"), url, token]
    environment = os.environ | {"WORLD_SIZE": "2", "LOCAL_WORLD_SIZE": "2", "HF_HUB_OFFLINE": "1"}
    environment |= {"MASTER_ADDR": "127.0.0.1", "GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1"}
    environment["PYTHONPATH"] = str(Path(__file__).parents[1] / "src")
    processes = [
        subprocess.Popen(command, cwd=directory, env=environment | {"RANK": it, "LOCAL_RANK": it})
        for it in "01"
    ]
    try:
        assert [process.wait(RANK_TIMEOUT_SECONDS) for process in processes] == [0, 0]
    finally:
        for process in processes:
            process.kill()
            process.wait()
    return [json.loads((directory / f"outcomes-{rank}.json").read_text()) for rank in range(2)]


@pytest.fixture(scope="module")
def runs(cluster, tmp_path_factory):
    """Run all cases in one pair of processes, in which a blocked rank stops the later cases."""
    directory, client = tmp_path_factory.mktemp("ranks"), create_client(cluster.nodes[0])
    dense, sparse, model = "ranks-dense", "ranks-sparse", build_model()
    sizes = {"vocab_size": 64, "hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1}
    config = transformers.MixtralConfig(num_attention_heads=2, num_key_value_heads=2, **sizes)
    for pool, base in (dense, model), (sparse, transformers.MixtralForCausalLM(config)):
        base.save_pretrained(directory / pool)
        client.create_pool(pool, directory / pool, strategy="task_arithmetic")
    # Rank 0 has the first 32 rows.
    last_rows = torch.zeros(64, 16)
    last_rows[-8:] = 0.03125
    tensors = load_file(directory / sparse / "model.safetensors")
    experts = {name: it * 0.25 for name, it in tensors.items() if "experts" in name}
    digests = {
        "rows": pull_delta(client, dense, {"lm_head.weight": last_rows}, directory / "rows"),
        "later": pull_delta(client, dense, {"lm_head.weight": last_rows * 2}, directory / "later"),
        "experts": pull_delta(client, sparse, experts, directory / "experts"),
    }
    copy_without_mark(directory / "later", directory / "unmarked")
    # Only a declared or confirmed start passes the node's detection after a retraction.
    pushed = client.push(dense, {"lm_head.weight": last_rows * 4}, wait="fleet")
    client.retract(dense, pushed.contribution_id, wait="fleet")
    cases = {
        "mixed_parent": {"sources": ["rows", "later"], "parent": "rows"},
        "mixed_digest": {"sources": ["rows", "later"], "parent": digests["rows"]},
        "mixed_base": {"sources": [dense, "rows"]},
        "mixed_unmarked": {"sources": ["unmarked", dense], "parent": digests["later"]},
        "other_version": {"sources": ["rows"] * 2, "parent": "later", "is_sharded": False},
        "rows": {"sources": ["rows"] * 2},
        "experts": {"pool": sparse, "sources": ["experts"] * 2},
        "base": {"sources": [dense] * 2},
        "base_ddp": {"sources": [dense] * 2, "is_sharded": False},
        "base_lora": {"sources": [dense] * 2, "is_sharded": False, "is_adapter": True},
        "sharded_lora": {"sources": [dense] * 2, "is_adapter": True},
        "last_row": {"sources": [dense] * 2, "is_adapter": True, "changes_last_row": True},
        "base_experts": {"pool": sparse, "sources": [sparse] * 2},
        "unmarked": {"sources": ["unmarked"] * 2, "parent": "later", "run_count": 2},
        "replicas": {"sources": ["rows", "later"], "parent": "rows", "is_sharded": False},
        "parent_experts": {"pool": sparse, "sources": ["experts"] * 2, "parent": "experts"},
        "resumed": {
            "sources": ["later"] * 2,
            "is_sharded": False,
            "checkpoint": "runs/replicas/checkpoint-1",
        },
        "resumed_experts": {
            "pool": sparse,
            "sources": ["experts"] * 2,
            "is_sharded": False,
            "checkpoint": "runs/base_experts/checkpoint-1",
        },
    }
    cases = {name: {"pool": dense} | case for name, case in cases.items()}
    flags = (f"--cluster-key-file={cluster.cluster_key_file}", "--team=math", "--role=write")
    token = run_command("token", "create", *flags)["token"]
    outcomes = run_ranks(directory, cases, cluster.nodes[0].url, token)
    return SimpleNamespace(client=client, cases=cases, digests=digests, outcomes=outcomes)


@pytest.mark.parametrize(
    ("name", "expected_message"),
    [
        ("mixed_parent", "that of rank 1 names version"),
        ("mixed_digest", "that of rank 1 names version"),
        ("mixed_base", "rank 0 names no version"),
        ("mixed_unmarked", "has the weights of version"),
        ("other_version", "has the weights of version"),
        ("resumed_experts", "has not restored"),
    ],
)
def test_every_rank_raises_the_refusal_of_a_start(name, expected_message, runs):
    assert expected_message in runs.outcomes[0][name].get("error", "")
    assert runs.outcomes[1][name] == runs.outcomes[0][name]


def test_refuses_an_adapter_whose_frozen_embedding_differs_only_on_another_rank(runs):
    assert "embed_tokens.weight' differs" in runs.outcomes[0]["last_row"].get("error", "")


@pytest.mark.parametrize("name", ["rows", "experts"])
def test_a_partial_comparison_with_the_base_does_not_override_the_mark(name, runs):
    expected_message = f"was trained from version {runs.digests[name]}"
    assert expected_message in runs.outcomes[0][name].get("error", "")


@pytest.mark.parametrize(
    ("name", "expected_parent"),
    [
        ("base", None),
        ("base_ddp", None),
        ("base_lora", None),
        ("sharded_lora", None),
        ("base_experts", None),
        ("unmarked", "later"),
        ("replicas", "rows"),
        ("resumed", "rows"),
        ("parent_experts", "experts"),
    ],
)
def test_subtracts_the_start_of_all_ranks(name, expected_parent, runs):
    outcome = runs.outcomes[0][name]
    assert "error" not in outcome
    entries = runs.client.list_contributions(runs.cases[name]["pool"])
    (entry,) = [it for it in entries if it.contribution_id == outcome["contribution_id"]]
    assert entry.parent == runs.digests.get(expected_parent)
