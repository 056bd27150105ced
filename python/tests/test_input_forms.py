"""Inputs whose names, layouts or arithmetic differ from the base's files, on small models.

`scripts/sweep_architectures.py` tries the same kinds on every architecture.
"""

import dataclasses
import json
import shutil
import subprocess
import sys

import peft
import pytest
import torch
import transformers
from safetensors.torch import load_file, save_file

from product import REPOSITORY_ROOT, create_client, run_command
from small_models import build_model, perturb_parameters

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::RuntimeWarning")

SIZES = {
    "hidden_size": 32,
    "intermediate_size": 48,
    "num_hidden_layers": 2,
    "num_attention_heads": 4,
}
TEXT = SIZES | {"vocab_size": 64, "num_key_value_heads": 2, "head_dim": 8, "pad_token_id": 0}
EXPERTS = TEXT | {"num_experts_per_tok": 2, "num_local_experts": 3}
VISION = SIZES | {"image_size": 16, "patch_size": 8}
CONFIGS = {
    # Modules move, and two towers have equal layers.
    "gemma3": transformers.Gemma3Config(
        text_config=TEXT, vision_config=VISION, mm_tokens_per_image=4
    ),
    # Experts are stacked and fused, and the fused matrix is square.
    "mixtral": transformers.MixtralConfig(**EXPERTS | {"intermediate_size": 16}),
    # The files have stacks of (input, output), and one of them is square.
    "gpt_oss": transformers.GptOssConfig(**EXPERTS | {"intermediate_size": 32}),
    # A fused projection is split.
    "nomic_bert": transformers.NomicBertConfig(**SIZES, vocab_size=64, head_dim=8),
    # Layers get other names.
    "vit": transformers.ViTConfig(**VISION),
    # The head's bias is tied.
    "bert": transformers.BertConfig(**SIZES, vocab_size=64, architectures=["BertForMaskedLM"]),
    "gpt2": transformers.GPT2Config(n_embd=32, n_layer=1, n_head=4, vocab_size=64),
}
EXPERT_TARGETS = ["experts.gate_up_proj", "experts.down_proj"]


def save_base(directory, model_type):
    """Save a base, and return the model that a team would load from it."""
    torch.manual_seed(0)
    config = CONFIGS[model_type]
    if config.architectures:
        model = getattr(transformers, config.architectures[0])(config)
    else:
        model = transformers.AutoModel.from_config(config)
    perturb_parameters(model, 0.02).save_pretrained(directory / "base")
    return type(model).from_pretrained(directory / "base")


def save_llama(directory, is_tied=False):
    build_model(is_tied).save_pretrained(directory / "base")
    return transformers.LlamaForCausalLM.from_pretrained(directory / "base")


def save_state_dict(model, path):
    path.parent.mkdir(exist_ok=True)
    save_file({name: value.clone() for name, value in model.state_dict().items()}, path)


def save_adapter(directory, model, **options):
    """Save an adapter in `directory / "input"`, and return PEFT's merge."""
    model = peft.get_peft_model(model, peft.LoraConfig(r=2, lora_alpha=6, **options))
    perturb_parameters(model, 0.05).save_pretrained(directory / "input")
    return model.merge_and_unload()


def edit_json(path, **changes):
    path.write_text(json.dumps(json.loads(path.read_text()) | changes))


def run_merge(directory, *flags, expected_status=0, strategy="average"):
    if not (directory / "output").exists():
        shutil.copytree(directory / "base", directory / "output")
    return run_command(
        "merge",
        f"--base={directory / 'base'}",
        f"--output={directory / 'output/model.safetensors'}",
        *(f"--strategy={strategy}", "--checkpoint", *flags, directory / "input"),
        expected_status=expected_status,
    )


def get_refusal(directory):
    return run_merge(directory, expected_status=1)["error"]["message"]


def check_merge(directory, expected_model):
    result = run_merge(directory)
    merged_model = type(expected_model).from_pretrained(directory / "output")
    torch.testing.assert_close(merged_model.state_dict(), expected_model.state_dict())
    assert "missing_tensors" not in result
    return result


@pytest.mark.parametrize("model_type", CONFIGS)
@pytest.mark.parametrize("has_config", [True, False])
def test_merges_lora_on_every_linear_layer(model_type, has_config, tmp_path):
    model = save_base(tmp_path, model_type)
    expected_model = save_adapter(tmp_path, model, target_modules="all-linear")
    shutil.copytree(tmp_path / "base", tmp_path / "output")
    if not has_config:
        (tmp_path / "base/config.json").unlink()
    check_merge(tmp_path, expected_model)


