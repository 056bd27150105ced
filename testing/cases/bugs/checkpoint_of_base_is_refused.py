"""Ordinary inputs need no --force, and a checkpoint of the pool's base needs no parent.

Trigger: a team gets the base by pulling the pool before its first contribution, fine-tunes it, and pushes the
checkpoint to a fork of that pool, which has the same base.
Expected: the push is accepted, as on the release 1060378.
With the bug: it is refused, because "its delta would repeat other teams' contributions". The version has none.
Control: the team loads the base's own directory.
"""

from model_conversion import *


def check_promise(fleet):
    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    fleet.pull_model("start")
    perturb_parameters(load_causal_model("base"), seed=1).save_pretrained("team-a")
    fleet.push_input("team-a", "--checkpoint")
    fleet.run_setup("pool", "fork", "pool", "forked")
    perturb_parameters(load_causal_model("base" if IS_CONTROL else "start"), seed=2).save_pretrained("team-b")
    fleet.push_input("team-b", "--checkpoint", team="team-b", pool="forked")
    return True


run_script(check_promise, is_refusal_allowed=False)
