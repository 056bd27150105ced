"""On disks that are full of expirable payloads, most pushes take 8.5 s, although the replicas evict within 0.1 s.

Promise: a disk that is full of expirable payloads accepts valid pushes, at about the usual cost.
Trigger: the disks of 3 nodes are full, and retain replaced payloads. 10 deltas of 8 MiB are pushed, one after
another.
Expected: each takes well under 4 s, as in the release 1060378.
With the bug: most take about 8.5 s, while the nodes are idle. It is a race: some take 0.5 s.
Control: the disks have free space.
"""

from storage_support import *

ELEMENT_COUNT = 4 * MIB
PUSH_PATH = "/v1/pools/lab/contributions?slot=run"


def create_file(seed):
    values = np.random.default_rng(seed).standard_normal(ELEMENT_COUNT, "f4") * np.float32(0.01 if seed else 1)
    return serialize_canonical({"weight": round_to_bf16(values)})


def check_latency(is_control):
    with DiskCluster(3, node_flags=["--retention-percent", "50"]) as cluster:
        for node in cluster.nodes:
            cluster.mount_disk(node, "tmpfs", 320)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(0, "PUT", "/v1/pools/lab?strategy=task_arithmetic", create_file(0))
        durations = []
        for seed in range(1, 17):
            for node in cluster.nodes if seed == 7 and not is_control else []:
                cluster.fill_disk(node, MIB)
            body, start_time = create_file(seed), get_time()
            response = cluster.send_request(0, "POST", PUSH_PATH, body, timeout=60)
            durations.append(round(get_time() - start_time, 2))
            assert response.status == 201, f"push {seed} gives {response[:3]}"
            cluster.wait_for_set(cluster.nodes, {response.body["contribution_id"]}, "lab")
        print("durations in seconds:", durations)
        return sum(duration > 4 for duration in durations[6:]) >= 2


run_check(check_latency)
