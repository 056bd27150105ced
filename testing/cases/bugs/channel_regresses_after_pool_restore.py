"""After a pool's deletion and restore, a running node serves an earlier move of a channel.

Promise: a running node never goes back to an earlier move of a channel (56).
Trigger: `production` moves from a version with a bad delta, which is retracted, to one without it. Node 3 serves the
second move, and then loses that model to a flipped bit, while its transfers stall. The pool is deleted and restored.
Expected: node 3 answers `catching_up` until it has the model again.
With the bug: it serves the first move, with the retracted delta. `ServedChannels::remove_pool` drops `min_sequences`.
Control: the pool is not deleted and restored.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(4) as cluster:
        address = f"sum@{start_cluster(cluster)}.0"

        def promote_version(expected):
            cluster.wait_for_markers(cluster.nodes, expected)
            cluster.run_checked([0], "promote", "sum", "production")
            assert wait_until(lambda: cluster.get_version_markers(3, "production") == expected), (
                "the move is not served"
            )

        bad_id = cluster.push_delta(0, 1)["contribution_id"]
        promote_version([1])
        cluster.retract_contribution(0, bad_id)
        cluster.push_delta(0, 2)
        promote_version([2])
        model_hash = cluster.send_request(0, "GET", "/v1/pools/sum/version").body["model_hash"]
        cluster.push_delta(0, 5)
        cluster.wait_for_markers(cluster.nodes, [2, 5])
        paths = wait_until(lambda: cluster.list_payload_files(3, model_hash))
        assert paths, f"node 3 has no file for model {model_hash}"
        cluster.block_payloads(3)
        flip_bit(paths[0], 100_000)
        before = [cluster.get_version_markers(3, "production") for _ in range(2)]
        if not is_control:
            cluster.send_write(0, "DELETE", f"/v1/pools/{address}?revision=0")
            time.sleep(1)
            cluster.send_write(0, "POST", f"/v1/pools/{address}/restore?revision=0")
        has_regressed = wait_until(lambda: cluster.get_version_markers(3, "production") == [1], 25, 0.2)
        print(f"node 3 answers {before} after the damage, and then {cluster.get_version_markers(3, 'production')}")
        return ["node 3 serves the first move of `production` after the second"] * bool(has_regressed)


run_case(__doc__, find_faults)
