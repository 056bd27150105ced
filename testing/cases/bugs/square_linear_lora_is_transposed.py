"""An adapter's delta is the update of merge_and_unload() for Linear and Conv1D layers.

Trigger: one LoRA adapter on a ViT encoder (nn.Linear) and a GPT-2 decoder (Conv1D), the usual image captioning
model. PEFT saves fan_in_fan_out=true, the value of the last adapted layer. The control adapts only the encoder.
Expected: the pulled model has the logits of merge_and_unload().
With the bug: push exits 0 and reports nothing, and every square Linear layer of the encoder gets (B A)^T instead of
B A.
"""

from model_conversion import *


def check_promise(fleet):
    import peft
    import torch
    from transformers import GPT2Config, VisionEncoderDecoderConfig, VisionEncoderDecoderModel, ViTConfig

    torch.manual_seed(0)
    encoder = ViTConfig(
        hidden_size=64, intermediate_size=128, num_hidden_layers=2, num_attention_heads=4, image_size=32, patch_size=8
    )
    decoder = GPT2Config(vocab_size=VOCABULARY_SIZE, n_embd=64, n_layer=2, n_head=4, bos_token_id=1, eos_token_id=1)
    config = VisionEncoderDecoderConfig.from_encoder_decoder_configs(encoder, decoder)
    config.decoder_start_token_id, config.pad_token_id = 1, 0
    VisionEncoderDecoderModel(config).save_pretrained("base")
    load_model = VisionEncoderDecoderModel.from_pretrained

    targets = ["q_proj", "v_proj"] + ([] if IS_CONTROL else ["c_attn"])
    model = peft.get_peft_model(load_model("base"), peft.LoraConfig(r=8, lora_alpha=32, target_modules=targets))
    batch = {"pixel_values": torch.randn(4, 3, 32, 32), "labels": create_batch(1, 4)["labels"]}
    train_model(model, batch, 40, 3e-3).save_pretrained("adapter")

    fleet.create_pool("base")
    fleet.push_input("adapter")
    base, actual = load_model("base"), load_model(fleet.pull_model("merged"))
    expected = peft.PeftModel.from_pretrained(load_model("base"), "adapter").merge_and_unload()
    for name, value in expected.state_dict().items():
        expected_update, actual_update = (item - base.state_dict()[name] for item in (value, actual.state_dict()[name]))
        if not torch.allclose(actual_update, expected_update, atol=1e-5):
            print(f"{name} differs; is transposed: {torch.allclose(actual_update, expected_update.T, atol=1e-5)}")
    return compare_models(base, expected, actual, batch)


run_script(check_promise, is_refusal_allowed=False)
