"""An adapter with only LoRA factors needs no parent (docs/reference/parents.md), and ordinary inputs need no --force.

Trigger: a team saves a pulled merge again in BF16, trains LoRA factors on that copy, and pushes the adapter. The
copy's config has _mergemesh_version, but its weights have lost the set digest.
Expected: the push is accepted, as on the release 1060378.
With the bug: "the adapter was trained on another base".
Control: the adapter is trained on the pulled directory.
"""

from model_conversion import *


def check_promise(fleet):
    import peft

    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    perturb_parameters(load_causal_model("base")).save_pretrained("team-a")
    fleet.push_input("team-a", "--checkpoint")
    load_causal_model(fleet.pull_model("merged")).bfloat16().save_pretrained("merged-bf16")
    options = peft.LoraConfig(r=8, target_modules=["q_proj", "v_proj"], task_type="CAUSAL_LM")
    model = peft.get_peft_model(load_causal_model("merged" if IS_CONTROL else "merged-bf16"), options)
    perturb_parameters(model).save_pretrained("adapter")
    fleet.push_input("adapter", team="team-b")
    return True


run_script(check_promise, is_refusal_allowed=False)
