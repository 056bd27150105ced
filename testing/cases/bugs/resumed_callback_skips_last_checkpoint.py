"""A restarted job succeeds although the last checkpoint of its run was never pushed.

Promise: docs/reference/python.md: "Rank 0 pushes each saved checkpoint to the slot ... train() raises the error of the last
checkpoint if that was not pushed." Needs the mergemesh package on PYTHONPATH.
Trigger: a job saves each of 2 epochs. The fleet is down during the second push, so train() raises. The fleet returns,
and the scheduler runs the same job again, which resumes from the last checkpoint.
Expected: the second job pushes step 8, or fails.
With the bug: it exits with 0, results and failures are empty, and the slot keeps step 4.
Control: no outage.
"""

import subprocess

from model_conversion import *

JOB = """
import glob, sys, time
import mergemesh
from mergemesh.trainer import PushCallback
from model_conversion import create_batch, load_causal_model
from transformers import Trainer, TrainerCallback, TrainingArguments

class PauseCallback(TrainerCallback):
    def on_step_end(self, args, state, control, **kwargs):
        if state.global_step == 6:
            while 4 not in callback.results | callback.failures:
                time.sleep(0.05)
            print("step 6", flush=True)
            sys.stdin.readline()

callback = PushCallback("pool", slot="run", client=mergemesh.Client(retry_timeout_seconds=1))
arguments = TrainingArguments(
    "run", num_train_epochs=2, save_strategy="epoch", per_device_train_batch_size=1, learning_rate=1e-3,
    use_cpu=True, report_to=[], disable_tqdm=True,
)
dataset = [{"input_ids": row, "labels": row} for row in create_batch(2)["input_ids"]]
trainer = Trainer(load_causal_model("base"), arguments, train_dataset=dataset, callbacks=[callback, PauseCallback()])
trainer.train(resume_from_checkpoint=bool(glob.glob("run/checkpoint-*")))
print("results:", list(callback.results), "failures:", callback.failures)
"""


def start_job(fleet):
    variables = {"MERGEMESH_URL": f"http://127.0.2.1:{HTTP_PORT}", "MERGEMESH_TOKEN": fleet.get_token("team-a")}
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    return subprocess.Popen([sys.executable, "-c", JOB], env=os.environ | variables, text=True, **pipes)


def check_promise(fleet):
    cluster = fleet.cluster
    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    job = start_job(fleet)
    assert any(line == "step 6\n" for line in job.stdout), "the first job ended before step 6"
    if not IS_CONTROL:
        cluster.kill_nodes(cluster.nodes)
    job.communicate("\n")
    print("exit status of the first job:", job.returncode)
    assert job.returncode == (0 if IS_CONTROL else 1) and os.path.exists("run/checkpoint-8/trainer_state.json")
    cluster.start_nodes(cluster.nodes)
    cluster.wait_until_ready(cluster.nodes)
    job = start_job(fleet)
    output = job.communicate("\n")[0]
    print(f"exit status of the second job: {job.returncode}; {output.splitlines()[-1]}")
    entries = fleet.run_setup("list", "pool")["contributions"]
    labels = [entry["label"] for entry in entries if entry["state"] in ("live", "pending")]
    print("labels in the slot:", labels)
    return job.returncode != 0 or labels == ["step 8"]


run_script(check_promise, is_refusal_allowed=False)
