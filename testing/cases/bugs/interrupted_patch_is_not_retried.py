"""`pull` fails at once if its node restarts during a patch, although it waits for one that restarts during a model.

Promise: cli.md: a command retries transient errors until `--retry-timeout`, and an interrupted download resumes.
patches.md: the client downloads the whole model if the patch fails for any reason.
Trigger: the output has the previous version. The only URL's node is killed while it sends the patch, and is back
after 2 s.
Expected: the pull succeeds within its retry timeout of 30 s.
With the bug: status 1 with `unreachable` as soon as the patch is cut off.
Control: the output is empty, so the node is killed while it sends the whole model.
"""

from client_support import *


def run_test(is_control):
    TENSOR_SIZES["bulk"] = 5_000_000
    with Cluster(3) as cluster:
        start_cluster(cluster)
        output = cluster.directory / "served.safetensors"
        if not is_control:
            run_successfully(cluster, [0], "pull", "sum", "--output", output)
        run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 2), "--wait", "fleet")
        # After the kill, connections must be refused, so the link is slowed instead of using a proxy.
        subprocess.run("tc qdisc add dev lo root tbf rate 40mbit burst 200kb latency 200ms".split(), check=True)
        start_time, process = get_time(), start_command(cluster, [0], "pull", "sum", "--output", output)
        assert wait_until(lambda: list(cluster.directory.glob(".*.partial")), 20, 0.01), "no download has begun"
        time.sleep(0.5)
        cluster.kill_nodes([0])
        subprocess.run("tc qdisc del dev lo root".split(), check=True)
        time.sleep(2)
        cluster.start_nodes([0])
        result = finish_command(process, start_time)
        print(describe_result(result))
        return ["the pull did not wait for its node"] * (result.status != 0)


run_script(run_test)
