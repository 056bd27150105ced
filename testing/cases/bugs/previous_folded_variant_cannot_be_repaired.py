"""After a restore from a backup, a variant that 3e43869e has folded cannot be repaired.

Promise: train-in-rounds.md ("Repair a base after a retraction").
Trigger: MERGEMESH_PREVIOUS_BIN runs the fleet. A version is pinned, and the weights of its contribution and of a new one change
afterwards. The variant of that pin with the new contribution is folded. Every disk is lost, and this release restores the backup.
Expected: `pull --version FOLDED --without ID` gives the repaired model.
With the bug: it gives `version_not_found`, since the replay of the slot writes never has the variant's weights.
Control (--control): the fleet restarts with its disks.
"""

from procedure_support import *


def check_repair(is_control):
    assert PREVIOUS_BINARY, "MERGEMESH_PREVIOUS_BIN is not set"
    with RunCluster(3) as cluster:
        cluster.binary_by_node, cluster.client_binary = dict.fromkeys(cluster.nodes, PREVIOUS_BINARY), PREVIOUS_BINARY
        cluster.start_with_pool()

        def set_weight(contribution_id, weight):
            cluster.run_checked([0], "activate", "chat", contribution_id, "--weight", weight, "--wait", "fleet")

        first_id = cluster.push_step([0], "first", "--wait", "fleet")["contribution_id"]
        cluster.run_checked([0], "pin", "chat", "evaluated")
        set_weight(first_id, 3)
        second_id = cluster.push_step([0], "second", "--wait", "fleet")["contribution_id"]
        set_weight(second_id, 2)
        flags = ["--version", "evaluated", "--with", second_id, "--output", cluster.directory / "variant"]
        folded_digest = cluster.run_checked([0], "pull", "chat", *flags)["set_digest"]
        cluster.run_checked([0], "pool", "fork", "chat", "round-2", "--fold", "--version", folded_digest, "--wait")
        cluster.create_checked_backup(0)
        cluster.binary_by_node, cluster.client_binary = {}, CURRENT_BINARY
        if is_control:
            cluster.stop_nodes(cluster.nodes)
            cluster.start_nodes(cluster.nodes)
            cluster.wait_until_ready(cluster.nodes)
        else:
            cluster.recover_from_backup(cluster.nodes)

        cluster.run_checked([0], "retract", "chat", first_id, "--wait")
        flags = ["--version", folded_digest, "--without", first_id, "--output", cluster.directory / "repaired"]
        code, result = cluster.run_command([0], "pull", "chat", *flags)
        return [f"the repair gives {code}: {result['error']['message'][:200]}"] if code else []


run_case(check_repair)
