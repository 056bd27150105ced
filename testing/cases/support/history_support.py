"""Helpers of the directed scripts for slots, rollbacks, waits and delayed requests."""

import contextlib
import socket
import traceback

from cluster import *

POOL_PATH = "/v1/pools/sum"


def run_case(run_scenario, node_count, node_flags=(), region_count=2):
    """Calls `run_scenario(cluster, is_control)`, which returns the violation count. Exits with 2 if it raises."""
    is_control = parse_arguments(sys.modules["__main__"].__doc__, 0, ["--control"]).control
    enter_network_namespace()
    try:
        with Cluster(node_count, region_count, node_flags) as cluster:
            cluster.recipe_hash = start_cluster(cluster)
            violation_count = run_scenario(cluster, is_control)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    exit_with_count(violation_count)


def write_delta(cluster, index):
    path = cluster.directory / f"delta-{index}.safetensors"
    path.write_bytes(encode_tensors(create_delta(index)))
    return path


def run_command(cluster, nodes, *arguments, token=None):
    """Runs the command line with `--json`, requires exit status 0, and returns the result."""
    result = cluster.run_client(nodes, "--json", *arguments, token=token)
    assert result.returncode == 0, f"{arguments} exited with {result.returncode}: {result.stdout} {result.stderr}"
    return json.loads(result.stdout)


def push_file(cluster, node, index, *flags, token=None, pool="sum"):
    return run_command(cluster, [node], "push", pool, write_delta(cluster, index), *flags, token=token)[
        "contribution_id"
    ]


def get_weights(cluster, node, pool="sum"):
    """Returns the weight of each delta index in the bytes of the served model, or the error code."""
    response = cluster.send_request(node, "GET", f"/v1/pools/{pool}/model")
    if response.status != 200:
        return response.code
    markers = np.frombuffer(
        response.body[-4 * (MARKER_TENSOR_SIZE * MARKER_TENSOR_COUNT + TENSOR_SIZES["medium"]) :], "<f4"
    )
    return {index: float(markers[index]) for index in sorted(read_markers(response.body))}


def send_without_waiting(cluster, node, method, path, body=b"", token=None):
    """Writes a request to a new connection, and returns the socket."""
    connection = socket.create_connection((f"127.0.2.{node + 1}", HTTP_PORT), timeout=20)
    head = f"{method} {path} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token or cluster.token}\r\nContent-Length: {len(body)}\r\n\r\n"
    connection.sendall(head.encode() + body)
    return connection


def read_response(connection):
    response = http.client.HTTPResponse(connection)
    response.begin()
    return response.status, json.loads(response.read())


@contextlib.contextmanager
def delay_fsync(cluster, node, seconds):
    """Delays every fsync of the node by `seconds`, as a busy disk does. 0 changes nothing."""
    if not seconds:
        yield
        return
    pid = cluster.processes[node].pid
    tracer = subprocess.Popen(
        [
            "strace",
            "-qqf",
            "-o/dev/null",
            "-etrace=fsync,fdatasync",
            f"-einject=fsync,fdatasync:delay_enter={int(seconds * 1e6)}",
            f"-p{pid}",
        ]
    )
    try:
        assert wait_until(lambda: "TracerPid:\t0\n" not in Path(f"/proc/{pid}/status").read_text(), 10), (
            "strace did not attach"
        )
        time.sleep(0.5)
        yield
    finally:
        tracer.terminate()
        tracer.wait()
