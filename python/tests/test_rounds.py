"""`pool fork --fold`, `--base` and `--base-pool`, with real nodes."""

import os
import re
import shutil
import signal
from contextlib import closing

import numpy
import peft
import pytest
import torch
from safetensors.numpy import load, load_file, save_file
from transformers import AutoModelForCausalLM

import mergemesh
from product import create_client, run_command, start_cluster, wait_until
from relayed_cluster import create_relayed_cluster
from small_models import build_model, perturb_parameters

# The model has several chunks, so that an offer precedes its record.
ELEMENT_COUNT = 1_500_000


@pytest.fixture(autouse=True)
def _isolate_files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("MERGEMESH_CACHE_DIR", str(tmp_path / "cache"))


def create_tensors(value):
    return {"weight": (numpy.arange(ELEMENT_COUNT) % 251 + value).astype(numpy.float32)}


def create_delta(value):
    return {"weight": numpy.full(ELEMENT_COUNT, value, numpy.float32)}


def create_pool(admin, pool, value=0):
    save_file(create_tensors(value), "base.safetensors")
    admin.create_pool(pool, "base.safetensors", strategy="task_arithmetic")


def push_checkpoint(admin, pool, value, parent="base", **options):
    options = {"checkpoint": True, "parent": parent, "force": True, "wait": "node"} | options
    return admin.push(pool, create_tensors(value), **options).contribution_id


def create_team_client(cluster):
    flags = (f"--cluster-key-file={cluster.cluster_key_file}", "--team=math", "--role=write")
    return mergemesh.Client(cluster.nodes[0].url, run_command("token", "create", *flags)["token"])


def assert_model(node, pool, value):
    expected = create_tensors(value)["weight"]
    wait_until(
        lambda: node.http.get(f"/v1/pools/{pool}/model"),
        lambda it: it.is_success and numpy.array_equal(load(it.content)["weight"], expected),
    )


def compute_loss(model, tokens):
    return model(tokens, labels=tokens).loss


def train_model(start_directory, tokens, output_directory):
    model = AutoModelForCausalLM.from_pretrained(start_directory)
    optimizer = torch.optim.AdamW(model.parameters(), lr=3e-3)
    for _ in range(10):
        optimizer.zero_grad()
        compute_loss(model, tokens).backward()
        optimizer.step()
    model.save_pretrained(output_directory)


def test_the_loss_falls_in_each_of_three_rounds(cluster):
    admin = create_client(cluster.nodes[0])
    build_model(is_tied=True).save_pretrained("base")
    admin.create_pool("round-0", "base", strategy="average")
    admin.set_policy("round-0", max_weight=2)
    shards = (torch.arange(16) + torch.arange(64)[:, None]).remainder(64).reshape(2, 32, 16)

    def measure_loss(index):
        admin.pull(f"round-{index}", f"start-{index}")
        model = AutoModelForCausalLM.from_pretrained(f"start-{index}")
        return compute_loss(model, shards.flatten(0, 1)).item()

    losses = [measure_loss(0)]
    for index in range(3):
        for team, tokens in enumerate(shards):
            train_model(f"start-{index}", tokens, f"team-{index}-{team}")
            admin.push(f"round-{index}", f"team-{index}-{team}", checkpoint=True)
        fork = admin.fork_pool(f"round-{index}", f"round-{index + 1}", fold=True, wait="fleet")
        assert fork.contribution_count == 0
        losses.append(measure_loss(index + 1))
    assert all(losses[index + 1] < losses[index] - 0.05 for index in range(3)), losses
    assert admin.get_policy("round-3").max_weight == 2
    ancestors = admin.get_pool("round-3").ancestors
    assert [ancestor.pool for ancestor in ancestors] == ["round-2", "round-1", "round-0"]

    # A pull of the folded version is the base, and that of an earlier round is not.
    admin.pull("round-2", "folded")
    train_model("folded", shards[0], "current")
    admin.push("round-3", "current", checkpoint=True)
    with pytest.raises(mergemesh.InvalidInputError, match="base of an ancestor"):
        admin.push("round-3", "team-1-0", checkpoint=True)
    with pytest.raises(mergemesh.InvalidInputError, match="_mergemesh_version"):
        admin.push("round-3", "team-1-0", checkpoint=True, parent="base")
    earlier_ids = [entry.contribution_id for entry in admin.list_contributions("round-1")]
    for parent in ["round-1", "start-1", ancestors[2].set_digest[:12]]:
        # Each parent gives the delta that is already folded.
        with pytest.raises(mergemesh.ConflictError, match="|".join(earlier_ids)):
            admin.push("round-3", "team-1-0", checkpoint=True, parent=parent)
    train_model("start-1", shards[0][:8], "late")
    admin.push("round-3", "late", checkpoint=True, parent="round-1")


