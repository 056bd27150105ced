"""A push with --parent adds only its training (docs/reference/parents.md, "Training from a merge").

Trigger: in an `average` pool, team-a trains two runs from one pull of merged/, and pushes the first. team-b pushes an
update from the same data, and merged/ is pulled again. team-a pushes the second run's weights without their config,
with --parent merged. The control does not pull again, and gives the digest.
Expected: a refusal, or a delta that is the second run's training.
With the bug: the weights are inconclusive, and the first push counts as the end of that version's use. So the later
version is subtracted, and the delta cancels the contributions that were added.
"""

import shutil

from model_conversion import *


def check_promise(fleet):
    create_llama().save_pretrained("base")
    fleet.create_pool("base", "--strategy", "average")
    perturb_parameters(create_llama(), 1e-4).save_pretrained("team-c")
    fleet.push_input("team-c", "--checkpoint", team="team-c")
    start = flatten_weights(load_causal_model(fleet.pull_model("merged")))
    for path, seed, step_count in ("first", 2, 3), ("second", 3, 3), ("team-b", 3, 4):
        train_model(load_causal_model("merged"), create_batch(seed), step_count, 1e-4).save_pretrained(path)
    for path in "first", "second":
        os.remove(f"{path}/config.json")
    fleet.push_input("first", "--checkpoint", "--parent", declare_parent("merged"), "--slot", "first")
    fleet.push_input("team-b", "--checkpoint", "--parent", "merged", team="team-b")
    previous = flatten_weights(load_causal_model(fleet.pull_model("previous")))
    if not IS_CONTROL:
        fleet.pull_model("merged")
    parent = declare_parent("merged") if IS_CONTROL else "merged"
    fleet.push_input("second", "--checkpoint", "--parent", parent, "--slot", "second")
    shutil.copy("base/config.json", "second")
    paths = "base", "second", fleet.pull_model("served")
    base, second, served = (flatten_weights(load_causal_model(path)) for path in paths)
    delta = 4 * (served - base) - 3 * (previous - base)
    return compare_outputs(start, second, start + delta, "weights")


run_script(check_promise)
