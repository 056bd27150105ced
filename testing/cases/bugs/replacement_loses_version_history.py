"""Replacing the nodes one at a time loses every earlier version's manifest.

Trigger: each of 4 nodes is replaced as fleet.md describes. All contributions stay live, so every payload is on
every node.
Expected: `pull --version DIGEST`, `pull --lockfile` and `rollback DIGEST` work, as after restarts with the data
(--control).
With the bug: they give `version_not_found`.
"""

from recovery_support import *


def check_replacement(is_control):
    with RecoveryCluster(4) as cluster:
        start_cluster(cluster)
        cluster.push_marker(0, 1)
        cluster.wait_for_markers(cluster.nodes, [1])
        lockfile, digest = cluster.directory / "sum.lock", cluster.get_digest(0)
        cluster.run_checked(
            [0], "pull", "sum", "--output", cluster.directory / "first.safetensors", "--lockfile", lockfile
        )
        cluster.push_marker(0, 2)
        cluster.wait_for_markers(cluster.nodes, [1, 2])
        for node in cluster.nodes:
            cluster.kill_nodes([node], signal.SIGTERM)
            if not is_control:
                cluster.wipe_node(node)
            cluster.start_nodes([node])
            cluster.wait_until_ready([node])
            cluster.wait_for_markers(cluster.nodes, [1, 2])
            time.sleep(5)
        output = ["--output", cluster.directory / "second.safetensors"]
        commands = [
            ["pull", "sum", *output, "--version", digest],
            ["pull", "sum", *output, "--lockfile", lockfile],
            ["rollback", "sum", digest],
        ]
        results = [cluster.run_command(cluster.nodes, *command) for command in commands]
        for command, (code, result) in zip(commands, results):
            print(command[0], command[-2], code, result if code else "")
        return any(code for code, _ in results)


run_check(check_replacement)
