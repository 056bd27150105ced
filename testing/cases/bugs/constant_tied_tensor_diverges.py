"""Tied copies stay equal.

Trigger: a masked language model's head and decoder share a bias, which is zero in the base and stored under both
names. The pool's strategy is dare_linear. The control's bias is not constant.
Expected: the two served copies are equal. With the bug: each gets its own drop mask, so they differ.
"""

from model_conversion import *


def check_promise(fleet):
    import torch
    from safetensors.torch import load_file, save_file
    from transformers import BertConfig, BertForMaskedLM

    torch.manual_seed(0)
    config = BertConfig(
        vocab_size=VOCABULARY_SIZE, hidden_size=64, intermediate_size=128, num_hidden_layers=1, num_attention_heads=4
    )
    model = BertForMaskedLM(config)
    model.cls.predictions.bias.data.normal_(std=0.02 * IS_CONTROL)
    copy_state_dict = lambda: {name: value.clone() for name, value in model.state_dict().items()}
    save_file(copy_state_dict(), "base.safetensors")
    train_model(model, create_batch(1))
    save_file(copy_state_dict(), "checkpoint.safetensors")

    fleet.create_pool("base.safetensors", "--strategy", "dare_linear", "--density", "0.5")
    fleet.push_input("checkpoint.safetensors", "--checkpoint")
    actual = load_file(fleet.pull_model("merged.safetensors"))
    difference_count = int((actual["cls.predictions.bias"] != actual["cls.predictions.decoder.bias"]).sum())
    print(f"the copies of the bias differ in {difference_count} of {VOCABULARY_SIZE} elements")
    return difference_count == 0


run_script(check_promise)
