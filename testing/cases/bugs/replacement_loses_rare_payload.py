"""Replacing the only holders of a replaced payload loses it, if the new nodes are not linked with them.

Promise: replacing every node loses no retained file.
Trigger: 96 nodes. Only 3 retain a replaced payload, which `--replaced-retention` arranges here. A partition or a
replacement that precedes the payload's transfer has the same effect. Each of the 3 is replaced by the steps of
"Replacing a node".
Expected: each new node holds the payload once it is ready, and the earlier version is served at the end.
With the bug: a new node lacks it unless a holder is among its peers, and the version gives `version_gone`.
Control: every node retains the payload.
"""

from operations import *

HOLDERS = [40, 61, 82]


def check_case(is_control):
    with OperatedCluster(96, region_count=4, node_flags=[]) as cluster:
        cluster.node_flags = [] if is_control else ["--replaced-retention=1"]
        cluster.start_nodes([node for node in cluster.nodes if node not in HOLDERS])
        cluster.node_flags = []
        cluster.start_nodes(HOLDERS)
        cluster.wait_until_ready(cluster.nodes, 90)
        encode_values = lambda value: encode_tensors({"weight": np.full(8, value, "f4")})
        cluster.send_write(0, "PUT", "/v1/pools/sum?strategy=task_arithmetic", encode_values(100))
        path = "/v1/pools/sum/contributions?slot=run"
        payload_hash = cluster.send_write(0, "POST", path, encode_values(1))["payload_hash"]
        is_holder = lambda node: cluster.send_request(node, "HEAD", f"/v1/payloads/{payload_hash}").status == 200
        list_holders = lambda: list(filter(is_holder, cluster.nodes))
        assert wait_until(lambda: list_holders() == list(cluster.nodes), 60, 0.5), "the payload has not spread"
        time.sleep(2)
        set_digest = cluster.send_request(0, "GET", "/v1/pools/sum/version").body["set_digest"]
        cluster.send_write(0, "POST", path, encode_values(2))
        assert is_control or wait_until(lambda: list_holders() == HOLDERS, 60, 0.5), f"holders: {list_holders()}"
        violations = []
        for node in HOLDERS:
            cluster.replace_node(node)
            violations += [f"new node {node} is ready without the payload"] * (not is_holder(node))
        code = cluster.send_request(HOLDERS[0], "GET", f"/v1/pools/sum/model?version={set_digest}").code
        return violations + [f"the earlier version gives {code}"] * bool(code)


run_case(check_case)
