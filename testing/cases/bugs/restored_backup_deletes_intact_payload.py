"""Restoring a backup is safe, and one surviving replica restores the fleet.

Trigger: a node's directory is copied twice to one place, without deleting the files that have gone, as `cp -a` and
`rsync -a` do: once while the node fetches a payload that it missed, and once after a clean stop. In between, a
repeated push names the node as a replica. The backup has the intact `HASH.SIZE.FILE_ID` and the earlier
`FILE_ID.partial`. All machines are lost. The backup is restored, and 2 empty nodes join it.
Expected: the fleet serves the acknowledged contribution, as it does if the first copy is made after the transfer
(--control).
With the bug: the restored node deletes the intact file at its start. After 20 s every node is ready, and serves a
model without the contribution.
"""

from recovery_support import *


def create_payload(seed):
    return encode_tensors({"weight": np.random.default_rng(seed).standard_normal(4 << 20, "f4")})


def check_restore(is_control):
    with RecoveryCluster(4, region_count=1) as cluster:
        source, backup, nodes = cluster.get_data_directory(2), cluster.directory / "backup", [0, 1, 2]
        copy_directory = lambda: subprocess.run(["cp", "-a", f"{source}/.", backup], check=True)
        list_files = lambda directory: sorted(
            path.name[:8] + ".." + path.name[-24:] for path in (directory / "payloads").glob("*.*")
        )
        push = lambda: cluster.send_write(0, "POST", "/v1/pools/chat/contributions", create_payload(1))
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(2, "PUT", "/v1/pools/chat?strategy=average", create_payload(0))
        cluster.wait_for_set(cluster.nodes, set())
        cluster.kill_nodes([2], signal.SIGTERM)
        contribution_id = push()["contribution_id"]
        cluster.limit_link(2, 50)
        cluster.start_nodes([2])
        if not is_control:
            assert wait_until(lambda: list((source / "payloads").glob("*.partial")))
            time.sleep(0.5)
            copy_directory()
        cluster.wait_until_ready([2])
        cluster.remove_link_limit()
        if is_control:
            copy_directory()
        cluster.kill_nodes([3], signal.SIGTERM)
        result = push()
        assert cluster.get_node_id(2) in result["replicas"]
        cluster.kill_nodes(nodes, signal.SIGTERM)
        copy_directory()
        print("files of the backup:", list_files(backup))
        for node in cluster.nodes:
            cluster.wipe_node(node)
        subprocess.run(["cp", "-a", backup, source], check=True)
        assert cluster.list_payload_files(2, result["payload_hash"])
        cluster.start_nodes(nodes)
        cluster.wait_until_ready(nodes, 90)
        is_served = wait_until(
            lambda: all(cluster.get_served_set(node) == {contribution_id} for node in nodes), 30, 0.5
        )
        print("files of the restored node:", list_files(source))
        print("served sets:", [cluster.get_served_set(node) for node in nodes])
        return not is_served


run_check(check_restore)
