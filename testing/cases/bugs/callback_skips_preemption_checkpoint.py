"""PushCallback pushes each saved checkpoint, and lists one that it did not push in failures. Needs the mergemesh
package on PYTHONPATH.

Trigger: a run with enable_jit_checkpoint=True gets SIGTERM at step 13, as from a scheduler that preempts it. The
Trainer saves checkpoint-13 without calling on_save, and train() returns.
Expected: step 13 is in callback.results or callback.failures.
With the bug: it is in neither, nothing is logged, and the slot stays at step 10.
Control: no signal, and the run ends at step 13.
"""

import signal
import time

from model_conversion import *


def create_trainer(model, output_directory, callbacks=(), **settings):
    from transformers import Trainer, TrainingArguments

    dataset = [{"input_ids": row, "labels": row} for row in create_batch(2)["input_ids"]]
    defaults = dict(
        max_steps=20,
        save_steps=10,
        learning_rate=1e-3,
        use_cpu=True,
        report_to=[],
        disable_tqdm=True,
        logging_strategy="no",
    )
    return Trainer(
        model,
        TrainingArguments(output_directory, **defaults | settings),
        train_dataset=dataset,
        callbacks=list(callbacks),
    )


def check_promise(fleet):
    from mergemesh.trainer import PushCallback
    from transformers import TrainerCallback

    class PreemptionCallback(TrainerCallback):
        def on_step_end(self, args, state, control, **kwargs):
            if state.global_step == 13 and not IS_CONTROL:
                os.kill(os.getpid(), signal.SIGTERM)
                # The Trainer requests the checkpoint 3 s after the signal.
                time.sleep(5)

    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    callback = PushCallback("pool", slot="run", client=fleet.create_client())
    create_trainer(
        load_causal_model("base"),
        "run",
        [callback, PreemptionCallback()],
        max_steps=13 if IS_CONTROL else 40,
        enable_jit_checkpoint=True,
    ).train()
    saved_steps = sorted(int(name.split("-")[1]) for name in os.listdir("run") if name.startswith("checkpoint-"))
    print("saved steps:", saved_steps, "pushed steps:", list(callback.results), "failures:", callback.failures)
    assert len(saved_steps) == 2 and saved_steps[-1] < 20, f"expected one checkpoint after step 10, got {saved_steps}"
    return all(step in callback.results or step in callback.failures for step in saved_steps)


run_script(check_promise)
