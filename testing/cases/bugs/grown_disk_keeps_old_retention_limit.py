"""After the operator adds disk space, nodes keep the retention limit of the old size, and evict a deleted pool at
once.

Promises: a deleted pool's files stay for 7 days within `--retention-percent` of the file system, and fleet.md,
"Full disks": "add space. No restart is needed."
Trigger: each node's file system grows from 32 to 512 MiB while the node runs. A pool of 21 MB, 4% of it, is
deleted.
Expected: `pool restore` succeeds, since the limit is 20% of the file system.
With the bug: the nodes evict down to 20% of the old size within a second, and `pool restore` gives `version_gone`.
`--control` grows the file systems before the nodes start.
"""

from operations import *


def check_case(is_control):
    with OperatedCluster(3) as cluster:

        def grow_disks():
            for node in cluster.nodes:
                subprocess.run(["mount", "-o", "remount,size=512m", cluster.get_data_directory(node)], check=True)

        for node in cluster.nodes:
            cluster.mount_small_disk(node, 32)
        if is_control:
            grow_disks()
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        grow_disks()
        generator = np.random.default_rng(0)
        create_payload = lambda: encode_tensors({"weight": generator.standard_normal(250_000, "f4")})
        cluster.send_write(0, "PUT", "/v1/pools/chat?strategy=average", create_payload())
        for _ in range(20):
            cluster.send_write(0, "POST", "/v1/pools/chat/contributions", create_payload())
        print(cluster.run_client([0], "pool", "delete", "chat").stdout.splitlines()[-1])
        time.sleep(5)
        print(cluster.run_client([0], "pool", "list", "--deleted").stdout, end="")
        code, result = cluster.run_command([0], "pool", "restore", "chat")
        return [f"pool restore: {code}: {result['error']['message'][:120]}"] if code else []


run_case(check_case)
