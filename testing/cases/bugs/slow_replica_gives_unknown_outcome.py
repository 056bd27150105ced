"""`push` exits with status 3 if healthy replicas need over a minute for the payload, although the node would
acknowledge it.

Promise: a write continues while its replicas make progress; deltas of 1 to 4 GB.
Trigger: 3 nodes. The link to node 2 has 6 Mbit/s, so it needs about 100 s for a delta of 80 MB. Control: the same
push over plain HTTP.
Expected: the command succeeds, as the HTTP request does.
With the bug: `outcome_unknown`, "timeout after 46s without progress", after 93 s.
"""

from slot_support import *


def find_faults(is_control):
    set_ethernet_mtu()
    with SlotCluster(3, bulk_size=20_000_000, region_count=1) as cluster:
        start_cluster(cluster)
        cluster.limit_links([([0, 1], [2])], 6)
        path, start_time = cluster.write_delta(2), get_time()
        if is_control:
            code, result = cluster.send_request(
                0, "POST", "/v1/pools/sum/contributions", path.read_bytes(), timeout=160
            )[1:3]
        else:
            code, result = cluster.run_command([0], "push", "sum", path)
        print(f"error {code} after {get_time() - start_time:.0f} s")
        return [result] if code else []


run_case(__doc__, find_faults)
