"""`pull --follow` exits if an outage begins during its first download.

Promise: docs/reference/following.md: the follower "retries through outages of any length", and exits with an error only if the
pool is deleted, the token is refused or the output cannot be written.
Trigger: the follower's node dies while it sends the first model, and is back after 40 s. The control kills it after
the first pull.
Expected: the follower continues when the node is back.
With the bug: status 1 with `unreachable` after `--retry-timeout`.
"""

from client_support import *


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        output_path, is_killed = cluster.directory / "served.safetensors", threading.Event()

        def kill_during_model(request_line, _):
            if not is_control and b"/model" in request_line and not is_killed.is_set():
                cluster.kill_nodes([0])
                is_killed.set()
                return False

        follower = start_command(
            cluster,
            [TcpProxy(0, on_response=kill_during_model).url],
            "pull",
            "sum",
            "--output",
            output_path,
            "--follow",
        )
        try:
            assert follower.stdout.readline() if is_control else is_killed.wait(10)
            cluster.kill_nodes([0])
            time.sleep(40)
            cluster.start_nodes([0])
            cluster.wait_until_ready([0])
            cluster.push_delta(0, 1)
            if wait_until(lambda: output_path.exists() and read_markers(output_path.read_bytes()) == {1}, 10):
                return []
            return [f"the follower did not update its output: {describe_result(finish_command(follower, timeout=1))}"]
        finally:
            follower.kill()


run_script(run_test)
