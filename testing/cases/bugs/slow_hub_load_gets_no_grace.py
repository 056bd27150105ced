"""A Hub load that has run for over 60 s gets no grace period after a retraction.

Promise: docs/reference/hub-protocol.md: "After a retraction, a node serves the affected version's file for 60 s more, so that
a load in progress ends."
Trigger: the weights have been downloading at 400 kB/s for 65 s when a contribution is retracted. The client then
sends its next request for that commit, as it does for the next shard or module, or to resume. The control retracts
after 5 s.
Expected: 206, since the retraction is 1 s old.
With the bug: 410 `version_gone`.
"""

from client_support import *


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        base_path = cluster.directory / "base.safetensors"
        base_path.write_bytes(encode_tensors({**create_base(), "large": np.ones(16 << 20, "f4")}))
        run_successfully(cluster, [0], "pool", "create", "chat", "--base", base_path, "--strategy", "average")
        contribution_id = run_successfully(cluster, [0], "push", "chat", write_delta(cluster, 1), "--wait", "fleet")[
            "contribution_id"
        ]
        path = cluster.send_request(0, "HEAD", "/mergemesh/chat/resolve/main/model.safetensors").headers["Location"]
        with cluster.open_request(0, "GET", path) as download:
            end_time = get_time() + (5 if is_control else 65)
            while get_time() < end_time:
                assert download.read(40_000)
                time.sleep(0.1)
            run_successfully(cluster, [0], "retract", "chat", contribution_id, "--wait")
            time.sleep(1)
            connection = http.client.HTTPConnection("127.0.2.1", HTTP_PORT, timeout=15)
            connection.request(
                "GET", path, headers={"Authorization": f"Bearer {cluster.token}", "Range": "bytes=1000-1999"}
            )
            status = connection.getresponse().status
        print("1 s after the retraction, the next request of the load gets", status)
        return ["a load in progress was refused 1 s after the retraction"] if status == 410 else []


run_script(run_test)
