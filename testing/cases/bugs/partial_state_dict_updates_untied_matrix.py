"""The table "Tied embeddings": with an untied base, an input that trains the head separately updates that matrix, and
a parameter that the checkpoint lacks gets a zero delta. Needs the mergemesh package on PYTHONPATH.

Trigger: the base is untied as checkpoints.md advises (lm_head is stored as a copy of the embedding, and
tie_word_embeddings is false). The embedding is frozen, and the pushed state dict has only the trained parameters.
The control pushes the whole state dict.
Expected: the frozen embedding keeps the base's values, and is reported as missing.
With the bug: the push succeeds, the embedding is overwritten with the trained head, and it is not reported as
missing.
"""

from model_conversion import *


def check_promise(fleet):
    import torch

    base = create_llama()
    base.lm_head.weight.data.copy_(base.model.embed_tokens.weight)
    base.save_pretrained("base")
    model, batch = load_causal_model("base"), create_batch(1)
    assert model.lm_head.weight is not model.model.embed_tokens.weight
    model.model.embed_tokens.requires_grad_(False)
    train_model(model, batch, 20)
    state_dict = {name: value for name, value in model.named_parameters() if value.requires_grad or IS_CONTROL}

    fleet.create_pool("base")
    pushed = fleet.create_client().push("pool", state_dict, checkpoint=True, wait="fleet")
    actual = load_causal_model(fleet.pull_model("merged"))
    print("missing_tensors:", pushed.missing_tensors)
    print(
        "the embedding equals the base's:",
        torch.equal(actual.model.embed_tokens.weight, base.model.embed_tokens.weight),
    )
    return compare_models(base, model, actual, batch)


run_script(check_promise)
