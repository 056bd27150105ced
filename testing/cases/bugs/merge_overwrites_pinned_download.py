"""A merge overwrites the file of a pinned model while a client downloads it.

Promise: a download keeps its version while it runs, unless the disk is full.
Trigger: a client downloads the pin `release`, which is the served version. Meanwhile the version is pinned under a
second name (or, with --unpin, unpinned), and two deltas are pushed. There is no fault, and the settings are the
defaults.
Expected: the download completes, with the pinned model's hash.
With the bug: the node closes the connection before Content-Length, and logs "a stored file failed verification".
--control leaves out the second pin.
"""

import socket

from blake3 import blake3

from cluster import *

ELEMENT_COUNT = 12 << 20
POOL_PATH = "/v1/pools/chat"


def create_payload(seed):
    return encode_tensors({"weight": np.random.default_rng(seed).standard_normal(ELEMENT_COUNT, "f4")})


def push_and_wait(cluster, seed):
    contribution_id = cluster.send_write(0, "POST", f"{POOL_PATH}/contributions", create_payload(seed))[
        "contribution_id"
    ]
    response = cluster.send_request(0, "GET", f"{POOL_PATH}/wait?includes={contribution_id}&scope=fleet", timeout=30)
    assert response.status == 200 and response.body["complete"], response[:3]


def start_download(cluster, node, version):
    """Returns a response of which the client has read only the headers."""
    connection = http.client.HTTPConnection(f"127.0.2.{node + 1}", HTTP_PORT, timeout=30)
    connection.connect()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 256 << 10)
    connection.request(
        "GET", f"{POOL_PATH}/model?version={version}", headers={"Authorization": f"Bearer {cluster.token}"}
    )
    response = connection.getresponse()
    assert response.status == 200, response.status
    return response


def run_scenario(arguments):
    with Cluster(3) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(0, "PUT", f"{POOL_PATH}?strategy=average", create_payload(0))
        push_and_wait(cluster, 1)
        pin = cluster.send_write(0, "PUT", f"{POOL_PATH}/pins/release")
        is_live = lambda node: (
            [entry["state"] for entry in cluster.send_request(node, "GET", f"{POOL_PATH}/pins").body["pins"]]
            == ["live"]
        )
        assert wait_until(lambda: all(map(is_live, cluster.nodes))), "the pin is not live at every node"
        response = start_download(cluster, 1, "release")
        if arguments.unpin and not arguments.control:
            cluster.send_write(1, "DELETE", f"{POOL_PATH}/pins/release")
        elif not arguments.control:
            cluster.send_write(1, "PUT", f"{POOL_PATH}/pins/paper?version={pin['set_digest']}")
        time.sleep(12 if arguments.unpin else 1)
        for seed in (2, 3):
            push_and_wait(cluster, seed)
        try:
            body = response.read()
        except http.client.IncompleteRead as error:
            body = error.partial
        except ConnectionError:
            body = b""
        print(f"received {len(body)} of {response.headers['Content-Length']} bytes")
        log_lines = (cluster.directory / "node-1.log").read_text().splitlines()
        print(*(line for line in log_lines if "corrupt" in line), sep="\n")
        return int(blake3(body).hexdigest() != pin["model_hash"])


if __name__ == "__main__":
    arguments = parse_arguments(__doc__, 0, ["--control", "--unpin"])
    enter_network_namespace()
    try:
        violation_count = run_scenario(arguments)
    except AssertionError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
    exit_with_count(violation_count)
