"""A push that never has 3 replicas evicts retained payloads.

Promise 54: "A read or a refused push evicts none."
Trigger: the disk of node 0 of 3 is full, and retains replaced payloads. Nodes 1 and 2 are stopped. 8 s later, an
F32 delta of twice the model's size is pushed to node 0 over HTTP, with `force=true`.
Expected: `refused`, and node 0 keeps every payload.
With the bug: node 0 evicts payloads and answers `disk_full`, "send it again". The second attempt gets `refused`.
Control: the delta is BF16, so that it fits into the reserve.
"""

from storage_support import *

ELEMENT_COUNT = 4 * MIB
PUSH_PATH = "/v1/pools/lab/contributions"


def create_file(seed, is_f32=False):
    values = np.random.default_rng(seed).standard_normal(ELEMENT_COUNT, "f4") * np.float32(0.01 if seed else 1)
    return serialize_canonical({"weight": values if is_f32 else round_to_bf16(values)})


def check_eviction(is_control):
    with DiskCluster(3, node_flags=["--retention-percent", "50"]) as cluster:
        cluster.mount_disk(0, "tmpfs", 320)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(0, "PUT", "/v1/pools/lab?strategy=task_arithmetic", create_file(0))
        payload_hashes = []
        for seed in range(1, 8):
            push = cluster.send_write(0, "POST", PUSH_PATH + "?slot=run", create_file(seed))
            cluster.wait_for_set(cluster.nodes, {push["contribution_id"]}, "lab")
            payload_hashes.append(push["payload_hash"])
        # A restart deletes the spare model files, and the next upload returns the reserve's excess.
        time.sleep(6)
        cluster.kill_nodes([0])
        cluster.start_nodes([0])
        cluster.wait_until_ready([0])
        cluster.send_request(0, "POST", PUSH_PATH, create_file(1)[:MIB])
        time.sleep(3)
        cluster.fill_disk(0, MIB)
        cluster.kill_nodes([1, 2])
        time.sleep(8)

        count_files = lambda: sum(bool(cluster.list_payload_files(0, payload_hash)) for payload_hash in payload_hashes)
        assert count_files() == len(payload_hashes), "node 0 lacks a payload before the push"
        for _ in range(2):
            response = cluster.send_request(0, "POST", PUSH_PATH + "?force=true", create_file(20, not is_control))
            print(response[:3])
            assert response.status != 201
        time.sleep(5)
        print(f"node 0 has {count_files()} of {len(payload_hashes)} payloads")
        return count_files() < len(payload_hashes)


run_check(check_eviction)
