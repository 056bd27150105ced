"""`pool fork --base-pool` adds deltas twice if that pool's base was derived from a version with them.

Promise: forks.md (a base that already has their training gives `conflict` if its header or mark names a version of the source).
Trigger: a pool is created from (a) a fine-tune of a pulled version, whose mark names it, or (b) a `pull --lambda` of that
version. The source is then forked with `--base-pool`.
Expected: `conflict`.
With the bug: the fork succeeds, and has the delta about twice.
`--control` creates that pool from the pulled version itself.
"""

from training_support import *


def run_test(is_control):
    with start_training_fleet() as (cluster, admin):
        import mergemesh

        admin.create_pool("chat", "original", strategy="task_arithmetic")
        run_trainer(load_model("original"), "first", [], 2, 0)
        admin.push("chat", "first/checkpoint-2", checkpoint=True, wait="fleet")
        admin.pull("chat", "pulled")
        admin.pull("chat", "variant", recipe={"lambda": 0.9})
        run_trainer(load_model("pulled"), "tuned", [], 2, 1, learning_rate=1e-4)
        violations = []
        for index, directory in enumerate(["pulled"] if is_control else ["tuned/checkpoint-2", "variant"]):
            admin.create_pool(f"base-{index}", directory, strategy="task_arithmetic")
            for name, options in {"path": {"base": directory}, "pool": {"base_pool": f"base-{index}"}}.items():
                with contextlib.suppress(mergemesh.ConflictError):
                    admin.fork_pool("chat", f"{name}-{index}", wait="fleet", **options)
                    (coefficient,) = fit_coefficients(admin, f"{name}-{index}", "first/checkpoint-2")
                    violations.append(f"with {options} of {directory}, the delta has the coefficient {coefficient:.2f}")
        return violations


run_script(run_test)
