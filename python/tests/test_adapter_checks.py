"""An adapter gives the model that PEFT or diffusers loads and that was trained, or is refused."""

import json
import shutil

import peft
import pytest
import torch
import transformers
from safetensors.torch import load_file, save_file

import mergemesh
from product import create_client
from small_models import build_model, perturb_parameters
from test_input_forms import (
    TEXT,
    check_merge,
    edit_json,
    get_refusal,
    run_merge,
    save_adapter,
    save_llama,
)
from test_omitted_tensors import build_captioning_model, save_untied_t5

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def remove_factors(directory, fragment):
    path = directory / "input/adapter_model.safetensors"
    save_file(
        {name: value for name, value in load_file(path).items() if fragment not in name}, path
    )


def test_orients_square_factors_in_a_model_with_linear_and_conv1d_layers(tmp_path):
    model = build_captioning_model()
    model.save_pretrained(tmp_path / "base")
    check_merge(tmp_path, save_adapter(tmp_path, model, target_modules="all-linear"))
    (tmp_path / "base/config.json").unlink()
    assert "both orientations" in get_refusal(tmp_path)


@pytest.mark.parametrize("fragment", ["layers.1.", "layers.0.self_attn.v_proj", "v_proj"])
def test_refuses_an_adapter_that_lacks_selected_layers(fragment, tmp_path):
    model = transformers.LlamaForCausalLM(transformers.LlamaConfig(**TEXT))
    model.save_pretrained(tmp_path / "base")
    save_adapter(tmp_path, model, target_modules=["q_proj", "v_proj"])
    remove_factors(tmp_path, fragment)
    assert "weights have no update" in get_refusal(tmp_path)

    base_model = transformers.LlamaForCausalLM.from_pretrained(tmp_path / "base")
    with pytest.warns(UserWarning, match="missing adapter keys"):
        loaded_model = peft.PeftModel.from_pretrained(base_model, tmp_path / "input")
    [missing_tensors] = run_merge(tmp_path, "--force")["missing_tensors"].values()
    assert missing_tensors
    assert all(fragment in name for name in missing_tensors)
    merged_model = type(base_model).from_pretrained(tmp_path / "output")
    expected = loaded_model.merge_and_unload().state_dict()
    torch.testing.assert_close(merged_model.state_dict(), expected)


def test_refuses_an_adapter_that_lacks_the_decoder(tmp_path):
    save_adapter(tmp_path, save_untied_t5(tmp_path), target_modules=["q"], task_type="SEQ_2_SEQ_LM")
    remove_factors(tmp_path, "decoder")
    assert "weights have no update" in get_refusal(tmp_path)


@pytest.mark.parametrize(
    "changes",
    [{"target_modules": ["q_proj"]}, {"exclude_modules": ["v_proj"]}, {"layers_to_transform": [1]}],
)
def test_refuses_factors_that_the_config_does_not_select(changes, tmp_path):
    save_adapter(tmp_path, save_llama(tmp_path), target_modules=["q_proj", "v_proj"])
    edit_json(tmp_path / "input/adapter_config.json", **changes)
    assert "does not select" in get_refusal(tmp_path)


@pytest.mark.parametrize("location", ["directory", "hub"])
def test_refuses_an_adapter_that_names_another_base(location, cluster, tmp_path, monkeypatch):
    client, pool = create_client(cluster.nodes[0]), f"named-base-{location}"
    save_adapter(tmp_path, save_llama(tmp_path), target_modules=["q_proj"])
    client.create_pool(pool, tmp_path / "base", strategy="average")
    repository = tmp_path / "hub/models--owner--name"
    path = repository / "snapshots/commit"
    (repository / "refs").mkdir(parents=True)
    (repository / "refs/main").write_text("commit")
    monkeypatch.setenv("HF_HUB_CACHE", str(tmp_path / "hub"))
    name = str(path) if location == "directory" else "owner/name"
    edit_json(tmp_path / "input/adapter_config.json", base_model_name_or_path=name)

    perturb_parameters(build_model()).save_pretrained(path)
    assert "trained on another base" in get_refusal(tmp_path)
    with pytest.raises(mergemesh.InvalidInputError, match="trained on another base"):
        client.push(pool, tmp_path / "input")
    # Neither a copy in another precision nor a merged version is another base.
    build_model().bfloat16().model.save_pretrained(path)
    client.push(pool, tmp_path / "input", wait="node")
    run_merge(tmp_path)
    shutil.rmtree(path)
    perturb_parameters(build_model()).save_pretrained(tmp_path / "tuned")
    client.push(pool, tmp_path / "tuned", checkpoint=True, wait="node")
    client.pull(pool, path)
    run_merge(tmp_path)


