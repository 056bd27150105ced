"""A push subtracts the version that its input was trained from, or is refused."""

import json
import re
import shutil
from itertools import product
from pathlib import Path

import peft
import pytest
import torch
from safetensors.torch import load_file, save_file
from transformers import (
    AutoModelForCausalLM,
    DistilBertConfig,
    DistilBertForSequenceClassification,
)

import mergemesh
from product import create_client, run_command, wait_until
from small_models import build_model, perturb_parameters

POOL_NAME_LENGTH = 50


@pytest.fixture
def admin(cluster):
    return create_client(cluster.nodes[0])


@pytest.fixture
def client(cluster):
    flags = (f"--cluster-key-file={cluster.cluster_key_file}", "--team=math", "--role=write")
    return mergemesh.Client(cluster.nodes[1].url, run_command("token", "create", *flags)["token"])


@pytest.fixture
def pool(admin, request, tmp_path, monkeypatch):
    """A pool with one contribution of another team than `client`'s, which is pulled to `start`."""
    monkeypatch.chdir(tmp_path)
    build_model().save_pretrained("base")
    name = re.sub(r"[^a-z0-9]", "", request.node.name.lower())[-POOL_NAME_LENGTH:]
    admin.create_pool(name, "base", strategy="average")
    push_other_delta(admin, name)
    admin.pull(name, "start")
    return name


def push_other_delta(admin, pool):
    return admin.push(pool, {"lm_head.weight": torch.randn(64, 16) * 1e-4}, wait="fleet")


def load_model(path):
    return AutoModelForCausalLM.from_pretrained(path)


def save_checkpoint(start="start"):
    """The update is far larger than the merged delta, so that no statistic finds the parent."""
    perturb_parameters(load_model(start)).save_pretrained("step")
    return Path("step")


def test_refuses_a_continuation_without_its_parent(admin, client, pool):
    digest, path = admin.get_version(pool).set_digest, save_checkpoint()
    with pytest.raises(mergemesh.InvalidInputError, match=f"trained from version {digest}"):
        client.push(pool, path, checkpoint=True)
    admin.retract(pool, admin.list_contributions(pool)[0].contribution_id, wait="fleet")
    for input_path in path, "start/model.safetensors":
        with pytest.raises(mergemesh.InvalidInputError, match=f"trained from version {digest}"):
            client.push(pool, input_path, checkpoint=True)
    client.push(pool, path, checkpoint=True, parent="start")


def test_an_adapter_needs_its_parent_only_for_saved_modules(client, pool):
    digest = client.get_version(pool).set_digest

    def create_adapter(**options):
        config = peft.LoraConfig(r=2, target_modules=["q_proj"], **options)
        return perturb_parameters(peft.get_peft_model(load_model("start"), config))

    client.push(pool, create_adapter())
    model = create_adapter(modules_to_save=["lm_head"])
    model.save_pretrained("adapter")
    for tensors in model, "adapter":
        for parent in None, "start":
            with pytest.raises(mergemesh.InvalidInputError, match=f"pass --parent {digest}"):
                client.push(pool, tensors, parent=parent)
        client.push(pool, tensors, parent=digest)


def test_refuses_a_parent_that_has_moved(admin, client, pool):
    digest, path = admin.promote(pool, "production").set_digest, save_checkpoint()
    state_dict = load_model(path).state_dict()
    admin.pin(pool, "round")
    client.push(pool, state_dict, checkpoint=True, parent="round", slot="run")
    push_other_delta(admin, pool)
    admin.promote(pool, "production")
    admin.unpin(pool, "round")
    admin.pin(pool, "round", repin=True)
    next_digest = admin.pull(pool, "start").set_digest
    for parent in "production", "round", "start":
        with pytest.raises(mergemesh.InvalidInputError, match=f"pass --parent {digest}"):
            client.push(pool, path, checkpoint=True, parent=parent)
    for parent in "production", "round":
        with pytest.raises(mergemesh.InvalidInputError, match=f"now version {next_digest}"):
            client.push(pool, state_dict, checkpoint=True, parent=parent)
    client.push(pool, save_checkpoint(), checkpoint=True, parent="production")


def test_a_digest_overrides_the_stale_config_of_a_resumed_run(admin, client, pool):
    digest, state_dict = admin.get_version(pool).set_digest, load_model("start").state_dict()
    push_other_delta(admin, pool)
    admin.pull(pool, "start")
    model = load_model("start")
    model.load_state_dict(state_dict)
    perturb_parameters(model).save_pretrained("step")
    for parent in digest, digest[:12]:
        client.push(pool, "step", checkpoint=True, parent=parent, slot="run")
    assert {entry.parent for entry in client.list_contributions(pool)} == {None, digest}


def test_a_checkpoint_of_the_empty_version_needs_no_parent(admin, client, pool):
    admin.create_pool("empty-source", "base", strategy="average")
    admin.pull("empty-source", "empty")
    push_other_delta(admin, "empty-source")
    admin.fork_pool("empty-source", "empty-fork")
    admin.push("empty-fork", save_checkpoint("empty"), checkpoint=True)


def test_an_adapter_of_a_resaved_merge_needs_no_parent(admin, client, pool):
    admin.push(pool, save_checkpoint("base"), checkpoint=True, wait="fleet")
    admin.pull(pool, "start")
    load_model("start").bfloat16().save_pretrained("resaved")
    config = peft.LoraConfig(r=2, target_modules=["q_proj"])
    client.push(pool, perturb_parameters(peft.get_peft_model(load_model("resaved"), config)))


@pytest.mark.parametrize("parent", [None, "start"])
def test_refuses_an_adapter_of_a_fine_tuned_version(parent, client, pool):
    config = peft.LoraConfig(r=2, target_modules=["q_proj"])
    model = peft.get_peft_model(load_model(str(save_checkpoint())), config)
    perturb_parameters(model).save_pretrained("adapter")
    with pytest.raises(mergemesh.InvalidInputError, match="trained on another base"):
        client.push(pool, "adapter", parent=parent)


def test_saved_modules_need_a_digest_after_a_second_pull(admin, client, pool):
    digest = admin.pin(pool, "first").set_digest
    config = peft.LoraConfig(r=2, target_modules=["q_proj"], modules_to_save=["lm_head"])
    model = peft.get_peft_model(load_model("start"), config)
    admin.retract(pool, admin.list_contributions(pool)[0].contribution_id, wait="fleet")
    admin.pull(pool, "start")
    perturb_parameters(model).save_pretrained("adapter")
    for parent in None, "start", "start/model.safetensors":
        with pytest.raises(mergemesh.InvalidInputError, match="no record of the version"):
            client.push(pool, "adapter", parent=parent)
    client.push(pool, "adapter", parent=digest)


def save_adapter(start, **options):
    config = peft.LoraConfig(r=2, target_modules=["q_proj"], **options)
    perturb_parameters(peft.get_peft_model(load_model(start), config)).save_pretrained("adapter")
    return "adapter"


def write_download_metadata(directory, digest):
    path = Path(directory, ".cache/huggingface/download/model.safetensors.metadata")
    path.parent.mkdir(parents=True)
    path.write_text(digest[:16].ljust(40, "0"))


