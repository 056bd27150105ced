"""What a `PeftModel` and a `Trainer` push, and which version they subtract."""

import json
import re
import resource
import shutil
from pathlib import Path

import peft
import pytest
import torch
import transformers
from safetensors.torch import load_file
from torch import distributed
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.testing._internal.distributed.fake_pg import FakeStore
from transformers import AutoModelForCausalLM, Trainer, TrainerCallback, TrainingArguments

import mergemesh
from mergemesh._errors import create_error
from mergemesh._push_target import PushTarget
from mergemesh._state_dict import provide_path
from mergemesh.trainer import PushCallback
from product import REPOSITORY_ROOT, create_client
from small_models import build_model, perturb_parameters
from test_input_forms import save_base

POOL_NAME_LENGTH = 50
NORM_NAME = "model.norm.weight"


@pytest.fixture
def client(cluster):
    return create_client(cluster.nodes[0])


@pytest.fixture
def pool(client, request, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    # PEFT looks a deleted model directory up on the Hub.
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    build_model().save_pretrained("base")
    name = re.sub(r"[^a-z0-9]", "", request.node.name.lower())[-POOL_NAME_LENGTH:]
    return client.create_pool(name, "base", strategy="task_arithmetic").pool


def load_model(path="base", **options):
    return AutoModelForCausalLM.from_pretrained(path, **options)


def create_config(**options):
    return peft.LoraConfig(r=2, target_modules=["q_proj"], **options)


def create_adapter(model=None, name="default", **options):
    return peft.get_peft_model(model or load_model(), create_config(**options), adapter_name=name)


def unfreeze_norms(model):
    for name, value in model.named_parameters():
        value.requires_grad_(value.requires_grad or "norm" in name)
    return model


def create_trainer(model, *callbacks, **options):
    options = {"max_steps": 4, "save_steps": 2, "learning_rate": 1e-3} | options
    arguments = TrainingArguments("run", use_cpu=True, report_to="none", **options)
    dataset = [{"input_ids": torch.arange(8), "labels": torch.arange(8)}]
    return Trainer(model, arguments, train_dataset=dataset, callbacks=list(callbacks))


class StepCallback(TrainerCallback):
    def __init__(self, step, action):
        self.step, self.action = step, action

    def on_step_end(self, args, state, control, **kwargs):
        if state.global_step == self.step:
            self.action()


def assert_pool_has(client, pool, pushed, model):
    actual = load_file(client.pull(pool, "out.safetensors", includes=pushed.contribution_id).path)
    if isinstance(model, peft.PeftModel):
        model = model.merge_and_unload()
    torch.testing.assert_close(actual, model.state_dict(), rtol=0, atol=1e-6)


@pytest.mark.parametrize("source", ["base", "start"])
def test_pushes_parameters_that_were_frozen_after_their_training(source, client, pool):
    client.pull(pool, "start")
    model = unfreeze_norms(create_adapter(load_model(source)))
    perturb_parameters(model).requires_grad_(False)
    with pytest.warns(UserWarning, match="3 frozen tensors"):
        pushed = client.push(pool, model)
    assert_pool_has(client, pool, pushed, model)


@pytest.mark.filterwarnings("error:.*frozen tensors")
def test_omits_the_rounding_error_of_an_unmerged_adapter(client, pool):
    push_other_delta(client, pool)
    client.pull(pool, "start")
    model = perturb_parameters(create_adapter(load_model("start")), 0.05)

    def merge_and_unmerge():
        for _ in range(200):
            perturb_parameters(model, 1e-3).merge_adapter()
            model.unmerge_adapter()

    callback = PushCallback(pool, "run", client=client)
    create_trainer(model, StepCallback(1, merge_and_unmerge), callback, max_steps=2).train()
    assert (
        client.push(pool, model, slot="run").contribution_id == callback.results[2].contribution_id
    )

    # One update of one element at a small learning rate is no rounding error.
    weight = model.base_model.model.model.layers[0].self_attn.q_proj.base_layer.weight
    update = StepCallback(1, lambda: weight.data[0, 0].add_(1e-5))
    with pytest.warns(UserWarning, match="1 frozen tensors"):
        create_trainer(model, update, callback, max_steps=2).train()
    with pytest.raises(mergemesh.InvalidInputError, match="differ from every available model"):
        client.push(pool, model, slot="other")


@pytest.mark.xfail(raises=mergemesh.InvalidInputError, strict=True, reason="a known issue")
def test_omits_the_rounding_error_of_an_unmerged_adapter_in_16_bits(client, pool):
    build_model().bfloat16().save_pretrained("half")
    pool = client.create_pool(pool + "-half", "half", strategy="task_arithmetic").pool
    model = perturb_parameters(create_adapter(load_model("half")), 0.05)
    expected_id = client.push(pool, model).contribution_id
    model.merge_adapter()
    model.unmerge_adapter()
    assert client.push(pool, model).contribution_id == expected_id


@pytest.mark.filterwarnings("ignore:3 frozen tensors")
def test_pushes_refrozen_parameters_without_the_source_files(client, pool):
    model = unfreeze_norms(create_adapter(build_model()))
    perturb_parameters(model).requires_grad_(False)
    assert_pool_has(client, pool, client.push(pool, model), model)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_saves_no_tensor_that_is_as_it_was_loaded(dtype, pool):
    with provide_path(create_adapter(load_model(dtype=dtype).float())) as path:
        assert all(".lora_" in name for name in load_file(f"{path}/adapter_model.safetensors"))


@pytest.mark.parametrize("model_type", ["bert", "marian"])
def test_saves_no_frozen_tensor_that_the_loader_generates(model_type, tmp_path):
    sizes = {"vocab_size": 64, "hidden_size": 48, "num_hidden_layers": 1, "pad_token_id": 0}
    config = transformers.AutoConfig.for_model(model_type, **sizes)
    if model_type == "bert":
        transformers.BertForMaskedLM(config).save_pretrained(tmp_path)
        model = transformers.BertModel.from_pretrained(tmp_path)
    else:
        transformers.MarianMTModel(config).save_pretrained(tmp_path)
        model = transformers.MarianMTModel.from_pretrained(tmp_path)
    model = peft.get_peft_model(model, peft.LoraConfig(target_modules=["query", "q_proj"]))
    with provide_path(model) as path:
        assert all(".lora_" in name for name in load_file(f"{path}/adapter_model.safetensors"))


def assert_saves_only_factors(model, target=None):
    with provide_path(create_adapter(model), target) as path:
        assert all(".lora_" in name for name in load_file(f"{path}/adapter_model.safetensors"))


def push_other_delta(client, pool, name="lm_head.weight", shape=(64, 16), value=0.03125):
    """Return the digest of the new version, which is pulled to `start`."""
    client.push(pool, {name: torch.full(shape, value)}, wait="fleet")
    return client.pull(pool, "start").set_digest


def train_and_freeze_norms(model):
    return perturb_parameters(unfreeze_norms(create_adapter(model))).requires_grad_(False)


def cache_hub_revision(client, pool, commit, monkeypatch):
    """Store the served version as a Hub client does: with its digest, and without a mark."""
    repository = Path("hub/models--mergemesh--chat").absolute()
    snapshot = shutil.copytree("base", repository / "snapshots" / commit)
    shutil.copy(client.pull(pool, "served.safetensors").path, snapshot / "model.safetensors")
    (repository / "refs").mkdir(exist_ok=True)
    (repository / "refs/main").write_text(commit)
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_CACHE", str(repository.parent))
    # The command line finds an adapter's model through this variable.
    monkeypatch.setenv("HF_HUB_CACHE", str(repository.parent))
    model = load_model(snapshot)
    model.name_or_path = model.config._name_or_path = "mergemesh/chat"
    return model


def test_saves_no_frozen_tensor_without_its_source_files(client, pool):
    push_other_delta(client, pool)
    assert_saves_only_factors(build_model(), PushTarget(client, pool))
    model = build_model()
    model.load_state_dict(load_file("start/model.safetensors"))
    assert_saves_only_factors(model, PushTarget(client, pool))


def test_a_later_hub_revision_does_not_change_the_parent_of_lora(client, pool, monkeypatch):
    push_other_delta(client, pool)
    expected_parent = client.get_version(pool).set_digest
    model = create_adapter(cache_hub_revision(client, pool, "a" * 40, monkeypatch))
    first = client.push(pool, perturb_parameters(model), slot="run", wait="fleet")
    later_model = create_adapter(cache_hub_revision(client, pool, "b" * 40, monkeypatch))
    second = client.push(pool, perturb_parameters(model), slot="run", wait="fleet")
    assert second.replaced == first.contribution_id
    entries = client.list_contributions(pool)
    assert {entry.parent for entry in entries if entry.slot == "run"} == {expected_parent}
    with pytest.raises(mergemesh.ConflictError, match="new slot"):
        client.push(pool, perturb_parameters(later_model), slot="run")


@pytest.mark.parametrize("declaration", ["parent", "revision"])
def test_saved_lora_needs_a_declaration_after_a_later_hub_revision(
    declaration, client, pool, monkeypatch
):
    def push_directory(model, **options):
        perturb_parameters(model).save_pretrained("adapter", save_embedding_layers=False)
        return client.push(pool, "adapter", slot="run", wait="fleet", **options)

    digest = push_other_delta(client, pool)
    revision = "a" * 40 if declaration == "revision" else None
    model = cache_hub_revision(client, pool, "a" * 40, monkeypatch)
    model = peft.get_peft_model(model, create_config(), revision=revision)
    first = push_directory(model)
    later_model = create_adapter(cache_hub_revision(client, pool, "b" * 40, monkeypatch))
    for refused_model in [later_model] if revision else [later_model, model]:
        with pytest.raises(mergemesh.ConflictError, match=f"give {digest} as the parent"):
            push_directory(refused_model)
    second = push_directory(model, parent=None if revision else digest)
    assert second.replaced == first.contribution_id


def test_saves_no_frozen_tensor_of_another_hub_revision(client, pool, monkeypatch):
    push_other_delta(client, pool)
    model = cache_hub_revision(client, pool, "a" * 40, monkeypatch)
    push_other_delta(client, pool, value=0.0625)
    cache_hub_revision(client, pool, "b" * 40, monkeypatch)
    assert_saves_only_factors(model, PushTarget(client, pool))


def test_saves_no_frozen_tensor_after_a_second_pull(client, pool):
    push_other_delta(client, pool)
    model = load_model("start")
    push_other_delta(client, pool, value=0.0625)
    assert_saves_only_factors(model, PushTarget(client, pool))


@pytest.mark.filterwarnings("ignore:3 frozen tensors")
@pytest.mark.parametrize("source", ["hub", "deleted", "pulled again"])
def test_compares_refrozen_parameters_with_the_parent(source, client, pool, monkeypatch):
    digest = push_other_delta(client, pool)
    if source == "hub":
        model = cache_hub_revision(client, pool, "a" * 40, monkeypatch)
    else:
        model = load_model("start")
        shutil.rmtree("start")
    if source == "deleted":
        del model.config._mergemesh_version
    elif source == "pulled again":
        client.pin(pool, "first")
        other = client.push(pool, {"lm_head.weight": torch.full((64, 16), 0.25)}, wait="fleet")
        client.pull(pool, "start")
        client.retract(pool, other.contribution_id, wait="fleet")
    model = train_and_freeze_norms(model)
    if source != "pulled again":
        with pytest.raises(mergemesh.InvalidInputError, match="digest as parent"):
            client.push(pool, model)
    assert_pool_has(client, pool, client.push(pool, model, parent=digest), model)


def test_takes_no_difference_from_an_unconfirmed_directory_for_training(client, pool):
    push_other_delta(client, pool)
    model = load_model("start")
    del model.config._mergemesh_version
    push_other_delta(client, pool, value=0.0625)
    with pytest.raises(mergemesh.InvalidInputError, match="digest as parent"):
        client.push(pool, perturb_parameters(create_adapter(model)), parent="start")


@pytest.mark.filterwarnings("ignore:2 frozen tensors")
def test_compares_frozen_experts_that_the_loader_fuses(client, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    sizes = {"vocab_size": 64, "hidden_size": 32, "intermediate_size": 48, "num_hidden_layers": 1}
    transformers.MixtralForCausalLM(transformers.MixtralConfig(**sizes)).save_pretrained("base")
    assert_saves_only_factors(load_model())
    client.create_pool("fused-experts", "base", strategy="average")
    model = create_adapter()
    model.get_base_model().model.layers[0].mlp.experts.requires_grad_(True)
    client.push("fused-experts", perturb_parameters(model).requires_grad_(False), wait="fleet")
    client.pull("fused-experts", "merged")
    expected = model.merge_and_unload().state_dict()
    torch.testing.assert_close(load_model("merged").state_dict(), expected)


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_compares_frozen_projections_that_the_loader_splits(client, tmp_path):
    model = save_base(tmp_path, "nomic_bert")
    client.create_pool("split-projections", tmp_path / "base", strategy="average")
    assert_saves_only_factors(type(model).from_pretrained(tmp_path / "base"))
    model = create_adapter(model)
    for name, value in model.named_parameters():
        value.requires_grad_(value.requires_grad or "k_proj" in name)
    client.push("split-projections", perturb_parameters(model).requires_grad_(False), wait="fleet")
    client.pull("split-projections", tmp_path / "merged")
    expected = model.merge_and_unload()
    actual = type(expected).from_pretrained(tmp_path / "merged")
    torch.testing.assert_close(actual.state_dict(), expected.state_dict())


def create_multimodal_pool(client, pool, vision_layer_count=1):
    text = {"vocab_size": 64, "hidden_size": 16, "intermediate_size": 32, "num_hidden_layers": 2}
    vision = {"hidden_size": 8, "num_hidden_layers": vision_layer_count, "num_attention_heads": 2}
    config = transformers.CLIPConfig(text_config=vision | text, vision_config=vision)
    transformers.CLIPModel(config).save_pretrained("base")
    client.create_pool(f"{pool}-clip", "base", strategy="task_arithmetic")
    return f"{pool}-clip"


# The adapter's names select the submodel only if that has more layers than the other.
@pytest.mark.parametrize(
    ("class_name", "layer_count"), [("CLIPTextModel", 1), ("CLIPVisionModel", 3)]
)
def test_compares_the_config_of_a_submodel(class_name, layer_count, client, pool):
    pool = create_multimodal_pool(client, pool, layer_count)

    def push_adapter(**options):
        model = getattr(transformers, class_name).from_pretrained("base", **options)
        config = peft.LoraConfig(r=2, target_modules=["fc1"])
        return client.push(pool, perturb_parameters(peft.get_peft_model(model, config)))

    assert push_adapter().file_differences == []
    with pytest.raises(mergemesh.InvalidInputError, match="hidden_act"):
        push_adapter(hidden_act="relu")


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_a_text_model_names_the_version_that_it_loaded(client, pool):
    pool, name = create_multimodal_pool(client, pool), "text_model.final_layer_norm.weight"
    push_other_delta(client, pool, name, (16,))
    model = train_and_freeze_norms(transformers.CLIPTextModel.from_pretrained("start"))
    pushed = client.push(pool, model, parent="start")
    actual = load_file(client.pull(pool, "out.safetensors", includes=pushed.contribution_id).path)
    (expected,) = (it for key, it in model.named_parameters() if key.endswith(name[11:]))
    torch.testing.assert_close(actual[name], expected.data)
    client.pull(pool, "start")
    with pytest.raises(mergemesh.InvalidInputError, match="_mergemesh_version"):
        client.push(pool, model, parent="start")


def test_compares_the_config_of_another_class_with_the_whole_config(client, pool):
    model = transformers.MistralForCausalLM.from_pretrained("base")
    with provide_path(create_adapter(model)) as path:
        assert json.loads(Path(path, "config.json").read_text())["model_type"] == "llama"


def test_pushes_the_base_weights_that_an_initialization_has_changed(client, pool):
    model = perturb_parameters(create_adapter(init_lora_weights="pissa"))
    model.peft_config["default"].init_lora_weights = True
    assert_pool_has(client, pool, client.push(pool, model), model)


def test_refuses_layers_that_differ_from_their_config(client, pool):
    for change_layer, expected_text in [
        (lambda layer: layer.set_scale("default", 0.5), "has the scale 2.0, but 4.0"),
        (lambda layer: layer.merge(), "unmerge_adapter"),
        (lambda layer: layer.enable_adapters(False), "is disabled"),
    ]:
        model = perturb_parameters(create_adapter())
        change_layer(model.get_base_model().model.layers[0].self_attn.q_proj)
        with pytest.raises(mergemesh.InvalidInputError, match=expected_text):
            client.push(pool, model)


def test_compares_the_config_of_a_peft_model(client, pool):
    scaling = {"rope_type": "linear", "factor": 4.0, "rope_theta": 1e4}
    model = perturb_parameters(create_adapter(load_model(rope_parameters=scaling)))
    with pytest.raises(mergemesh.InvalidInputError, match="rope"):
        client.push(pool, model)
    callback = PushCallback(pool, "run", client=client)
    with pytest.raises(mergemesh.InvalidInputError, match="rope"):
        create_trainer(model, callback).train()
    assert client.push(pool, perturb_parameters(create_adapter())).file_differences == []


def test_refuses_a_sharded_peft_model_before_any_collective_operation(client, pool):
    model = perturb_parameters(create_adapter())
    model.save_pretrained = lambda *_, **__: pytest.fail("save_pretrained waits for other ranks")
    distributed.init_process_group("fake", rank=0, world_size=2, store=FakeStore())
    try:
        fully_shard(model, mesh=init_device_mesh("cpu", (2,)))
        with pytest.raises(mergemesh.InvalidInputError, match="several ranks"):
            client.push(pool, model)
    finally:
        distributed.destroy_process_group()


def test_pushes_a_sparse_tensor_and_refuses_those_without_a_file_form(client, pool):
    delta = torch.eye(64, 16) * 0.01
    pushed = client.push(pool, {"lm_head.weight": delta.to_sparse()})
    assert client.push(pool, {"lm_head.weight": delta}).contribution_id == pushed.contribution_id
    for tensors, expected_text in [
        ({"lm_head.weight": delta.to("meta")}, "'lm_head.weight' is a meta tensor"),
        ({"lm_head.weight": delta.to(torch.complex128)}, "complex128"),
        ({0: delta}, "tensor name"),
    ]:
        with pytest.raises(mergemesh.InvalidInputError, match=expected_text):
            client.push(pool, tensors)


def test_a_local_failure_is_a_client_error(client, monkeypatch):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, limits[1]))
    try:
        with pytest.raises(mergemesh.ClientError, match="too large"):
            client.push("absent", {"weight": torch.ones(1 << 20)})
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    monkeypatch.setenv("MERGEMESH_BINARY", "/absent")
    with pytest.raises(mergemesh.ClientError, match="/absent"):
        client.list_pools()


