"""A pool with many small contributions, each of which sets one element of the model."""

import resource
import selectors
import socket

import large_fleet
from large_fleet import *
from merge_support import describe_end, read_anonymous_mib, start_limited_nodes

TENSOR_SIZE, TENSOR_COUNT = 512, 128


def encode_zero_base():
    return encode_tensors({f"marker.{index:03}": np.zeros(TENSOR_SIZE, "f4") for index in range(TENSOR_COUNT)})


def encode_marker_delta(index):
    marker = np.zeros(TENSOR_SIZE, "f4")
    marker[index % TENSOR_SIZE] = 1
    return encode_tensors({f"marker.{index // TENSOR_SIZE:03}": marker})


def push_markers(cluster, nodes, pool, indexes, token, has_slots=False):
    """Pushes one delta for each index, and returns the contribution ids."""

    def push_marker(index):
        path = f"/v1/pools/{pool}/contributions" + (f"?slot=run-{index}" if has_slots else "")
        response = cluster.send_write(nodes[index % len(nodes)], "POST", path, encode_marker_delta(index), token)
        return response["contribution_id"]

    return map_parallel(push_marker, indexes, 24)


def count_served_contributions(cluster, node, pool):
    response = cluster.send_request(node, "GET", f"/v1/pools/{pool}/version", timeout=30)
    return response.body["contribution_count"] if response.status == 200 else response.code


def wait_for_count(cluster, nodes, pool, count, timeout=60):
    list_counts = lambda: [count_served_contributions(cluster, node, pool) for node in nodes]
    is_served = wait_until(lambda: set(list_counts()) == {count}, timeout, 0.2)
    assert is_served, f"expected {count} contributions after {timeout} s, got {list_counts()}"


def follow_streams(cluster, path, stream_count, interval, duration):
    """Opens a stream at node 0 every `interval` seconds, and reads all until `duration` seconds after the last.

    Returns the count of each status, and the node's peak and last anonymous memory in MiB.
    """
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    token, selector, buffer = cluster.create_token("serving", "read"), selectors.DefaultSelector(), bytearray(1 << 20)
    request = f"GET {path} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
    connections, statuses, samples, start_time = [], {}, [], get_time()
    while get_time() < start_time + stream_count * interval + duration and cluster.processes[0].poll() is None:
        samples.append(read_anonymous_mib(cluster, 0))
        while len(connections) < stream_count and get_time() >= start_time + len(connections) * interval:
            connections.append(socket.socket())
            try:
                connections[-1].connect((cluster.get_host(0), HTTP_PORT))
                connections[-1].sendall(request)
            except OSError:
                continue
            selector.register(connections[-1], selectors.EVENT_READ)
        for key, _ in selector.select(0.01):
            try:
                size = key.fileobj.recv_into(buffer)
            except OSError:
                size = 0
            if size:
                statuses.setdefault(key.fd, bytes(buffer[9:12]).decode(errors="replace"))
            else:
                selector.unregister(key.fileobj)
    return collections.Counter(statuses.values()), max(samples), samples[-1]


def check_streams(cluster, path, stream_count, interval, limit_mib):
    """Returns 1 if the streams end node 0, or take it beyond `limit_mib`."""
    initial_mib = read_anonymous_mib(cluster, 0)
    statuses, peak_mib, last_mib = follow_streams(cluster, path, stream_count, interval, 12)
    print(
        f"statuses {dict(statuses)}; anonymous MiB: {initial_mib} before, {peak_mib} at the peak, {last_mib} at the end"
    )
    if cluster.processes[0].poll() is not None:
        print(describe_end(cluster, 0))
        return 1
    return int(peak_mib > limit_mib)


def run_case(description, run_scenario):
    """Exits with 1 if `run_scenario(is_control)` returns a positive count, and with 2 if it raises an exception."""
    arguments = parse_arguments(description, 0, ["--control"])
    enter_network_namespace()
    run_check(lambda: exit_with_count(run_scenario(arguments.control)))
