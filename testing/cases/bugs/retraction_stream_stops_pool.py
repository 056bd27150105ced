"""A script that retracts many contributions one by one makes every node answer 503.

Promise: the brief ("Until then it serves its last complete version").
Trigger: 4 nodes that share their merges get one retraction after another for 12 s, faster than they merge.
Expected: each read gives a version, every node stays ready, and no merge fails.
With the bug: the nodes answer `catching_up` after about 3 s.
Control: the script waits until every node serves each retraction.
"""

import itertools
from concurrent.futures import ThreadPoolExecutor

from leads_support import *

PUSH_COUNT, STREAM_SECONDS, BASE_ELEMENT_COUNT = 400, 12, 4 * MIB
PATH = "/v1/pools/lab"


def find_violations(is_control):
    os.environ["MERGEMESH_FORCE_SHARING"] = "true"
    with FaultCluster(4) as cluster, ThreadPoolExecutor() as executor:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        base = create_random_tensors(0, {"weight": BASE_ELEMENT_COUNT, "bias": 64})
        cluster.send_write(0, "PUT", f"{PATH}?strategy=dare_linear&density=0.5&mask=redraw", base)
        push_body = lambda body: cluster.send_write(0, "POST", f"{PATH}/contributions?force=true", body)[
            "contribution_id"
        ]
        # Each version rereads the large deltas.
        kept_ids = {push_body(create_random_tensors(seed, {"weight": BASE_ELEMENT_COUNT})) for seed in range(1, 9)}
        ids = list(executor.map(lambda seed: push_body(create_random_tensors(seed, {"bias": 64})), range(PUSH_COUNT)))
        cluster.wait_for_set(cluster.nodes, kept_ids | set(ids), "lab")

        def retract_contributions():
            end_time = get_time() + STREAM_SECONDS
            while ids and get_time() < end_time:
                cluster.retract_contribution(0, ids.pop(), "lab")
                if is_control:
                    cluster.wait_for_set(cluster.nodes, kept_ids | set(ids), "lab")
                time.sleep(0.02)

        stream, violations = executor.submit(retract_contributions), set()
        while not stream.done():
            for node, path in itertools.product(cluster.nodes, [f"{PATH}/version", "/readyz"]):
                if (response := cluster.send_request(node, "GET", path)).status != 200:
                    violations.add(f"node {node} answers {path} with {response.code}")
            time.sleep(0.05)
        stream.result()
        cluster.wait_for_set(cluster.nodes, kept_ids | set(ids), "lab")
        print(f"{PUSH_COUNT - len(ids)} retractions")
        for node in cluster.nodes:
            if lines := [line for line in cluster.read_log(node).splitlines() if "merge failed" in line]:
                violations.add(f"node {node} has logged {len(lines)} failed merges, the first: {lines[0]}")
        return sorted(violations)


run_case(find_violations)
