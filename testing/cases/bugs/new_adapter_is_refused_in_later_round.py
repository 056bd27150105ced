"""`Client.push` refuses a new adapter that was trained on the current round's pulled base.

Promise: a program that follows the docs of release 3e43869e keeps working.
Trigger: a team runs one job in each round: pull, create an adapter, train, and push the `PeftModel` to its slot.
(a) The job has a fixed seed and data set. (b) It has another seed and other data, and round 1 was purged.
Expected: both pushes are accepted, as by release 3e43869e.
With the bug: each gets "the adapter has no record of the round that its training started from".
`--control` uses another seed in (a), and keeps round 1 in (b).
"""

from training_support import *


def run_job(client, pool, seed, data_seed):
    import peft
    import torch

    client.pull(pool, "model")
    torch.manual_seed(seed)
    model = peft.get_peft_model(load_model("model"), peft.LoraConfig(r=4, target_modules=["q_proj", "v_proj"]))
    run_trainer(model, f"{pool}-output", [], 8, data_seed, learning_rate=2e-4)
    client.push(pool, model, slot="main", wait="fleet")


def run_test(is_control):
    with start_training_fleet() as (cluster, admin):
        import mergemesh

        client, violations = create_team_client(cluster, "team-a"), []
        for index, case in enumerate(["fixed-seed", "purged"]):
            admin.create_pool(f"{case}-1", "original", strategy="average")
            run_job(client, f"{case}-1", index, index)
            admin.fork_pool(f"{case}-1", f"{case}-2", fold=True, wait="fleet")
            if case == "purged" and not is_control:
                admin.delete_pool(f"{case}-1", purge=True)
                time.sleep(5)
            seed = index + 10 if case == "purged" or is_control else index
            try:
                run_job(client, f"{case}-2", seed, 10 if case == "purged" else index)
            except mergemesh.InvalidInputError as error:
                violations.append(f"{case}: {error}")
        return violations


run_script(run_test)
