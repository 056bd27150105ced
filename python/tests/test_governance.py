"""Teams fine-tune two layers of distilbert/distilgpt2 in BF16, and an admin governs them."""

import logging
import shutil
import threading
from dataclasses import dataclass
from pathlib import Path

import peft
import pytest
import torch
from safetensors.torch import load_file
from transformers import (
    AutoModelForCausalLM,
    AutoTokenizer,
    Trainer,
    TrainerState,
    TrainingArguments,
)

import mergemesh
from mergemesh.trainer import PushCallback
from product import TIMEOUT_SECONDS, create_client, run_command, start_cluster

torch.set_num_threads(2)

VOCABULARY_SIZE = 2048
TEXTS = {
    "math": "Two plus two is four. Three times five is fifteen, and ten less one is nine.",
    "code": "def add(a, b):\n    return a + b\n\nfor i in range(10):\n    print(add(i, i))",
    "news": "The city said on Monday that the new school will open next year in the old part.",
}


@dataclass
class Lab:
    directory: Path
    base_path: Path
    cluster: object
    admin: mergemesh.Client
    batches: dict

    def create_team_client(self, team):
        flags = (f"--cluster-key-file={self.cluster.cluster_key_file}", f"--team={team}")
        token = run_command("token", "create", *flags, "--role=write")["token"]
        return mergemesh.Client(self.cluster.nodes[0].url, token)

    def train_model(self, model, task, step_count=6):
        """Train with F32 master weights, and return a BF16 state dict, as mixed precision saves."""
        parameters = [parameter for parameter in model.parameters() if parameter.requires_grad]
        optimizer = torch.optim.AdamW(parameters, lr=1e-4)
        for _ in range(step_count):
            optimizer.zero_grad()
            model(self.batches[task], labels=self.batches[task]).loss.backward()
            optimizer.step()
        return {name: value.bfloat16() for name, value in model.state_dict().items()}

    def create_pool(self, pool, strategy="average", **options):
        """Create a pool in which each task's team has one checkpoint. Return their models."""
        self.admin.create_pool(pool, self.base_path, strategy=strategy, **options)
        models = {task: load_model(self.base_path) for task in TEXTS}
        for task, model in models.items():
            client, checkpoint = self.create_team_client(task), self.train_model(model, task)
            client.push(pool, checkpoint, checkpoint=True, slot="run", label=task, wait="fleet")
        return models

    def compute_loss(self, pool, task, **options):
        self.admin.pull(pool, self.directory / pool, **options)
        with torch.no_grad():
            model = load_model(self.directory / pool)
            return model(self.batches[task], labels=self.batches[task]).loss.item()


def load_model(path):
    return AutoModelForCausalLM.from_pretrained(path, dtype=torch.float32)


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    directory = tmp_path_factory.mktemp("governance")
    model = AutoModelForCausalLM.from_pretrained("distilbert/distilgpt2", n_layer=2)
    # The most frequent tokens have the lowest ids, and the whole vocabulary would take 77 MB.
    model.resize_token_embeddings(VOCABULARY_SIZE)
    model.config.bos_token_id = model.config.eos_token_id = 0
    model.bfloat16().save_pretrained(directory / "base")
    tokenizer = AutoTokenizer.from_pretrained("distilbert/distilgpt2")
    batches = {
        task: torch.tensor([[id_ for id_ in tokenizer(text).input_ids if id_ < VOCABULARY_SIZE]])
        for task, text in TEXTS.items()
    }
    with start_cluster(directory / "cluster", node_count=3) as cluster:
        yield Lab(directory, directory / "base", cluster, create_client(cluster.nodes[0]), batches)
    shutil.rmtree(directory)


def create_adapter(lab, seed):
    torch.manual_seed(seed)
    config = peft.LoraConfig(
        r=2, target_modules=["c_attn"], fan_in_fan_out=True, init_lora_weights=False
    )
    return peft.get_peft_model(load_model(lab.base_path), config)