def test_every_code_of_the_api_has_a_class():
    source = (REPOSITORY_ROOT / "crates/api/src/error.rs").read_text()
    variants = re.findall(r"^    ([A-Z]\w+),$", source, re.MULTILINE)
    assert "RequestTimeout" in variants
    for variant in variants:
        code = re.sub(r"\B([A-Z])", r"_\1", variant).lower()
        assert type(create_error(code, "")) is not mergemesh.MergemeshError, code
    assert isinstance(create_error("request_timeout", ""), mergemesh.UnavailableError)


def test_the_callback_pushes_the_active_adapter(client, pool):
    model, callback = perturb_parameters(create_adapter()), PushCallback(pool, "run", client=client)
    model.add_adapter("second", create_config())
    model.set_adapter("second")
    create_trainer(model, callback).train()
    assert_pool_has(client, pool, callback.results[4], model)


def test_the_callback_pushes_unfrozen_parameters_and_leaves_the_checkpoint_alone(client, pool):
    model, callback = unfreeze_norms(create_adapter()), PushCallback(pool, "run", client=client)
    create_trainer(model, callback).train()
    assert_pool_has(client, pool, callback.results[4], model)
    saved = load_file("run/checkpoint-4/adapter_model.safetensors")
    assert all(".lora_" in name for name in saved)


