"""`merge` takes the inputs of `push`, and with --lockfile writes the bytes that a node serves.

Trigger: one contribution was pushed with --parent. The control's second team trains from the base.
Expected: the base, the lockfile, both checkpoints and the pulled parent reproduce the version.
With the bug: `merge` has no --parent, and fails with "the input ... is missing". The documents do not state that
limit.
"""

import subprocess
from pathlib import Path

from model_conversion import *


def check_promise(fleet):
    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    train_model(load_causal_model("base"), create_batch(1)).save_pretrained("a")
    fleet.run_setup("push", "pool", "a", "--checkpoint", "--wait", "fleet", team="team-a")
    fleet.pull_model("parent")
    train_model(load_causal_model("base" if IS_CONTROL else "parent"), create_batch(2)).save_pretrained("b")
    flags = [] if IS_CONTROL else ["--parent", "parent"]
    fleet.run_setup("push", "pool", "b", "--checkpoint", "--wait", "fleet", *flags, team="team-b")
    fleet.pull_model("merged", "--lockfile", "pool.lock")

    for extra_arguments in [[], ["parent"], ["--parent", "parent"]]:
        command = [
            BINARY,
            "merge",
            "--base",
            "base",
            "--lockfile",
            "pool.lock",
            "--checkpoint",
            "--output",
            "offline.safetensors",
            "a",
            "b",
        ]
        result = subprocess.run(command + extra_arguments, capture_output=True, text=True)
        print(f"merge ... {' '.join(extra_arguments)}: exit status {result.returncode} {result.stderr[:110]!r}")
        if result.returncode == 0:
            return Path("offline.safetensors").read_bytes() == Path("merged/model.safetensors").read_bytes()
    return False


run_script(check_promise)
