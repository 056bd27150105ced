"""A node that cannot store a retraction stops serving that pool within 2 s, and a pinned version lists its retracted
contributions.

Trigger: the fsyncs of one of 5 connected nodes fail with EIO. Through another node, a contribution is retracted,
and the pin that has it is removed. 10 s later a client pulls the pin and a channel from the failing node, which has
received both records.
Expected: the pin is refused, and the channel is refused or reports the retraction, as on a healthy node
(--control).
With the bug: for as long as the disk fails, both pulls exit 0 with the retracted delta and `retracted_count` 0.
Only `latest` is withdrawn.
"""

from recovery_support import *


def check_pins(is_control):
    with RecoveryCluster(5, region_count=1) as cluster:
        start_cluster(cluster)
        contribution_id = cluster.push_delta(1, 2)["contribution_id"]
        cluster.wait_for_markers(cluster.nodes, [2])
        cluster.run_checked([1], "pin", "sum", "release")
        cluster.run_checked([1], "promote", "sum", "production")
        time.sleep(2)
        if not is_control:
            cluster.inject_fault(0, "fdatasync,fsync", "error=EIO")
        cluster.retract_contribution(1, contribution_id)
        cluster.run_checked([1], "unpin", "sum", "release")
        time.sleep(10)
        print("/readyz of node 0:", cluster.send_request(0, "GET", "/readyz").body, "latest:", cluster.get_markers(0))
        has_violation = False
        for name in ("release", "production"):
            path = cluster.directory / f"{name}.safetensors"
            code, result = cluster.run_command(
                [0], "pull", "sum", "--version", name, "--output", path, "--retry-timeout", "2s"
            )
            print(
                f"pull of {name}:",
                code
                or f"markers {sorted(read_markers(path.read_bytes()))}, retracted_count {result['retracted_count']}",
            )
            has_violation |= code is None and (name == "release" or result["retracted_count"] == 0)
        return has_violation


run_check(check_pins)
