"""A URL that leads to a cluster with another key ends a client's failover, although its other URLs work.

Promise: "A command tries the URLs in order" (cli.md), and `pull --follow` retries through outages of any length (patches.md).
Trigger: the second of a client's three URLs now belongs to another cluster. The first node stops, and later the third restarts.
Expected: `pull` and `pull --follow` continue at the third URL. A follower exits once every URL refuses its token.
With the bug: both exit with `unauthenticated`.
Control: no node listens at the second URL.
"""

import atexit

from operations import *

FOREIGN_NODE, NODES = 4, [0, 1, 2, 3]
URL_NODES = [0, FOREIGN_NODE, 1]


def check_case(is_control):
    with OperatedCluster(5, seed_nodes=[0, 1]) as cluster:
        start_cluster(cluster, NODES)
        key_path, other_key_path = cluster.key_path, cluster.directory / "other.key"
        subprocess.run([BINARY, "keygen", "--output", other_key_path], check=True, capture_output=True)
        cluster.key_path = other_key_path
        cluster.start_nodes([] if is_control else [FOREIGN_NODE])
        cluster.key_path = key_path
        output_path = cluster.directory / "followed.safetensors"
        urls = ",".join(f"http://127.0.2.{node + 1}:{HTTP_PORT}" for node in URL_NODES)
        command = [BINARY, "pull", "sum", "--follow", "--output", output_path, "--url", urls, "--retry-timeout=2s"]
        environment = os.environ | {"MERGEMESH_TOKEN": cluster.token}
        follower = subprocess.Popen(command, env=environment)
        atexit.register(follower.kill)

        def wait_for_output(markers):
            is_current = lambda: output_path.exists() and read_markers(output_path.read_bytes()) == {*markers}
            wait_until(lambda: follower.poll() is not None or is_current())
            return is_current()

        cluster.push_delta(2, 1)
        assert wait_for_output([1])
        cluster.kill_nodes([0])
        cluster.push_delta(2, 2)
        code, _ = cluster.run_command(URL_NODES, "pull", "sum", "--output", cluster.directory / "model.safetensors")
        violations = [f"a pull gives {code}"] * (code is not None)
        if not wait_for_output([1, 2]):
            return [*violations, f"the follower has the status {follower.poll()} after its node has stopped"]
        cluster.kill_nodes([1])
        time.sleep(5)
        cluster.start_nodes([1])
        cluster.wait_until_ready([1])
        cluster.push_delta(2, 3)
        if not wait_for_output([1, 2, 3]):
            return [*violations, f"the follower has the status {follower.poll()} after an outage of both nodes"]
        cluster.kill_nodes([1, FOREIGN_NODE])
        cluster.key_path = other_key_path
        # A node refuses a directory that was last used with another key.
        for node in URL_NODES:
            cluster.wipe_node(node)
        cluster.start_nodes(URL_NODES)
        return violations + ["the follower continues with a token of no URL"] * (not wait_until(follower.poll, 20))


run_case(check_case)