def test_refuses_a_late_successor_of_a_folded_checkpoint(cluster):
    admin = create_client(cluster.nodes[0])
    create_pool(admin, "successor-0")
    folded_id = push_checkpoint(admin, "successor-0", 4, slot="run")
    admin.fork_pool("successor-0", "successor-1", fold=True, wait="fleet")
    message = f"{folded_id} of pool successor-0"
    with pytest.raises(mergemesh.ConflictError, match=message):
        push_checkpoint(admin, "successor-1", 5, parent="successor-0", slot="run")
    push_checkpoint(admin, "successor-1", 6, slot="run")
    admin.fork_pool("successor-1", "successor-2", fold=True, wait="fleet")
    push_checkpoint(admin, "successor-2", 7, slot="run")
    for options in [{}, {"stage": True}]:
        with pytest.raises(mergemesh.ConflictError, match=message):
            push_checkpoint(admin, "successor-2", 5, parent="successor-0", slot="run", **options)
    for value in [8, 16]:
        push_checkpoint(admin, "successor-2", value, parent="successor-0", slot="other")
    assert_model(cluster.nodes[1], "successor-2", 7 + 16)


def create_adapter(start_directory):
    model = AutoModelForCausalLM.from_pretrained(start_directory)
    config = peft.LoraConfig(r=2, target_modules=["q_proj"])
    return perturb_parameters(peft.get_peft_model(model, config))


@pytest.mark.parametrize("start_state", ["absent", "pulled", "unchanged"])
def test_a_saved_adapter_needs_a_parent_in_a_slot_after_a_fold(cluster, start_state):
    admin = create_client(cluster.nodes[0])
    first_pool, second_pool = f"lora-{start_state}-0", f"lora-{start_state}-1"
    build_model().save_pretrained("start")
    admin.create_pool(first_pool, "start", strategy="average")
    adapter = create_adapter("start")
    folded_id = admin.push(first_pool, adapter, slot="run", wait="node").contribution_id
    perturb_parameters(adapter).save_pretrained("late")
    admin.fork_pool(first_pool, second_pool, fold=True, wait="fleet")
    if start_state != "unchanged":
        shutil.rmtree("start")
    if start_state == "pulled":
        admin.pull(second_pool, "start")
        with pytest.raises(mergemesh.InvalidInputError, match="may have changed since"):
            admin.push(second_pool, "late", slot="run", parent="start")
    for force in [False, True]:
        with pytest.raises(mergemesh.InvalidInputError, match="no record of the round"):
            admin.push(second_pool, "late", slot="run", force=force)
    with pytest.raises(mergemesh.ConflictError, match=folded_id):
        admin.push(second_pool, "late", slot="run", parent=first_pool)

    admin.pull(second_pool, "next-start")
    adapter = create_adapter("next-start")
    admin.push(second_pool, adapter, slot="run")
    perturb_parameters(adapter).save_pretrained("current")
    admin.push(second_pool, "current", slot="run", parent="base")


@pytest.mark.parametrize("first_index", [0, 1])
def test_a_late_adapter_repeats_no_run_of_its_round(cluster, first_index):
    admin, pool = create_client(cluster.nodes[0]), f"lora-round-{first_index}"
    perturb_parameters(build_model(), 0.01 * (first_index + 1)).save_pretrained("base")
    admin.create_pool(pool, "base", strategy="task_arithmetic")
    digests = [admin.pull(pool, "start-0").set_digest]
    for index in 1, 2:
        admin.push(pool, {"lm_head.weight": torch.full((64, 16), index / 64)}, wait="fleet")
        digests.append(admin.pull(pool, f"start-{index}").set_digest)
    adapter = create_adapter(f"start-{first_index}")
    adapter.save_pretrained("first")
    folded_id = admin.push(pool, "first", slot="run", wait="node").contribution_id
    admin.fork_pool(pool, f"{pool}-2", fold=True, wait="fleet")
    perturb_parameters(adapter).save_pretrained("late")
    for parent in pool, *digests:
        with pytest.raises(mergemesh.ConflictError, match=folded_id):
            admin.push(f"{pool}-2", "late", slot="run", parent=parent)

    # A run from a version of the next round may reuse the slot, also on a repaired base.
    admin.push(f"{pool}-2", {"lm_head.weight": torch.full((64, 16), 0.125)}, wait="fleet")
    admin.pull(f"{pool}-2", "next-start")
    admin.push(f"{pool}-2", create_adapter("next-start"), slot="run", wait="node")
    admin.push(f"{pool}-2", create_adapter("base"), slot="other", parent=pool, wait="node")
    admin.fork_pool(f"{pool}-2", f"{pool}-3", base_pool=f"{pool}-2")


