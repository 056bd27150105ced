"""`parent=` with the pulled directory that is the pool's base is refused, although the input has its mark.

Promises: governance.md ("A path whose version the pool does not know needs the mark or `--force`"), and python.md
("If they are equal, it accepts any `parent=`").
With the bug: `push` refuses. `PushCallback` lets the whole training run, and every push fails.
`--control` omits `parent=`.
"""

from second_pool_support import *


def run_test(is_control):
    with start_first_round() as (admin, client):
        import mergemesh
        import torch
        from mergemesh.trainer import PushCallback
        from transformers import Trainer, TrainingArguments

        admin.pull("first", "merged")
        admin.create_pool("second", "merged", strategy="average")
        parent, violations = None if is_control else "merged", []
        train_model(load_model("merged")).save_pretrained("checkpoint")
        try:
            client.push("second", "checkpoint", checkpoint=True, parent=parent)
        except mergemesh.InvalidInputError as error:
            violations.append(f"push: {error}")
        arguments = TrainingArguments("run", max_steps=4, save_steps=2, use_cpu=True, report_to=[], disable_tqdm=True)
        callback = PushCallback("second", "round-2", client=client, parent=parent)
        dataset = [{"input_ids": row, "labels": row} for row in torch.randint(0, 128, (16, 8))]
        try:
            Trainer(load_model("merged"), arguments, train_dataset=dataset, callbacks=[callback]).train()
        except mergemesh.InvalidInputError as error:
            violations.append(f"PushCallback failed at steps {list(callback.failures)}: {error}")
        return violations


run_script(run_test)
