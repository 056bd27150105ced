"""A push finds the start of a training whose model differs from the files that it names."""

from pathlib import Path

import peft
import pytest
import torch
import transformers
from safetensors.torch import load_file

import mergemesh
import test_training
from mergemesh._push_target import PushTarget
from mergemesh._state_dict import provide_path
from mergemesh.trainer import PushCallback
from small_models import perturb_parameters
from test_training import (
    NORM_NAME,
    assert_pool_has,
    assert_saves_only_factors,
    create_adapter,
    create_trainer,
    load_model,
    push_other_delta,
    train_and_freeze_norms,
)

client, pool = test_training.client, test_training.pool


def load_pulled_weights(directory="base"):
    """Return the model in `directory`, with the weights in `start`."""
    model = load_model(directory)
    model.load_state_dict(load_file("start/model.safetensors"))
    return model


def get_parent(client, pool, pushed):
    parents = {it.contribution_id: it.parent for it in client.list_contributions(pool)}
    return parents[pushed.contribution_id]


@pytest.mark.parametrize("directory", ["base", "empty"])
def test_takes_no_loaded_state_dict_for_training(directory, client, pool):
    client.pull(pool, "empty")
    digest = push_other_delta(client, pool)
    client.pin(pool, "first")
    models = [load_pulled_weights(directory) for _ in range(3)]
    assert_saves_only_factors(models[0], PushTarget(client, pool))
    push_other_delta(client, pool, value=0.0625)
    with pytest.raises(mergemesh.InvalidInputError, match="digest as parent"):
        client.push(pool, perturb_parameters(create_adapter(models[1])))
    assert_saves_only_factors(models[2], PushTarget(client, pool, digest))


def test_refuses_saved_modules_of_the_served_version_without_a_parent(client, pool):
    digest = push_other_delta(client, pool)
    model = perturb_parameters(create_adapter(load_pulled_weights(), modules_to_save=["norm"]))
    with pytest.raises(mergemesh.InvalidInputError, match=f"trained from version {digest}"):
        client.push(pool, model)
    assert_pool_has(client, pool, client.push(pool, model, parent=digest), model)


def test_refuses_a_parent_that_is_farther_than_the_loaded_files(client, pool):
    digest = push_other_delta(client, pool)
    with pytest.raises(mergemesh.InvalidInputError, match="digest as parent"):
        client.push(pool, train_and_freeze_norms(load_model()), parent=digest)


def test_the_callback_compares_with_the_version_that_was_served_at_its_start(client, pool):
    push_other_delta(client, pool)
    model, callback = create_adapter(load_pulled_weights()), PushCallback(pool, "a", client=client)
    move_version = test_training.StepCallback(
        1, lambda: push_other_delta(client, pool, value=0.0625)
    )
    create_trainer(model, callback, move_version).train()
    model.get_base_model().lm_head.weight.data += 0.0625
    assert_pool_has(client, pool, callback.results[4], model)


def test_resumes_an_adapter_on_a_loaded_state_dict(client, pool):
    digest = push_other_delta(client, pool)
    for step_count, checkpoint in (2, None), (4, "run/checkpoint-2"):
        model = create_adapter(load_pulled_weights())
        callback = PushCallback(pool, "run", client=client, parent=digest)
        create_trainer(model, callback, max_steps=step_count).train(checkpoint)
    assert_pool_has(client, pool, callback.results[4], model)


@pytest.mark.parametrize("is_prefix", [False, True])
def test_a_resumed_run_keeps_the_version_of_its_first_parent_name(is_prefix, client, pool):
    def run_job(step_count, checkpoint=None):
        digest = client.pin(pool, f"launch-{step_count}").set_digest
        parent = digest[:12] if is_prefix else f"launch-{step_count}"
        callback = PushCallback(pool, "run", client=client, parent=parent, stage=True)
        create_trainer(load_pulled_weights(), callback, max_steps=step_count).train(checkpoint)
        return callback.results[step_count]

    digest = push_other_delta(client, pool)
    run_job(2)
    push_other_delta(client, pool, NORM_NAME, (16,))
    assert get_parent(client, pool, run_job(4, "run/checkpoint-2")) == digest
    create_trainer(load_pulled_weights(), max_steps=2).train()
    with pytest.raises(mergemesh.InvalidInputError, match="no record of its parent"):
        run_job(6, "run/checkpoint-2")


def test_a_digest_prefix_overrides_the_version_of_the_loaded_directory(client, pool):
    client.pull(pool, "empty")
    digest = push_other_delta(client, pool)
    callback = PushCallback(pool, "run", client=client, parent=digest[:12])
    create_trainer(load_pulled_weights("empty"), callback, max_steps=2).train()
    assert get_parent(client, pool, callback.results[2]) == digest


