"""A push to a pool whose base is a pulled version of another pool does not cancel that version's contributions.

Trigger: team-b's run started from the first pool's base, and ends after the second pool was created.
The control's run starts from the second pool's base.
Expected: the push is refused, as an adapter of the previous base is, or team-a's update stays in the model.
With the bug: the push exits with 0, and its delta contains the negated update of team-a.
"""

from model_conversion import *


def check_promise(fleet):
    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    train_model(load_causal_model("base"), create_batch(1)).save_pretrained("a")
    fleet.run_setup("push", "pool", "a", "--checkpoint", "--wait", "fleet", team="team-a")
    fleet.create_pool(fleet.pull_model("second-base"), pool="second")
    start_directory = "second-base" if IS_CONTROL else "base"
    train_model(load_causal_model(start_directory), create_batch(2), learning_rate=1e-4).save_pretrained("b")
    fleet.push_input("b", "--checkpoint", team="team-b", pool="second")
    fleet.pull_model("merged", pool="second")
    base, second_base, merged = (flatten_weights(load_causal_model(path)) for path in ["base", "second-base", "merged"])
    update = second_base - base
    retained_fraction = ((merged - base) @ update / (update @ update)).item()
    print(f"fraction of team-a's update in the served model: {retained_fraction:.3f}")
    return retained_fraction > 0.9


run_script(check_promise)
