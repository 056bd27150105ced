"""A deleted fork shortens the retention of the source pool's replaced payloads to --deleted-pool-retention.

Trigger: --deleted-pool-retention (here 2 s) is shorter than --replaced-retention (the default of 24 hours). A pool
is forked and the fork deleted. After the fork's period has ended, a push replaces a contribution in the source
pool.
Expected: the replaced payload stays for 24 hours, so a rollback of the source pool works.
With the bug: every node evicts it 2 s after the replacement, with empty disks, and the rollback gives
`version_gone`. `--control` omits the fork.
"""

from storage_support import *


def check_retention(is_control):
    with DiskCluster(3, node_flags=["--deleted-pool-retention", "2", "--checkpoint-interval", "2"]) as cluster:
        start_cluster(cluster)
        replaced = cluster.send_write(
            0, "POST", "/v1/pools/sum/contributions?slot=run", encode_tensors(create_delta(2))
        )
        cluster.wait_for_markers(cluster.nodes, [2])
        set_digest = cluster.get_digest(0, "sum")
        if not is_control:
            cluster.run_checked([0], "pool", "fork", "sum", "experiment")
            cluster.run_checked([0], "pool", "delete", "experiment")
        time.sleep(5)
        cluster.send_write(0, "POST", "/v1/pools/sum/contributions?slot=run", encode_tensors(create_delta(5)))
        cluster.wait_for_markers(cluster.nodes, [5])
        time.sleep(10)
        print(
            f"holders of the replaced payload: {cluster.list_holders(replaced['payload_hash'])}, expected {cluster.nodes}"
        )
        code = cluster.run_command([0], "rollback", "sum", set_digest)[0]
        print(f"rollback: {code or 'saved'}")
        return code is not None


run_check(check_retention)
