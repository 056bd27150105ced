"""A sharded checkpoint that a trainer is overwriting is refused.

Trigger: a save has overwritten the first half of the shards when the directory is copied, without modification
times. The control copies the directory after the save has ended.
Expected: a refusal, or one of the two saved models. With the bug: push exits 0, and the model mixes both saves.
"""

import shutil
from pathlib import Path

from model_conversion import *


def check_promise(fleet):
    create_llama().save_pretrained("base")
    model, batch = load_causal_model("base"), create_batch(1)
    for name in "earlier", "later":
        train_model(model, batch).save_pretrained(name, max_shard_size="300KB")
    shutil.copytree("earlier", "run")
    shards = sorted(Path("later").glob("*.safetensors"))
    for shard in shards if IS_CONTROL else shards[: len(shards) // 2]:
        shutil.copyfile(shard, Path("run", shard.name))
    shutil.copytree("run", "copy", copy_function=shutil.copyfile)

    fleet.create_pool("base")
    fleet.push_input("copy", "--checkpoint")
    base, actual = load_causal_model("base"), load_causal_model(fleet.pull_model("merged"))
    return any(compare_models(base, load_causal_model(name), actual, batch) for name in ("later", "earlier"))


run_script(check_promise)
