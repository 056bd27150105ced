"""A Hub download by commit into a `local_dir` succeeds, and leaves the shards of two versions.

Promise: hub-protocol.md: "A load by commit gives one whole current version or an error, with any client and behind a
load balancer."
Trigger: the model is above --hub-file-limit, and `snapshot_download(local_dir=...)` has written a version with a
contribution that changes every tensor. nginx balances over 4 nodes. Node 3 is cut off from its peers, and the
contribution is retracted. The client downloads the new commit into a copy of the directory, up to 30 times.
Expected: each download fails, or the directory has only the commit's tensors.
With the bug: node 3 answers `HEAD` for a shard of the commit with 503 and without `RevisionNotFound`, so that
huggingface_hub 2.9 may retry. With a file in `local_dir`, that client instead logs a warning and keeps the file.
Control: no node is cut off.
"""

from serving_support import *

TENSOR_NAMES = [f"layer.{index}" for index in range(8)]
DOWNLOAD_PROGRAM = """
import sys, huggingface_hub
huggingface_hub.snapshot_download("mergemesh/layers", revision=sys.argv[1], local_dir=sys.argv[2])
"""


def run_test(is_control):
    from safetensors.numpy import load_file

    with Cluster(4, node_flags=["--hub-file-limit", "1"]) as cluster, contextlib.ExitStack() as stack:
        stack.callback(start_nginx(cluster).kill)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        base, delta = (encode_tensors({name: np.full(65536, value) for name in TENSOR_NAMES}) for value in (0, 1))
        cluster.send_write(0, "PUT", "/v1/pools/layers?strategy=task_arithmetic", base)
        delta_path = cluster.directory / "delta.safetensors"
        delta_path.write_bytes(delta)
        pushed = run_successfully(cluster, [0], "push", "layers", delta_path, "--wait", "fleet")

        def download_current_commit(output):
            """Returns the exit status, and the first element of each tensor in `output`."""
            commit = cluster.send_request(0, "GET", "/api/models/mergemesh/layers").body["sha"]
            variables = {"HF_ENDPOINT": PROXY_URL, "HF_TOKEN": cluster.token, "HF_HOME": str(cluster.directory / "hub")}
            command = [sys.executable, "-c", DOWNLOAD_PROGRAM, commit, output]
            status = subprocess.run(command, env=os.environ | variables, capture_output=True, timeout=40).returncode
            values = [int(it[0]) for path in sorted(output.glob("*.safetensors")) for it in load_file(path).values()]
            print(f"commit {commit:.16}: exit status {status}, first elements {values}")
            return status, values

        initial_output = cluster.directory / "initial"
        assert download_current_commit(initial_output) == (0, [1] * 8)
        if not is_control:
            cluster.isolate_nodes([3])
        run_successfully(cluster, [0], "push", "layers", write_other_delta(cluster), "--wait")
        run_successfully(cluster, [0], "retract", "layers", pushed["contribution_id"], "--wait")
        for index in range(30):
            output = shutil.copytree(initial_output, cluster.directory / f"served-{index}")
            status, values = download_current_commit(output)
            if status == 0 and set(values) == {0, 1}:
                return [f"the download has succeeded, and {sum(values)} of 8 shards have the retracted contribution"]
        return []


def write_other_delta(cluster):
    """Writes a delta that leaves each first element as it is, so that the new version is one that node 3 never had."""
    path = cluster.directory / "other.safetensors"
    path.write_bytes(encode_tensors({TENSOR_NAMES[0]: np.arange(65536)}))
    return path


run_script(run_test)
