"""`backup create` drops the folded payloads of a purged round, so `--restore-pool` recovers a round that cannot be repaired.

Promise: O20, backups.md ("It keeps the files of deleted and purged pools") and retention.md (after the deletion of the last
such pool, folded payloads are kept "like that pool's files").
Trigger: a folded payload of round 1 was replaced more than `--replaced-retention` ago. A backup has it. Round 2 is purged by mistake, and
the operator follows "A pool was purged by mistake" of recover.md. Then a folded contribution is retracted.
Expected: `pull --version FOLDED --without ID` gives the repaired model.
With the bug: the procedure's `backup create` deletes the last copy, and the repair gives `version_gone`.
Control (--control): round 2 is not purged, and the backup is restored without `--restore-pool`.
"""

from procedure_support import *

FIRST_NODES = [0, 1, 2]


def check_repair(is_control):
    with RunCluster(4, node_flags=["--replaced-retention=1"]) as cluster:
        cluster.start_with_pool(nodes=FIRST_NODES)
        contribution_id = cluster.push_input([0], 1, "adapter", "--slot", "first", "--wait", "fleet")["contribution_id"]
        folded = cluster.push_input([0], 2, "adapter", "--slot", "second", "--wait", "fleet")
        cluster.run_checked([0], "pool", "fork", "chat", "round-2", "--fold", "--wait", "fleet")
        cluster.push_input([0], 3, "adapter", "--slot", "second", "--wait", "fleet", "--force")
        path = f"/v1/payloads/{folded['payload_hash']}"
        count_holders = lambda: sum(cluster.send_request(node, "HEAD", path).status == 200 for node in FIRST_NODES)
        list_objects = lambda: {path.name for path in (cluster.backup_location / "objects").iterdir()}
        cluster.create_checked_backup(0)
        first_objects = list_objects()
        if not is_control:
            cluster.run_checked([0], "pool", "delete", "round-2", "--purge")
            assert wait_until(lambda: count_holders() == 0, 120, 1), "the nodes keep the payload 120 s after the purge"
        print("second backup:", cluster.create_checked_backup(0))
        print(f"objects that it has deleted: {len(first_objects - list_objects())}")
        cluster.restore_backup(3, *[] if is_control else ["--restore-pool", "round-2"])
        cluster.start_nodes([3])
        cluster.wait_until_ready(cluster.nodes, 60)
        cluster.wait_for_set(cluster.nodes, set(), "round-2")
        cluster.run_checked([0], "retract", "chat", contribution_id, "--wait")
        folded_digest = cluster.run_checked([0], "pool", "show", "round-2")["ancestors"][0]["set_digest"]
        flags = ["--version", folded_digest, "--without", contribution_id, "--output", cluster.directory / "repaired"]
        code, result = cluster.run_command([0], "pull", "chat", *flags)
        return [f"the repair gives {code}: {result['error']['message'][:200]}"] if code else []


run_case(check_repair)
