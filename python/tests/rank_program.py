"""One rank of `test_distributed_runs.py`. It runs each case, and writes the outcomes as JSON."""

import json
import os
import sys
from pathlib import Path

import peft
import torch
import transformers
from transformers.distributed import DistributedConfig

import mergemesh
from mergemesh.trainer import PushCallback


def run_case(
    name,
    pool,
    sources,
    parent=None,
    is_sharded=True,
    is_adapter=False,
    run_count=1,
    checkpoint=None,
    changes_last_row=False,
):
    """Return the id of the last push, which only rank 0 has, or the message of a refusal."""
    options = {"distributed_config": DistributedConfig(fsdp_size=2)} if is_sharded else {}
    source = sources[torch.distributed.get_rank()]
    model = transformers.AutoModelForCausalLM.from_pretrained(source, **options)
    if changes_last_row and torch.distributed.get_rank() == 1:
        model.get_input_embeddings().weight.to_local().data[-1] += 0.25
    if is_adapter:
        model = peft.get_peft_model(model, peft.LoraConfig(r=2, target_modules=["q_proj"]))
    step_count = 2 if checkpoint else 1
    arguments = transformers.TrainingArguments(
        f"runs/{name}",
        max_steps=step_count,
        save_only_model=True,
        learning_rate=1e-3,
        use_cpu=True,
        ddp_backend="gloo",
        report_to="none",
    )
    dataset = [{"input_ids": torch.arange(8), "labels": torch.arange(8)}] * 2
    client = mergemesh.Client(*sys.argv[1:])
    callback = PushCallback(pool, name.replace("_", "-"), client=client, parent=parent, stage=True)
    try:
        for _ in range(run_count):
            transformers.Trainer(
                model, arguments, train_dataset=dataset, callbacks=[callback]
            ).train(checkpoint)
    except mergemesh.InvalidInputError as error:
        return {"error": error.message}
    pushed = callback.results[step_count] if callback.results else None
    return {"contribution_id": pushed and pushed.contribution_id}


if __name__ == "__main__":
    rank = int(os.environ["RANK"])
    store_url = Path("store").resolve().as_uri()
    torch.distributed.init_process_group("gloo", store_url, rank=rank, world_size=2)
    cases = json.loads(Path("cases.json").read_text())
    outcomes = {name: run_case(name, **case) for name, case in cases.items()}
    Path(f"outcomes-{rank}.json").write_text(json.dumps(outcomes))
    torch.distributed.barrier()
    torch.distributed.destroy_process_group()
