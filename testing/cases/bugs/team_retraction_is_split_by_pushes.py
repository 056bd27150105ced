"""A team-wide retraction is published in parts if 2 or more other writes are ready. Regression of 876836c9.

Promise: a team-wide write removes the contributions that it listed in one version (61).
Trigger: 2 regions with 4 Mbit/s between them. A team has 3,000 contributions, of which 30 are live. During a partition,
an admin runs `retract --team`. Another team pushes small deltas in the other region while the partition heals.
The order of records is random, so this is repeated for up to 6 teams.
Expected: after the heal, each node of the other region drops all 30 contributions in one version.
With the bug: a node that has the team's batch of deactivations and a part of its tombstones starts a retraction's job.
A retraction's job advances only the slots whose tombstone has arrived, and defers the rest of the same batch.
Control: the other team pushes only once, before the heal.
"""

import itertools
from concurrent.futures import ThreadPoolExecutor

from slot_support import *

SLOT_COUNT, PUSH_COUNT, TEAM_COUNT, BURST_SIZE = 30, 3000, 6, 4
READING_SIDE, WRITING_SIDE = [0, 2, 4], [1, 3, 5]
PUSH_PATH = "/v1/pools/sum/contributions"


def retract_team_in_partition(cluster, team, expected_markers, is_control):
    """Returns the count of contributions that each version of each node of `READING_SIDE` removes."""
    token = cluster.create_token(f"team-{team}", "write")
    team_markers = [3 * (team * SLOT_COUNT + slot) for slot in range(SLOT_COUNT)]
    other_marker, is_finished = 3000 + 3 * team, threading.Event()

    def push_to_slot(slot):
        marker = create_delta(team_markers[slot])
        for index in range(slot, PUSH_COUNT, SLOT_COUNT):
            delta = encode_tensors({name: values * np.float32(1 + index) for name, values in marker.items()})
            cluster.send_write(1, "POST", f"{PUSH_PATH}?slot=run-{slot}", delta, token)

    def push_other_delta(index):
        delta = {name: values * np.float32(1 + index) for name, values in create_delta(other_marker).items()}
        cluster.send_write(0, "POST", PUSH_PATH, encode_tensors(delta))

    def push_until_finished():
        with ThreadPoolExecutor(BURST_SIZE) as executor:
            for index in itertools.count(1, BURST_SIZE):
                if is_control or is_finished.wait(0.02):
                    return
                list(executor.map(push_other_delta, range(index, index + BURST_SIZE)))

    def list_versions(node):
        return cluster.send_request(node, "GET", "/v1/pools/sum/log?limit=1000").body["versions"]

    with ThreadPoolExecutor(6) as executor:
        list(executor.map(push_to_slot, range(SLOT_COUNT)))
    cluster.wait_for_markers(cluster.nodes, team_markers + expected_markers)
    time.sleep(2)
    assert wait_until(lambda: len(set(map(cluster.get_digest, cluster.nodes))) == 1), "the nodes do not converge"
    last_sequences = {node: list_versions(node)[0]["sequence"] for node in READING_SIDE}
    cluster.isolate_nodes(READING_SIDE)
    time.sleep(10)
    cluster.run_checked([1], "retract", "sum", "--team", f"team-{team}")
    push_other_delta(0)
    expected_markers.append(other_marker)
    threading.Thread(target=push_until_finished, daemon=True).start()
    cluster.limit_links([(READING_SIDE, WRITING_SIDE), (WRITING_SIDE, READING_SIDE)], 4)
    cluster.block_pairs([])
    cluster.wait_for_markers(cluster.nodes, expected_markers, 90)
    is_finished.set()
    time.sleep(3)
    cluster.remove_link_limit()
    return {
        node: [it["removed_count"] for it in list_versions(node) if it["sequence"] > sequence and it["removed_count"]]
        for node, sequence in last_sequences.items()
    }


def find_faults(is_control):
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        expected_markers = []
        for team in range(TEAM_COUNT):
            counts_by_node = retract_team_in_partition(cluster, team, expected_markers, is_control)
            message = f"contributions of team-{team} that each version of each node removes: {counts_by_node}"
            print(message)
            if any(count % SLOT_COUNT for counts in counts_by_node.values() for count in counts):
                return [f"{message}; expected 0 or {SLOT_COUNT}"]
        return []


run_case(__doc__, find_faults)
