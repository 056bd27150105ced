"""A fork has exactly its version's contributions.

Trigger: node 0 is cut off while the fleet stores more than 1,024 records, which is about 4 hours of the brief's
load. An admin forks a pool of 3 contributions meanwhile (30 times here, since about a quarter of the forks are
affected). The partition heals.
Expected: node 0 gives `pool_not_found` or `catching_up` for a fork, or serves its version.
With the bug: it stores a fork's creation in an earlier step of anti-entropy than its slot writes, and publishes the
fork with the empty set. So it serves the base model as the fork's `latest`, under a digest that the fork has on no
other node.
Control: the fleet stores only the forks' records during the partition.
"""

from concurrent.futures import ThreadPoolExecutor

from history_support import *

FORK_COUNT, PUSH_COUNT = 30, 100


def run_scenario(cluster, is_control):
    for index in range(3):
        cluster.push_delta(1, index)
    cluster.create_pool(1, "ties")
    cluster.wait_for_markers(cluster.nodes, [0, 1, 2])
    cluster.isolate_nodes([0])
    time.sleep(10)

    def push_to_slot(index):
        delta = {name: values * np.float32(1 + index) for name, values in create_delta(0).items()}
        cluster.send_write(1, "POST", f"/v1/pools/ties/contributions?slot=run-{index % 40}", encode_tensors(delta))

    with ThreadPoolExecutor(4) as executor:
        for index in range(FORK_COUNT):
            cluster.send_write(1, "POST", f"{POOL_PATH}/fork?name=copy-{index}")
            list(executor.map(push_to_slot, range(index * PUSH_COUNT, (index + (not is_control)) * PUSH_COUNT)))
    time.sleep(1)
    cluster.block_pairs([])
    violation_count = 0
    for index in range(FORK_COUNT):
        assert wait_until(lambda: cluster.get_markers(0, f"copy-{index}") == [0, 1, 2], 60)
        versions = cluster.send_request(0, "GET", f"/v1/pools/copy-{index}/log").body["versions"]
        counts = [version["contribution_count"] for version in reversed(versions)]
        if set(counts) != {3}:
            print(f"contributions in the versions that node 0 has published for copy-{index}: {counts}")
            violation_count += 1
    return violation_count


run_case(run_scenario, 4)
