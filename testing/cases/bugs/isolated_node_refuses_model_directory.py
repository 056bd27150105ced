"""A node that is cut off refuses to serve the version that it holds, if the pool has no config files.

Promise 24: a node "serves its last complete version". journal/synchronized-answers.md: "a node in a partition must
serve what it has".
Trigger: a pool is created from one safetensors file. Node 0 of 3 is cut off. A client pulls the pool into a
directory, also as a pin and as a channel, and downloads `model.safetensors` by the Hub protocol.
Expected: the model, as from the release 1060378, and as from `pull --output FILE.safetensors`.
With the bug: each request gives 503 `catching_up` until the heal.
Control: no partition.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(3) as cluster:
        start_cluster(cluster)
        cluster.push_file(0, 1, "--wait", "fleet")
        cluster.run_checked([0], "pin", "sum", "paper")
        cluster.run_checked([0], "promote", "sum", "production")
        if not is_control:
            cluster.isolate_nodes([0])
        time.sleep(3)
        assert cluster.is_ready(0) and cluster.get_markers(0) == [1], "node 0 does not serve /model"
        faults = []
        for version in ("latest", "paper", "production"):
            arguments = ("pull", "sum", "--version", version, "--output", cluster.directory / version)
            code, result = cluster.run_command([0], "--retry-timeout", "4s", *arguments)
            if code:
                faults.append(f"pull of {version} into a directory: {result}")
        response = cluster.send_request(0, "GET", "/mergemesh/sum/resolve/main/model.safetensors")
        if response.status >= 400:
            faults.append(f"Hub download of model.safetensors: {response[:3]}")
        return faults


run_case(__doc__, find_faults)
