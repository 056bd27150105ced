"""Models that are built in milliseconds."""

import torch
import transformers


def build_model(is_tied=False):
    torch.manual_seed(0)
    config = transformers.LlamaConfig(
        vocab_size=64,
        hidden_size=16,
        intermediate_size=64,
        num_hidden_layers=1,
        num_attention_heads=2,
        tie_word_embeddings=is_tied,
    )
    return transformers.LlamaForCausalLM(config).eval()


@torch.no_grad()
def perturb_parameters(model, scale=0.005):
    for parameter in model.parameters():
        if parameter.requires_grad:
            parameter.add_(torch.randn_like(parameter) * scale)
    return model
