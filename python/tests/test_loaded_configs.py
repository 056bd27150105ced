"""Two configs have one architecture if their library loads the same values from them."""

import json

import pytest
import torch
import transformers
from safetensors.torch import save_file

from test_input_forms import get_refusal, run_merge

POOLING = {"word_embedding_dimension": 4, "pooling_mode_cls_token": False}
MROPE = {"type": "mrope", "mrope_section": [16, 24, 24]}


def save_models(directory, base_config, input_config):
    for name, config, value in [("base", base_config, 1.0), ("input", input_config, 1.5)]:
        (directory / name).mkdir(exist_ok=True)
        (directory / name / "config.json").write_text(json.dumps(config))
        save_file({"weight": torch.full([1], value)}, directory / name / "model.safetensors")


def save_again(config):
    """Return what `transformers` saves after it has loaded `config`."""
    options = json.loads(json.dumps(config))
    return json.loads(transformers.AutoConfig.for_model(**options).to_json_string())


@pytest.mark.parametrize(
    ("base_config", "changes", "key"),
    [
        ({"model_type": "llama"}, {"rope_theta": 1e6}, "rope_theta"),
        ({"model_type": "llama"}, {"partial_rotary_factor": 0.5}, "partial_rotary_factor"),
        ({"model_type": "gpt_neox", "rotary_emb_base": 500}, {"rotary_emb_base": 9}, "rope_theta"),
        ({"model_type": "mistral", "sliding_window": None}, {"sliding_window": 8}, "sliding_w"),
        ({"model_type": "mistral"}, {"sliding_window": None}, "sliding_window"),
        ({"model_type": "gemma2"}, {"final_logit_softcapping": None}, "final_logit_softcapping"),
        ({"model_type": "bert"}, {"is_decoder": True}, "is_decoder"),
        ({"model_type": "esm", "vocab_size": 8}, {"token_dropout": True}, "token_dropout"),
        ({"model_type": "t5"}, {"tie_word_embeddings": False}, "scale_decoder_outputs"),
        ({"model_type": "qwen2_vl", "rope_theta": 1e6}, {"rope_theta": 5e6}, "rope_theta"),
        (
            {"model_type": "llava", "text_config": {"model_type": "llama"}},
            {"text_config": {"model_type": "llama", "rms_norm_eps": 0.1}},
            "text_config.rms_norm_eps",
        ),
    ],
)
def test_refuses_a_changed_value_that_the_base_omits(base_config, changes, key, tmp_path):
    save_models(tmp_path, base_config, save_again(base_config | changes))
    assert key in get_refusal(tmp_path)
    save_models(tmp_path, base_config, save_again(base_config))
    run_merge(tmp_path)


@pytest.mark.parametrize(
    "config",
    [
        {"model_type": "qwen2_vl", "rope_scaling": MROPE, "rope_theta": 1e6},
        {"model_type": "gemma", "hidden_act": "gelu"},
        {"model_type": "qwen2_moe", "sliding_window": 32768, "use_sliding_window": False},
        {"model_type": "whisper", "forced_decoder_ids": [[1, 5]], "num_hidden_layers": 4},
        {"model_type": "granitemoehybrid", "num_hidden_layers": 1, "layer_types": ["mamba"]},
    ],
)
def test_accepts_a_config_that_loading_rewrites(config, tmp_path):
    save_models(tmp_path, config, save_again(config))
    run_merge(tmp_path)


def test_accepts_a_value_that_the_model_class_assigns(tmp_path):
    config = {"model_type": "t5", "is_encoder_decoder": True, "num_layers": 1, "vocab_size": 8}
    model = transformers.T5EncoderModel(transformers.AutoConfig.for_model(**config))
    assert not model.config.is_encoder_decoder
    save_models(tmp_path, config, json.loads(model.config.to_json_string()))
    run_merge(tmp_path)


@pytest.mark.parametrize(
    ("changes", "key"),
    [
        ({"pooling_mode": "mean"}, None),
        ({"pooling_mode": "cls"}, "pooling_mode"),
        ({"pooling_mode": ["mean", "max"]}, "pooling_mode"),
        ({"pooling_mode": "mean", "include_prompt": False}, "include_prompt"),
    ],
)
def test_compares_pooling_modes_across_releases(changes, key, tmp_path):
    base_config = POOLING | {"pooling_mode_mean_tokens": True}
    save_models(tmp_path, base_config, {"embedding_dimension": 4, "include_prompt": True} | changes)
    if key:
        assert key in get_refusal(tmp_path)
    else:
        assert "file_differences" not in run_merge(tmp_path)


def test_knows_the_defaults_of_diffusers(tmp_path):
    config = {"_class_name": "UNet2DConditionModel", "_diffusers_version": "0.6.0"}
    save_models(tmp_path, config, config | {"resnet_out_scale_factor": 1.0})
    assert "file_differences" not in run_merge(tmp_path)
    save_models(tmp_path, config, config | {"resnet_out_scale_factor": 2.0})
    assert "resnet_out_scale_factor" in get_refusal(tmp_path)
