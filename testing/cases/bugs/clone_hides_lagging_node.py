"""After `--wait fleet`, every member that is not marked down serves the write, and the others are listed as
unreachable.

Trigger: node 4 starts from a copy of node 3's data directory, as from a machine image. It is cut off from its peers
just before `retract --wait fleet`.
Expected: the command waits for node 4, or lists it.
With the bug: it exits with 0 after about 1 s and lists no node, while node 4 is a live member, is ready and serves
the retracted delta.
Control: node 4 starts with an empty directory. The command then waits, and lists it as unreachable.
"""

from history_support import *


def run_scenario(cluster, is_control):
    contribution_id = push_file(cluster, 0, 0, "--wait", "fleet")
    wiped_id = cluster.send_request(4, "GET", "/v1/status").body["node_id"]
    cluster.kill_nodes([3, 4])
    cluster.wipe_node(4)
    if not is_control:
        subprocess.run(["cp", "-a", cluster.get_data_directory(3), cluster.get_data_directory(4)], check=True)
    cluster.start_nodes([3, 4])
    cluster.wait_until_ready(cluster.nodes)
    cluster.wait_for_markers(cluster.nodes, [0])
    # The crashed node would fail the wait by itself, at the same address.
    is_removed = lambda: cluster.run_client([0], "fleet", "remove", wiped_id).returncode == 0
    assert wait_until(is_removed, 60, 1), f"fleet remove {wiped_id} fails"
    time.sleep(3)
    cluster.isolate_nodes([4])
    start = get_time()
    result = cluster.run_client(
        [0], "--json", "retract", "sum", contribution_id, "--wait", "fleet", "--wait-timeout", "40s"
    )
    markers, is_listed = cluster.get_markers(4), f"127.0.1.5:{PEER_PORT}" in result.stdout
    print(
        f"status {result.returncode} after {get_time() - start:.1f} s: {json.loads(result.stdout).get('wait')}; node 4 serves {markers}"
    )
    return int(result.returncode == 0 and not is_listed and markers == [0])


run_case(run_scenario, 5)
