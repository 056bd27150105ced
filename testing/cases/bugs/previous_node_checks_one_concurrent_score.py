"""After a partition, a node of the previous release checks only one team's score, so a failing version is promoted.

Promise: audit.md: "If several teams have set a key, each of their values must meet the requirement".
Trigger: 5 of 6 nodes run MERGEMESH_PREVIOUS_BIN, and the policy requires `accuracy>=0.9`. During a partition, the evaluator
writes `accuracy=0.2`, and `research` writes `loss=1` and then `accuracy=0.99` on the other side. After the heal, `research`
promotes the version through a node of the previous release.
Expected: the promotion is `forbidden`.
With the bug: it succeeds.
Control: the promotion goes through the upgraded node.
"""

from operations import PREVIOUS_BINARY, OperatedCluster
from write_semantics import *


class MixedCluster(TeamCluster, OperatedCluster):
    def __init__(self, node_count):
        assert PREVIOUS_BINARY, "MERGEMESH_PREVIOUS_BIN is not set"
        super().__init__(node_count)
        self.binary_by_node = dict.fromkeys(self.nodes, PREVIOUS_BINARY)


def check_scores(cluster, is_control):
    cluster.upgrade_node(1)
    cluster.run_checked("admin", "pool", "policy", POOL, "--require", "accuracy>=0.9")
    cluster.push_checked("research", "A", "--wait", "fleet")
    digest = cluster.run_checked("admin", "pin", POOL, "candidate")["set_digest"]

    def wait_for_entries(action, expected_count):
        def count_entries(node):
            return cluster.run_client([node], "audit", POOL, "--action", action).stdout.count(f" {action} ")

        is_converged = lambda: all(count_entries(node) == expected_count for node in cluster.nodes)
        assert wait_until(is_converged, 60, 0.2), f"a node lacks an entry of {action}"

    wait_for_entries("pin", 1)
    cluster.isolate_nodes([0, 1, 2])
    for pair in ("loss=1", "accuracy=0.99"):
        cluster.run_checked("research", "annotate", POOL, digest, pair, node=1)
    cluster.run_checked("evaluation", "annotate", POOL, digest, "accuracy=0.2", node=3)
    cluster.block_pairs([])
    wait_for_entries("annotate", 3)
    arguments = ["promote", POOL, "production", "--version", digest]
    status, result = cluster.run_command("research", *arguments, node=int(is_control))
    assert not status or result["error"]["code"] == "forbidden", result
    return not status


run_case(check_scores, __doc__, MixedCluster, node_count=6)
