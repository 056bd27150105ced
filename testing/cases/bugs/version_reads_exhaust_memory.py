"""One team's concurrent reads of a large pool take memory in proportion to their number.

Promise: a node honors its resource limits, and refuses a request past its team's share.
Trigger: a pool has 20,000 contributions. With a read token, 120 clients at once request a difference, a page, a log
with details, or the manifests or models of old versions. No client reads its body until all have a status.
Expected: each gets a response or `overloaded`, and the node's resident memory grows by less than 300 MB.
With the bug: it grows by over 1 GB. Control: 4 clients.
"""

import http.client
from concurrent.futures import ThreadPoolExecutor

from write_semantics import *

CONTRIBUTION_COUNT, MAX_GROWTH_MB = 20_000, 300
POOL_PATH = f"/v1/pools/{POOL}"


def read_memory_mb(process_id, field):
    with open(f"/proc/{process_id}/status") as file:
        return next(int(line.split()[1]) for line in file if line.startswith(field)) // 1000


def measure_peak_mb(cluster, token, resources):
    def send_read(resource):
        connection = http.client.HTTPConnection("127.0.2.1", HTTP_PORT, timeout=300)
        connection.request("GET", f"{POOL_PATH}/{resource}", headers={"Authorization": f"Bearer {token}"})
        return connection, connection.getresponse()

    process_id, peak_mb = cluster.processes[0].pid, 0
    with ThreadPoolExecutor(len(resources)) as executor:
        reads = [executor.submit(send_read, resource) for resource in resources]
        while not all(read.done() for read in reads):
            time.sleep(0.01)
            peak_mb = max(peak_mb, read_memory_mb(process_id, "RssAnon"))
    statuses = collections.Counter(read.result()[1].status for read in reads)
    for read in reads:
        read.result()[0].close()
    print(f"{resources[0][:20]}: {dict(statuses)}, {peak_mb} MB", flush=True)
    assert 200 in statuses and set(statuses) <= {200, 429}, statuses
    return peak_mb


def check_memory(cluster, is_control):
    token, reader_token = cluster.get_token("red"), cluster.create_token("reader", "read")

    def push_delta(index):
        body = encode_tensors({MARKER_NAMES[-1]: np.full(MARKER_TENSOR_SIZE, index + 1, "f4")})
        cluster.send_write(index % 3, "POST", f"{POOL_PATH}/contributions", body, token)

    get_version = lambda: cluster.send_request(0, "GET", f"{POOL_PATH}/version").body
    first_digest, client_count, digests = get_version()["set_digest"], 4 if is_control else 120, []
    with ThreadPoolExecutor(12) as executor:
        list(executor.map(push_delta, range(CONTRIBUTION_COUNT)))
    for index in range(CONTRIBUTION_COUNT, CONTRIBUTION_COUNT + client_count):
        push_delta(index)
        assert wait_until(lambda index=index: get_version().get("contribution_count") == index + 1, 120, 0.02)
        digests.append(get_version()["set_digest"])
    initial_mb, peaks = read_memory_mb(cluster.processes[0].pid, "RssAnon"), []
    print(f"before the reads: {initial_mb} MB")
    for resources in [
        [f"model?version={digests[0]}"] * client_count,
        [f"model?version={digest}" for digest in digests],
        ["log?details=true&limit=100"] * client_count,
        [f"manifest?version={digest}" for digest in digests],
        ["contributions?limit=10000"] * client_count,
        [f"diff?from={first_digest}&to={digest}" for digest in digests],
    ]:
        peaks.append(measure_peak_mb(cluster, reader_token, resources))
        time.sleep(1)
    return max(peaks) - initial_mb >= MAX_GROWTH_MB


run_case(check_memory, __doc__)
