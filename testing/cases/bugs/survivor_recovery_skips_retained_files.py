"""Empty nodes with `--whole-fleet-start` become ready without the sole survivor's retained files, and never copy them.

Promise: a new node "fetches everything, including retained files ... and then becomes ready" (fleet.md), "so
replacing every node loses none" (retention.md); U17, U19, U81.
Trigger: 8 nodes in 4 regions stop, and only the disk of node 0 survives. It starts with 2 empty nodes, which have it as
their seed and get `--whole-fleet-start`. Once all are ready and nothing is pending, the survivor is replaced as
fleet.md describes.
Expected: `pool restore` and the activation of a replaced checkpoint work, a minute after the deletion and the replacement.
With the bug: both give `version_gone`, since only the survivor had those files.
Control: the survivor gets the flag instead.
With `--one-flag`, only one empty node gets the flag. It lacks the files, which then have 2 copies.
"""

from operations import *

NODE_COUNT = 8


def check_case(is_control):
    with OperatedCluster(NODE_COUNT + 2, region_count=4, seed_nodes=[0]) as cluster:
        old_nodes, new_nodes = cluster.nodes[:NODE_COUNT], cluster.nodes[NODE_COUNT:]
        cluster.start_with_pool(nodes=old_nodes)
        cluster.run_checked(
            [0], "pool", "create", "archive", "--base", cluster.inputs.base_path, "--strategy", "average"
        )
        contribution_ids = []
        for index, pool in enumerate(["chat", "chat", "archive"]):
            arguments = [pool, *cluster.inputs.write_input(index, "checkpoint")[0], "--slot", "run", "--wait", "fleet"]
            contribution_ids.append(cluster.run_checked([0], "push", *arguments)["contribution_id"])
        cluster.run_checked([0], "pool", "delete", "archive")
        time.sleep(7)  # Every node saves its members, and fsyncs its payloads.
        cluster.kill_nodes(old_nodes)
        flagged_nodes = [0] if is_control else new_nodes[:1] if "--one-flag" in sys.argv else new_nodes
        cluster.flags_by_node = dict.fromkeys(flagged_nodes, ["--whole-fleet-start"])
        nodes = [0, *new_nodes]
        cluster.start_nodes(nodes)
        cluster.wait_until_ready(nodes)
        time.sleep(10)
        cluster.wait_until_nothing_pending(0)
        file_counts = [len(os.listdir(cluster.get_data_directory(node) / "payloads")) for node in nodes]
        violations = [f"ready nodes {nodes} have {file_counts} payload files"] * (len(set(file_counts)) > 1)
        cluster.seed_nodes, cluster.flags_by_node = nodes, {}
        cluster.replace_node(0)
        for command in (["pool", "restore", "archive"], ["activate", "chat", contribution_ids[0]]):
            code, result = cluster.run_command(nodes, *command)
            violations += [f"{command[:2]} gives {result}"] * bool(code)
        return violations


run_case(check_case)
