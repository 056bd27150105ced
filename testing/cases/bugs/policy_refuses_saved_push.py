"""Under `--max-live`, the HTTP retry of a saved push gives `forbidden` instead of 200.

Trigger: the policy is `--max-live 1`, and a team sends the same push twice, as after a lost response. The control
has `--max-live 2`.
Expected: 200 with `duplicate`, since the team would still have 1 live contribution.
With the bug: 403, "would have 2 live contributions". That error is final, so the client takes a live contribution
for refused.
"""

from write_semantics import *


def check_retry(cluster, is_control):
    cluster.run_checked("admin", "pool", "policy", POOL, "--max-live", 2 if is_control else 1)
    path, token = f"/v1/pools/{POOL}/contributions", cluster.get_token("red")
    first, retry = (cluster.send_request(0, "POST", path, cluster.get_delta_bytes("A"), token) for _ in range(2))
    assert first.status == 201, first
    print(f"retry: {retry.status} {retry.body.get('error')}")
    return retry.status != 200


run_case(check_retry, __doc__)
