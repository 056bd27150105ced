"""The retry of a saved pin gets `forbidden` after a change of the policy.

Promise: an error that means "nothing changed" is given only if no attempt took effect.
Trigger: a team pins a digest over HTTP, an admin freezes the pool, and the team repeats the identical request.
Expected: 200 with `duplicate`, as for a push, an activation and a promotion.
With the bug: 403 `forbidden`, although the pin exists.
Control: the repeated request is a promotion.
"""

from write_semantics import *


def check_retry(cluster, is_control):
    cluster.push_checked("research", "A", "--wait", "fleet")
    digest = cluster.send_request(0, "GET", f"/v1/pools/{POOL}/version").body["set_digest"]
    method, path = "PUT", f"/v1/pools/{POOL}/pins/paper?version={digest}"
    if is_control:
        method, path = "POST", f"/v1/pools/{POOL}/channels/paper?version={digest}&request_id=1&head={'0' * 64}"
    cluster.send_write(0, method, path, token=cluster.get_token("research"))
    cluster.run_checked("admin", "pool", "policy", POOL, "--freeze")
    response = cluster.send_request(0, method, path, token=cluster.get_token("research"))
    print(f"retry: {response.status} {response.code}")
    return response.status != 200


run_case(check_retry, __doc__)