def test_the_callback_pushes_an_adapter_that_transformers_has_added(client, pool):
    model, callback = load_model(), PushCallback(pool, "run", client=client)
    model.add_adapter(create_config(), adapter_name="math")
    create_trainer(unfreeze_norms(model), callback).train()
    expected = peft.PeftModel.from_pretrained(load_model(), "run/checkpoint-4").merge_and_unload()
    norms = {name: value for name, value in model.state_dict().items() if "norm" in name}
    expected.load_state_dict(norms, strict=False)
    assert_pool_has(client, pool, callback.results[4], expected)


@pytest.mark.parametrize("name", ["math", "default"])
def test_the_callback_ignores_the_adapter_of_an_earlier_run(name, client, pool):
    create_trainer(create_adapter(name=name)).train()
    model, callback = load_model(), PushCallback(pool, "run", client=client)
    create_trainer(model, callback).train()
    assert_pool_has(client, pool, callback.results[4], model)


def test_the_callback_pushes_the_checkpoint_of_a_preemption(client, pool):
    create_trainer(load_model(), max_steps=6).train()
    model, callback = load_model(), PushCallback(pool, "run", client=client)
    trainer = create_trainer(model, callback, max_steps=6, enable_jit_checkpoint=True)
    callbacks = trainer.callback_handler.callbacks
    (manager,) = (entry.jit_manager for entry in callbacks if hasattr(entry, "jit_manager"))
    callbacks.insert(0, StepCallback(3, manager._enable_checkpoint))
    trainer.train()
    assert list(callback.results) == [2, 3]
    assert_pool_has(client, pool, callback.results[3], model)