def test_a_delta_needs_a_parent_in_a_folded_slot(cluster):
    node = cluster.nodes[0]
    admin = create_client(node)
    create_pool(admin, "plain-0", 11000)
    folded_id = admin.push("plain-0", create_delta(1), slot="run", wait="node").contribution_id
    admin.fork_pool("plain-0", "plain-1", fold=True, wait="fleet")
    for options in [{}, {"force": True}, {"stage": True}]:
        with pytest.raises(mergemesh.InvalidInputError, match="no record of the round"):
            admin.push("plain-1", create_delta(3), slot="run", **options)
    response = node.http.post("/v1/pools/plain-1/contributions?slot=run", content=b"")
    assert "no record of the round" in response.json()["error"]["message"]
    with pytest.raises(mergemesh.ConflictError, match=folded_id):
        admin.push("plain-1", create_delta(3), slot="run", parent="plain-0")
    admin.push("plain-1", create_delta(4), slot="other")
    for value in 8, 16:
        admin.push("plain-1", create_delta(value), slot="run", parent="base")
    assert_model(cluster.nodes[1], "plain-1", 11000 + 1 + 4 + 16)
    assert {entry.parent for entry in admin.list_contributions("plain-1")} == {None}


def test_refuses_the_name_of_two_ancestors_as_the_parent(cluster):
    admin = create_client(cluster.nodes[0])
    create_pool(admin, "chat", 4000)
    digests = []
    for value in [4001, 4003]:
        digests.append(admin.pull("chat", "start.safetensors").set_digest)
        push_checkpoint(admin, "chat", value)
        admin.fork_pool("chat", f"chat-{value}", fold=True, wait="fleet")
        admin.delete_pool("chat")
        admin.fork_pool(f"chat-{value}", "chat", fold=True, wait="fleet")
    with pytest.raises(mergemesh.ConflictError, match=f"ambiguous.*{digests[1]}, {digests[0]}"):
        push_checkpoint(admin, "chat", 4008, parent="chat")
    push_checkpoint(admin, "chat", 4008, parent=digests[0])
    assert_model(cluster.nodes[1], "chat", 4011)


def test_the_parent_can_be_a_pulled_intermediate_version_of_an_ancestor(cluster):
    admin = create_client(cluster.nodes[0])
    create_pool(admin, "middle-0", 5000)
    push_checkpoint(admin, "middle-0", 5001)
    digest = admin.pull("middle-0", "middle.safetensors").set_digest
    push_checkpoint(admin, "middle-0", 5002)
    admin.fork_pool("middle-0", "middle-1", fold=True, wait="fleet")
    push_checkpoint(admin, "middle-1", 5009, parent=f"middle.safetensors@{digest}", force=False)
    assert_model(cluster.nodes[1], "middle-1", 5011)


def test_a_team_cannot_push_what_an_admin_retracted_in_an_earlier_round(cluster):
    admin = create_client(cluster.nodes[0])
    team = create_team_client(cluster)
    create_pool(admin, "undo-0", 6000)
    harmful_id, withdrawn_id = (push_checkpoint(team, "undo-0", it) for it in [6064, 6002])
    push_checkpoint(admin, "undo-0", 6001)
    admin.fork_pool("undo-0", "undo-1", fold=True, wait="fleet")
    admin.retract("undo-0", harmful_id, wait="fleet")
    team.retract("undo-0", withdrawn_id, wait="fleet")
    admin.fork_pool("undo-0", "undo-base", fold=True, wait="fleet")
    admin.fork_pool("undo-1", "undo-repaired", base_pool="undo-base", wait="fleet")
    for options in [{}, {"slot": "run"}, {"slot": "run", "stage": True}]:
        with pytest.raises(mergemesh.RetractedError, match=f"{harmful_id} in pool undo-0"):
            push_checkpoint(team, "undo-repaired", 6064, parent="undo-0", **options)
    push_checkpoint(team, "undo-repaired", 6002, parent="undo-0")
    assert_model(cluster.nodes[1], "undo-repaired", 6003)
    push_checkpoint(admin, "undo-repaired", 6064, parent="undo-0")
    assert_model(cluster.nodes[1], "undo-repaired", 6067)


