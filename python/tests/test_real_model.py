"""Fine-tunes distilbert/distilgpt2, merges on real nodes and loads through the Hub protocol."""

import itertools
import shutil
import subprocess
import sys
import threading
from pathlib import Path

import blake3
import numpy as np
import peft
import pytest
import torch
from huggingface_hub import hf_hub_download, snapshot_download
from huggingface_hub.errors import RevisionNotFoundError
from safetensors.torch import load_file
from transformers import AutoModelForCausalLM, AutoTokenizer

from product import (
    TIMEOUT_SECONDS,
    create_client,
    create_environment,
    run_command,
    start_cluster,
    wait_until,
)

# On these small batches, more threads only contend with the nodes.
THREAD_COUNT = 2
torch.set_num_threads(THREAD_COUNT)

PROMPT = "Every node serves the same"
LOAD_SCRIPT = """
import sys, torch
from safetensors.torch import save_file
from transformers import AutoModelForCausalLM, AutoTokenizer

revision, prompt, output_path = sys.argv[1:]
model = AutoModelForCausalLM.from_pretrained("mergemesh/gpt", revision=revision)
tokenizer = AutoTokenizer.from_pretrained("mergemesh/gpt", revision=revision)
with torch.no_grad():
    logits = model(**tokenizer(prompt, return_tensors="pt")).logits
save_file({**dict(model.named_parameters()), "logits": logits}, output_path)
"""


@pytest.fixture(scope="module")
def base_path():
    patterns = ["*.json", "*.txt", "model.safetensors"]
    return Path(snapshot_download("distilbert/distilgpt2", allow_patterns=patterns))


@pytest.fixture
def directory(tmp_path):
    """A directory that, unlike `tmp_path`, is not retained: the files take gigabytes."""
    yield tmp_path
    shutil.rmtree(tmp_path)


def load_model(path):
    torch.manual_seed(0)
    return AutoModelForCausalLM.from_pretrained(path)


def train_model(model, base_path, text):
    batch = AutoTokenizer.from_pretrained(base_path)(text, return_tensors="pt")
    optimizer = torch.optim.Adam([p for p in model.parameters() if p.requires_grad], lr=2e-4)
    for _ in range(2):
        optimizer.zero_grad()
        model(**batch, labels=batch.input_ids).loss.backward()
        optimizer.step()
    return model


def get_weights(model):
    return {name: value.detach().float() for name, value in model.named_parameters()}


def load_through_hub(node, revision, directory):
    """Return the weights and logits from `from_pretrained` in a process with an empty cache."""
    home, output_path = directory / "hub", directory / "loaded.safetensors"
    variables = {"HF_ENDPOINT": node.url, "HF_TOKEN": node.admin_token, "HF_HOME": str(home)}
    variables |= {"HF_HUB_CACHE": str(home / "cache"), "OMP_NUM_THREADS": str(THREAD_COUNT)}
    command = [sys.executable, "-c", LOAD_SCRIPT, revision, PROMPT, output_path]
    subprocess.run(command, env=create_environment() | variables, check=True, timeout=300)
    tensors = {name: value.clone() for name, value in load_file(output_path).items()}
    shutil.rmtree(home)
    return tensors


def hash_file(path):
    return blake3.blake3().update_mmap(path).hexdigest()


def test_merges_three_fine_tunes_and_rolls_back(base_path, directory):
    full = train_model(load_model(base_path), base_path, "Two plus two is four.")
    sharded = train_model(load_model(base_path), base_path, "The fleet has four regions.")
    sharded.to(torch.bfloat16).save_pretrained(directory / "sharded", max_shard_size="50MB")
    assert len(list(directory.glob("sharded/*.safetensors"))) > 1
    lora = peft.get_peft_model(
        load_model(base_path),
        peft.LoraConfig(r=4, target_modules=["c_attn", "c_proj"], fan_in_fan_out=True),
    )
    train_model(lora, base_path, "Bonjour tout le monde.").save_pretrained(directory / "lora")

    with start_cluster(directory / "cluster", node_count=5, region_count=2) as cluster:
        clients = [create_client(node) for node in cluster.nodes]
        clients[0].create_pool("gpt", base_path, strategy="average")
        clients[0].push("gpt", full.state_dict(), checkpoint=True)
        clients[1].push("gpt", directory / "sharded", checkpoint=True, wait="fleet")
        earlier = clients[1].pull("gpt", directory / "earlier.safetensors")
        adapter = clients[2].push("gpt", directory / "lora", wait="fleet")
        pin = clients[2].pin("gpt", "all-three")
        assert pin.set_digest != earlier.set_digest

        loaded = load_through_hub(cluster.nodes[3], pin.set_digest, directory)
        by_pin = load_through_hub(cluster.nodes[4], "all-three", directory)
        torch.testing.assert_close(by_pin, loaded, rtol=0, atol=0)
        del by_pin

        # With equal weights, the average of the deltas on the base is the average of the models.
        models = [get_weights(model) for model in (full, sharded, lora.merge_and_unload())]
        expected = load_model(base_path)
        with torch.no_grad():
            for name, parameter in expected.named_parameters():
                parameter.copy_(sum(weights[name].double() for weights in models) / 3)
            batch = AutoTokenizer.from_pretrained(base_path)(PROMPT, return_tensors="pt")
            expected_logits = expected(**batch).logits
        torch.testing.assert_close(loaded.pop("logits"), expected_logits, rtol=0, atol=1e-3)
        torch.testing.assert_close(loaded, get_weights(expected), rtol=3e-7, atol=1e-9)

        clients[3].retract("gpt", adapter.contribution_id, wait="fleet")
        restored = clients[4].pull("gpt", directory / "restored")
        assert restored.set_digest == earlier.set_digest
        assert hash_file(restored.path) == hash_file(earlier.path)
        tokenizer_path = directory / "restored/tokenizer.json"
        assert hash_file(tokenizer_path) == hash_file(base_path / "tokenizer.json")
        mark = f',\n  "_mergemesh_version": "{restored.set_digest}"'
        config = (directory / "restored/config.json").read_text().replace(mark, "")
        assert config == (base_path / "config.json").read_text()


