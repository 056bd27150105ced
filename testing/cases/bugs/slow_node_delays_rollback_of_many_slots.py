"""A node whose link is below the push rate does not serve a rollback of many busy slots while the pushes go on.

Promise: a steady stream of writes does not stop publication (25). docs/internals/distribution.md says that no
transfer starves, and that a node which cannot fetch every push of a slot "finishes one payload, publishes it, and
selects the newest". A node publishes a rollback once it holds its payloads and the earlier writes (53).
Trigger: one of 4 nodes has `--max-bandwidth 1MB`. SLOT_COUNT runs, whose payloads have 20 MB together, replace their
slots at random times, at 3 MB/s in all. An admin rolls the pool back by 10 s, which removes a harmful push.
Expected: the link carries one payload of every slot in 20 s, so the slow node serves the rollback within TIMEOUT
seconds.
With the bug: some slots advance many times while others do not advance for 80 s or more. The rollback waits for
those, so the node serves the harmful push beside pushes that are a minute newer than the rollback.
Control: 20 slots have the same bytes and the same rate.
"""

import itertools

from large_pool_support import *

SLOT_COUNT, TIMEOUT = int(os.environ.get("SLOT_COUNT", 80)), int(os.environ.get("TIMEOUT", 80))
TOTAL_SIZE, PUSH_RATE, SLOW_NODE = 20_000_000, 3_000_000, 3


def list_served_ids(cluster, node):
    response = cluster.send_request(node, "GET", "/v1/pools/chat/manifest")
    assert response.status == 200, response[:3]
    return {entry["contribution_id"] for entry in response.body["contributions"]}


def run_scenario(is_control):
    slot_count = 20 if is_control else SLOT_COUNT
    element_count, generator = TOTAL_SIZE // slot_count // 4, np.random.default_rng(0)
    values, offsets = generator.standard_normal(element_count + 100_000, "f4") * np.float32(0.01), itertools.count()
    with LargeFleet(4, 1) as cluster:
        cluster.start_nodes([0, 1, 2])
        cluster.start_nodes([SLOW_NODE], ["--max-bandwidth", "1MB"])
        cluster.wait_until_ready(cluster.nodes)
        base = encode_tensors({"bias": np.zeros(16, "f4"), "weight": generator.standard_normal(element_count, "f4")})
        cluster.send_write(0, "PUT", "/v1/pools/chat?strategy=task_arithmetic", base)
        wait_for_count(cluster, cluster.nodes, "chat", 0)
        tokens = [cluster.create_token(f"team-{slot}", "write") for slot in range(slot_count)]
        slot_by_id, is_finished = {}, threading.Event()

        def push_delta(slot, name, size):
            offset = next(offsets)
            body = encode_tensors({name: values[offset : offset + size]})
            path = f"/v1/pools/chat/contributions?slot={name}"
            return cluster.send_write(offset % 3, "POST", path, body, tokens[slot])["contribution_id"]

        def push_until_finished(slot):
            while not is_finished.is_set():
                slot_by_id[push_delta(slot, "weight", element_count)] = slot
                is_finished.wait(random.expovariate(PUSH_RATE / TOTAL_SIZE))

        threads = [threading.Thread(target=push_until_finished, args=(slot,)) for slot in range(slot_count)]
        for thread in threads:
            thread.start()
        try:
            time.sleep(10)
            earlier_digest, _ = cluster.get_version(0, "chat")
            harmful_id = push_delta(0, "bias", 16)
            time.sleep(10)
            assert wait_until(lambda: harmful_id in list_served_ids(cluster, SLOW_NODE), 40), "the push is not served"
            result = cluster.run_client([0], "rollback", "chat", earlier_digest)
            assert result.returncode == 0, result.stderr
            rollback_time, seen_ids = get_time(), list_served_ids(cluster, SLOW_NODE)
            advance_counts, served_ids = collections.Counter(), seen_ids.copy()
            while harmful_id in served_ids and get_time() < rollback_time + TIMEOUT:
                time.sleep(0.2)
                served_ids = list_served_ids(cluster, SLOW_NODE)
                advance_counts.update(slot_by_id[new_id] for new_id in served_ids - seen_ids if new_id in slot_by_id)
                seen_ids |= served_ids
                slots = [slot_by_id[served_id] for served_id in served_ids if served_id in slot_by_id]
                assert len(slots) == len(set(slots)), "a version has two contributions of one slot"
            duration = get_time() - rollback_time
            assert harmful_id not in list_served_ids(cluster, 1), "a fast node does not serve the rollback"
        finally:
            is_finished.set()
            for thread in threads:
                thread.join()
        counts = [advance_counts[slot] for slot in range(slot_count)]
        print(f"{duration:.0f} s after the rollback, the slow node serves the harmful push: {harmful_id in served_ids}")
        print(
            f"it has advanced slots {sum(counts)} times: {counts.count(0)} of them never, and one {max(counts)} times"
        )
        return int(harmful_id in served_ids)


if __name__ == "__main__":
    run_case(__doc__, run_scenario)