@pytest.mark.parametrize("update", ["directory", "weights", "hub"])
def test_the_refusal_of_saved_modules_names_the_digest(update, admin, client, pool):
    digest = admin.get_version(pool).set_digest
    Path("start/config.json").write_text(Path("base/config.json").read_text())
    if update == "hub":
        write_download_metadata("start", digest)
    else:
        push_other_delta(admin, pool)
        output = "start" if update == "directory" else "start/model.safetensors"
        digest = admin.pull(pool, output).set_digest
    path = save_adapter("start", modules_to_save=["lm_head"])
    for parent in None, "start", "start/model.safetensors":
        with pytest.raises(mergemesh.InvalidInputError, match=f"pass --parent {digest}") as error:
            client.push(pool, path, parent=parent)
        assert "force" not in error.value.message
    client.push(pool, path, parent=digest)


@pytest.mark.parametrize(("start", "parent"), [*product(["base", "start"], [None, "start"])])
def test_refuses_an_adapter_of_a_merged_lora(start, parent, client, pool):
    model = peft.PeftModel.from_pretrained(load_model(start), save_adapter(start))
    model.merge_and_unload().save_pretrained("stage")
    with pytest.raises(mergemesh.InvalidInputError, match="trained on another base"):
        client.push(pool, save_adapter("stage"), parent=parent)


@pytest.mark.parametrize(
    "name", ["model.layers.7.self_attn.q_proj.weight", "lm_head.weight", "model.norm.weight"]
)
def test_refuses_an_adapter_of_a_model_with_one_trained_tensor(name, admin, pool):
    config = load_model("base").config
    config.num_hidden_layers = 8
    model = AutoModelForCausalLM.from_config(config)
    model.save_pretrained("deep")
    pool = admin.create_pool(f"{pool}-deep", "deep", strategy="average").pool
    # A conversion to BF16 would explain a smaller change of weights that are 1.
    model.get_parameter(name).data += 1e-2 if "norm" in name else 1e-6
    model.save_pretrained("stage")
    with pytest.raises(mergemesh.InvalidInputError, match=f"trained on another base.*{name}"):
        admin.push(pool, save_adapter("stage"))
    flags = ("--base=deep", "--strategy=average", "--output=offline.safetensors")
    assert name in run_command("merge", *flags, "adapter", expected_status=1)["error"]["message"]


@pytest.mark.parametrize("deviation", [0, 1e-4])
def test_an_adapter_of_a_model_with_another_head_needs_its_own(deviation, admin, pool):
    model = load_model("base")
    model.lm_head.weight.data.normal_(0, deviation)
    model.save_pretrained("new-head")
    pool = admin.create_pool(f"{pool}-head", "new-head", strategy="average").pool
    with pytest.raises(mergemesh.InvalidInputError, match=r"another base.*lm_head"):
        admin.push(pool, save_adapter("base"))
    admin.push(pool, save_adapter("base", modules_to_save=["lm_head"]))


def test_accepts_lora_that_names_the_base_with_any_parent(admin, client, pool):
    admin.push(pool, save_checkpoint("base"), checkpoint=True, wait="fleet")
    digest = admin.pull(pool, "start").set_digest
    client.push(pool, save_adapter("base"), parent=digest)
    with pytest.raises(mergemesh.InvalidInputError, match="trained on another base"):
        client.push(pool, save_adapter("base", modules_to_save=["lm_head"]), parent=digest)


def train_state_dict(path):
    tensors = load_file(path)
    return {name: value + torch.randn_like(value) * 1e-4 for name, value in tensors.items()}


@pytest.mark.parametrize("parent", ["start", "start/model.safetensors", "production"])
def test_a_state_dict_needs_a_declared_parent(parent, admin, client, pool):
    digest = admin.promote(pool, "production").set_digest
    tensors = train_state_dict("start/model.safetensors")
    for force in False, True:
        with pytest.raises(mergemesh.InvalidInputError, match=f"pass --parent {digest}"):
            client.push(pool, tensors, checkpoint=True, parent=parent, force=force)
    client.push(pool, tensors, checkpoint=True, parent=digest)


def test_a_pulled_copy_provides_a_declared_parent_that_is_gone(admin, client, pool):
    (entry,), digest = admin.list_contributions(pool), admin.get_version(pool).set_digest
    tensors, start = train_state_dict("start/model.safetensors"), load_model("start").state_dict()
    admin.retract(pool, entry.contribution_id, wait="fleet")
    client.push(pool, tensors, checkpoint=True, parent=f"start@{digest}", wait="fleet")
    base = load_file("base/model.safetensors")
    expected = {name: base[name] + (tensors[name] - start[name]) for name in base}
    torch.testing.assert_close(
        load_file(admin.pull(pool, "start").path), expected, rtol=0, atol=1e-6
    )
    with pytest.raises(mergemesh.InvalidInputError, match=f'and not "{digest}"'):
        client.push(pool, tensors, checkpoint=True, parent=f"start@{digest}")


def test_a_mark_contradicts_the_base_as_parent(admin, client, pool):
    digest = admin.get_version(pool).set_digest
    with pytest.raises(mergemesh.InvalidInputError, match=f"pass --parent {digest}"):
        client.push(pool, save_checkpoint(), checkpoint=True, parent="base")


@pytest.mark.parametrize("kind", ["pin", "channel", "directory"])
def test_refuses_base_as_parent_if_a_version_has_that_name(kind, admin, client, pool):
    path = save_checkpoint("base")
    if kind == "directory":
        shutil.copy("start/model.safetensors", "base")
    else:
        (admin.pin if kind == "pin" else admin.promote)(pool, "base")
    with pytest.raises(mergemesh.InvalidInputError, match=f"the {kind} of that name") as error:
        admin.push(pool, path, checkpoint=True, parent="base")
    base_digest = re.search(r"--parent (\w+) for the pool's base", error.value.message)[1]
    pushed = client.push(pool, path, checkpoint=True, parent=base_digest)
    assert client.push(pool, path, checkpoint=True).contribution_id == pushed.contribution_id


@pytest.mark.parametrize("is_saved", [False, True])
def test_lora_factors_replace_no_contribution_of_their_model(is_saved, admin, client, pool):
    client.push(pool, save_adapter("base"), slot="first", wait="fleet")
    digest = admin.pull(pool, "start").set_digest
    model = peft.PeftModel.from_pretrained(load_model("start"), save_adapter("start"))
    with pytest.raises(mergemesh.ConflictError, match="new slot"):
        client.push(pool, "adapter" if is_saved else model, slot="first")
    client.push(pool, save_adapter("start", lora_alpha=3), slot="second", wait="fleet")
    # A follower now pulls this run's own checkpoint, and the run's start is no longer available.
    (other,) = (it for it in admin.list_contributions(pool) if it.team != "math")
    admin.retract(pool, other.contribution_id, wait="fleet")
    admin.pull(pool, "start")
    pushed = client.push(pool, save_adapter("start", lora_alpha=5), slot="second", parent=digest)
    assert pushed.replaced is not None


def test_refuses_a_checkpoint_of_the_previous_base(admin, client, pool):
    pool = admin.create_pool(f"{pool}-next", "start", strategy="average").pool
    with pytest.raises(mergemesh.InvalidInputError, match="config lacks"):
        client.push(pool, save_checkpoint("base"), checkpoint=True)
    client.push(pool, "step", checkpoint=True, parent="base")
    # A version without contributions equals the previous base.
    admin.pull(admin.create_pool(f"{pool}-a", "base", strategy="task_arithmetic").pool, "empty")
    pool = admin.create_pool(f"{pool}-b", "empty", strategy="average").pool
    client.push(pool, "step", checkpoint=True)


