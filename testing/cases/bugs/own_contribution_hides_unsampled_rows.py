"""A team's own contribution hides that a version changes only unsampled rows, which then survive their retraction.

Promise: B8; parents.md (an unmarked checkpoint is refused unless a sample excludes the served version).
Trigger: team-b changes only the last rows of `lm_head`, as added tokens do, and team-a has a dense contribution. Team-a
loads the version through the Hub protocol, trains, and pushes to a new slot without a parent.
Expected: a refusal, as without team-a's contribution.
With the bug: the push is accepted. The rows count twice, and once after team-b's retraction.
`--control` omits team-a's first contribution.
"""

from training_support import *


def run_test(is_control):
    with start_training_fleet() as (cluster, admin):
        import mergemesh
        import torch
        from mergemesh.trainer import PushCallback
        from safetensors.torch import load_file

        team_a, team_b = (create_team_client(cluster, team) for team in ("team-a", "team-b"))
        admin.create_pool("chat", "original", strategy="task_arithmetic")
        rows = torch.zeros(512, 128)
        rows[-4:] = 0.05
        pushed = team_b.push("chat", {"lm_head.weight": rows}, wait="fleet")
        if not is_control:
            run_trainer(load_model("original"), "first", [], 2, 1)
            team_a.push("chat", "first/checkpoint-2", checkpoint=True, slot="first", parent="base", wait="fleet")
        callback = PushCallback("chat", "second", client=team_a)
        try:
            run_trainer(load_model("mergemesh/chat"), "second", [callback], 2, 7, learning_rate=1e-4)
        except mergemesh.InvalidInputError:
            return []
        team_b.retract("chat", pushed.contribution_id, wait="fleet")
        admin.pull("chat", "served", includes=callback.results[2].contribution_id)
        served, base = (load_file(f"{it}/model.safetensors")["lm_head.weight"] for it in ("served", "original"))
        coefficient = (served - base)[-4:].mean().item() / 0.05
        return [f"the retracted rows have the coefficient {coefficient:.2f}"] if coefficient > 0.5 else []


run_script(run_test)