@pytest.mark.parametrize(
    ("file_name", "prefix", "config_alpha", "metadata_alpha", "expected"),
    [
        ("adapter_model", "base_model.model.", None, None, "is missing"),
        ("pytorch_lora_weights", "base_model.model.", None, None, "is missing"),
        ("pytorch_lora_weights", "base_model.model.", 8, None, 4),
        ("pytorch_lora_weights", "", 8, None, "has another scale"),
        ("pytorch_lora_weights", "", 2, None, 1),
        ("style", "", 2, 8, 4),
        ("style", "", None, None, 1),
        ("integer_alpha", "", None, None, "to_q.alpha"),
    ],
)
def test_scales_or_refuses_an_adapter_of_a_diffusers_base(
    file_name, prefix, config_alpha, metadata_alpha, expected, tmp_path
):
    def format_options(alpha):
        options = peft.LoraConfig(r=2, lora_alpha=alpha, target_modules=["to_q"]).to_dict()
        return json.dumps(options, default=sorted)

    weight, factor_a, factor_b = torch.randn(8, 8), torch.randn(2, 8), torch.randn(8, 2)
    for name in ["base", "input"]:
        (tmp_path / name).mkdir()
    (tmp_path / "base/config.json").write_text('{"_diffusers_version": "0.44.0"}')
    save_file({"attn.to_q.weight": weight}, tmp_path / "base/model.safetensors")
    tensors = {"lora_A.weight": factor_a, "lora_B.weight": factor_b}
    if file_name == "integer_alpha":
        tensors["alpha"] = torch.tensor(8)
    save_file(
        {f"{prefix}attn.to_q.{name}": value for name, value in tensors.items()},
        tmp_path / f"input/{file_name}.safetensors",
        {"lora_adapter_metadata": format_options(metadata_alpha)} if metadata_alpha else None,
    )
    if config_alpha:
        (tmp_path / "input/adapter_config.json").write_text(format_options(config_alpha))
    if isinstance(expected, str):
        assert expected in get_refusal(tmp_path)
        return
    run_merge(tmp_path)
    merged = load_file(tmp_path / "output/model.safetensors")["attn.to_q.weight"]
    torch.testing.assert_close(merged, weight + expected * factor_b @ factor_a)


@pytest.mark.parametrize(
    ("bias", "fragment"),
    [
        ("lora_only", ".bias"),
        ("all", ".bias"),
        ("all", "o_proj.bias"),
        ("lora_only", "o_proj.bias"),
    ],
)
def test_refuses_an_adapter_that_lacks_its_trained_biases(bias, fragment, tmp_path):
    model = transformers.LlamaForCausalLM(transformers.LlamaConfig(**TEXT, attention_bias=True))
    model.save_pretrained(tmp_path / "base")
    check_merge(tmp_path, save_adapter(tmp_path, model, target_modules=["v_proj"], bias=bias))
    remove_factors(tmp_path, fragment)
    if (bias, fragment) == ("lora_only", "o_proj.bias"):
        run_merge(tmp_path)
    else:
        assert "_proj.bias" in get_refusal(tmp_path)


@pytest.mark.parametrize(
    ("file_name", "tensor_name", "is_accepted"),
    [
        ("model_head.safetensors", "lm_head.weight", False),
        ("model_head.bin", "base_model.model.lm_head.weight", False),
        ("adapter_model_head.bin", "lm_head.weight", False),
        ("pytorch_model.bin", "lm_head.weight", False),
        ("pytorch_model.bin", "base_model.model.lm_head.weight", True),
        ("pytorch_model-00002-of-00002.bin", "base_model.model.lm_head.weight", True),
        ("adapter_model.bin", "lm_head.weight", True),
    ],
)
def test_accepts_only_copies_beside_an_adapter(file_name, tensor_name, is_accepted, tmp_path):
    save_adapter(tmp_path, save_llama(tmp_path), target_modules=["q_proj"])
    save_tensors = torch.save if file_name.endswith(".bin") else save_file
    save_tensors({tensor_name: torch.ones(64, 16)}, tmp_path / "input" / file_name)
    if is_accepted:
        run_merge(tmp_path)
    else:
        assert file_name in get_refusal(tmp_path)


def test_refuses_a_model_beside_a_pickled_adapter(tmp_path):
    model = perturb_parameters(save_llama(tmp_path))
    model.save_pretrained(tmp_path / "input")
    model = peft.get_peft_model(model, peft.LoraConfig(r=2, target_modules=["q_proj"]))
    model.save_pretrained(tmp_path / "input", safe_serialization=False)
    assert "adapter_model.bin" in get_refusal(tmp_path)
