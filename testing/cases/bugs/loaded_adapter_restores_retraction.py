"""A retracted contribution never reappears (B8). Needs the mergemesh package on PYTHONPATH.

Trigger: team-a trains an adapter with a saved lm_head on merged/. team-b retracts, and merged/ is pulled again. team-a
loads the adapter onto merged/ with PeftModel.from_pretrained, and passes that model to Client.push with parent="merged".
Expected: a refusal, or a model without team-b's update.
With the bug: the config names the later version, which is subtracted from the earlier version's lm_head.
Control: parent is the digest of the first pull.
"""

from model_conversion import *


def check_promise(fleet):
    from peft import LoraConfig, PeftModel, get_peft_model

    create_llama().save_pretrained("base")
    fleet.create_pool("base", "--strategy", "task_arithmetic")
    for seed, team in enumerate(["team-c", "team-b"]):
        perturb_parameters(create_llama(), seed=seed + 1).save_pretrained(team)
        contribution_id = fleet.push_input(team, "--checkpoint", team=team)["contribution_id"]
    client = fleet.create_client()
    digest = client.pull("pool", "merged").set_digest
    client.pin("pool", "start")
    config = LoraConfig(r=4, target_modules=["q_proj"], modules_to_save=["lm_head"])
    train_model(get_peft_model(load_causal_model("merged"), config), create_batch(2), 3, 1e-4).save_pretrained("step")
    fleet.run_setup("retract", "pool", contribution_id, "--wait", "fleet", team="team-b")
    model = PeftModel.from_pretrained(load_causal_model(fleet.pull_model("merged")), "step")
    client.push("pool", model, parent=digest if IS_CONTROL else "merged", slot="round-2", wait="fleet")
    paths = "base", "team-b", fleet.pull_model("served")
    base, other, actual = (load_causal_model(path).lm_head.weight.double().flatten() for path in paths)
    coefficient = ((actual - base) @ (other - base) / (other - base).square().sum()).item()
    print(f"coefficient of the retracted update of lm_head in the served model: {coefficient:.3f}, expected 0")
    return abs(coefficient) < 0.1


run_script(check_promise)
