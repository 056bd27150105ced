"""What a `PushCallback` does with the checkpoints and the files of earlier runs."""

import os
import shutil
import subprocess
import sys
from contextlib import nullcontext
from pathlib import Path

import peft
import pytest
import torch
import transformers
from safetensors.torch import load_file

import mergemesh
import test_training
from mergemesh._push_target import PushTarget
from mergemesh.trainer import PushCallback, _link_or_copy
from product import REPOSITORY_ROOT, wait_until
from small_models import perturb_parameters
from test_training import (
    StepCallback,
    assert_pool_has,
    create_adapter,
    create_trainer,
    load_model,
    push_other_delta,
    unfreeze_norms,
)

client, pool = test_training.client, test_training.pool

KILLED_JOB = """
import pathlib, mergemesh
from mergemesh._run_directory import RunDirectory
directory = RunDirectory(pathlib.Path("run"))
(directory.create_subdirectory() / "model.safetensors").touch()
with directory.share_lock():
    mergemesh.Client().list_pools()
"""


def list_hidden_weights():
    return set(Path("run").glob(".mergemesh-*/**/*.safetensors"))


def test_deletes_the_files_of_a_killed_run_once_its_push_process_has_exited(client, pool):
    # This binary kills its caller, and runs until it is deleted.
    binary_path = Path("binary").absolute()
    binary_path.write_text(
        "#!/bin/sh\nkill -9 $PPID\nfor _ in $(seq 1200); do [ -e $0 ] || exit; sleep 0.1; done\n"
    )
    binary_path.chmod(0o755)
    variables = {"MERGEMESH_BINARY": binary_path, "PYTHONPATH": REPOSITORY_ROOT / "python/src"}
    job = subprocess.run([sys.executable, "-c", KILLED_JOB], env=os.environ | variables)
    assert job.returncode == -9

    def run_job():
        callback = PushCallback(pool, "run", client=client)
        create_trainer(load_model(), callback, max_steps=1).train()
        return list_hidden_weights()

    assert run_job()
    binary_path.unlink()
    wait_until(run_job, set().__eq__)
    assert not list(Path("run").glob(".mergemesh-*"))


def test_keeps_the_files_of_a_running_callback(client, pool):
    client.pull(pool, "start")
    callbacks = [PushCallback(pool, slot, client=client, parent="start") for slot in "ab"]
    create_trainer(load_model("start"), *callbacks).train()
    assert [list(callback.results) for callback in callbacks] == [[2, 4], [2, 4]]


def run_epochs(client, pool, model=None, checkpoint=None, options=None, **arguments):
    callback = PushCallback(pool, "run", client=client, **(options or {}))
    arguments = {"max_steps": -1, "num_train_epochs": 4} | arguments
    create_trainer(model or load_model(), callback, **arguments).train(checkpoint)
    return callback


def fail_last_push(client, pool, model=None, is_saved=False, **arguments):
    push = client.push

    def push_or_fail(*operands, **options):
        if options["label"] != "step 4":
            return push(*operands, **options)
        if is_saved:
            push(*operands, **options)
        raise mergemesh.OutcomeUnknownError("outcome_unknown", "no response")

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(client, "push", push_or_fail)
        with pytest.raises(mergemesh.OutcomeUnknownError):
            run_epochs(client, pool, model, **arguments)


def get_last_entry(client, pool):
    return max(client.list_contributions(pool), key=lambda entry: entry.pushed_at_ms)


@pytest.mark.parametrize("is_saved", [False, True])
@pytest.mark.parametrize("create_model", [load_model, create_adapter])
def test_a_restart_pushes_an_unconfirmed_last_checkpoint_once(create_model, is_saved, client, pool):
    # This run leaves a receipt in the checkpoint, and a replaced contribution with the same label.
    run_epochs(client, pool, create_model(), learning_rate=2e-3)
    model = create_model()
    fail_last_push(client, pool, model, is_saved)
    callback = run_epochs(client, pool, create_model(), "run/checkpoint-4")
    assert_pool_has(client, pool, callback.results[4], model)
    assert not run_epochs(client, pool, create_model(), "run/checkpoint-4").results


