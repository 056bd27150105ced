"""After the nodes' upgrade, `push --force` of the previous command line is refused, with the advice to pass `--force`.

Promise: "upgrade the command line and the Python package after the nodes" (CHANGELOG.md), so the previous client
works meanwhile, and `--force` accepts a delta whose values are close to the base's (checkpoints.md).
Trigger: the previous client pushes such a delta with `--force` to upgraded nodes. A checkpoint that was trained
from a merged version fails in the same way.
Expected: the push is acknowledged, as it was before the upgrade, or the error says to upgrade the client.
With the bug: `invalid_payload`, which says "Pass --checkpoint to subtract the base, or --force if it is a delta".
Control: the nodes run the previous release.
"""

from operations import *


def check_case(is_control):
    with OperatedCluster(3, region_count=1) as cluster:
        cluster.client_binary = PREVIOUS_BINARY
        if is_control:
            cluster.binary_by_node = dict.fromkeys(cluster.nodes, PREVIOUS_BINARY)
        start_cluster(cluster)
        path = cluster.directory / "delta.safetensors"
        path.write_bytes(encode_tensors({"bulk": create_base()["bulk"] + create_delta(2)["bulk"]}))
        code, result = cluster.run_command([0], "push", "sum", path, "--force")
        assert code in (None, "invalid_payload"), f"push failed: {result}"
        return [f"push --force failed: {result}"] if code and "upgrade" not in result["error"]["message"] else []


run_case(check_case)
