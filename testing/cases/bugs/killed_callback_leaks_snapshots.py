"""Each killed run with PushCallback leaves hidden copies of models in output_dir, which no later run deletes.

Promise: docs/reference/python.md presents the callback as working with save_total_limit and with resumption, and names no files
that a user must delete. Needs the mergemesh package on PYTHONPATH.
Trigger: a job with save_total_limit=1 gets SIGKILL during a push, is resumed, and finishes.
Expected: output_dir has only the last checkpoint.
With the bug: it also has .mergemesh-* directories with the parent and with a checkpoint that the Trainer has deleted.
Control: no signal.
"""

import glob
import subprocess

from model_conversion import *

JOB = """
import glob, os, signal, sys
from mergemesh.trainer import PushCallback
from model_conversion import create_batch, load_causal_model
from transformers import Trainer, TrainerCallback, TrainingArguments

class KillCallback(TrainerCallback):
    def on_save(self, args, state, control, **kwargs):
        if state.global_step == int(sys.argv[1]):
            os.killpg(0, signal.SIGKILL)

arguments = TrainingArguments(
    "run", max_steps=6, save_steps=2, save_total_limit=1, use_cpu=True, report_to=[], disable_tqdm=True
)
dataset = [{"input_ids": row, "labels": row} for row in create_batch(2)["input_ids"]]
callbacks = [PushCallback("pool", "run", parent="merged"), KillCallback()]
trainer = Trainer(load_causal_model("merged"), arguments, train_dataset=dataset, callbacks=callbacks)
trainer.train(resume_from_checkpoint=bool(glob.glob("run/checkpoint-*")))
"""


def check_promise(fleet):
    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    fleet.pull_model("merged")
    variables = {"MERGEMESH_URL": f"http://127.0.2.1:{HTTP_PORT}", "MERGEMESH_TOKEN": fleet.get_token("team-a")}
    for kill_step in [0] if IS_CONTROL else [2, 0]:
        command = [sys.executable, "-c", JOB, str(kill_step)]
        job = subprocess.run(command, env=os.environ | variables, capture_output=True, start_new_session=True)
        assert job.returncode == (-9 if kill_step else 0), job.stderr[-2000:]
    paths = glob.glob("run/.mergemesh-*")
    print("remaining files:", paths)
    return not paths


run_script(check_promise, is_refusal_allowed=False)
