"""An adapter with only LoRA factors needs no parent (docs/reference/parents.md). Needs the mergemesh package on PYTHONPATH.

Trigger: team-c trains only LoRA factors on the pulled directory `merged`. During the training, the directory is
pulled again with a later version, as a follower does. team-c then calls Client.push with the PeftModel.
Expected: the push is accepted, as on the release 1060378.
With the bug: every frozen tensor counts as trained, and the push is refused.
Control: the later version is pulled into another directory.
"""

from model_conversion import *


def check_promise(fleet):
    import peft

    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    for seed, team in enumerate(["team-a", "team-b"]):
        train_model(load_causal_model("base"), create_batch(seed), 10, 1e-4).save_pretrained(team)
    fleet.push_input("team-a", "--checkpoint")
    options = peft.LoraConfig(r=8, target_modules=["q_proj", "v_proj"], task_type="CAUSAL_LM")
    model = train_model(peft.get_peft_model(load_causal_model(fleet.pull_model("merged")), options), create_batch(2))
    fleet.push_input("team-b", "--checkpoint", team="team-b")
    fleet.pull_model("other" if IS_CONTROL else "merged")
    fleet.create_client("team-c").push("pool", model)
    return True


run_script(check_promise, is_refusal_allowed=False)
