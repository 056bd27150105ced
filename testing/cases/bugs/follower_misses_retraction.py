"""After a failover, `pull --follow` undoes the only retraction that has changed its output.

Promise: docs/reference/following.md: `latest` may go back on a node that lags, "but not past the last retraction that changed
the output". Unlike in follower_regains_retracted_contribution, there is one plain retraction, and the follower
records no id.
Trigger: 6 nodes in 2 regions, and a follower with one URL in each. During a partition, region 0 retracts delta 1,
the follower removes it from the output, and its node is killed. Two cases, each on a new cluster: `during_update`:
the retraction is published between the follower's request for the old manifest and its request for the model. A
proxy delays the latter, for less than the client's timeout. `restart`: the follower is restarted around the
retraction, so its first pull removes the delta.
Expected: the output never has delta 1 again.
With the bug: within seconds of the failover the output has delta 1.
Control: the retraction arrives while the follower waits for an event.
"""

from client_support import *


def run_follower(case):
    with Cluster(6) as cluster:
        start_cluster(cluster)
        retracted_id = run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 1), "--wait", "fleet")[
            "contribution_id"
        ]
        output_path = cluster.directory / "served.safetensors"
        should_delay, is_delayed, is_released = threading.Event(), threading.Event(), threading.Event()

        def delay_model_request(data):
            if should_delay.is_set() and b"/model" in data.split(b"\r\n", 1)[0]:
                is_delayed.set()
                is_released.wait(20)

        def read_output():
            return sorted(read_markers(output_path.read_bytes())) if output_path.exists() else None

        def wait_for_output(expected):
            assert wait_until(lambda: read_output() == expected, 30), (
                f"expected the output {expected}, got {read_output()}"
            )

        proxy = TcpProxy(0, delay_model_request)
        start_follower = lambda: start_command(
            cluster, [proxy.url, 1], "pull", "sum", "--follow", "--output", output_path
        )
        follower = start_follower()
        try:
            wait_for_output([1])
            cluster.isolate_nodes([0, 2, 4])
            if case == "restart":
                follower.terminate()
                follower.wait()
            elif case == "during_update":
                should_delay.set()
            run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 3), "--wait")
            if case == "during_update":
                assert is_delayed.wait(20), "the follower sent no request for the model"
            elif case == "idle":
                wait_for_output([1, 3])
            run_successfully(cluster, [0], "retract", "sum", retracted_id, "--wait")
            is_released.set()
            if case == "restart":
                follower = start_follower()
            wait_for_output([3])
            time.sleep(1)
            cluster.kill_nodes([0])
            has_reappeared = wait_until(lambda: 1 in read_output(), 20)
            print(f"{case}: the output is [3] before the failover, and {read_output()} after it")
            return [f"{case}: retracted delta 1 is in the output again"] if has_reappeared else []
        finally:
            follower.kill()
            follower.wait()
            cluster.block_pairs([])


run_script(
    lambda is_control: [
        text for case in (["idle"] if is_control else ["during_update", "restart"]) for text in run_follower(case)
    ]
)
