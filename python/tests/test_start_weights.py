"""A `PushCallback` confirms its parent by the model's weights or mark at the start of `train()`."""

import shutil
from pathlib import Path

import peft
import pytest
import torch

import mergemesh
import test_training
from mergemesh import _start_finder
from mergemesh.trainer import PushCallback
from product import run_command
from small_models import perturb_parameters
from test_training import (
    assert_pool_has,
    cache_hub_revision,
    create_adapter,
    create_trainer,
    load_model,
    push_other_delta,
)
from test_training_start import get_parent, load_pulled_weights

client, pool = test_training.client, test_training.pool


class Wrapper(torch.nn.Module):
    def __init__(self, model):
        super().__init__()
        self.model = model

    def forward(self, input_ids, labels):
        return {"loss": self.model(input_ids=input_ids, labels=labels).loss}


def train_for_parent(client, pool, model, **options):
    """Return the parent that the push of a short run has subtracted."""
    callback = PushCallback(pool, "run", client=client, stage=True, **options)
    create_trainer(model, callback, max_steps=2).train()
    return get_parent(client, pool, callback.results[2])


def assert_needs_digest(client, pool, model, digest, **options):
    """The refusal names `digest`, and a run with that parent subtracts it."""
    with pytest.raises(mergemesh.InvalidInputError, match=digest[:16]):
        train_for_parent(client, pool, model, **options)
    assert train_for_parent(client, pool, model, parent=digest) == digest


def move_parents(client, pool):
    digest = push_other_delta(client, pool, value=0.0625)
    client.promote(pool, "production")
    return digest


@pytest.mark.parametrize("kind", ["start", "production", "digest", "prefix"])
def test_names_the_hub_revision_that_has_the_weights(kind, client, pool, monkeypatch):
    digest = push_other_delta(client, pool)
    model = cache_hub_revision(client, pool, "a" * 40, monkeypatch)
    other_digest = move_parents(client, pool)
    cache_hub_revision(client, pool, "b" * 40, monkeypatch)
    parent = {"digest": other_digest, "prefix": other_digest[:12]}.get(kind, kind)
    assert_needs_digest(client, pool, model, digest, parent=parent, force=True)


def test_names_the_version_of_a_sharded_hub_revision(client, pool, monkeypatch):
    digest = push_other_delta(client, pool)
    commit = digest[:16] + "a" * 24
    model = cache_hub_revision(client, pool, commit, monkeypatch)
    snapshot = Path("hub/models--mergemesh--chat/snapshots", commit)
    shutil.rmtree(snapshot)
    model.save_pretrained(snapshot, max_shard_size="5KB")
    move_parents(client, pool)
    assert_needs_digest(client, pool, model, digest, parent="start")


def test_compares_the_originals_of_saved_modules(client, pool, monkeypatch):
    digest = push_other_delta(client, pool)
    model = cache_hub_revision(client, pool, "a" * 40, monkeypatch)
    move_parents(client, pool)
    model = create_adapter(model, modules_to_save=["lm_head"])
    assert_needs_digest(client, pool, model, digest, parent="production", force=True)


def test_names_the_version_of_a_wrapped_model(client, pool):
    digest = push_other_delta(client, pool)
    model = Wrapper(load_model("start"))
    move_parents(client, pool)
    assert_needs_digest(client, pool, model, digest, parent="start")


@pytest.mark.parametrize("parent", [None, "base"])
def test_a_resumed_run_keeps_the_base(parent, client, pool):
    push_other_delta(client, pool)
    for directory, step_count, checkpoint in ("base", 2, None), ("start", 4, "run/checkpoint-2"):
        model = load_model(directory)
        callback = PushCallback(pool, "run", client=client, parent=parent)
        create_trainer(model, callback, max_steps=step_count).train(checkpoint)
    model.lm_head.weight.data += 0.03125
    assert_pool_has(client, pool, callback.results[4], model)


def test_saved_modules_on_the_pulled_base_need_no_parent(client, pool):
    client.pull(pool, "start")
    model = create_adapter(load_model("start"), modules_to_save=["lm_head"])
    assert train_for_parent(client, pool, model) is None