def test_refuses_a_fork_onto_a_base_that_contains_its_training(cluster):
    admin = create_client(cluster.nodes[0])
    create_pool(admin, "carried-0", 500)
    folded_id = push_checkpoint(admin, "carried-0", 504, slot="run")
    admin.fork_pool("carried-0", "carried-1", fold=True, wait="fleet")
    admin.pull("carried-1", "folded.safetensors")
    for value in [504, 505]:
        push_checkpoint(admin, "carried-0", value, slot="run")
        for options in [{"base_pool": "carried-1"}, {"base": "folded.safetensors"}]:
            with pytest.raises(mergemesh.ConflictError, match=f"{folded_id} of pool carried-0"):
                admin.fork_pool("carried-0", "carried-twice", **options)


def test_refuses_a_fork_onto_a_pulled_version_with_its_runs(cluster):
    admin = create_client(cluster.nodes[0])
    create_pool(admin, "pulled", 800)
    pulled_id = push_checkpoint(admin, "pulled", 804, slot="run")
    admin.pull("pulled", "pulled.safetensors")
    for value in [804, 805]:
        contribution_id = push_checkpoint(admin, "pulled", value, slot="run")
        with pytest.raises(mergemesh.ConflictError, match=f"contains contribution {pulled_id}"):
            admin.fork_pool("pulled", "pulled-2", base="pulled.safetensors")
    admin.deactivate("pulled", contribution_id, wait="node")
    push_checkpoint(admin, "pulled", 816, slot="other")
    admin.fork_pool("pulled", "pulled-2", base="pulled.safetensors", wait="fleet")
    assert_model(cluster.nodes[1], "pulled-2", 820)


def test_a_run_keeps_its_start_in_a_fork_onto_another_base(cluster):
    admin = create_client(cluster.nodes[0])
    create_pool(admin, "moved-0", 600)
    push_checkpoint(admin, "moved-0", 601, slot="run")
    save_file(create_tensors(700), "newer.safetensors")
    admin.fork_pool("moved-0", "moved-1", base="newer.safetensors", wait="fleet")
    admin.fork_pool("moved-1", "moved-2", fold=True, wait="fleet")
    with pytest.raises(mergemesh.ConflictError, match="of pool moved-1"):
        push_checkpoint(admin, "moved-2", 602, parent="moved-0", slot="run")
    push_checkpoint(admin, "moved-1", 602, parent="moved-0", slot="run")
    assert_model(cluster.nodes[1], "moved-1", 702)


@pytest.mark.parametrize("options", [{"fold": True}, {"base": "newer.safetensors"}])
def test_an_unmarked_checkpoint_needs_a_parent_after_a_change_of_the_base(cluster, options):
    admin = create_client(cluster.nodes[0])
    source = f"unmarked-{next(iter(options))}"
    create_pool(admin, source)
    push_checkpoint(admin, source, 4)
    save_file(create_tensors(16), "newer.safetensors")
    admin.fork_pool(source, f"{source}-2", wait="fleet", **options)
    with pytest.raises(mergemesh.InvalidInputError, match="an ancestor of the pool has another"):
        admin.push(f"{source}-2", create_tensors(1), checkpoint=True)
    push_checkpoint(admin, f"{source}-2", 1, parent=source)
    assert_model(cluster.nodes[1], f"{source}-2", 5 if "fold" in options else 21)


def test_nodes_that_serve_the_version_fetch_no_base(tmp_path):
    with start_cluster(tmp_path / "cluster", node_count=5) as cluster:
        admin = create_client(cluster.nodes[0])
        create_pool(admin, "first")
        admin.push("first", create_delta(1), wait="fleet")

        def list_received_sizes():
            statuses = [node.http.get("/v1/status").json() for node in cluster.nodes]
            return [status["bytes_received"]["payload"] for status in statuses]

        sizes = list_received_sizes()
        fork = admin.fork_pool("first", "second", fold=True, wait="fleet")
        assert len(set(fork.replicas)) == 3
        assert list_received_sizes() == sizes
        for node in cluster.nodes:
            assert_model(node, "second", 1)
        assert admin.fork_pool("first", "second", fold=True).duplicate
        admin.push("first", create_delta(2))
        with pytest.raises(mergemesh.ConflictError):
            admin.fork_pool("first", "second", fold=True)


