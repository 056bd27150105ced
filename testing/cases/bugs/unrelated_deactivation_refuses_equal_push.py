"""Another team's deactivation makes the equal push of a slow rank fail.

Promise: slots.md, "Equal pushes that name the same head, as from the ranks of one run, all succeed."
Trigger: two ranks read the head of their slot, and another team deactivates its own delta between the reads. The first
rank pushes a checkpoint and then the next one. The second rank's push of the first checkpoint then arrives.
Expected: a duplicate. With the bug: `conflict`.
Control: nothing is deactivated.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(3) as cluster:
        start_cluster(cluster)
        token = cluster.create_token("beta", "write")
        other_id = cluster.push_file(0, 4, token=token)["contribution_id"]

        def read_push_path():
            head = cluster.send_request(0, "GET", "/v1/pools/sum/head?slot=math").body["head"]
            return f"/v1/pools/sum/contributions?slot=math&head={head}"

        first_path, body = read_push_path(), encode_tensors(create_delta(1))
        if not is_control:
            cluster.run_checked([0], "deactivate", "sum", other_id, token=token)
        second_path = read_push_path()
        cluster.send_write(0, "POST", first_path, body)
        cluster.push_file(0, 3, "--slot", "math")
        response = cluster.send_request(0, "POST", second_path, body)
        return [] if response.status == 200 else [f"the second rank gets {response.body}"]


run_case(__doc__, find_faults)
