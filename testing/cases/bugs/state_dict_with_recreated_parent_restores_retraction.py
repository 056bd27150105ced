"""A retracted contribution never reappears (B8).

Trigger: team-a trains on merged/. team-b retracts, and merged/ is deleted and pulled again. team-a pushes its weights without their
config, with --parent merged. The control does not pull again, and gives the digest.
Expected: a refusal, or a model without team-b's update.
With the bug: neither the input nor the directory has a record of the first version, so team-b's update is served again.
"""

import shutil

from model_conversion import *


def check_promise(fleet):
    create_llama().save_pretrained("base")
    fleet.create_pool("base", "--strategy", "task_arithmetic")
    for seed, team in enumerate(["team-c", "team-b"]):
        perturb_parameters(create_llama(), seed=seed + 1).save_pretrained(team)
        contribution_id = fleet.push_input(team, "--checkpoint", team=team)["contribution_id"]
    train_model(load_causal_model(fleet.pull_model("merged")), create_batch(2), 3, 1e-4).save_pretrained("step")
    os.remove("step/config.json")
    fleet.run_setup("retract", "pool", contribution_id, "--wait", "fleet", team="team-b")
    if not IS_CONTROL:
        shutil.rmtree("merged")
        fleet.pull_model("merged")
    parent = declare_parent("merged") if IS_CONTROL else "merged"
    fleet.push_input("step", "--checkpoint", "--parent", parent, "--slot", "round-2")
    paths = "base", "team-b", fleet.pull_model("served")
    base, other, actual = (load_causal_model(path).lm_head.weight.double().flatten() for path in paths)
    coefficient = ((actual - base) @ (other - base) / (other - base).square().sum()).item()
    print(f"coefficient of the retracted update of lm_head in the served model: {coefficient:.3f}, expected 0")
    return abs(coefficient) < 0.1


run_script(check_promise)