def test_a_resumed_run_has_a_parent_for_each_pool(client, pool):
    digest = push_other_delta(client, pool)
    second_pool = client.create_pool(f"{pool}-2", "start", strategy="average").pool
    for step_count, checkpoint in (2, None), (4, "run/checkpoint-2"):
        first = PushCallback(pool, "run", client=client, parent="start")
        second = PushCallback(second_pool, "run", client=client)
        create_trainer(load_model("start"), first, second, max_steps=step_count).train(checkpoint)
    assert get_parent(client, pool, first.results[4]) == digest
    assert get_parent(client, second_pool, second.results[4]) is None
    assert Path("run/checkpoint-4/mergemesh_parent.txt").read_text() == digest


def save_rwkv_model(path):
    sizes = {"vocab_size": 64, "hidden_size": 8, "num_hidden_layers": 3, "rescale_every": 1}
    transformers.RwkvForCausalLM(transformers.RwkvConfig(**sizes)).save_pretrained(path)


def evaluate_model(model):
    model.eval()(input_ids=torch.arange(8)[None])
    return model


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_undoes_the_scaling_of_an_evaluated_rwkv_model(tmp_path):
    save_rwkv_model(tmp_path)
    model = peft.get_peft_model(load_model(tmp_path), peft.LoraConfig(target_modules=["value"]))
    name = "base_model.model.rwkv.blocks.2.attention.output.weight"
    expected = model.get_parameter(name).requires_grad_(True).data.add_(0.5).clone()
    with provide_path(evaluate_model(model)) as path:
        tensors = load_file(f"{path}/adapter_model.safetensors")
    assert [key for key in tensors if ".lora_" not in key] == [name]
    assert torch.equal(tensors[name], expected)


def test_refuses_the_saved_matrices_of_an_evaluated_rwkv_model(client, pool):
    save_rwkv_model("rwkv")
    config = peft.LoraConfig(target_modules=["key"], modules_to_save=["output"])
    with pytest.raises(mergemesh.InvalidInputError, match="rescale_every"):
        client.push(pool, evaluate_model(peft.get_peft_model(load_model("rwkv"), config)))
    model, callback = load_model("rwkv"), PushCallback(pool, "run", client=client)
    evaluation = test_training.StepCallback(2, lambda: evaluate_model(model))
    with pytest.raises(mergemesh.InvalidInputError, match="rescale_every"):
        create_trainer(model, callback, evaluation, max_steps=2).train()


def test_refuses_the_checkpoint_of_an_evaluated_rwkv_model(client, pool):
    save_rwkv_model("rwkv")
    pool = client.create_pool(f"{pool}-rwkv", "rwkv", strategy="average").pool
    model = evaluate_model(perturb_parameters(load_model("rwkv")))
    model.save_pretrained("evaluated")
    for checkpoint in "evaluated", model.state_dict():
        with pytest.raises(mergemesh.InvalidInputError, match="rescale_every"):
            client.push(pool, checkpoint, checkpoint=True)
    model.train()(torch.tensor([[1]]))
    assert_pool_has(client, pool, client.push(pool, model.state_dict(), checkpoint=True), model)


@pytest.mark.filterwarnings("ignore:1 frozen tensors")
def test_compares_a_frozen_scalar(client, pool):
    pool = test_training.create_multimodal_pool(client, pool)
    assert_saves_only_factors(transformers.CLIPModel.from_pretrained("base"))
    model = perturb_parameters(create_adapter(transformers.CLIPModel.from_pretrained("base")))
    model.logit_scale.data += 0.25
    assert_pool_has(client, pool, client.push(pool, model), model)


def test_names_the_loaded_version_after_a_pull_before_the_training(client, pool):
    digest, loaded_model = push_other_delta(client, pool), load_model("start")
    loaded_model.save_pretrained("resaved")
    next_digest = push_other_delta(client, pool, value=0.0625)
    for model in loaded_model, load_model("resaved"):
        trainer = create_trainer(model, PushCallback(pool, "run", client=client, parent="start"))
        with pytest.raises(mergemesh.InvalidInputError, match=f"{digest}.*{next_digest}"):
            trainer.train()
        assert trainer.state.global_step == 0


def test_pushes_no_checkpoint_of_an_earlier_run(client, pool, monkeypatch):
    create_trainer(load_model(), max_steps=2).train()
    trainer = create_trainer(load_model(), PushCallback(pool, "run", client=client), max_steps=2)
    monkeypatch.setattr(trainer, "_get_output_dir", lambda trial: "run/run-0")
    with pytest.raises(mergemesh.InvalidInputError, match="earlier run"):
        trainer.train()


