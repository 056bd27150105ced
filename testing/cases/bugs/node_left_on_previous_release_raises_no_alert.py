"""A node that an upgrade has missed serves a retracted contribution, is ready, and raises no lasting alert.

Promise: `MergemeshFleetDisagrees` fires when "nodes disagree on writes that are several minutes old" (deploy/alerts.yml).
Trigger: the upgrade misses 1 of 11 nodes. The fleet then retracts a delta. Prometheus starts, which stands for the day after
which that node's `MembersDown` ends.
Expected: `MergemeshNodeNotUpgraded` is pending, in place of the `MergemeshFleetDisagrees` of release 1060378's rules.
With the bug: the old node has no `mergemesh_fleet_info`, so the rules compare it only with itself. No alert is pending.
Control: the node is upgraded too, and is cut off before the retraction. `MergemeshFleetDisagrees` is then pending.
"""

from alerts import *


def check_case(is_control):
    with OperatedCluster(11, seed_nodes=[0, 1]) as cluster:
        cluster.binary_by_node = dict.fromkeys(cluster.nodes, PREVIOUS_BINARY)
        start_cluster(cluster)
        contribution_id = cluster.push_delta(0, 1)["contribution_id"]
        cluster.wait_for_markers(cluster.nodes, [1])
        time.sleep(6)
        upgraded_nodes = cluster.nodes if is_control else cluster.nodes[:-1]
        for node in upgraded_nodes:
            cluster.upgrade_node(node)
        cluster.wait_until_ready(cluster.nodes)
        if is_control:
            cluster.isolate_nodes([10])
        cluster.retract_contribution(0, contribution_id)
        cluster.wait_for_markers(cluster.nodes[:-1], [])
        time.sleep(30)
        with run_prometheus(cluster):
            expected_name = "MergemeshFleetDisagrees" if is_control else "MergemeshNodeNotUpgraded"
            has_alert = wait_until(lambda: expected_name in list_alert_names(), 20, 1)
            assert cluster.get_markers(10) == [1] and cluster.is_ready(10)
            return [] if has_alert else [f"node 10 serves the retracted delta, and the alerts are {list_alert_names()}"]


run_case(check_case)