@pytest.mark.parametrize("parent", ["start", "production"])
def test_other_weights_without_a_record_need_a_digest(parent, client, pool):
    digest = push_other_delta(client, pool)
    model = load_pulled_weights()
    move_parents(client, pool)
    with pytest.raises(mergemesh.InvalidInputError, match="weights do not confirm"):
        train_for_parent(client, pool, model, parent=parent, force=True)
    assert train_for_parent(client, pool, perturb_parameters(model), parent=digest) == digest


def test_accepts_trained_weights_with_a_record_of_their_start(client, pool):
    digest, model = move_parents(client, pool), load_model("start")
    assert train_for_parent(client, pool, perturb_parameters(model), parent="start") == digest
    model = load_pulled_weights()
    for _ in range(2):
        assert train_for_parent(client, pool, model, parent="production") == digest
    model = load_model(shutil.copytree("run/checkpoint-2", "stage"))
    assert train_for_parent(client, pool, model, parent="start") == digest


@pytest.mark.parametrize("change", ["dtype", "vocabulary"])
def test_confirms_converted_weights_without_a_record(change, client, pool):
    digest, model = move_parents(client, pool), load_pulled_weights()
    if change == "dtype":
        model.bfloat16()
    else:
        model.resize_token_embeddings(72)
    target = _start_finder.PushTarget(client, pool, "production")
    start = _start_finder.locate_parent(model, target)
    assert (start.set_digest, start.is_declared) == (digest, False)
    _start_finder.confirm_parent(start, _start_finder.ModelWeights(model, model), target)


def test_keeps_the_verified_version_despite_a_concurrent_pull(client, pool, monkeypatch):
    digest, confirm_parent = push_other_delta(client, pool), _start_finder.confirm_parent

    def confirm_and_pull(*arguments):
        confirm_parent(*arguments)
        move_parents(client, pool)

    monkeypatch.setattr(_start_finder, "confirm_parent", confirm_and_pull)
    assert train_for_parent(client, pool, load_pulled_weights(), parent="start") == digest


def test_the_only_cached_revision_confirms_no_trained_weights(client, pool, monkeypatch):
    digest = move_parents(client, pool)
    model = cache_hub_revision(client, pool, "a" * 40, monkeypatch)
    assert_needs_digest(client, pool, perturb_parameters(model), digest, parent="start")


@pytest.mark.parametrize("options", [{"modules_to_save": ["lm_head"]}, {"use_dora": True}])
def test_a_loaded_adapter_needs_the_digest_of_its_first_training(options, client, pool):
    digest = move_parents(client, pool)
    model = create_adapter(load_model("start"), **options)
    for _ in range(2):
        assert train_for_parent(client, pool, model, parent="start") == digest
    model.save_pretrained("adapter")
    push_other_delta(client, pool)
    model = peft.PeftModel.from_pretrained(load_model("start"), "adapter", is_trainable=True)
    assert train_for_parent(client, pool, model, parent=digest) == digest
    with pytest.raises(mergemesh.InvalidInputError, match="already trained"):
        train_for_parent(client, pool, model, parent="start")


def test_loaded_lora_factors_need_no_digest(client, pool):
    digest = push_other_delta(client, pool)
    model = perturb_parameters(create_adapter(load_model("start")))
    assert train_for_parent(client, pool, model, parent="start") == digest


@pytest.mark.parametrize("is_gone", [False, True])
def test_refuses_a_wrapped_version_without_a_parent(is_gone, cluster, client, pool):
    digest = push_other_delta(client, pool)
    if is_gone:
        client.retract(pool, client.list_contributions(pool)[0].contribution_id, wait="fleet")
    flags = (f"--cluster-key-file={cluster.cluster_key_file}", "--team=math", "--role=write")
    team_client = mergemesh.Client(
        cluster.nodes[0].url, run_command("token", "create", *flags)["token"]
    )
    with pytest.raises(mergemesh.InvalidInputError, match=f"was trained from version {digest}"):
        train_for_parent(team_client, pool, Wrapper(load_model("start")))


