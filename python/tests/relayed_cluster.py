"""Real nodes whose links pass through TCP relays, which a test can cut without privileges."""

import random
import select
import socket
import subprocess
import threading
from contextlib import ExitStack, contextmanager, suppress
from socketserver import BaseRequestHandler, ThreadingTCPServer

import httpx

from product import BINARY_PATH, Node, connect_node, create_environment, run_command, wait_until

PEER_PORT, RELAY_PORT, HTTP_PORT = 7400, 7401, 7480


class Relay(ThreadingTCPServer):
    """Forwards connections to the node at `ip`, except those from `blocked_ips`."""

    daemon_threads = True
    request_queue_size = 128

    def __init__(self, ip):
        super().__init__((ip, RELAY_PORT), RelayHandler)
        self.ip, self.blocked_ips = ip, set()


class RelayHandler(BaseRequestHandler):
    def handle(self):
        source_ip, address = self.client_address[0], (self.server.ip, PEER_PORT)
        with suppress(OSError), socket.create_connection(address, None, (source_ip, 0)) as upstream:
            destinations = {self.request: upstream, upstream: self.request}
            while True:
                for source in select.select(destinations, [], [])[0]:
                    data = source.recv(1 << 16)
                    if not data or source_ip in self.server.blocked_ips:
                        return
                    destinations[source].sendall(data)


def is_serving(node, path):
    with suppress(httpx.TransportError):
        return node.http.get(path).is_success
    return False


class RelayedCluster:
    """Each node has its own loopback address, from which it also connects."""

    def __init__(self, directory, node_count, binary_path, exit_stack):
        self.directory, self.binary_path, self.exit_stack = directory, binary_path, exit_stack
        self.cluster_key_file = directory / "cluster.key"
        run_command("keygen", f"--output={self.cluster_key_file}")
        flags = [f"--cluster-key-file={self.cluster_key_file}", "--team=admin", "--role=admin"]
        self.admin_token = run_command("token", "create", *flags)["token"]
        # A `Trainer` seeds the global generator, which would then repeat a subnet in use.
        generator = random.SystemRandom()
        subnet = f"127.{generator.randrange(2, 255)}.{generator.randrange(256)}"
        self.relays = [Relay(f"{subnet}.{index + 1}") for index in range(node_count)]
        for relay in self.relays:
            threading.Thread(target=exit_stack.enter_context(relay).serve_forever).start()
            exit_stack.callback(relay.shutdown)
        self.nodes: dict[int, Node] = {}

    def get_data_directory(self, index):
        return self.directory / f"node-{index}"

    def start_nodes(self, indexes):
        """Start the nodes, in the regions `index % 2`, and wait until they listen."""
        for index in indexes:
            ip, data_directory = self.relays[index].ip, self.get_data_directory(index)
            command = [
                *[self.binary_path, "node", "--data-dir", data_directory],
                *["--whole-fleet-start", "--exit-with-stdin", "--scrub-interval=2"],
                *["--merge-threads=1", "--io-threads=1", f"--region=region-{index % 2}"],
                f"--cluster-key-file={self.cluster_key_file}",
                f"--listen={ip}:{PEER_PORT}",
                f"--advertise={ip}:{RELAY_PORT}",
                f"--http-listen={ip}:{HTTP_PORT}",
                *[f"--seed={seed.ip}:{RELAY_PORT}" for seed in self.relays[:3] if seed.ip != ip],
            ]
            with data_directory.with_suffix(".log").open("a") as log:
                process = subprocess.Popen(
                    command, stdin=subprocess.PIPE, stderr=log, env=create_environment()
                )
            self.exit_stack.callback(self.exit_stack.enter_context(process).kill)
            node = connect_node(f"http://{ip}:{HTTP_PORT}", self.admin_token, process.pid)
            self.exit_stack.callback(node.http.close)
            self.nodes[index] = node
        self.wait_until_serving("/healthz")

    def wait_until_serving(self, path):
        wait_until(lambda: [is_serving(node, path) for node in self.nodes.values()], all)

    def set_partition(self, side_indexes):
        """Cut the links between `side_indexes` and the other nodes. An empty side heals."""
        side_ips = {self.relays[index].ip for index in side_indexes}
        other_ips = {relay.ip for relay in self.relays} - side_ips
        for relay in self.relays:
            relay.blocked_ips = other_ips if relay.ip in side_ips else side_ips


@contextmanager
def create_relayed_cluster(directory, node_count, binary_path=BINARY_PATH):
    """Yield a `RelayedCluster` whose nodes have not started, and stop it on exit."""
    with ExitStack() as exit_stack:
        yield RelayedCluster(directory, node_count, binary_path, exit_stack)
