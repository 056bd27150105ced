"""A job that resumes after a change of its pool pushes its own training, or is refused."""

import json
from pathlib import Path

import peft
import pytest
import torch
from safetensors.torch import load_file

import mergemesh
import test_training
from mergemesh._peft import has_trained_factors
from mergemesh._push_target import PushTarget
from mergemesh.trainer import PushCallback
from product import run_command
from small_models import perturb_parameters
from test_training import (
    StepCallback,
    create_adapter,
    create_trainer,
    load_model,
    push_other_delta,
    unfreeze_norms,
)

client, pool = test_training.client, test_training.pool

HEAD_NAME, OTHER_VALUE = "lm_head.weight", 0.03125
STATE_PATH = Path("run/checkpoint-2/trainer_state.json")
FULL_AND_LORA = pytest.mark.parametrize("is_lora", [False, True])
# The job starts from the base without `parent=`, or passes the digest of each of its pulls.
BASE_AND_VERSION = pytest.mark.parametrize("has_parent", [False, True])


class Job:
    """Runs the same script at each start: it pulls its pool, and resumes if it has a checkpoint."""

    def __init__(self, client, pool, is_lora, has_parent, other_value=OTHER_VALUE):
        self.client, self.is_lora, self.has_parent = client, is_lora, has_parent
        if has_parent:
            push_other_delta(client, pool, value=other_value)
        self.start_digest = client.pull(pool, "first-start").set_digest
        self.train_model(pool, 2)
        if not has_parent:
            push_other_delta(client, pool, value=other_value)
        (self.other_id,) = (
            it.contribution_id for it in client.list_contributions(pool) if it.slot != "run"
        )

    def train_model(self, pool, step_count=4, slot="run", **options):
        digest = self.client.pull(pool, "start").set_digest
        model = create_adapter(load_model("start")) if self.is_lora else load_model("start")
        options = {"parent": digest if self.has_parent else None} | options
        callback = PushCallback(pool, slot, client=self.client, **options)
        trainer = create_trainer(model, callback, max_steps=step_count)
        trainer.train("run/checkpoint-2" if step_count > 2 else None)
        contribution_id = callback.results[step_count].contribution_id
        return load_file(self.client.pull(pool, "out.safetensors", includes=contribution_id).path)

    def assert_resumes(self, pool, other_value, **options):
        """The model is the first base, the run's training once, and `other_value` in its head."""
        actual, start = self.train_model(pool, **options), load_model("first-start").state_dict()
        if self.is_lora:
            model = peft.PeftModel.from_pretrained(load_model("first-start"), "run/checkpoint-4")
            trained = model.merge_and_unload().state_dict()
        else:
            trained = load_model("run/checkpoint-4").state_dict()
        expected = load_model().state_dict()
        expected = {name: it + trained[name] - start[name] for name, it in expected.items()}
        expected[HEAD_NAME] += other_value
        torch.testing.assert_close(actual, expected, rtol=0, atol=1e-6)

    def assert_refused(self, pool, text, error=mergemesh.InvalidInputError, **options):
        entries = self.client.list_contributions(pool)
        with pytest.raises(error, match=text):
            self.train_model(pool, **options)
        assert self.client.list_contributions(pool) == entries


def fold_pool(client, pool, name=None):
    return client.fork_pool(pool, name or f"{pool}-next", fold=True, wait="fleet").pool


@FULL_AND_LORA
@BASE_AND_VERSION
def test_after_a_fold(is_lora, has_parent, client, pool):
    job = Job(client, pool, is_lora, has_parent)
    next_pool = fold_pool(client, pool)
    for options in {}, {"parent": "base"}, {"parent": job.start_digest, "slot": "other"}:
        job.assert_refused(next_pool, "has started in a pool with base", **options)
    job.assert_refused(next_pool, "is folded", mergemesh.ConflictError, parent=job.start_digest)

    # A fold without the run takes it as a late one.
    (entry,) = (it for it in client.list_contributions(pool) if it.slot == "run")
    client.deactivate(pool, entry.contribution_id, wait="fleet")
    job.assert_resumes(fold_pool(client, pool, f"{pool}-b"), OTHER_VALUE, parent=job.start_digest)

    client.delete_pool(pool)
    client.fork_pool(next_pool, pool, wait="fleet")
    job.assert_refused(pool, "has started in a pool with base")