@pytest.mark.parametrize("has_mark", [False, True])
def test_refuses_weights_of_the_previous_base(has_mark, admin, client, pool):
    config = load_model("base").config
    config.vocab_size = 512
    # The two cases share a fleet, so their pools need different bases.
    torch.manual_seed(has_mark)
    AutoModelForCausalLM.from_config(config).save_pretrained("large")
    first_pool = admin.create_pool(f"{pool}-a", "large", strategy="average").pool
    delta, second_pool = torch.randn(512, 16) * 1e-3, f"{pool}-b"
    # The node finds no version for the second base: it precedes the equal one, or differs from the
    # named one.
    if not has_mark:
        merged = load_model("large")
        merged.lm_head.weight.data += delta
        merged.save_pretrained("saved")
        admin.create_pool(second_pool, "saved", strategy="average")
    admin.push(first_pool, {"lm_head.weight": delta}, wait="fleet")
    digest = admin.pull(first_pool, "merged").set_digest
    admin.push(first_pool, {"model.norm.weight": torch.randn(16) * 1e-3}, wait="fleet")
    if has_mark:
        merged = load_model("merged")
        merged.model.norm.weight.data[0] += 1e-3
        merged.save_pretrained("saved")
        admin.create_pool(second_pool, "saved", strategy="average")
    assert admin.get_pool(second_pool).ancestors == []
    tensors = train_state_dict("large/model.safetensors")
    with pytest.raises(mergemesh.InvalidInputError, match=f"{digest} of pool {first_pool}"):
        client.push(second_pool, tensors, checkpoint=True)
    assert client.list_contributions(second_pool) == []
    client.push(second_pool, tensors, checkpoint=True, parent="base")
    # For `first_pool`, these weights continue the admin's run, and resemble a later pool's base.
    tensors = train_state_dict("merged/model.safetensors")
    for name in first_pool, second_pool:
        admin.push(name, tensors, checkpoint=True)


def test_a_pulled_parent_that_equals_the_base_is_the_base(admin, client, pool):
    digest, path = admin.get_version(pool).set_digest, save_checkpoint()
    pool = admin.create_pool(f"{pool}-next", "start", strategy="average").pool
    expected_id = client.push(pool, path, checkpoint=True, slot="run").contribution_id
    state_dict = load_model(path).state_dict()
    for tensors, parent in (path, "start"), *product([path, state_dict], [f"start@{digest}"]):
        pushed = client.push(pool, tensors, checkpoint=True, parent=parent, slot="run")
        assert pushed.contribution_id == expected_id
    with pytest.raises(mergemesh.InvalidInputError, match="no record of the version"):
        client.push(pool, state_dict, checkpoint=True, parent="start")


@pytest.mark.parametrize("name", ["config.json", "model.safetensors.index.json"])
def test_an_invalid_file_of_an_adapted_model_skips_no_comparison(name, client, pool):
    perturb_parameters(load_model("base")).save_pretrained("stage", max_shard_size="5KB")
    path = save_adapter("stage")
    Path("stage", name).write_text("{,}")
    with pytest.raises(mergemesh.InvalidInputError, match=name):
        client.push(pool, path)


def test_a_lockfile_notices_other_files_of_its_digest(admin, pool):
    admin.create_pool("relocked", "base", strategy="average")
    digest = admin.pull("relocked", "locked", lockfile="pool.lock").set_digest
    admin.delete_pool("relocked", purge=True)
    Path("base/generation_config.json").write_text('{"max_length": 7}')
    admin.create_pool("relocked", "base", strategy="average")
    with pytest.raises(mergemesh.MergemeshError, match=r"the pool: generation_config\.json"):
        admin.pull("relocked", "locked", lockfile="pool.lock")
    assert "max_length" not in Path("locked/generation_config.json").read_text()
    assert admin.pull("relocked", "a.safetensors", lockfile="pool.lock").set_digest == digest
    # The lockfile of an earlier release lists no files.
    values = json.loads(Path("pool.lock").read_text())
    del values["files"]
    Path("earlier.lock").write_text(json.dumps(values))
    admin.pull("relocked", "locked", lockfile="earlier.lock")
    for version in digest, None:
        admin.pull("relocked", "locked", lockfile="pool.lock", version=version)


def test_accepts_lora_of_a_gone_download_unless_it_is_modified(admin, client, pool):
    result = admin.push(pool, save_checkpoint("base"), checkpoint=True, wait="fleet")
    pulled, model = admin.pull(pool, "start"), load_model("base")
    model.load_state_dict(load_file(pulled.path))
    model.save_pretrained("download")
    write_download_metadata("download", pulled.set_digest)
    admin.retract(pool, result.contribution_id, wait="fleet")
    client.push(pool, save_adapter("download"))
    perturb_parameters(model).save_pretrained("download")
    with pytest.raises(mergemesh.InvalidInputError, match="trained on another base"):
        client.push(pool, save_adapter("download"))


@pytest.mark.parametrize("strategy", ["task_arithmetic", "average"])
def test_refuses_restored_weights_under_the_mark_of_the_next_round(strategy, admin, client, pool):
    config, pool = load_model("base").config, f"restored-{strategy}"
    config.vocab_size = 1024
    AutoModelForCausalLM.from_config(config).save_pretrained("large")
    admin.create_pool(pool, "large", strategy=strategy)
    admin.push(pool, {"lm_head.weight": torch.randn(1024, 16) * 1e-3}, wait="fleet")

    def push_checkpoint(pool, start, weight, deviation, slot="run", **options):
        model = load_model(start)
        model.lm_head.weight.data = weight + torch.randn(1024, 16) * deviation
        model.save_pretrained("step")
        client.push(pool, "step", checkpoint=True, slot=slot, wait="fleet", **options)
        return model.lm_head.weight.data

    folded = push_checkpoint(pool, "large", load_model("large").lm_head.weight, 3e-3, parent="base")
    admin.fork_pool(pool, f"{pool}-2", fold=True, wait="fleet")
    admin.pull(f"{pool}-2", "next")
    cases = [(None, False), ("next", False), ("next", True)]
    for (parent, force), slot in product(cases, ["run", "second", None]):
        with pytest.raises(mergemesh.InvalidInputError, match="would cancel that version's"):
            push_checkpoint(f"{pool}-2", "next", folded, 2e-4, slot, parent=parent, force=force)
    for parent in None, "next":
        push_checkpoint(f"{pool}-2", "next", load_model("next").lm_head.weight, 3e-3, parent=parent)

    # The job may also pull a version of the next round that has a contribution.
    admin.fork_pool(pool, f"{pool}-3", fold=True, wait="fleet")
    admin.push(f"{pool}-3", {"lm_head.weight": torch.randn(1024, 16) * 1e-3}, wait="fleet")
    admin.pull(f"{pool}-3", "next")
    with pytest.raises(mergemesh.InvalidInputError, match="would cancel that version's"):
        push_checkpoint(f"{pool}-3", "next", folded, 2e-4, parent="next")
    push_checkpoint(f"{pool}-3", "next", load_model("next").lm_head.weight, 3e-3, parent="next")


