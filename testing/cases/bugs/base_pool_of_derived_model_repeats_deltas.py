"""A fork adds deltas twice if its new base is a recipe variant of a version with them.

Promise: forks.md (a base that already has their training gives `conflict`).
Trigger: the new base is a `pull --lambda` of the version, given as `--base` or as the base of `--base-pool`.
Expected: `conflict`.
With the bug: the fork succeeds, and has the delta about twice.
`--control` uses the pulled version itself.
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
        violations = []
        for index, directory in enumerate(["pulled"] if is_control else ["variant"]):
            admin.create_pool(f"base-{index}", directory, strategy="task_arithmetic")
            for name, options in {"path": {"base": directory}, "pool": {"base_pool": f"base-{index}"}}.items():
                with contextlib.suppress(mergemesh.ConflictError):
                    admin.fork_pool("chat", f"{name}-{index}", wait="fleet", **options)
                    (coefficient,) = fit_coefficients(admin, f"{name}-{index}", "first/checkpoint-2")
                    violations.append(f"with {options} of {directory}, the delta has the coefficient {coefficient:.2f}")
        return violations


run_script(run_test)
