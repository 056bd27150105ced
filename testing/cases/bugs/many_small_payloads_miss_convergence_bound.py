"""A node that has missed tens of thousands of small pushes needs minutes to converge after the heal.

Promise: once partitions heal and writes stop, all nodes serve one model within 60 s (36), if the missing bytes can pass
the link and be merged in that time. docs/reference/capacity.md gives "5 s + M / B + the time of one merge", and a pool
may have 50,000 contributions.
Trigger: one of 4 nodes is cut off while CONTRIBUTION_COUNT deltas of 2 KiB are pushed, about 100 MB in all. The
partition heals, and no further write follows.
Expected: the node serves all contributions within 60 s. Loopback carries the bytes in under 1 s.
With the bug: it fetches about 250 payloads a second with one core busy, since its passes visit every pending
transfer, and converges after minutes.
Control: the same count of bytes is missing, in 390 payloads.
"""

from large_pool_support import *

CONTRIBUTION_COUNT = int(os.environ.get("CONTRIBUTION_COUNT", 50_000))


def push_large_deltas(cluster, nodes, count):
    def push_delta(index):
        values = np.random.default_rng(index).standard_normal((TENSOR_COUNT, TENSOR_SIZE), "f4")
        body = encode_tensors({f"marker.{row:03}": values[row] for row in range(TENSOR_COUNT)})
        cluster.send_write(nodes[index % len(nodes)], "POST", "/v1/pools/chat/contributions?force=true", body)

    map_parallel(push_delta, range(count))


def run_scenario(is_control):
    with LargeFleet(4, 1) as cluster:
        majority, isolated_node = [0, 1, 2], 3
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(0, "PUT", "/v1/pools/chat?strategy=task_arithmetic", encode_zero_base())
        wait_for_count(cluster, cluster.nodes, "chat", 0)
        cluster.partition_nodes([isolated_node])
        time.sleep(8)
        if is_control:
            count = CONTRIBUTION_COUNT // TENSOR_COUNT
            push_large_deltas(cluster, majority, count)
        else:
            count = CONTRIBUTION_COUNT
            push_markers(cluster, majority, "chat", range(count), cluster.create_token("vision", "write"))
        wait_for_count(cluster, majority, "chat", count)
        cluster.partition_nodes()
        heal_time, expected = get_time(), cluster.get_version(0, "chat")
        has_converged = wait_until(lambda: cluster.get_version(isolated_node, "chat") == expected, 70, 0.5)
        served_count = count_served_contributions(cluster, isolated_node, "chat")
        print(f"{get_time() - heal_time:.1f} s after the heal, the node serves {served_count} of {count} contributions")
        return int(not has_converged)


if __name__ == "__main__":
    run_case(__doc__, run_scenario)