def test_a_late_checkpoint_names_the_base_of_a_deleted_pool(cluster):
    admin = create_client(cluster.nodes[0])
    create_pool(admin, "late-0", 1000)
    start_digest = admin.pull("late-0", "start.safetensors").set_digest
    push_checkpoint(admin, "late-0", 1001)
    admin.fork_pool("late-0", "late-1", fold=True, wait="fleet")
    admin.delete_pool("late-0")
    shutil.rmtree("cache")
    push_checkpoint(admin, "late-1", 1002, parent="late-0")
    assert_model(cluster.nodes[1], "late-1", 1003)

    admin.delete_pool("late-0", purge=True)
    shutil.rmtree("cache")
    with pytest.raises(mergemesh.VersionGoneError, match="pool late-0 was deleted"):
        push_checkpoint(admin, "late-1", 1004, parent="late-0")
    digest = admin.get_pool("late-1").ancestors[0].set_digest
    push_checkpoint(admin, "late-1", 1005, parent=digest)
    assert_model(cluster.nodes[1], "late-1", 1007)
    push_checkpoint(admin, "late-1", 1008, parent=f"start.safetensors@{start_digest}")
    assert_model(cluster.nodes[1], "late-1", 1015)


def test_a_retraction_reaches_every_later_round_until_the_base_is_repaired(cluster):
    node = cluster.nodes[0]
    admin = create_client(node)
    create_pool(admin, "bad-0")
    harmful_id = push_checkpoint(admin, "bad-0", 64)
    push_checkpoint(admin, "bad-0", 1)
    folded_digest = admin.fork_pool("bad-0", "bad-1", fold=True).source_digest
    push_checkpoint(admin, "bad-1", 67)
    admin.fork_pool("bad-1", "bad-2", fold=True)
    admin.fork_pool("bad-2", "bad-copy")
    admin.promote("bad-2", "production")
    with (
        closing(admin.watch("bad-2")) as latest,
        closing(admin.watch("bad-2", channel="production")) as channel,
    ):
        assert next(latest).retracted == next(channel).retracted == []
        assert admin.retract("bad-0", harmful_id).folded_into == ["bad-1", "bad-2", "bad-copy"]
        assert next(latest).retracted == next(channel).retracted == [harmful_id]
    for pool in ["bad-1", "bad-2", "bad-copy"]:
        assert admin.get_pool(pool).base_retracted == [harmful_id]
        assert node.run_command("pull", pool, f"--output={pool}")["retracted"] == [harmful_id]
        assert f'mergemesh_base_retracted{{pool="{pool}"}} 1' in node.http.get("/metrics").text
        with pytest.raises(mergemesh.RetractedError, match="base contains"):
            create_client(cluster.nodes[3]).promote(pool, "staging")
    assert admin.fork_pool("bad-0", "bad-1", version=folded_digest, fold=True).duplicate
    with pytest.raises((mergemesh.VersionGoneError, mergemesh.RetractedError)):
        admin.fork_pool("bad-0", "bad-again", version=folded_digest, fold=True)

    admin.fork_pool("bad-0", "repaired-base", fold=True)
    admin.fork_pool("bad-1", "repaired-1", base_pool="repaired-base", wait="fleet")
    assert_model(cluster.nodes[4], "repaired-1", 3)
    assert admin.get_pool("repaired-1").base_retracted == []
    admin.promote("repaired-1", "production")
    # An upload of the same bytes repairs nothing.
    with pytest.warns(UserWarning, match=harmful_id):
        admin.pull("bad-2", "same.safetensors")
    admin.fork_pool("repaired-base", "bad-upload", base="same.safetensors", wait="node")
    assert admin.get_pool("bad-upload").base_retracted == [harmful_id]


def test_a_fork_onto_an_uploaded_base_outlives_its_source(cluster):
    admin = create_client(cluster.nodes[0])
    create_pool(admin, "old", 2000)
    push_checkpoint(admin, "old", 2003)
    save_file({"weight": numpy.zeros(4, numpy.float32)}, "other.safetensors")
    with pytest.raises(mergemesh.InvalidInputError, match="same tensors"):
        admin.fork_pool("old", "new", base="other.safetensors")
    save_file(create_tensors(3000), "newer.safetensors")
    assert not admin.fork_pool("old", "new", base="newer.safetensors", wait="fleet").duplicate
    assert admin.fork_pool("old", "new", base="newer.safetensors").duplicate
    admin.delete_pool("old", purge=True)
    push_checkpoint(admin, "new", 3004)
    for node in cluster.nodes:
        assert_model(node, "new", 3007)
    admin.pull("new", "model.safetensors")
    assert load_file("model.safetensors")["weight"][0] == 3007