@pytest.mark.filterwarnings("ignore:1 frozen tensors")
def test_pushes_a_frozen_tensor_that_was_copied_from_another(client, pool):
    model = perturb_parameters(create_adapter())
    model.get_output_embeddings().weight.data.copy_(model.get_input_embeddings().weight)
    assert_pool_has(client, pool, client.push(pool, model), model)


@pytest.mark.parametrize("parent", ["start", "production"])
def test_the_weights_override_a_stale_version_mark(parent, client, pool):
    push_other_delta(client, pool)
    model, other_model = load_model("start"), load_model("start")
    push_other_delta(client, pool, value=0.0625)
    other_model.load_state_dict(load_file("start/model.safetensors"))
    digest = push_other_delta(client, pool, NORM_NAME, (16,))
    client.promote(pool, "production")
    model.load_state_dict(load_file("start/model.safetensors"))
    callback = PushCallback(pool, "run", client=client, parent=parent)
    create_trainer(model, callback, max_steps=2).train()
    assert get_parent(client, pool, callback.results[2]) == digest
    with pytest.raises(mergemesh.InvalidInputError, match="weights do not confirm"):
        create_trainer(other_model, callback).train()
    callback = PushCallback(pool, "run", client=client, parent=parent, force=True)
    with pytest.raises(mergemesh.InvalidInputError, match="weights do not confirm"):
        create_trainer(other_model, callback).train()


def test_an_outage_does_not_confirm_a_stale_version_mark(client, pool, monkeypatch):
    def raise_unavailable(*arguments):
        raise mergemesh.UnavailableError("unavailable", "no node is reachable")

    client.pull(pool, "empty")
    push_other_delta(client, pool)
    client.promote(pool, "production")
    monkeypatch.setattr(PushTarget, "fetch_start", raise_unavailable)
    callback = PushCallback(pool, "run", client=client, parent="production")
    with pytest.raises(mergemesh.UnavailableError):
        create_trainer(load_pulled_weights("empty"), callback, max_steps=2).train()
    create_trainer(load_model("start"), callback, max_steps=2).train()


def test_the_weights_select_one_of_two_pulled_directories(client, pool):
    client.pull(pool, "empty")
    digest = push_other_delta(client, pool)
    callback = PushCallback(pool, "run", client=client, parent="start")
    create_trainer(load_pulled_weights("empty"), callback, max_steps=2).train()
    assert get_parent(client, pool, callback.results[2]) == digest
    with pytest.raises(mergemesh.InvalidInputError, match="weights do not confirm"):
        create_trainer(perturb_parameters(load_model("empty")), callback).train()


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("has_stored_prefix", [False, True])
def test_finds_a_copied_tensor_despite_a_base_model_prefix(has_stored_prefix, tmp_path):
    config = transformers.GPT2Config(vocab_size=64, n_embd=8, n_layer=2, n_head=2)
    base = transformers.GPT2LMHeadModel(config)
    saved, loaded = (base, base.transformer) if has_stored_prefix else (base.transformer, base)
    saved.save_pretrained(tmp_path)
    model = type(loaded).from_pretrained(tmp_path)
    source, destination = (layer.mlp.c_fc.weight for layer in model.base_model.h)
    destination.data.copy_(source)
    model = peft.get_peft_model(model, peft.LoraConfig(target_modules=["c_attn"]))
    with provide_path(model) as path:
        (name,) = (it for it in load_file(f"{path}/adapter_model.safetensors") if "lora" not in it)
    assert name.endswith("h.1.mlp.c_fc.weight")


def test_pushes_an_adapter_that_is_named_like_trainer_state(client, pool):
    config = peft.LoraConfig(target_modules=["q_proj"], task_type="CAUSAL_LM")
    model = peft.get_peft_model(load_model(), config, adapter_name="scheduler_bot")
    callback = PushCallback(pool, "run", client=client)
    create_trainer(model, callback, max_steps=2).train()
    assert_pool_has(client, pool, callback.results[2], model)


def test_refuses_a_mixed_model_before_its_training(client, pool):
    config = peft.LoraConfig(target_modules=["q_proj"])
    model = peft.get_peft_model(load_model(), config, mixed=True)
    with pytest.raises(mergemesh.InvalidInputError, match="cannot save a PeftMixedModel"):
        client.push(pool, model)
    trainer = create_trainer(model, PushCallback(pool, "run", client=client))
    with pytest.raises(mergemesh.InvalidInputError, match="cannot save a PeftMixedModel"):
        trainer.train()
    assert trainer.state.global_step == 0


def test_finds_the_start_of_a_model_without_files_among_the_downloads(client, pool):
    push_other_delta(client, pool)
    client.pin(pool, "first")
    model = load_pulled_weights()
    # PEFT downloads only the config to the default cache.
    Path("base/model.safetensors").unlink()
    push_other_delta(client, pool, value=0.0625)
    assert_saves_only_factors(model, PushTarget(client, pool))
