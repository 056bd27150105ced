"""An admin should be able to deactivate a team, although one of its payloads is lost.

Trigger: every node loses one of a team's two payloads. With --control, none is lost.
Expected: `deactivate --team` removes the other contribution from the model.
With the bug: it gives `version_gone`, and that contribution stays live.
"""

from operations import *


def check_case(is_control):
    with OperatedCluster(3, region_count=1) as cluster:
        start_cluster(cluster)
        payload_hash = cluster.push_delta(0, 2)["payload_hash"]
        cluster.push_delta(0, 1)
        cluster.wait_for_markers(cluster.nodes, [1, 2])
        cluster.stop_nodes(cluster.nodes)
        if not is_control:
            for node in cluster.nodes:
                cluster.list_payload_files(node, payload_hash)[0].unlink()
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes, 60)
        code, result = cluster.run_command([0], "deactivate", "sum", "--team", "operators")
        assert code in (None, "version_gone"), result
        return [f"deactivate --team: {result}"] if code else []


run_case(check_case)
