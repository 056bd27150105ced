"""Without --parent, push refuses a BF16 continuation of a version with other teams' contributions (docs/reference/parents.md),
and a retracted contribution never reappears (B8).

Trigger: in round 1 a job loads merged/, which is still the base. In round 2 it pulls again, refreshes the model with
load_state_dict, trains, and pushes its checkpoint without --parent. The control loads base/, so its config has no mark.
Expected: a refusal. With the bug: the stale mark names a version without other teams' contributions, so the node skips the
sample that detects the control. team-b's delta is merged again, and survives its retraction.
"""

from model_conversion import *


def check_promise(fleet):
    from safetensors.torch import load_file

    create_llama().bfloat16().save_pretrained("base")
    fleet.create_pool("base", "--strategy", "task_arithmetic")
    fleet.pull_model("merged")
    model = load_causal_model("base" if IS_CONTROL else "merged").float()
    ids = {}
    for seed, team in enumerate(["team-b", "team-c"]):
        train_model(load_causal_model("base").float(), create_batch(seed), 10, 1e-4).bfloat16().save_pretrained(team)
        ids[team] = fleet.push_input(team, "--checkpoint", team=team)["contribution_id"]
    model.load_state_dict(load_file(f"{fleet.pull_model('merged')}/model.safetensors"))
    train_model(model, create_batch(2), 3, 1e-4).bfloat16().save_pretrained("continuation")
    try:
        fleet.push_input("continuation", "--checkpoint")
    except Refusal as refusal:
        print("refused:", refusal)
        return True
    fleet.run_setup("retract", "pool", ids["team-b"], "--wait", "fleet", team="team-b")
    paths = "base", "team-b", fleet.pull_model("served")
    base, other, actual = (flatten_weights(load_causal_model(path)) for path in paths)
    coefficient = ((actual - base) @ (other - base) / (other - base).square().sum()).item()
    print(f"coefficient of the retracted delta in the served model: {coefficient:.3f}, expected 0")
    return abs(coefficient) < 0.3


run_script(check_promise)
