"""The response to a write describes that write.

Trigger: the entry node's fsync takes 20 ms, so that three other nodes commit first. Without any delay the first two
symptoms occur in 1 to 3% of the writes.
Expected: a re-created pool's response has its generation; a policy's response has the new rules and head; a team's
deactivation lists its contribution as deactivated.
With the bug: generation 0, whose address gives `pool_not_found`; the previous policy and head; `kept_ids` with the
deactivated contribution, and `live_count` 1.
Control: the fsync of the node is not delayed, and the cluster has 3 nodes, so that the entry node is always a
replica.
"""

from history_support import *

ROUND_COUNT = 10


def run_scenario(cluster, is_control):
    counts, token = collections.Counter(), cluster.create_token("alpha", "write")
    with delay_fsync(cluster, 0, 0 if is_control else 0.02):
        for index in range(ROUND_COUNT):
            created = cluster.create_pool(0, "ties")
            counts["wrong generation"] += created["generation"] != index
            cluster.send_write(0, "DELETE", f"/v1/pools/ties@{created['recipe_hash']}.{index}?purge=true")
            changed = run_command(cluster, [0], "pool", "policy", "sum", "--max-live", 100 + index)
            counts["previous policy"] += changed["policy"].get("max_live") != 100 + index
            push_file(cluster, 0, 3 * index, "--wait", token=token)
            counts["reported as kept"] += bool(
                run_command(cluster, [0], "deactivate", "sum", "--team", "alpha")["kept_ids"]
            )
            cluster.wait_for_markers(cluster.nodes, [])
    print(f"in {ROUND_COUNT} rounds:", dict(counts))
    return sum(counts.values())


run_case(run_scenario, 3 if "--control" in sys.argv else 6)
