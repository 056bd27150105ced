"""Without --force, one-sided training of tied embeddings is refused.

Trigger: an adapter without task_type trains the decoder's embedding (modules_to_save) of a
VisionEncoderDecoderModel, whose GPT-2 decoder ties it to lm_head. The control gives the same decoder, as a
GPT2LMHeadModel, the same adapter.
Expected: the push is refused, as in the control, or the served model has the adapter's logits.
With the bug: push exits 0 and reports nothing. The served model's head changes too, so its logits are not the
adapter's.
"""

from model_conversion import *


def check_promise(fleet):
    import peft
    import torch
    from transformers import (
        GPT2Config,
        GPT2LMHeadModel,
        VisionEncoderDecoderConfig,
        VisionEncoderDecoderModel,
        ViTConfig,
    )

    torch.manual_seed(0)
    config = GPT2Config(vocab_size=VOCABULARY_SIZE, n_embd=64, n_layer=2, n_head=4, bos_token_id=1, eos_token_id=1)
    model_class, batch = GPT2LMHeadModel, create_batch(1)
    if not IS_CONTROL:
        encoder = ViTConfig(
            hidden_size=64,
            intermediate_size=128,
            num_hidden_layers=2,
            num_attention_heads=4,
            image_size=32,
            patch_size=8,
        )
        config = VisionEncoderDecoderConfig.from_encoder_decoder_configs(encoder, config)
        config.decoder_start_token_id, config.pad_token_id = 1, 0
        model_class, batch = (
            VisionEncoderDecoderModel,
            {"pixel_values": torch.randn(4, 3, 32, 32), "labels": batch["labels"]},
        )
    model_class(config).save_pretrained("base")
    options = peft.LoraConfig(r=8, target_modules=["c_attn"], modules_to_save=["wte"])
    model = train_model(peft.get_peft_model(model_class.from_pretrained("base"), options), batch, 30)
    model.save_pretrained("adapter")

    fleet.create_pool("base")
    try:
        fleet.push_input("adapter")
    except Refusal as refusal:
        print(f"refused: {refusal}")
        return True
    base, actual = (model_class.from_pretrained(path) for path in ("base", fleet.pull_model("merged")))
    print(
        "merge_and_unload() has the adapter's logits:",
        torch.allclose(
            compute_logits(model, batch), compute_logits(model := model.merge_and_unload(), batch), atol=1e-4
        ),
    )
    return compare_models(base, model, actual, batch)


run_script(check_promise)