def test_a_fold_and_a_retraction_in_a_partition_meet_and_survive_a_restart(tmp_path):
    with create_relayed_cluster(tmp_path, 6) as cluster:
        cluster.start_nodes(range(6))
        cluster.wait_until_serving("/readyz")
        left, right = (create_client(cluster.nodes[index]) for index in (0, 3))
        create_pool(left, "first")
        harmful_id = left.push("first", create_delta(1), wait="fleet").contribution_id
        cluster.set_partition([0, 1, 2])
        left.fork_pool("first", "second", fold=True, wait="node")
        left.fork_pool("second", "third", fold=True)
        assert right.retract("first", harmful_id).folded_into == []
        cluster.set_partition([])

        def check_nodes():
            for node in cluster.nodes.values():
                wait_until(
                    lambda node=node: node.http.get("/v1/pools/third").json(),
                    lambda summary: summary.get("base_retracted") == [harmful_id],
                )
                assert_model(node, "third", 1)
            with pytest.raises(mergemesh.RetractedError, match="base contains"):
                right.promote("third", "production")
            assert right.retract("first", harmful_id).folded_into == ["second", "third"]

        check_nodes()
        for node in cluster.nodes.values():
            os.kill(node.process_id, signal.SIGKILL)
            os.waitid(os.P_PID, node.process_id, os.WEXITED | os.WNOWAIT)
        cluster.start_nodes(range(6))
        cluster.wait_until_serving("/readyz")
        check_nodes()


def test_refuses_a_fork_onto_a_pool_that_was_created_from_its_version(cluster):
    admin = create_client(cluster.nodes[0])
    create_pool(admin, "created-0", 7000)
    push_checkpoint(admin, "created-0", 7004, slot="run")
    admin.pull("created-0", "pulled.safetensors")
    admin.create_pool("created-1", "pulled.safetensors", strategy="task_arithmetic")
    with pytest.raises(mergemesh.ConflictError):
        admin.fork_pool("created-0", "created-2", base_pool="created-1")


def test_a_retraction_reaches_the_fold_of_a_later_round_with_the_same_payload(cluster):
    admin = create_client(cluster.nodes[0])
    create_pool(admin, "twice-0", 8000)
    push_checkpoint(admin, "twice-0", 8001)
    admin.fork_pool("twice-0", "twice-1", fold=True, wait="fleet")
    harmful_id = push_checkpoint(admin, "twice-0", 8064)
    push_checkpoint(admin, "twice-1", 8064, parent="twice-0")
    admin.fork_pool("twice-1", "twice-2", fold=True, wait="fleet")
    assert admin.retract("twice-0", harmful_id).folded_into == ["twice-2"]


def fold_recipe_fork(admin, pool, value):
    """Fold a recipe fork of `pool` into `{pool}-next`, and return its only contribution's id."""
    create_pool(admin, pool, value)
    contribution_id = push_checkpoint(admin, pool, value + 1)
    admin.fork_pool(pool, f"{pool}-tuned", strategy="average", wait="fleet")
    admin.fork_pool(f"{pool}-tuned", f"{pool}-next", fold=True, wait="fleet")
    return contribution_id


def test_the_parent_can_be_the_source_of_a_folded_recipe_fork(cluster):
    admin = create_client(cluster.nodes[0])
    fold_recipe_fork(admin, "named", 9000)
    push_checkpoint(admin, "named-next", 9002, parent="named")


def test_a_retraction_reaches_the_fold_of_a_recipe_fork(cluster):
    admin = create_client(cluster.nodes[0])
    harmful_id = fold_recipe_fork(admin, "source", 10000)
    assert admin.retract("source", harmful_id).folded_into == ["source-next"]


def test_a_retraction_before_the_fold_of_a_later_round_moves_the_push(cluster):
    admin = create_client(cluster.nodes[0])
    create_pool(admin, "closed-0", 12000)
    push_checkpoint(admin, "closed-0", 12001)
    admin.fork_pool("closed-0", "closed-1", fold=True, wait="fleet")
    moved_id = push_checkpoint(admin, "closed-0", 12064)
    push_checkpoint(admin, "closed-1", 12064, parent="closed-0")
    assert "closed-1" in admin.retract("closed-0", moved_id).live_in
    admin.fork_pool("closed-1", "closed-2", fold=True, wait="fleet")
    assert admin.get_pool("closed-2").base_retracted == []
    assert admin.retract("closed-1", moved_id).folded_into == ["closed-2"]


