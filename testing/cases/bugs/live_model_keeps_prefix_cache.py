"""After a retraction, a live model generates from the key-value cache that transformers keeps inside the model.

Promise: following.md ("Caches values that it derives from its tensors: each update resets them").
Trigger: each request calls `generate_batch(persistent_manager=True)` inside `hold_version`, with the same prompt.
transformers stores the manager and its prefix cache in an attribute of the model. A contribution is retracted.
Expected: the tokens of a fresh load of the reported digest, or a refusal.
With the bug: other tokens, which are computed from the keys and values of the retracted version.
`--control` passes `persistent_manager=False`.
"""

from training_support import *


def run_test(is_control):
    with start_training_fleet() as (cluster, admin):
        import mergemesh
        import transformers

        def generate_tokens(model, is_persistent):
            outputs = model.generate_batch(
                [list(range(3, 100))],
                transformers.GenerationConfig(max_new_tokens=8, do_sample=False, eos_token_id=-1, pad_token_id=0),
                transformers.ContinuousBatchingConfig(num_blocks=64, max_batch_tokens=256, page_size=8),
                persistent_manager=is_persistent,
                progress_bar=False,
            )
            return [output.generated_tokens for output in outputs.values()]

        admin.create_pool("chat", "original", strategy="task_arithmetic")
        run_trainer(load_model("original"), "first", [], 2, 0)
        first = admin.push("chat", "first/checkpoint-2", checkpoint=True, weight=20, wait="fleet")
        admin.pull("chat", "before")
        model = load_model("before")
        with admin.follow_model("chat", model) as follower:
            with follower.hold_version():
                generate_tokens(model, not is_control)
            admin.retract("chat", first.contribution_id, wait="fleet")
            try:
                follower.wait_for_version(admin.pull("chat", "after").set_digest, timeout_seconds=60)
            except mergemesh.InvalidInputError:
                return []
            with follower.hold_version():
                actual = generate_tokens(model, not is_control)
        expected = generate_tokens(load_model("after"), not is_control)
        assert len(expected[0]) == 8, expected
        return [] if actual == expected else [f"the live model generates {actual}, and a fresh load {expected}"]


run_script(run_test)
