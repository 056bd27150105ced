"""A follower keeps a retracted delta while its node serves a predecessor that was deactivated after its replacement.

Promise: patches.md: "A retraction waits for no payload: a version that removes a retracted contribution from the
output may bring back a slot's predecessor."
Trigger: delta 2 replaces delta 1 in the output through node 0, while node 3 has only the record of that push. Delta
1 is deactivated, and the follower's node stops. Delta 6 of another slot is then retracted, and node 3 serves delta
1 alone.
Expected: within 20 s, the output lacks delta 6.
With the bug: the follower reports that node 3 lags, and keeps delta 6 for as long as the transfer takes.
Control: delta 1 is not deactivated.
"""

from client_support import *
from slot_support import SlotCluster


def run_test(is_control):
    with SlotCluster(5, bulk_size=5_000_000) as cluster:
        start_cluster(cluster)
        other_id = cluster.push_file(0, 6, "--wait", "fleet")["contribution_id"]
        old_id = cluster.push_file(0, 1, "--slot", "math", "--wait", "fleet")["contribution_id"]
        cluster.limit_links([([0, 1, 2, 4], [3])], 1)
        output = cluster.directory / "served.safetensors"
        follower = start_command(cluster, [0, 3], "pull", "sum", "--follow", "--output", output)

        def read_output():
            return sorted(read_markers(output.read_bytes())) if output.exists() else None

        def get_state():
            return cluster.send_request(3, "GET", f"/v1/pools/sum/contributions/{old_id}").body["state"]

        try:
            assert wait_until(lambda: read_output() == [1, 6]), "the first pull did not finish"
            cluster.push_file(0, 2, "--slot", "math")
            assert wait_until(lambda: read_output() == [2, 6], 60), "the output did not get delta 2"
            if not is_control:
                run_successfully(cluster, [0], "deactivate", "sum", old_id)
            assert wait_until(lambda: get_state() == ("replaced" if is_control else "inactive"), 60), get_state()
            cluster.kill_nodes([0])
            cluster.retract_contribution(1, other_id)
            cluster.wait_for_markers([3], [1])
            is_removed = wait_until(lambda: 6 not in read_output(), 20)
            print(f"node 3 serves {cluster.get_markers(3)}, and the output has {read_output()}")
            return ["the output has the retracted delta 20 s after its node has dropped it"] * (not is_removed)
        finally:
            follower.kill()
            print(*follower.communicate()[1].splitlines()[-1:])


run_script(run_test)
