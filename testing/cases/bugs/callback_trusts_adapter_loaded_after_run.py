"""A retracted contribution never reappears (B8). Needs the mergemesh package on PYTHONPATH.

Trigger: team-a trains an adapter with a saved lm_head on merged/. team-b retracts, and merged/ is pulled again. One
PeftModel of merged/ has a run with PushCallback, loads the earlier adapter with load_adapter, and has a second run.
Both runs have parent="merged".
Expected: a refusal (docs/reference/python.md: "The callback refuses another `parent=`"), or a model without team-b's update.
With the bug: the first run exempts the model object from that check, and team-b's update returns.
Control: the second run continues the first run's adapter.
"""

from model_conversion import *


def check_promise(fleet):
    from mergemesh.trainer import PushCallback
    from peft import LoraConfig, get_peft_model
    from transformers import Trainer, TrainingArguments

    def create_adapter():
        config = LoraConfig(r=4, target_modules=["q_proj"], modules_to_save=["lm_head"])
        return get_peft_model(load_causal_model(fleet.pull_model("merged")), config)

    def run_training(model, output_directory):
        callback = PushCallback("pool", "run", client=fleet.create_client(), parent="merged")
        arguments = TrainingArguments(output_directory, max_steps=2, learning_rate=1e-4, use_cpu=True, report_to=[])
        dataset = [{"input_ids": row, "labels": row} for row in create_batch(2)["input_ids"]]
        Trainer(model, arguments, train_dataset=dataset, callbacks=[callback]).train()
        fleet.wait_for_contribution(callback.results[2].contribution_id)

    create_llama().save_pretrained("base")
    fleet.create_pool("base", "--strategy", "task_arithmetic")
    for seed, team in enumerate(["team-c", "team-b"]):
        perturb_parameters(create_llama(), seed=seed + 1).save_pretrained(team)
        contribution_id = fleet.push_input(team, "--checkpoint", team=team)["contribution_id"]
    train_model(create_adapter(), create_batch(2), 3, 1e-4).save_pretrained("earlier")
    fleet.run_setup("retract", "pool", contribution_id, "--wait", "fleet", team="team-b")
    model = create_adapter()
    run_training(model, "first")
    if not IS_CONTROL:
        model.load_adapter("earlier", "continued", is_trainable=True)
        model.set_adapter("continued")
    run_training(model, "second")
    paths = "base", "team-b", fleet.pull_model("served")
    base, other, actual = (load_causal_model(path).lm_head.weight.double().flatten() for path in paths)
    coefficient = ((actual - base) @ (other - base) / (other - base).square().sum()).item()
    print(f"coefficient of the retracted update of lm_head in the served model: {coefficient:.3f}, expected 0")
    return abs(coefficient) < 0.1


run_script(check_promise)