@pytest.mark.parametrize(
    ("value", "state"), [(13000, "old"), (14000, "unnamed"), (15000, "deleted")]
)
def test_a_pool_that_is_created_from_a_version_has_its_contributions(cluster, value, state):
    admin, other = (create_client(cluster.nodes[index]) for index in (0, 1))
    source, pool = f"version-{state}", f"version-{state}-next"
    create_pool(admin, source, value)
    folded_id = admin.push(source, create_delta(3), slot="run", wait="fleet").contribution_id
    admin.pull(source, "pulled.safetensors")
    if state == "old":
        admin.push(source, create_delta(5), wait="fleet")
    elif state == "unnamed":
        save_file(load_file("pulled.safetensors"), "pulled.safetensors")
    else:
        admin.delete_pool(source)
    for is_duplicate in False, True:
        created = other.create_pool(pool, "pulled.safetensors", strategy="task_arithmetic")
        assert created.duplicate == is_duplicate
    with pytest.raises(mergemesh.ConflictError, match=f"{folded_id} of pool {source}"):
        other.push(pool, create_delta(3))
    with pytest.raises(mergemesh.InvalidInputError, match="an ancestor of the pool has another"):
        other.push(pool, create_tensors(value + 1), checkpoint=True)
    if state == "deleted":
        other.restore_pool(source)
    assert other.retract(source, folded_id).folded_into == [pool]


def test_an_unnamed_base_equals_a_version_that_is_no_longer_served(cluster):
    admin = create_client(cluster.nodes[0])
    create_pool(admin, "earlier", 19000)
    folded_id = admin.push("earlier", create_delta(3), wait="fleet").contribution_id
    admin.push("earlier", create_delta(5), wait="fleet")
    create_pool(admin, "earlier-next", 19003)
    assert admin.retract("earlier", folded_id).folded_into == ["earlier-next"]


def test_a_base_that_only_names_a_version_is_no_fold(cluster):
    admin = create_client(cluster.nodes[0])
    create_pool(admin, "edited", 16000)
    push_checkpoint(admin, "edited", 16001)
    digest = admin.pull("edited", "pulled.safetensors").set_digest
    tensors = load_file("pulled.safetensors")
    tensors["weight"][50_000] += 1
    save_file(tensors, "edited.safetensors", {"set_digest": digest})
    admin.create_pool("edited-next", "edited.safetensors", strategy="average")
    assert admin.get_pool("edited-next").ancestors == []


def test_a_round_that_is_repaired_by_an_upload_has_the_contributions_of_that_version(cluster):
    admin, team = create_client(cluster.nodes[0]), create_team_client(cluster)
    create_pool(admin, "upload-0", 17000)
    ids = [team.push("upload-0", create_delta(it), wait="node").contribution_id for it in (1, 2, 4)]
    digest = admin.fork_pool("upload-0", "upload-1", fold=True, wait="fleet").source_digest
    team.push("upload-1", create_delta(8), wait="fleet")
    admin.retract("upload-0", ids[0], wait="fleet")
    admin.pull("upload-0", "repaired.safetensors", version=digest, without=ids[:1])
    other = create_client(cluster.nodes[3])
    other.fork_pool("upload-1", "upload-1b", base="repaired.safetensors", wait="fleet")
    copied, folded, _ = admin.get_pool("upload-1b").ancestors
    assert (copied.pool, folded.pool) == ("upload-1", "upload-0")
    with pytest.raises(mergemesh.ConflictError):
        admin.fork_pool("upload-0", "upload-1b", fold=True, version=folded.set_digest)
    with pytest.raises(mergemesh.RetractedError, match=ids[0]):
        team.push("upload-1b", create_delta(1))
    with pytest.raises(mergemesh.ConflictError, match=ids[1]):
        team.push("upload-1b", create_delta(2))
    assert_model(cluster.nodes[1], "upload-1b", 17000 + 2 + 4 + 8)
    assert admin.retract("upload-0", ids[2]).folded_into == ["upload-1", "upload-1b"]
    with pytest.raises(mergemesh.RetractedError, match="base contains"):
        admin.promote("upload-1b", "production")


def test_a_team_names_no_version_with_what_an_admin_retracted_in_an_ancestor(cluster):
    admin, team = create_client(cluster.nodes[0]), create_team_client(cluster)
    create_pool(admin, "pinned", 18000)
    harmful_id = team.push("pinned", create_delta(64), slot="run", wait="node").contribution_id
    digest = admin.fork_pool("pinned", "pinned-fork", wait="fleet").set_digest
    team.push("pinned-fork", create_delta(1), slot="run", wait="fleet")
    admin.retract("pinned", harmful_id, wait="fleet")
    for name_version in team.pin, team.promote:
        with pytest.raises(mergemesh.RetractedError, match=f"{harmful_id} in pool pinned,"):
            name_version("pinned-fork", "harmful", version=digest)
    team.promote("pinned-fork", "production")
    admin.pin("pinned-fork", "harmful", version=digest)


