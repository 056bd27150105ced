"""A follower of `latest` stays at a cut-off node, and keeps a retracted delta although its other URLs serve the retraction.

Promise: a retraction removes every copy of the contribution that it observed. docs/reference/following.md admits the
gap for `latest`, while a channel's follower compares with another URL every 10 s.
Trigger: `pull --follow` has the URLs of 4 nodes. Its node 0 is cut off from its peers, and the others acknowledge a retraction.
Expected: the output loses the delta within 60 s.
With the bug: it keeps the delta until the heal, without a warning.
Control: node 0 is killed instead.
"""

from leads_support import *


def find_violations(is_control):
    with FaultCluster(4) as cluster:
        start_cluster(cluster)
        contribution_id = cluster.push_delta(0, 1)["contribution_id"]
        cluster.wait_for_markers(cluster.nodes, [1])
        path = cluster.directory / "served.safetensors"
        read_output = lambda: sorted(read_markers(path.read_bytes())) if path.exists() else None
        follower = cluster.start_client(cluster.nodes, "pull", "sum", "--output", path, "--follow")
        assert wait_until(lambda: read_output() == [1]), "the follower has no first version"
        time.sleep(2)
        cluster.kill_nodes([0]) if is_control else cluster.isolate_nodes([0])
        cluster.retract_contribution(1, contribution_id)
        cluster.wait_for_markers([1, 2, 3], [])
        if wait_until(lambda: read_output() == [], 60):
            return []
        follower.terminate()
        warnings = follower.communicate()[1]
        return [f"after 60 s the output has {read_output()}; node 0: {cluster.get_readiness(0)}; stderr: {warnings!r}"]


run_case(find_violations)