def test_only_a_failure_of_the_last_checkpoint_fails_the_training(client, pool):
    class FailingClient:
        failing_label = "step 2"
        _run_command = client._run_command

        def push(self, *arguments, **options):
            if options["label"] == self.failing_label:
                raise mergemesh.UnavailableError("refused", "no quorum")
            return client.push(*arguments, **options)

    callback = PushCallback(pool, "run", client=FailingClient())
    create_trainer(load_model(), callback).train()
    assert (list(callback.failures), list(callback.results)) == ([2], [4])
    FailingClient.failing_label = "step 4"
    with pytest.raises(mergemesh.UnavailableError, match="step 4"):
        create_trainer(load_model(), callback, learning_rate=2e-3).train()
    assert (list(callback.failures), list(callback.results)) == ([4], [2])


def test_a_resumed_run_keeps_its_parent_although_the_digest_has_changed(client, pool):
    digests = []
    for step_count, checkpoint in (2, None), (4, "run/checkpoint-2"):
        digests.append(push_other_delta(client, pool, value=step_count / 64))
        callback = PushCallback(pool, "run", client=client, parent=digests[-1], stage=True)
        create_trainer(load_model("start"), callback, max_steps=step_count).train(checkpoint)
    assert {entry.parent for entry in client.list_contributions(pool)} == {None, digests[0]}


