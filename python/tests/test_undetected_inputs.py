"""Inputs that give a wrong model without an error. The README lists them as known issues.

Each expected failure has a control case, which differs only in the trigger and passes.
"""

import pytest
import torch
import transformers
from safetensors.torch import load_file

import mergemesh
import test_training
from mergemesh._changed_tensors import ChangeDetector
from small_models import build_model, perturb_parameters
from test_input_forms import (
    run_merge,
    save_base,
    save_state_dict,
)
from test_loaded_configs import save_models
from test_sharded_models import shard_model
from test_training import create_adapter, load_model

client, pool = test_training.client, test_training.pool

VOCABULARY_SIZE = 1024


def expect_failure(value, reason, raises=pytest.fail.Exception):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=raises, reason=reason))


def save_large_base(directory):
    """Return a model whose head has enough elements for a node's sample."""
    config = build_model().config
    config.vocab_size = VOCABULARY_SIZE
    model = transformers.AutoModelForCausalLM.from_config(config)
    model.save_pretrained(directory)
    return model


def push_head_delta(client, pool):
    client.push(pool, {"lm_head.weight": torch.randn(VOCABULARY_SIZE, 16) * 1e-3}, wait="fleet")


@pytest.mark.parametrize("deviation", [2e-4, expect_failure(1e-2, "the update hides the revert")])
def test_refuses_weights_of_the_pool_from_which_a_base_was_trained(deviation, client, pool):
    earlier_base = save_large_base("large")
    pool = client.create_pool(f"{pool}-1", "large", strategy="task_arithmetic").pool
    push_head_delta(client, pool)
    client.pull(pool, "start")
    # This base equals no version, so its pool has no ancestor.
    perturb_parameters(load_model("start"), 1e-4).save_pretrained("tuned")
    next_pool = client.create_pool(f"{pool}-2", "tuned", strategy="task_arithmetic").pool
    weights = perturb_parameters(earlier_base, deviation).state_dict()
    with pytest.raises(mergemesh.InvalidInputError, match="would cancel"):
        client.push(next_pool, weights, checkpoint=True)


@pytest.mark.parametrize("expert_index", [0, expect_failure(2, "only another rank has it")])
def test_refuses_a_frozen_shard_that_was_trained(expert_index, tmp_path):
    model = save_base(tmp_path, "mixtral")
    model.get_parameter("layers.0.mlp.experts.gate_up_proj").data[expert_index] += 0.25
    expected_error = pytest.raises(mergemesh.InvalidInputError, match="is sharded")
    with shard_model(create_adapter(model)) as model, expected_error:
        ChangeDetector(model, None).list_changed_tensors([])


@pytest.mark.parametrize(
    "model_type", ["llama", expect_failure("remote", "its defaults are unknown", AssertionError)]
)
def test_refuses_an_architectural_key_that_the_base_omits(model_type, tmp_path):
    config = {"model_type": model_type}
    save_models(tmp_path, config, config | {"rope_theta": 1e6})
    assert "rope_theta" in run_merge(tmp_path, expected_status=1)["error"]["message"]


@pytest.mark.parametrize(
    "name",
    ["layers.0.weight", expect_failure("layers.0.bias", "it has no tie group", AssertionError)],
)
def test_keeps_the_copies_of_a_shared_layer_equal_under_dare(name, tmp_path):
    torch.manual_seed(0)
    layer = torch.nn.Linear(64, 64)
    torch.nn.init.zeros_(layer.bias)
    model = torch.nn.ModuleDict({"layers": torch.nn.ModuleList([layer, layer])})
    save_state_dict(model, tmp_path / "base/model.safetensors")
    save_state_dict(perturb_parameters(model), tmp_path / "input/model.safetensors")
    run_merge(tmp_path, "--density=0.5", "--force", strategy="dare_linear")
    tensors = load_file(tmp_path / "output/model.safetensors")
    assert torch.equal(tensors[name], tensors[name.replace("0", "1")])
