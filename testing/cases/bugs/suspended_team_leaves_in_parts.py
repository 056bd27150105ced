"""A team-wide write removes its contributions in one version.

Trigger: 2 regions with 4 Mbit/s between them. Each of 4 teams has 1,500 contributions, of which 30 are live. During
a partition, an admin suspends each team with `deactivate --team`, and then runs `retract --team`. The other region
accepts one later write.
Expected: after the heal, each node of the other region drops all 30 contributions of a team in one version.
With the bug: it publishes versions with a part of a team. The second command has no batch of its own, and its
retractions do not name that of the deactivation.
Control: the admin only runs `retract --team`.
"""

from concurrent.futures import ThreadPoolExecutor

from slot_support import *

SLOT_COUNT, PUSH_COUNT, TEAM_COUNT = 30, 1500, 4
READING_SIDE, WRITING_SIDE = [0, 2, 4], [1, 3, 5]


def find_faults(is_control):
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        tokens = [cluster.create_token(f"team-{team}", "write") for team in range(TEAM_COUNT)]

        def push_to_slot(slot):
            for team, token in enumerate(tokens):
                for index in range(slot, PUSH_COUNT, SLOT_COUNT):
                    marker = create_delta(3 * (team * SLOT_COUNT + slot))
                    delta = {name: values * np.float32(1 + index) for name, values in marker.items()}
                    path = f"/v1/pools/sum/contributions?slot=run-{slot}"
                    cluster.send_write(1, "POST", path, encode_tensors(delta), token)

        def list_versions(node):
            return cluster.send_request(node, "GET", "/v1/pools/sum/log").body["versions"]

        with ThreadPoolExecutor(6) as executor:
            list(executor.map(push_to_slot, range(SLOT_COUNT)))
        cluster.wait_for_markers(cluster.nodes, [3 * index for index in range(TEAM_COUNT * SLOT_COUNT)])
        time.sleep(2)
        cluster.isolate_nodes(READING_SIDE)
        time.sleep(10)
        for command in ["retract"] if is_control else ["deactivate", "retract"]:
            for team in range(TEAM_COUNT):
                cluster.run_checked([1], command, "sum", "--team", f"team-{team}")
        cluster.create_pool(0, "ties")
        last_sequences = {node: list_versions(node)[0]["sequence"] for node in READING_SIDE}
        cluster.limit_links([(READING_SIDE, WRITING_SIDE), (WRITING_SIDE, READING_SIDE)], 4)
        cluster.block_pairs([])
        cluster.wait_for_markers(cluster.nodes, [], 90)
        sizes = {
            node: [it["contribution_count"] for it in reversed(list_versions(node)) if it["sequence"] >= sequence]
            for node, sequence in last_sequences.items()
        }
        print(f"contributions in the versions of each node, with {SLOT_COUNT} for each team: {sizes}")
        return [
            f"node {node} published versions of {counts} contributions; expected multiples of {SLOT_COUNT}"
            for node, counts in sizes.items()
            if any(count % SLOT_COUNT for count in counts)
        ]


run_case(__doc__, find_faults)
