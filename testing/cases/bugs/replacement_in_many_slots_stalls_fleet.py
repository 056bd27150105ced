"""One accepted slot write takes cubic time to apply, so every node stalls on its record, and again at each start.

Trigger: with a write token, a team has one contribution in 3,000 of its slots, deactivates it, and pushes another
with `replaces`. The control omits the deactivation.
Expected: the write is applied in about a second, as in the control, or is refused.
With the bug: every node holds its state lock for about a minute. Meanwhile it answers no request of any team or
pool, and a restart takes as long.
"""

from concurrent.futures import ThreadPoolExecutor

from write_semantics import *

GROUP_COUNT, GROUP_SIZE, STALL_LIMIT = 30, 100, 10


def check_latency(cluster, is_control):
    def push_delta(name, query):
        path = f"/v1/pools/{POOL}/contributions?{query}"
        return cluster.send_request(0, "POST", path, cluster.get_delta_bytes(name), cluster.get_token("red"), timeout=5)

    def push_acknowledged(name, query):
        response = push_delta(name, query)
        if response.status in (403, 409, 413, 422):
            print(f"refused: {response.body}")
            sys.exit(0)
        return response.body["contribution_id"]

    cluster.create_pool(0, "ties")
    group_ids = [
        [push_acknowledged(1000 + group, f"slot=run-{group}-{index}") for index in range(GROUP_SIZE)][0]
        for group in range(GROUP_COUNT)
    ]
    shared_id = [push_acknowledged("A", f"replaces={group_id}") for group_id in group_ids][0]
    if not is_control:
        cluster.send_write(
            0, "POST", f"/v1/pools/{POOL}/contributions/{shared_id}/deactivate", token=cluster.get_token("red")
        )
    cluster.wait_for_markers(cluster.nodes, [0] if is_control else [])
    reader_token, deadline = cluster.create_token("blue", "read"), get_time() + 8

    def measure_longest_read(node):
        durations = []
        while get_time() < deadline:
            start_time = get_time()
            cluster.send_request(node, "GET", "/v1/pools/ties/version", token=reader_token, timeout=70)
            durations.append(get_time() - start_time)
            time.sleep(0.05)
        return max(durations)

    with ThreadPoolExecutor(len(cluster.nodes)) as executor:
        futures = [executor.submit(measure_longest_read, node) for node in cluster.nodes]
        print("replacement:", push_delta("B", f"replaces={shared_id}")[:2])
        durations = [future.result() for future in futures]
    print(
        "longest read of another pool by another team, for each node:", [f"{duration:.1f} s" for duration in durations]
    )
    cluster.kill_nodes([2])
    start_time = get_time()
    cluster.start_nodes([2])
    is_ready = wait_until(lambda: cluster.is_ready(2), 60)
    print(
        f"restart: {'ready' if is_ready else 'not ready'} after {get_time() - start_time:.1f} s, load average {os.getloadavg()[0]:.0f}"
    )
    return max(durations) > STALL_LIMIT


run_case(check_latency, __doc__, node_count=4)
