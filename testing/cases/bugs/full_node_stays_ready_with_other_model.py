"""A node without room for a live payload stays ready, so a load balancer keeps sending readers to its other model.

Trigger: one of 4 nodes has 1 MiB free, and another node takes 8 pushes of 8 MiB.
Expected: within 40 s, /readyz and the fleet status give the full disk as the cause. The node still serves its
version, and is ready again once it has room.
With the bug: it stays ready. Control: its disk has room.
"""

from storage_support import *

FULL_NODE = 3


def create_file(seed):
    values = np.random.default_rng(seed).standard_normal(4 * MIB, "f4") * np.float32(0.01 if seed else 1)
    return serialize_canonical({"weight": round_to_bf16(values)})


def check_readiness(is_control):
    with DiskCluster(4) as cluster:
        cluster.mount_disk(FULL_NODE, "tmpfs", 320)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(0, "PUT", "/v1/pools/lab?strategy=task_arithmetic", create_file(0))
        push_delta = lambda seed: cluster.send_write(0, "POST", "/v1/pools/lab/contributions", create_file(seed))
        ids = {push_delta(1)["contribution_id"]}
        cluster.wait_for_set(cluster.nodes, ids, "lab")
        cluster.fill_disk(FULL_NODE, (200 if is_control else 1) * MIB)
        # The node makes room for the first ones by deleting its spare model and its snapshots.
        ids |= {push_delta(seed)["contribution_id"] for seed in range(2, 10)}
        cluster.wait_for_set([0], ids, "lab")
        if not is_control:
            if not wait_until(lambda: not cluster.is_ready(FULL_NODE), 40, 0.2):
                assert cluster.get_digest(FULL_NODE, "lab") != cluster.get_digest(0, "lab"), "the payloads have fit"
                print(cluster.read_log(FULL_NODE)[-1500:])
                return True
            if wait_until(lambda: cluster.is_ready(FULL_NODE), 10, 0.05):
                print("the readiness flaps")
                return True
            causes = [node.get("unready_cause") for node in cluster.send_request(0, "GET", "/v1/fleet").body["nodes"]]
            print(causes)
            if ["the disk is full" in cause for cause in causes if cause] != [True]:
                return True
            command = [BINARY, "status", "--fleet", "--url", f"http://127.0.2.1:{HTTP_PORT}", "--token", cluster.token]
            if "not ready: the disk is full" not in subprocess.check_output(command, text=True):
                return True
            assert cluster.send_request(FULL_NODE, "GET", "/v1/pools/lab/model").status == 200
            (cluster.get_data_directory(FULL_NODE) / "filler").unlink()
        cluster.wait_for_set(cluster.nodes, ids, "lab")
        return not wait_until(lambda: cluster.is_ready(FULL_NODE), 10)


run_check(check_readiness)
