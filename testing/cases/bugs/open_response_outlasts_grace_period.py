"""A response that is open at a retraction sends the retracted version for as long as its reader likes.

Promise: docs/reference/versions.md: a running download may continue for 60 s, and the node then closes its responses.
Trigger: a reader takes 100 kB/s of a model of 64 MB for 65 s after a retraction, and then the rest at once.
Expected: the body is truncated.
With the bug: the reader gets the whole model.
Control: the version is pinned, so the body must be whole.
"""

from client_support import *


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        base_path = cluster.directory / "base.safetensors"
        base_path.write_bytes(encode_tensors({**create_base(), "large": np.ones(16 << 20, "f4")}))
        run_successfully(cluster, [0], "pool", "create", "chat", "--base", base_path, "--strategy", "average")
        pushed = run_successfully(cluster, [0], "push", "chat", write_delta(cluster, 1), "--wait", "fleet")
        if is_control:
            run_successfully(cluster, [0], "pin", "chat", "paper")
        with cluster.open_request(0, "GET", "/v1/pools/chat/model") as download:
            run_successfully(cluster, [0], "retract", "chat", pushed["contribution_id"], "--wait")
            end_time = get_time() + 65
            while get_time() < end_time:
                download.read(10_000)
                time.sleep(0.1)
            try:
                is_whole = len(download.read()) > 0
            except (http.client.IncompleteRead, ConnectionError):
                is_whole = False
        return [] if is_whole == is_control else [f"the body is {'whole' if is_whole else 'truncated'}"]


run_script(run_test)
