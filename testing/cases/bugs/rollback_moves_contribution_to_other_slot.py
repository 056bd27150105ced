"""A push to a slot replaces the slot's checkpoint, also after a rollback, and a fork keeps its version's slots.

Trigger: no fault. A team trains in the slot `dev`, and also pushes one of its checkpoints to the slot `release`.
Version `good` has checkpoint 2 in `release` and checkpoint 3 in `dev`. Both slots move on, an admin rolls back to
`good`, and the team pushes a new checkpoint to each slot.
Expected: the rollback and a fork of `good` have checkpoint 2 in `release` and checkpoint 3 in `dev`. After the two
pushes, the model has only the two new checkpoints.
With the bug: both put checkpoint 2 into `dev`, leave `release` empty, and give checkpoint 3 an unnamed slot. No
push to a slot replaces it, so the model has checkpoint 3 together with its successor, and every command exits with
0.
Control: `release` gets other tensors than checkpoint 2, so that no contribution has been in two slots.
"""

from blake3 import blake3

from history_support import *


def compute_contribution_id(index):
    return blake3(
        b"mergemesh contribution v1\0" + blake3(encode_tensors(create_delta(index))).digest() + bytes(4)
    ).hexdigest()


def list_live_slots(cluster, pool):
    entries = cluster.send_request(0, "GET", f"/v1/pools/{pool}/contributions").body["contributions"]
    return {entry["contribution_id"]: entry["slot"] for entry in entries if entry["state"] == "live"}


def run_scenario(cluster, is_control):
    token = cluster.create_token("alpha", "write")

    def push_checkpoint(index, slot):
        return push_file(cluster, 0, index, "--slot", slot, "--wait", "fleet", token=token)

    # The rollback assigns slots in the order of the ids, so half of all pairs of checkpoints show the bug.
    second, third = sorted([3, 6], key=compute_contribution_id)
    push_checkpoint(0, "dev")
    push_checkpoint(second, "dev")
    expected = {
        push_checkpoint(third, "dev"): "dev",
        push_checkpoint(9 if is_control else second, "release"): "release",
    }
    run_command(cluster, [0], "pin", "sum", "good")
    push_checkpoint(12, "dev")
    push_checkpoint(15, "release")
    run_command(cluster, [0], "pool", "fork", "sum", "copy", "--version", "good", "--wait", "fleet")
    run_command(cluster, [0], "rollback", "sum", "good", "--wait", "fleet")
    slots = {pool: list_live_slots(cluster, pool) for pool in ("sum", "copy")}
    for name, found in {"version": expected, "rollback": slots["sum"], "fork": slots["copy"]}.items():
        print(f"slots of the {name}:", {key[:8]: slot for key, slot in sorted(found.items())})
    push_checkpoint(18, "dev")
    push_checkpoint(21, "release")
    markers = cluster.get_markers(0)
    print(f"after a push to each slot: expected deltas [18, 21], served {markers}")
    return (markers != [18, 21]) + (slots["copy"] != expected)


run_case(run_scenario, 3)
