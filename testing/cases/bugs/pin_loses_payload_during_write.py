"""A payload is evicted between a promotion's request and its record, so the acknowledged channel can never be rolled
back to.

Promise: the payloads of pins and channels do not expire.
Trigger: 3 nodes with --replaced-retention 5 and --checkpoint-interval 1. A version is pulled, its delta is
replaced, and the version is promoted at once. The entry node's link has 12 Mbit/s, so the transfer of the model
outlasts the period. Control: no rate limit.
Expected: `promote` fails, or `rollback production` works.
With the bug: `promote` succeeds, `channels` shows `payloads_missing`, and the rollback gives `version_gone`.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(
        3, bulk_size=5_000_000, region_count=1, node_flags=["--replaced-retention", "5", "--checkpoint-interval", "1"]
    ) as cluster:
        start_cluster(cluster)
        cluster.push_file(0, 1, "--slot", "math", "--wait", "fleet")
        digest = cluster.run_checked([0], "pull", "sum", "--output", cluster.directory / "model.safetensors")[
            "set_digest"
        ]
        cluster.push_file(0, 3, "--slot", "math", "--wait", "fleet")
        if not is_control:
            cluster.limit_links([([0], [1, 2])], 12)
        start_time = get_time()
        promotion_code, _ = cluster.run_command([0], "promote", "sum", "production", "--version", digest)
        print(f"the promotion took {get_time() - start_time:.1f} s")
        if promotion_code:
            print(f"the promotion gives {promotion_code}")
            return []
        assert cluster.get_version_markers(0, "production") == [1], "the channel has another version"
        time.sleep(8)
        states = [cluster.run_checked([node], "channels", "sum")["channels"][0]["rollback"] for node in cluster.nodes]
        code, result = cluster.run_command([0], "rollback", "sum", "production")
        return [f"the channel is {states}, and the rollback gives {result}"] if code else []


run_case(__doc__, find_faults)