@pytest.mark.parametrize("is_purged", [False, True])
def test_refuses_restored_weights_of_a_deleted_round(is_purged, admin, client, pool):
    config, pool = load_model("base").config, f"deleted-round-{int(is_purged)}"
    config.vocab_size = 1024
    torch.manual_seed(900 + is_purged)
    AutoModelForCausalLM.from_config(config).save_pretrained("large")
    admin.create_pool(pool, "large", strategy="average")
    admin.push(pool, {"lm_head.weight": torch.randn(1024, 16) * 1e-3}, wait="fleet")
    perturb_parameters(load_model("large"), 1e-3).save_pretrained("folded")
    client.push(pool, "folded", checkpoint=True, slot="run", parent="base", wait="fleet")
    next_pool = admin.fork_pool(pool, f"{pool}-2", fold=True, wait="fleet").pool
    admin.delete_pool(pool, purge=is_purged)
    wait_until(lambda: client.get_pool(next_pool).ancestors[0].deleted, bool)
    admin.pull(next_pool, "next")

    def push_checkpoint(start, **options):
        model = load_model("next")
        model.load_state_dict(load_model(start).state_dict())
        perturb_parameters(model, 1e-4).save_pretrained("step")
        client.push(next_pool, "step", checkpoint=True, slot="run", wait="fleet", **options)

    cause = "folded delta is deleted" if is_purged else "would cancel that version's"
    for parent in None, "next":
        with pytest.raises(mergemesh.InvalidInputError, match=cause):
            push_checkpoint("folded", parent=parent)
    # After a purge, only the slot's first checkpoint needs the declaration.
    push_checkpoint("next", parent="base" if is_purged else None)
    push_checkpoint("next")


@pytest.mark.parametrize("is_folded_merged", [False, True])
def test_refuses_a_restored_adapter_in_any_form_and_slot(is_folded_merged, admin, client, pool):
    config = load_model("base").config
    config.hidden_size, config.head_dim = 128, 64
    AutoModelForCausalLM.from_config(config).save_pretrained("large")
    pool = admin.create_pool(f"any-form-{int(is_folded_merged)}", "large", strategy="average").pool

    def create_adapter():
        config = peft.LoraConfig(target_modules=["q_proj"])
        return perturb_parameters(peft.get_peft_model(load_model("next"), config))

    def push_adapter(model, slot, is_merged):
        if is_merged:
            model.merge_and_unload().save_pretrained("merged")
        client.push(
            pool, "merged" if is_merged else model, checkpoint=is_merged, slot=slot, wait="fleet"
        )

    admin.pull(pool, "next")
    model = create_adapter()
    model.save_pretrained("folded")
    push_adapter(model, "run", is_folded_merged)
    pool = admin.fork_pool(pool, f"{pool}-2", fold=True, wait="fleet").pool
    admin.pull(pool, "next")
    for slot, is_merged in product(["run", "second"], [False, True]):
        model = peft.PeftModel.from_pretrained(load_model("next"), "folded", is_trainable=True)
        with pytest.raises(mergemesh.InvalidInputError, match="after an earlier training"):
            push_adapter(perturb_parameters(model, 1e-3), slot, is_merged)
        push_adapter(create_adapter(), slot, is_merged)
    push_adapter(perturb_parameters(create_adapter(), 1), "diverged", is_merged=False)


def test_accepts_a_full_fine_tune_that_repeats_its_folded_update(admin, client, pool):
    config = load_model("base").config
    config.vocab_size = 1024
    AutoModelForCausalLM.from_config(config).save_pretrained("large")
    pool = admin.create_pool("repeated-update", "large", strategy="average").pool
    for index in range(2):
        model = load_model(admin.pull(pool, "next").path.parent)
        torch.manual_seed(0)
        perturb_parameters(model).save_pretrained("step")
        client.push(pool, "step", checkpoint=True, slot="run", wait="fleet")
        pool = admin.fork_pool(pool, f"{pool}-{index}", fold=True, wait="fleet").pool


def create_large_pool(admin, name, dtype=torch.float32):
    """The matrices of its base have 128 rows, which suffice to tell the rank of a delta."""
    config = load_model("base").config
    config.hidden_size, config.head_dim, config.vocab_size = 128, 64, 128
    AutoModelForCausalLM.from_config(config).to(dtype).save_pretrained("large")
    return admin.create_pool(name, "large", strategy="average").pool


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_accepts_a_partial_fine_tune_that_repeats_its_folded_update(dtype, admin, client, pool):
    pool = create_large_pool(admin, f"partial-update-{dtype.itemsize}", dtype)
    update = 1e-3 * torch.randn(128, 128)
    for index in range(2):
        model = load_model(admin.pull(pool, "next").path.parent)
        model.lm_head.weight.data += update
        model.save_pretrained("step")
        client.push(pool, "step", checkpoint=True, slot="run", wait="fleet")
        pool = admin.fork_pool(pool, f"{pool}-{index}", fold=True, wait="fleet").pool


@pytest.mark.parametrize(
    ("dtype", "options"),
    [
        (torch.bfloat16, {}),
        (torch.float16, {}),
        (torch.float32, {"modules_to_save": ["down_proj"]}),
        (torch.float32, {"use_dora": True}),
        (torch.bfloat16, {"use_dora": True}),
        pytest.param(
            torch.float32,
            {"r": 64},
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="the rank is too high to detect"
            ),
        ),
    ],
)
def test_refuses_a_restored_adapter_that_is_merged(dtype, options, admin, client, pool):
    pool = create_large_pool(admin, f"{pool}-large", dtype)
    config = peft.LoraConfig(target_modules=["q_proj"], **options)
    model = perturb_parameters(peft.get_peft_model(load_model("large"), config))
    model.save_pretrained("folded")
    model.merge_and_unload().save_pretrained("merged")
    client.push(pool, "merged", checkpoint=True, slot="run", wait="fleet")
    pool = admin.fork_pool(pool, f"{pool}-2", fold=True, wait="fleet").pool
    admin.pull(pool, "next")
    model = peft.PeftModel.from_pretrained(load_model("next"), "folded", is_trainable=True)
    perturb_parameters(model, 1e-3).merge_and_unload().save_pretrained("merged")
    with pytest.raises(mergemesh.InvalidInputError, match="after an earlier training"):
        client.push(pool, "merged", checkpoint=True, slot="run")


def create_classifier_pool(admin, name, dtype=torch.float32, label_count=32):
    """Its `pre_classifier` has the shape of the attention's matrices."""
    config = DistilBertConfig(
        vocab_size=64, dim=128, hidden_dim=128, n_layers=2, n_heads=2, num_labels=label_count
    )
    DistilBertForSequenceClassification(config).to(dtype).save_pretrained("classifier")
    return admin.create_pool(name, "classifier", strategy="average").pool


def pull_classifier(admin, pool, dtype):
    directory = admin.pull(pool, "next").path.parent
    return DistilBertForSequenceClassification.from_pretrained(directory, dtype=dtype)


@pytest.mark.parametrize(
    ("pattern", "dtype"),
    [
        ("^classifier", torch.float32),
        ("^classifier|bias", torch.float32),
        ("classifier|_lin", torch.float32),
        ("classifier|_lin", torch.bfloat16),
    ],
    ids=["head", "biases", "attention", "bf16"],
)
def test_accepts_a_classifier_that_repeats_its_folded_update(pattern, dtype, admin, client, pool):
    """In BF16, each step's update is below the rounding step of most weights."""
    pool = create_classifier_pool(admin, f"{pool}-1")
    for index in range(2):
        model = pull_classifier(admin, pool, dtype)
        torch.manual_seed(0)
        for name, parameter in model.named_parameters():
            if re.search(pattern, name):
                update = 1e-5 * torch.randn_like(parameter).sign()
                for _ in range(4):
                    parameter.data += update
        model.save_pretrained("step")
        client.push(pool, "step", checkpoint=True, slot="run", wait="fleet")
        pool = admin.fork_pool(pool, f"{pool}-{index}", fold=True, wait="fleet").pool


