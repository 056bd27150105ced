"""A fleet that has lost most of its members fails every `--wait fleet`, and does not start after a full stop.

Trigger: 60 of 100 nodes get SIGKILL while a client pushes, and the admin removes them by region and by time down.
Expected: `retract --wait fleet` then succeeds. The 40 nodes start by themselves after SIGKILL, with every acknowledged
push. A removed node that starts again catches up, and is a member.
With the bug: there is no `fleet remove`.
Control: no node is lost.
"""

from large_fleet import *

NODE_COUNT, LOST_COUNT = 100, 60


def run_json(fleet, nodes, *arguments):
    result = fleet.run_client(nodes[:3], "--json", *arguments)
    return json.loads(result.stdout) if result.returncode == 0 else print(arguments[:3], result.stdout, result.stderr)


def push_deltas(fleet, nodes, acknowledged_indexes, stop_event):
    while not stop_event.wait(1):
        index = len(acknowledged_indexes) + 1
        fleet.push_delta(nodes[index % len(nodes)], index)
        acknowledged_indexes.add(index)


def remove_down_members(fleet, nodes):
    """Returns whether `status --fleet` then lists only `nodes`."""
    list_states = lambda: [node["state"] for node in run_json(fleet, nodes, "status", "--fleet")["nodes"]]
    assert wait_until(lambda: list_states().count("down") == NODE_COUNT - len(nodes), 120, 2), list_states()
    for selection in (["--region", "region-0"], ["--down-for", "0s"]):
        listing = run_json(fleet, nodes, "fleet", "remove", *selection)
        if listing and (node_ids := [member["node_id"] for member in listing["members"]]):
            print(selection, "removed", len(run_json(fleet, nodes, "fleet", "remove", *node_ids)["removed"]))
    return wait_until(lambda: len(list_states()) == len(nodes), 20, 2)


def find_violation(fleet, lost_nodes):
    nodes = [node for node in fleet.nodes if node not in lost_nodes]
    fleet.start_nodes(fleet.nodes)
    fleet.wait_until_ready(fleet.nodes, 180)
    fleet.create_pool(nodes[0], "sum")
    contribution_id = fleet.push_delta(nodes[0], 0)["contribution_id"]
    acknowledged_indexes, stop_event = set(), threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        writer = executor.submit(push_deltas, fleet, nodes, acknowledged_indexes, stop_event)
        try:
            time.sleep(10)
            fleet.kill_nodes(lost_nodes)
            if not remove_down_members(fleet, nodes):
                return "the lost members are still listed"
            result = run_json(fleet, nodes, "retract", "sum", contribution_id, "--wait=fleet", "--wait-timeout=90s")
        finally:
            stop_event.set()
        writer.result()
    if not result or result["wait"]["serving_count"] != len(nodes):
        return f"the wait for the fleet gave {result}"
    fleet.kill_nodes(nodes)
    for started_nodes in (nodes, lost_nodes[:1]):
        fleet.start_nodes(started_nodes)
        if not wait_until(lambda: not fleet.list_unready_nodes(started_nodes), 120, 1):
            return f"no start: {fleet.send_request(started_nodes[0], 'GET', '/readyz').body}"
        for node in started_nodes:
            get_markers = lambda: read_markers(fleet.send_request(node, "GET", "/v1/pools/sum/model").body)
            if 0 in get_markers() or not wait_until(lambda: get_markers() == acknowledged_indexes, 60, 1):
                return f"node {node} serves {sorted(get_markers())}"
    print(f"wait: {result['wait']}; {len(acknowledged_indexes)} pushes are served after the full stop")
    count_members = lambda: len(run_json(fleet, nodes, "status", "--fleet")["nodes"])
    has_rejoined = wait_until(lambda: count_members() == len(nodes + lost_nodes[:1]), 20, 2)
    return None if has_rejoined else "the restarted node is no member"


def main():
    enter_network_namespace()
    lost_nodes = [] if "--control" in sys.argv else random.Random(1).sample(range(NODE_COUNT), LOST_COUNT)
    with LargeFleet(NODE_COUNT) as fleet:
        violation = find_violation(fleet, lost_nodes)
    print("violation:", violation)
    exit_with_count(int(violation is not None))


run_check(main)
