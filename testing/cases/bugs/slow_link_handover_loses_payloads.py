"""A handover loses acknowledged pushes, although its link could carry one copy of all in less than half of its 26 s.

Trigger: nodes 0 to 2 send to nodes 3 to 5 at 4 Mbit/s in total. They acknowledge 10 pushes of 293 KB, which is 6 s of
that link, get SIGTERM, and their disks are deleted. Nodes 3 to 5 have no limit among themselves.
Expected: every payload crosses the link, and nodes 3 to 5 serve all pushes.
With the bug: they exit after 27 s, and some payloads have no copy. With 5 MB pushes at 40 Mbit/s, one run passed.
Control: SIGTERM comes once node 3 serves the pushes.
"""

from slot_support import *

DEPARTING_NODES, REMAINING_NODES, INDEXES = [0, 1, 2], [3, 4, 5], list(range(2, 32, 3))


def get_link_statistics():
    return (
        subprocess.run("tc -s class show dev lo".split(), capture_output=True, text=True).stdout.splitlines()[1].strip()
    )


def find_faults(is_control):
    with SlotCluster(6, region_count=1) as cluster:
        set_ethernet_mtu()
        start_cluster(cluster)
        cluster.limit_links([(DEPARTING_NODES, REMAINING_NODES)], 4)
        hashes = [cluster.push_delta(0, index)["payload_hash"] for index in INDEXES]
        if is_control:
            cluster.wait_for_markers([3], INDEXES, 90)
        start_time, start_statistics = get_time(), get_link_statistics()
        cluster.signal_nodes(DEPARTING_NODES, signal.SIGTERM)
        exit_statuses = [cluster.processes.pop(node).wait() for node in DEPARTING_NODES]
        print(
            f"exit statuses {exit_statuses} after {get_time() - start_time:.1f} s; link: {start_statistics}, then {get_link_statistics()}"
        )
        if wait_until(lambda: cluster.get_markers(3) == INDEXES, 25, 0.5):
            return []
        copy_counts = [
            sum(
                cluster.send_request(node, "HEAD", f"/v1/payloads/{payload_hash}").status == 200
                for node in REMAINING_NODES
            )
            for payload_hash in hashes
        ]
        return [f"node 3 serves {cluster.get_markers(3)} of {INDEXES}; the payloads have {copy_counts} copies"]


run_case(__doc__, find_faults)