@FULL_AND_LORA
@BASE_AND_VERSION
def test_after_the_repair_of_a_base(is_lora, has_parent, client, pool):
    harmful_id = client.push(pool, {HEAD_NAME: torch.full((64, 16), 0.25)}).contribution_id
    client.push(pool, {HEAD_NAME: torch.full((64, 16), 0.0625)}, wait="fleet")
    next_pool = fold_pool(client, pool)
    job = Job(client, next_pool, is_lora, has_parent)
    client.retract(pool, harmful_id, wait="fleet")
    base_pool = fold_pool(client, pool, f"{pool}-base")
    for options in {}, {"parent": job.start_digest}:
        job.assert_refused(base_pool, "has started in a pool with base", **options)
    repaired = client.fork_pool(next_pool, f"{pool}-b", base_pool=base_pool, wait="fleet").pool
    job.assert_refused(repaired, f"pass parent='{job.start_digest}'")
    job.assert_resumes(repaired, 0.0625 + OTHER_VALUE, parent=job.start_digest)


@FULL_AND_LORA
@BASE_AND_VERSION
def test_after_the_pool_is_created_again(is_lora, has_parent, client, pool):
    job = Job(client, pool, is_lora, has_parent)
    client.pull(pool, "merged")
    client.delete_pool(pool)
    client.create_pool(pool, "merged", strategy="task_arithmetic")
    job.assert_refused(pool, "has started in a pool with base")
    # The deleted pool is an ancestor, of whose versions only the base can be downloaded.
    text = "ancestor .* is deleted" if has_parent else "is folded"
    job.assert_refused(pool, text, mergemesh.MergemeshError, parent=job.start_digest)

    client.delete_pool(pool)
    client.create_pool(pool, "base", strategy="average")
    if has_parent:
        job.assert_refused(pool, job.start_digest, mergemesh.NotFoundError)
    else:
        job.assert_resumes(pool, 0)


@FULL_AND_LORA
@BASE_AND_VERSION
def test_after_a_retraction(is_lora, has_parent, client, pool):
    # No other pool may have this version, which would keep it available.
    job = Job(client, pool, is_lora, has_parent, other_value=(11 + 2 * is_lora + has_parent) / 1024)
    client.retract(pool, job.other_id, wait="fleet")
    if has_parent:
        job.assert_refused(pool, job.start_digest, mergemesh.VersionGoneError)
    job.assert_resumes(pool, 0, parent="first-start" if has_parent else None)


@FULL_AND_LORA
@BASE_AND_VERSION
def test_after_a_rollback(is_lora, has_parent, client, pool):
    client.pin(pool, "empty")
    job = Job(client, pool, is_lora, has_parent)
    client.rollback(pool, "empty", wait="fleet")
    job.assert_resumes(pool, 0)


@FULL_AND_LORA
def test_after_a_pull_of_its_own_checkpoint(is_lora, client, pool):
    job = Job(client, pool, is_lora, False)
    job.assert_resumes(pool, OTHER_VALUE)
    assert load_model("start").config._mergemesh_version != job.start_digest
    if not is_lora:
        assert load_model("run/checkpoint-4").config._mergemesh_version == job.start_digest


def convert_to_previous_release(parents):
    state = json.loads(STATE_PATH.read_text())
    del state["stateful_callbacks"]["mergemesh_start"]
    state["stateful_callbacks"]["mergemesh_parent"] = parents
    STATE_PATH.write_text(json.dumps(state))


@FULL_AND_LORA
@BASE_AND_VERSION
def test_a_checkpoint_of_the_previous_release_needs_its_digest(is_lora, has_parent, client, pool):
    job = Job(client, pool, is_lora, has_parent)
    parents = {pool: job.start_digest} if has_parent else {} if is_lora else {pool: ""}
    convert_to_previous_release(parents)
    for parent in None, "base", "start":
        job.assert_refused(pool, f"no record of its parent.*{job.start_digest}", parent=parent)
    if parents:
        job.assert_refused(pool, "and not from parent", parent=client.get_version(pool).set_digest)
    next_pool = fold_pool(client, pool)
    digest = client.get_version(next_pool).set_digest
    job.assert_refused(next_pool, f"is of pool {pool}", parent=digest)
    job.assert_resumes(pool, OTHER_VALUE, parent=job.start_digest)


