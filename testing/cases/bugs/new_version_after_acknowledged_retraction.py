"""Under a stream of retractions, a connected node publishes new versions with contributions whose retractions were
acknowledged earlier.

Promise: a retracted contribution never reappears in any later merged version; the manual excused nodes that are no
replicas.
Trigger: 4 nodes in 4 regions, so that they share no merge, and a `dare_ties` pool with `mask=redraw` and 40 deltas
of 16 MB. Node 3 shares its one core with 14 busy processes, so it merges more slowly. 24 contributions are
retracted, one every 0.15 s. Control: each retraction waits until the fleet serves it.
Expected: no version that is published more than 0.3 s after a retraction's acknowledgement has that contribution.
With the bug: node 3 publishes such versions, as late as one of its merges takes.
"""

from slot_support import *

DELTA_COUNT, RETRACTION_COUNT, MAX_DELAY = 40, 24, 0.3


def record_versions(cluster, node, versions):
    """Appends the arrival time, the digest and the contribution ids of each event."""
    served_ids = set()
    try:
        with cluster.open_request(node, "GET", "/v1/pools/redraw/events", timeout=120) as response:
            for event in (json.loads(line[5:]) for line in response if line.startswith(b"data:")):
                get_ids = lambda entries: {
                    entry["contribution_id"] if isinstance(entry, dict) else entry for entry in entries
                }
                served_ids = served_ids - get_ids(event["removed"]) | get_ids(event["added"])
                versions.append((get_time(), event["set_digest"], served_ids))
    except (OSError, http.client.HTTPException):
        pass


def find_faults(is_control):
    with SlotCluster(4, bulk_size=4_000_000, region_count=4) as cluster:
        all_cores = os.sched_getaffinity(0)
        slow_core = {random.choice(sorted(all_cores))}
        cluster.start_nodes([0, 1, 2])
        os.sched_setaffinity(0, slow_core)
        cluster.start_nodes([3])
        os.sched_setaffinity(0, all_cores)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(
            0, "PUT", "/v1/pools/redraw?strategy=dare_ties&density=0.5&mask=redraw", encode_tensors(create_base())
        )
        contribution_ids = [
            cluster.push_delta(0, 2 + 3 * index, "redraw")["contribution_id"] for index in range(DELTA_COUNT)
        ]
        cluster.wait_for_set(cluster.nodes, set(contribution_ids), "redraw", 90)
        versions, ack_times = [], {}

        def retract_contribution(contribution_id):
            cluster.retract_contribution(0, contribution_id, "redraw")
            ack_times[contribution_id] = get_time()

        threading.Thread(target=record_versions, args=(cluster, 3, versions), daemon=True).start()
        assert wait_until(lambda: versions), "no first event"
        spinners = [
            subprocess.Popen(
                [sys.executable, "-c", "while True: pass"], preexec_fn=lambda: os.sched_setaffinity(0, slow_core)
            )
            for _ in range(14)
        ]
        try:
            for index, contribution_id in enumerate(contribution_ids[:RETRACTION_COUNT], 1):
                threading.Thread(target=retract_contribution, args=(contribution_id,)).start()
                if is_control:
                    cluster.wait_for_set(cluster.nodes, set(contribution_ids[index:]), "redraw")
                time.sleep(0.15)
            cluster.wait_for_set(cluster.nodes, set(contribution_ids[RETRACTION_COUNT:]), "redraw", 90)
        finally:
            for spinner in spinners:
                spinner.kill()
                spinner.wait()
        faults = []
        for event_time, digest, served_ids in versions[1:]:
            delays = [
                event_time - ack_time
                for key, ack_time in ack_times.items()
                if key in served_ids and event_time > ack_time + MAX_DELAY
            ]
            if delays:
                faults.append(
                    f"new version {digest[:12]} has {len(delays)} contributions whose retractions were acknowledged up to {max(delays):.1f} s before"
                )
        start_time = min(ack_times.values())
        print(
            "seconds of the acknowledgements:",
            sorted(round(ack_time - start_time, 1) for ack_time in ack_times.values()),
        )
        print(
            "(seconds, contribution count) of node 3:",
            [(round(event_time - start_time, 1), len(ids)) for event_time, _, ids in versions[1:]],
        )
        return faults


run_case(__doc__, find_faults)
