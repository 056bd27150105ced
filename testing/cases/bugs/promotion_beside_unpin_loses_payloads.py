"""A promotion of a pinned version holds none of its payloads, so a concurrent unpin lets every node evict them.

Promise: `promote` stores the version's replaced payloads on 3 nodes, or gives `version_gone`. The payloads of a
channel's version are never evicted, so a rollback to it works.
Trigger: 3 connected nodes whose fsyncs take 3 s. The pin `candidate` has a replaced delta whose retention period
has ended. One command promotes `candidate` to `production`, and at the same time an admin removes the pin.
Expected: the promotion fails, or `rollback production` works.
With the bug: both commands succeed. Every node evicts the delta between the two records, `channels` shows
`payloads_missing`, and the rollback gives `version_gone` for good.
Control: the unpin follows the promotion.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from history_support import delay_fsync
from slot_support import *


def find_faults(is_control):
    flags = ["--replaced-retention=2", "--checkpoint-interval=1"]
    with SlotCluster(3, region_count=1, node_flags=flags) as cluster:
        start_cluster(cluster)
        cluster.push_file(0, 1, "--slot", "math", "--wait", "fleet")
        cluster.run_checked([0], "pin", "sum", "candidate")
        cluster.push_file(0, 4, "--slot", "math", "--wait", "fleet")
        time.sleep(8)
        with contextlib.ExitStack() as stack, ThreadPoolExecutor() as executor:
            for node in cluster.nodes:
                stack.enter_context(delay_fsync(cluster, node, 3))
            promotion = executor.submit(
                cluster.run_command, [1], "promote", "sum", "production", "--version", "candidate"
            )
            if is_control:
                promotion.result()
            cluster.run_checked([0], "unpin", "sum", "candidate")
            code, result = promotion.result()
        if code:
            print(f"the promotion gives {result}")
            return []
        time.sleep(5)
        states = [cluster.run_checked([node], "channels", "sum")["channels"][0]["rollback"] for node in cluster.nodes]
        code, result = cluster.run_command([0], "rollback", "sum", "production")
        return [f"the channel is {states}, and the rollback gives {result}"] if code else []


run_case(__doc__, find_faults)
