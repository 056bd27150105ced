"""After an undone key rotation, no node accepts a restore of a backup of 3e43869e with the fleet's key.

Promise: a backup restores a fleet that has lost every disk, and a rotation can be undone before its step 3.
Trigger: MERGEMESH_PREVIOUS_BIN runs the fleet, and makes its last backup during step 2 of a rotation. The operator undoes
the rotation, and discards the new key. Every disk is lost, and this release restores the backup.
Expected: the restored node starts with the fleet's key and --previous-key-fingerprint.
With the bug: it exits, since that backup does not tell a rotation from a test of a copy.
Control (--control): the operator deletes `key-fingerprints` from the restored directory.
"""

import re

from procedure_support import *


def check_restore(is_control):
    assert PREVIOUS_BINARY, "MERGEMESH_PREVIOUS_BIN is not set"
    with RunCluster(3) as cluster:
        cluster.binary_by_node, cluster.client_binary = dict.fromkeys(cluster.nodes, PREVIOUS_BINARY), PREVIOUS_BINARY
        cluster.start_with_pool()
        contribution_id = cluster.push_step([0], "run", "--wait", "fleet")["contribution_id"]
        old_key, new_key = cluster.key_path.read_text(), cluster.generate_key()
        cluster.install_keys(old_key, new_key)
        cluster.install_keys(new_key, old_key)
        cluster.create_checked_backup(0)
        metrics = cluster.send_request(0, "GET", "/metrics").body.decode()
        new_fingerprint = re.search(r'mergemesh_fleet_info\{fleet="(\w+)"', metrics)[1]
        cluster.install_keys(old_key, new_key)
        cluster.install_keys(old_key)

        cluster.destroy_all_disks()
        cluster.binary_by_node, cluster.client_binary = {}, CURRENT_BINARY
        cluster.restore_backup(0)
        if is_control:
            (cluster.get_data_directory(0) / "key-fingerprints").unlink()
        cluster.flags_by_node[0] = ["--previous-key-fingerprint", new_fingerprint]
        cluster.start_nodes(cluster.nodes)
        has_exited = lambda: cluster.processes[0].poll() is not None
        assert wait_until(lambda: has_exited() or cluster.get_served_set(0) == {contribution_id}, 60), "no result"
        return [f"the restored node exits: {cluster.read_log(0).splitlines()[-1]}"] if has_exited() else []


run_case(check_restore)
