"""An omitted tensor gets another's update only if the trained model shared the two."""

import json
import shutil

import peft
import pytest
import torch
import transformers
from safetensors.torch import load_file, save_file

from small_models import build_model, perturb_parameters
from test_input_forms import (
    SIZES,
    VISION,
    check_merge,
    edit_json,
    get_refusal,
    run_merge,
    save_adapter,
    save_llama,
    save_state_dict,
)

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

T5_SIZES = {"vocab_size": 64, "d_model": 16, "d_ff": 24, "d_kv": 8, "num_layers": 1, "num_heads": 2}
GPT2 = {"vocab_size": 64, "n_embd": 32, "n_layer": 1, "n_head": 4}
UNDECIDED = "the configs do not show whether the trained model tied the two"


def save_untied_t5(directory, model_type="t5", has_copies=False):
    """Save a base with its own head, as flan-t5 has, and return the model that it loads as."""
    config = transformers.AutoConfig.for_model(model_type, **T5_SIZES)
    model = transformers.AutoModelForSeq2SeqLM.from_config(config)
    tensors = {
        name: value.clone()
        for name, value in model.state_dict().items()
        if has_copies or "embed_tokens" not in name
    }
    (directory / "base").mkdir()
    tensors["lm_head.weight"] = torch.randn(64, 16)
    save_file(tensors, directory / "base/model.safetensors", {"format": "pt"})
    options = T5_SIZES | {"model_type": model_type, "tie_word_embeddings": False}
    (directory / "base/config.json").write_text(json.dumps(options))
    return type(model).from_pretrained(directory / "base")


def save_trained_parameters(model, directory):
    parameters = perturb_parameters(model).named_parameters()
    (directory / "input").mkdir()
    tensors = {name: value.data for name, value in parameters if value.requires_grad}
    save_file(tensors, directory / "input/state_dict.safetensors")


def check_partial_merge(directory, expected_model):
    """Return the tensors that are reported as missing."""
    result = run_merge(directory)
    merged_model = type(expected_model).from_pretrained(directory / "output")
    torch.testing.assert_close(merged_model.state_dict(), expected_model.state_dict())
    return next(iter(result.get("missing_tensors", {}).values()), [])


@pytest.mark.parametrize("model_type", ["t5", "mt5", "umt5", "longt5"])
@pytest.mark.parametrize("has_copies", [False, True])
def test_keeps_the_head_that_a_headless_checkpoint_lacks(model_type, has_copies, tmp_path):
    model = save_untied_t5(tmp_path, model_type, has_copies)
    body = perturb_parameters(transformers.AutoModel.from_pretrained(tmp_path / "base"))
    body.save_pretrained(tmp_path / "input")
    model.load_state_dict(body.state_dict(), strict=False)
    assert check_partial_merge(tmp_path, model) == ["lm_head.weight"]


def test_refuses_a_t5_checkpoint_whose_head_is_tied_or_omitted(tmp_path):
    model = perturb_parameters(save_untied_t5(tmp_path))
    tensors = {name: value for name, value in model.state_dict().items() if "lm_head" not in name}
    model.save_pretrained(tmp_path / "input", state_dict=tensors)
    assert UNDECIDED in get_refusal(tmp_path)
    assert [*run_merge(tmp_path, "--force")["missing_tensors"].values()] == [["lm_head.weight"]]


@pytest.mark.parametrize("is_tied", [False, True])
def test_updates_every_copy_of_a_shared_embedding(is_tied, tmp_path):
    model = perturb_parameters(save_untied_t5(tmp_path, has_copies=True))
    model.save_pretrained(tmp_path / "input")
    edit_json(tmp_path / "input/config.json", tie_word_embeddings=is_tied)
    check_merge(tmp_path, model)


def test_keeps_a_frozen_embedding_that_equals_the_untied_head(tmp_path):
    model = build_model()
    model.lm_head.weight.data.copy_(model.model.embed_tokens.weight)
    model.save_pretrained(tmp_path / "base")
    model.model.embed_tokens.requires_grad_(False)
    save_trained_parameters(model, tmp_path)
    assert check_partial_merge(tmp_path, model) == ["model.embed_tokens.weight"]