def test_accepts_a_head_whose_data_lacks_most_labels(admin, client, pool):
    pool = create_classifier_pool(admin, f"{pool}-1", label_count=100)
    update = 1e-3 * torch.randn(10, 128)[torch.arange(100).clamp(max=9)]
    for index in range(2):
        model = pull_classifier(admin, pool, torch.float32)
        model.classifier.weight.data += update
        model.save_pretrained("step")
        client.push(pool, "step", checkpoint=True, slot="run", wait="fleet")
        pool = admin.fork_pool(pool, f"{pool}-{index}", fold=True, wait="fleet").pool


@pytest.mark.xfail(
    strict=True, raises=mergemesh.InvalidInputError, reason="the rounding error hides the rank"
)
def test_accepts_a_repeated_update_within_one_rounding_step(admin, client, pool):
    pool, update = create_classifier_pool(admin, f"{pool}-1"), 5e-5 * torch.randn(128, 128)
    for index in range(2):
        model = pull_classifier(admin, pool, torch.bfloat16)
        model.pre_classifier.weight.data += update
        model.save_pretrained("step")
        client.push(pool, "step", checkpoint=True, slot="run", wait="fleet")
        pool = admin.fork_pool(pool, f"{pool}-{index}", fold=True, wait="fleet").pool


def create_undetected_case(name, options, reason, dtype=torch.float32):
    mark = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)
    return pytest.param(torch.float32, dtype, options, marks=mark, id=name)


@pytest.mark.parametrize(
    ("base_dtype", "dtype", "options"),
    [
        pytest.param(torch.float32, torch.float32, {"task_type": "SEQ_CLS"}, id="saved-head"),
        pytest.param(torch.float32, torch.bfloat16, {}, id="f32-as-bf16"),
        pytest.param(torch.float32, torch.float16, {"use_dora": True}, id="f32-as-f16"),
        pytest.param(torch.float16, torch.bfloat16, {}, id="f16-as-bf16"),
        create_undetected_case(
            "saved-layer", {"modules_to_save": ["lin2"]}, "one matrix of each shape is read"
        ),
        create_undetected_case(
            "only-head", {"target_modules": ["classifier"]}, "it resembles a linear probe"
        ),
        create_undetected_case(
            "tiny-update", {"lora_alpha": 0.5}, "it resembles a training in BF16", torch.bfloat16
        ),
    ],
)
def test_refuses_a_classifier_with_a_restored_adapter(
    base_dtype, dtype, options, admin, client, pool
):
    pool = create_classifier_pool(admin, f"{pool}-1", base_dtype)
    config = peft.LoraConfig(**{"target_modules": ["q_lin", "v_lin"], **options})
    # After a larger update, the conversion cannot tell that the base was rounded.
    scale = 1e-3 if dtype == torch.bfloat16 else 1e-4

    def create_adapter():
        model = peft.get_peft_model(pull_classifier(admin, pool, dtype), config)
        return perturb_parameters(model, scale)

    model = create_adapter()
    model.save_pretrained("folded")
    model.merge_and_unload().save_pretrained("merged")
    client.push(pool, "merged", checkpoint=True, slot="run", wait="fleet")
    pool = admin.fork_pool(pool, f"{pool}-2", fold=True, wait="fleet").pool
    model = pull_classifier(admin, pool, dtype)
    model = peft.PeftModel.from_pretrained(model, "folded", is_trainable=True)
    perturb_parameters(model, scale / 5).merge_and_unload().save_pretrained("merged")
    with pytest.raises(mergemesh.InvalidInputError, match="after an earlier training"):
        client.push(pool, "merged", checkpoint=True, slot="run")
    create_adapter().merge_and_unload().save_pretrained("merged")
    client.push(pool, "merged", checkpoint=True, slot="run")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only 4 are sampled")
def test_refuses_an_adapter_that_is_restored_from_five_rounds_ago(admin, client, pool):
    config = load_model("base").config
    config.hidden_size, config.head_dim = 128, 64
    AutoModelForCausalLM.from_config(config).save_pretrained("large")
    pool = admin.create_pool("five-rounds", "large", strategy="average").pool
    for index in range(5):
        admin.pull(pool, "next")
        model = peft.get_peft_model(load_model("next"), peft.LoraConfig(target_modules=["q_proj"]))
        perturb_parameters(model).save_pretrained(f"adapter-{index}")
        client.push(pool, model, slot="run", wait="fleet")
        pool = admin.fork_pool(pool, f"five-rounds-{index}", fold=True, wait="fleet").pool
    admin.pull(pool, "next")
    model = peft.PeftModel.from_pretrained(load_model("next"), "adapter-0", is_trainable=True)
    with pytest.raises(mergemesh.InvalidInputError):
        client.push(pool, perturb_parameters(model, 1e-3), slot="run")


def test_refuses_reloaded_factors_under_the_mark_of_the_next_round(admin, client, pool):
    config = load_model("base").config
    config.hidden_size, config.head_dim = 128, 64
    AutoModelForCausalLM.from_config(config).save_pretrained("large")
    pool = admin.create_pool("reloaded-factors", "large", strategy="average").pool

    def create_adapter():
        admin.pull(pool, "next")
        model = peft.get_peft_model(load_model("next"), peft.LoraConfig(target_modules=["q_proj"]))
        return perturb_parameters(model)

    model = create_adapter()
    model.save_pretrained("folded")
    client.push(pool, model, slot="run", wait="fleet")
    pool = admin.fork_pool(pool, f"{pool}-2", fold=True, wait="fleet").pool
    new_model = create_adapter()
    model = peft.PeftModel.from_pretrained(load_model("next"), "folded", is_trainable=True)
    perturb_parameters(model)
    for parent in None, "next":
        with pytest.raises(mergemesh.InvalidInputError, match="after an earlier training"):
            client.push(pool, model, slot="run", parent=parent)
        client.push(pool, new_model, slot="run", parent=parent, wait="fleet")
    client.push(pool, model, slot="run", parent="base")


@pytest.mark.parametrize("case", ["earlier-checkpoint", "earlier-round", "purged-round"])
def test_refuses_restored_factors_that_differ_from_the_last_folded_payload(
    case, admin, client, pool
):
    config = load_model("base").config
    config.hidden_size, config.head_dim = 128, 64
    AutoModelForCausalLM.from_config(config).save_pretrained("large")
    pool = first_pool = admin.create_pool(case, "large", strategy="average").pool
    # A purge keeps a payload that the pool of another case has too.
    torch.manual_seed(sum(case.encode()))

    def create_adapter():
        admin.pull(pool, "next")
        model = peft.get_peft_model(load_model("next"), peft.LoraConfig(target_modules=["q_proj"]))
        return perturb_parameters(model)

    def fold_adapter(model):
        client.push(pool, model, slot="run", wait="fleet")
        return admin.fork_pool(pool, f"{pool}n", fold=True, wait="fleet").pool

    model = create_adapter()
    model.save_pretrained("restored")
    if case == "earlier-checkpoint":
        for name, parameter in model.named_parameters():
            if "lora_B" in name:
                parameter.data *= 2
    pool = fold_adapter(model)
    if case == "earlier-round":
        pool = fold_adapter(create_adapter())
    new_model, cause = create_adapter(), "resembles its slot's folded delta"
    client.push(pool, new_model, slot="run", wait="fleet")
    model = peft.PeftModel.from_pretrained(load_model("next"), "restored", is_trainable=True)
    perturb_parameters(model, 1e-3)

    def get_refusal():
        with pytest.raises(mergemesh.InvalidInputError, match="pass --parent base") as error:
            client.push(pool, model, slot="run")
        return str(error.value)

    if case == "purged-round":
        admin.delete_pool(first_pool, purge=True)
        cause = "whose round was deleted or purged"
    wait_until(get_refusal, lambda message: cause in message)
    client.push(pool, perturb_parameters(new_model), slot="run", parent="base")