@pytest.mark.parametrize("resumed_directory", [None, "run", "first-run"])
@pytest.mark.parametrize("parent", ["production", "start"])
def test_the_callback_subtracts_the_version_at_the_start(parent, resumed_directory, client, pool):
    def move_parent(name=NORM_NAME, shape=(16,)):
        client.push(pool, {name: torch.full(shape, 0.03125)}, wait="fleet")
        client.promote(pool, "production")
        return client.pull(pool, "start", version="production").set_digest

    start_digest = move_parent("lm_head.weight", (64, 16))
    callback = PushCallback(pool, "run", client=client, parent=parent)
    create_trainer(load_model("start"), callback, StepCallback(1, move_parent)).train()
    if resumed_directory:
        checkpoint = Path("run").rename(resumed_directory) / "checkpoint-4"
        callback = PushCallback(pool, "run", client=client, parent=parent)
        create_trainer(load_model("start"), callback, max_steps=6).train(str(checkpoint))
    step = max(callback.results)
    entries = {entry.contribution_id: entry for entry in client.list_contributions(pool)}
    assert entries[callback.results[step].contribution_id].parent == start_digest
    expected = load_model(f"run/checkpoint-{step}")
    expected.get_parameter(NORM_NAME).data += 0.03125
    assert_pool_has(client, pool, callback.results[step], expected)
    assert not list(Path("run").glob(".mergemesh-*"))


