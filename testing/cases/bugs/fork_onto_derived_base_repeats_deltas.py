"""`pool fork --base` adds a version's deltas to a base that already has them.

Promise: forks.md (a base that already has the contributions' training gives `conflict`).
Trigger: the new base is (a) a version of another pool with the same base, to which the source's merge was pushed as one
contribution, or (b) a fine-tune of a Hub load of the source, with 10 times as many steps as a contribution.
Expected: `conflict`.
With the bug: the fork succeeds, and has each delta about twice.
`--control` pushes no merge in (a), and loads the original model in (b).
"""

from training_support import *

MAX_COEFFICIENT = 1.5


def run_test(is_control):
    with start_training_fleet() as (cluster, admin):
        import mergemesh

        for pool in "team", "organization":
            admin.create_pool(pool, "original", strategy="task_arithmetic")
        for data_seed, (team, pool) in enumerate([("a", "team"), ("b", "team"), ("c", "organization")]):
            run_trainer(load_model("original"), team, [], 4, data_seed)
            client = create_team_client(cluster, team)
            client.push(pool, f"{team}/checkpoint-4", checkpoint=True, slot="main", wait="fleet")
        if not is_control:
            admin.pull("team", "team-merge")
            admin.push("organization", "team-merge", checkpoint=True, slot="team-merge", force=True, wait="fleet")
        admin.pull("organization", "organization-merge")
        run_trainer(load_model("original" if is_control else "mergemesh/team"), "tuned", [], 40, 5)
        violations = []
        for index, directory in enumerate(["organization-merge", "tuned/checkpoint-40"]):
            try:
                admin.fork_pool("team", f"fork-{index}", base=directory, wait="fleet")
            except mergemesh.ConflictError:
                assert not is_control, "the fork onto an independent base was refused"
                continue
            (coefficient,) = fit_coefficients(admin, f"fork-{index}", "a/checkpoint-4")
            if coefficient > MAX_COEFFICIENT:
                violations.append(f"with the base {directory}, a delta has the coefficient {coefficient:.2f}")
        return violations


run_script(run_test)
