"""`pool delete --purge` destroys another pool than the one that has the name, if the first URL is a node that is cut
off.

Promises: an acknowledged write is never lost; a deleted pool can be restored, and docs/reference/pools.md: "An ambiguous name
gives `conflict`".
Trigger: node 0 is cut off from its peers, and is the first of the client's URLs. With these URLs, an admin deletes
the pool `sum`, creates a new pool of that name with a wrong recipe, and runs `pool delete sum --purge` to remove
the new one.
Expected: `conflict` ("sum names several pools"), as without the partition, and `pool restore` brings the first pool
back.
With the bug: status 0. The first pool and its acknowledged contributions are purged for good, and the new pool
still exists.
"""

from client_support import *


def run_test(is_control):
    with Cluster(5) as cluster:
        recipe_hash = start_cluster(cluster)
        urls, base_path = [0, 1, 2], cluster.directory / "base.safetensors"
        base_path.write_bytes(encode_tensors(create_base()))
        for index in (1, 2):
            run_successfully(cluster, urls, "push", "sum", write_delta(cluster, index), "--wait", "fleet")
        if not is_control:
            cluster.isolate_nodes([0])
        run_successfully(cluster, urls, "pool", "delete", "sum")
        run_successfully(cluster, urls, "pool", "create", "sum", "--base", base_path, "--strategy", "average")
        purge = run_command(cluster, urls, "pool", "delete", "sum", "--purge")
        print("pool delete sum --purge:", describe_result(purge))
        cluster.block_pairs([])
        pools = run_successfully(cluster, [1], "pool", "list")["pools"]
        print("existing pools:", [(pool["pool"], pool["recipe"]["strategy"]) for pool in pools])
        for pool in pools:
            run_successfully(cluster, [1], "pool", "delete", f"sum@{pool['recipe_hash']}")
        restore = run_command(cluster, [1], "pool", "restore", f"sum@{recipe_hash}.0")
        print("restore of the first pool:", describe_result(restore))
        if restore.status != 0:
            return ["the purge destroyed the first pool with its 2 contributions, and left the pool that had the name"]
        cluster.wait_for_markers([1], [1, 2])
        return []


run_script(run_test)