def test_the_callback_pushes_refrozen_parameters_after_its_source_is_gone(client, pool):
    push_other_delta(client, pool)
    model = unfreeze_norms(create_adapter(load_model("start")))

    def freeze_norms():
        shutil.rmtree("start")
        for name, value in model.named_parameters():
            value.requires_grad_("lora_" in name)

    callback = PushCallback(pool, "run", client=client, parent="start")
    with pytest.warns(UserWarning, match="3 frozen tensors"):
        create_trainer(model, callback, StepCallback(1, freeze_norms)).train()
    assert_pool_has(client, pool, callback.results[4], model)


def test_a_resumed_adapter_trains_other_tensors_only_from_its_parent(client, pool):
    def train_model(model, checkpoint=None):
        callback = PushCallback(pool, "run", client=client, parent="start", stage=True)
        create_trainer(model, callback, max_steps=4 if checkpoint else 2).train(checkpoint)
        return callback

    push_other_delta(client, pool)
    train_model(unfreeze_norms(create_adapter(load_model("start"))))
    assert train_model(
        unfreeze_norms(create_adapter(load_model("start"))), "run/checkpoint-2"
    ).results
    push_other_delta(client, pool, NORM_NAME, (16,))
    with pytest.raises(mergemesh.InvalidInputError, match="has not restored it"):
        train_model(unfreeze_norms(create_adapter(load_model("start"))), "run/checkpoint-2")
    # The optimizer of that checkpoint has the norms, so factors alone need their own run.
    train_model(create_adapter(load_model("start")))
    push_other_delta(client, pool, NORM_NAME, (16,), 0.0625)
    assert train_model(create_adapter(load_model("start")), "run/checkpoint-2").results


