"""A push subtracts exactly the version that was trained from. Needs the mergemesh package on PYTHONPATH.

Trigger: a job pulls `merged`, and trains LoRA factors and unfrozen norms with PushCallback(parent="merged"). team-b
pushes. The job pulls again and resumes. A PEFT checkpoint lacks the norms, so they are those of the later pull.
Expected: the served norms have the contribution of team-b once, or the push is refused.
With the bug: the first version is subtracted from them, so team-b counts twice, and would survive its retraction.
Control: the resumed job does not pull again.
"""

from model_conversion import *


def check_promise(fleet):
    import peft
    import torch
    from mergemesh.trainer import PushCallback
    from transformers import Trainer, TrainingArguments

    def run_job(step_count, resumed_checkpoint=None):
        if step_count == 2 or not IS_CONTROL:
            fleet.pull_model("merged")
        options = peft.LoraConfig(r=8, target_modules=["q_proj", "v_proj"], task_type="CAUSAL_LM")
        model, parent = peft.get_peft_model(load_causal_model("merged"), options), "merged"
        for name, value in model.named_parameters():
            value.requires_grad_(value.requires_grad or "norm" in name)
        arguments = TrainingArguments(
            "job",
            max_steps=step_count,
            save_steps=2,
            learning_rate=1e-5,
            use_cpu=True,
            report_to=[],
            disable_tqdm=True,
            logging_strategy="no",
        )
        dataset = [{"input_ids": row, "labels": row} for row in create_batch(2)["input_ids"]]
        callback = PushCallback("pool", slot="run", client=fleet.create_client("team-c"), parent=parent, stage=True)
        Trainer(model, arguments, train_dataset=dataset, callbacks=[callback]).train(resumed_checkpoint)
        return callback

    def read_weights(path):
        return torch.cat([value for name, value in load_causal_model(path).state_dict().items() if "norm" in name])

    create_llama().save_pretrained("base")
    fleet.create_pool("base", "--strategy", "task_arithmetic")
    for seed, team in enumerate(["team-a", "team-b"]):
        perturb_parameters(load_causal_model("base"), seed=seed + 1).save_pretrained(team)
    fleet.push_input("team-a", "--checkpoint")
    fleet.run_setup("promote", "pool", "production")
    run_job(2)
    fleet.push_input("team-b", "--checkpoint", team="team-b")

    callback = run_job(4, "job/checkpoint-2")
    print("failures:", callback.failures)
    fleet.run_setup("activate", "pool", callback.results[4].contribution_id, "--wait", "fleet")
    update = read_weights("team-b") - read_weights("base")
    served_update = read_weights(fleet.pull_model("served")) - read_weights("team-a")
    coefficient = (served_update @ update / update.square().sum()).item()
    print(f"coefficient of team-b's live contribution in the served model: {coefficient:.3f}")
    return abs(coefficient - 1) < 0.1


run_script(check_promise)
