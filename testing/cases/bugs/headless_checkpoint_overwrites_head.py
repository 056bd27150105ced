"""A parameter that the checkpoint lacks gets a zero delta, and is listed as missing.

Trigger: the base has the form of flan-t5, mT5 and T5 v1.1: its own lm_head, and tie_word_embeddings=false. A team
loads it with AutoModel, which has no head, trains it and saves it. transformers 5 writes tie_word_embeddings=true
into every T5 config. The control pushes the same weights with that key set to false.
Expected: the served lm_head is the base's.
With the bug: push exits 0 and lists nothing as missing, and lm_head is overwritten with the embedding. With the
real google/flan-t5-small, the served model then repeats one token.
"""

from pathlib import Path

from model_conversion import *


def check_promise(fleet):
    import torch
    from transformers import AutoModel, T5ForConditionalGeneration

    save_untied_t5("base")
    model = perturb_parameters(AutoModel.from_pretrained("base"), 1e-3)
    model.save_pretrained("checkpoint")
    if IS_CONTROL:
        path = Path("checkpoint/config.json")
        path.write_text(json.dumps(json.loads(path.read_text()) | {"tie_word_embeddings": False}))

    fleet.create_pool("base")
    print("missing_tensors:", fleet.push_input("checkpoint", "--checkpoint")["conversion"]["missing_tensors"])
    base, expected, actual = map(
        T5ForConditionalGeneration.from_pretrained, ["base", "base", fleet.pull_model("merged")]
    )
    expected.load_state_dict(model.state_dict(), strict=False)
    assert torch.equal(expected.lm_head.weight, base.lm_head.weight)
    print("the served head is the embedding:", torch.allclose(actual.lm_head.weight, model.shared.weight, atol=1e-5))
    return compare_models(base, expected, actual, create_batch(1))


run_script(check_promise, is_refusal_allowed=False)
