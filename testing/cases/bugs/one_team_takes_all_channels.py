"""Http-api.md, Limits: teams share each node, and a part of each limit is reserved for admins.

Trigger: a team with the `write` role creates 300 channels in a pool, as a job with one channel for each run does.
Expected: another team and an admin can each create a channel, as after 10 channels (--control).
With the bug: both get `conflict`, "the pool has 300 channels, which is the limit".
"""

from operations import *


def check_case(is_control):
    with OperatedCluster(3) as cluster:
        start_cluster(cluster)
        path, token = "/v1/pools/sum/channels/{}?version=latest", cluster.create_token("vision", "write")
        for index in range(10 if is_control else 300):
            cluster.send_request(0, "POST", path.format(f"run-{index}"), token=token)
        responses = {
            role: cluster.send_request(0, "POST", path.format(role), token=cluster.create_token("speech", role))
            for role in ("write", "admin")
        }
        return [f"role {role}: {response.body}" for role, response in responses.items() if response.code]


run_case(check_case)
