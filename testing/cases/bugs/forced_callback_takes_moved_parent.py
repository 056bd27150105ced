"""With parent=, a run keeps the version that it started from, even if the directory is pulled again, and train() refuses
if the weights confirm neither version (docs/reference/python.md). A retracted contribution never reappears (B8).

Trigger: a job loads merged/. Before train(), team-b retracts and a follower updates merged/. The job has
PushCallback(parent="merged", force=True). The control has no force.
With --second-stage nothing is retracted: team-c pushes, and the model has had a warm-up before train().
Expected: only the training is pushed, or the run fails. With the bug: the directory's new version is subtracted, although the
weights contradict it. team-b's retracted delta is served again, or team-c's delta is cancelled.
"""

from model_conversion import *


def check_promise(fleet):
    from mergemesh import MergemeshError
    from mergemesh.trainer import PushCallback
    from transformers import Trainer, TrainingArguments

    def push_checkpoint(team, seed):
        perturb_parameters(create_llama(), seed=seed).save_pretrained(team)
        return fleet.run_setup("push", "pool", team, "--checkpoint", "--wait", "fleet", team=team)["contribution_id"]

    create_llama().save_pretrained("base")
    fleet.create_pool("base", "--strategy", "task_arithmetic")
    contribution_id = push_checkpoint("team-b", 1)
    model = load_causal_model(fleet.pull_model("merged"))
    if "--second-stage" in sys.argv:
        train_model(model, create_batch(3), 2, 1e-5)
        push_checkpoint("team-c", 2)
        team, expected = "team-c", 1
    else:
        fleet.run_setup("retract", "pool", contribution_id, "--wait", "fleet", team="team-b")
        team, expected = "team-b", 0
    fleet.pull_model("merged")
    callback = PushCallback("pool", "run", client=fleet.create_client(), parent="merged", force=not IS_CONTROL)
    arguments = TrainingArguments(
        "run", max_steps=3, save_steps=3, learning_rate=1e-4, use_cpu=True, report_to=[], disable_tqdm=True
    )
    dataset = [{"input_ids": row, "labels": row} for row in create_batch(2)["input_ids"]]
    try:
        Trainer(model, arguments, train_dataset=dataset, callbacks=[callback]).train()
    except MergemeshError as error:
        print("refused:", error)
        return True
    fleet.wait_for_contribution(callback.results[3].contribution_id)
    paths = "base", team, fleet.pull_model("served")
    base, other, actual = (flatten_weights(load_causal_model(path)) for path in paths)
    coefficient = ((actual - base) @ (other - base) / (other - base).square().sum()).item()
    print(f"coefficient of {team}'s delta in the served model: {coefficient:.3f}, expected {expected}")
    return abs(coefficient - expected) < 0.1


run_script(check_promise)
