"""`pin` and `promote` of `latest` select a version without a push that another node has served to the same client.

Trigger: node 0 receives records but no payload for 4 s. A client runs `push --wait` at node 1, and then `pin` and
`promote` at node 0. The control blocks nothing, and waits for the fleet.
Expected: both versions have the push.
With the bug: both commands exit with status 0 and the version before the push.
"""

import threading

from operations import *


def find_faults(is_control):
    with EncodedCluster(5) as cluster:
        cluster.start_with_pool()
        cluster.push_input([1], 1, "checkpoint", "--wait", "fleet")
        faults = []
        for index, command in enumerate(("pin", "promote"), 2):
            if not is_control:
                cluster.block_payloads(0)
            cluster.push_input([1], index, "checkpoint", "--wait", *["fleet"] * is_control)
            expected = cluster.send_request(1, "GET", "/v1/pools/chat/version").body["set_digest"]
            heal = threading.Timer(4, cluster.block_pairs, [[]])
            heal.start()
            selected = cluster.run_checked([0], command, "chat", f"after-{command}")["set_digest"]
            heal.join()
            if selected != expected:
                faults.append(f"{command} selected {selected[:12]}, expected {expected[:12]}")
        return faults


run_case(find_faults)
