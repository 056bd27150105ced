"""Runs one `Trainer` job with `PushCallback` for each JSON line of standard input, and prints its result as one JSON line.

Each job is a fork of this process, so that torch is imported once.
"""

import json
import os
import signal
import sys
from typing import Any

import torch
import transformers
from transformers import GPT2Config, GPT2LMHeadModel, Trainer, TrainerCallback, TrainingArguments


class KillCallback(TrainerCallback):
    """Kills the job and its running pushes between its last save and that checkpoint's push."""

    def on_save(self, args: Any, state: Any, control: Any, **_: Any) -> None:
        if state.global_step == args.max_steps:
            os.killpg(os.getpid(), signal.SIGKILL)


def run_job(job: dict[str, Any]) -> None:
    from mergemesh.trainer import PushCallback

    os.environ.update(job["environment"])
    torch.set_num_threads(1)
    torch.manual_seed(job["seed"])
    if "pool" not in job:
        config = GPT2Config(
            vocab_size=64, n_embd=32, n_layer=2, n_head=2, n_positions=16, bos_token_id=0, eos_token_id=0
        )
        GPT2LMHeadModel(config).save_pretrained(job["model"])
        return
    arguments = TrainingArguments(
        job["output"],
        max_steps=job["step_count"],
        save_steps=2,
        learning_rate=1e-3,
        use_cpu=True,
        report_to=[],
        seed=job["seed"],
        disable_tqdm=True,
    )
    dataset = [{"input_ids": row, "labels": row} for row in torch.randint(0, 64, (32, 8))]
    callbacks = [KillCallback()] * job["is_killed"] + [PushCallback(job["pool"], "run")]
    trainer = Trainer(
        GPT2LMHeadModel.from_pretrained(job["model"]), arguments, train_dataset=dataset, callbacks=callbacks
    )
    trainer.train(resume_from_checkpoint=job["is_resumed"] or None)


if __name__ == "__main__":
    transformers.logging.set_verbosity_error()
    transformers.logging.disable_progress_bar()
    for line in sys.stdin:
        read_descriptor, write_descriptor = os.pipe()
        if not (pid := os.fork()):
            os.setsid()
            os.dup2(os.open(os.devnull, os.O_WRONLY), 1)
            try:
                run_job(json.loads(line))
            except Exception as error:
                os.write(write_descriptor, f"{type(error).__name__}: {error}"[:600].encode())
                os._exit(1)
            os._exit(0)
        os.close(write_descriptor)
        status = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        with open(read_descriptor) as pipe:
            print(json.dumps({"status": status, "error": pipe.read()}), flush=True)
