"""An HTTP activation of a live contribution reports `duplicate`, and displaces a simultaneous acknowledged HTTP push.

Promise: W8 and rule B2: on a connected fleet, a duplicate changes nothing, and an acknowledged push takes its slot.
Trigger: on a healthy fleet, a client activates a slot's current checkpoint through one node, while another pushes the next
checkpoint to that slot through another node. Neither request has `head` or `request_id`.
Expected: if the activation is a duplicate and the push gives 201, the fleet serves the next checkpoint, as 3e43869e does.
With the bug: the fleet keeps the earlier checkpoint, and the next one is `inactive`.
Control: the activation ends before the push starts.
"""

from concurrent.futures import ThreadPoolExecutor

from write_semantics import *

MAX_TRIAL_COUNT, MAX_START_DELAY = 100, 0.01
PATH = f"/v1/pools/{POOL}/contributions"


def activate_contribution(cluster, contribution_id):
    time.sleep(random.uniform(0, MAX_START_DELAY))
    return cluster.send_request(1, "POST", f"{PATH}/{contribution_id}/activate", token=cluster.get_token("red"))


def check_pushes(cluster, is_control):
    lost_count = 0
    with ThreadPoolExecutor(1) as executor:
        for trial in range(MAX_TRIAL_COUNT):
            current, successor, slot = 2 * trial, 2 * trial + 1, f"run-{trial}"
            current_id = cluster.push_checked("red", current, "--slot", slot, "--wait", "fleet")["contribution_id"]
            payload = cluster.get_delta_bytes(successor)
            activation = executor.submit(activate_contribution, cluster, current_id)
            if is_control:
                activation.result()
            push = cluster.send_request(0, "POST", f"{PATH}?slot={slot}", payload, cluster.get_token("red"))
            if activation.result().code or push.status != 201 or not activation.result().body["duplicate"]:
                continue
            time.sleep(0.3)
            if not wait_until(lambda index=3 * successor: index in cluster.get_markers(0), 10):
                lost_count += 1
                cluster.ids[successor] = push.body["contribution_id"]
                print(f"push {successor} gave 201; state: {cluster.list_entries()[successor]['state']}")
            if lost_count >= 2:
                break
    print(f"of {trial + 1} next checkpoints, {lost_count} were acknowledged and lost")
    return lost_count > 0


run_case(check_pushes, __doc__, node_count=6)
