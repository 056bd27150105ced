"""During a burst, pushes are acknowledged by 3 nodes of one region, although the other region is reachable throughout.

Trigger: two regions of 3 nodes, joined by a link of 100 Mbit/s with a short queue. There is no fault. Six pushes of
40 MiB start 0.5 s apart in region 0. A probe measures the round trip through the same link.
Expected: each acknowledgement names a node of region 1, as docs/internals/architecture.md says for a reachable region.
With the bug: some name only nodes of region 0, and no node of region 1 holds their payload at that time.
`--control` sends the same pushes one after another.
"""

import socket
from concurrent.futures import ThreadPoolExecutor

from storage_support import *

ELEMENT_COUNTS, PUSH_COUNT = {"weight": 10 * MIB}, 6
LOCAL_NODES, REMOTE_NODES = [0, 2, 4], [1, 3, 5]


def limit_region_link():
    commands = [
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 100mbit burst 128k quantum 65536",
        "qdisc add dev lo parent 1:1 bfifo limit 4mb",
    ]
    commands += [
        f"filter add dev lo parent 1: protocol ip u32 match ip src 127.0.1.{source + 1} match ip dst 127.0.1.{target + 1} flowid 1:1"
        for source in LOCAL_NODES
        for target in REMOTE_NODES
    ]
    for command in commands:
        subprocess.run(["tc", *command.split()], check=True)


def measure_delays(delays):
    with (
        socket.create_server(("127.0.1.2", 0)) as server,
        socket.create_connection(server.getsockname(), source_address=("127.0.1.1", 0)) as sender,
    ):
        receiver = server.accept()[0]
        while True:
            start_time = get_time()
            sender.send(b"x")
            receiver.recv(1)
            delays.append(get_time() - start_time)
            time.sleep(0.1)


def check_regions(is_control):
    with DiskCluster(6) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(
            0, "PUT", "/v1/pools/lab?strategy=task_arithmetic", create_random_tensors(0, ELEMENT_COUNTS, 1)
        )
        cluster.wait_for_set(cluster.nodes, set(), "lab")
        regions = {cluster.get_node_id(node): node % 2 for node in cluster.nodes}
        bodies, delays = [create_random_tensors(index + 1, ELEMENT_COUNTS) for index in range(PUSH_COUNT)], []
        limit_region_link()
        threading.Thread(target=measure_delays, args=(delays,), daemon=True).start()

        def push_delta(index):
            time.sleep(0 if is_control else index / 2)
            start_time = get_time()
            response = cluster.send_request(
                LOCAL_NODES[index % 3], "POST", "/v1/pools/lab/contributions", bodies[index], timeout=150
            )
            assert response.status == 201, response
            replica_regions = [regions[node_id] for node_id in response.body["replicas"]]
            remote_holders = cluster.list_holders(response.body["payload_hash"], REMOTE_NODES)
            print(
                f"push {index}: {get_time() - start_time:.1f} s, regions of the replicas {replica_regions}, holders in region 1 {remote_holders}"
            )
            return 1 not in replica_regions

        with ThreadPoolExecutor(1 if is_control else PUSH_COUNT) as executor:
            single_region_count = sum(executor.map(push_delta, range(PUSH_COUNT)))
        print(
            f"{single_region_count} of {PUSH_COUNT} in one region; longest delay of the link {max(delays):.2f} s; load average {os.getloadavg()[0]:.0f}"
        )
        return single_region_count > 0


run_check(check_regions)
