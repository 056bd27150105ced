"""A follower retries through outages of any length, and exits only if the pool is deleted, the token is refused or the
output cannot be written (docs/reference/following.md).

Trigger: after a power loss, a follower restarts while its node accepts connections but waits for its peers for longer than
--retry-timeout. The control restarts the follower before the outage.
Expected: it continues once the fleet is back. With the bug: status 1 with catching_up.
"""

from client_support import *


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        output = cluster.directory / "served"
        arguments = "pull", "sum", "--output", output, "--follow", "--retry-timeout", "3s"
        run_command(cluster, [0], *arguments, timeout=2)
        assert (output / "model.safetensors").exists()
        follower = start_command(cluster, cluster.nodes, *arguments) if is_control else None
        time.sleep(1)
        cluster.kill_nodes(cluster.nodes)
        cluster.start_nodes([0])
        assert wait_until(lambda: cluster.send_request(0, "GET", "/healthz").status == 200)
        follower = follower or start_command(cluster, cluster.nodes, *arguments)
        time.sleep(10)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.push_delta(0, 1)
        is_updated = wait_until(lambda: read_markers((output / "model.safetensors").read_bytes()) == {1}, 10)
        follower.terminate()
        result = finish_command(follower)
        return [] if is_updated else [f"the follower ended with {describe_result(result)}"]


run_script(run_test)
