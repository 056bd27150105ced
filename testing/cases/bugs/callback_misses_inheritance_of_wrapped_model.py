"""A retracted contribution never reappears (B8). Needs the mergemesh package on PYTHONPATH.

Trigger: a job loads a pulled directory, wraps the model in a torch.nn.Module, and gives PushCallback no parent.
Then the other teams retract.
Expected: a refusal, as for the model itself, or a model without their updates.
With the bug: the checkpoint has no config, the sample misses the inheritance, and their updates are still served.
Control: the callback has that directory as its parent.
"""

from model_conversion import *


def check_promise(fleet):
    import torch
    from mergemesh.trainer import PushCallback
    from transformers import Trainer, TrainingArguments

    class ScaledLossModel(torch.nn.Module):
        def __init__(self, model):
            super().__init__()
            self.model = model

        def forward(self, input_ids, labels):
            return {"loss": 2 * self.model(input_ids=input_ids, labels=labels).loss}

    def push_run(fleet):
        parent = "parent" if IS_CONTROL else None
        callback = PushCallback("pool", "run", client=fleet.create_client("team-c"), parent=parent)
        arguments = TrainingArguments("run", max_steps=20, learning_rate=2e-4, use_cpu=True, report_to=[])
        dataset = [{"input_ids": row, "labels": row} for row in create_batch(2)["input_ids"]]
        model = load_causal_model("parent")
        Trainer(ScaledLossModel(model), arguments, train_dataset=dataset, callbacks=[callback]).train()
        model.save_pretrained("continuation")
        fleet.wait_for_contribution(callback.results[20].contribution_id)

    return check_retraction_survival(fleet, push_run)


run_script(check_promise)
