"""Http-api.md ("The command line and Python always" name the state): a delayed `unpin` removes a later pin.

Trigger: an admin repeats `unpin` for a name that is already unpinned, as after an unknown outcome. A proxy buffers
that `DELETE`. A team pins the name to a new version, one of whose contributions is then retracted, and the proxy
forwards the request. The control discards it.
Expected: the new pin stays, and serves its bytes.
With the bug: the new pin is removed, and its version gives `version_gone`.
"""

from write_semantics import *


def check_pin(cluster, is_control):
    buffered_requests = start_buffering_proxy(b"DELETE")
    cluster.push_checked("red", "A", "--wait", "fleet")
    cluster.run_checked("red", "pin", POOL, "paper")
    cluster.run_checked("admin", "unpin", POOL, "paper")
    process = cluster.run_client([PROXY_NODE, 1], "unpin", POOL, "paper")
    print(
        f"the repeated unpin: exit status {process.returncode}, buffered {[request.split()[1][-16:] for request in buffered_requests]}"
    )
    cluster.push_checked("red", "B", "--wait", "fleet")
    set_digest = cluster.run_checked("red", "pin", POOL, "paper")["set_digest"]
    cluster.run_checked("red", "retract", POOL, cluster.ids["B"], "--wait", "fleet")
    for request in buffered_requests[: 0 if is_control else 1]:
        print("the delayed attempt:", forward_request(request).split(b"\r\n")[0].decode())
    responses = [
        cluster.send_request(0, "GET", f"/v1/pools/{POOL}/model?version={version}") for version in ("paper", set_digest)
    ]
    print("by name and by digest:", [response.code or response.status for response in responses])
    return any(response.status != 200 for response in responses)


run_case(check_pin, __doc__)
