"""A contribution leaves the model only by its retraction (promise 26). Needs the mergemesh package on PYTHONPATH.

Trigger: team-a loads the base, and copies only the backbone of merged/ into it with load_state_dict. It trains an
adapter with a saved lm_head, and passes the PeftModel to Client.push with the digest of merged/ as its parent.
Expected: a refusal, as PushCallback gives, or a model that keeps team-b's update.
With the bug: the parent's lm_head is subtracted from one that started at the base's, which cancels team-b's update.
Control: load_state_dict copies the whole model.
"""

from model_conversion import *


def check_promise(fleet):
    from peft import LoraConfig, get_peft_model

    create_llama().save_pretrained("base")
    fleet.create_pool("base", "--strategy", "task_arithmetic")
    perturb_parameters(create_llama()).save_pretrained("team-b")
    fleet.push_input("team-b", "--checkpoint", team="team-b")
    client = fleet.create_client()
    digest = client.pull("pool", "merged").set_digest
    model, merged_model = load_causal_model("base"), load_causal_model("merged")
    if IS_CONTROL:
        model.load_state_dict(merged_model.state_dict())
    else:
        model.model.load_state_dict(merged_model.model.state_dict())
    config = LoraConfig(r=4, target_modules=["q_proj"], modules_to_save=["lm_head"])
    model = train_model(get_peft_model(model, config), create_batch(2), 3, 1e-4)
    client.push("pool", model, parent=digest, slot="round-2", wait="fleet")
    paths = "base", "team-b", fleet.pull_model("served")
    base, other, actual = (load_causal_model(path).lm_head.weight.double().flatten() for path in paths)
    coefficient = ((actual - base) @ (other - base) / (other - base).square().sum()).item()
    print(f"coefficient of team-b's update of lm_head in the served model: {coefficient:.3f}, expected 1")
    return abs(coefficient - 1) < 0.1


run_script(check_promise)
