"""The shares of --memory-limit add up to more than the limit, so several maxima at once can end a small node.

Promise: capacity.md: a node stays within its memory limit.
Trigger: 3 nodes have a data limit of LIMIT_MIB, and a `ties` pool whose sums fill their share. Four teams then send
node 0 their most uploads, JSON bodies, event streams and large request headers at the same time.
Expected: no node ends.
With the bug: node 0 aborts with "memory allocation failed".
Control: the bursts follow each other, on nodes with twice the memory.
"""

from requests_at_limits_exhaust_memory import *

LIMIT_MIB = int(os.environ.get("LIMIT_MIB", 128))


def check_bursts(is_control):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with LargeFleet(3, 1) as cluster:
        start_limited_nodes(cluster, LIMIT_MIB * (1 + is_control), large_fleet)
        encode_random = lambda seed: encode_tensors({"weight": np.random.default_rng(seed).random(4 << 20, "f4")})
        cluster.send_write(0, "PUT", f"{POOL_PATH}?strategy=ties&density=0.5", encode_random(0))
        for seed in range(1, 9):
            cluster.send_write(0, "POST", f"{POOL_PATH}/contributions", encode_random(seed))
            wait_for_count(cluster, cluster.nodes, "chat", seed)
        bursts = [
            (60, "POST", lambda _: f"{POOL_PATH}/contributions", encode_random(9), 1),
            (60, "POST", lambda _: f"{POOL_PATH}/annotations?version=latest", b'{"loss": 1}'.ljust(4 << 20), 1),
            (300, "GET", lambda _: f"{POOL_PATH}/events"),
            (300, "GET", lambda _: f"/healthz?padding={'x' * 32_000}"),
        ]
        statuses = map_parallel(lambda burst: send_burst(cluster, *burst), bursts, 1 if is_control else len(bursts))
        print([dict(collections.Counter(burst)) for burst in statuses])
        violations = [describe_end(cluster, node) for node in list_ended_nodes(cluster)]
        print(violations)
        return len(violations)


if __name__ == "__main__":
    run_case(__doc__, check_bursts)
