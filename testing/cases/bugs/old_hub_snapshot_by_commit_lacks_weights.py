"""`snapshot_download` by commit succeeds without the weights in huggingface_hub 0.26, 0.36 and 1.3.

HUB_CLIENT_PYTHON must have one of those releases.
Promise: hub-protocol.md: "A load by commit gives one whole current version or an error, with any client".
Trigger: the cache has the commit's config.json, and the node has restarted and is still catching up.
Expected: an error, as for a name.
With the bug: `classify_request` gives `/api/models/mergemesh/POOL/revision/COMMIT` no `RevisionNotFound`, so the client
returns the incomplete snapshot.
Control: the download is from a ready node.
"""

from serving_support import *

DOWNLOAD_PROGRAM = """
import os, sys, huggingface_hub
huggingface_hub.hf_hub_download("mergemesh/sum", "config.json", revision=sys.argv[1], endpoint=sys.argv[2])
print("has config", flush=True)
print(os.listdir(huggingface_hub.snapshot_download("mergemesh/sum", revision=sys.argv[1], endpoint=sys.argv[3])))
"""


def run_test(is_control):
    with Cluster(4) as cluster:
        create_directory_pool(cluster)
        commit = cluster.send_request(0, "GET", "/api/models/mergemesh/sum").body["sha"]
        cluster.kill_nodes([3])
        cluster.isolate_nodes([3])
        cluster.start_nodes([3])
        assert wait_until(lambda: cluster.send_request(3, "GET", "/readyz").status == 503)
        urls = [get_url(0), get_url(0 if is_control else 3)]
        command = [os.environ["HUB_CLIENT_PYTHON"], "-c", DOWNLOAD_PROGRAM, commit, *urls]
        environment = os.environ | {"HF_TOKEN": cluster.token, "HF_HOME": str(cluster.directory / "hub")}
        process = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)
        assert "has config" in process.stdout and (process.returncode == 0 or not is_control), process.stderr
        print(f"status {process.returncode}: {process.stdout.splitlines()[-1]}")
        is_incomplete = process.returncode == 0 and "model.safetensors" not in process.stdout
        return ["snapshot_download has succeeded without the weights"] * is_incomplete


run_script(run_test)
