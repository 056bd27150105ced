"""A slot's next checkpoint costs what it changed, and no state of the cache fails a push."""

import json
import os
import re
import resource
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import torch
import transformers
from safetensors.torch import load_file, save_file

from mergemesh.trainer import PushCallback
from product import BINARY_PATH, create_client

MAX_ENTROPY_RATIO = 1.3
MAX_CHAIN_LENGTH = 3
POOL_NAME_LENGTH = 50
MODELED_BIT_COUNT = 8

for_each_dtype = pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float32], ids=str)


def build_model():
    torch.manual_seed(0)
    config = transformers.LlamaConfig(
        vocab_size=512,
        hidden_size=256,
        intermediate_size=1024,
        num_hidden_layers=2,
        num_attention_heads=4,
    )
    return transformers.LlamaForCausalLM(config).to(torch.bfloat16)


@pytest.fixture
def client(cluster):
    return create_client(cluster.nodes[0])


@pytest.fixture
def pool(client, dtype, request, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("MERGEMESH_CACHE_DIR", str(tmp_path / "cache"))
    build_model().save_pretrained("base")
    name = re.sub(r"[^a-z0-9]", "", request.node.name.lower())[-POOL_NAME_LENGTH:]
    # An F32 checkpoint's model is then its BF16 conversion.
    options = {"rounding": "nearest"} if dtype == torch.float32 else {}
    return client.create_pool(name, "base", strategy="task_arithmetic", **options).pool


@pytest.fixture
def dtype():
    return torch.bfloat16


@pytest.fixture
def run(pool, dtype):
    """Successive checkpoints, whose first step is much larger than the others."""
    generator = torch.Generator().manual_seed(int.from_bytes(pool.encode()) % (1 << 63))
    weights = {name: it.float() for name, it in load_file("base/model.safetensors").items()}

    def generate_checkpoints():
        scale = 1e-3
        while True:
            for value in weights.values():
                value += scale * torch.randn(value.shape, generator=generator)
            yield {name: value.to(dtype, copy=True) for name, value in weights.items()}
            scale = 1e-5

    return generate_checkpoints()


def compute_entropy(previous, current):
    """Return the bytes of the change in units in the last place, given the previous exponent.

    The low bits of a large F32 change count as uniform, since nearly each such change occurs once.
    """
    is_f32 = next(iter(previous.values())).dtype == torch.float32

    def concatenate_bits(tensors):
        parts = [tensors[name].flatten().float().view(torch.int32) for name in sorted(previous)]
        return torch.cat(parts).numpy().astype(np.int64)

    def sum_code_lengths(symbols):
        counts = np.unique(symbols, return_counts=True)[1]
        return -(counts * np.log2(counts / counts.sum())).sum()

    old, new = concatenate_bits(previous), concatenate_bits(current)
    old_ordinals, new_ordinals = (np.where(it < 0, it ^ 0x7FFF_FFFF, it) for it in (old, new))
    changes = new_ordinals - old_ordinals if is_f32 else (new_ordinals >> 16) - (old_ordinals >> 16)
    shifts = np.maximum(np.frexp(changes)[1] - MODELED_BIT_COUNT, 0) if is_f32 else 0
    exponents = old >> 23 & 0xFF
    pairs = (changes >> shifts << shifts) * 256 + exponents
    return (sum_code_lengths(pairs) - sum_code_lengths(exponents) + np.sum(shifts)) / 8


def list_cached_files():
    paths = Path("cache/slots").glob("*/*")
    return sorted(paths, key=lambda path: path.stat().st_mtime_ns)


def push_checkpoint(client, pool, checkpoint, slot="run"):
    return client.push(pool, checkpoint, checkpoint=True, slot=slot)


def push_with_command(cluster, pool, checkpoint, *options, **process_options):
    """Delete the checkpoint's file afterwards, as a trainer does."""
    save_file(checkpoint, "step.safetensors")
    arguments = [BINARY_PATH, "push", pool, "step.safetensors", "--checkpoint", "--json", *options]
    variables = {"MERGEMESH_URL": cluster.nodes[0].url, "MERGEMESH_TOKEN": cluster.admin_token}
    output = subprocess.check_output(arguments, env=os.environ | variables, **process_options)
    Path("step.safetensors").unlink()
    return json.loads(output)


def assert_pool_has(client, pool, contribution_id, checkpoint):
    path = client.pull(pool, "out.safetensors", includes=contribution_id).path
    base = load_file("base/model.safetensors")
    # The delta of an F32 checkpoint is rounded to F32.
    expected = {
        name: value if value.dtype == torch.bfloat16 else value - base[name] + base[name]
        for name, value in checkpoint.items()
    }
    expected = {name: value.bfloat16() for name, value in expected.items()}
    torch.testing.assert_close(load_file(path), expected, rtol=0, atol=1e-8)


def assert_next_push_is_small(client, pool, previous, run):
    checkpoint = next(run)
    pushed = push_checkpoint(client, pool, checkpoint)
    assert 0 < pushed.uploaded_size <= MAX_ENTROPY_RATIO * compute_entropy(previous, checkpoint)
    assert_pool_has(client, pool, pushed.contribution_id, checkpoint)
    return checkpoint


@for_each_dtype
def test_python_pushes_each_successor_near_its_entropy_from_a_bounded_cache(client, pool, run):
    checkpoint = next(run)
    push_checkpoint(client, pool, checkpoint)
    for _ in range(2 * MAX_CHAIN_LENGTH + 1):
        checkpoint = assert_next_push_is_small(client, pool, checkpoint, run)
        assert len(list_cached_files()) <= MAX_CHAIN_LENGTH


@for_each_dtype
@pytest.mark.parametrize("option", ["--slot", "--replaces"])
def test_the_command_pushes_a_successor_near_its_entropy(option, cluster, client, pool, run):
    first, second = next(run), next(run)
    pushed = push_with_command(cluster, pool, first, "--slot", "run")
    value = "run" if option == "--slot" else pushed["contribution_id"]
    pushed = push_with_command(cluster, pool, second, option, value)
    assert pushed["uploaded_size"] <= MAX_ENTROPY_RATIO * compute_entropy(first, second)
    assert_pool_has(client, pool, pushed["contribution_id"], second)


@for_each_dtype
def test_the_callback_pushes_a_successor_near_its_entropy(client, pool, dtype):
    checkpoints = {}

    class CopyCallback(transformers.TrainerCallback):
        def on_step_end(self, args, state, control, model, **kwargs):
            control.should_save = state.global_step >= 11
            checkpoints[state.global_step] = {k: v.clone() for k, v in model.state_dict().items()}

    callback = PushCallback(pool, "run", client=client)
    arguments = transformers.TrainingArguments(
        "run", use_cpu=True, report_to="none", max_steps=12, learning_rate=3e-4, save_total_limit=1
    )
    tokens = torch.randint(512, (96, 8), generator=torch.Generator().manual_seed(0))
    dataset = [{"input_ids": row, "labels": row} for row in tokens]
    model = transformers.AutoModelForCausalLM.from_pretrained("base", dtype=dtype)
    callbacks = [CopyCallback(), callback]
    transformers.Trainer(model, arguments, train_dataset=dataset, callbacks=callbacks).train()
    assert not Path("run/checkpoint-11").exists()
    pushed, entropy = callback.results[12], compute_entropy(checkpoints[11], checkpoints[12])
    assert pushed.uploaded_size <= MAX_ENTROPY_RATIO * entropy
    assert_pool_has(client, pool, pushed.contribution_id, checkpoints[12])


def flip_bits(path):
    data = bytearray(path.read_bytes())
    for index in range(len(data) // 2, len(data) // 2 + 64):
        data[index] ^= 0x11
    times = path.stat()
    path.write_bytes(data)
    os.utime(path, ns=(times.st_atime_ns, times.st_mtime_ns))


DAMAGES = {
    "flipped_root": lambda root, link: flip_bits(root),
    "flipped_link": lambda root, link: flip_bits(link),
    "truncated_link": lambda root, link: os.truncate(link, link.stat().st_size // 2),
    "missing_root": lambda root, link: root.unlink(),
    "other_payload": lambda root, link: shutil.copyfile(root, link),
    "cycle": lambda root, link: shutil.copyfile(link, root),
}


@pytest.mark.parametrize("damage", DAMAGES)
def test_a_damaged_cache_costs_one_push_against_the_base(damage, client, pool, run):
    for _ in range(2):
        push_checkpoint(client, pool, next(run))
    DAMAGES[damage](*list_cached_files())
    checkpoint = next(run)
    pushed = push_checkpoint(client, pool, checkpoint)
    assert_pool_has(client, pool, pushed.contribution_id, checkpoint)
    assert_next_push_is_small(client, pool, checkpoint, run)


def test_a_retracted_payload_is_no_reference(client, pool, run):
    first = push_checkpoint(client, pool, next(run))
    client.retract(pool, first.contribution_id)
    checkpoint = next(run)
    pushed = push_checkpoint(client, pool, checkpoint)
    assert pushed.uploaded_size > first.uploaded_size / 2
    assert_pool_has(client, pool, pushed.contribution_id, checkpoint)
    assert_next_push_is_small(client, pool, checkpoint, run)


@pytest.mark.parametrize("is_cached", [False, True])
def test_a_duplicate_becomes_the_reference(is_cached, client, pool, run):
    checkpoint = next(run)
    push_checkpoint(client, pool, checkpoint)
    push_checkpoint(client, pool, next(run))
    if not is_cached:
        shutil.rmtree("cache/slots")
    pushed = push_checkpoint(client, pool, checkpoint)
    assert pushed.uploaded_size == 0
    assert [path.name for path in list_cached_files()] == [pushed.payload_hash]
    assert_next_push_is_small(client, pool, checkpoint, run)


def test_a_cache_that_cannot_be_written_fails_no_push(cluster, client, pool, run):
    def limit_file_size():
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 16, 1 << 16))

    options = ["--slot", "run", "--base", "base"]
    push_with_command(cluster, pool, next(run), *options, preexec_fn=limit_file_size)
    assert list_cached_files() == []
    shutil.rmtree("cache/slots")
    Path("cache/slots").touch()
    checkpoint = next(run)
    pushed = push_with_command(cluster, pool, checkpoint, *options)
    assert_pool_has(client, pool, pushed["contribution_id"], checkpoint)


def test_concurrent_and_killed_pushes_leave_a_usable_cache(client, pool, run):
    push_checkpoint(client, pool, next(run))
    leftover = list_cached_files()[0].with_name(".tmpkilled")
    leftover.write_bytes(b"partial")
    checkpoint = next(run)
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda _: push_checkpoint(client, pool, checkpoint), range(4)))
    assert_next_push_is_small(client, pool, checkpoint, run)
    assert not leftover.exists()