def test_keeps_the_frozen_embedding_of_an_encoder_that_equals_its_decoder(tmp_path):
    configs = [transformers.BertConfig(**SIZES, vocab_size=64) for _ in range(2)]
    config = transformers.EncoderDecoderConfig.from_encoder_decoder_configs(*configs)
    model = transformers.EncoderDecoderModel(config)
    model.decoder.bert.load_state_dict(model.encoder.state_dict(), strict=False)
    model.save_pretrained(tmp_path / "base")
    model.encoder.requires_grad_(False)
    save_trained_parameters(model, tmp_path)
    assert "encoder.embeddings.word_embeddings.weight" in check_partial_merge(tmp_path, model)


def test_refuses_an_omitted_copy_in_a_model_of_unknown_type(tmp_path):
    tensor = torch.randn(8, 8)
    for name, tensors in [
        ("base", {"a": tensor, "b": tensor + 0}),
        ("input", {"a": tensor + 0.01}),
    ]:
        (tmp_path / name).mkdir()
        save_file(tensors, tmp_path / name / "model.safetensors")
    assert UNDECIDED in get_refusal(tmp_path)


def test_updates_the_separate_head_of_a_base_without_a_config(tmp_path):
    model = build_model(is_tied=True)
    model.model.load_state_dict(save_llama(tmp_path).model.state_dict())
    perturb_parameters(model).save_pretrained(tmp_path / "input")
    shutil.copytree(tmp_path / "base", tmp_path / "output")
    (tmp_path / "base/config.json").unlink()
    check_merge(tmp_path, model)


def test_refuses_trainable_tokens_that_peft_may_apply_to_a_separate_head(tmp_path):
    model = save_untied_t5(tmp_path)
    save_adapter(tmp_path, model, target_modules=["q"], trainable_token_indices=[3])
    assert UNDECIDED in get_refusal(tmp_path)


def build_captioning_model():
    configs = transformers.ViTConfig(**VISION), transformers.GPT2Config(**GPT2)
    config = transformers.VisionEncoderDecoderConfig.from_encoder_decoder_configs(*configs)
    return transformers.VisionEncoderDecoderModel(config)


def build_marian_model():
    sizes = {"d_model": 16, "encoder_layers": 1, "decoder_layers": 1, "vocab_size": 64}
    tokens = {"pad_token_id": 1, "decoder_start_token_id": 1}
    return transformers.MarianMTModel(transformers.MarianConfig(**sizes, **tokens))


@pytest.mark.parametrize(
    ("build_base", "embedding"),
    [
        (build_captioning_model, "wte"),
        (build_marian_model, "shared"),
        (lambda: transformers.CTRLLMHeadModel(transformers.CTRLConfig(**GPT2, dff=8)), "w"),
        (
            lambda: transformers.XLNetLMHeadModel(
                transformers.XLNetConfig(vocab_size=64, d_model=16, n_layer=1, d_inner=8)
            ),
            "word_embedding",
        ),
    ],
)
def test_refuses_an_adapter_of_one_use_of_a_tied_embedding(build_base, embedding, tmp_path):
    model = build_base()
    model.save_pretrained(tmp_path / "base")
    model = peft.get_peft_model(model, peft.LoraConfig(r=2, target_modules=[embedding]))
    perturb_parameters(model, 0.05).save_pretrained(tmp_path / "input", save_embedding_layers=False)
    assert "the base has tied embeddings" in get_refusal(tmp_path)


@pytest.mark.parametrize("spec_version", [None, 2])
def test_keeps_the_copies_of_a_constant_bias_equal_under_dare(spec_version, tmp_path):
    model = transformers.BertForMaskedLM(transformers.BertConfig(**SIZES, vocab_size=64))
    save_state_dict(model, tmp_path / "base/model.safetensors")
    save_state_dict(perturb_parameters(model), tmp_path / "input/model.safetensors")
    flags = [f"--spec-version={spec_version}"] if spec_version else []
    result = run_merge(tmp_path, *flags, "--density=0.5", strategy="dare_linear")
    assert result["recipe"]["spec_version"] == (spec_version or 3)
    tensors = load_file(tmp_path / "output/model.safetensors")
    copies = tensors["cls.predictions.bias"], tensors["cls.predictions.decoder.bias"]
    assert torch.equal(*copies) == (spec_version is None)
