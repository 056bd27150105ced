"""Requests at a documented maximum take memory that no share of --memory-limit covers, and end the node.

Promise: capacity.md: a node stays within its memory limit. http-api.md: a request past a limit gets `overloaded`.
Trigger: 3 nodes have a data limit of LIMIT_MIB. Each scenario sends one of the maxima of http-api.md to node 0, from
TEAM_COUNT teams. SCENARIOS selects some, separated by commas.
Expected: no node ends, and each request succeeds or gets `overloaded`.
With the bug: node 0 aborts with "memory allocation failed".
Control: the nodes have 8 GiB.
"""

import contextlib
import io
import tarfile

from large_pool_support import *
from merge_support import list_ended_nodes

LIMIT_MIB, TEAM_COUNT = int(os.environ.get("LIMIT_MIB", 256)), 4
CONTRIBUTION_COUNT = int(os.environ.get("CONTRIBUTION_COUNT", 5000))
POOL_PATH, MAX_HEADER_SIZE = "/v1/pools/chat", 16 << 20


def create_pool(cluster, base):
    return cluster.send_request(0, "PUT", f"{POOL_PATH}?strategy=task_arithmetic", base, timeout=120)


def encode_ones(size):
    return encode_tensors({"weight": np.ones(size // 4, "f4")})


def describe_status(response):
    return response.code or str(response.status)


def send_burst(cluster, count, method, create_path, body=b"", held_size=0):
    """Sends `count` requests without their last `held_size` bytes, and then those. It reads only the status lines."""
    tokens = [cluster.create_token(f"team-{index}", "admin") for index in range(TEAM_COUNT)]
    connections, body = [socket.socket() for _ in range(count)], memoryview(body)

    def send_start(index):
        head = f"{method} {create_path(index)} HTTP/1.1\r\nHost: node\r\nContent-Length: {len(body)}\r\n"
        head += f"Authorization: Bearer {tokens[index % TEAM_COUNT]}\r\n\r\n"
        connection = connections[index]
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        connection.settimeout(40)
        with contextlib.suppress(OSError):
            connection.connect((cluster.get_host(0), HTTP_PORT))
            connection.sendall(head.encode())
            connection.sendall(body[: len(body) - held_size])

    def read_status(connection):
        with contextlib.suppress(OSError):
            connection.sendall(body[len(body) - held_size :])
        with contextlib.suppress(OSError):
            return connection.recv(12)[9:].decode() or "closed"
        return "closed"

    map_parallel(send_start, range(count), min(count, 200))
    time.sleep(2)
    statuses = map_parallel(read_status, connections, min(count, 200))
    time.sleep(1)
    for connection in connections:
        connection.close()
    time.sleep(1)
    return statuses


def send_large_header(cluster, name_size):
    tensor_count = MAX_HEADER_SIZE // (name_size + 62)
    base = encode_tensors({f"{index:0{name_size}}": np.ones(1, "f4") for index in range(tensor_count)})
    response = create_pool(cluster, base)
    if response.code:
        return [response.code]
    statuses = send_burst(cluster, 8, "POST", lambda _: f"{POOL_PATH}/contributions", base, 100)
    wait_for_count(cluster, cluster.nodes, "chat", int("201" in statuses))
    return statuses


def send_many_large_headers(cluster):
    """Each delta has about the largest header that the node admits, and the merge after a restart reads them all."""
    names = [f"{index:06}" for index in range(min(MAX_HEADER_SIZE, (LIMIT_MIB << 20) // 64) // 80)]
    encode_values = lambda value: encode_tensors({name: np.full(1, value, "f4") for name in names})
    responses = [create_pool(cluster, encode_values(0))]
    for value in range(1, 25):
        responses.append(
            cluster.send_request(0, "POST", f"{POOL_PATH}/contributions", encode_values(value), timeout=60)
        )
    wait_for_count(cluster, cluster.nodes, "chat", 24)
    cluster.kill_nodes([0])
    start_limited_nodes(cluster, cluster.limit_mib, large_fleet)
    wait_for_count(cluster, cluster.nodes, "chat", 24)
    return list(map(describe_status, responses))


def send_many_tensors(cluster):
    return send_large_header(cluster, 6)


def send_long_names(cluster):
    return send_large_header(cluster, 1024)


def send_large_model(cluster):
    model = encode_ones(int(os.environ.get("MODEL_MIB", 300)) << 20)
    responses = [create_pool(cluster, model)]
    responses.append(cluster.send_request(0, "POST", f"{POOL_PATH}/contributions", model, timeout=120))
    wait_for_count(cluster, cluster.nodes, "chat", 1, 120)
    return [*map(describe_status, responses), *send_burst(cluster, 200, "GET", lambda _: f"{POOL_PATH}/model")]


def send_archive(cluster):
    create_pool(cluster, encode_ones(64))
    archive, content = io.BytesIO(), b'"' + b"a" * (127 << 20) + b'"'
    with tarfile.open(fileobj=archive, mode="w") as writer:
        entry = tarfile.TarInfo("tokenizer.json")
        entry.size = len(content)
        writer.addfile(entry, io.BytesIO(content))
    return [describe_status(cluster.send_request(0, "PUT", f"{POOL_PATH}/files", archive.getvalue(), timeout=60))]


def send_json_bodies(cluster):
    create_pool(cluster, encode_ones(64))
    body = b'{"loss": 1}'.ljust(4 << 20)
    return send_burst(cluster, 200, "POST", lambda _: f"{POOL_PATH}/annotations?version=latest", body, 1)


def send_annotations(cluster):
    create_pool(cluster, encode_ones(64))
    path = f"{POOL_PATH}/annotations?version=latest"
    for start in range(0, 1024, 32):
        values = {f"{index:0128}": "v" * 1024 for index in range(start, start + 32)}
        cluster.send_write(0, "POST", path, json.dumps(values).encode())
    return send_burst(cluster, 200, "GET", lambda _: path)


def send_pins(cluster):
    create_pool(cluster, encode_ones(64))
    requests = [("PUT", f"pins/pin-{index}") for index in range(1000)]
    requests += [("POST", f"channels/channel-{index}") for index in range(600)]
    map_parallel(lambda it: cluster.send_write(0, it[0], f"{POOL_PATH}/{it[1]}?version=latest"), requests, 8)
    return send_burst(cluster, 200, "GET", lambda index: f"{POOL_PATH}/{['pins', 'channels'][index // 4 % 2]}")


def send_uploads(cluster):
    delta = encode_ones(4 << 20)
    create_pool(cluster, delta)
    return send_burst(cluster, 200, "POST", lambda _: f"{POOL_PATH}/contributions", delta, 1)


def send_request_headers(cluster):
    connections = []
    for _ in range(2100):
        with contextlib.suppress(OSError):
            connections.append(socket.create_connection((cluster.get_host(0), HTTP_PORT), 20))
            connections[-1].sendall(b"GET /healthz HTTP/1.1\r\nCookie: " + b"x" * 32_000)
    time.sleep(2)
    return [describe_status(cluster.send_request(0, "GET", "/v1/status"))]


def send_waits(cluster):
    create_pool(cluster, encode_ones(64))
    live_id = cluster.send_write(0, "POST", f"{POOL_PATH}/contributions", encode_ones(64))["contribution_id"]
    return send_burst(cluster, 1600, "GET", lambda _: f"{POOL_PATH}/wait?excludes={live_id}&timeout=4")


def send_reads_of_large_pool(cluster):
    create_pool(cluster, encode_zero_base())
    ids = push_markers(cluster, cluster.nodes, "chat", range(CONTRIBUTION_COUNT), cluster.token)
    wait_for_count(cluster, cluster.nodes, "chat", CONTRIBUTION_COUNT)
    cluster.send_write(0, "POST", f"{POOL_PATH}/channels/production?version=latest")
    cluster.retract_contribution(0, ids[0], "chat")
    statuses = []
    for count, path in [
        (1600, "events"),
        (1600, "events?channel=production"),
        (200, "manifest"),
        (200, "manifest?version=production"),
        (200, "model?version=production"),
        (200, "contributions?limit=10000"),
        (200, "audit"),
        (200, "diff?from=production&to=latest"),
        (200, "model?without={id}"),
    ]:
        burst = send_burst(cluster, count, "GET", lambda it, path=path: f"{POOL_PATH}/{path.format(id=ids[1 + it])}")
        print(f"  {path}: {dict(collections.Counter(burst))}", flush=True)
        statuses += burst
    return statuses


SCENARIOS = [
    *(
        send_many_large_headers,
        send_many_tensors,
        send_long_names,
        send_large_model,
        send_archive,
        send_json_bodies,
        send_annotations,
    ),
    *(send_pins, send_uploads, send_request_headers, send_waits, send_reads_of_large_pool),
]


def check_scenario(scenario, limit_mib):
    with LargeFleet(3, 1) as cluster:
        cluster.limit_mib = limit_mib
        start_limited_nodes(cluster, limit_mib, large_fleet)
        samples, stop = [], threading.Event()

        def sample_memory():
            while not stop.wait(0.02):
                with contextlib.suppress(OSError, KeyError):
                    samples.append(read_anonymous_mib(cluster, 0))

        sampler = threading.Thread(target=sample_memory, daemon=True)
        sampler.start()
        try:
            statuses = collections.Counter(scenario(cluster))
        except AssertionError as error:
            statuses = collections.Counter([str(error)])
        stop.set()
        sampler.join()
        violations = [describe_end(cluster, node) for node in list_ended_nodes(cluster)]
        # Past the limit of connections, a node closes those that are idle.
        violations += sorted(set(statuses) - {"200", "201", "429", "overloaded", "closed"})
        print(f"{scenario.__name__}: {dict(statuses)}, at most {max(samples)} MiB; {violations}", flush=True)
        return len(violations)


def run_scenarios(is_control):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    names = os.environ.get("SCENARIOS")
    scenarios = [it for it in SCENARIOS if not names or it.__name__.removeprefix("send_") in names.split(",")]
    return sum(check_scenario(scenario, 8192 if is_control else LIMIT_MIB) for scenario in scenarios)


if __name__ == "__main__":
    run_case(__doc__, run_scenarios)
