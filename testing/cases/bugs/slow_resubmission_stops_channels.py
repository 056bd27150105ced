"""A resubmission that a slow disk has not stored yet makes a node refuse every pin and channel of the pool. Needs
strace.

Promise 56: a channel always resolves. Only "an overdue unpin or deletion makes the version `catching_up`"
(journal/bugs/failing-disk-serves-removed-pin.md).
Trigger: a delta is pushed and retracted, which every node stores. The fsyncs of node 3 then take 25 s, and the
delta is pushed again with --resubmit. The channel and the pin never had that delta.
Expected: node 3 serves the channel and the pin.
With the bug: both give `catching_up`, for "an unpin or a deletion" that nobody has sent.
Control: another delta is pushed.
"""

from history_support import delay_fsync
from slot_support import *


def find_faults(is_control):
    with SlotCluster(4, region_count=1) as cluster:
        start_cluster(cluster)
        cluster.push_file(0, 1, "--wait", "fleet")
        cluster.run_checked([0], "pin", "sum", "paper")
        cluster.run_checked([0], "promote", "sum", "production")
        contribution_id = cluster.push_file(0, 3, "--wait", "fleet")["contribution_id"]
        cluster.run_checked([0], "retract", "sum", contribution_id, "--wait", "fleet")
        time.sleep(3)
        faults = set()
        with delay_fsync(cluster, 3, 25):
            cluster.push_file(0, *([6] if is_control else [3, "--resubmit"]))
            deadline = get_time() + 20
            while get_time() < deadline and len(faults) < 2:
                for version in ("paper", "production"):
                    response = cluster.send_request(3, "GET", f"/v1/pools/sum/model?version={version}")
                    if response.status != 200:
                        faults.add(f"{version} gives {response.body}")
                time.sleep(0.5)
            print("latest:", cluster.get_markers(3), "ready:", cluster.is_ready(3))
        return sorted(faults)


run_case(__doc__, find_faults)
