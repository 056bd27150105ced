"""After an upgrade, a score that another team had replaced under 3e43869e counts again.

Promise: under 3e43869e, "a write replaces the values of its keys" (audit.md), and an upgrade keeps acknowledged writes.
Trigger: a team sets `score=1`, and an evaluator then sets `score=9`. The fleet is upgraded and finalized.
Expected: the team's promotion meets the policy's `score>=5`, as before the upgrade.
With the bug: it gives `forbidden`, because of `score!team=1`.
Control: the fleet is not upgraded.
"""

from operations import *


def check_case(is_control):
    assert PREVIOUS_BINARY, "MERGEMESH_PREVIOUS_BIN is not set"
    with OperatedCluster(3) as cluster:
        cluster.binary_by_node = dict.fromkeys(cluster.nodes, PREVIOUS_BINARY)
        start_cluster(cluster)
        team_token, evaluator_token = [cluster.create_token(team, "write") for team in ["team", "evaluator"]]
        cluster.push_delta(0, 1, token=team_token)
        cluster.wait_for_markers(cluster.nodes, [1])
        is_policy_set = lambda: not cluster.run_command([0], "pool", "policy", "sum", "--require", "score>=5")[0]
        assert wait_until(is_policy_set, 30, 0.2), "the previous release refuses the policy"
        digest = cluster.send_request(0, "GET", "/v1/pools/sum/version").body["set_digest"]
        cluster.run_checked([0], "annotate", "sum", digest, "score=1", token=team_token)
        cluster.run_checked([0], "annotate", "sum", digest, "score=9", token=evaluator_token)
        if not is_control:
            for node in cluster.nodes:
                cluster.upgrade_node(node)
            assert wait_until(lambda: not cluster.run_command([0], "fleet", "finalize")[0], 30, 0.2), "no finalization"
        code, result = cluster.run_command([0], "promote", "sum", "prod", "--version", digest, token=team_token)
        assert not code or result["error"]["code"] == "forbidden", result
        return [f"the promotion gave {result}"] if code else []


run_case(check_case)
