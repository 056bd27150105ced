"""On a node with under 440 MiB, a team's event streams take its whole share of requests, so no follower can download.

Promise: http-api.md gives one team 128 downloads beside its event streams. following.md: a follower serves each version.
Trigger: 3 nodes have `--memory-limit 256`. One team opens STREAM_COUNT event streams at node 0, and keeps them, as
its followers do. A retraction follows, and the team pulls the model. There is no fault.
Expected: surplus streams may get `overloaded`, but the team can download the version that its streams announce.
With the bug: every read of that team gets `overloaded` for as long as the streams are open.
Control: `--memory-limit 512`.
"""

import resource
import socket

from operations import *

STREAM_COUNT = int(os.environ.get("STREAM_COUNT", 600))
LIMIT_MIB = os.environ.get("LIMIT_MIB", "256")


def open_stream(token):
    connection = socket.create_connection(("127.0.2.1", HTTP_PORT), 20)
    request = f"GET /v1/pools/sum/events HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n\r\n"
    connection.sendall(request.encode())
    status = connection.recv(4096)[9:12].decode()
    if status != "200":
        connection.close()
    return connection, status


def check_download(is_control):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(3, node_flags=["--memory-limit", "512" if is_control else LIMIT_MIB]) as cluster:
        start_cluster(cluster)
        contribution_id = cluster.push_delta(1, 1)["contribution_id"]
        token = cluster.create_token("serving", "read")
        streams = [open_stream(token) for _ in range(STREAM_COUNT)]
        print("streams:", dict(collections.Counter(status for _, status in streams)))
        cluster.retract_contribution(1, contribution_id)
        cluster.wait_for_markers([0], [])
        responses = []
        for _ in range(10):
            responses.append(cluster.send_request(0, "GET", "/v1/pools/sum/model", token=token))
            if responses[-1].status == 200:
                return []
            time.sleep(1)
        return [f"{len(responses)} of {len(responses)} downloads failed: {responses[-1].body}"]


run_case(check_download)