def test_a_stale_mark_does_not_skip_the_sample(admin, client, pool):
    config = load_model("base").config
    config.vocab_size = 1024
    AutoModelForCausalLM.from_config(config).save_pretrained("large")
    pool = admin.create_pool("stale-mark", "large", strategy="ties", density=0.5).pool
    admin.pull(pool, "empty")
    for _ in range(2):
        admin.push(pool, {"lm_head.weight": torch.randn(1024, 16) * 1e-3}, wait="fleet")
    model = load_model("empty")
    model.load_state_dict(load_file(client.pull(pool, "merged").path))
    model.save_pretrained("step")
    with pytest.raises(mergemesh.InvalidInputError, match="may have been trained from version"):
        client.push(pool, "step", checkpoint=True)


@pytest.mark.parametrize("is_snapshot", [False, True])
def test_a_hub_commit_identifies_the_base_of_an_adapter(is_snapshot, admin, client, pool):
    admin.push(pool, save_checkpoint("base"), checkpoint=True, wait="fleet")
    pulled, model = admin.pull(pool, "start"), load_model("base")
    commit = pulled.set_digest[:16].ljust(40, "0")
    directory = f"snapshots/{commit}" if is_snapshot else "download"
    model.load_state_dict(load_file(pulled.path))
    model.save_pretrained(directory)
    if not is_snapshot:
        path = Path(directory, ".cache/huggingface/download/model.safetensors.metadata")
        path.parent.mkdir(parents=True)
        path.write_text(f"{commit}\n")
    config = peft.LoraConfig(r=2, target_modules=["q_proj"])
    client.push(pool, perturb_parameters(peft.get_peft_model(load_model(directory), config)))


def test_refuses_the_parent_of_another_pool(admin, client, pool):
    admin.create_pool("other-recipe", "base", strategy="task_arithmetic")
    push_other_delta(admin, "other-recipe")
    admin.pull("other-recipe", "other")
    state_dict = perturb_parameters(load_model("start")).state_dict()
    with pytest.raises(mergemesh.InvalidInputError, match="this pool does not know"):
        client.push(pool, state_dict, checkpoint=True, parent="other")
    client.push(pool, save_checkpoint("other"), checkpoint=True, parent="other")


def test_a_pulled_model_can_be_the_base_of_a_pool(admin, client, pool):
    admin.create_pool("rebased", "start", strategy="average")
    client.push("rebased", save_checkpoint(), checkpoint=True, wait="fleet")
    digest = admin.pull("rebased", "start").set_digest
    with pytest.raises(mergemesh.InvalidInputError, match=f"trained from version {digest}"):
        admin.push("rebased", save_checkpoint(), checkpoint=True)


def test_the_config_names_the_version_of_the_weights_beside_it(admin, pool):
    base_config = json.loads(Path("base/config.json").read_text())
    for output in "start/model.safetensors", "start", "start":
        push_other_delta(admin, pool)
        Path("start/.mergemesh-files.json").unlink(missing_ok=True)
        expected = base_config | {"_mergemesh_version": admin.pull(pool, output).set_digest}
        assert json.loads(Path("start/config.json").read_text()) == expected


@pytest.mark.parametrize("has_config", [True, False])
def test_the_offline_merge_reproduces_a_second_round(has_config, admin, client, pool):
    (entry,) = admin.list_contributions(pool)
    digest = admin.pin(pool, "first-round").set_digest
    admin.retract(pool, entry.contribution_id)
    path = save_checkpoint()
    if not has_config:
        (path / "config.json").unlink()
    client.push(pool, path, checkpoint=True, parent="start" if has_config else digest, wait="fleet")
    expected = admin.pull(pool, "merged", lockfile="pool.lock").path.read_bytes()
    flags = ("--base=base", "--lockfile=pool.lock", "--checkpoint", "--output=offline.safetensors")
    result = run_command("merge", *flags, "--parent=merged", "--parent=start", path)
    assert result["skipped_deltas"] == []
    assert Path("offline.safetensors").read_bytes() == expected


def test_a_node_refuses_a_delta_that_contains_a_downloaded_version(admin, client, tmp_path):
    torch.manual_seed(0)
    base = torch.randn(128, 128)
    admin.create_pool("trimmed-parent", {"weight": base}, strategy="ties", density=0.5)
    updates = [torch.randn_like(base) * 0.01 for _ in range(3)]
    for update in updates[:2]:
        admin.push("trimmed-parent", {"weight": update}, wait="fleet")
    pulled = client.pull("trimmed-parent", tmp_path / "model.safetensors")
    merged = load_file(pulled.path)["weight"] - base

    # The node samples a download in the background.
    def push_continuation():
        delta = {"weight": merged + torch.randn_like(base) * 0.01}
        try:
            client.push("trimmed-parent", delta)
        except mergemesh.InvalidInputError as error:
            return error.message
        return ""

    assert f"contains version {pulled.set_digest}" in wait_until(push_continuation, bool)
    client.push("trimmed-parent", {"weight": 3 * updates[0] + updates[2]})
    client.push("trimmed-parent", {"weight": merged + updates[2]}, force=True)


def create_flat_pool(admin, pool, strategy, dtype=torch.float32):
    """Return the base, and the ids of two contributions with a deviation of 0.01."""
    torch.manual_seed(0)
    base = torch.randn(256, 256).to(dtype)
    admin.create_pool(pool, {"weight": base}, strategy=strategy)
    deltas = [{"weight": torch.randn(256, 256) * 0.01} for _ in range(2)]
    return base, [admin.push(pool, it, wait="fleet").contribution_id for it in deltas]


def push_trained(client, pool, start, deviation=0.03, **options):
    weight = (start + torch.randn(256, 256) * deviation).to(start.dtype)
    client.push(pool, {"weight": weight}, checkpoint=True, wait="fleet", **options)
    return weight


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_refuses_a_long_continuation_of_a_download_from_any_node(dtype, admin, client, tmp_path):
    pool = f"long-run-{dtype.itemsize}"
    base, _ = create_flat_pool(admin, pool, "average", dtype)
    merged = load_file(admin.pull(pool, tmp_path / "model.safetensors").path)["weight"]
    for _ in range(2):
        for deviation in 0.03, 0.3:
            with pytest.raises(mergemesh.InvalidInputError, match="may have been trained from"):
                push_trained(client, pool, merged, deviation)
        # The node of `client` now serves another version, and has not sampled the downloaded one.
        admin.push(pool, {"weight": torch.randn(256, 256) * 0.01}, wait="fleet")
    push_trained(client, pool, base)


@pytest.mark.parametrize(
    "recipe", [{"strategy": "average"}, {"strategy": "dare_linear", "density": 0.2}]
)
def test_refuses_a_continuation_of_a_version_with_other_noise(recipe, admin, client, tmp_path):
    pool = f"other-noise-{recipe['strategy']}"
    torch.manual_seed(0)
    base = torch.randn(256, 256).bfloat16()
    admin.create_pool(pool, {"weight": base}, **recipe)
    for index in range(4):
        if index == 3:
            merged = load_file(admin.pull(pool, tmp_path / "model.safetensors").path)["weight"]
        admin.push(pool, {"weight": torch.randn(256, 256) * 0.002}, wait="fleet")
    with pytest.raises(mergemesh.InvalidInputError, match="may have been trained from"):
        push_trained(client, pool, merged, 0.004)
    push_trained(client, pool, base, 0.004)


