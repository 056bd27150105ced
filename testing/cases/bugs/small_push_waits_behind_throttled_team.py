"""While one team overloads the link to the second region, another team's push of 1 KiB waits for that team's whole backlog.

Promise: docs/internals/distribution.md ("Another team's push waits for about one payload of that team").
Trigger: 3 of 6 nodes are a region that receives at 8 Mbit/s, so a 2 MB delta takes it 2 s. One team keeps 8 pushes of that
size running. From 30 s on, which is after the onset of the back-pressure, another team pushes 1 KiB at a time.
Expected: each of those is acknowledged within 10 s, which is 5 payloads.
With the bug: some take over 10 s.
Control: no rate limit.
"""

from concurrent.futures import ThreadPoolExecutor

from leads_support import *

FAST_NODES, SLOW_NODES, PUSH_COUNT = [0, 2, 4], [1, 3, 5], 32
ONSET_SECONDS, END_SECONDS, MAX_ACKNOWLEDGEMENT_SECONDS = 30, 90, 10


def find_violations(is_control):
    with FaultCluster(6, bulk_size=500_000) as cluster, ThreadPoolExecutor(8) as executor:
        set_ethernet_mtu()
        start_cluster(cluster)
        heavy_token, light_token = cluster.create_token("heavy", "write"), cluster.create_token("light", "write")
        if not is_control:
            cluster.limit_links([(FAST_NODES, SLOW_NODES)], 8)
        for index in range(PUSH_COUNT):
            executor.submit(cluster.push_file, FAST_NODES[index % 3], 3 * index + 2, "--force", token=heavy_token)
        end_time, durations = get_time() + END_SECONDS, []
        time.sleep(ONSET_SECONDS)
        while get_time() < end_time:
            start_time = get_time()
            cluster.push_file(0, 3 * (100 + len(durations)), token=light_token)
            durations.append(round(get_time() - start_time, 1))
            time.sleep(3)
        print("seconds until the acknowledgement:", durations)
        executor.shutdown(wait=False, cancel_futures=True)
        return [f"a push of 1 KiB has taken {it} s" for it in durations if it > MAX_ACKNOWLEDGEMENT_SECONDS]


run_case(find_violations)
