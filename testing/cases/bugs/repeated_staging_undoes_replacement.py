"""With the values of the retry table, no delayed write undoes a later one.

Trigger: no fault. A staged push with a `request_id` finds its contribution live. The team replaces the
contribution, and the same request arrives again.
Expected: the contribution stays `replaced`, so that its payload expires.
With the bug: it becomes `inactive`, so every node keeps its payload for good. The model does not change.
Control: the staged push precedes the contribution's activation.
"""

from history_support import *


def run_scenario(cluster, is_control):
    request = (
        0,
        "POST",
        f"{POOL_PATH}/contributions?slot=math&stage=true&request_id=first",
        encode_tensors(create_delta(0)),
    )
    if is_control:
        cluster.send_write(*request)
    contribution_id = push_file(cluster, 0, 0, "--slot", "math")
    cluster.send_write(*request)
    push_file(cluster, 0, 3, "--slot", "math", "--wait")
    cluster.send_write(*request)
    state = cluster.send_request(0, "GET", f"{POOL_PATH}/contributions/{contribution_id}").body["state"]
    print("state after the repeated request:", state)
    return int(state != "replaced")


run_case(run_scenario, 3)
