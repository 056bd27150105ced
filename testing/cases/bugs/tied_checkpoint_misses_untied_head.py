"""The table "Tied embeddings": a base is untied if its embedding and its head differ, and a tied checkpoint then
updates both matrices.

Trigger: the pool is created from the base's safetensors file, so it has no config. The control uses the directory.
Expected: the served head is the checkpoint's embedding.
With the bug: push exits 0, lists lm_head.weight as missing, and the head keeps the base's values.
"""

from model_conversion import *


def check_promise(fleet):
    import shutil

    base, model, batch = create_llama(), create_llama(tie_word_embeddings=True), create_batch(1)
    base.save_pretrained("base")
    model.model.load_state_dict(base.model.state_dict())
    train_model(model, batch).save_pretrained("checkpoint")

    fleet.create_pool("base" if IS_CONTROL else "base/model.safetensors")
    fleet.push_input("checkpoint", "--checkpoint")
    shutil.copytree("base", "merged")
    fleet.pull_model("merged/model.safetensors")
    return compare_models(base, model, load_causal_model("merged"), batch)


run_script(check_promise)
