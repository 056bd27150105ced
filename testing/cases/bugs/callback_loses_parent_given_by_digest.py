"""With parent=, a run keeps the version that it started from (docs/reference/python.md). Needs the mergemesh package on PYTHONPATH.

Trigger: a run loads a pulled directory, and passes its whole digest as parent=. Before the first save, another team
retracts a contribution of that version, and the directory is pulled again. The control passes 16 digits of the digest.
Expected: the checkpoints are pushed.
With the bug: the callback has kept no copy, so every push gives version_gone, and --parent has no model left to subtract.
"""

from model_conversion import *


def check_promise(fleet):
    from mergemesh import VersionGoneError
    from mergemesh.trainer import PushCallback
    from transformers import Trainer, TrainerCallback, TrainingArguments

    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    perturb_parameters(create_llama()).save_pretrained("other")
    other_id = fleet.push_input("other", "--checkpoint", team="team-b")["contribution_id"]
    client = fleet.create_client()
    set_digest = client.pull("pool", "merged").set_digest

    class RetractionCallback(TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            if state.global_step == 2:
                fleet.run_setup("retract", "pool", other_id, "--wait", "fleet", team="team-b")
                fleet.pull_model("merged")

    callback = PushCallback("pool", slot="run", client=client, parent=set_digest[:16] if IS_CONTROL else set_digest)
    arguments = TrainingArguments("run", max_steps=10, save_steps=5, use_cpu=True, report_to=[], disable_tqdm=True)
    dataset = [{"input_ids": row, "labels": row} for row in create_batch(2)["input_ids"]]
    callbacks = [callback, RetractionCallback()]
    try:
        Trainer(load_causal_model("merged"), arguments, train_dataset=dataset, callbacks=callbacks).train()
    except VersionGoneError as error:
        print(f"train() raised {error}")
    print("pushed steps:", list(callback.results), "failed steps:", list(callback.failures))
    return list(callback.results) == [5, 10]


run_script(check_promise, is_refusal_allowed=False)
