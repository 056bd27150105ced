"""On nearly full disks, a pull of an earlier version evicts that version's own payload on every node.

Trigger: each of 3 nodes retains one replaced payload, and has less free space than one model. A client with a
`read` token runs `pull --version DIGEST` for the version that has this payload, with the 3 nodes as `--url`.
Expected: the pull succeeds, or gives `disk_full` and evicts nothing that it needs. A rollback to the version works.
With the bug: each node deletes the payload to make room for the model, and then fails to merge it. The client fails
over, so the pull ends with `version_gone`, no node has the payload, and the rollback gives `version_gone`.
`--control` omits the pull.
"""

from storage_support import *

ELEMENT_COUNTS = {"weight": 2 * MIB}
PUSH_PATH = "/v1/pools/lab/contributions?slot=run"


def check_pull(is_control):
    with DiskCluster(3, node_flags=["--checkpoint-interval", "2"]) as cluster:
        for node in cluster.nodes:
            cluster.mount_disk(node, "tmpfs", 128)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(
            0, "PUT", "/v1/pools/lab?strategy=task_arithmetic", create_random_tensors(0, ELEMENT_COUNTS, 1)
        )
        replaced = cluster.send_write(0, "POST", PUSH_PATH, create_random_tensors(1, ELEMENT_COUNTS))
        cluster.wait_for_set(cluster.nodes, {replaced["contribution_id"]}, "lab")
        set_digest = cluster.get_digest(0, "lab")
        successor = cluster.send_write(0, "POST", PUSH_PATH, create_random_tensors(2, ELEMENT_COUNTS))
        cluster.wait_for_set(cluster.nodes, {successor["contribution_id"]}, "lab")
        time.sleep(6)
        # A restart deletes the spare model files, whose space would let the model fit without an eviction.
        cluster.kill_nodes(cluster.nodes)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        time.sleep(6)
        for node in cluster.nodes:
            cluster.fill_disk(node, 2 * MIB)
        assert cluster.list_holders(replaced["payload_hash"]) == cluster.nodes

        if not is_control:
            arguments = ["pull", "lab", "--version", set_digest, "--output", cluster.directory / "pulled.safetensors"]
            code, result = cluster.run_command(
                cluster.nodes, *arguments, token=cluster.create_token("evaluation", "read")
            )
            print(f"pull: {result}")
            assert code != "exit_2"
        time.sleep(2)
        print(
            f"holders of the replaced payload: {cluster.list_holders(replaced['payload_hash'])}, expected {cluster.nodes}"
        )
        code = cluster.run_command([0], "rollback", "lab", set_digest)[0]
        print(f"rollback: {code or 'saved'}")
        return code is not None


run_check(check_pull)
