"""Empty nodes that start before the sole survivor never copy its retained files or its version history.

Promise: a new node "fetches everything, including retained files ... and then becomes ready" (fleet.md), "so
replacing every node loses none" (retention.md); U17, U19, U81.
Trigger: only the disk of node 0 survives. 3 empty nodes have it as their seed, and start 9 s before it. No node gets
`--whole-fleet-start`. Once all are ready and nothing is pending, node 0 is replaced as fleet.md describes.
Expected: while node 0 is down, an earlier digest has its manifest. Afterwards, `pool restore` and the activation of a
replaced checkpoint work.
With the bug: the digest gives `version_not_found`, and the activation `version_gone`.
Control: all 4 nodes start together.
"""

from operations import *


def check_case(is_control):
    with OperatedCluster(4) as cluster:
        cluster.start_with_pool()
        cluster.run_checked(
            [0], "pool", "create", "archive", "--base", cluster.inputs.base_path, "--strategy", "average"
        )
        contribution_ids, set_digests = [], []
        for index, pool in enumerate(["chat", "chat", "archive"]):
            arguments = [pool, *cluster.inputs.write_input(index, "checkpoint")[0], "--slot", "run", "--wait", "fleet"]
            contribution_ids.append(cluster.run_checked([0], "push", *arguments)["contribution_id"])
            set_digests.append(cluster.send_request(0, "GET", "/v1/pools/chat/manifest").body["set_digest"])
        cluster.run_checked([0], "pool", "delete", "archive")
        time.sleep(7)  # Every node saves its members, and fsyncs its payloads.
        cluster.kill_nodes(cluster.nodes)
        for node in [1, 2, 3]:
            cluster.wipe_node(node)
        if not is_control:
            cluster.start_nodes([1, 2, 3])
            time.sleep(9)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        time.sleep(20)
        cluster.wait_until_nothing_pending(0)
        fleet_nodes = cluster.run_checked([0], "status", "--fleet")["nodes"]
        assert not any(entry["deleted_pending_count"] for entry in fleet_nodes), "files of deleted pools are pending"
        print("payload files:", [len(os.listdir(cluster.get_data_directory(n) / "payloads")) for n in cluster.nodes])
        # SIGTERM would hand the history over.
        cluster.kill_nodes([0])
        response = cluster.send_request(1, "GET", f"/v1/pools/chat/manifest?version={set_digests[0]}")
        violations = [f"the first version gives {response.body}"] * (response.status != 200)
        cluster.start_nodes([0])
        cluster.wait_until_ready([0])
        cluster.replace_node(0)
        for command in (["pool", "restore", "archive"], ["activate", "chat", contribution_ids[0]]):
            code, result = cluster.run_command(cluster.nodes, *command)
            violations += [f"{command[:2]} gives {result}"] * bool(code)
        return violations


run_case(check_case)
