"""One team's `deactivate` creates a record above MAX_RECORD_SIZE, which breaks the links between the nodes.

Trigger: with a write token, a team has one contribution in 2,100 of its slots, replaces it, and runs `deactivate`
on it. The command retries at each URL, as documented. The control uses 2,000 slots, for which the record has less
than 64 KiB.
Expected: the deactivation succeeds or is refused, and another team's writes are unaffected.
With the bug: each node that received an attempt stores a record that no peer decodes. With all nodes running and
connected, some of another team's pushes are refused, and 60 s after the last write every node serves another set
digest. A restart of all nodes ends that.
"""

from concurrent.futures import ThreadPoolExecutor

from write_semantics import *

GROUP_SIZE, OBSERVATION_TIME = 100, 20


def check_fleet(cluster, is_control):
    def push_delta(name, query):
        path = f"/v1/pools/{POOL}/contributions?{query}"
        response = cluster.send_request(0, "POST", path, cluster.get_delta_bytes(name), cluster.get_token("red"))
        if response.status in (403, 409, 413, 422):
            print(f"refused: {response.body}")
            sys.exit(0)
        return response.body["contribution_id"]

    group_count = 20 if is_control else 21
    group_ids = [
        [push_delta(1000 + group, f"slot=run-{group}-{index}") for index in range(GROUP_SIZE)][0]
        for group in range(group_count)
    ]
    shared_id = [push_delta("A", f"replaces={group_id}") for group_id in group_ids][0]
    push_delta("B", f"replaces={shared_id}")
    cluster.wait_for_markers(cluster.nodes, [3])
    process = cluster.run_client(cluster.nodes, "deactivate", POOL, shared_id, token=cluster.get_token("red"))
    print(f"deactivate: exit status {process.returncode} {process.stderr.strip()[-160:]}")

    token, deadline = cluster.get_token("blue"), get_time() + (10 if is_control else OBSERVATION_TIME)

    def send_pushes(node):
        results = []
        while get_time() < deadline:
            start_time, body = get_time(), cluster.get_delta_bytes(10 + len(results) * len(cluster.nodes) + node)
            response = cluster.send_request(node, "POST", f"/v1/pools/{POOL}/contributions", body, token, timeout=40)
            results.append((response.code or "acknowledged", get_time() - start_time))
            time.sleep(0.5)
        return results

    with ThreadPoolExecutor(len(cluster.nodes)) as executor:
        results = sum(executor.map(send_pushes, cluster.nodes), [])
    codes = collections.Counter(code for code, _ in results)
    print(f"another team's pushes: {dict(codes)}, longest {max(duration for _, duration in results):.1f} s")

    def list_values(path, field):
        responses = [cluster.send_request(node, "GET", path) for node in cluster.nodes]
        return [str(response.code or response.body[field])[:12] for response in responses]

    is_converged = wait_until(lambda: len(set(list_values("/v1/status", "record_root"))) == 1, CONVERGENCE_TIMEOUT, 0.5)
    print(
        f"record roots: {list_values('/v1/status', 'record_root')}, set digests: {list_values(f'/v1/pools/{POOL}/version', 'set_digest')}"
    )
    return not is_converged or set(codes) != {"acknowledged"}


run_case(check_fleet, __doc__, node_count=5)