def test_accepts_a_base_that_wraps_a_version_of_another_pool(client, pool):
    push_other_delta(client, pool)
    model = Wrapper(load_model("start"))
    pool = client.create_pool(f"{pool}-wrapper", model.state_dict(), strategy="average").pool
    assert train_for_parent(client, pool, model) is None


@pytest.mark.parametrize("directory", ["base", "start"])
def test_refuses_a_digest_that_the_weights_refute(directory, client, pool):
    push_other_delta(client, pool)
    client.push(pool, {"lm_head.weight": torch.full((64, 16), 0.0625)}, wait="fleet")
    digest, model = client.get_version(pool).set_digest, load_model(directory)
    with pytest.raises(mergemesh.InvalidInputError, match="has the weights of version"):
        train_for_parent(client, pool, model, parent=digest)


@pytest.mark.parametrize("parent", ["base", "later"])
def test_only_a_digest_overrides_the_mark_of_trained_weights(parent, client, pool):
    digest, model = push_other_delta(client, pool), perturb_parameters(load_model("start"))
    move_parents(client, pool)
    client.pin(pool, "later")
    assert_needs_digest(client, pool, model, digest, parent=parent)


def test_a_mark_does_not_outweigh_the_weights_of_the_base(client, pool):
    push_other_delta(client, pool)
    model = load_model("start")
    model.load_state_dict(load_model().state_dict())
    with pytest.raises(mergemesh.InvalidInputError, match="has the weights of version"):
        train_for_parent(client, pool, model, parent="start")


def test_accepts_saved_modules_on_the_loaded_state_dict_of_the_parent(client, pool):
    client.push(pool, perturb_parameters(load_model()).state_dict(), checkpoint=True, wait="fleet")
    digest = client.pull(pool, "start").set_digest
    model = create_adapter(load_pulled_weights(), modules_to_save=["lm_head"])
    assert train_for_parent(client, pool, model, parent="start") == digest
    assert_pool_has(client, pool, client.push(pool, model, parent=digest, slot="run"), model)


def test_refuses_saved_modules_on_the_loaded_backbone_of_the_parent(client, pool):
    client.push(pool, perturb_parameters(load_model()).state_dict(), checkpoint=True, wait="fleet")
    digest, model = client.pull(pool, "start").set_digest, load_model()
    model.model.load_state_dict(load_model("start").model.state_dict())
    model = create_adapter(model, modules_to_save=["lm_head"])
    with pytest.raises(mergemesh.InvalidInputError, match="trained on another base"):
        client.push(pool, model, parent=digest, slot="run")


@pytest.mark.parametrize("adapter", ["default", "continued"])
def test_an_adapter_that_is_loaded_after_a_run_needs_a_digest(adapter, client, pool):
    digest = push_other_delta(client, pool)
    model = create_adapter(load_model("start"), modules_to_save=["lm_head"])
    perturb_parameters(model).save_pretrained("adapter")
    model = create_adapter(load_model("start"), modules_to_save=["lm_head"])
    assert train_for_parent(client, pool, model, parent="start") == digest
    model.load_adapter("adapter", adapter, is_trainable=True)
    model.set_adapter(adapter)
    with pytest.raises(mergemesh.InvalidInputError, match="already trained"):
        train_for_parent(client, pool, model, parent="start")


def test_accepts_a_wrapped_base_after_an_outage_at_the_start(client, pool, monkeypatch):
    push_other_delta(client, pool)
    model = Wrapper(load_model("start"))
    pool = client.create_pool(f"{pool}-wrapper", model.state_dict(), strategy="average").pool
    errors, diff = [mergemesh.UnavailableError("unavailable", "no node answers")], client.diff

    def fail_first_diff(*arguments):
        if errors:
            raise errors.pop()
        return diff(*arguments)

    monkeypatch.setattr(client, "diff", fail_first_diff)
    assert train_for_parent(client, pool, model) is None
