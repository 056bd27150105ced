"""A node that becomes silent during a response's body holds `pull` and `pull --follow` for 30 s.

Promise: docs/reference/cli.md: a command "leaves a silent node after about 1 s if another answers".
Trigger: the first URL's node is paused with SIGSTOP while it sends the model, or while a follower's event stream is
open. The control pauses it before the commands start.
Expected: both continue at the second URL within a few seconds.
With the bug: both take 30 s. Meanwhile the follower's output keeps a contribution whose retraction is acknowledged.
"""

from client_support import *

MAX_DURATION = 10


def run_test(is_control):
    with Cluster(4) as cluster:
        start_cluster(cluster)
        base_path, served_path = cluster.directory / "base.safetensors", cluster.directory / "served.safetensors"
        base_path.write_bytes(encode_tensors({"weight": np.ones(16 << 20, "f4")}))
        run_successfully(cluster, [1], "pool", "create", "large", "--base", base_path, "--strategy", "average")
        assert wait_until(lambda: cluster.send_request(0, "GET", "/v1/pools/large/version").status == 200)
        contribution_id = run_successfully(cluster, [1], "push", "sum", write_delta(cluster, 1), "--wait", "fleet")[
            "contribution_id"
        ]
        is_paused = threading.Event()

        def pause_node():
            cluster.signal_nodes([0], signal.SIGSTOP)
            is_paused.set()

        def pause_during_model(request_line, _):
            if b"/model" in request_line and not is_paused.is_set():
                pause_node()

        if is_control:
            pause_node()
        follower = start_command(cluster, [0, 1], "pull", "sum", "--output", served_path, "--follow")
        try:
            assert follower.stdout.readline()
            time.sleep(0.5)
            start_time = get_time()
            pull = start_command(
                cluster,
                [TcpProxy(0, on_response=pause_during_model).url, 1],
                "pull",
                "large",
                "--output",
                cluster.directory / "large.safetensors",
            )
            assert is_paused.wait(10)
            run_successfully(cluster, [1], "retract", "sum", contribution_id, "--wait")
            durations, retraction_time = {}, get_time()
            while len(durations) < 2 and get_time() < start_time + 60:
                if pull.poll() is not None:
                    durations.setdefault("pull", get_time() - start_time)
                if not read_markers(served_path.read_bytes()):
                    durations.setdefault("pull --follow", get_time() - retraction_time)
                time.sleep(0.1)
            assert finish_command(pull, timeout=1).status == 0 and len(durations) == 2
        finally:
            follower.kill()
        print({command: round(duration, 1) for command, duration in durations.items()})
        return [
            f"{command} stayed with the silent node for {duration:.0f} s"
            for command, duration in durations.items()
            if duration > MAX_DURATION
        ]


run_script(run_test)
