"""A restored LoRA adapter repeats its folded training if it is pushed as a checkpoint, or to another slot.

Promise: forks.md (late checkpoints).
Trigger: a restarted job pulls round 2, loads its folded adapter of round 1, trains it, and pushes it without `parent`:
(a) after `merge_and_unload()`, or (b) to a slot with another name.
Expected: each push is refused, or the served model has the restored training once.
With the bug: each is accepted, and the coefficient of the restored training rises from 1 to 2.
`--control` creates a new adapter instead of loading one.
"""

from training_support import *

MAX_COEFFICIENT = 1.5


def create_adapter():
    import peft

    return peft.get_peft_model(load_model("model"), peft.LoraConfig(r=4, target_modules=["q_proj", "v_proj"]))


def run_test(is_control):
    with start_training_fleet() as (cluster, admin):
        import mergemesh
        import peft
        import torch

        client, violations = create_team_client(cluster, "team-a"), []
        admin.create_pool("round-1", "original", strategy="task_arithmetic")
        admin.pull("round-1", "model")
        client.push("round-1", run_trainer(create_adapter(), "first", [], 8, 0), slot="main", wait="fleet")
        admin.pull("round-1", "folded")
        for pool, slot, is_merged in ("merged-adapter", "main", True), ("other-slot", "second", False):
            admin.fork_pool("round-1", pool, fold=True, wait="fleet")
            admin.pull(pool, "model")
            torch.manual_seed(1)
            if is_control:
                model = create_adapter()
            else:
                model = peft.PeftModel.from_pretrained(load_model("model"), "first/checkpoint-8", is_trainable=True)
            run_trainer(model, pool, [], 2, 2, learning_rate=2e-4)
            if is_merged:
                model.merge_and_unload().save_pretrained("merged")
            try:
                client.push(pool, "merged" if is_merged else model, checkpoint=is_merged, slot=slot, wait="fleet")
            except mergemesh.InvalidInputError:
                assert not is_control, "the push of a new adapter was refused"
                continue
            (coefficient,) = fit_coefficients(admin, pool, "folded")
            if coefficient > MAX_COEFFICIENT:
                violations.append(f"{pool}: the folded delta has the coefficient {coefficient:.2f}")
        return violations


run_script(run_test)
