"""Writes exit with status 0 without their effect, or with another one, if the first URL is a node that is cut off.

Promises: status 0 is success; failover; unique id prefixes; unpins and deletions.
Trigger: node 0 is cut off from its peers, and is the first of the URLs of every command. Each command reads its
target from node 0, whose write is `refused`, and then writes that stale target through node 1.
Expected: each command has its effect, or fails.
Observed, each with status 0: - `unpin bench`, after the name was moved to another version, leaves the pin. - `pool
delete`, after the pool was deleted and created again, leaves the pool served. - `pin`, and the `promote` that
creates a channel, select a version without the preceding `push --wait`. - `retract PREFIX` of a new contribution
retracts an older one with the same 4 digits, instead of reporting the ambiguity.
"""

from client_support import *
from encoded_inputs import blake3, compute_contribution_id


def find_colliding_indexes():
    """Returns two delta indexes whose contribution ids share their first 4 digits."""
    indexes = {}
    for index in range(30, MARKER_TENSOR_SIZE * MARKER_TENSOR_COUNT, 3):
        prefix = compute_contribution_id(blake3(encode_tensors(create_delta(index))).hexdigest())[:4]
        if indexes.setdefault(prefix, index) != index:
            return indexes[prefix], index


def run_test(is_control):
    with Cluster(5) as cluster:
        start_cluster(cluster)
        urls, violations, (old_index, new_index) = [0, 1, 2], [], find_colliding_indexes()
        base_path = cluster.directory / "base.safetensors"
        base_path.write_bytes(encode_tensors(create_base()))
        create_arguments = ["pool", "create", "scratch", "--base", base_path, "--strategy", "average"]
        run_successfully(cluster, urls, *create_arguments)
        empty_digest = cluster.send_request(0, "GET", "/v1/pools/sum/version").body["set_digest"]
        old_id = run_successfully(cluster, urls, "push", "sum", write_delta(cluster, old_index), "--wait", "fleet")[
            "contribution_id"
        ]
        run_successfully(cluster, urls, "pin", "sum", "bench")
        if not is_control:
            cluster.isolate_nodes([0])

        run_successfully(cluster, urls, "unpin", "sum", "bench")
        run_successfully(cluster, urls, "pin", "sum", "bench", "--version", empty_digest)
        result = run_command(cluster, urls, "unpin", "sum", "bench")
        pins = [pin for pin in run_successfully(cluster, [1], "pins", "sum")["pins"] if pin["state"] != "unpinned"]
        print(f"unpin: {describe_result(result)}; remaining pins: {[pin['name'] for pin in pins]}")
        if result.status == 0 and pins:
            violations.append("unpin exited with status 0, and the name is still pinned")

        run_successfully(cluster, urls, "pool", "delete", "scratch")
        run_successfully(cluster, urls, *create_arguments)
        result = run_command(cluster, urls, "pool", "delete", "scratch")
        time.sleep(1)
        response = cluster.send_request(1, "GET", "/v1/pools/scratch/model")
        print(f"pool delete: {describe_result(result)}; GET /model at node 1 gives {response.status}")
        if result.status == 0 and response.status == 200:
            violations.append("pool delete exited with status 0, and the pool is still served")

        new_id = run_successfully(cluster, urls, "push", "sum", write_delta(cluster, new_index), "--wait")[
            "contribution_id"
        ]
        for command in ("pin", "promote"):
            result = run_command(cluster, urls, command, "sum", f"{command}-after-push")
            print(f"{command}: {describe_result(result)}")
            response = cluster.send_request(1, "GET", f"/v1/pools/sum/model?version={command}-after-push")
            if result.status == 0 and new_index not in read_markers(response.body):
                violations.append(f"{command} after push --wait exited with status 0, and its version lacks the push")

        assert old_id[:4] == new_id[:4]
        result = run_command(cluster, urls, "retract", "sum", new_id[:4])
        print("retract:", describe_result(result))
        if result.status == 0 and result.value["contribution_id"] == old_id:
            violations.append(
                f"retract {new_id[:4]}, a prefix of {new_id[:12]} and of {old_id[:12]}, retracted the latter"
            )
        return violations


run_script(run_test)