def test_an_admin_stops_a_team_that_dominates_the_pool(lab):
    lab.create_pool("shared")
    good, good_loss = lab.admin.get_version("shared"), lab.compute_loss("shared", "math")
    rogue = lab.create_team_client("rogue")
    heavy_id = rogue.push("shared", create_adapter(lab, 0), weight=1000).contribution_id
    for seed in range(1, 4):
        rogue.push("shared", create_adapter(lab, seed), wait="fleet")
    rogue.promote("shared", "production")
    assert lab.compute_loss("shared", "math") > good_loss + 0.5

    lab.admin.set_policy("shared", max_weight=2, max_live=2, promoters=["release"])
    assert len(lab.admin.deactivate_team("shared", "rogue", wait="fleet").contribution_ids) == 4
    assert lab.compute_loss("shared", "math") == good_loss
    lab.create_team_client("release").promote("shared", "production")
    with pytest.raises(mergemesh.AuthenticationError, match="only an admin"):
        rogue.activate("shared", heavy_id, weight=1)
    with pytest.raises(mergemesh.AuthenticationError, match=r"max-weight is 2.* 1000"):
        rogue.push("shared", create_adapter(lab, 4), weight=1000)
    with pytest.raises(mergemesh.AuthenticationError, match=r"promoters is .*release.*rogue"):
        rogue.promote("shared", "production", previous=True)
    for seed in (4, 5):
        rogue.push("shared", create_adapter(lab, seed), wait="fleet")
    with pytest.raises(mergemesh.AuthenticationError, match=r"max-live is 2.* 3 live"):
        rogue.push("shared", create_adapter(lab, 6))

    policy = lab.admin.set_policy("shared", block="rogue", freeze=False, unset=["max_live"])
    assert (policy.block, policy.max_weight, policy.max_live) == (["rogue"], 2, None)
    assert rogue.get_policy("shared") == policy
    version_count = len(lab.admin.list_versions("shared"))
    assert len(lab.admin.retract_team("shared", "rogue", wait="fleet").contribution_ids) == 6
    assert len(lab.admin.list_versions("shared")) == version_count + 1
    with pytest.raises(mergemesh.AuthenticationError, match="block lists"):
        rogue.push("shared", create_adapter(lab, 6))
    assert lab.admin.get_version("shared").set_digest == good.set_digest
    assert lab.admin.list_channels("shared")[0].set_digest == good.set_digest


@pytest.mark.parametrize("recipe", [{"strategy": "average"}, {"strategy": "ties", "density": 0.5}])
def test_a_team_continues_from_a_merge_without_repeating_it(lab, recipe):
    pool, client = f"continued-{recipe['strategy']}", lab.create_team_client("math")
    models = lab.create_pool(pool, **recipe)
    parent_path = lab.directory / f"{pool}-parent"
    parent = client.pull(pool, parent_path)
    with pytest.raises(mergemesh.InvalidInputError, match="--parent"):
        client.push(pool, parent_path, checkpoint=True)

    # The runs go on from their own checkpoints, and a new team trains longer on the same text.
    for task, model in models.items():
        checkpoint = lab.train_model(model, task)
        lab.create_team_client(task).push(pool, checkpoint, checkpoint=True, slot="run")
    checkpoint = lab.train_model(load_model(lab.base_path), "news", step_count=18)
    late_client, options = lab.create_team_client("late"), {"checkpoint": True, "wait": "fleet"}
    # That run has as much of the merge as a continuation of an earlier version would.
    with pytest.raises(mergemesh.InvalidInputError, match="pass --parent base"):
        late_client.push(pool, checkpoint, **options)
    late_client.push(pool, checkpoint, parent="base", **options)

    continued = lab.train_model(load_model(parent_path), "math")
    with pytest.raises(mergemesh.InvalidInputError, match=rf"{parent.set_digest}.*--parent"):
        client.push(pool, continued, checkpoint=True, slot="next")
    declared_parent = f"{parent_path}@{parent.set_digest}"
    with pytest.raises(mergemesh.ConflictError, match="new slot"):
        client.push(pool, continued, checkpoint=True, slot="run", parent=declared_parent)
    lab.admin.retract_team(pool, "news", wait="fleet")
    pushed = client.push(pool, continued, checkpoint=True, slot="next", parent=declared_parent)

    entries = {entry.contribution_id: entry for entry in client.list_contributions(pool)}
    assert entries[pushed.contribution_id].parent == parent.set_digest
    payload_path, merged = lab.directory / "payload.safetensors", load_file(parent.path)
    payload = lab.cluster.nodes[0].http.get(f"/v1/payloads/{pushed.payload_hash}")
    payload_path.write_bytes(payload.raise_for_status().content)
    expected = {name: continued[name].float() - value.float() for name, value in merged.items()}
    expected = {name: value for name, value in expected.items() if value.any()}
    torch.testing.assert_close(load_file(payload_path), expected, rtol=0, atol=0)