@pytest.mark.parametrize("model_type", CONFIGS)
def test_gives_a_state_dict_the_id_of_its_saved_checkpoint(model_type, tmp_path):
    model = perturb_parameters(save_base(tmp_path, model_type))
    model.save_pretrained(tmp_path / "input")
    set_digest = run_merge(tmp_path)["set_digest"]
    shutil.rmtree(tmp_path / "input")
    save_state_dict(model, tmp_path / "input/state_dict.safetensors")
    assert check_merge(tmp_path, model)["set_digest"] == set_digest


@pytest.mark.parametrize("model_type", CONFIGS)
def test_merges_a_saved_checkpoint_into_a_base_from_a_state_dict(model_type, tmp_path):
    model = save_base(tmp_path, model_type)
    save_state_dict(model, tmp_path / "base/loaded")
    (tmp_path / "base/loaded").replace(tmp_path / "base/model.safetensors")
    perturb_parameters(model).save_pretrained(tmp_path / "input")
    check_merge(tmp_path, model)


@pytest.mark.parametrize("model_type", ["mixtral", "gpt_oss"])
@pytest.mark.parametrize("targets", [EXPERT_TARGETS, EXPERT_TARGETS[:1], EXPERT_TARGETS[1:]])
def test_orients_the_factors_of_stacked_experts(model_type, targets, tmp_path):
    options = {"target_parameters": targets, "alpha_pattern": {"experts.down_proj": 1}}
    model = save_base(tmp_path, model_type)
    check_merge(tmp_path, save_adapter(tmp_path, model, target_modules=["q_proj"], **options))


def test_refuses_square_experts_whose_orientation_is_unknown(tmp_path):
    model = save_base(tmp_path, "gpt_oss")
    save_adapter(tmp_path, model, target_modules=[], target_parameters=EXPERT_TARGETS[1:])
    (tmp_path / "base/config.json").unlink()
    assert "both orientations" in get_refusal(tmp_path)


def test_pushes_expert_factors_with_the_id_of_the_offline_merge(cluster, tmp_path):
    client, model = create_client(cluster.nodes[0]), save_base(tmp_path, "mixtral")
    client.create_pool("experts", tmp_path / "base", strategy="average")
    expected = check_merge(tmp_path, save_adapter(tmp_path, model, target_modules="all-linear"))
    client.push("experts", tmp_path / "input", wait="node")
    assert client.pull("experts", tmp_path / "pulled").model_hash == expected["model_hash"]


@pytest.mark.parametrize(
    ("model_type", "targets"),
    [
        ("gemma3", ["q_proj", "patch_embedding"]),
        ("gpt2", ["c_attn", "c_proj", "wpe"]),
        ("nomic_bert", ["q_proj", "v_proj"]),
    ],
)
def test_merges_dora(model_type, targets, tmp_path):
    model = save_base(tmp_path, model_type)
    check_merge(tmp_path, save_adapter(tmp_path, model, target_modules=targets, use_dora=True))


def test_pushes_dora_once_it_is_trained(cluster, tmp_path):
    client, model = create_client(cluster.nodes[0]), save_llama(tmp_path)
    client.create_pool("dora", tmp_path / "base", strategy="average")
    model = peft.get_peft_model(model, peft.LoraConfig(target_modules=["q_proj"], use_dora=True))
    model.save_pretrained(tmp_path / "input")
    assert "untrained adapter" in get_refusal(tmp_path)
    client.push("dora", perturb_parameters(model, 0.05), wait="node")
    merged = load_file(client.pull("dora", tmp_path / "merged.safetensors").path)
    torch.testing.assert_close(merged, model.merge_and_unload().state_dict())


@pytest.mark.parametrize("layout", ["tied-once", "tied-twice", "untied"])
@pytest.mark.parametrize("indexes", [[7, 2, 3], {"embed_tokens": [5], "lm_head": [5]}])
def test_merges_trainable_tokens(layout, indexes, tmp_path):
    model = save_llama(tmp_path, is_tied=layout != "untied")
    if layout == "tied-twice":
        save_state_dict(model, tmp_path / "base/loaded")
        (tmp_path / "base/loaded").replace(tmp_path / "base/model.safetensors")
    options = {"target_modules": ["q_proj"], "trainable_token_indices": indexes}
    check_merge(tmp_path, save_adapter(tmp_path, model, **options))


@pytest.mark.parametrize("is_tied", [False, True])
@pytest.mark.parametrize("kind", ["checkpoint", "adapter", "tokens"])
def test_keeps_the_padding_rows_that_an_input_lacks(is_tied, kind, tmp_path):
    model = save_llama(tmp_path, is_tied)
    expected = {name: value.clone() for name, value in model.state_dict().items()}
    model.resize_token_embeddings(60)
    if kind == "checkpoint":
        perturb_parameters(model).save_pretrained(tmp_path / "input")
    else:
        indexes = [59] if kind == "tokens" else None
        model = save_adapter(
            tmp_path, model, target_modules=["q_proj"], trainable_token_indices=indexes
        )
    for name, value in model.state_dict().items():
        expected[name][: len(value)] = value
    run_merge(tmp_path)
    merged_model = type(model).from_pretrained(tmp_path / "output")
    torch.testing.assert_close(merged_model.state_dict(), expected)


