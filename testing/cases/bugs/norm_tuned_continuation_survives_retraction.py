"""A continuation that trains only small tensors counts as a duplicate, and keeps all of a retracted delta.

Promise: parents.md (a checkpoint is refused unless its sample excludes the served version).
Trigger: the pool has one contribution. Another team loads it through the Hub protocol, trains only the norms, and
pushes the checkpoint without `--parent`. The first contribution is then retracted.
Expected: the push is refused.
With the bug: it is accepted, and the served model has the retracted delta with the coefficient 1.
`--control` trains every tensor.
"""

from training_support import *


def run_test(is_control):
    with start_training_fleet() as (cluster, admin):
        import mergemesh

        admin.create_pool("chat", "original", strategy="average")
        run_trainer(load_model("original"), "first", [], 2, 0)
        first = admin.push("chat", "first/checkpoint-2", checkpoint=True, wait="fleet")
        model = load_model("mergemesh/chat")
        for name, parameter in model.named_parameters():
            parameter.requires_grad = is_control or "norm" in name
        run_trainer(model, "second", [], 2, 1)
        client = create_team_client(cluster, "team-a")
        with contextlib.suppress(mergemesh.InvalidInputError):
            client.push("chat", "second/checkpoint-2", checkpoint=True, slot="run", wait="fleet")
        admin.retract("chat", first.contribution_id, wait="fleet")
        (coefficient,) = fit_coefficients(admin, "chat", "first/checkpoint-2")
        return [f"the retracted delta has the coefficient {coefficient:.2f}"] if abs(coefficient) > 0.1 else []


run_script(run_test)
