"""A Hub download by commit into a `local_dir` succeeds, and leaves an earlier version with a retracted contribution.

Promise: hub-protocol.md: "A load by commit gives one whole current version or an error, with any client and behind a
load balancer."
Trigger: `snapshot_download(local_dir=...)`, as `hf download --local-dir` calls it, has written a version with delta 1.
Node 3 is cut off from its peers, and delta 1 is retracted. The client resolves the new commit at node 0, and
downloads that commit from node 3, as behind a load balancer. Node 3 answers every request.
With `CAUSE=token`, there is no fault: the client has a token that was revoked, and uses node 0.
Expected: the download fails, or the directory has the commit's version.
With the bug: `convert_hub_errors` leaves an error of `/tree/COMMIT` without `RevisionNotFound`. huggingface_hub 2.9
takes any other error for an outage, logs a warning, and returns the directory as it is. `hf download` exits with 0.
Control: the download uses node 0 and a valid token.
"""

from serving_support import *

DOWNLOAD_PROGRAM = """
import sys, huggingface_hub
print(huggingface_hub.snapshot_download("mergemesh/sum", revision=sys.argv[1], local_dir=sys.argv[2]))
"""


def run_test(is_control):
    with Cluster(4) as cluster:
        create_directory_pool(cluster)
        output, token = cluster.directory / "served", cluster.create_token("readers", "read")

        def download_current_commit(node):
            commit = cluster.send_request(0, "GET", "/api/models/mergemesh/sum").body["sha"]
            variables = {"HF_ENDPOINT": get_url(node), "HF_TOKEN": token, "HF_HOME": str(cluster.directory / "hub")}
            variables |= {"HF_HUB_DISABLE_PROGRESS_BARS": "1", "HF_HUB_DISABLE_TELEMETRY": "1"}
            command = [sys.executable, "-c", DOWNLOAD_PROGRAM, commit, output]
            process = subprocess.run(command, env=os.environ | variables, capture_output=True, text=True, timeout=150)
            model = (output / "model.safetensors").read_bytes()
            markers = sorted(read_markers(model))
            print(f"commit {commit:.16} from node {node}: exit status {process.returncode}, ", end="")
            print(f"the directory has {read_header_digest(model):.16} with deltas {markers}", process.stderr[-500:])
            return process.returncode, markers

        pushed = run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 1), "--wait", "fleet")
        assert download_current_commit(0) == (0, [1])
        node = 0
        if not is_control and os.environ.get("CAUSE") == "token":
            run_successfully(cluster, [0], "token", "revoke", token)
        elif not is_control:
            node = 3
            cluster.isolate_nodes([node])
        run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 2), "--wait")
        run_successfully(cluster, [0], "retract", "sum", pushed["contribution_id"], "--wait")
        status, markers = download_current_commit(node)
        return [f"the download has succeeded, and left deltas {markers} instead of [2]"] * (
            status == 0 and markers != [2]
        )


run_script(run_test)
