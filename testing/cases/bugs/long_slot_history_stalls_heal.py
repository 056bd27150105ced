"""A node reaches the fleet's digest within 60 s of a heal, and no write costs so much that it stalls a node.

Trigger: node 0 of 4 is cut off while one slot gets 6,000 small pushes. The partition heals.
Expected: node 0 has the fleet's digest within 60 s, and answers each request within 5 s meanwhile.
With the bug: it uses a whole core for minutes and leaves requests unanswered for many seconds, since each record
makes it read and sort the slot's whole history under the state lock.
Control: the same pushes go to 200 slots.
"""

from concurrent.futures import ThreadPoolExecutor

from slot_support import *

PUSH_COUNT, MAX_LATENCY = 6000, 5


def find_faults(is_control):
    with SlotCluster(4) as cluster:
        start_cluster(cluster)

        def push_checkpoint(index):
            path = f"/v1/pools/sum/contributions?slot=run-{index % 200 if is_control else 0}"
            body = encode_tensors({MARKER_NAMES[0]: np.full(MARKER_TENSOR_SIZE, index + 1, "f4")})
            cluster.send_write(1, "POST", path, body)

        def get_cpu_time():
            fields = Path(f"/proc/{cluster.processes[0].pid}/stat").read_text().split()
            return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

        def has_converged():
            request_time = get_time()
            response = cluster.send_request(0, "GET", "/v1/pools/sum/version", timeout=60)
            latencies.append(get_time() - request_time)
            return response.status == 200 and response.body["set_digest"] == cluster.get_digest(1)

        push_checkpoint(0)
        cluster.wait_for_markers(cluster.nodes, list(range(MARKER_TENSOR_SIZE)))
        cluster.isolate_nodes([0])
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(push_checkpoint, range(1, PUSH_COUNT)))
        time.sleep(2)
        latencies, start_cpu_time, start_time = [], get_cpu_time(), get_time()
        cluster.block_pairs([])
        is_converged = wait_until(has_converged, CONVERGENCE_TIMEOUT, 0.1)
        print(
            f"converged: {bool(is_converged)} after {get_time() - start_time:.0f} s; CPU time of node 0: "
            f"{get_cpu_time() - start_cpu_time:.1f} s; longest request: {max(latencies):.1f} s"
        )
        faults = [] if is_converged else [f"node 0 has another digest {CONVERGENCE_TIMEOUT} s after the heal"]
        return faults + [f"a request took {max(latencies):.1f} s"] * (max(latencies) > MAX_LATENCY)


run_case(__doc__, find_faults)
