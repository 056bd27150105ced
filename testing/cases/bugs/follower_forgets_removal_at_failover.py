"""A follower whose node dies at the end of a download writes a retracted contribution back into its output.

Promise: patches.md: a contribution that a write has removed from the output while the follower ran returns only by
a later write.
Trigger: 6 nodes in 2 regions, and a follower with one URL in each. During a partition, region 0 retracts delta 1,
the last push. Node 0 sends the new version, and is killed while the follower verifies and syncs it. (A proxy kills
the node at the follower's next request.) Node 1 has that digest in its history, and lists delta 1 as live.
Expected: once the output has dropped delta 1, it never has it again.
With the bug: the output drops delta 1, and has it again within a second. --exec runs for both versions.
Control: node 0 is killed after the update.
"""

from client_support import *


def run_test(is_control):
    with Cluster(6) as cluster:
        start_cluster(cluster)
        for index in 3, 1:
            pushed = run_successfully(cluster, [0], "push", "sum", write_delta(cluster, index), "--wait", "fleet")
        is_armed, has_requested_model = threading.Event(), threading.Event()

        def inspect_request(data):
            if has_requested_model.is_set() and not data.startswith(b"GET /healthz"):
                cluster.kill_nodes([0])
                return False
            if is_armed.is_set() and b"/model" in data.split(b"\r\n", 1)[0]:
                has_requested_model.set()

        proxy, copies = TcpProxy(0, on_request=inspect_request), cluster.directory / "loaded"
        copies.mkdir()
        command = f'cp "$MERGEMESH_MODEL_PATH" {copies}/.next && mv {copies}/.next {copies}/$(date +%s%N)'
        output = cluster.directory / "served.safetensors"
        follower = start_command(
            cluster, [proxy.url, 1], "pull", "sum", "--follow", "--output", output, "--exec", command
        )

        def list_loaded():
            return [sorted(read_markers(path.read_bytes())) for path in sorted(copies.glob("[0-9]*"))]

        try:
            assert wait_until(lambda: list_loaded() == [[1, 3]]), "the first pull did not finish"
            cluster.isolate_nodes([0, 2, 4])
            if not is_control:
                is_armed.set()
            run_successfully(cluster, [2], "retract", "sum", pushed["contribution_id"])
            if is_control:
                assert wait_until(lambda: len(list_loaded()) == 2), "the output did not drop delta 1"
                cluster.kill_nodes([0])
            assert wait_until(lambda: 0 not in cluster.processes), "node 0 was not killed"
            wait_until(lambda: len(list_loaded()) > 2, 20)
            loaded = list_loaded()
            print(f"deltas of the versions that --exec loaded: {loaded}")
            return ["the retracted delta 1 returned to the output"] * ([3] in loaded and 1 in loaded[-1])
        finally:
            follower.kill()
            follower.communicate()


run_script(run_test)
