"""A team-wide write removes its contributions in one version.

Trigger: each of 4 teams has 1,500 contributions, of which 30 are live. Node 0 is cut off for 10 s, and an admin
retracts each team.
Expected: after the heal, node 0 drops all 30 contributions of a team in one version.
With the bug: it fetches the write's records in steps of 1,024, and publishes versions with a part of the team's
contributions.
Control: node 0 is not cut off.
"""

from concurrent.futures import ThreadPoolExecutor

from history_support import *

SLOT_COUNT, PUSH_COUNT, TEAM_COUNT = 30, 1500, 4


def run_scenario(cluster, is_control):
    tokens = [cluster.create_token(f"team-{team}", "write") for team in range(TEAM_COUNT)]

    def push_to_slot(slot):
        for team, token in enumerate(tokens):
            for index in range(slot, PUSH_COUNT, SLOT_COUNT):
                marker = create_delta(3 * (team * SLOT_COUNT + slot))
                delta = {name: values * np.float32(1 + index) for name, values in marker.items()}
                cluster.send_write(
                    1, "POST", f"{POOL_PATH}/contributions?slot=run-{slot}", encode_tensors(delta), token
                )

    with ThreadPoolExecutor(6) as executor:
        list(executor.map(push_to_slot, range(SLOT_COUNT)))
    cluster.wait_for_markers(cluster.nodes, [3 * index for index in range(TEAM_COUNT * SLOT_COUNT)])
    time.sleep(2)
    events = cluster.open_request(0, "GET", f"{POOL_PATH}/events", timeout=60)
    if not is_control:
        cluster.isolate_nodes([0])
        time.sleep(10)
    for team in range(TEAM_COUNT):
        run_command(cluster, [1], "retract", "sum", "--team", f"team-{team}")
    cluster.block_pairs([])
    sizes = []
    for line in events:
        if line.startswith(b"data:"):
            event = json.loads(line[5:])
            sizes.append((sizes[-1] if sizes else 0) + len(event["added"]) - len(event["removed"]))
            if not sizes[-1]:
                break
    print(f"contributions in the versions of node 0, with {SLOT_COUNT} for each of {TEAM_COUNT} teams: {sizes}")
    return sum(size % SLOT_COUNT != 0 for size in sizes)


run_case(run_scenario, 4)
