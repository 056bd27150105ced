"""A rollback that fails over from a node of the release to an upgraded node empties a slot, and succeeds.

Promise: 53, a rollback without a concurrent write gives the earlier digest; 29, no version has neither checkpoint.
Trigger: a pin has delta 1 in the slot `math`. Delta 1 is deactivated, and delta 3 is pushed to the slot. 2 of 5 nodes
are upgraded. The release's command line reads the plan of a rollback to the pin from the third node, which is then
upgraded before it answers the write. The command repeats the write at an upgraded node. A proxy only times the restart.
Expected: the model has delta 1, or the command fails and it has delta 3.
With the bug: the command exits with 0, and the model has neither.
Control: the third node is upgraded before the command starts.
"""

from recovery_support import *

PREVIOUS_BINARY = os.environ["MERGEMESH_PREVIOUS_BIN"]


def check_rollback(is_control):
    with RecoveryCluster(5, region_count=1) as cluster:
        push = lambda index: cluster.send_write(
            0, "POST", "/v1/pools/sum/contributions?slot=math", encode_tensors(create_delta(index))
        )
        cluster.start_release(cluster.nodes, PREVIOUS_BINARY)
        cluster.wait_until_ready(cluster.nodes)
        cluster.create_pool(0, "sum")
        contribution_id = push(1)["contribution_id"]
        cluster.wait_for_markers(cluster.nodes, [1])
        cluster.send_write(0, "PUT", "/v1/pools/sum/pins/paper")
        cluster.send_write(0, "POST", f"/v1/pools/sum/contributions/{contribution_id}/deactivate")
        push(3)
        cluster.wait_for_markers(cluster.nodes, [3])

        def upgrade_node(node):
            cluster.kill_nodes([node], signal.SIGTERM)
            cluster.start_nodes([node])
            get_readiness = lambda: str(cluster.send_request(node, "GET", "/readyz").body)
            is_waiting = lambda: (
                "MERGEMESH_PREVIOUS_BIN" in os.environ
                and 2 * (node + 1) < len(cluster.nodes)
                and "not caught up" in get_readiness()
            )
            assert wait_until(lambda: cluster.is_ready(node) or is_waiting())

        def intercept(method, _path, forward):
            if method != "POST" or has_upgraded.is_set():
                return forward()
            has_upgraded.set()
            upgrade_node(2)
            cluster.wait_until_ready(range(3))
            return None

        has_upgraded = threading.Event()
        upgrade_node(0)
        upgrade_node(1)
        if is_control:
            intercept("POST", None, None)
        start_proxy(2, intercept)
        urls = ",".join(f"http://127.0.2.{node + 1}:{HTTP_PORT}" for node in (PROXY_NODE, 0))
        environment = {**os.environ, "MERGEMESH_URL": urls, "MERGEMESH_TOKEN": cluster.token}
        result = subprocess.run(
            [PREVIOUS_BINARY, "rollback", "sum", "paper"], env=environment, capture_output=True, text=True, timeout=60
        )
        assert has_upgraded.is_set(), "the command has sent no POST request"
        print(f"exit status {result.returncode}: {result.stdout}{result.stderr}")
        expected = [3] if result.returncode else [1]
        is_served = wait_until(lambda: cluster.get_markers(0) == expected, 5)
        print(f"expected the deltas {expected}, got {cluster.get_markers(0)}")
        return not is_served


run_check(check_rollback)
