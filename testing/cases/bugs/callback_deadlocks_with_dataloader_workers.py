"""train() with PushCallback never returns if the Trainer forks DataLoader workers while a push starts.

Promise: docs/reference/python.md: "Rank 0 pushes each saved checkpoint to the slot, in order and in the background. ... The end
of the training waits for the remaining pushes". Needs the mergemesh package on PYTHONPATH.
Trigger: one epoch with dataloader_num_workers=2, dataloader_persistent_workers=True and eval_strategy="epoch". The
evaluation forks its workers directly after the last save. This is a race, so the script repeats the run.
Expected: train() returns once the mergemesh process has exited.
With the bug: train() is blocked in on_train_end although no mergemesh process runs, until the workers are terminated.
Control: dataloader_num_workers=0.
"""

import gc
import multiprocessing
import threading
import time

import psutil

from model_conversion import *

RUN_COUNT = 40
DEADLOCK_TIMEOUT = 20


def has_push_process():
    for child in psutil.Process().children():
        try:
            if "push" in child.cmdline():
                return True
        except psutil.Error:
            pass
    return False


def is_in_function(name):
    frames = traceback.walk_stack(sys._current_frames()[threading.main_thread().ident])
    return any(frame.f_code.co_name == name for frame, _ in frames)


def detect_deadlock(finish_event, deadlock_event):
    """Terminates the workers after DEADLOCK_TIMEOUT seconds in on_train_end without a push process."""
    start_time = time.monotonic()
    while not finish_event.wait(0.5):
        if has_push_process() or not is_in_function("on_train_end"):
            start_time = time.monotonic()
        elif time.monotonic() - start_time > DEADLOCK_TIMEOUT:
            workers = multiprocessing.active_children()
            print(f"blocked in on_train_end for {DEADLOCK_TIMEOUT} s without a push process; {len(workers)} workers")
            deadlock_event.set()
            for worker in workers:
                worker.terminate()
            return


def check_promise(fleet):
    from mergemesh.trainer import PushCallback
    from transformers import Trainer, TrainingArguments

    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    dataset = [{"input_ids": row, "labels": row} for row in create_batch(2)["input_ids"]] * 3
    for index in range(RUN_COUNT):
        arguments = TrainingArguments(
            "run",
            num_train_epochs=1,
            eval_strategy="epoch",
            dataloader_num_workers=0 if IS_CONTROL else 2,
            dataloader_persistent_workers=not IS_CONTROL,
            per_device_train_batch_size=1,
            learning_rate=1e-3,
            seed=index,
            use_cpu=True,
            report_to=[],
            disable_tqdm=True,
        )
        callback = PushCallback("pool", slot="run", client=fleet.create_client())
        finish_event, deadlock_event = threading.Event(), threading.Event()
        threading.Thread(target=detect_deadlock, args=(finish_event, deadlock_event), daemon=True).start()
        model = load_causal_model("base")
        Trainer(model, arguments, train_dataset=dataset, eval_dataset=dataset, callbacks=[callback]).train()
        finish_event.set()
        assert list(callback.results) == [12], f"expected a push of step 12, got {callback.failures}"
        if deadlock_event.is_set():
            print(f"run {index + 1}: train() returned only after the DataLoader workers were terminated")
            return False
        gc.collect()
    return True


run_script(check_promise, is_refusal_allowed=False)
