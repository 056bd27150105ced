"""A push subtracts exactly the version that was trained from.

Trigger: a job pulls `merged` and trains. team-b pushes. The restarted job pulls again, loads `merged`, and resumes
from its checkpoint. The Trainer restores the weights but not the config, so later checkpoints name the second
version. team-c pushes with --parent and the digest of the first version, and follows the advice if that is refused.
Expected: the first version is accepted as the parent, as on the release 1060378.
With the bug: it is refused with "pass --parent SECOND_VERSION", and that push cancels the contribution of team-b.
Control: team-b pushes after the restart, so both jobs load the first version.
"""

from model_conversion import *


def check_promise(fleet):
    from transformers import Trainer, TrainingArguments

    def run_job(output_directory, step_count, resumed_checkpoint=None):
        model = load_causal_model(fleet.pull_model("merged"))
        arguments = TrainingArguments(
            output_directory,
            max_steps=step_count,
            save_steps=2,
            learning_rate=1e-4,
            use_cpu=True,
            report_to=[],
            disable_tqdm=True,
            logging_strategy="no",
        )
        dataset = [{"input_ids": row, "labels": row} for row in create_batch(2)["input_ids"]]
        callbacks = []
        Trainer(model, arguments, train_dataset=dataset, callbacks=callbacks).train(resumed_checkpoint)
        return callbacks

    read_weights = lambda path: flatten_weights(load_causal_model(path))
    create_llama().save_pretrained("base")
    fleet.create_pool("base", "--strategy", "task_arithmetic")
    for seed, team in enumerate(["team-a", "team-b"]):
        perturb_parameters(load_causal_model("base"), seed=seed + 1).save_pretrained(team)
    fleet.push_input("team-a", "--checkpoint")
    first_digest = fleet.run_setup("pull", "pool", "--output", "merged")["set_digest"]
    run_job("run", 2)
    if not IS_CONTROL:
        fleet.push_input("team-b", "--checkpoint", team="team-b")
    run_job("run", 4, "run/checkpoint-2")
    if IS_CONTROL:
        fleet.push_input("team-b", "--checkpoint", team="team-b")
    try:
        fleet.push_input("run/checkpoint-4", "--checkpoint", "--parent", first_digest, team="team-c")
    except Refusal as refusal:
        print("refused:", refusal)
        advised_digest = str(refusal).partition("pass --parent ")[2][:64]
        if not advised_digest:
            raise
        fleet.push_input("run/checkpoint-4", "--checkpoint", "--parent", advised_digest, team="team-c")
    update = read_weights("team-b") - read_weights("base")
    served_update = read_weights(fleet.pull_model("served")) - read_weights("team-a")
    coefficient = (served_update @ update / update.square().sum()).item()
    print(f"coefficient of team-b's live contribution in the served model: {coefficient:.3f}")
    return abs(coefficient - 1) < 0.1


run_script(check_promise)
