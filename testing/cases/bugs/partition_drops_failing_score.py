"""After a partition, a team's score hides the failing score of another team or of an admin, so the team promotes.

Promise: audit.md: "If several teams have set a key, each of their values must meet the requirement. Once an admin has
set it, only that value counts", and promise 66.
Trigger: the policy requires `accuracy>=0.9`. During a partition, the evaluator annotates one version with `accuracy=0.2`,
and an admin another one. On the other side, `research` writes `loss=1` and then `accuracy=0.99` to both. The partition
heals, every node's audit has all six writes, and `research` promotes both versions.
Expected: both promotions are `forbidden`.
With the bug: both succeed. The acknowledged failing scores are in no listing of the annotations.
Control: no partition.
"""

from write_semantics import *


def check_scores(cluster, is_control):
    cluster.run_checked("admin", "pool", "policy", POOL, "--require", "accuracy>=0.9")
    digests = {}
    for author, name in [("evaluation", "A"), ("admin", "B")]:
        cluster.push_checked("research", name, "--wait", "fleet")
        digests[author] = cluster.run_checked("admin", "pin", POOL, f"with-{name}")["set_digest"]
    if not is_control:
        cluster.isolate_nodes([0, 2, 4])
    for author, digest in digests.items():
        for pair in ("loss=1", "accuracy=0.99"):
            cluster.run_checked("research", "annotate", POOL, digest, pair, node=1)
        time.sleep(1)
        cluster.run_checked(author, "annotate", POOL, digest, "accuracy=0.2", node=0)
    cluster.block_pairs([])

    def count_entries(node):
        return cluster.run_client([node], "audit", POOL, "--action", "annotate").stdout.count(" annotate ")

    assert wait_until(lambda: all(count_entries(node) == 6 for node in cluster.nodes), 60, 0.5), "no convergence"
    success_count = 0
    for author, digest in digests.items():
        print(f"annotations after {author}'s score:", cluster.run_checked("admin", "annotate", POOL, digest))
        status, result = cluster.run_command("research", "promote", POOL, "production", "--version", digest)
        print("promotion:", result["error"] if status else "succeeded")
        success_count += status == 0
    return success_count > 0


run_case(check_scores, __doc__, node_count=6)
