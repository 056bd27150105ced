"""No log entry has both a token's id and the id of a contribution that the token has pushed.

Promise: "A token leaked. Run `token revoke TOKEN`, search the logs for its `token_id`, and retract what it pushed" (fleet.md).
Trigger: a leaked token and a valid one of one team each push a delta. The operator searches the logs for the leaked token's id.
Expected: an entry that the search finds, or the listing, names its contribution.
With the bug: those entries have only the pool's path, and `pushed a contribution` has only the team.
Control: the operator searches for the team's name.
"""

from operations import *


def check_case(is_control):
    with OperatedCluster(3, node_flags=["--log-format=json"]) as cluster:
        start_cluster(cluster)
        leaked_token, valid_token = (cluster.create_token("vision", "write") for _ in range(2))
        contribution_id = cluster.push_delta(0, 1, token=leaked_token)["contribution_id"]
        cluster.push_delta(0, 2, token=valid_token)
        search_text = "vision" if is_control else cluster.run_checked([0], "token", "show", leaked_token)["token_id"]
        lines = [line for path in cluster.directory.glob("node-*.log") for line in path.read_text().splitlines()]
        matches = [line for line in lines if search_text in line]
        assert matches, f"no log entry has {search_text}"
        is_listed = not is_control and search_text in json.dumps(cluster.list_contributions(0, "sum"))
        is_linked = is_listed or any(contribution_id in line for line in matches)
        return [] if is_linked else [f"none of the {len(matches)} entries of the token names its contribution"]


run_case(check_case)
