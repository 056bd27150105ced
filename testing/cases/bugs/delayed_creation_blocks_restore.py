"""A delayed attempt of `pool create` creates a deleted pool again, and the later `pool restore` fails.

Trigger: a proxy in front of node 0 buffers the command's `PUT`, closes the client's connection, and forwards the
request later. The command succeeds at node 1. A team pushes, and an admin deletes the pool. The proxy then forwards
the request. The control discards it.
Expected: no node serves the pool after its deletion, and `pool restore` brings back its contribution.
With the bug: every node serves the name again, as an empty generation 1 with the base model, and `pool restore`
gives `conflict`.
"""

from write_semantics import *


def check_restore(cluster, is_control):
    buffered_requests = start_buffering_proxy(b"PUT")
    base_path = cluster.directory / "base.safetensors"
    base_path.write_bytes(encode_tensors(create_base()))
    process = cluster.run_client(
        [PROXY_NODE, 1], "pool", "create", "chat", "--base", base_path, "--strategy", "task_arithmetic"
    )
    assert process.returncode == 0 and buffered_requests, process.stderr
    cluster.push_checked("red", "A", "--wait", "fleet", pool="chat")
    cluster.run_checked("admin", "pool", "delete", "chat")
    if not is_control:
        print("the delayed attempt:", forward_request(buffered_requests[0]).split(b"\r\n")[0].decode())
    time.sleep(2)
    served = [cluster.get_served_names(node, "chat") for node in cluster.nodes]
    status, result = cluster.run_command("admin", "pool", "restore", "chat")
    print(f"served after the deletion {served}; restore: exit status {status} {result.get('error')}")
    return status != 0 or set(served) != {"pool_not_found"}


run_case(check_restore, __doc__)
