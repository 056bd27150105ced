"""Helpers for the tests of the command line, the Python package and the Hub protocol."""

import contextlib
import socket
import traceback

from cluster import *

CommandResult = collections.namedtuple("CommandResult", "status value code stderr duration")


def get_url(node):
    return node if isinstance(node, str) else f"http://127.0.2.{node + 1}:{HTTP_PORT}"


def create_environment(cluster, nodes, token=None):
    """`nodes` has node indexes or URLs."""
    return {
        **os.environ,
        "MERGEMESH_URL": ",".join(map(get_url, nodes)),
        "MERGEMESH_TOKEN": token or cluster.token,
        "MERGEMESH_CACHE_DIR": str(cluster.directory / "cache"),
        "MERGEMESH_BINARY": shutil.which(BINARY),
    }


def start_command(cluster, nodes, *arguments, token=None, prefix=()):
    return subprocess.Popen(
        [*prefix, BINARY, "--json", *map(str, arguments)],
        env=create_environment(cluster, nodes, token),
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )


def finish_command(process, start_time=None, timeout=170):
    try:
        stdout, stderr = process.communicate(timeout=timeout)
    except subprocess.TimeoutExpired:
        process.kill()
        stdout, stderr = process.communicate()
    value = json.loads(stdout.splitlines()[-1]) if stdout.strip() else {}
    return CommandResult(
        process.returncode,
        value,
        value.get("error", {}).get("code"),
        stderr.strip(),
        get_time() - start_time if start_time else None,
    )


def run_command(cluster, nodes, *arguments, token=None, prefix=(), timeout=170):
    start_time = get_time()
    return finish_command(start_command(cluster, nodes, *arguments, token=token, prefix=prefix), start_time, timeout)


def run_successfully(cluster, nodes, *arguments, token=None):
    result = run_command(cluster, nodes, *arguments, token=token)
    assert result.status == 0, f"{arguments} exited with status {result.status}: {result.stderr}"
    return result.value


def write_delta(cluster, index):
    path = cluster.directory / f"delta-{index}.safetensors"
    path.write_bytes(encode_tensors(create_delta(index)))
    return path


def find_old_hub_interpreter():
    """Returns HUB_CLIENT_PYTHON or this interpreter, which must have huggingface_hub 0.26."""
    interpreter = os.environ.get("HUB_CLIENT_PYTHON", sys.executable)
    command = [interpreter, "-c", "import huggingface_hub; print(huggingface_hub.__version__)"]
    version = subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()
    assert version.startswith("0.26."), f"HUB_CLIENT_PYTHON must have huggingface_hub 0.26, got {version}"
    return interpreter


def describe_result(result):
    return f"status {result.status} after {result.duration or 0:.1f} s" + (
        f", {result.code}: {result.value['error']['message']}" if result.code else ""
    )


def run_script(run_test):
    """Calls `run_test(is_control)`, which returns the list of violations, and exits with the status 0, 1 or 2."""
    parser = argparse.ArgumentParser(
        description=sys.modules["__main__"].__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    is_control = parser.parse_args().control
    try:
        enter_network_namespace()
        violations = run_test(is_control)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    for violation in violations:
        print("VIOLATION:", violation)
    exit_with_count(len(violations))


class TcpProxy:
    """Forwards connections to a node. `on_request(bytes)` and `on_response(request_line, bytes)` may block, or return False to close."""

    def __init__(self, node, on_request=None, on_response=None):
        self.node, self.on_request, self.on_response = node, on_request, on_response
        self.listener = socket.create_server(("127.0.3.1", 0))
        self.url = f"http://127.0.3.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self.forward_connection, args=(self.listener.accept()[0],), daemon=True).start()

    def forward_connection(self, client):
        try:
            server = socket.create_connection((f"127.0.2.{self.node + 1}", HTTP_PORT))
        except OSError:
            return client.close()
        request_line = [b""]

        def inspect_request(data):
            if data.split(b" ", 1)[0] in (b"GET", b"HEAD", b"POST", b"PUT", b"DELETE"):
                request_line[0] = data.split(b"\r\n", 1)[0]
            return self.on_request is None or self.on_request(data) is not False

        def inspect_response(data):
            return self.on_response is None or self.on_response(request_line[0], data) is not False

        def copy_bytes(source, destination, inspect):
            with contextlib.suppress(OSError):
                while (data := source.recv(1 << 16)) and inspect(data):
                    destination.sendall(data)
            for connection in (source, destination):
                with contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)

        for connection in (client, server):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with client, server:
            thread = threading.Thread(target=copy_bytes, args=(server, client, inspect_response), daemon=True)
            thread.start()
            copy_bytes(client, server, inspect_request)
            thread.join()
