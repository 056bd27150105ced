"""In a large fleet, `rollback`, `activate` and `pool restore` give `version_gone` although 3 reachable nodes hold the
payload.

Promise: retention.md ("A write that brings a payload back fetches it from any node that still has it"; "A rollback
still works if another node has it"); `version_gone` is for a payload that is evicted everywhere.
Trigger: no fault. A slot is replaced and a pool is deleted while the fleet has 3 nodes. The fleet then grows to
600.
Expected: each command succeeds through any node.
With the bug: about a third fail with `version_gone`, and then succeed through one of the first 3 nodes.
Control: all nodes run from the start.
"""

from large_fleet import *

POOLS_PER_COMMAND = 6
COMMANDS = ["rollback", "activate", "restore"]


def create_marker_delta(index):
    return {MARKER_NAMES[0]: np.full(MARKER_TENSOR_SIZE, index, "f4")}


def prepare_pool(fleet, pool, command, index):
    """Leaves delta `index` retained in `pool`, and returns the arguments of the command that needs it."""
    created = fleet.send_write(0, "PUT", f"/v1/pools/{pool}?strategy=task_arithmetic", encode_tensors(create_delta(0)))
    path = f"/v1/pools/{pool}/contributions?slot=run"
    contribution_id = fleet.send_write(0, "POST", path, encode_tensors(create_marker_delta(index)))["contribution_id"]
    wait_path = f"/v1/pools/{pool}/wait?includes={contribution_id}&scope=fleet"
    assert fleet.send_request(0, "GET", wait_path, timeout=30).body["complete"]
    set_digest, _ = fleet.get_version(0, pool)
    if command == "restore":
        fleet.send_write(0, "DELETE", f"/v1/pools/{pool}")
        return ["pool", "restore", f"{pool}@{created['recipe_hash']}.0"]
    fleet.send_write(0, "POST", path, encode_tensors(create_marker_delta(index + 1)))
    return ["rollback", pool, set_digest] if command == "rollback" else ["activate", pool, contribution_id]


def run_case(fleet, command, node):
    """Returns whether `command` fails through `node` although it succeeds through a holder."""
    result = fleet.run_client([node], *command)
    print(f"node {node}: {' '.join(command)[:24]}: status {result.returncode} {result.stderr.strip()[:80]}", flush=True)
    if result.returncode:
        assert fleet.run_client([0], *command).returncode == 0, f"{command} also fails through node 0"
    return "version_gone" in result.stderr


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--nodes", type=int, default=600)
    arguments = parser.parse_args()
    enter_network_namespace()
    with LargeFleet(arguments.nodes, seed_nodes=[0, 1, 2]) as fleet:
        start_cluster(fleet, fleet.nodes if arguments.control else [0, 1, 2])
        cases = [
            prepare_pool(fleet, f"pool-{index}", command, 2 * index + 1)
            for index, command in enumerate(COMMANDS * POOLS_PER_COMMAND)
        ]
        time.sleep(2)
        fleet.start_nodes(fleet.nodes)
        fleet.wait_until_ready(fleet.nodes)
        time.sleep(10)
        entry_nodes = random.sample(fleet.nodes[3:], len(cases))
        failure_count = sum(map_parallel(lambda pair: run_case(fleet, *pair), zip(cases, entry_nodes), thread_count=3))
        print(
            f"{failure_count} of {len(cases)} commands failed, and then succeeded through node 0; load {os.getloadavg()[0]:.0f}"
        )
    exit_with_count(failure_count)


if __name__ == "__main__":
    run_check(main)
