"""A pool whose base is a Hub download of a version accepts a checkpoint of the previous base, which cancels that version.

Promise: governance.md (`push` refuses "A checkpoint of the previous base, if the pool's base is a pulled version").
Expected: a refusal. `--control` gets the base with `pull` instead of `snapshot_download`.
"""

from second_pool_support import *


def run_test(is_control):
    with start_first_round() as (admin, client):
        import huggingface_hub

        if is_control:
            admin.pull("first", "merged")
        else:
            huggingface_hub.snapshot_download("mergemesh/first", local_dir="merged")
        admin.create_pool("second", "merged", strategy="average")
        train_model(load_model("original")).save_pretrained("late")
        return check_first_update(client, "late")


run_script(run_test)