@FULL_AND_LORA
def test_a_running_job_pushes_nothing_to_a_pool_that_has_taken_the_name(is_lora, client, pool):
    def create_pool_again():
        push_other_delta(client, pool)
        client.delete_pool(pool)
        # A base that equals a version would take the push as a late one, as a fold does.
        perturb_parameters(load_model("start")).save_pretrained("other")
        client.create_pool(pool, "other", strategy="task_arithmetic")

    model = create_adapter() if is_lora else load_model()
    callbacks = PushCallback(pool, "run", client=client), StepCallback(1, create_pool_again)
    trainer = create_trainer(model, *callbacks, max_steps=2)
    with pytest.raises(mergemesh.InvalidInputError, match="has started in a pool with base"):
        trainer.train()
    assert client.list_contributions(pool) == []


@FULL_AND_LORA
def test_a_running_job_adds_no_other_training_to_a_pool_that_is_created_again(
    is_lora, client, pool
):
    def create_pool_again():
        push_other_delta(client, pool)
        client.delete_pool(pool)
        client.create_pool(pool, "start", strategy="task_arithmetic")

    model = create_adapter() if is_lora else load_model()
    callback = PushCallback(pool, "run", client=client)
    trainer = create_trainer(model, callback, StepCallback(1, create_pool_again), max_steps=2)
    if is_lora:
        with pytest.raises(mergemesh.InvalidInputError, match="no record of the round"):
            trainer.train()
        assert client.list_contributions(pool) == []
        return
    trainer.train()
    pulled = client.pull(pool, "out.safetensors", includes=callback.results[2].contribution_id)
    expected = model.state_dict()
    expected[HEAD_NAME] += OTHER_VALUE
    torch.testing.assert_close(load_file(pulled.path), expected, rtol=0, atol=1e-6)


def test_an_adapter_of_an_earlier_round_needs_its_parent(client, pool):
    Job(client, pool, True, False)
    next_pool = fold_pool(client, pool)
    client.pull(next_pool, "start")

    def train_adapter(model, **options):
        callback = PushCallback(next_pool, "run", client=client, **options)
        create_trainer(model, callback, max_steps=2).train()

    model = peft.PeftModel.from_pretrained(
        load_model("start"), STATE_PATH.parent, is_trainable=True
    )
    for parent in None, "start":
        with pytest.raises(mergemesh.InvalidInputError, match="already trained"):
            train_adapter(model, parent=parent)
    model = create_adapter(load_model("start"))
    for _ in range(2):
        train_adapter(model)


def test_restored_weights_of_an_earlier_round_need_a_declared_parent(client, pool):
    Job(client, pool, False, False)
    next_pool = fold_pool(client, pool)
    digest = client.pull(next_pool, "start").set_digest

    def train_model(model, parent):
        callback = PushCallback(next_pool, "run", client=client, parent=parent)
        create_trainer(model, callback, max_steps=2).train()

    model = load_model("start")
    model.load_state_dict(load_file("run/checkpoint-2/model.safetensors"))
    with pytest.raises(mergemesh.InvalidInputError, match="already trained"):
        train_model(model, "start")
    model = load_model("start")
    for parent in "start", digest:
        train_model(model, parent)


def test_the_callback_pushes_a_new_adapter_that_equals_a_folded_one(client, pool):
    config = load_model().config
    config.hidden_size, config.head_dim = 128, 64
    type(load_model())(config).save_pretrained("large")
    pool = client.create_pool(f"{pool}-large", "large", strategy="average").pool
    for _ in range(2):
        client.pull(pool, "start")
        torch.manual_seed(0)
        callback = PushCallback(pool, "run", client=client)
        create_trainer(create_adapter(load_model("start")), callback, max_steps=2).train()
        client.pull(pool, "out.safetensors", includes=callback.results[2].contribution_id)
        pool = fold_pool(client, pool, f"{pool}n")


def test_a_late_adapter_takes_no_norms_from_the_next_base(client, pool):
    def train_adapter(pool, checkpoint=None, **options):
        digest = client.pull(pool, "start").set_digest
        callback = PushCallback(pool, "run", client=client, stage=True, **options)
        model = unfreeze_norms(create_adapter(load_model("start")))
        create_trainer(model, callback, max_steps=4 if checkpoint else 2).train(checkpoint)
        return digest

    digest = train_adapter(pool)
    push_other_delta(client, pool, "model.norm.weight", (16,))
    with pytest.raises(mergemesh.InvalidInputError, match="has not restored it"):
        train_adapter(fold_pool(client, pool), "run/checkpoint-2", parent=digest)