def test_a_new_run_needs_a_parent_after_a_retraction(admin, client, tmp_path):
    pool = "unsampled-retraction"
    base, ids = create_flat_pool(admin, pool, "average")
    checkpoint = push_trained(client, pool, base, slot="run")
    single = push_trained(client, pool, base)
    merged = load_file(admin.pull(pool, tmp_path / "model.safetensors").path)["weight"]
    for contribution_id in ids:
        admin.retract(pool, contribution_id, wait="fleet")
    for options in {}, {"slot": "new"}:
        with pytest.raises(mergemesh.InvalidInputError, match="with a retracted contribution"):
            push_trained(client, pool, merged, **options)
    assert client.push(pool, {"weight": single}, checkpoint=True).duplicate
    push_trained(client, pool, checkpoint, slot="run")
    checkpoint = push_trained(client, pool, base, slot="new", parent="base")
    push_trained(client, pool, checkpoint, slot="new")


@pytest.mark.parametrize("own_count", [0, 1])
def test_a_new_run_needs_a_parent_beside_a_change_of_unsampled_rows(
    own_count, admin, client, tmp_path
):
    pool, base, delta = f"unsampled-rows-{own_count}", torch.randn(256, 256), torch.zeros(256, 256)
    admin.create_pool(pool, {"weight": base}, strategy="task_arithmetic")
    for _ in range(own_count):
        push_trained(client, pool, base, slot="first")
    delta[-8:] = torch.randn(8, 256) * 0.01
    admin.push(pool, {"weight": delta}, wait="fleet")
    merged = load_file(admin.pull(pool, tmp_path / "model.safetensors").path)["weight"]
    with pytest.raises(mergemesh.InvalidInputError, match="change is outside the sample"):
        push_trained(client, pool, merged)
    checkpoint = push_trained(client, pool, base, slot="run", parent="base")
    push_trained(client, pool, checkpoint, slot="run")


@pytest.mark.parametrize("deactivated_count", [1, 2])
@pytest.mark.parametrize("strategy", ["average", "task_arithmetic"])
def test_refuses_a_continuation_of_a_deactivated_download_from_another_node(
    strategy, deactivated_count, admin, client, tmp_path
):
    pool = f"deactivation-{strategy}-{deactivated_count}"
    base, ids = create_flat_pool(admin, pool, strategy)
    merged = load_file(admin.pull(pool, tmp_path / "model.safetensors").path)["weight"]
    for contribution_id in ids[:deactivated_count]:
        admin.deactivate(pool, contribution_id, wait="fleet")
    with pytest.raises(mergemesh.InvalidInputError):
        push_trained(client, pool, merged)
    push_trained(client, pool, base)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the node has no sample")
def test_refuses_a_continuation_of_a_small_part_of_the_served_sum(admin, client, tmp_path):
    pool = "unsampled-part"
    create_flat_pool(admin, pool, "task_arithmetic")
    merged = load_file(admin.pull(pool, tmp_path / "model.safetensors").path)["weight"]
    admin.push(pool, {"weight": torch.randn(256, 256) * 0.05}, wait="fleet")
    with pytest.raises(mergemesh.InvalidInputError):
        push_trained(client, pool, merged)


