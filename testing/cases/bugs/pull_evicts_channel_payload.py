"""A pull of an earlier version evicts the payload of a channel's current version.

docs/reference/retention.md: "A pull of an earlier version evicts only up to step 4", which excludes the payloads of pins and
channels.
Trigger: node 3 joined late without a retention share, so the channel's is its only replaced payload. Its disk is
nearly full, and a client with a `read` token pulls an earlier version whose payload node 3 must fetch.
Expected: the pull gets `disk_full`, and node 3 keeps the channel's payload.
With the bug: the fetch evicts the channel's payload, and the pull fails anyway. `--control` omits the pull.
"""

from storage_support import *

ELEMENT_COUNTS = {"weight": 2 * MIB}


def check_pull(is_control):
    with DiskCluster(4, node_flags=["--checkpoint-interval", "2"]) as cluster:
        first_nodes, pushes, digests = [0, 1, 2], [], []
        cluster.mount_disk(3, "tmpfs", 128)
        cluster.start_nodes(first_nodes)
        cluster.wait_until_ready(first_nodes)
        cluster.send_write(
            0, "PUT", "/v1/pools/lab?strategy=task_arithmetic", create_random_tensors(0, ELEMENT_COUNTS, 1)
        )
        for seed in (1, 2, 3):
            pushes.append(
                cluster.send_write(
                    0, "POST", "/v1/pools/lab/contributions?slot=run", create_random_tensors(seed, ELEMENT_COUNTS)
                )
            )
            cluster.wait_for_set(first_nodes, {pushes[-1]["contribution_id"]}, "lab")
            digests.append(cluster.get_digest(0, "lab"))
        cluster.run_checked([0], "promote", "lab", "production", "--version", digests[1])
        cluster.flags_by_node[3] = ["--retention-percent", "0"]
        cluster.start_nodes([3])
        cluster.wait_until_ready([3])
        assert wait_until(lambda: cluster.list_holders(pushes[1]["payload_hash"]) == cluster.nodes)
        assert cluster.list_holders(pushes[0]["payload_hash"]) == first_nodes
        time.sleep(6)
        cluster.fill_disk(3, 2 * MIB)
        if not is_control:
            response = cluster.send_request(
                3, "GET", f"/v1/pools/lab/model?version={digests[0]}", token=cluster.create_token("evaluation", "read")
            )
            print(f"pull: status {response.status} {response.code}")
        time.sleep(2)
        holders = cluster.list_holders(pushes[1]["payload_hash"])
        print(f"holders of the channel's payload: {holders}, expected {cluster.nodes}")
        print(*[line for line in cluster.read_log(3).splitlines() if "evicting" in line], sep="\n")
        return holders != cluster.nodes


run_check(check_pull)
