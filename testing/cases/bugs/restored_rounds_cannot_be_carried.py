"""After a restore from a backup, the guide's repair fails for a round that was folded and has changed since.

Promise: train-in-rounds.md ("If `round-2` was folded too, give the last command that fold's digest as `--version`"), and
CHANGELOG.md ("A folded base can be repaired without a version history").
Trigger: round 1 is folded into round 2, and round 2 into round 3. A late push then changes round 2. Every disk is lost, and
the fleet is restored from a current backup. A contribution of round 1 is retracted, and the operator follows the guide.
Expected: `pool fork round-2 round-2b --base-pool repaired-base --version FOLDED` carries the folded contributions.
With the bug: it gives `version_not_found`, although the records list that version and the nodes hold its payloads.
Control (--control): the fleet is not restored.
"""

from procedure_support import *

WAIT = ["--wait", "fleet"]


def check_repair(is_control):
    with BackupCluster(3, width=64) as cluster:
        run_command = lambda *arguments: cluster.run_checked([0], *arguments)
        get_folded_digest = lambda pool: run_command("pool", "show", pool)["ancestors"][0]["set_digest"]
        cluster.start_with_pool("round-1")
        harmful_id = cluster.push_input([0], 1, "adapter", *WAIT, pool="round-1")["contribution_id"]
        cluster.push_input([0], 2, "adapter", *WAIT, pool="round-1")
        run_command("pool", "fork", "round-1", "round-2", "--fold", *WAIT)
        carried_id = cluster.push_input([0], 3, "adapter", *WAIT, pool="round-2")["contribution_id"]
        run_command("pool", "fork", "round-2", "round-3", "--fold", *WAIT)
        cluster.push_input([0], 4, "adapter", *WAIT, pool="round-2")
        cluster.create_checked_backup(0)
        if not is_control:
            cluster.recover_from_backup(cluster.nodes)
        run_command("retract", "round-1", harmful_id, *WAIT)
        flags = ["--version", get_folded_digest("round-2"), "--without", harmful_id]
        repaired = run_command("pull", "round-1", *flags, "--output", cluster.directory / "repaired")
        run_command("pool", "fork", "round-1", "repaired-base", "--fold", "--version", repaired["set_digest"], *WAIT)
        flags = ["--base-pool", "repaired-base", "--version", get_folded_digest("round-3"), *WAIT]
        code, result = cluster.run_command([0], "pool", "fork", "round-2", "round-2b", *flags)
        if code:
            return [f"the fork gives {code}: {result['error']['message']}"]
        cluster.wait_for_set(cluster.nodes, {carried_id}, "round-2b")
        return []


run_case(check_repair)
