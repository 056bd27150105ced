"""One team's reads of the served manifest, or of pages of 256 entries, still delay other teams' pushes by seconds.

Promise: a team's requests within its share delay only that team.
Trigger: a pool has 20,000 contributions. With a read token, 100 clients repeat `GET /manifest` for 10 s, and then
`GET /contributions?limit=256`.
Expected: another team's pushes of 1 KB are acknowledged within 3 s, as they are beside pages of 10,000 entries.
With the bug: they take several seconds or are refused. Neither read waits for its team's turn in `BulkReads`.
Control: the 100 clients list pages of 10,000 entries.
"""

from concurrent.futures import ThreadPoolExecutor

from write_semantics import *

CONTRIBUTION_COUNT, DURATION, LATENCY_LIMIT, CLIENT_COUNT = 20_000, 10, 3, 100
PUSH_PATH = f"/v1/pools/{POOL}/contributions"


def create_body(index):
    return encode_tensors({MARKER_NAMES[-1]: np.full(MARKER_TENSOR_SIZE, index + 1, "f4")})


def check_pushes(cluster, resource, first_index):
    """Returns whether a push is slow or refused while the clients read `resource`."""
    reader_token, deadline, results = cluster.create_token("reader", "read"), get_time() + DURATION, []

    def repeat_read():
        while get_time() < deadline:
            with cluster.open_request(0, "GET", f"/v1/pools/{POOL}/{resource}", None, reader_token, 60) as response:
                response.read()

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        for _ in range(CLIENT_COUNT):
            executor.submit(repeat_read)
        while get_time() < deadline:
            time.sleep(0.3)
            start_time, body = get_time(), create_body(first_index + len(results))
            response = cluster.send_request(0, "POST", PUSH_PATH, body, cluster.get_token("blue"), timeout=60)
            results.append((get_time() - start_time, response.code or "acknowledged"))
    longest_duration, codes = max(results)[0], collections.Counter(code for _, code in results)
    print(f"{resource}: {dict(codes)}, longest {longest_duration:.1f} s, load average {os.getloadavg()[0]:.0f}")
    return longest_duration > LATENCY_LIMIT or set(codes) != {"acknowledged"}


def check_latency(cluster, is_control):
    token = cluster.get_token("red")
    cluster.get_token("blue")
    push_delta = lambda index: cluster.send_write(index % 3, "POST", PUSH_PATH, create_body(index), token)
    with ThreadPoolExecutor(12) as executor:
        list(executor.map(push_delta, range(CONTRIBUTION_COUNT)))
    time.sleep(3)
    resources = ["contributions?limit=10000"] if is_control else ["manifest", "contributions?limit=256"]
    return any([check_pushes(cluster, it, CONTRIBUTION_COUNT + 100 * index) for index, it in enumerate(resources)])


run_case(check_latency, __doc__)
