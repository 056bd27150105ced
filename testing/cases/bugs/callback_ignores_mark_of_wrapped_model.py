"""PushCallback ignores the version mark of a pulled model inside a torch.nn.Module, so a retracted delta returns.

Promise: docs/reference/python.md: "With parent=, the run keeps the version that it started from, even if ... the directory is
pulled again. ... If the model was loaded from another version than parent= has at the start of train(), the run takes
the one whose weights the model has. If it has neither, train() refuses". Needs the mergemesh package on PYTHONPATH.
Trigger: a job loads merged/, and wraps the model in a module with its own loss. Before train(), team-b's contribution
is retracted and merged/ is pulled again, as by a follower. The job has parent="merged".
Expected: only the training is pushed, or the push is refused.
With the bug: every push succeeds, and the pool serves team-b's retracted delta.
Control: the Trainer gets the model itself.
"""

from model_conversion import *


def check_promise(fleet):
    import mergemesh
    import torch
    from mergemesh.trainer import PushCallback
    from transformers import Trainer, TrainingArguments

    class ScaledLossModel(torch.nn.Module):
        def __init__(self, model):
            super().__init__()
            self.model = model

        def forward(self, input_ids, labels):
            return {"loss": 2 * self.model(input_ids=input_ids, labels=labels).loss}

    create_llama().save_pretrained("base")
    fleet.create_pool("base", "--strategy", "task_arithmetic")
    for seed, team in enumerate(["team-a", "team-b"]):
        perturb_parameters(load_causal_model("base"), seed=seed).save_pretrained(team)
        pushed = fleet.run_setup("push", "pool", team, "--checkpoint", "--wait", "fleet", team=team)
    model = load_causal_model(fleet.pull_model("merged"))
    start = flatten_weights(model)
    fleet.run_setup("retract", "pool", pushed["contribution_id"], "--wait", "fleet", team="team-b")
    fleet.pull_model("merged")
    callback = PushCallback("pool", "run", client=fleet.create_client("team-c"), parent="merged")
    arguments = TrainingArguments("run", max_steps=2, learning_rate=1e-3, use_cpu=True, report_to=[], disable_tqdm=True)
    dataset = [{"input_ids": row, "labels": row} for row in create_batch(2)["input_ids"]]
    trained_model = model if IS_CONTROL else ScaledLossModel(model)
    try:
        Trainer(trained_model, arguments, train_dataset=dataset, callbacks=[callback]).train()
    except (mergemesh.InvalidInputError, mergemesh.VersionGoneError) as error:
        print("refused:", error)
        return True
    fleet.pull_model("served", "--includes", callback.results[2].contribution_id)
    base, team_b, served = (flatten_weights(load_causal_model(path)) for path in ("base", "team-b", "served"))
    retracted, surplus = team_b - base, served - base - (flatten_weights(model) - start)
    coefficient = (surplus @ retracted / retracted.square().sum()).item()
    print(f"coefficient of the retracted delta in the served model: {coefficient:.3f}")
    return abs(coefficient) < 0.1


run_script(check_promise)
