"""An admin's deactivation of a replaced contribution empties its slot on a node that lacks the replacement.

Promise: D29 and U4; slots.md, rule 3: a predecessor that was deactivated after its replacement counts while the node
serves it and the winner may still arrive.
Trigger: 6 nodes are split in halves. A team replaces the checkpoint in each of its slots, and an admin keeps each predecessor
with `deactivate`, as slots.md advises. No slot is ever empty. The other side makes one write, so the heal is a
reconciliation, which delivers records in id order.
Expected: every version of every node has one contribution of each slot.
With the bug: a `RestrictActivation` that precedes the replacement cancels the served predecessor.
Control: the team makes the same deactivations.
"""

import concurrent.futures
import contextlib

from slot_support import *

SLOT_COUNT, POOL_PATH = int(os.environ.get("SLOT_COUNT", 300)), "/v1/pools/sum"
WRITING_SIDE, READING_SIDE = [0, 2, 4], [1, 3, 5]


def find_faults(is_control):
    def push_checkpoint(slot, step):
        body = encode_tensors(create_delta(3 * (2 * slot + step)))
        return cluster.send_write(0, "POST", f"{POOL_PATH}/contributions?slot=run-{slot}", body, token)[
            "contribution_id"
        ]

    def replace_checkpoint(slot):
        push_checkpoint(slot, 1)
        path = f"{POOL_PATH}/contributions/{predecessor_ids[slot]}/deactivate"
        cluster.send_write(0, "POST", path, token=token if is_control else None)

    def record_sizes(node):
        size = 0
        with (
            contextlib.suppress(OSError, http.client.HTTPException),
            cluster.open_request(node, "GET", f"{POOL_PATH}/events", timeout=300) as response,
        ):
            for event in (json.loads(line[5:]) for line in response if line.startswith(b"data:")):
                size += len(event["added"]) - len(event["removed"])
                sizes[node].append(size)

    sizes = collections.defaultdict(list)
    with SlotCluster(6) as cluster, concurrent.futures.ThreadPoolExecutor(8) as executor:
        start_cluster(cluster)
        token = cluster.create_token("research", "write")
        predecessor_ids = list(executor.map(push_checkpoint, range(SLOT_COUNT), [0] * SLOT_COUNT))
        cluster.wait_for_markers(cluster.nodes, [6 * slot for slot in range(SLOT_COUNT)], 60)
        for node in cluster.nodes:
            threading.Thread(target=record_sizes, args=[node], daemon=True).start()
        cluster.isolate_nodes(WRITING_SIDE)
        time.sleep(9)
        list(executor.map(replace_checkpoint, range(SLOT_COUNT)))
        cluster.create_pool(READING_SIDE[0], "ties")
        cluster.block_pairs([])
        cluster.wait_for_markers(cluster.nodes, [6 * slot + 3 for slot in range(SLOT_COUNT)], 90)
        return [
            f"node {node} published a version with {min(sizes[node])} of {SLOT_COUNT} slots"
            for node in cluster.nodes
            if min(sizes[node]) < SLOT_COUNT
        ]


run_case(__doc__, find_faults)