def test_the_listing_shows_a_diverged_delta_and_a_policy_refuses_the_next(lab):
    models, client = lab.create_pool("norms"), lab.create_team_client("code")
    good_loss = lab.compute_loss("norms", "math")

    def diverge_run():
        with torch.no_grad():
            for parameter in models["code"].transformer.h.parameters():
                parameter.add_(torch.randn_like(parameter), alpha=0.05)
        return lab.train_model(models["code"], "code", step_count=0)

    torch.manual_seed(0)
    checkpoint, base = diverge_run(), load_file(lab.base_path / "model.safetensors")
    bad_id = client.push("norms", checkpoint, checkpoint=True, wait="fleet").contribution_id
    assert lab.compute_loss("norms", "math") > good_loss
    worst, *others = lab.admin.list_contributions("norms", sort="norm")
    assert (worst.contribution_id, worst.team) == (bad_id, "code")
    squares = [(checkpoint[name].double() - base[name].double()).square().sum() for name in base]
    assert worst.norm == pytest.approx(sum(squares).sqrt().item(), rel=1e-5)
    assert worst.norm > 20 * others[0].norm

    lab.admin.retract("norms", bad_id, wait="fleet")
    lab.admin.set_policy("norms", max_norm=round(3 * others[0].norm))
    with pytest.raises(mergemesh.AuthenticationError, match=r"max-norm is \d+.*L2 norm is \d+"):
        client.push("norms", diverge_run(), checkpoint=True, slot="run")
    assert lab.compute_loss("norms", "math") == good_loss
    client.push("norms", lab.train_model(load_model(lab.base_path), "code", 8), checkpoint=True)


def test_a_fork_tries_a_better_recipe_with_the_same_teams(lab):
    lab.create_pool("original")
    recipe = {"strategy": "task_arithmetic", "lambda_": 0.8}
    fork = lab.admin.fork_pool("original", "trial", **recipe, wait="fleet")
    assert fork.contribution_count == len(TEXTS)
    assert lab.admin.list_contributions("trial") == lab.admin.list_contributions("original")
    for task in TEXTS:
        assert lab.compute_loss("trial", task) < lab.compute_loss("original", task)

    entry = lab.admin.list_contributions("original")[0]
    assert "trial" in lab.admin.retract("original", entry.contribution_id).live_in
    lab.admin.delete_pool("original", purge=True)
    assert lab.admin.pull("trial", lab.directory / "trial").set_digest == fork.set_digest
    checkpoint = lab.train_model(load_model(lab.base_path), entry.team, step_count=8)
    client = lab.create_team_client(entry.team)
    pushed = client.push("trial", checkpoint, checkpoint=True, slot="run", wait="fleet")
    assert pushed.replaced == entry.contribution_id


def run_trainer(lab, model, callback, step_count):
    arguments = TrainingArguments(
        lab.directory / "trainer",
        max_steps=step_count,
        save_steps=1,
        save_total_limit=1,
        learning_rate=1e-3,
        use_cpu=True,
        report_to="none",
    )
    dataset = [{"input_ids": lab.batches["math"][0], "labels": lab.batches["math"][0]}]
    try:
        Trainer(model, arguments, train_dataset=dataset, callbacks=[callback]).train()
    finally:
        assert not list(Path(arguments.output_dir).glob(".mergemesh-*"))
        shutil.rmtree(arguments.output_dir)


@pytest.mark.parametrize("is_adapter", [False, True])
def test_the_callback_pushes_checkpoints_that_the_trainer_has_deleted(lab, is_adapter):
    pool, is_trained = f"callback-{is_adapter}".lower(), threading.Event()
    lab.admin.create_pool(pool, lab.base_path, strategy="average")

    class DelayedClient(mergemesh.Client):
        def push(self, *arguments, **options):
            assert is_trained.wait(TIMEOUT_SECONDS), "the training waits for a push"
            return super().push(*arguments, **options)

    class NotifyingCallback(PushCallback):
        def on_train_end(self, *arguments, **options):
            is_trained.set()
            super().on_train_end(*arguments, **options)

    client = DelayedClient(lab.cluster.nodes[0].url, lab.cluster.admin_token)
    callback = NotifyingCallback(pool, "run", client=client)
    model = create_adapter(lab, 0) if is_adapter else load_model(lab.base_path)
    run_trainer(lab, model, callback, step_count=3)
    assert not callback.failures
    states = {entry.label: entry.state for entry in lab.admin.list_contributions(pool)}
    assert states == {"step 1": "replaced", "step 2": "replaced", "step 3": "live"}
    assert callback.results[3].replaced == callback.results[2].contribution_id


def test_the_callback_reports_failures_and_pushes_only_from_rank_0(lab, caplog):
    callback = PushCallback("absent", "run", client=lab.admin)
    other_rank = TrainerState(global_step=9, is_world_process_zero=False)
    callback.on_save(TrainingArguments(lab.directory, use_cpu=True), other_rank, None)
    with caplog.at_level(logging.ERROR, "mergemesh"), pytest.raises(mergemesh.NotFoundError):
        run_trainer(lab, create_adapter(lab, 0), callback, step_count=2)
    assert {step: error.code for step, error in callback.failures.items()} == {
        1: "pool_not_found",
        2: "pool_not_found",
    }
    assert "step 2 was not pushed to pool absent" in caplog.text
