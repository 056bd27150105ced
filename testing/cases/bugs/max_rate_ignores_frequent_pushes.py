"""`--max-rate` does not limit a team whose deltas are small beside the rate.

Promise: `--max-rate` counts a team's unencoded bytes through all nodes, and gives `overloaded` once the team is 10 s
and its running uploads ahead (docs/reference/governance.md).
Trigger: a pool has `--max-rate` of 10 MB/s. For DURATION seconds, one team pushes deltas of 256 KiB to 8 slots, as
fast as the nodes acknowledge them.
Expected: at most (DURATION + 10 s) * 10 MB/s and the running uploads are acknowledged.
With the bug: no push is refused. `RecentPushes` keeps only a team's latest 256 pushes, whose 67 MB never exceed the
allowance of 10 s * 10 MB/s.
Control: the deltas have 1 MiB.
"""

from large_pool_support import *

MAX_RATE, DURATION, BURST_DURATION, SLOT_COUNT = 10_000_000, 10, 10, 8


def run_scenario(is_control):
    element_count = (1 << 20 if is_control else 1 << 18) // 4
    with LargeFleet(3, 1, ["--replaced-retention", "1"]) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        generator = np.random.default_rng(0)
        base = encode_tensors({"weight": generator.standard_normal(element_count, "f4")})
        cluster.send_write(0, "PUT", "/v1/pools/chat?strategy=average", base)
        result = cluster.run_client([0], "pool", "policy", "chat", "--max-rate", "10MB")
        assert result.returncode == 0, result.stderr
        values = generator.standard_normal(2 * element_count, "f4") * np.float32(0.01)
        token, deadline = cluster.create_token("vision", "write"), get_time() + DURATION
        max_size = (DURATION + BURST_DURATION) * MAX_RATE + 2 * SLOT_COUNT * len(base)
        codes = []

        def push_to_slot(slot):
            for offset in range(slot, element_count, SLOT_COUNT):
                if get_time() > deadline or codes.count(None) * len(base) > 3 * max_size:
                    return
                body = encode_tensors({"weight": values[offset : offset + element_count]})
                path = f"/v1/pools/chat/contributions?slot=run-{slot}"
                codes.append(cluster.send_request(slot % 3, "POST", path, body, token).code)
                time.sleep(0.05 if codes[-1] else 0)

        map_parallel(push_to_slot, range(SLOT_COUNT))
        size = codes.count(None) * len(base)
        print(
            f"{size / 1e6:.0f} MB were acknowledged, of at most {max_size / 1e6:.0f} MB; {collections.Counter(codes)}"
        )
        assert size > max_size or "overloaded" in codes, "the pushes were slower than the limit"
        return int(size > max_size)


if __name__ == "__main__":
    run_case(__doc__, run_scenario)
