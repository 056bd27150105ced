"""A sample without any of a version's change excludes that version, so a continuation keeps a retracted delta.

Promise: parents.md (a checkpoint is refused unless its sample excludes the served version; the listed exception
is a version that changes only small tensors).
Trigger: a contribution changes the last 64 rows of the embeddings, as the training of added tokens does. Another team
loads that version through the Hub protocol, trains every tensor, and pushes without `--parent`. The first is retracted.
Expected: the push is refused.
With the bug: it is accepted, and the served model has the retracted delta with the coefficient 1.
`--control` changes every row.
"""

from training_support import *


def run_test(is_control):
    with start_training_fleet() as (cluster, admin):
        import mergemesh
        import torch

        admin.create_pool("chat", "original", strategy="task_arithmetic")
        model = load_model("original")
        rows = model.get_input_embeddings().weight.data[0 if is_control else -64 :]
        rows += 0.01 * torch.randn_like(rows)
        model.save_pretrained("first")
        first = admin.push("chat", "first", checkpoint=True, wait="fleet")
        run_trainer(load_model("mergemesh/chat"), "second", [], 2, 1)
        client = create_team_client(cluster, "team-a")
        with contextlib.suppress(mergemesh.InvalidInputError):
            client.push("chat", "second/checkpoint-2", checkpoint=True, slot="run", wait="fleet")
        admin.retract("chat", first.contribution_id, wait="fleet")
        (coefficient,) = fit_coefficients(admin, "chat", "first")
        return [f"the retracted delta has the coefficient {coefficient:.2f}"] if abs(coefficient) > 0.1 else []


run_script(run_test)
