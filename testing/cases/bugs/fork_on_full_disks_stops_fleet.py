"""A fork that cannot fit is acknowledged, evicts a channel's payload everywhere and makes every node unready.

docs/reference/retention.md: "A push, a pin or a new pool evicts only if it then fits."
Trigger: `pool fork` of a pool with a model of 32 MiB, while each of 4 nodes has 8 MiB free and retains 2 MiB for
channel `production`. `pool create` with the same base is refused with `disk_full` and evicts nothing.
Expected: the fork is refused too. In any case the nodes stay ready, a small push to the source pool succeeds, and
`rollback lab production` works.
With the bug: the fork is acknowledged, /readyz gives 503 on all nodes, the small push gets `disk_full`, and the
rollback gives `version_gone`, also after the fork is purged. `--control` omits the fork.
"""

from storage_support import *

ELEMENT_COUNTS = {"large": 15 * MIB // 2, "medium": MIB // 2, "small": 4096}
PUSH_PATH = "/v1/pools/lab/contributions"


def create_delta_file(seed, name):
    return create_random_tensors(seed, {name: ELEMENT_COUNTS[name]})


def check_fork(is_control):
    with DiskCluster(4, node_flags=["--checkpoint-interval", "2"]) as cluster:
        for node in cluster.nodes:
            cluster.mount_disk(node, "tmpfs", 200)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        base = create_random_tensors(0, ELEMENT_COUNTS, 1)
        cluster.send_write(0, "PUT", "/v1/pools/lab?strategy=task_arithmetic", base)
        promoted = cluster.send_write(0, "POST", PUSH_PATH + "?slot=run", create_delta_file(1, "medium"))
        cluster.wait_for_set(cluster.nodes, {promoted["contribution_id"]}, "lab")
        cluster.run_checked([0], "promote", "lab", "production")
        successor = cluster.send_write(0, "POST", PUSH_PATH + "?slot=run", create_delta_file(2, "medium"))
        cluster.wait_for_set(cluster.nodes, {successor["contribution_id"]}, "lab")
        time.sleep(6)
        # A restart deletes the spare model files, whose space would let the fork's model fit.
        cluster.kill_nodes(cluster.nodes)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        time.sleep(6)
        for node in cluster.nodes:
            cluster.fill_disk(node, 8 * MIB)
        response = cluster.send_request(0, "PUT", "/v1/pools/other?strategy=task_arithmetic", base)
        print(f"pool create: {response.code}")
        assert response.code == "disk_full" and cluster.list_holders(promoted["payload_hash"]) == cluster.nodes

        fork_code = "omitted" if is_control else cluster.run_command([0], "pool", "fork", "lab", "experiment")[0]
        print(f"pool fork: {fork_code or 'acknowledged'}")
        time.sleep(20)
        readiness = [cluster.send_request(node, "GET", "/readyz") for node in cluster.nodes]
        print(f"/readyz: {[response.status for response in readiness]}, {readiness[0].body}")
        print(
            f"holders of the channel's payload: {cluster.list_holders(promoted['payload_hash'])}, expected {cluster.nodes}"
        )
        push = cluster.send_request(0, "POST", PUSH_PATH, create_delta_file(3, "small"))
        print(f"push of 16 KiB to the source pool: {push.status} {push.code}, expected 201")
        if fork_code is None:
            print(
                "purge of the fork:",
                cluster.run_command([0], "pool", "delete", "experiment", "--purge")[0] or "acknowledged",
            )
            time.sleep(3)
        rollback_code = cluster.run_command([0], "rollback", "lab", "production")[0]
        print(f"rollback lab production: {rollback_code or 'saved'}")
        return any(response.status != 200 for response in readiness) or push.status != 201 or rollback_code is not None


run_check(check_fork)
