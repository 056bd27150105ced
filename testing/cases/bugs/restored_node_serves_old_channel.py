"""A node that is restored from a backup serves a channel's long-dropped version, with a retracted contribution.

Promises: restoring a backup is safe, since a start catches up; an old disk serves no removed pin; a channel keeps
its current and two previous models.
Trigger: node 3 is backed up. Then the contribution in `production` is retracted and the channel moves 4 times, so
that no node keeps that version. Node 3 is restored, and fetches over a 4 Mbit/s link. It has caught up with all
records.
Expected: `pull --version production` at node 3 gives one of the channel's three pinned versions, or `catching_up`.
With the bug: it exits with 0 and writes the version of the backup, until node 3 has fetched a newer model.
`--control` starts node 3 with an empty directory instead.
"""

from operations import *


def check_case(is_control):
    with OperatedCluster(4, width=1024) as cluster:
        cluster.start_with_pool()

        def promote_input(index):
            result = cluster.push_input([0], index, "checkpoint", "--slot", "run", "--wait", "fleet")
            return result["contribution_id"], cluster.run_checked([0], "promote", "chat", "production")["set_digest"]

        retracted_id, old_digest = promote_input(0)
        time.sleep(6)  # Lets node 3 fsync the channel's files.
        backup_directory = cluster.directory / "backup"
        cluster.stop_nodes([3])
        shutil.copytree(cluster.get_data_directory(3), backup_directory)
        cluster.start_nodes([3])
        cluster.wait_until_ready([3])
        cluster.run_checked([0], "retract", "chat", retracted_id, "--wait", "fleet")
        pinned_digests = [promote_input(index)[1] for index in range(1, 5)][-3:]
        print(
            "the backup's version at node 0:",
            cluster.send_request(0, "GET", f"/v1/pools/chat/model?version={old_digest}").code,
        )
        cluster.stop_nodes([3])
        cluster.wipe_node(3)
        if not is_control:
            backup_directory.rename(cluster.get_data_directory(3))
        cluster.limit_link(3, 4)
        cluster.start_nodes([3])
        assert wait_until(lambda: cluster.send_request(3, "GET", "/v1/pools/chat/channels").status == 200), (
            "node 3 did not catch up"
        )
        start_time, violations = get_time(), []
        while get_time() < start_time + 20:
            time.sleep(0.5)
            code, result = cluster.run_command(
                [3],
                "pull",
                "chat",
                "--version",
                "production",
                "--retry-timeout",
                "1s",
                "--output",
                cluster.directory / "model.safetensors",
            )
            if code is None and result["set_digest"] in pinned_digests:
                break
            if code is None:
                violations.append(
                    f"after {get_time() - start_time:.0f} s, `production` is {result['set_digest'][:12]} (the backup's: {old_digest[:12]}), retracted: {result.get('retracted')}"
                )
        return violations[-1:]


run_case(check_case)
