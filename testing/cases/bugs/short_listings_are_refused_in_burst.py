"""A burst of one-entry listings gets `overloaded`, since each holds its permit while it waits about 1.4 ms per request.

Promise: none is broken, since 128 concurrent listings is a documented limit. It is a loss of throughput.
Trigger: 400 clients of one team list a pool with one contribution at once.
Expected: all succeed, as before 52aadaaf.
With the bug: over half get 429.
Control: 100 clients.
"""

from operations import *


def check_case(is_control):
    with OperatedCluster(3) as cluster:
        start_cluster(cluster)
        cluster.push_delta(0, 1)
        connections = [http.client.HTTPConnection("127.0.2.1", HTTP_PORT) for _ in range(100 if is_control else 400)]
        for connection in connections:
            connection.connect()
        headers = {"Authorization": f"Bearer {cluster.token}"}
        for connection in connections:
            connection.request("GET", "/v1/pools/sum/contributions", headers=headers)
        refused_count = sum(connection.getresponse().status == 429 for connection in connections)
        return [f"{refused_count} of {len(connections)} listings were refused"] * (refused_count > 0)


run_case(check_case)
