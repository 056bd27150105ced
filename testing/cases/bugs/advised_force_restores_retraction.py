"""A retracted contribution never reappears (B8), and a refusal names a remedy that gives the right model.

Trigger: merged/ is pulled in two rounds. team-a trains an adapter with modules_to_save on its current version, and pushes it
without --parent. The refusal says "pass --force if it is the current one", so team-a adds --force. team-b then retracts.
The control pulls once. Its refusal advises --parent, which team-a adds.
Expected: team-b's update leaves the model. With the bug: --force subtracts the base, so the adapter keeps that update.
"""

from model_conversion import *


def check_promise(fleet):
    import peft

    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    if not IS_CONTROL:
        fleet.pull_model("merged")
    perturb_parameters(load_causal_model("base")).save_pretrained("team-b")
    contribution_id = fleet.push_input("team-b", "--checkpoint", team="team-b")["contribution_id"]
    options = peft.LoraConfig(r=8, target_modules=["q_proj"], modules_to_save=["lm_head"], task_type="CAUSAL_LM")
    model = peft.get_peft_model(load_causal_model(fleet.pull_model("merged")), options)
    train_model(model, create_batch(2), 3, 1e-4).save_pretrained("adapter")
    try:
        fleet.push_input("adapter")
    except Refusal as refusal:
        print("refused:", refusal)
        is_force_advised = "or pass --force if it is the current one" in str(refusal)
        digest = json.load(open("merged/config.json"))["_mergemesh_version"]
        fleet.push_input("adapter", *(["--force"] if is_force_advised else ["--parent", digest]))
    fleet.run_setup("retract", "pool", contribution_id, "--wait", "fleet", team="team-b")
    paths = "base", "team-b", fleet.pull_model("served")
    base, other, actual = (load_causal_model(path).lm_head.weight.double().flatten() for path in paths)
    coefficient = ((actual - base) @ (other - base) / (other - base).square().sum()).item()
    print(f"coefficient of the retracted update of lm_head in the served model: {coefficient:.3f}, expected 0")
    return abs(coefficient) < 0.1


run_script(check_promise, is_refusal_allowed=False)
