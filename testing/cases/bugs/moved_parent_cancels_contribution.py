"""--parent subtracts the version that the training started from, and refuses `latest` because it may have moved.

Trigger: team-b trains from the channel `production`. Meanwhile team-c pushes, and `production` is promoted. team-b
then pushes with `--parent production`, as governance.md allows. The control promotes nothing meanwhile.
Expected: the delta is team-b's training alone, or the push is refused.
With the bug: push exits 0, and its delta contains minus team-c's delta. team-c's acknowledged contribution is
listed as live but is cancelled in the model, and retracting it leaves its negative in the model.
"""

from model_conversion import *


def check_promise(fleet):
    create_llama().save_pretrained("base")
    batches = {name: create_batch(seed) for seed, name in enumerate("abc")}
    for name in "ac":
        train_model(load_causal_model("base"), batches[name], 10, 3e-4).save_pretrained(name)
    fleet.create_pool("base", "--strategy", "task_arithmetic")
    fleet.run_setup("push", "pool", "a", "--checkpoint", "--wait", "fleet", team="team-a")
    fleet.run_setup("promote", "pool", "production")
    fleet.pull_model("parent", "--version", "production")
    train_model(load_causal_model("parent"), batches["b"], 10, 3e-4).save_pretrained("b")
    fleet.run_setup("push", "pool", "c", "--checkpoint", "--wait", "fleet", team="team-c")
    if not IS_CONTROL:
        fleet.run_setup("promote", "pool", "production")

    fleet.push_input("b", "--checkpoint", "--parent", "production", "--slot", "round-2", team="team-b")
    base, b, c, actual = (
        flatten_weights(load_causal_model(path)) for path in ("base", "b", "c", fleet.pull_model("merged"))
    )
    print(
        f"coefficient of team-c's delta in the model: {((actual - b) @ (c - base) / (c - base).square().sum()).item():.3f}"
    )
    return compare_outputs(base, b + c - base, actual, "weights")


run_script(check_promise)
