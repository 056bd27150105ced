"""`--base-pool` adds deltas twice if that pool is a fork of one whose base was trained from the version.

Promise: forks.md (a base that already has their training gives `conflict`, if its mark names a version of the source).
Trigger: pool `tuned` is created from a marked fine-tune of a version of `chat`. It is forked with another recipe, or
folded. `pool fork chat --base-pool` names that fork.
Expected: `conflict`, as for `tuned` itself.
With the bug: the fork succeeds, and has the delta twice.
`--control` names `tuned` itself.
"""

from training_support import *


def run_test(is_control):
    with start_training_fleet() as (cluster, admin):
        import mergemesh

        admin.create_pool("chat", "original", strategy="task_arithmetic")
        run_trainer(load_model("original"), "first", [], 2, 0)
        admin.push("chat", "first/checkpoint-2", checkpoint=True, wait="fleet")
        admin.pull("chat", "merged")
        run_trainer(load_model("merged"), "second", [], 2, 5)
        admin.create_pool("tuned", "second/checkpoint-2", strategy="task_arithmetic")
        admin.fork_pool("tuned", "tuned-fork", strategy="average", wait="fleet")
        admin.fork_pool("tuned", "tuned-fold", fold=True, wait="fleet")
        violations = []
        for base_pool in ["tuned"] if is_control else ["tuned-fork", "tuned-fold"]:
            with contextlib.suppress(mergemesh.ConflictError):
                admin.fork_pool("chat", f"on-{base_pool}", base_pool=base_pool, wait="fleet")
                (coefficient,) = fit_coefficients(admin, f"on-{base_pool}", "first/checkpoint-2")
                violations.append(f"on the base of {base_pool}, the delta has the coefficient {coefficient:.2f}")
        return violations


run_script(run_test)
