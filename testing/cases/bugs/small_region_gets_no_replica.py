"""Writes are acknowledged with all replicas in one region although a small second region is reachable.

Promise: the replicas span two regions if a second is reachable.
Trigger: no fault. One region has 200 nodes and the other has 3.
Expected: each acknowledgement names replicas in both regions.
With the bug: the small region's nodes reject links beyond 48 each. Most entry nodes never get one, and acknowledge
with 3 replicas in their own region.
Control: 40 of the 203 nodes are in the second region.
"""

from large_fleet import *


class TwoRegionFleet(LargeFleet):
    small_region_size = 3

    def get_region(self, node):
        return int(node < self.small_region_size)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--nodes", type=int, default=203)
    parser.add_argument("--small-region-size", type=int, default=3)
    arguments = parser.parse_args()
    enter_network_namespace()
    with TwoRegionFleet(arguments.nodes, seed_nodes=[0, 1, arguments.nodes - 2, arguments.nodes - 1]) as fleet:
        fleet.small_region_size = 40 if arguments.control else arguments.small_region_size
        start_cluster(fleet)
        time.sleep(20)
        regions = {fleet.get_node_id(node): fleet.get_region(node) for node in fleet.nodes}
        states = collections.Counter(node["state"] for node in fleet.send_request(0, "GET", "/v1/fleet").body["nodes"])
        print(f"fleet status: {dict(states)}")
        single_region_count, entry_nodes = 0, random.Random(1).sample(fleet.nodes[40:], 30)
        for index, node in enumerate(entry_nodes):
            start_time = get_time()
            replica_regions = [regions[node_id] for node_id in fleet.push_delta(node, 3 * index)["replicas"]]
            print(f"node {node}: replicas in regions {replica_regions} after {get_time() - start_time:.2f} s")
            single_region_count += len(set(replica_regions)) == 1
        print(
            f"{single_region_count} of {len(entry_nodes)} pushes have replicas in one region; load {os.getloadavg()[0]:.0f}"
        )
    exit_with_count(single_region_count)


if __name__ == "__main__":
    run_check(main)
