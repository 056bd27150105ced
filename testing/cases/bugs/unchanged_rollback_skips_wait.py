"""`rollback --wait fleet` succeeds at once if the rollback changes no slot, although a live node serves another set.

Promise: after --wait fleet, every member that is not marked down serves the write.
Trigger: 4 nodes. The link to node 3 has 8 Mbit/s, and it is still fetching delta 2 (20 MB). An admin rolls the pool
back to the version that has delta 2, which the entry node serves already. Case `plain` has only pushes without
slots, and case `slots` only pushes to slots. Control: no rate limit.
Expected: when the command exits with status 0, every node serves the target digest.
With the bug: it exits with status 0 within 1 s, and node 3 serves another digest for about 20 s more.
"""

from slot_support import *


def run_rollback(case, is_control):
    with SlotCluster(4, bulk_size=5_000_000, region_count=1) as cluster:
        get_slot_flags = lambda name: ["--slot", name] if case == "slots" else []
        start_cluster(cluster)
        first_id = cluster.push_file(0, 1, *get_slot_flags("math"), "--wait", "fleet")["contribution_id"]
        if not is_control:
            cluster.limit_links([([0, 1, 2], [3])], 8)
        cluster.push_file(0, 2, *get_slot_flags("other"), "--wait", "fleet" if is_control else "node")
        if case == "slots":
            cluster.run_checked([0], "activate", "sum", first_id, "--weight", "2", "--wait", "fleet")
        target, start_time = cluster.get_digest(0), get_time()
        code, result = cluster.run_command([0], "rollback", "sum", target, "--wait", "fleet", "--wait-timeout", "60s")
        duration, lagging_nodes = (
            get_time() - start_time,
            [node for node in cluster.nodes if cluster.get_digest(node) != target],
        )
        wait_until(lambda: cluster.get_digest(3) == target, 60)
        print(
            f"{case}: error {code} after {duration:.1f} s, wait: {result.get('wait')}; node 3 has the target after {get_time() - start_time:.1f} s"
        )
        if not is_control:
            cluster.remove_link_limit()
        return (
            [f"{case}: the command succeeded, and nodes {lagging_nodes} serve another digest"]
            if code is None and lagging_nodes
            else []
        )


run_case(__doc__, lambda is_control: run_rollback("plain", is_control) + run_rollback("slots", is_control))
