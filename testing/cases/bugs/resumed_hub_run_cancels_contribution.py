"""With parent=, a run keeps the version that it started from, also if it resumes (docs/reference/python.md). Needs the mergemesh
package on PYTHONPATH.

Trigger: each launch of a job pins the latest version under a new name, loads that pin through the Hub protocol, and
gives it to PushCallback(parent=). team-b pushes. The job restarts, and resumes from its checkpoint. A digest's
prefix in place of the pin has the same result (--prefix).
Expected: the first version is subtracted, or the push is refused.
With the bug: the checkpoint has no record of its parent, and the second version is subtracted without an error,
which cancels the contribution of team-b.
Control: the job passes the whole set digest of the pin.
"""

from model_conversion import *


def check_promise(fleet):
    os.environ.update(
        HF_HUB_OFFLINE="0",
        HF_ENDPOINT=f"http://127.0.2.1:{HTTP_PORT}",
        HF_TOKEN=fleet.get_token("team-c"),
        HF_HOME=str(fleet.directory / "hub"),
    )
    from mergemesh.trainer import PushCallback
    from transformers import Trainer, TrainingArguments

    def run_job(step_count, resumed_checkpoint=None):
        client = fleet.create_client("team-c")
        pin = f"launch-{step_count}"
        digest = fleet.create_client(None).pin("pool", pin).set_digest
        model = load_causal_model("mergemesh/pool", revision=pin)
        parent = digest if IS_CONTROL else digest[:12] if "--prefix" in sys.argv else pin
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
        callback = PushCallback("pool", slot="run", client=client, parent=parent, stage=True)
        Trainer(model, arguments, train_dataset=dataset, callbacks=[callback]).train(resumed_checkpoint)
        return callback

    def read_weights(path):
        return flatten_weights(load_causal_model(path))

    create_llama().save_pretrained("base")
    fleet.create_pool("base", "--strategy", "task_arithmetic")
    for seed, team in enumerate(["team-a", "team-b"]):
        perturb_parameters(load_causal_model("base"), seed=seed + 1).save_pretrained(team)
    fleet.push_input("team-a", "--checkpoint")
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
