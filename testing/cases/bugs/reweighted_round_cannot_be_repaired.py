"""After a restore from a backup, the guide's repair of a folded base fails if a weight has changed twice.

Promise: train-in-rounds.md ("Repair a base after a retraction"). back-up.md does say that a backup lacks the history,
but nothing tells an operator to pin a folded version, which `pool show` still names.
Trigger: the weight of a slot changes before a fold and after it. Every disk is lost, and the backup is restored.
Then a folded contribution is retracted. No payload was replaced or evicted.
Expected: `pull --version FOLDED --without ID` gives the repaired model.
With the bug: it gives `version_not_found`, so the next round refuses promotions and cannot be repaired by the guide.
The records of a fold have no weights, and the node tries only the first and the last ones.
Control (--control): the fleet restarts with its disks.
"""

from procedure_support import *


def check_repair(is_control):
    with RunCluster(3) as cluster:
        cluster.start_with_pool()
        contribution_id = cluster.push_step([0], "first", "--wait", "fleet")["contribution_id"]
        weighted_id = cluster.push_step([0], "second", "--wait", "fleet")["contribution_id"]
        cluster.run_checked([0], "activate", "chat", weighted_id, "--weight", "2", "--wait", "fleet")
        cluster.run_checked([0], "pool", "fork", "chat", "round-2", "--fold", "--wait", "fleet")
        cluster.run_checked([0], "activate", "chat", weighted_id, "--weight", "3", "--wait", "fleet")
        cluster.create_checked_backup(0)
        if is_control:
            cluster.stop_nodes(cluster.nodes)
            cluster.start_nodes(cluster.nodes)
            cluster.wait_until_ready(cluster.nodes)
        else:
            cluster.recover_from_backup(cluster.nodes)

        cluster.run_checked([0], "retract", "chat", contribution_id, "--wait")
        folded_digest = cluster.run_checked([0], "pool", "show", "round-2")["ancestors"][0]["set_digest"]
        flags = ["--version", folded_digest, "--without", contribution_id, "--output", cluster.directory / "repaired"]
        code, result = cluster.run_command([0], "pull", "chat", *flags)
        return [f"the repair gives {code}: {result['error']['message'][:200]}"] if code else []


run_case(check_repair)
