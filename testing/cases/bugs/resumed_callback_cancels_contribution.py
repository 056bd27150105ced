"""With parent=, a run keeps the version that it started from, also if it resumes (docs/reference/python.md). Needs the mergemesh
package on PYTHONPATH.

Trigger: a job pulls `merged`, and trains with PushCallback(parent="merged", stage=True). team-b pushes. The
restarted job pulls again, and resumes from job-1/checkpoint-2, which has mergemesh_parent.txt, into the output_dir
job-2.
Expected: the first version is subtracted, or the push is refused.
With the bug: the second version is subtracted without an error, which cancels the contribution of team-b.
Control: the restarted job has the same output_dir.
"""

from model_conversion import *


def check_promise(fleet):
    from mergemesh.trainer import PushCallback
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
        callbacks = [
            PushCallback("pool", slot="run", client=fleet.create_client("team-c"), parent="merged", stage=True)
        ]
        Trainer(model, arguments, train_dataset=dataset, callbacks=callbacks).train(resumed_checkpoint)
        return callbacks

    read_weights = lambda path: flatten_weights(load_causal_model(path))
    create_llama().save_pretrained("base")
    fleet.create_pool("base", "--strategy", "task_arithmetic")
    for seed, team in enumerate(["team-a", "team-b"]):
        perturb_parameters(load_causal_model("base"), seed=seed + 1).save_pretrained(team)
    fleet.push_input("team-a", "--checkpoint")
    run_job("job-1", 2)
    fleet.push_input("team-b", "--checkpoint", team="team-b")
    [callback] = run_job("job-1" if IS_CONTROL else "job-2", 4, "job-1/checkpoint-2")
    print("failures:", callback.failures)
    fleet.run_setup("activate", "pool", callback.results[4].contribution_id, "--wait", "fleet")
    update = read_weights("team-b") - read_weights("base")
    served_update = read_weights(fleet.pull_model("served")) - read_weights("team-a")
    coefficient = (served_update @ update / update.square().sum()).item()
    print(f"coefficient of team-b's live contribution in the served model: {coefficient:.3f}")
    return abs(coefficient - 1) < 0.1


run_script(check_promise)
