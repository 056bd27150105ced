"""A replacement never gives a version with neither delta. Only the retraction of a slot's winner empties it.

Trigger: during a partition, each of 250 slots gets two new checkpoints, and the first of them is retracted after it
was replaced. So no slot is ever empty. The other side makes one later write, so that the heal needs a
reconciliation, which delivers more than 1,024 records in steps, in id order.
Expected: every version on the other side has one contribution of each slot.
With the bug: its nodes publish versions that lack dozens of slots. They take the retracted checkpoint for the
winner, and then do not return to the predecessor that they hold.
Control: the other side makes no write, so the same records arrive in time order.
"""

import concurrent.futures

from history_support import *

SLOT_COUNT, WRITING_SIDE, READING_SIDE = 250, [0, 2, 4], [1, 3, 5]


def run_scenario(cluster, is_control):
    def push_checkpoint(slot, step):
        body = encode_tensors(create_delta(3 * (3 * slot + step)))
        return cluster.send_write(0, "POST", f"{POOL_PATH}/contributions?slot=run-{slot}&head={get_head(slot)}", body)[
            "contribution_id"
        ]

    def get_head(slot):
        return cluster.send_request(0, "GET", f"{POOL_PATH}/head?slot=run-{slot}").body["head"]

    def replace_twice(slot):
        intermediate_id = push_checkpoint(slot, 1)
        push_checkpoint(slot, 2)
        cluster.retract_contribution(0, intermediate_id)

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
    with concurrent.futures.ThreadPoolExecutor(16) as executor:
        list(executor.map(push_checkpoint, range(SLOT_COUNT), [0] * SLOT_COUNT))
        cluster.wait_for_markers(cluster.nodes, [9 * slot for slot in range(SLOT_COUNT)], 60)
        for node in cluster.nodes:
            threading.Thread(target=record_sizes, args=[node], daemon=True).start()
        cluster.isolate_nodes(WRITING_SIDE)
        time.sleep(9)
        list(executor.map(replace_twice, range(SLOT_COUNT)))
    if not is_control:
        cluster.create_pool(READING_SIDE[0], "ties")
    cluster.block_pairs([])
    cluster.wait_for_markers(cluster.nodes, [9 * slot + 6 for slot in range(SLOT_COUNT)], 90)
    minimum_sizes = {node: min(sizes[node]) for node in cluster.nodes}
    print(f"the smallest version of each node, of {SLOT_COUNT} slots: {minimum_sizes}")
    return sum(size < SLOT_COUNT for size in minimum_sizes.values())


run_case(run_scenario, 6)