def create_batch_norm(weight, variance):
    values = {"conv.weight": weight, "bn.running_var": variance}
    return {name: numpy.full(64, value, numpy.float32) for name, value in values.items()}


def push_batch_norm(client, pool, weight, variance, parent="base"):
    options = {"checkpoint": True, "parent": parent, "force": True, "wait": "fleet"}
    return client.push(pool, create_batch_norm(weight, variance), **options).contribution_id


def create_batch_norm_pool(admin, pool, weight):
    save_file(create_batch_norm(weight, 1), "base.safetensors")
    admin.create_pool(pool, "base.safetensors", strategy="task_arithmetic")


def test_later_rounds_recognize_a_checkpoint_with_running_statistics(cluster):
    admin, team = create_client(cluster.nodes[0]), create_team_client(cluster)
    create_batch_norm_pool(admin, "norm-0", 100)
    first_id, harmful_id = (push_batch_norm(team, "norm-0", 100 + it, it) for it in (2, 64))
    admin.retract("norm-0", harmful_id, wait="fleet")
    admin.fork_pool("norm-0", "norm-1", fold=True, wait="fleet")
    late_id = push_batch_norm(team, "norm-1", 104, 4, parent="norm-0")
    assert push_batch_norm(team, "norm-1", 104, 4, parent="norm-0") == late_id
    admin.fork_pool("norm-1", "norm-2", fold=True, wait="fleet")
    for value, contribution_id in (2, first_id), (4, late_id):
        with pytest.raises(mergemesh.ConflictError, match=contribution_id):
            push_batch_norm(team, "norm-2", 100 + value, value, parent="norm-0")
    with pytest.raises(mergemesh.RetractedError, match=harmful_id):
        push_batch_norm(team, "norm-2", 164, 64, parent="norm-0")
    push_batch_norm(admin, "norm-2", 164, 64, parent="norm-0")


def test_a_retraction_lists_a_later_round_with_the_same_running_statistics(cluster):
    admin = create_client(cluster.nodes[0])
    create_batch_norm_pool(admin, "both-0", 2000)
    push_batch_norm(admin, "both-0", 2001, 2)
    admin.fork_pool("both-0", "both-1", fold=True, wait="fleet")
    harmful_id = push_batch_norm(admin, "both-0", 2064, 50)
    late_id = push_batch_norm(admin, "both-1", 2064, 50, parent="both-0")
    current_id = push_batch_norm(admin, "both-1", 2100, 3)
    assert admin.retract("both-1", current_id).live_in == []
    assert admin.retract("both-0", harmful_id).live_in == ["both-1"]
    admin.retract("both-1", late_id)
    push_batch_norm(admin, "both-1", 2101, 3)
    assert admin.retract("both-0", harmful_id).live_in == []


def test_a_fork_carries_no_running_statistic_onto_another_value(cluster):
    admin = create_client(cluster.nodes[0])
    create_batch_norm_pool(admin, "variance-0", 1000)
    harmful_id = push_batch_norm(admin, "variance-0", 1064, 50)
    push_batch_norm(admin, "variance-0", 1001, 2)
    admin.fork_pool("variance-0", "variance-1", fold=True, wait="fleet")
    admin.retract("variance-0", harmful_id, wait="fleet")
    admin.fork_pool("variance-0", "variance-base", fold=True, wait="fleet")
    admin.pull("variance-0", "repaired.safetensors")
    admin.push("variance-1", {"conv.weight": numpy.ones(64, numpy.float32)}, wait="fleet")
    admin.fork_pool("variance-1", "variance-weights", base_pool="variance-base")
    push_batch_norm(admin, "variance-1", 1067, 3)
    for options in {"base_pool": "variance-base"}, {"base": "repaired.safetensors"}:
        with pytest.raises(mergemesh.ConflictError, match="running_var") as error:
            admin.fork_pool("variance-1", "variance-1b", **options)

    # The error's advice repairs the round.
    digest = re.search("--version ([0-9a-f]+)", str(error.value))[1]
    options = {"version": digest, "base_pool": "variance-base", "wait": "fleet"}
    admin.fork_pool("variance-1", "variance-1b", **options)
    push_batch_norm(admin, "variance-1b", 1067, 3, parent="variance-1")
    model = load(cluster.nodes[1].http.get("/v1/pools/variance-1b/model").content)
    assert (model["conv.weight"][0], model["bn.running_var"][0]) == (1003, 3)
