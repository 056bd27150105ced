"""In a start of a whole large fleet, nodes end their catch-up early and serve a retracted contribution.

Promise: a node catches up before it serves `latest`; the limit is a node whose seeds are isolated too.
Trigger: 3 nodes, the holders, acknowledge 18,000 records and then a retraction while the other 297 are stopped.
Then the whole fleet starts within 3 s. There is no partition, and `--whole-fleet-start` is not passed. Each further
attempt first restores the 297 directories.
Expected: every node answers `catching_up` until it serves a version without the contribution.
With the bug: some nodes end their catch-up with part of the records, and serve the retracted contribution as
`latest`.
Control: the holders keep running.
"""

from large_fleet import *

HOLDERS = [0, 1, 2]
CLIENT_COUNT = 24


def write_history(fleet, pair_count):
    """Pushes and retracts `pair_count` small deltas through the holders."""

    def write_pairs(client):
        connection = http.client.HTTPConnection(fleet.get_host(HOLDERS[client % len(HOLDERS)]), HTTP_PORT, timeout=60)

        def send_write(method, path, body=None):
            connection.request(
                method, "/v1/pools/sum/contributions" + path, body, {"Authorization": f"Bearer {fleet.token}"}
            )
            return json.loads(connection.getresponse().read())["contribution_id"]

        for index in range(client, pair_count, CLIENT_COUNT):
            delta = {MARKER_NAMES[-1]: np.full(MARKER_TENSOR_SIZE, index + 1, "f4")}
            send_write("DELETE", "/" + send_write("POST", "", encode_tensors(delta)))

    map_parallel(write_pairs, range(CLIENT_COUNT), CLIENT_COUNT)


def restart_fleet(fleet, holder_delay, current_version):
    """Starts the stopped nodes, and returns the times at which each node served the retracted delta."""
    start_time, stale_times, pending = get_time(), collections.defaultdict(list), list(fleet.nodes)
    holder_start = threading.Timer(holder_delay, fleet.start_nodes, [HOLDERS])
    holder_start.start()
    fleet.start_nodes(fleet.nodes[len(HOLDERS) :])
    holder_start.join()

    def is_current(node):
        version = fleet.get_version(node)
        if version != current_version and isinstance(version, tuple):
            markers = fleet.get_markers(node)
            if isinstance(markers, list) and 0 in markers:
                stale_times[node].append(get_time() - start_time)
        return version == current_version

    while pending and get_time() < start_time + 90:
        pending = [node for node, result in zip(pending, map_parallel(is_current, pending, 8)) if not result]
        time.sleep(0.1)
    assert not pending, f"{len(pending)} nodes did not converge"
    times = sorted(sum(stale_times.values(), [])) or [0]
    print(
        f"holders started at {holder_delay} s: {len(stale_times)} nodes served the retracted delta, from {times[0]:.1f} to "
        f"{times[-1]:.1f} s; converged at {get_time() - start_time:.1f} s; load {os.getloadavg()[0]:.0f}",
        flush=True,
    )
    for node in list(stale_times)[:2]:
        lines = (fleet.directory / f"node-{node}.log").read_text().splitlines()
        print(f"  node {node}: {[line for line in lines if 'caught up with peers' in line][-1]}", flush=True)
    return stale_times


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--nodes", type=int, default=300)
    parser.add_argument("--pairs", type=int, default=6000)
    parser.add_argument(
        "--holder-delays", type=float, nargs="+", default=[1, 2, 3, 1, 2, 3], help="seconds, one for each attempt"
    )
    arguments = parser.parse_args()
    enter_network_namespace()
    with LargeFleet(
        arguments.nodes, seed_nodes=[3, 4, 5, 6], node_flags=["--log-level=warn,mergemesh_protocol=info"]
    ) as fleet:
        others, violation_count = fleet.nodes[len(HOLDERS) :], 0
        start_cluster(fleet)
        contribution_id = fleet.push_delta(0, 0)["contribution_id"]
        fleet.wait_for_markers(fleet.nodes, [0])
        time.sleep(6)
        fleet.kill_nodes(others)
        for node in others:
            shutil.copytree(fleet.get_data_directory(node), fleet.directory / f"backup-{node}")
        assert wait_until(
            lambda: all(
                fleet.send_request(node, "GET", "/v1/status").body["member_count"] == len(HOLDERS) for node in HOLDERS
            ),
            60,
        ), "the stopped nodes were not marked down"
        fleet.push_delta(0, 3)
        write_history(fleet, arguments.pairs)
        fleet.retract_contribution(0, contribution_id)
        fleet.wait_for_markers(HOLDERS, [3])
        current_version = fleet.get_version(0)
        print(f"the holders have {fleet.send_request(0, 'GET', '/v1/status').body['record_count']} records")
        for attempt, holder_delay in enumerate(arguments.holder_delays):
            fleet.kill_nodes(others if arguments.control else fleet.nodes)
            for node in others if attempt else []:
                fleet.wipe_node(node)
                shutil.copytree(fleet.directory / f"backup-{node}", fleet.get_data_directory(node))
            violation_count += len(restart_fleet(fleet, holder_delay, current_version))
            if violation_count:
                break
    exit_with_count(violation_count)


if __name__ == "__main__":
    run_check(main)
