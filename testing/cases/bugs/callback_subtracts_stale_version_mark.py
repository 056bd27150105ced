"""With parent=, a run subtracts the version that it started from (docs/reference/python.md), and a retracted contribution never
reappears (B8). Needs the mergemesh package on PYTHONPATH.

Trigger: a job loads merged/. For its next round it pulls merged/ again, which now has team-c's delta too, and refreshes
the model in place with load_state_dict. It trains with PushCallback(parent="merged"). Then team-c retracts.
The control refreshes the model with from_pretrained. --force also passes force=True, which overrides the config's mark.
Expected: team-c's delta is in the served model once, and not at all after its retraction; or train() refuses.
With the bug: the callback subtracts the version in the config's stale mark instead of the directory, without a warning.
team-c's delta counts twice, and once after its retraction.
"""

from model_conversion import *


def check_promise(fleet):
    from mergemesh.trainer import PushCallback
    from safetensors.torch import load_file
    from transformers import Trainer, TrainingArguments

    def push_and_pull(team, seed):
        perturb_parameters(create_llama(), seed=seed).save_pretrained(team)
        result = fleet.run_setup("push", "pool", team, "--checkpoint", "--wait", "fleet", team=team)
        fleet.pull_model("merged")
        return result["contribution_id"]

    def compute_coefficient():
        paths = "base", "team-c", fleet.pull_model("served")
        base, other, actual = (flatten_weights(load_causal_model(path)) for path in paths)
        return ((actual - base) @ (other - base) / (other - base).square().sum()).item()

    create_llama().save_pretrained("base")
    fleet.create_pool("base", "--strategy", "task_arithmetic")
    push_and_pull("team-b", 1)
    model = load_causal_model("merged")
    contribution_id = push_and_pull("team-c", 2)
    if IS_CONTROL:
        model = load_causal_model("merged")
    else:
        model.load_state_dict(load_file("merged/model.safetensors"))
    callback = PushCallback("pool", "run", client=fleet.create_client(), parent="merged", force="--force" in sys.argv)
    arguments = TrainingArguments(
        "run", max_steps=5, save_steps=5, learning_rate=1e-4, use_cpu=True, report_to=[], disable_tqdm=True
    )
    dataset = [{"input_ids": row, "labels": row} for row in create_batch(2)["input_ids"]]
    Trainer(model, arguments, train_dataset=dataset, callbacks=[callback]).train()
    fleet.wait_for_contribution(callback.results[5].contribution_id)
    live_coefficient = compute_coefficient()
    fleet.run_setup("retract", "pool", contribution_id, "--wait", "fleet", team="team-c")
    retracted_coefficient = compute_coefficient()
    print(f"coefficient of team-c's delta: {live_coefficient:.3f}, expected 1")
    print(f"after its retraction: {retracted_coefficient:.3f}, expected 0")
    return abs(live_coefficient - 1) < 0.1 and abs(retracted_coefficient) < 0.1


run_script(check_promise)
