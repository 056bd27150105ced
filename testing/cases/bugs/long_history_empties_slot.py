"""A slot is served empty although the node holds an earlier contribution, if more than 64 writes have followed that
one.

Promise: while a slot's winner is being fetched, the latest held, unretracted predecessor is served.
Trigger: 4 nodes. Node 3 holds deltas 1 and 4 of a slot, and serves delta 4. It then receives records but no
payloads (large packets are dropped), while the slot gets 66 pushes. Delta 4 is retracted. Control: 20 pushes.
Expected: node 3 serves delta 1.
With the bug: it serves the slot empty.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(4, region_count=1) as cluster:
        start_cluster(cluster)
        cluster.push_file(0, 1, "--slot", "math", "--wait", "fleet")
        second_id = cluster.push_file(0, 4, "--slot", "math", "--wait", "fleet")["contribution_id"]
        cluster.block_payloads(3)
        for index in range(5, 5 + 3 * (20 if is_control else 66), 3):
            cluster.send_write(0, "POST", "/v1/pools/sum/contributions?slot=math", encode_tensors(create_delta(index)))
        assert cluster.get_markers(3) == [4], f"node 3 serves {cluster.get_markers(3)} before the retraction"
        cluster.retract_contribution(0, second_id)
        assert wait_until(lambda: cluster.get_markers(3) != [4], 10), "node 3 did not apply the retraction"
        time.sleep(1.5)
        markers = cluster.get_markers(3)
        print(f"node 3 serves {markers}")
        return ["node 3 serves the slot empty, although it holds delta 1"] if markers == [] else []


run_case(__doc__, find_faults)