def test_a_resumed_run_without_a_recorded_parent_needs_a_digest(client, pool):
    def resume_training(parent):
        callback = PushCallback(pool, "run", client=client, parent=parent)
        create_trainer(load_model("start"), callback).train("run/checkpoint-2")
        return callback.results[4]

    digest = push_other_delta(client, pool)
    create_trainer(load_model("start"), max_steps=2).train()
    push_other_delta(client, pool, NORM_NAME, (16,))
    client.promote(pool, "production")
    for parent in "start", "production":
        with pytest.raises(mergemesh.InvalidInputError, match="no record of its parent"):
            resume_training(parent)
    pushed, expected = resume_training(digest), load_model("run/checkpoint-4")
    expected.get_parameter(NORM_NAME).data += 0.03125
    assert_pool_has(client, pool, pushed, expected)


def test_a_resumed_run_keeps_its_recorded_parent_without_the_argument(client, pool):
    push_other_delta(client, pool)
    callback = PushCallback(pool, "run", client=client, parent="start")
    create_trainer(load_model("start"), callback, max_steps=2).train()
    callback = PushCallback(pool, "run", client=client)
    create_trainer(load_model(), callback).train("run/checkpoint-2")
    assert_pool_has(client, pool, callback.results[4], load_model("run/checkpoint-4"))
