"""A node without a quorum answers the retry of a write that it has saved with `refused`, "nothing was changed".

Promise: an error that means "nothing changed" is given only if no attempt took effect. A node that has an earlier
attempt's records answers `outcome_unknown` if it cannot confirm their copies (http-api.md).
Trigger: node 0 saves a promotion, a rollback to a pin, a push with `parent` and a push that reaches `max-live`,
each with its documented guard. It is then isolated, and receives each request again.
Expected: `outcome_unknown`, or a success.
With the bug: 503 `refused` for all four, from checks that precede the write's plan.
Control: only a push without `parent` and without a policy is repeated.
"""

from write_semantics import *

POOL_PATH = f"/v1/pools/{POOL}"


def check_retries(cluster, is_control):
    token, requests = cluster.get_token("research"), {}

    def save_write(description, path, body=None, token=None):
        cluster.send_write(0, "POST", POOL_PATH + path, body, token)
        requests[description] = (POOL_PATH + path, body, token)

    def save_push(description, name, query, token):
        head = cluster.send_request(0, "GET", f"{POOL_PATH}/head?slot={name}", token=token).body["head"]
        save_write(description, f"/contributions?slot={name}&head={head}{query}", cluster.get_delta_bytes(name), token)

    save_push("push", "A", "", token)
    assert wait_until(lambda: all(cluster.get_served_names(node) == "A" for node in cluster.nodes))
    if not is_control:
        digest = cluster.send_request(0, "GET", f"{POOL_PATH}/version").body["set_digest"]
        cluster.run_checked("admin", "pin", POOL, "paper")
        save_write("promotion", f"/channels/production?version={digest}&request_id=1&head={'0' * 64}")
        save_push("push with parent", "B", f"&parent={digest}", token)
        save_write("rollback to a pin", "/rollback?version=paper&request_id=1")
        cluster.run_checked("admin", "pool", "policy", POOL, "--max-live", 2)
        other_token = cluster.get_token("other")
        cluster.send_write(0, "POST", f"{POOL_PATH}/contributions", cluster.get_delta_bytes("C"), other_token)
        save_write("push that reaches max-live", "/contributions", cluster.get_delta_bytes("D"), other_token)
    cluster.isolate_nodes([0])
    has_failed = False
    for description, request in requests.items():
        response = cluster.send_request(0, "POST", *request, timeout=40)
        assert response.status, f"the retry of the {description} got no response: {response.code}"
        print(f"retry of the {description}: {response.status} {response.code}")
        has_failed |= response.code not in (None, "outcome_unknown")
    return has_failed


run_case(check_retries, __doc__)
