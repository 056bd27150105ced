"""With FSDP, PushCallback silently omits trained tensors that are frozen. With DDP it pushes them.

Promise: docs/reference/python.md: "A model with an adapter is pushed like a PeftModel, and may be split over ranks", that is with
"each other tensor that differs from the model that was loaded". Only quantized, offloaded and generated tensors are
listed as omitted. Needs the mergemesh package on PYTHONPATH.
Trigger: 2 gloo ranks load the base with DistributedConfig(fsdp_size=2), fine-tune it, and then train a LoRA adapter
on the result with PushCallback.
Expected: the pool serves the trained model, or the push is refused, as for a sharded tensor with requires_grad.
With the bug: every push succeeds without a warning, and the pool has only the adapter.
Control: the same job with DDP.
"""

import subprocess

from model_conversion import *


def run_rank():
    import mergemesh
    import torch
    from mergemesh.trainer import PushCallback
    from peft import LoraConfig, get_peft_model
    from transformers import Trainer, TrainingArguments
    from transformers.distributed import DistributedConfig

    def run_trainer(model, output_directory, callbacks):
        arguments = TrainingArguments(
            output_directory,
            max_steps=4,
            learning_rate=1e-3,
            per_device_train_batch_size=2,
            save_only_model=True,
            remove_unused_columns=False,
            ddp_backend="gloo",
            use_cpu=True,
            report_to=[],
            disable_tqdm=True,
        )
        dataset = [{"input_ids": row, "labels": row} for row in create_batch(2)["input_ids"]]
        Trainer(model, arguments, train_dataset=dataset, callbacks=callbacks).train()

    options = {} if IS_CONTROL else {"distributed_config": DistributedConfig(fsdp_size=2)}
    model = load_causal_model("base", **options)
    run_trainer(model, "stage-1", [])
    model = get_peft_model(model, LoraConfig(r=4, target_modules=["q_proj", "v_proj"]))
    callback = PushCallback("pool", slot="run")
    try:
        run_trainer(model, "stage-2", [callback])
    except mergemesh.InvalidInputError as error:
        with open("refusal.txt", "w") as file:
            file.write(str(error))
        raise
    logits = compute_logits(model, create_batch(2))
    if os.environ["RANK"] == "0":
        torch.save((logits, callback.results[4].contribution_id), "result.pt")
    torch.distributed.barrier()
    torch.distributed.destroy_process_group()


def check_promise(fleet):
    import torch

    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    variables = {
        "MERGEMESH_URL": f"http://127.0.2.1:{HTTP_PORT}",
        "MERGEMESH_TOKEN": fleet.get_token("team-a"),
        "GLOO_SOCKET_IFNAME": "lo",
    }
    command = [sys.executable, "-m", "torch.distributed.run", "--nproc-per-node=2", "--master-addr=127.0.0.1"]
    command += [SCRIPT_PATH, "--rank-process", *sys.argv[1:]]
    job = subprocess.run(command, env=os.environ | variables, capture_output=True, text=True, timeout=300)
    if os.path.exists("refusal.txt"):
        raise Refusal(open("refusal.txt").read())
    assert os.path.exists("result.pt"), job.stderr[-3000:]
    expected, contribution_id = torch.load("result.pt")
    fleet.pull_model("merged", "--includes", contribution_id)
    base, actual = (compute_logits(load_causal_model(path), create_batch(2)) for path in ("base", "merged"))
    return compare_outputs(base, expected, actual)


SCRIPT_PATH = os.path.abspath(__file__)
if "--rank-process" in sys.argv:
    run_rank()
else:
    run_script(check_promise)