def test_says_how_to_create_a_pool_that_can_hold_an_input(tmp_path):
    for token_count in [16, 80]:
        model = save_llama(tmp_path)
        model.resize_token_embeddings(token_count, mean_resizing=False)
        model.save_pretrained(tmp_path / "input")
        assert "resize_token_embeddings on the base" in get_refusal(tmp_path)
    model = transformers.LlamaForSequenceClassification.from_pretrained(tmp_path / "base")
    model.save_pretrained(tmp_path / "input")
    assert "For a new head, load the base with that head" in get_refusal(tmp_path)
    flags = ("--base=Qwen/Qwen3-0.6B", "--strategy=average", f"--output={tmp_path / 'merged'}")
    result = run_command("merge", *flags, expected_status=1)
    assert "hf download Qwen/Qwen3-0.6B --local-dir" in result["error"]["message"]


def test_ignores_parameters_that_the_base_omits_and_inference_does_not_need(tmp_path):
    tensors = perturb_parameters(save_llama(tmp_path)).state_dict()
    extras = {"model.masked_spec_embed": torch.rand(16), "final_logits_bias": torch.zeros(1, 64)}
    (tmp_path / "input").mkdir()
    save_file(tensors | extras, tmp_path / "input/model.safetensors")
    assert [*run_merge(tmp_path)["ignored_tensors"].values()] == [sorted(extras)]
    save_file(tensors | {"lm_head.bias": torch.ones(64)}, tmp_path / "input/model.safetensors")
    assert "lm_head.bias" in get_refusal(tmp_path)


def test_ignores_options_that_do_not_change_the_update(tmp_path):
    expected_model = save_adapter(tmp_path, save_llama(tmp_path), target_modules=["q_proj"])
    path = tmp_path / "input/adapter_config.json"
    options = dataclasses.asdict(peft.LoraConfig.from_pretrained(tmp_path / "input"))
    path.write_text(json.dumps(options, default=sorted))
    set_digest = check_merge(tmp_path, expected_model)["set_digest"]
    edit_json(path, trainer_name="example")
    assert "--force ignores it" in get_refusal(tmp_path)
    assert run_merge(tmp_path, "--force")["set_digest"] == set_digest


@pytest.mark.parametrize(
    ("prefix", "suffixes", "alpha"),
    [
        ("", ["lora_A", "lora_B"], 6),
        ("transformer.", ["lora_A", "lora_B"], 6),
        ("unet.", ["lora.down", "lora.up"], None),
    ],
)
def test_merges_and_pulls_a_diffusers_adapter(prefix, suffixes, alpha, cluster, tmp_path):
    client, pool = create_client(cluster.nodes[0]), f"diffusers-{prefix}0"
    weight, factor_a, factor_b = torch.randn(8, 8), torch.randn(2, 8), torch.randn(8, 2)
    for name in ["base", "input"]:
        (tmp_path / name).mkdir()
    (tmp_path / "base/config.json").write_text('{"_diffusers_version": "0.44.0"}')
    weights_name = "diffusion_pytorch_model.safetensors"
    save_file({"attn.to_q.weight": weight}, tmp_path / "base" / weights_name)
    options = peft.LoraConfig(r=2, lora_alpha=alpha, target_modules=["to_q"]).to_dict()
    text = json.dumps({prefix + name: value for name, value in options.items()}, default=sorted)
    names = [f"{prefix}attn.to_q.{suffix}.weight" for suffix in suffixes]
    save_file(
        dict(zip(names, [factor_a, factor_b], strict=True)),
        tmp_path / "input/pytorch_lora_weights.safetensors",
        {"lora_adapter_metadata": text} if alpha else None,
    )
    client.create_pool(pool, tmp_path / "base", strategy="average")
    client.push(pool, tmp_path / "input", wait="node")
    for _ in range(2):
        assert client.pull(pool, tmp_path / "pulled").path == tmp_path / "pulled" / weights_name
    expected = weight + (alpha or 2) / 2 * factor_b @ factor_a
    merged = load_file(tmp_path / "pulled" / weights_name)
    torch.testing.assert_close(merged, {"attn.to_q.weight": expected})


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue")
def test_accepts_a_state_dict_whose_submodel_has_its_own_renaming_rules():
    command = [sys.executable, REPOSITORY_ROOT / "scripts/sweep_architectures.py", "mask2former"]
    flags = ["--task=encoder", "--kinds=state_dict", "--jobs=1"]
    report = subprocess.run([*command, *flags], capture_output=True, text=True, check=True).stdout
    assert "state_dict: {'correct': 1}" in report
