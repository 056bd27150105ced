"""`retract --wait fleet` succeeds while a cut-off node serves the contribution, once a new node has its address.

Promise: 49.
Trigger: node 3 is cut off and keeps running. Its address is forwarded to the empty node 4, which advertises it.
Expected: the wait lists node 3 as unreachable until an admin removes it.
With the bug: the fleet takes node 4 for node 3's replacement.
Control: node 4 advertises its own address.
"""

from client_support import *

FORWARDING_RULES = """
insert rule ip faults input ct status dnat accept
table ip forwarding {
    chain output { type nat hook output priority -100; ip daddr 127.0.1.4 dnat to 127.0.1.5; }
}
"""


def run_test(is_control):
    with Cluster(5, seed_nodes=[0, 1]) as cluster:
        start_cluster(cluster, [0, 1, 2, 3])
        contribution_id = cluster.push_delta(0, 0)["contribution_id"]
        cluster.wait_for_markers([0, 1, 2, 3], [0])
        cluster.isolate_nodes([3])
        if not is_control:
            subprocess.run(["nft", "-f", "-"], input=FORWARDING_RULES, text=True, check=True)
            cluster.node_flags = ["--advertise", f"127.0.1.4:{PEER_PORT}"]
        cluster.start_nodes([4])
        cluster.wait_until_ready([4])
        result = run_command(cluster, [0], "retract", "sum", contribution_id, "--wait=fleet", "--wait-timeout=25s")
        print(describe_result(result))
        is_false_success = result.status == 0 and cluster.get_markers(3) == [0]
        return ["the wait succeeded while node 3 serves the retracted contribution"] * is_false_success


run_script(run_test)
