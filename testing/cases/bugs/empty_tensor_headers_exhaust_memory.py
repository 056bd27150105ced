"""Promise 42: an invalid payload gets an error that names the cause. Capacity.md: a node honors its resource limits.

Trigger: a node has RLIMIT_DATA of 1 GiB. One team sends 8 concurrent pushes, each with a 16 MB header of 640,000 empty
tensors whose entries are JSON arrays.
Expected: each gets a client error, and the node keeps running, as with padded headers of that size (--control).
With the bug: each header takes about 280 MB, and the node aborts.
"""

import resource
from concurrent.futures import ThreadPoolExecutor

from operations import *


def check_case(is_control):
    with OperatedCluster(3) as cluster:
        limits = resource.prlimit(0, resource.RLIMIT_DATA, (1 << 30, resource.RLIM_INFINITY))
        cluster.start_nodes([0])
        resource.setrlimit(resource.RLIMIT_DATA, limits)
        start_cluster(cluster)
        tensors = {f"{index:x}": ["F32", [0], [0, 0]] for index in range(1 if is_control else 640_000)}
        header = json.dumps(tensors, separators=(",", ":")).encode().ljust(16_600_000)
        body, token = struct.pack("<Q", len(header)) + header, cluster.create_token("vision", "write")
        send_push = lambda _: cluster.send_request(0, "POST", "/v1/pools/sum/contributions", body, token).code
        with ThreadPoolExecutor(8) as executor:
            print(list(executor.map(send_push, range(8))))
        exit_status = wait_until(cluster.processes[0].poll, 3)
        return [f"node 0 exited with status {exit_status}"] if exit_status else []


run_case(check_case)