def test_a_restart_pushes_its_last_checkpoint_with_the_recorded_parent(client, pool):
    digest, options = push_other_delta(client, pool), {"parent": "start"}
    fail_last_push(client, pool, load_model("start"), options=options)
    client.pull(pool, "start")
    callback = run_epochs(client, pool, load_model("start"), "run/checkpoint-4", options)
    assert get_last_entry(client, pool).parent == digest
    assert_pool_has(client, pool, callback.results[4], load_model("run/checkpoint-4"))


@pytest.mark.parametrize("is_confirmed", [False, True])
@pytest.mark.parametrize("removal", ["retract", "deactivate", "rollback"])
def test_a_restart_does_not_undo_a_removal(removal, is_confirmed, client, pool):
    client.pin(pool, "empty")
    if is_confirmed:
        run_epochs(client, pool)
    else:
        fail_last_push(client, pool, is_saved=True)
    contribution_id = get_last_entry(client, pool).contribution_id
    getattr(client, removal)(pool, "empty" if removal == "rollback" else contribution_id)
    if is_confirmed:
        run_epochs(client, pool, checkpoint="run/checkpoint-4")
    else:
        with pytest.raises(mergemesh.ConflictError):
            run_epochs(client, pool, checkpoint="run/checkpoint-4")
    assert not {entry.state for entry in client.list_contributions(pool)} & {"live", "pending"}


def test_a_restart_does_not_undo_the_rollback_of_a_push_without_its_label(client, pool):
    client.pin(pool, "empty")
    fail_last_push(client, pool)
    client.push(pool, "run/checkpoint-4", checkpoint=True, slot="run", wait="fleet")
    client.rollback(pool, "empty", wait="fleet")
    with pytest.raises(mergemesh.ConflictError, match="could undo its removal"):
        run_epochs(client, pool, checkpoint="run/checkpoint-4")
    assert not {entry.state for entry in client.list_contributions(pool)} & {"live", "pending"}


def test_a_restart_refuses_a_last_checkpoint_that_lacks_trained_tensors(client, pool):
    fail_last_push(client, pool, unfreeze_norms(create_adapter()))
    with pytest.raises(mergemesh.InvalidInputError, match="the resumed checkpoint lacks"):
        run_epochs(client, pool, unfreeze_norms(create_adapter()), "run/checkpoint-4")


def test_a_snapshot_without_hard_links_keeps_the_modification_times(tmp_path, monkeypatch):
    def raise_unsupported(*arguments):
        raise PermissionError("hard links are not supported")

    monkeypatch.setattr(os, "link", raise_unsupported)
    (tmp_path / "shard").touch()
    os.utime(tmp_path / "shard", (1000, 1000))
    _link_or_copy(tmp_path / "shard", tmp_path / "copy")
    assert (tmp_path / "copy").stat().st_mtime == 1000


def test_the_cache_keeps_an_old_parent_that_is_in_use(client, pool):
    def fetch_parent(digest):
        return PushTarget(client, pool).fetch_start(digest).path

    digests, paths = [], []
    for value in 0.125, 0.25:
        digests.append(push_other_delta(client, pool, value=value))
        paths.append(fetch_parent(digests[-1]))
    os.utime(paths[0], (1000, 1000))
    fetch_parent(digests[0])
    fetch_parent(digests[1])
    assert paths[0].exists()
    os.utime(paths[0], (1000, 1000))
    fetch_parent(digests[1])
    assert not paths[0].exists()


def test_a_run_keeps_a_gone_parent_that_the_cache_has_evicted(client, pool):
    digest = push_other_delta(client, pool, value=0.375)
    model, contribution_id = load_model("start"), get_last_entry(client, pool).contribution_id
    # The job has no local copy, like one that has loaded the version into another cache.
    shutil.rmtree("start")
    cached_path = PushTarget(client, pool).fetch_start(digest).path

    def remove_parent():
        client.retract(pool, contribution_id, wait="fleet")
        cached_path.unlink()

    callback = PushCallback(pool, "run", client=client, parent=digest)
    create_trainer(model, callback, StepCallback(1, remove_parent)).train()
    assert not callback.failures
    assert get_last_entry(client, pool).parent == digest
    model.lm_head.weight.data -= 0.375
    assert_pool_has(client, pool, callback.results[4], model)