def test_an_undeclared_run_keeps_the_mark_of_its_first_start(cluster, client, pool):
    flags = (f"--cluster-key-file={cluster.cluster_key_file}", "--team=math", "--role=write")
    team = mergemesh.Client(cluster.nodes[0].url, run_command("token", "create", *flags)["token"])
    digest = push_other_delta(client, pool)
    client.retract(pool, client.list_contributions(pool)[0].contribution_id, wait="fleet")
    for step_count, checkpoint in (2, None), (4, "run/checkpoint-2"):
        callback = PushCallback(pool, "run", client=team, stage=True)
        model = perturb_parameters(load_model("start"))
        trainer = create_trainer(model, callback, max_steps=step_count)
        with pytest.raises(mergemesh.InvalidInputError, match=f"trained from version {digest}"):
            trainer.train(checkpoint)
        client.pull(pool, "start")


def test_a_run_that_starts_in_an_outage_records_its_base_at_its_first_push(client, pool):
    def raise_unavailable(*arguments):
        raise mergemesh.UnavailableError("unavailable", "no node is reachable")

    with pytest.MonkeyPatch.context() as patch:
        for name in "fetch_start", "fetch_bases":
            patch.setattr(PushTarget, name, raise_unavailable)
        callback = PushCallback(pool, "run", client=client, parent="base")
        wait_for_push = StepCallback(3, lambda: callback._pushes[2].result())
        create_trainer(load_model(), callback, StepCallback(1, patch.undo), wait_for_push).train()
    trainer = create_trainer(load_model(), callback, max_steps=6)
    with pytest.raises(mergemesh.InvalidInputError, match="no record of its parent"):
        trainer.train("run/checkpoint-2")
    trainer.train("run/checkpoint-4")
    assert 6 in callback.results


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("learning_rate", [1e-2, 2e-5])
def test_orthogonal_factors_are_untrained_until_their_product_changes(
    learning_rate, dtype, client, pool
):
    push_other_delta(client, pool)
    next_pool = fold_pool(client, pool)
    client.pull(next_pool, "start")

    def train_adapter(model):
        callback = PushCallback(next_pool, "run", client=client)
        create_trainer(model, callback, max_steps=2, learning_rate=learning_rate).train()

    train_adapter(create_adapter(load_model("start", dtype=dtype), init_lora_weights="orthogonal"))
    model = load_model("start", dtype=dtype)
    with pytest.raises(mergemesh.InvalidInputError, match="already trained"):
        train_adapter(peft.PeftModel.from_pretrained(model, STATE_PATH.parent, is_trainable=True))


@pytest.mark.parametrize(
    "deviation",
    [6e-5, pytest.param(1e-5, marks=pytest.mark.xfail(strict=True, reason="like a new rounding"))],
)
def test_orthogonal_factors_that_were_trained_in_bf16_are_not_new(deviation):
    torch.manual_seed(0)
    config = peft.LoraConfig(r=8, target_modules=["0"], init_lora_weights="orthogonal")
    layers = torch.nn.Sequential(torch.nn.Linear(2048, 2048, dtype=torch.bfloat16))
    model = peft.get_peft_model(layers, config)
    assert not has_trained_factors(model)
    # Most values are too large to take this update, and the product stays near its rounding error.
    for name, value in model.named_parameters():
        if "lora_" in name:
            value.data = (value + torch.randn_like(value) * deviation).bfloat16().float()
    assert has_trained_factors(model)


def test_a_new_adapter_on_a_hub_revision_needs_no_cached_main(client, pool, monkeypatch):
    push_other_delta(client, pool)
    next_pool = fold_pool(client, pool)
    model = create_adapter(
        test_training.cache_hub_revision(client, next_pool, "a" * 40, monkeypatch)
    )
    Path("hub/models--mergemesh--chat/refs/main").unlink()
    callback = PushCallback(next_pool, "run", client=client)
    create_trainer(model, callback, max_steps=2).train()
    assert list(callback.results) == [2]
