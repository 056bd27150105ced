"""PushCallback(parent=DIRECTORY) pushes each checkpoint against the version in that directory (docs/reference/python.md). Needs the
mergemesh package on PYTHONPATH.

Trigger: the pool's base is a pulled version of an earlier pool, so its config has that pool's mark. A job downloads the
pool with snapshot_download(local_dir="merged"), loads it, and trains with parent="merged". The control's base has no mark.
Expected: the checkpoint is pushed, as it is by `mergemesh push --parent merged`.
With the bug: the callback takes the base's mark for the parent. The training runs to its end, and every push fails.
"""

import subprocess

from model_conversion import *


def check_promise(fleet):
    import mergemesh
    from mergemesh.trainer import PushCallback
    from transformers import Trainer, TrainingArguments

    create_llama().save_pretrained("base")
    fleet.create_pool("base", "--strategy", "task_arithmetic", pool="earlier")
    fleet.create_pool("base" if IS_CONTROL else fleet.pull_model("next-base", pool="earlier"))
    perturb_parameters(create_llama()).save_pretrained("team-b")
    fleet.push_input("team-b", "--checkpoint", team="team-b")
    variables = {
        "HF_ENDPOINT": f"http://127.0.2.1:{HTTP_PORT}",
        "HF_TOKEN": fleet.get_token(None),
        "HF_HUB_OFFLINE": "0",
    }
    program = "import huggingface_hub; huggingface_hub.snapshot_download('mergemesh/pool', local_dir='merged')"
    subprocess.run([sys.executable, "-c", program], env=os.environ | variables | {"HF_HOME": "hub"}, check=True)
    callback = PushCallback("pool", "run", client=fleet.create_client(), parent="merged")
    arguments = TrainingArguments("run", max_steps=5, save_steps=5, use_cpu=True, report_to=[], disable_tqdm=True)
    dataset = [{"input_ids": row, "labels": row} for row in create_batch(2)["input_ids"]]
    try:
        Trainer(load_causal_model("merged"), arguments, train_dataset=dataset, callbacks=[callback]).train()
    except mergemesh.MergemeshError as error:
        print(f"train() raised {error!r}")
        fleet.push_input("run/checkpoint-5", "--checkpoint", "--parent", "merged")
    return 5 in callback.results


run_script(check_promise, is_refusal_allowed=False)
