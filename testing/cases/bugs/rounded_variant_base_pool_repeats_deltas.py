"""`pool fork --base-pool` adds deltas twice if that pool's base is a BF16 recipe variant without a config.

Promise: forks.md (a base that already has the contributions' training gives `conflict`).
Trigger: the deltas are smaller than the rounding of the base. A pool is created from a `pull --lambda` to a single file.
Expected: a fork onto that pool's base gives `conflict`.
With the bug: the fork succeeds, and has the deltas about twice.
`--control` gives that file as `--base`, whose header names the variant.
"""

from training_support import *

MAX_COEFFICIENT = 1.5


def run_test(is_control):
    with start_default_fleet():
        import mergemesh
        import torch
        from safetensors.torch import load_file

        torch.manual_seed(0)
        admin, base = mergemesh.Client(), torch.randn(1024, 1024).bfloat16()
        admin.create_pool("chat", {"weight": base}, strategy="average")
        deltas = torch.randn(2, 1024, 1024) * 2e-4
        for delta in deltas:
            admin.push("chat", {"weight": delta.clone()}, wait="fleet")
        admin.pull("chat", "variant.safetensors", recipe={"lambda": 0.9})
        admin.create_pool("variant", "variant.safetensors", strategy="average")
        options = {"base": "variant.safetensors"} if is_control else {"base_pool": "variant"}
        try:
            admin.fork_pool("chat", "fork", wait="fleet", **options)
        except mergemesh.ConflictError:
            return []
        served = load_file(admin.pull("fork", "served.safetensors").path)["weight"].float() - base.float()
        coefficient = float((served * deltas.mean(0)).sum() / deltas.mean(0).square().sum())
        return [f"the deltas have the coefficient {coefficient:.2f}"] * (coefficient > MAX_COEFFICIENT)


run_script(run_test)
