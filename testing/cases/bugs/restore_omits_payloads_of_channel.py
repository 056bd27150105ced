"""A restore is acknowledged without `--allow-missing` although no node holds a payload of the pool's channel.

Promise: a restore is acknowledged once 3 nodes hold all of the pool's files, and brings back its pins and channels.
If no reachable node holds some file, it gives `version_gone` and changes nothing.
Trigger: 3 nodes. The channel `production` has a replaced delta, and the pool has a fork with the same base and live
delta. The pool is deleted. Its files exceed the retention share, so every node evicts that delta. The pool is
restored.
Expected: the restore gives `version_gone`, or `rollback production` works afterwards.
With the bug: the restore succeeds and lists nothing as missing. The rollback gives `version_gone`.
Control: the retention share has room for the deleted pool.
"""

from storage_support import *


def check_restore(is_control):
    flags = ["--checkpoint-interval=1", f"--retention-percent={50 if is_control else 1}"]
    with DiskCluster(3, width=8, node_flags=flags) as cluster:
        for node in cluster.nodes:
            cluster.mount_disk(node, "tmpfs", 300)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        shape = {f"layer-{index}": 100_000 for index in range(5)}
        cluster.send_write(0, "PUT", "/v1/pools/chat?strategy=task_arithmetic", create_random_tensors(0, shape, 1))
        for seed in range(1, 3):
            for slot in ("math", "code", "chat"):
                delta = create_random_tensors(seed * 1000 + sum(slot.encode()), shape)
                cluster.send_write(0, "POST", f"/v1/pools/chat/contributions?slot={slot}", delta)
            if seed == 1:
                cluster.run_checked([0], "promote", "chat", "production")
        cluster.run_checked([0], "pool", "fork", "chat", "trial")
        time.sleep(4)
        cluster.run_checked([0], "pool", "delete", "chat")
        time.sleep(5)
        code, result = cluster.run_command([0], "pool", "restore", "chat")
        print(f"restore: {result}")
        if code:
            return False
        time.sleep(3)
        code, result = cluster.run_command([0], "rollback", "chat", "production")
        print(f"rollback: {result}")
        return code is not None


run_check(check_restore)