@pytest.mark.parametrize("is_confirmed", [False, True])
@pytest.mark.parametrize("save_strategy", ["steps", "epoch"])
@pytest.mark.parametrize("removal", ["retract", "rollback"])
def test_a_step_beyond_max_steps_does_not_undo_a_removal(
    removal, save_strategy, is_confirmed, client, pool
):
    # The 4 steps end inside the second epoch.
    def run_job(checkpoint):
        callback = PushCallback(pool, "run", client=client)
        options = {"save_strategy": save_strategy, "save_total_limit": 1}
        trainer = create_trainer(load_model(), callback, lr_scheduler_type="constant", **options)
        trainer.train_dataset *= 3 * trainer.args.train_batch_size
        trainer.train(checkpoint)

    client.pin(pool, "empty")
    run_job(None)
    if not is_confirmed:
        Path("run/checkpoint-4/mergemesh_pushed.txt").unlink()
    contribution_id = get_last_entry(client, pool).contribution_id
    getattr(client, removal)(pool, "empty" if removal == "rollback" else contribution_id)
    for _ in range(2):
        with nullcontext() if is_confirmed else pytest.raises(mergemesh.ConflictError):
            run_job(True)
        assert not {entry.state for entry in client.list_contributions(pool)} & {"live", "pending"}


def test_a_repetition_of_the_last_steps_does_not_undo_a_rollback(client, pool):
    client.pin(pool, "empty")
    run_epochs(client, pool)
    client.rollback(pool, "empty", wait="fleet")
    with pytest.raises(mergemesh.ConflictError, match="could undo its removal"):
        run_epochs(client, pool, checkpoint="run/checkpoint-2")
    assert not {entry.state for entry in client.list_contributions(pool)} & {"live", "pending"}


