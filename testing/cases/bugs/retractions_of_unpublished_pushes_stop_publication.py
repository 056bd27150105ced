"""A stream of retractions of contributions that were never published stops a pool, and no node asks for a pause.

Promises: docs/internals/promises.md, 25 ("a steady stream of writes does not stop publication"), and
docs/reference/guarantees.md ("If retractions arrive faster than a node merges, the fleet delays further ones until that
node has published").
Trigger: one team pushes a small delta and retracts its previous one, several times per merge, for 70 s. Another team pushes once.
Expected: every node serves the other team's push within 60 s.
With the bug: every merge is discarded, and the nodes stay ready with the version from before the stream.
Control: the stream has only the pushes.
"""

from leads_support import *

STREAM_SECONDS, ELEMENT_COUNT, LARGE_DELTA_COUNT = 70, 4 * MIB, 40
PATH = "/v1/pools/lab"


def find_violations(is_control):
    with FaultCluster(3) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        base = create_random_tensors(0, {"weight": ELEMENT_COUNT, "bias": 64})
        cluster.send_write(0, "PUT", f"{PATH}?strategy=dare_linear&density=0.5&mask=redraw", base)

        def push_tensors(seed, sizes, token=None):
            body = create_random_tensors(seed, sizes)
            return cluster.send_write(0, "POST", f"{PATH}/contributions?force=true", body, token)["contribution_id"]

        # Each version rereads the large deltas.
        ids = {push_tensors(seed, {"weight": ELEMENT_COUNT}) for seed in range(1, LARGE_DELTA_COUNT + 1)}
        cluster.wait_for_set(cluster.nodes, ids, "lab", 90)
        start_time = get_time()
        ids.add(push_tensors(100, {"bias": 64}))
        cluster.wait_for_set(cluster.nodes, ids, "lab")
        merge_time = get_time() - start_time
        token, other_token = cluster.create_token("sweep", "write"), cluster.create_token("other", "write")
        previous_id = push_tensors(1000, {"bias": 64}, token)
        other_id, push_time, delays, step_count, max_duration = None, INFINITY, {}, 0, 0
        end_time = get_time() + STREAM_SECONDS
        while get_time() < end_time and len(delays) < len(cluster.nodes):
            next_id = push_tensors(1001 + step_count, {"bias": 64}, token)
            start_time = get_time()
            if not is_control:
                cluster.retract_contribution(0, previous_id, "lab", token)
            max_duration = max(max_duration, get_time() - start_time)
            previous_id, step_count = next_id, step_count + 1
            if step_count == 3:
                other_id, push_time = push_tensors(101, {"bias": 64}, other_token), get_time()
            for node in cluster.nodes if other_id else []:
                if node not in delays and other_id in set(cluster.get_served_set(node, "lab")):
                    delays[node] = round(get_time() - push_time, 1)
            time.sleep(merge_time / 20)
        print(f"merge: {merge_time:.2f} s; {step_count} steps, the longest retraction {max_duration:.1f} s")
        print("seconds until served:", delays, "readiness:", list(map(cluster.get_readiness, cluster.nodes)))
        waited_time = get_time() - push_time
        return [
            f"node {node} does not serve the other team's push after {waited_time:.0f} s"
            for node in cluster.nodes
            if delays.get(node, INFINITY) > CONVERGENCE_TIMEOUT
        ]


run_case(find_violations)
