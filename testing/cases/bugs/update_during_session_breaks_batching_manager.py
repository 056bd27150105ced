"""An update of a live model misses the prefix cache of a running persistent manager, or destroys that manager.

Promise: R19; following.md (each update clears the caches of the persistent manager of `generate_batch`).
Trigger: a server keeps `continuous_batching_context_manager(persistent_manager=True)` open, and runs each request inside
`hold_version`. A contribution is retracted between two requests. (a) It is the manager's first session, and a later
`generate_batch(persistent_manager=True)` reuses it. (b) A `generate_batch` has preceded the session.
Expected: (a) the tokens of a fresh load; (b) a response to the second request, as with 3e43869e.
With the bug: (a) tokens from the keys and values of the retracted version; (b) the manager is stopped, and no request
gets a response, although `follower.error` is not set.
`--control` retracts between two sessions.
"""

from training_support import *

PROMPT = list(range(3, 100))


def run_test(is_control):
    with start_training_fleet() as (cluster, admin):
        import transformers

        def create_options():
            return {
                "generation_config": transformers.GenerationConfig(
                    max_new_tokens=8, do_sample=False, eos_token_id=-1, pad_token_id=0
                ),
                "continuous_batching_config": transformers.ContinuousBatchingConfig(
                    num_blocks=64, max_batch_tokens=256, page_size=8
                ),
                "persistent_manager": True,
            }

        def generate_tokens(model):
            (output,) = model.generate_batch([PROMPT], progress_bar=False, **create_options()).values()
            return output.generated_tokens

        def send_request(follower, manager, prompt):
            with follower.hold_version():
                manager.add_request(prompt)
                return manager.get_result(timeout=10)

        def retract_contribution(follower, pool, contribution_id):
            admin.retract(pool, contribution_id, wait="fleet")
            follower.wait_for_version(admin.pull(pool, "after").set_digest, timeout_seconds=60)

        run_trainer(load_model("original"), "first", [], 2, 0)
        violations = []
        for pool in "first-session", "second-session":
            admin.create_pool(pool, "original", strategy="task_arithmetic")
            pushed = admin.push(pool, "first/checkpoint-2", checkpoint=True, weight=20, wait="fleet")
            admin.pull(pool, f"before-{pool}")
            model = load_model(f"before-{pool}")
            with admin.follow_model(pool, model) as follower:
                if pool == "second-session":
                    with follower.hold_version():
                        generate_tokens(model)
                with model.continuous_batching_context_manager(**create_options()) as manager:
                    assert send_request(follower, manager, PROMPT) is not None
                    if not is_control:
                        retract_contribution(follower, pool, pushed.contribution_id)
                    if send_request(follower, manager, [200, 201]) is None:
                        violations.append(f"{pool}: no response, and follower.error is {follower.error}")
                if is_control:
                    retract_contribution(follower, pool, pushed.contribution_id)
                with follower.hold_version():
                    actual = generate_tokens(model)
            if actual != (expected := generate_tokens(load_model("after"))):
                violations.append(f"{pool}: the live model generates {actual}, and a fresh load {expected}")
        return violations


run_script(run_test)
