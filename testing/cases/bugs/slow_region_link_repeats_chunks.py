"""Over a slow link between two regions, the same chunks cross several times, so convergence takes several times the
link's time.

Promise: one digest within 60 s, if the transfer fits in that time; a payload enters each region about once.
Trigger: 8 nodes in 2 regions, with 12 Mbit/s in each direction between them. 6 deltas of 6 MB are pushed to region
0, which the link carries in 25 s. Control: 4 Gbit/s.
Expected: all nodes serve them within 60 s of the last acknowledgement, and less than twice their size crosses the
link.
With the bug: no convergence after 130 s, by when more than 5 times their size has crossed the link.
"""

import re

from slot_support import *

DELTA_INDEXES, BULK_SIZE, LINK_MBIT = [2, 5, 8, 11, 14, 17], 1_500_000, 12


def read_sent_bytes():
    text = subprocess.run(
        "tc -s class show dev lo classid 1:1".split(), capture_output=True, text=True, check=True
    ).stdout
    return int(re.search(r"Sent (\d+) bytes", text).group(1))


def find_faults(is_control):
    set_ethernet_mtu()
    with SlotCluster(8, bulk_size=BULK_SIZE) as cluster:
        entry_region, other_region = cluster.nodes[0::2], cluster.nodes[1::2]
        start_cluster(cluster)
        time.sleep(3)  # The overlay opens its remaining links.
        rate_mbit = 4000 if is_control else LINK_MBIT
        cluster.limit_links([(entry_region, other_region), (other_region, entry_region)], rate_mbit)
        bodies, start_time, ack_times = [encode_tensors(create_delta(index)) for index in DELTA_INDEXES], get_time(), []

        def push_body(node, body):
            response = cluster.send_request(node, "POST", "/v1/pools/sum/contributions", body, timeout=150)
            ack_times.append((round(get_time() - start_time, 1), response.status))

        pushes = [
            threading.Thread(target=push_body, args=(entry_region[index % 4], body))
            for index, body in enumerate(bodies)
        ]
        [push.start() for push in pushes]
        count_served = lambda node: cluster.send_request(node, "GET", "/v1/pools/sum/version").body.get(
            "contribution_count"
        )
        has_converged = wait_until(lambda: all(count_served(node) == len(bodies) for node in cluster.nodes), 130, 0.5)
        duration, total_size = get_time() - start_time, sum(map(len, bodies))
        factor, link_seconds = read_sent_bytes() / total_size, total_size * 8 / rate_mbit / 1e6
        [push.join() for push in pushes]
        print(
            f"converged: {bool(has_converged)} after {duration:.0f} s (link: {link_seconds:.0f} s); {factor:.1f} times the payloads' size crossed; (seconds, status) of the pushes: {ack_times}"
        )
        print(
            "backup imports:", sum(cluster.get_metric(node, "mergemesh_backup_imports_total") for node in other_region)
        )
        faults = [f"convergence takes {duration:.0f} s or more, and the link needs {link_seconds:.0f} s"] * (
            duration > ack_times[-1][0] + 60 or not has_converged
        )
        return faults + [f"the payloads crossed the link {factor:.1f} times"] * (factor >= 2)


run_case(__doc__, find_faults)
