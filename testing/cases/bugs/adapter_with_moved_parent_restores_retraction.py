"""`push --parent` refuses a directory that has another version than the training started from (docs/reference/parents.md), and a
retracted contribution never reappears (B8).

Trigger: team-a trains an adapter with modules_to_save on merged/. team-b retracts, and merged/ is pulled again, as a follower
does. team-a pushes the adapter's directory with --parent merged. The control does not pull again, and gives the digest.
Expected: a refusal, as for a checkpoint, or a model without team-b's update.
With the bug: PEFT's save_pretrained writes no mark, so the later pull is subtracted, and team-b's lm_head is served again.
"""

from model_conversion import *


def check_promise(fleet):
    import peft

    create_llama().save_pretrained("base")
    fleet.create_pool("base", "--strategy", "task_arithmetic")
    for seed, team in enumerate(["team-c", "team-b"]):
        perturb_parameters(create_llama(), seed=seed + 1).save_pretrained(team)
        contribution_id = fleet.push_input(team, "--checkpoint", team=team)["contribution_id"]
    options = peft.LoraConfig(r=8, target_modules=["q_proj"], modules_to_save=["lm_head"], task_type="CAUSAL_LM")
    model = peft.get_peft_model(load_causal_model(fleet.pull_model("merged")), options)
    train_model(model, create_batch(2), 3, 1e-4).save_pretrained("adapter")
    fleet.run_setup("retract", "pool", contribution_id, "--wait", "fleet", team="team-b")
    if not IS_CONTROL:
        fleet.pull_model("merged")
    parent = declare_parent("merged") if IS_CONTROL else "merged"
    fleet.push_input("adapter", "--parent", parent, "--slot", "round-2")
    paths = "base", "team-b", fleet.pull_model("served")
    base, other, actual = (load_causal_model(path).lm_head.weight.double().flatten() for path in paths)
    coefficient = ((actual - base) @ (other - base) / (other - base).square().sum()).item()
    print(f"coefficient of the retracted update of lm_head in the served model: {coefficient:.3f}, expected 0")
    return abs(coefficient) < 0.1


run_script(check_promise)
