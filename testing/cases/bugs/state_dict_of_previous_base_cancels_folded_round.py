"""A state dict of the previous base is accepted by a pool whose base is a pulled version, and cancels that version.

Promise: governance.md (`push` refuses "A checkpoint of the previous base, if the pool's base is a pulled version").
Expected: a refusal. `--control` pushes the directory of `save_pretrained`.
"""

from second_pool_support import *


def run_test(is_control):
    with start_first_round() as (admin, client):
        admin.pull("first", "merged")
        admin.create_pool("second", "merged", strategy="average")
        model = train_model(load_model("original"))
        model.save_pretrained("late")
        return check_first_update(client, "late" if is_control else model.state_dict())


run_script(run_test)
