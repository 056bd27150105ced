"""Models whose weights are not those that their mark or their adapter's config names."""

from pathlib import Path

import pytest
import torch
from safetensors.torch import save_file
from transformers import AutoConfig

import mergemesh
import test_training
from mergemesh.trainer import PushCallback
from small_models import build_model, perturb_parameters
from test_input_forms import get_refusal, save_adapter
from test_training import create_adapter, create_trainer, load_model
from test_undetected_inputs import (
    VOCABULARY_SIZE,
    expect_failure,
    push_head_delta,
    save_large_base,
)

client, pool = test_training.client, test_training.pool


def train_model(client, pool, model, checkpoint=None, **options):
    callback = PushCallback(pool, "run", client=client, **options)
    step_count = 4 if checkpoint else 2
    create_trainer(model, callback, max_steps=step_count, learning_rate=1e-5).train(checkpoint)
    return callback.results[step_count]


def create_second_round(client, pool, has_checkpoint=False):
    """Pull it to `next`. `large` has the first round's base, and `own` its team's checkpoint."""
    torch.manual_seed(0)
    model = save_large_base("large")
    pool = client.create_pool(f"{pool}-1", "large", strategy="task_arithmetic").pool
    push_head_delta(client, pool)
    if has_checkpoint:
        perturb_parameters(model, 2e-3).save_pretrained("own")
        client.push(pool, "own", checkpoint=True, slot="run", parent="base", wait="fleet")
    pool = client.fork_pool(pool, f"{pool}-2", fold=True, wait="fleet").pool
    return pool, client.pull(pool, "next").set_digest


@pytest.mark.parametrize(
    ("parent", "source"), [(None, "large"), ("base", "large"), ("base", "own")]
)
def test_the_callback_refuses_an_earlier_round_under_the_mark_of_the_next(
    parent, source, client, pool
):
    pool, _ = create_second_round(client, pool, has_checkpoint=source == "own")
    model = load_model("next")
    model.load_state_dict(load_model(source).state_dict())
    with pytest.raises(mergemesh.InvalidInputError, match="would cancel"):
        train_model(client, pool, model, parent=parent)


@pytest.mark.parametrize(
    "source", ["run/checkpoint-2", expect_failure("saved", "the files have no record of their run")]
)
def test_the_callback_refuses_an_earlier_round_in_the_loaded_files(source, client, pool):
    pool, _ = create_second_round(client, pool, has_checkpoint=True)
    model = load_model("own", config=AutoConfig.from_pretrained("next"))
    with pytest.raises(mergemesh.InvalidInputError, match="would cancel"):
        train_model(client, pool, model, parent="base")
    model.save_pretrained("saved")
    with pytest.raises(mergemesh.InvalidInputError, match="would cancel"):
        train_model(client, pool, load_model(source), parent="base")


def test_a_resumed_run_keeps_the_check_of_replaced_weights_until_it_has_a_digest(client, pool):
    pool, digest = create_second_round(client, pool)
    model = load_model("next")
    model.load_state_dict(load_model("large").state_dict())
    for checkpoint in None, "run/checkpoint-2":
        with pytest.raises(mergemesh.InvalidInputError, match=f"pass --parent {digest}"):
            train_model(client, pool, model, checkpoint, parent="base")
    train_model(client, pool, model, "run/checkpoint-2", parent=digest)


@pytest.mark.parametrize("is_purged", [False, True])
def test_the_callback_accepts_weights_that_were_trained_from_the_base(is_purged, client, pool):
    next_pool, _ = create_second_round(client, pool, has_checkpoint=True)
    if is_purged:
        client.delete_pool(f"{pool}-1", purge=True)
    train_model(client, next_pool, perturb_parameters(load_model("next"), 1e-3), parent="base")


def test_the_callback_accepts_a_reloaded_checkpoint_of_this_round(client, pool):
    pool, _ = create_second_round(client, pool, has_checkpoint=True)
    perturb_parameters(load_model("next"), 1e-3).save_pretrained("trained")
    AutoConfig.from_pretrained("large").save_pretrained("trained")
    model = load_model("trained", config=AutoConfig.from_pretrained("next"))
    train_model(client, pool, model, parent="base")


def save_other_rows(row_count, dtype=torch.float32):
    model = load_model("large", dtype=dtype)
    model.get_input_embeddings().weight.data[VOCABULARY_SIZE - row_count :] += 0.01
    model.save_pretrained("other")
    return load_model("other")


@pytest.mark.parametrize("row_count", [VOCABULARY_SIZE, 1])
def test_merge_refuses_an_adapter_of_a_model_with_other_rows(row_count, pool, tmp_path):
    save_large_base("large").save_pretrained("base")
    save_other_rows(row_count)
    save_adapter(tmp_path, load_model(tmp_path / "other"), target_modules=["q_proj"])
    assert "trained on another base" in get_refusal(tmp_path)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_push_refuses_other_rows_unless_the_adapter_replaces_them(dtype, client, pool):
    save_large_base("large")
    pool = client.create_pool(f"{pool}-1", "large", strategy="task_arithmetic").pool

    def push_adapter(row_count, **options):
        model = create_adapter(save_other_rows(row_count, dtype), **options)
        perturb_parameters(model).save_pretrained("adapter")
        client.push(pool, "adapter", parent="base")

    for options in {}, {"modules_to_save": ["lm_head"]}, {"trainable_token_indices": [7]}:
        with pytest.raises(mergemesh.InvalidInputError, match="trained on another base"):
            push_adapter(1, **options)
    push_adapter(0)
    push_adapter(1, trainable_token_indices=[VOCABULARY_SIZE - 1])
    push_adapter(1, modules_to_save=["embed_tokens"])


@pytest.mark.parametrize("has_head_copy", [False, True])
def test_push_accepts_other_rows_that_an_adapter_replaces_in_tied_matrices(
    has_head_copy, client, pool
):
    def save_model(model, directory):
        model.save_pretrained(directory)
        if has_head_copy:
            tensors = {name: value.clone() for name, value in model.state_dict().items()}
            save_file(tensors, f"{directory}/model.safetensors", {"format": "pt"})

    model = build_model(is_tied=True)
    model.resize_token_embeddings(VOCABULARY_SIZE, mean_resizing=False)
    save_model(model, "tied")
    pool = client.create_pool(f"{pool}-1", "tied", strategy="task_arithmetic").pool
    model.get_input_embeddings().weight.data[-1] += 0.01
    save_model(model, "other")

    def push_adapter(**options):
        adapter = create_adapter(load_model("other"), **options)
        perturb_parameters(adapter).save_pretrained("adapter")
        client.push(pool, "adapter", parent="base")

    with pytest.raises(mergemesh.InvalidInputError, match="trained on another base"):
        push_adapter(trainable_token_indices=[7])
    push_adapter(trainable_token_indices=[7, VOCABULARY_SIZE - 1])
    push_adapter(trainable_token_indices={"embed_tokens": [VOCABULARY_SIZE - 1]})
    push_adapter(modules_to_save=["embed_tokens"], ensure_weight_tying=True)


def test_an_adapter_of_the_exact_base_needs_no_download(client, pool, monkeypatch):
    monkeypatch.setenv("MERGEMESH_CACHE_DIR", "cache")
    perturb_parameters(create_adapter()).save_pretrained("adapter")
    client.push(pool, "adapter")
    assert Path("cache").exists()
    assert not Path("cache/bases").exists()
