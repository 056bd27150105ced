"""A later round refuses the guide's push of a fine-tune that has frozen a matrix and changed no norm.

Promise: guides/train-in-rounds.md ("Run the next round": `push round-2 DIRECTORY --checkpoint --slot main-run`).
Trigger: federated averaging, in which each team pulls the round's base and trains on its own data, without any adapter.
It trains only the head, or it trains a BF16 model, whose norms absorb no update, with a frozen embedding.
Expected: every push is accepted, as with commit ea000191.
With the bug: round 2 refuses it as an adapter that "may have been loaded onto its model after an earlier training".
`--control` also trains the final norm in F32.
"""

from training_support import *


def train_model(source, destination, mode, data_seed, is_control):
    import torch

    model = load_model(source, dtype=torch.bfloat16 if mode == "bf16" and not is_control else torch.float32)
    for name, value in model.named_parameters():
        is_trained = "lm_head" in name if mode == "head" else "embed_tokens" not in name
        value.requires_grad_(is_trained or (is_control and name == "model.norm.weight"))
    rows = torch.randint(0, 512, (32, 16), generator=torch.Generator().manual_seed(data_seed))
    optimizer = torch.optim.AdamW([it for it in model.parameters() if it.requires_grad], lr=2e-4)
    for batch in rows[torch.randperm(32)].split(8):
        model(batch, labels=batch).loss.backward()
        optimizer.step()
        optimizer.zero_grad()
    model.save_pretrained(destination)


def run_test(is_control):
    with start_training_fleet() as (cluster, admin):
        import mergemesh

        load_model("original").bfloat16().save_pretrained("bf16")
        teams, violations = [create_team_client(cluster, it) for it in ("math", "french")], []
        for mode, base in ("head", "original"), ("bf16", "bf16"):
            admin.create_pool(f"{mode}-1", base, strategy="average")
            for index in 1, 2:
                pool = f"{mode}-{index}"
                admin.pull(pool, pool)
                for data_seed, team in enumerate(teams):
                    train_model(pool, "trained", mode, data_seed, is_control)
                    try:
                        team.push(pool, "trained", checkpoint=True, slot="main-run", wait="fleet")
                    except mergemesh.InvalidInputError as error:
                        assert index == 2, error
                        violations.append(f"{pool}: {error}")
                admin.fork_pool(pool, f"{mode}-{index + 1}", fold=True, wait="fleet")
        return violations


run_script(run_test)
