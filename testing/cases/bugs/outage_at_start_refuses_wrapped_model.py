"""PushCallback pushes a model that was trained from the pool's base. Needs the mergemesh package on PYTHONPATH.

Trigger: the pool's base is a torch.nn.Module around a version of another pool. A job trains that module without a parent.
Its node is down when train() starts, and runs again before the first step.
Expected: the checkpoint is pushed.
With the bug: the other pool's version mark is added to each checkpoint, so each push of the run is refused.
Control: the node keeps running.
"""

from model_conversion import *


def check_promise(fleet):
    import torch
    from mergemesh.trainer import PushCallback
    from safetensors.torch import save_file
    from transformers import Trainer, TrainerCallback, TrainingArguments

    class RewardModel(torch.nn.Module):
        def __init__(self, model):
            super().__init__()
            self.backbone, self.head = model.model, torch.nn.Linear(128, 1)

        def forward(self, input_ids):
            return {"loss": self.head(self.backbone(input_ids=input_ids).last_hidden_state).square().mean()}

    class RestartCallback(TrainerCallback):
        def on_step_begin(self, *_, **__):
            fleet.cluster.start_nodes([0])
            fleet.cluster.wait_until_ready([0])

    create_llama().save_pretrained("base")
    fleet.create_pool("base", pool="chat")
    perturb_parameters(create_llama()).save_pretrained("team-b")
    fleet.push_input("team-b", "--checkpoint", team="team-b", pool="chat")
    model = RewardModel(load_causal_model(fleet.pull_model("chat-version", pool="chat")))
    save_file(model.state_dict(), "reward.safetensors")
    fleet.create_pool("reward.safetensors")
    callback = PushCallback("pool", "run", client=fleet.create_client())
    arguments = TrainingArguments("run", max_steps=2, learning_rate=1e-4, use_cpu=True, report_to=[])
    dataset = [{"input_ids": row} for row in create_batch(2)["input_ids"]]
    if not IS_CONTROL:
        fleet.cluster.kill_nodes([0])
    Trainer(model, arguments, train_dataset=dataset, callbacks=[callback, RestartCallback()]).train()
    return 2 in callback.results


run_script(check_promise, is_refusal_allowed=False)