def test_stages_promotes_finds_a_bad_delta_and_rolls_back(base_path, directory):
    text = "The fleet has four regions."
    batch = AutoTokenizer.from_pretrained(base_path)(text, return_tensors="pt")
    first = train_model(load_model(base_path), base_path, text)
    other = train_model(load_model(base_path), base_path, "Two plus two is four.")

    with start_cluster(directory / "cluster", node_count=3) as cluster:
        writer, reader = create_client(cluster.nodes[0]), create_client(cluster.nodes[2])

        def evaluate_version(**options):
            pulled = reader.pull("gpt", directory / "model", **options)
            with torch.no_grad():
                loss = load_model(directory / "model")(**batch, labels=batch.input_ids).loss
            return pulled, loss.item()

        def push_model(model, **options):
            return writer.push("gpt", model.state_dict(), checkpoint=True, **options)

        writer.create_pool("gpt", base_path, strategy="average")
        other_id = push_model(other, slot="math", wait="fleet").contribution_id
        initial, initial_loss = evaluate_version()
        first_id = push_model(first, slot="fleet", stage=True).contribution_id
        staged, staged_loss = evaluate_version(with_=first_id)
        assert staged_loss < initial_loss
        assert reader.get_version("gpt").set_digest == initial.set_digest
        writer.activate("gpt", first_id, wait="fleet")
        assert writer.promote("gpt", "production").model_hash == staged.model_hash

        # The run diverges, and its next checkpoint replaces the good one.
        with torch.no_grad():
            for parameter in first.transformer.h.parameters():
                parameter.add_(torch.randn_like(parameter), alpha=0.1)
        bad_id = push_model(first, slot="fleet", force=True, wait="fleet").contribution_id
        _, diverged_loss = evaluate_version()
        assert diverged_loss > initial_loss
        assert evaluate_version(version="production")[1] == staged_loss
        assert evaluate_version(with_=first_id)[0].set_digest == staged.set_digest
        losses = {id_: evaluate_version(without=id_)[1] for id_ in (other_id, bad_id)}
        assert losses[bad_id] == initial_loss < losses[other_id]

        writer.retract("gpt", bad_id, wait="fleet")
        assert reader.get_version("gpt").set_digest == initial.set_digest
        writer.rollback("gpt", "production", wait="fleet")
        restored = reader.pull("gpt", directory / "restored.safetensors")
        assert (restored.set_digest, hash_file(restored.path)) == (
            staged.set_digest,
            staged.model_hash,
        )


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize(
    "options",
    [
        {"use_rslora": True, "rank_pattern": {"c_fc": 2}, "alpha_pattern": {r"1\.attn.c_proj": 3}},
        {"modules_to_save": ["ln_f"], "bias": "all"},
        {"target_modules": ["wte", "wpe", "attn.c_proj"]},
        {"use_dora": True},
    ],
)
def test_expands_an_adapter_as_peft_merges_it(options, base_path, directory):
    options = {"target_modules": ["c_proj", "c_fc"], "init_lora_weights": False} | options
    model = peft.get_peft_model(load_model(base_path), peft.LoraConfig(r=4, **options))
    train_model(model, base_path, PROMPT).save_pretrained(directory / "lora")
    output_path = directory / "merged.safetensors"
    flags = (f"--base={base_path}", "--strategy=average", f"--output={output_path}")
    # PEFT's merge also changes the head that is tied to `wte`, which the adapter did not train.
    force_flags = ["--force"] if "wte" in options["target_modules"] else []
    run_command("merge", *flags, *force_flags, directory / "lora")
    expected, merged = get_weights(model.merge_and_unload()), load_file(output_path)
    torch.testing.assert_close({name: merged[name] for name in expected}, expected)


def test_hub_downloads_match_their_commit_while_writes_flow(cluster, directory):
    writer = create_client(cluster.nodes[0])
    writer.create_pool("flow", {"weight": np.zeros(4096, np.float32)}, strategy="average")
    is_finished, pushes = threading.Event(), []

    def push_deltas():
        for value in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count(1)):
            pushes.append(writer.push("flow", {"weight": np.full(4096, value, np.float32)}))

    def get_options(node_index):
        node = cluster.nodes[node_index % len(cluster.nodes)]
        cache_directory = directory / str(node_index)
        return {"endpoint": node.url, "token": node.admin_token, "cache_dir": cache_directory}

    thread = threading.Thread(target=push_deltas)
    thread.start()
    try:
        commits = set()
        for index in range(0, 60, 2):
            path = Path(
                hf_hub_download("mergemesh/flow", "model.safetensors", **get_options(index))
            )
            commit = path.parent.name
            assert f'"set_digest":"{commit[:16]}'.encode() in path.read_bytes()
            snapshot = snapshot_download(
                "mergemesh/flow", revision=commit, **get_options(index + 1)
            )
            assert Path(snapshot, "model.safetensors").read_bytes() == path.read_bytes()
            commits.add(commit)
            push_count = len(pushes)
            wait_until(lambda: len(pushes), push_count.__lt__)
    finally:
        is_finished.set()
        thread.join(TIMEOUT_SECONDS)
    assert len(commits) > 1
    with pytest.raises(RevisionNotFoundError):
        snapshot_download("mergemesh/flow", revision="absent", **get_options(0))
