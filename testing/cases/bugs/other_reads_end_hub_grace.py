"""Reads of other pools end the 60 s in which a Hub load may complete after a retraction.

Promise: docs/reference/versions.md: a token's running download may continue for 60 s after a retraction. A download starts
with its first response that has weights.
Trigger: a Hub client resolves `main` of one pool to a commit, and receives 1,000 bytes of its weights file. That
response has ended when `latest` of 8 other pools is read from that node, and a contribution of the first pool is
retracted. There is no fault, and the models have 330 kB.
Expected: 200 for the commit's weights, and 206 for a resumed download, since the load is under 5 s old.
With the bug: 410 `version_gone` for both.
Control: the other pools are not read.
"""

from client_support import *


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        other_pools = [f"other-{index}" for index in range(8)]
        for pool in other_pools:
            cluster.send_write(0, "PUT", f"/v1/pools/{pool}?strategy=average", encode_tensors(create_base()))
        contribution_id = run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 1), "--wait", "fleet")[
            "contribution_id"
        ]
        start_time = get_time()
        path = cluster.send_request(0, "HEAD", "/mergemesh/sum/resolve/main/model.safetensors").headers["Location"]
        headers = cluster.send_request(0, "HEAD", path).headers
        connection = http.client.HTTPConnection("127.0.2.1", HTTP_PORT, timeout=15)
        connection.request("GET", path, None, {"Authorization": f"Bearer {cluster.token}", "Range": "bytes=0-999"})
        response = connection.getresponse()
        assert (response.status, len(response.read())) == (206, 1000)
        connection.close()
        for pool in [] if is_control else other_pools:
            assert cluster.send_request(0, "GET", f"/v1/pools/{pool}/model").status == 200
        run_successfully(cluster, [0], "retract", "sum", contribution_id, "--wait")
        hub_status = cluster.send_request(0, "GET", path).status
        connection = http.client.HTTPConnection("127.0.2.1", HTTP_PORT, timeout=15)
        connection.request(
            "GET",
            f"/v1/pools/sum/model?version={headers['X-Set-Digest']}",
            None,
            {"Authorization": f"Bearer {cluster.token}", "Range": "bytes=1000-", "If-Range": headers["ETag"]},
        )
        resumed_status, duration = connection.getresponse().status, get_time() - start_time
        assert duration < 50, f"the load took {duration:.0f} s"
        print(f"after {duration:.1f} s: Hub status {hub_status}, resumed status {resumed_status}")
        return [] if (hub_status, resumed_status) == (200, 206) else ["the load in progress cannot complete"]


run_script(run_test)
