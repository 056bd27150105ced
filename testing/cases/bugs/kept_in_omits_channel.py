"""A retraction's `kept_in` omits a channel whose promotion was acknowledged before, and which its replicas have.

Trigger: the fsyncs of node 0 of 5 take 0.7 s. A promotion and a pin are acknowledged through node 1, and the contribution
is then retracted through node 0: over HTTP, and in a second round with the command line.
Expected: `kept_in` lists the channel and the pin.
With the bug: it omits them, while the channel keeps serving the retracted delta.
Control: the fsyncs have no delay, and the retraction follows after 1 s.
"""

from leads_support import *


def find_violations(is_control):
    with FaultCluster(5) as cluster:
        start_cluster(cluster)
        violations = []
        for index, interface in enumerate(["http", "cli"]):
            contribution_id = cluster.push_file(1, 3 * index, "--wait", "fleet")["contribution_id"]
            channel, pin = f"production-{interface}", f"release-{interface}"
            with cluster.inject_fault([] if is_control else [0], "fsync,fdatasync", "delay_enter=700ms"):
                cluster.run_checked([1], "pin", "sum", pin)
                cluster.run_checked([1], "promote", "sum", channel)
                time.sleep(is_control)
                if interface == "http":
                    result = cluster.retract_contribution(0, contribution_id)
                else:
                    result = cluster.run_checked([0], "retract", "sum", contribution_id)
            cluster.wait_for_markers(cluster.nodes, [])
            assert cluster.get_version_markers(1, channel) == [3 * index], "the channel lacks the delta"
            if omitted_names := {channel, pin} - {entry["name"] for entry in result["kept_in"]}:
                violations.append(f"{interface}: `kept_in` is {result['kept_in']}, and omits {sorted(omitted_names)}")
        return violations


run_case(find_violations)
