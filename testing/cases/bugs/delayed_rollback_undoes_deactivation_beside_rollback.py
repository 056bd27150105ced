"""A delayed rollback undoes a deactivation, if a second rollback was concurrent with that deactivation.

Promise: 52, a delayed request never undoes a later write; slots.md, "deactivated meanwhile stays `inactive`".
Trigger: the pin `first` has 12 contributions of alpha, each in a slot `old-N`. They are replaced there (the pin `second`),
and pushed to slots `new-N`. A rollback to `first` reads its plan and is delayed. 6 nodes are split in two. Alpha
deactivates all 12 on one side, and an admin rolls back to `second` on the other. After the heal, the first rollback arrives.
Expected: all 12 stay `inactive`.
With the bug: about half are live again, as the ids of the writes decide.
Control: the other side does not roll back.
"""

from slot_support import *

INDEXES = range(0, 36, 3)


def find_faults(is_control):
    with SlotCluster(6, region_count=1) as cluster:
        start_cluster(cluster)
        alpha = cluster.create_token("alpha", "write")

        def send_as_alpha(path, body=None):
            response = cluster.send_request(0, "POST", path, body, token=alpha)
            assert response.status in (200, 201), response
            return response.body

        def push_to_slots(prefix, offset):
            path = f"/v1/pools/sum/contributions?slot={prefix}-"
            pushes = [send_as_alpha(f"{path}{n}", encode_tensors(create_delta(n + offset))) for n in INDEXES]
            return [f"/v1/pools/sum/contributions/{push['contribution_id']}" for push in pushes]

        successors = [index + 99 for index in INDEXES]
        paths = push_to_slots("old", 0)
        cluster.wait_for_markers([0], list(INDEXES))
        cluster.send_write(0, "PUT", "/v1/pools/sum/pins/first")
        push_to_slots("old", 99)
        cluster.wait_for_markers([0], successors)
        cluster.send_write(0, "PUT", "/v1/pools/sum/pins/second")
        push_to_slots("new", 0)
        cluster.wait_for_markers(cluster.nodes, [*INDEXES, *successors])
        rollback_path = "/v1/pools/sum/rollback?version=first"
        plan = cluster.send_request(0, "GET", rollback_path).body
        assert cluster.get_version_markers(3, "second") == successors
        cluster.block_pairs([(a, b) for a in cluster.nodes for b in cluster.nodes if a // 3 != b // 3])
        for path in paths:
            assert send_as_alpha(f"{path}/deactivate")["state"] == "inactive"
        if not is_control:
            response = cluster.send_write(3, "POST", "/v1/pools/sum/rollback?version=second&request_id=other-side")
            assert response["changed_count"] == len(paths), response
        cluster.block_pairs([])
        cluster.send_write(3, "POST", "/v1/pools/sum/contributions", encode_tensors(create_delta(201)))
        cluster.wait_for_markers(cluster.nodes, [*successors, 201], 60)
        time.sleep(3)
        list_states = lambda: [cluster.send_request(0, "GET", path).body["state"] for path in paths]
        assert set(list_states()) == {"inactive"}, list_states()
        response = cluster.send_request(0, "POST", f"{rollback_path}&request_id=delayed", json.dumps(plan))
        assert response.status in (200, 409), response
        cluster.push_file(0, 204, "--wait")
        served = [index for index in cluster.get_markers(0) if index in INDEXES]
        return [f"{len(served)} of 12 deactivated contributions are in the model: {served}"] if served else []


run_case(__doc__, find_faults)
