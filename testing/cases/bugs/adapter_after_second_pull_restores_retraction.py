"""A retracted contribution never reappears (B8), and push refuses an adapter with saved modules that was trained from a
version with other teams' contributions (docs/reference/parents.md).

Trigger: team-a trains an adapter with modules_to_save on merged/, which has team-b's delta. team-b retracts, and merged/ is
pulled again, as a follower does. team-a pushes the adapter's directory without --parent. The control does not pull again.
Expected: a refusal. With the bug: the directory's new version has no other team's contribution, so nothing is checked, and
team-b's retracted update of lm_head is served again.
"""

from model_conversion import *


def check_promise(fleet):
    import peft

    create_llama().bfloat16().save_pretrained("base")
    fleet.create_pool("base")
    perturb_parameters(load_causal_model("base")).save_pretrained("team-b")
    contribution_id = fleet.push_input("team-b", "--checkpoint", team="team-b")["contribution_id"]
    options = peft.LoraConfig(r=8, target_modules=["q_proj"], modules_to_save=["lm_head"], task_type="CAUSAL_LM")
    model = peft.get_peft_model(load_causal_model(fleet.pull_model("merged")), options)
    train_model(model, create_batch(2), 3, 1e-4).save_pretrained("adapter")
    fleet.run_setup("retract", "pool", contribution_id, "--wait", "fleet", team="team-b")
    if not IS_CONTROL:
        fleet.pull_model("merged")
    try:
        fleet.push_input("adapter")
    except Refusal as refusal:
        print("refused:", refusal)
        return True
    paths = "base", "team-b", fleet.pull_model("served")
    base, other, actual = (load_causal_model(path).lm_head.weight.double().flatten() for path in paths)
    coefficient = ((actual - base) @ (other - base) / (other - base).square().sum()).item()
    print(f"coefficient of the retracted update of lm_head in the served model: {coefficient:.3f}, expected 0")
    return abs(coefficient) < 0.1


run_script(check_promise)