def test_accepts_the_next_checkpoint_after_a_retraction(
    cluster, admin, client, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    torch.manual_seed(0)
    pool = "retracted-run"
    base = {name: torch.randn(256, 256) * 0.02 for name in ("own", "shared", "other")}
    save_file(base, "base.safetensors")
    admin.create_pool(pool, "base.safetensors", strategy="ties", density=0.5)
    for name in "shared", "other":
        admin.push(pool, {name: torch.randn(256, 256) * 4e-4}, wait="fleet")
    drift = {name: torch.randn(256, 256) * 4e-4 for name in ("own", "shared")}

    def push_checkpoint(step):
        checkpoint = base | {name: base[name] + drift[name] * step for name in drift}
        return client.push(pool, checkpoint, checkpoint=True, slot="run", wait="fleet")

    node = cluster.nodes[1]
    retracted = push_checkpoint(20)
    reader = create_client(node)
    set_digest = reader.pull(pool, "downloaded.safetensors").set_digest
    merged = load_file("downloaded.safetensors")
    continued = {name: it + torch.randn(256, 256) * 4e-4 for name, it in merged.items()}
    start, length = (256 * 256 - 16384) // 2, 16384
    tensors = [
        {
            "name": name,
            "start": start,
            "values": (it - base[name]).flatten()[start:][:length].tolist(),
        }
        for name, it in continued.items()
    ]

    def find_parent():
        return node.http.post(f"/v1/pools/{pool}/parent", json={"tensors": tensors}).json()[
            "parent"
        ]

    # Once another version is served, this answer needs the download's samples to be complete.
    admin.push(pool, {"other": torch.randn(256, 256) * 0.1}, force=True, wait="fleet")
    wait_until(find_parent, lambda parent: parent == set_digest)
    client.retract(pool, retracted.contribution_id, wait="fleet")
    wait_until(
        lambda: node.http.head(f"/v1/payloads/{retracted.payload_hash}"),
        lambda response: response.status_code == 404,
    )
    with pytest.raises(mergemesh.InvalidInputError, match="may have been trained from version"):
        client.push(pool, continued, checkpoint=True, slot="run")
    push_checkpoint(23)


def test_a_pool_created_from_a_pull_accepts_inputs_with_that_mark(admin, client, pool):
    second = admin.create_pool(f"{pool}-2", "start", strategy="average").pool
    path = save_checkpoint()
    first_id = client.push(second, path, checkpoint=True, slot="run").contribution_id
    assert client.push(second, path, checkpoint=True, parent="start").contribution_id == first_id
    adapter = peft.get_peft_model(load_model("start"), peft.LoraConfig(target_modules=["q_proj"]))
    client.push(second, perturb_parameters(adapter), slot="adapter", wait="fleet")

    # The next round has the same config, so there the mark is that of an earlier base.
    third = admin.fork_pool(second, f"{pool}-3", fold=True, wait="fleet").pool
    with pytest.raises(mergemesh.InvalidInputError, match="may cancel"):
        client.push(third, save_checkpoint(), checkpoint=True)


def test_an_equal_sample_is_a_duplicate_only_with_an_equal_payload(admin, client):
    torch.manual_seed(0)
    base = {"weight": torch.randn(256, 256), "bias": torch.randn(256)}
    name = admin.create_pool("equal-sample", base, strategy="average").pool
    state = {key: it + torch.randn_like(it) * 0.01 for key, it in base.items()}
    first_id = admin.push(name, state, checkpoint=True, wait="fleet").contribution_id
    # The sample omits small tensors.
    continuation = state | {"bias": state["bias"] + 0.01}
    with pytest.raises(mergemesh.InvalidInputError, match="may have been trained from version"):
        client.push(name, continuation, checkpoint=True)
    assert client.push(name, state, checkpoint=True).contribution_id == first_id


def test_a_search_for_a_version_waits_for_the_rate_limit(cluster, pool):
    # A node starts 30 fleet-wide queries at once for one account, and then 10 a second.
    for index in range(45):
        query = {"version": f"{index:064x}"}
        response = cluster.nodes[0].http.get(f"/v1/pools/{pool}/manifest", params=query)
        assert response.json()["error"]["code"] == "version_not_found"


def test_a_change_of_another_tensor_excludes_a_version(admin, client):
    base = {name: torch.randn(256, 256) for name in ("first", "second")}
    pool = admin.create_pool("other-tensor", base, strategy="task_arithmetic").pool
    admin.push(pool, {"second": torch.randn(256, 256) * 0.01}, wait="fleet")
    for _ in range(2):
        base["first"] = base["first"] + torch.randn(256, 256) * 0.01
        client.push(pool, base, checkpoint=True, wait="fleet")


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_a_fork_refuses_a_base_that_is_a_recipe_variant(dtype, admin, tmp_path):
    pool = f"variant-base-{dtype.itemsize}"
    base, _ = create_flat_pool(admin, pool, "task_arithmetic", dtype)
    recipes = [{"lambda": 0.9}, {"lambda": 0.3}, {"strategy": "ties", "density": 0.2}]
    for index, recipe in enumerate(recipes):
        path = admin.pull(pool, tmp_path / f"{index}.safetensors", recipe=recipe).path
        base_pool = admin.create_pool(f"{pool}-{index}", path, strategy="average").pool
        for options in {"base": path}, {"base_pool": base_pool}:
            with pytest.raises(mergemesh.ConflictError, match="which the fork would add again"):
                admin.fork_pool(pool, f"{pool}-fork", **options)
    # A long fine-tune of the variant equals a later release that has learned the same.
    release = load_file(tmp_path / "0.safetensors")["weight"] + torch.randn(256, 256) * 0.1
    path = tmp_path / "release.safetensors"
    save_file({"weight": release.to(base.dtype)}, path)
    with pytest.raises(mergemesh.ConflictError, match="pass --independent-base"):
        admin.fork_pool(pool, f"{pool}-fork", base=path)
    admin.fork_pool(pool, f"{pool}-fork", base=path, independent_base=True)
    # A release that has learned half as much needs no declaration.
    release = (release + base) / 2
    save_file({"weight": release.to(base.dtype)}, path)
    admin.fork_pool(pool, f"{pool}-fork-2", base=path)


def test_a_fork_refuses_a_variant_whose_rounding_exceeds_its_deltas(admin, tmp_path):
    base = {"weight": torch.randn(256, 256).bfloat16()}
    pool = admin.create_pool("rounded-variant", base, strategy="average").pool
    for _ in range(2):
        admin.push(pool, {"weight": torch.randn(256, 256) * 2e-4}, wait="fleet")
    for scale in 0.9, 0.5:
        path = admin.pull(pool, tmp_path / "model.safetensors", recipe={"lambda": scale}).path
        base_pool = admin.create_pool(f"{pool}-{scale * 10:.0f}", path, strategy="average").pool
        for options in {"base": path}, {"base_pool": base_pool}:
            with pytest.raises(mergemesh.ConflictError, match="which the fork would add again"):
                admin.fork_pool(pool, f"{pool}-fork", **options)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the slope is not significant")
def test_a_fork_refuses_a_fine_tune_with_a_hundred_times_its_deltas(admin, tmp_path):
    pool, path = "large-fine-tune", tmp_path / "model.safetensors"
    create_flat_pool(admin, pool, "average")
    merged = load_file(admin.pull(pool, path).path)["weight"]
    save_file({"weight": merged + torch.randn(256, 256)}, tmp_path / "tuned.safetensors")
    with pytest.raises(mergemesh.ConflictError):
        admin.fork_pool(pool, f"{pool}-fork", base=tmp_path / "tuned.safetensors")


def test_a_fork_refuses_a_sibling_version_with_its_merge(admin, tmp_path):
    pool, path = "sibling-source", tmp_path / "model.safetensors"
    base, _ = create_flat_pool(admin, pool, "task_arithmetic")
    admin.create_pool("sibling", {"weight": base}, strategy="task_arithmetic")
    admin.push("sibling", {"weight": torch.randn(256, 256) * 0.05}, wait="fleet")
    admin.fork_pool(pool, "sibling-independent", base=admin.pull("sibling", path).path)
    admin.push("sibling", admin.pull(pool, path).path, checkpoint=True, force=True, wait="fleet")
    admin.fork_pool("sibling", "sibling-fold", fold=True)
    for options in {"base": admin.pull("sibling", path).path}, {"base_pool": "sibling-fold"}:
        with pytest.raises(mergemesh.ConflictError, match="which the fork would add again"):
            admin.fork_pool(pool, "sibling-fork", **options)
    # The declaration does not override a record.
    admin.pull(pool, path)
    with pytest.raises(mergemesh.ConflictError):
        admin.fork_pool(pool, "sibling-fork", base=path, independent_base=True)


def test_a_fork_accepts_a_pulled_base_unless_that_is_a_variant(admin, pool):
    config, pool = load_model("base").config, "pulled-base"
    config.vocab_size = 4096
    model = AutoModelForCausalLM.from_config(config)
    model.save_pretrained("large")
    admin.create_pool(pool, "large", strategy="average")
    delta = torch.randn(4096, 16) * 1e-3
    admin.push(pool, {"lm_head.weight": delta}, wait="fleet")
    admin.pull(pool, "variant", recipe={"lambda": 0.9})

    # Both have a significant slope on the delta, and a correlation below the limit.
    model.lm_head.weight.data += 0.5 * delta + torch.randn(4096, 16) * 3e-3
    model.save_pretrained("release")
    model = load_model("variant")
    model.lm_head.weight.data += torch.randn(4096, 16) * 3e-3
    model.save_pretrained("derived")
    for name in "release", "derived":
        admin.create_pool(f"{pool}-{name}", name, strategy="average")
        admin.pull(f"{pool}-{name}", f"pulled-{name}")
    with pytest.raises(mergemesh.ConflictError, match="which the fork would add again"):
        admin.fork_pool(pool, f"{pool}-fork", base="pulled-derived")
    admin.fork_pool(pool, f"{pool}-fork", base="pulled-release")
    admin.create_pool(f"{pool}-copy", "pulled-release", strategy="task_arithmetic")
    admin.fork_pool(pool, f"{pool}-fork-2", base_pool=f"{pool}-copy")

    # Neither a version with contributions nor a file without a config is a variant.
    other_delta = {"lm_head.weight": torch.randn(4096, 16) * 1e-3}
    admin.push(f"{pool}-release", other_delta, wait="fleet")
    admin.pull(f"{pool}-release", "pulled-version")
    admin.fork_pool(pool, f"{pool}-fork-3", base="pulled-version")
    admin.create_pool(f"{pool}-file", "release/model.safetensors", strategy="ties", density=0.5)
    path = admin.pull(f"{pool}-file", "pulled.safetensors").path
    admin.fork_pool(pool, f"{pool}-fork-4", base=path, strategy="task_arithmetic")


def test_a_fork_refuses_a_base_pool_that_was_trained_from_its_version(admin, pool):
    # After one update, the base would equal a version that another test's pool serves.
    perturb_parameters(load_model(save_checkpoint()), 0.03).save_pretrained("tuned")
    tuned = admin.create_pool(f"{pool}-2", "tuned", strategy="average").pool
    empty = admin.fork_pool(pool, f"{pool}-4", fold=True).pool
    carried = admin.fork_pool(empty, f"{pool}-5", base_pool=tuned, wait="fleet").pool
    copy = admin.fork_pool(tuned, f"{pool}-6", strategy="task_arithmetic").pool
    push_other_delta(admin, carried)
    fold = admin.fork_pool(carried, f"{pool}-7", fold=True).pool
    for base_pool in tuned, carried, copy, fold:
        with pytest.raises(mergemesh.ConflictError, match="or was trained from it"):
            admin.fork_pool(pool, f"{pool}-3", base_pool=base_pool)