def create_renamed_pool(client, pool, model_type):
    """The stored names of some of the base's tensors are not those of the loaded model."""
    sizes = {"vocab_size": 64, "hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1}
    sizes |= {"num_attention_heads": 2, "num_key_value_heads": 2}
    config = transformers.AutoConfig.for_model(model_type, **sizes)
    transformers.AutoModelForCausalLM.from_config(config).save_pretrained("renamed")
    return client.create_pool(f"{pool}-b", "renamed", strategy="task_arithmetic").pool


@pytest.mark.parametrize("model_type", ["mixtral", "gpt_neox"])
def test_a_restart_refuses_weights_that_the_trainer_has_not_restored(model_type, client, pool):
    pool = create_renamed_pool(client, pool, model_type)
    run_epochs(client, pool, load_model("renamed"), num_train_epochs=2)
    checkpoint = shutil.move("run/checkpoint-2", "moved")
    with pytest.raises(mergemesh.InvalidInputError, match=r"has not restored \d+ tensors of moved"):
        run_epochs(client, pool, load_model("renamed"), checkpoint)
    pushed = run_epochs(client, pool, load_model(checkpoint), checkpoint).results[4]
    actual = load_file(client.pull(pool, "out.safetensors", includes=pushed.contribution_id).path)
    expected = load_file("run/checkpoint-4/model.safetensors")
    torch.testing.assert_close(actual, expected, rtol=0, atol=1e-6)


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_restart_verifies_the_saved_modules_of_an_adapter(is_restored, client, pool, monkeypatch):
    def create_model():
        return create_adapter(modules_to_save=["lm_head"], use_dora=True)

    run_epochs(client, pool, create_model(), num_train_epochs=2)
    if not is_restored:
        monkeypatch.setattr(transformers.Trainer, "_load_from_checkpoint", lambda *_: None)
    refusal = pytest.raises(mergemesh.InvalidInputError, match="has not restored 2 tensors")
    with nullcontext() if is_restored else refusal:
        run_epochs(client, pool, create_model(), "run/checkpoint-2")


@pytest.mark.parametrize("first_source", ["start", "base"])
def test_the_base_of_a_later_round_is_no_parent_of_an_earlier_model(first_source, client, pool):
    client.pull(pool, "start")
    run_epochs(client, pool, load_model(first_source), options={"parent": "base"})
    push_other_delta(client, pool)
    next_pool = client.fork_pool(pool, f"{pool}-next", fold=True, wait="fleet").pool
    for source in "run/checkpoint-4", "base":
        with pytest.raises(mergemesh.InvalidInputError, match="do not confirm its parent"):
            run_epochs(client, next_pool, load_model(source), options={"parent": "base"})
    assert client.list_contributions(next_pool) == []

    # The mark of the folded version names the new base.
    model = perturb_parameters(load_model("start"))
    callback = run_epochs(client, next_pool, model, options={"parent": "base"})
    assert_pool_has(client, next_pool, callback.results[4], model)

    # A Hub load has no mark, and gets that of the base in its first run.
    model = load_model("start")
    del model.config._mergemesh_version
    for _ in range(2):
        callback = run_epochs(client, next_pool, model, options={"parent": "base"})
    assert_pool_has(client, next_pool, callback.results[4], model)


@pytest.mark.filterwarnings("ignore:Setting `save_embedding_layers`")
@pytest.mark.parametrize("module_name", ["embed_tokens", "lm_head"])
def test_an_adapted_embedding_of_the_pulled_base_needs_no_parent(module_name, client, pool):
    client.pull(pool, "start")
    config = peft.LoraConfig(r=2, target_modules=["q_proj", module_name])
    run_epochs(client, pool, peft.get_peft_model(load_model("start"), config), num_train_epochs=2)
    client.pull(pool, "start")
    model = peft.get_peft_model(load_model("start"), config)
    callback = run_epochs(client, pool, model, "run/checkpoint-2")
    model = peft.PeftModel.from_pretrained(load_model(), "run/checkpoint-4")
    assert_pool_has(client, pool, callback.results[4], model)


def test_a_restart_ignores_the_tensors_that_no_checkpoint_saves(client, pool):
    sizes = {"layers": 1, "ffn_dim": 16, "attention_heads": 2}
    sizes = {f"{part}_{name}": it for part in ("encoder", "decoder") for name, it in sizes.items()}
    config = transformers.MarianConfig(
        vocab_size=64, d_model=16, pad_token_id=0, decoder_start_token_id=0, **sizes
    )
    transformers.MarianMTModel(config).save_pretrained("marian")
    pool = client.create_pool(f"{pool}-b", "marian", strategy="task_arithmetic").pool

    def create_model():
        return transformers.MarianMTModel.from_pretrained("marian").requires_grad_()

    run_epochs(client, pool, create_model(), num_train_epochs=2)
    assert 4 in run_epochs(client, pool, create_model(), "run/checkpoint-2").results


@pytest.mark.parametrize("adapter_name", ["mlp", "model"])
def test_resumes_an_adapter_that_has_the_name_of_a_module(adapter_name, client, pool):
    def create_model():
        config = peft.LoraConfig(r=2, target_modules=["up_proj"])
        return peft.get_peft_model(load_model(), config, adapter_name=adapter_name)

    run_epochs(client, pool, create_model(), num_train_epochs=2)
    assert 4 in run_epochs(client, pool, create_model(), "run/checkpoint-2").results


def test_a_run_for_a_fork_keeps_the_mark_of_the_shared_base(client, pool):
    push_other_delta(client, pool)
    pool = client.fork_pool(pool, f"{pool}-next", fold=True, wait="fleet").pool
    digest = client.pull(pool, "start").set_digest
    fork = client.fork_pool(pool, f"{pool}-b", strategy="ties", density=0.5, wait="fleet").pool
    model = load_model("start")
    run_epochs(client, fork, model, num_train_epochs=2)
    assert model.config._mergemesh_version == digest
    client.push(pool, "run/checkpoint-2", checkpoint=True, slot="run")
