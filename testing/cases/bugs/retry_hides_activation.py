"""`activate` exits with 1 although it has replaced the slot's contribution.

Trigger: its response is lost, and the activated contribution is retracted before the retry.
Expected: exit status 0 or 3. With the retraction before the command (--control), it exits with 1 and the slot keeps
its contribution.
With the bug: the same `retracted` error, but the slot is empty.
"""

from recovery_support import *


def check_activation(is_control):
    with RecoveryCluster(3) as cluster:
        start_cluster(cluster)
        first_id, second_id = (cluster.push_marker(0, index, "--slot", "run", "--wait", "fleet") for index in (1, 4))

        def drop_response(method, path, forward):
            response = forward()
            if method != "POST" or is_control:
                return response
            cluster.retract_contribution(2, first_id)

        if is_control:
            cluster.retract_contribution(0, first_id)
        start_proxy(0, drop_response)
        process = cluster.run_client([PROXY_NODE, 1], "activate", "sum", first_id)
        state = cluster.list_contributions(0, "sum")[second_id]["state"]
        print(f"exit status {process.returncode}, {process.stderr[:60]!r}; the slot's earlier contribution is {state}")
        return process.returncode == 1 and state != "live"


run_check(check_activation)
