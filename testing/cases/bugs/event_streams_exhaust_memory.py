"""One reader's event streams on a large pool take memory in proportion to their number, and end the node.

Promise: one team may have 1,024 event streams on a node, its unsent JSON responses take at most 128 MiB, and the node
stays within its memory limit. A request past a team's share gets `overloaded`.
Trigger: a pool has CONTRIBUTION_COUNT contributions, on 3 nodes with a data limit of LIMIT_MIB. With one read token, 25
followers a second open a stream at one node, up to STREAM_COUNT. Each reads its stream without delay.
Expected: each stream gets its first event or `overloaded`, and the node keeps running.
With the bug: every stream builds its own first event, which lists the whole set, outside every budget, and
`ReaderSubscription::last` keeps it until the next version. The node aborts with "memory allocation failed".
With INTERVAL=0, all followers connect at once, as after a restart, and the node aborts too.
Control: the streams follow a pool without contributions on the same node.
"""

from large_pool_support import *

CONTRIBUTION_COUNT = int(os.environ.get("CONTRIBUTION_COUNT", 20_000))
LIMIT_MIB, STREAM_COUNT = int(os.environ.get("LIMIT_MIB", 512)), int(os.environ.get("STREAM_COUNT", 1000))
INTERVAL = float(os.environ.get("INTERVAL", 0.04))


def run_scenario(is_control):
    with LargeFleet(3, 1) as cluster:
        start_limited_nodes(cluster, LIMIT_MIB, large_fleet)
        for pool in ("chat", "empty"):
            cluster.send_write(0, "PUT", f"/v1/pools/{pool}?strategy=task_arithmetic", encode_zero_base())
        push_markers(cluster, cluster.nodes, "chat", range(CONTRIBUTION_COUNT), cluster.create_token("vision", "write"))
        wait_for_count(cluster, cluster.nodes, "chat", CONTRIBUTION_COUNT)
        path = f"/v1/pools/{'empty' if is_control else 'chat'}/events"
        return check_streams(cluster, path, STREAM_COUNT, INTERVAL, LIMIT_MIB)


if __name__ == "__main__":
    run_case(__doc__, run_scenario)
