"""The documented recovery from one surviving node takes more than 60 s if the fleet was large.

Promise: one surviving replica restores the fleet; connected nodes converge within 60 s, and fleet.md: "If only
one node survives, start 2 empty nodes with it as their seed."
Trigger: all nodes of a fleet of 600 but one are lost, and their hosts are silent. Two empty nodes start with the
survivor as their seed.
Expected: the three nodes are ready, serve the acknowledged push and accept a write within 60 s.
With the bug: the new nodes answer `catching_up` and the survivor refuses writes, for about 100 s.
Control: the lost fleet had 6 nodes.
"""

from large_fleet import *


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--nodes", type=int, default=600)
    parser.add_argument("--timeout", type=float, default=CONVERGENCE_TIMEOUT + 5)
    parser.add_argument("--refuse-connections", action="store_true", help="the lost hosts answer with TCP resets")
    arguments = parser.parse_args()
    enter_network_namespace()
    node_count = 6 if arguments.control else arguments.nodes
    old_nodes, new_nodes, survivor = list(range(node_count)), [node_count, node_count + 1], node_count - 1
    with LargeFleet(node_count + 2, seed_nodes=old_nodes[:4]) as fleet:
        start_cluster(fleet, old_nodes)
        fleet.push_delta(survivor, 0)
        fleet.wait_for_markers(old_nodes, [0])
        fleet.partition_nodes(*([] if arguments.refuse_connections else [[survivor, *new_nodes]]))
        fleet.kill_nodes(old_nodes[:-1])
        time.sleep(10)
        fleet.seed_nodes = [survivor]
        fleet.start_nodes(new_nodes)
        start_time, is_recovered = get_time(), False
        while not is_recovered and get_time() < start_time + arguments.timeout:
            markers = [fleet.get_markers(node) for node in new_nodes]
            push = fleet.send_request(survivor, "POST", "/v1/pools/sum/contributions", encode_tensors(create_delta(3)))
            member_counts = [
                (fleet.send_request(node, "GET", "/v1/status").body or {}).get("member_count")
                for node in [survivor, *new_nodes]
            ]
            print(
                f"{get_time() - start_time:5.1f} s: new nodes serve {markers}, push gives {push.code or push.status}, "
                f"live members {member_counts}",
                flush=True,
            )
            is_recovered = push.status in (200, 201) and all(isinstance(served, list) for served in markers)
            time.sleep(2)
    exit_with_count(int(not is_recovered))


if __name__ == "__main__":
    run_check(main)
