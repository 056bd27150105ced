"""A wait for a team's retraction is complete at a node that lacks the retraction and serves the retracted delta.

Promise: 49, and docs/reference/versions.md: a wait returns when the answering node serves the write; with
`allow_unreachable`, every node that is not marked down does.
Trigger: 6 nodes in 2 partitioned regions. In one region an admin deactivates a team, and then retracts it. The wait
for the retraction's `write_id` goes to the other region, as after a failover of --url or through a load balancer.
Expected: `not_observed` or an incomplete result, as for the `write_id` of the deactivation.
With the bug: `complete`, in both scopes. The `write_id` of a request without a batch has only a timestamp, so the
node compares its version with its own records. The same holds for a repeated `deactivate --team` and for a rollback
that changes nothing.
Control: the team is not deactivated first, so the retraction has a batch.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        cluster.push_file(0, 1, "--slot", "run", "--wait", "fleet", token=cluster.create_token("vision", "write"))
        cluster.isolate_nodes([0, 2, 4])
        time.sleep(25)  # Each region marks the other one down.
        if not is_control:
            cluster.run_checked([0], "deactivate", "sum", "--team", "vision")
        result = cluster.run_checked([0], "retract", "sum", "--team", "vision")
        assert len(result["contribution_ids"]) == 1, result
        print(f"write_id: {result['write_id']}")
        faults = []
        for query in ["scope=node", "scope=fleet&allow_unreachable=true"]:
            response = cluster.send_request(
                1, "GET", f"/v1/pools/sum/wait?write={result['write_id']}&timeout=3&{query}"
            )
            print(query, response.code or response.body)
            if response.status == 200 and response.body["complete"] and cluster.get_markers(1) == [1]:
                faults.append(f"the wait with {query} is complete at node 1, which serves the retracted delta")
        return faults


run_case(__doc__, find_faults)
