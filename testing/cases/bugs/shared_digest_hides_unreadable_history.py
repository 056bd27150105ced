"""A lookup gives `version_not_found` for a version in an unreadable history, if a fork has the same digest.

Promise: a node says that a version does not exist only if every history that may have it was read.
Trigger: the pool `sum` is forked without `--fold`, and then takes a push. The nodes restart, and every read of a
history segment of `sum` gives EIO. Node 0 is asked for the forked version in `sum`.
Expected: the manifest, or `internal`, which names the file.
With the bug: `version_not_found`, which clients take as final.
Control: the pool is not forked.
"""

from operations import *


def check_case(is_control):
    with OperatedCluster(3) as cluster:
        start_cluster(cluster)
        cluster.push_delta(0, 1)
        cluster.wait_for_markers(cluster.nodes, [1])
        time.sleep(1)
        digest = cluster.send_request(0, "GET", "/v1/pools/sum/version").body["set_digest"]
        trace_flags = " ".join(f"--trace-path={path}" for path in cluster.directory.glob("node-*/history/*/0*"))
        assert trace_flags, "no node has a history segment"
        if not is_control:
            cluster.run_checked([0], "pool", "fork", "sum", "copy", "--wait", "fleet")
        cluster.push_delta(0, 2)
        cluster.wait_for_markers(cluster.nodes, [1, 2])
        cluster.stop_nodes(cluster.nodes)

        wrapper_path = cluster.directory / "traced-node"
        wrapper_path.write_text(
            "#!/bin/sh\nexec strace -Dqqf -o/dev/null -etrace=read,pread64 -einject=read,pread64:error=EIO"
            f' {trace_flags} {CURRENT_BINARY} "$@"\n'
        )
        wrapper_path.chmod(0o755)
        cluster.binary_by_node = dict.fromkeys(cluster.nodes, wrapper_path)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        response = cluster.send_request(0, "GET", f"/v1/pools/sum/manifest?version={digest}")
        print(response[:3])
        assert response.status in (200, 404, 500), f"the lookup gives {response.code}"
        return ["node 0 gives version_not_found"] if response.code == "version_not_found" else []


run_case(check_case)
