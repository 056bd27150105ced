"""A delta is the fine-tune's update.

Trigger: a T5 with an F32 base is loaded in F16. transformers keeps the modules `wo` in F32, without rounding them.
Expected: the served `wo` matrices are the trained ones, as on the release 1060378.
With the bug: the base is rounded to F16 before it is subtracted from them too, which adds its rounding error.
Control: the model is loaded in F32.
"""

from model_conversion import *


def check_promise(fleet):
    import torch
    from safetensors.torch import load_file
    from transformers import T5Config, T5ForConditionalGeneration

    torch.manual_seed(0)
    config = T5Config(vocab_size=VOCABULARY_SIZE, d_model=64, d_ff=96, d_kv=16, num_heads=4, num_layers=2)
    T5ForConditionalGeneration(config).save_pretrained("base")
    fleet.create_pool("base")
    model = T5ForConditionalGeneration.from_pretrained("base", dtype="float32" if IS_CONTROL else "float16")
    perturb_parameters(model, scale=1e-4).save_pretrained("tuned")
    fleet.push_input("tuned", "--checkpoint")
    files = [load_file(f"{path}/model.safetensors") for path in ("base", "tuned", fleet.pull_model("merged"))]
    names = [name for name in files[0] if ".wo." in name]
    assert all(files[1][name].dtype == torch.float32 for name in names)
    return compare_outputs(*(torch.cat([file[name].flatten() for name in names]) for file in files), "wo")


run_script(check_promise)
