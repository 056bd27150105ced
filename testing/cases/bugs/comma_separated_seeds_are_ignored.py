"""A config file's seed with two comma-separated addresses is taken for one host name, and no message says so.

Promise: commands.md: the config file's keys are the flags, and `--seed` is "repeatable, or comma-separated". `/readyz`
gives the cause.
Trigger: `seed = "A,B"` is refused with "expected a sequence", so the operator adds brackets: `seed = ["A,B"]`.
Expected: the node joins, or its start, its log or `/readyz` names the seed.
With the bug: the node runs and does not join. Its log has no line about a seed, and `/readyz` says only that it has
not caught up with 2 other nodes.
Control: `seed = ["A", "B"]`.
"""

from client_support import *

JOIN_TIMEOUT, NEW_NODE = 40, 8


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        seeds = [f"127.0.1.{node + 1}:{PEER_PORT}" for node in (0, 1)]
        config_path, log_path = cluster.directory / "node.toml", cluster.directory / "new-node.log"
        config_path.write_text(
            f'data_dir = "new-node"\ncluster_key_file = "cluster.key"\nlisten = "127.0.1.{NEW_NODE + 1}:{PEER_PORT}"\n'
            f'http_listen = "127.0.2.{NEW_NODE + 1}:{HTTP_PORT}"\n'
            f"seed = {json.dumps(seeds if is_control else [','.join(seeds)])}\n"
        )
        with open(log_path, "wb") as log:
            process = subprocess.Popen([BINARY, "node", "--config", config_path], stderr=log)
        try:
            wait_until(lambda: process.poll() is not None or cluster.is_ready(NEW_NODE), JOIN_TIMEOUT, 0.5)
            response = cluster.send_request(NEW_NODE, "GET", "/readyz")
        finally:
            process.kill()
            process.wait()
        messages = log_path.read_text() + str(response.body)
        print(f"/readyz: status {response.status}, {response.body}")
        is_silent = response.status != 200 and seeds[0] not in messages
        return [f"the node has not joined after {JOIN_TIMEOUT} s, and no message names its seed"] * is_silent


run_script(run_test)
