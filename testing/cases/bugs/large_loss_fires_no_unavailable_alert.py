"""With over 2,048 unavailable payloads, each scrape names other ones, so `MergemeshPayloadUnavailable` cannot fire.

Promise: fleet.md and monitoring.md: an alert names an unavailable payload. deploy/alerts.yml needs one series of
`mergemesh_unavailable_payload` for 1 minute.
Trigger: 3 of 6 nodes acknowledge PUSH_COUNT pushes in a partition. They are lost just after the heal, when the others
have the records but few payloads. The script scrapes the 3 survivors every SCRAPE_INTERVAL seconds.
Expected: some payload has a series at some node in each scrape of 1 minute.
With the bug: no payload has, since the listed payloads change with each page of the monitored transfers.
Control: 1,900 pushes.
"""

import re

from large_pool_support import *

PUSH_COUNT, CONTROL_PUSH_COUNT, SCRAPE_INTERVAL = 7000, 1900, 15
HOLDERS, SURVIVORS = [0, 1, 2], [3, 4, 5]


def scrape_unavailable_hashes(cluster):
    texts = [cluster.send_request(node, "GET", "/metrics").body.decode() for node in SURVIVORS]
    return set(re.findall(r'^mergemesh_unavailable_payload\{.*payload_hash="(\w+)"', "".join(texts), re.MULTILINE))


def check_alert(is_control):
    push_count = CONTROL_PUSH_COUNT if is_control else PUSH_COUNT
    with Cluster(6, 1) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(0, "PUT", "/v1/pools/chat?strategy=task_arithmetic", encode_zero_base())
        wait_for_count(cluster, cluster.nodes, "chat", 0)
        cluster.isolate_nodes(HOLDERS)
        time.sleep(8)
        push_markers(cluster, HOLDERS, "chat", range(push_count), cluster.token, has_slots=True)
        cluster.block_pairs([])
        count_pending = lambda: cluster.send_request(3, "GET", "/v1/pools/chat/version").body["pending_count"]
        assert wait_until(lambda: count_pending() > 0.6 * push_count, 60, 0.005), "the payloads arrived too early"
        cluster.kill_nodes(HOLDERS)
        assert wait_until(lambda: scrape_unavailable_hashes(cluster), 60, 1), "no payload is unavailable"
        time.sleep(SCRAPE_INTERVAL)
        scrapes = []
        for _ in range(60 // SCRAPE_INTERVAL + 3):
            time.sleep(SCRAPE_INTERVAL * bool(scrapes))
            scrapes.append(scrape_unavailable_hashes(cluster))
        window_length = 60 // SCRAPE_INTERVAL + 1
        firing_counts = [len(set.intersection(*scrapes[start:][:window_length])) for start in range(3)]
        print(f"pending: {count_pending()}; series: {list(map(len, scrapes))}; firing alerts: {firing_counts}")
        return int(not any(firing_counts))


run_case(__doc__, check_alert)
