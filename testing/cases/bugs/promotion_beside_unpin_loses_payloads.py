"""A promotion of a pinned version holds none of its payloads, so a concurrent unpin lets every node evict them.

Promise: `promote` stores the version's replaced payloads on 3 nodes, or gives `version_gone`. The payloads of a
channel's version are never evicted, so a rollback to it works.
Trigger: 3 connected nodes whose fsyncs take 3 s. The pin `candidate` has a replaced delta whose retention period
has ended. One command promotes `candidate` to `production`, and at the same time an admin removes the pin. This is
a race, so it is repeated for 5 versions with different delays.
Expected: the promotion fails, or `rollback production` works.
With the bug: both commands succeed. Every node evicts the delta between the two records, `channels` shows
`payloads_missing`, and the rollback gives `version_gone` for good.
Control: the unpin follows the promotion.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from history_support import delay_fsync
from slot_support import *

PROMOTION_DELAYS = [0.1, 0.3, 0.03, 0, 0.01]


def find_faults(is_control):
    flags = ["--replaced-retention=2", "--checkpoint-interval=1"]
    with SlotCluster(3, region_count=1, node_flags=flags) as cluster:
        start_cluster(cluster)
        for index in range(len(PROMOTION_DELAYS)):
            cluster.push_file(0, 3 * index + 1, "--slot", "math", "--wait", "fleet")
            cluster.run_checked([0], "pin", "sum", f"candidate-{index}")
        cluster.push_file(0, 0, "--slot", "math", "--wait", "fleet")
        time.sleep(8)
        channels = []
        with contextlib.ExitStack() as stack, ThreadPoolExecutor() as executor:
            for node in cluster.nodes:
                stack.enter_context(delay_fsync(cluster, node, 3))
            for index, delay in enumerate(PROMOTION_DELAYS):
                pin, channel = f"candidate-{index}", f"production-{index}"
                promote_command = ["promote", "sum", channel, "--version", pin]
                if is_control:
                    cluster.run_checked([1], *promote_command)
                unpin = executor.submit(cluster.run_checked, [0], "unpin", "sum", pin)
                time.sleep(delay)
                code = None if is_control else cluster.run_command([1], *promote_command)[0]
                unpin.result()
                print(f"delay {delay} s: the promotion gives {code or 'success'}")
                channels += [] if code else [channel]
        time.sleep(5)
        results = {channel: cluster.run_command([0], "rollback", "sum", channel) for channel in channels}
        return [f"rollback {channel} gives {result}" for channel, (code, result) in results.items() if code]


run_case(__doc__, find_faults)
