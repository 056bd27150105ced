"""One team's listings, within its share, delay every other team's requests at that node by seconds.

Trigger: a pool has 20,000 contributions. With a read token, 100 clients repeat `GET /contributions?limit=10000` for
20 s, which is below the limit of 128 concurrent listings. The control has 1 such client.
Expected: another team's pushes of 1 KB are acknowledged within 3 s.
With the bug: they take over 5 s or are refused, since each page is built under the node's state lock, for which the
write and the protocol wait too.
"""

from concurrent.futures import ThreadPoolExecutor

from write_semantics import *

CONTRIBUTION_COUNT, DURATION, LATENCY_LIMIT = 20_000, 20, 3


def check_latency(cluster, is_control):
    path, tokens = f"/v1/pools/{POOL}/contributions", [cluster.get_token("red"), cluster.get_token("blue")]

    def create_body(index):
        return encode_tensors({MARKER_NAMES[-1]: np.full(MARKER_TENSOR_SIZE, index + 1, "f4")})

    with ThreadPoolExecutor(12) as executor:
        list(
            executor.map(
                lambda index: cluster.send_write(index % 3, "POST", path, create_body(index), tokens[0]),
                range(CONTRIBUTION_COUNT),
            )
        )
    time.sleep(3)
    reader_token, deadline, results = cluster.create_token("reader", "read"), get_time() + DURATION, []

    def repeat_listing():
        while get_time() < deadline:
            with cluster.open_request(0, "GET", f"{path}?limit=10000", token=reader_token, timeout=60) as response:
                response.read()

    with ThreadPoolExecutor(100) as executor:
        for _ in range(1 if is_control else 100):
            executor.submit(repeat_listing)
        while get_time() < deadline:
            time.sleep(0.3)
            start_time = get_time()
            response = cluster.send_request(
                0, "POST", path, create_body(CONTRIBUTION_COUNT + len(results)), tokens[1], timeout=60
            )
            results.append((get_time() - start_time, response.code or "acknowledged"))
    longest_duration, codes = max(results)[0], collections.Counter(code for _, code in results)
    print(
        f"another team's pushes: {dict(codes)}, longest {longest_duration:.1f} s, load average {os.getloadavg()[0]:.0f}"
    )
    return longest_duration > LATENCY_LIMIT or set(codes) != {"acknowledged"}


run_case(check_latency, __doc__)
