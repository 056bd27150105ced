""" "Refused pushes ... evict no retained payload": a refused push destroys a channel's payloads on every node.

Trigger: the disks of 4 nodes are nearly full, and the current version of channel `production` has a replaced
payload. One push through one node is refused. `--cause` selects why: nan the last element of the delta is NaN (422
invalid_payload), the default retracted the bytes were retracted (409 retracted) disconnect the client closes the
connection after 1 MiB of the body
Expected: the refused push changes nothing, so `rollback production` succeeds.
With the bug: every node evicts the payload when the upload starts, and the rollback gives 410 version_gone.
`--control` omits the refused push.
"""

from storage_support import *

ELEMENT_COUNTS = {"weight": 2 * MIB}
CAUSE = sys.argv[sys.argv.index("--cause") + 1] if "--cause" in sys.argv else "nan"
PUSH_PATH = "/v1/pools/lab/contributions"


def send_partial_upload(cluster, body):
    connection = http.client.HTTPConnection("127.0.2.1", HTTP_PORT)
    connection.request(
        "POST", PUSH_PATH, body[:MIB], {"Authorization": f"Bearer {cluster.token}", "Content-Length": str(len(body))}
    )
    time.sleep(2)
    connection.close()


def check_eviction(is_control):
    with DiskCluster(4, node_flags=["--checkpoint-interval", "2"]) as cluster:
        for node in cluster.nodes:
            cluster.mount_disk(node, "tmpfs", 128)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(
            0, "PUT", "/v1/pools/lab?strategy=task_arithmetic", create_random_tensors(0, ELEMENT_COUNTS, 1)
        )
        body = create_random_tensors(3, ELEMENT_COUNTS)
        if CAUSE == "retracted":
            cluster.retract_contribution(0, cluster.send_write(0, "POST", PUSH_PATH, body)["contribution_id"], "lab")
        elif CAUSE == "nan":
            body = body[:-4] + struct.pack("<f", float("nan"))
        promoted = cluster.send_write(0, "POST", PUSH_PATH + "?slot=run", create_random_tensors(1, ELEMENT_COUNTS))
        cluster.wait_for_set(cluster.nodes, {promoted["contribution_id"]}, "lab")
        cluster.run_checked([0], "promote", "lab", "production")
        successor = cluster.send_write(0, "POST", PUSH_PATH + "?slot=run", create_random_tensors(2, ELEMENT_COUNTS))
        cluster.wait_for_set(cluster.nodes, {successor["contribution_id"]}, "lab")
        time.sleep(8)
        # A restart deletes the spare model files, whose space would let the delta fit without an eviction.
        cluster.kill_nodes(cluster.nodes)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        time.sleep(6)
        for node in cluster.nodes:
            cluster.fill_disk(node, 2 * MIB)
        assert cluster.list_holders(promoted["payload_hash"]) == cluster.nodes

        if CAUSE == "disconnect" and not is_control:
            send_partial_upload(cluster, body)
        elif not is_control:
            response = cluster.send_request(0, "POST", PUSH_PATH, body)
            print(f"push: status {response.status}, {response.body}")
            assert response.status >= 400, "the push must be refused"
        time.sleep(3)
        print(
            f"holders of the channel's payload: {cluster.list_holders(promoted['payload_hash'])}, expected {cluster.nodes}"
        )
        code, result = cluster.run_command([0], "rollback", "lab", "production")
        print(f"rollback lab production: {code or 'saved'} {result if code else ''}")
        return code is not None


run_check(check_eviction)
