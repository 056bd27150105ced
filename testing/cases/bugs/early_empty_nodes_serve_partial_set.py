"""A node's first version after its start has every live slot, and an empty node fetches everything before it is ready.

Trigger: the whole fleet of 6 is down, and 3 nodes get empty disks. Those start 9 s before the 3 that have the data,
which are among their seeds. The links from the old nodes share 40 Mbit/s, so that the payloads take a few seconds,
as real ones do.
Expected: the empty nodes are not ready, or their first version of the pool has all 50 contributions.
With the bug: they are ready before they have reached any old node. Once the records arrive they publish a part of
the set.
Control: all nodes start together.
"""

from history_support import *

CONTRIBUTION_COUNT, EMPTY_NODES = 50, [3, 4, 5]


def limit_rate(sources, destinations):
    commands = [
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:2 htb rate 40mbit burst 70k",
    ]
    commands += [
        f"filter add dev lo parent 1: protocol ip u32 match ip src 127.0.1.{source + 1}/32 match ip dst 127.0.1.{destination + 1}/32 flowid 1:2"
        for source in sources
        for destination in destinations
    ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


def run_scenario(cluster, is_control):
    indexes = [3 * index + 2 for index in range(CONTRIBUTION_COUNT)]
    for index in indexes:
        # A payload that is smaller than the base would arrive before it.
        tensors = {name: np.zeros(size, "f4") for name, size in TENSOR_SIZES.items()} | create_delta(index)
        cluster.send_write(0, "POST", f"{POOL_PATH}/contributions", encode_tensors(tensors))
    cluster.wait_for_markers(cluster.nodes, indexes)
    time.sleep(3)
    cluster.kill_nodes(cluster.nodes)
    for node in EMPTY_NODES:
        cluster.wipe_node(node)
    limit_rate([0, 1, 2], EMPTY_NODES)
    cluster.start_nodes(EMPTY_NODES)
    time.sleep(0 if is_control else 9)
    print("ready before the old nodes start:", [node for node in EMPTY_NODES if cluster.is_ready(node)])
    cluster.start_nodes(cluster.nodes)
    cluster.wait_for_markers(cluster.nodes, indexes, 60)
    logs = {node: cluster.send_request(node, "GET", f"{POOL_PATH}/log").body["versions"] for node in EMPTY_NODES}
    counts = {node: [version["contribution_count"] for version in reversed(log)] for node, log in logs.items()}
    print("contributions in each published version:", counts)
    return sum(node_counts[0] < CONTRIBUTION_COUNT for node_counts in counts.values())


run_case(run_scenario, 6)