def test_each_slot_has_its_own_reference(client, pool, run):
    checkpoint = next(run)
    push_checkpoint(client, pool, checkpoint)
    other = {name: value * 1.01 for name, value in checkpoint.items()}
    client.deactivate(pool, push_checkpoint(client, pool, other, "other").contribution_id)
    assert_next_push_is_small(client, pool, checkpoint, run)


def test_the_checksum_finds_a_damaged_base_with_its_old_modification_time(client, pool, run):
    push_checkpoint(client, pool, next(run))
    assert len(list(Path("cache/checksums").iterdir())) == 1
    flip_bits(*Path("cache/bases").iterdir())
    checkpoint = next(run)
    pushed = push_checkpoint(client, pool, checkpoint)
    assert_pool_has(client, pool, pushed.contribution_id, checkpoint)


def test_a_run_from_a_merged_version_is_chained_too(client, pool, run):
    first = push_checkpoint(client, pool, next(run), "start")
    start = client.pull(pool, "start.safetensors", includes=first.contribution_id)
    weights = {name: value.float() for name, value in load_file(start.path).items()}
    sizes = []
    for scale in 1e-3, 1e-5:
        weights = {name: it + scale * torch.randn(it.shape) for name, it in weights.items()}
        checkpoint = {name: value.bfloat16() for name, value in weights.items()}
        options = {"checkpoint": True, "parent": start.set_digest}
        pushed = client.push(pool, checkpoint, slot="run", **options)
        sizes.append(pushed.uploaded_size)
    assert sizes[1] < sizes[0] / 3
    assert_pool_has(client, pool, pushed.contribution_id, checkpoint)
