"""A cluster with team tokens, small named deltas, command-line wrappers and a proxy that delays requests."""

import contextlib
import socket
import socketserver
import traceback

from cluster import *

POOL, PROXY_NODE = "sum", 99


class TeamCluster(Cluster):
    """Delta names are single letters or integers. Each delta sets one marker element."""

    def __init__(self, node_count=3, **options):
        super().__init__(node_count, **options)
        self.tokens, self.ids = {"admin": self.token}, {}

    def get_token(self, team):
        if team not in self.tokens:
            self.tokens[team] = self.create_token(team, "write")
        return self.tokens[team]

    def get_delta_bytes(self, name):
        return encode_tensors(create_delta(3 * (ord(name) - ord("A") if isinstance(name, str) else name)))

    def get_delta_path(self, name):
        path = self.directory / f"delta-{name}.safetensors"
        path.write_bytes(self.get_delta_bytes(name))
        return path

    def run_command(self, team, *arguments, node=0):
        """Returns the exit status and the JSON result of a client command."""
        process = self.run_client([node], *arguments, "--json", token=self.get_token(team))
        result = (
            json.loads(process.stdout)
            if process.stdout.strip()
            else {"error": {"code": None, "message": process.stderr}}
        )
        return process.returncode, result

    def run_checked(self, team, *arguments, node=0):
        status, result = self.run_command(team, *arguments, node=node)
        assert status == 0, f"{arguments} gave status {status}: {result}"
        return result

    def push_named(self, team, name, *flags, pool=POOL, node=0):
        status, result = self.run_command(team, "push", pool, self.get_delta_path(name), *flags, node=node)
        if "contribution_id" in result:
            self.ids[name] = result["contribution_id"]
        return status, result

    def push_checked(self, team, name, *flags, pool=POOL, node=0):
        status, result = self.push_named(team, name, *flags, pool=pool, node=node)
        assert status == 0, f"push of {name} with {flags} gave status {status}: {result}"
        return result

    def get_served_names(self, node=0, pool=POOL):
        """Returns the sorted letters of the deltas in the bytes of the served model."""
        markers = self.get_markers(node, pool)
        return "".join(chr(ord("A") + index // 3) for index in markers) if isinstance(markers, list) else markers

    def list_entries(self, pool=POOL, node=0):
        names = {contribution_id: name for name, contribution_id in self.ids.items()}
        entries = self.send_request(node, "GET", f"/v1/pools/{pool}/contributions").body["contributions"]
        return {names.get(entry["contribution_id"], entry["contribution_id"]): entry for entry in entries}

    def describe_entries(self, pool=POOL, node=0):
        return {
            name: (entry["state"], entry["slot"], entry["weight"], *["conflict"] * entry["conflict"])
            for name, entry in sorted(self.list_entries(pool, node).items())
        }


def forward_request(data):
    """Sends the bytes of one HTTP request to node 0, and returns those of the response."""
    with socket.create_connection(("127.0.2.1", HTTP_PORT), timeout=20) as connection:
        connection.sendall(data.replace(b"\r\n", b"\r\nConnection: close\r\n", 1))
        return connection.makefile("rb").read()


def start_buffering_proxy(method):
    """Proxies the address of `PROXY_NODE` to node 0. Requests with `method` get no response, and go to the returned list."""
    buffered_requests = []

    class BufferingHandler(socketserver.BaseRequestHandler):
        def handle(self):
            self.request.settimeout(0.5)
            data = b""
            with contextlib.suppress(OSError):
                while piece := self.request.recv(1 << 20):
                    data += piece
                    if not data.startswith(method):
                        break
            if data.startswith(method):
                buffered_requests.append(data)
            elif data:
                self.request.sendall(forward_request(data))

    proxy = socketserver.ThreadingTCPServer((f"127.0.2.{PROXY_NODE + 1}", HTTP_PORT), BufferingHandler)
    proxy.daemon_threads = True
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    return buffered_requests


def run_case(check, description, cluster_class=TeamCluster, **options):
    """Runs `check(cluster, is_control)`, which returns whether the bug occurred, and exits with 0, 1 or 2."""
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--control", action="store_true")
    is_control = parser.parse_args().control
    enter_network_namespace()
    try:
        with cluster_class(**options) as cluster:
            start_cluster(cluster)
            has_failed = check(cluster, is_control)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("violation" if has_failed else "ok")
    sys.exit(1 if has_failed else 0)
