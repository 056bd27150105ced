"""While one node has failed, two simultaneous `promote --expect V` both succeed on the connected rest of the fleet.

Promise: W22: `promote` "gives `conflict` if the channel moves while it runs, or does not have the version of `--expect`".
versions.md exempts only "two sides of a partition".
Trigger: 6 nodes run in 2 regions, with a round trip of 200 ms. One node is paused, as when its machine fails. Before it is
marked down, two release jobs promote different versions with one `expect`, over HTTP, through one node of each region.
The script does that for 48 channels, since a hash selects each one's arbiter.
Each request starts within 0.6 s.
Expected: at most one request of each pair succeeds.
With the bug: if the failed node is the arbiter, both requests go on without a reservation after 2 s, succeed, and report the
same `sequence`. A hash selects the version that the channel serves.
Control: no node fails.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from write_semantics import *

sys.path += [str(parent / "history") for parent in Path(__file__).resolve().parents[:3]]
from history_fleet import ROUND_TRIPS_MS, Fleet  # noqa: E402

ROUND_TRIPS_MS[0][1] = ROUND_TRIPS_MS[1][0] = 200
CHANNEL_COUNT, FAILED_NODE, MAX_START_DELAY = 48, 4, 0.6
ENTRY_NODE_PAIRS = [(first, second) for first in (0, 2) for second in (1, 3, 5)]


class RegionalCluster(TeamCluster, Fleet):
    pass


def check_promotions(cluster, is_control):
    digests = []
    for name in "ABC":
        cluster.push_checked("red", name, "--wait", "fleet")
        digests.append(cluster.run_checked("admin", "pin", POOL, f"with-{name}")["set_digest"])
    channels = [f"channel-{index}" for index in range(CHANNEL_COUNT)]

    def promote_version(channel, node, query):
        time.sleep(random.random() * MAX_START_DELAY)
        path = f"/v1/pools/{POOL}/channels/{channel}?{query}&request_id={random.getrandbits(64)}"
        return cluster.send_request(node, "POST", path, timeout=40)

    with ThreadPoolExecutor(2 * CHANNEL_COUNT) as executor:
        for nodes in ENTRY_NODE_PAIRS:
            responses = executor.map(lambda it: promote_version(it, 0, f"version={digests[0]}"), channels)
            assert not any([response.code for response in responses]), "a first promotion has failed"
            time.sleep(1)
            cluster.signal_nodes([] if is_control else [FAILED_NODE], signal.SIGSTOP)
            queries = [f"version={digest}&expect={digests[0]}" for digest in digests[1:]]
            futures = [
                [executor.submit(promote_version, channel, *it) for it in zip(nodes, queries)] for channel in channels
            ]
            pairs = [[future.result() for future in pair] for pair in futures]
            doubles = [pair for pair in pairs if not any(response.code for response in pair)]
            print(f"nodes {nodes}: both requests succeed in {len(doubles)} of {len(pairs)} pairs")
            if doubles:
                print([(it.body["name"], it.body["sequence"], it.body["set_digest"][:8]) for it in doubles[0]])
                return True
            cluster.signal_nodes([FAILED_NODE], signal.SIGCONT)
            time.sleep(0 if is_control else 2)
    return False


run_case(check_promotions, __doc__, RegionalCluster, node_count=6, has_delay=True)
