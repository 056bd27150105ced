"""A cluster of up to 1,000 node processes, with one /16 network for each region."""

import concurrent.futures
import http.client
import os
import subprocess
import traceback

from cluster import *
from cluster import BINARY, HTTP_PORT, PEER_PORT


def map_parallel(function, items, thread_count=16):
    with concurrent.futures.ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, items))


class LargeFleet(Cluster):
    def __init__(self, node_count, region_count=4, node_flags=(), seed_nodes=None):
        super().__init__(
            node_count, region_count, node_flags, seed_nodes or list(range(min(node_count, 2 * region_count)))
        )
        self.peer_ports = {}

    def get_region(self, node):
        return node % self.region_count

    def get_host(self, node):
        return f"127.{10 + self.get_region(node)}.{node // 250}.{node % 250 + 1}"

    def get_peer_address(self, node):
        return f"{self.get_host(node)}:{self.peer_ports.get(node, PEER_PORT)}"

    def start_nodes(self, nodes, extra_flags=()):
        for node in (node for node in nodes if node not in self.processes):
            command = [
                BINARY,
                "node",
                "--data-dir",
                self.get_data_directory(node),
                "--cluster-key-file",
                self.key_path,
                "--listen",
                self.get_peer_address(node),
                "--http-listen",
                f"{self.get_host(node)}:{HTTP_PORT}",
                "--region",
                f"region-{self.get_region(node)}",
                "--merge-threads",
                "1",
                "--io-threads",
                "1",
                *self.node_flags,
                *extra_flags,
            ]
            command += [f"--seed={self.get_peer_address(seed)}" for seed in self.seed_nodes if seed != node]
            with open(self.directory / f"node-{node}.log", "ab") as log:
                self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def partition_nodes(self, *sides):
        """Drops the peer traffic between each of `sides` and all other nodes. No argument heals."""
        rules = []
        for side in sides:
            hosts = "{" + ",".join(map(self.get_host, side)) + "}"
            rules += [f"ip saddr {hosts} ip daddr != {hosts} drop", f"ip daddr {hosts} ip saddr != {hosts} drop"]
        self.set_firewall_rules([f"tcp dport {HTTP_PORT} accept", f"tcp sport {HTTP_PORT} accept", *rules])

    def open_request(self, node, method, path, body=None, token=None, timeout=15):
        connection = http.client.HTTPConnection(self.get_host(node), HTTP_PORT, timeout=timeout)
        try:
            connection.connect()
        except OSError as error:
            raise ConnectionRefusedError from error
        connection.request(
            method, path, body, {"Authorization": f"Bearer {token or self.token}", "Connection": "close"}
        )
        return connection.getresponse()

    def run_client(self, nodes, *arguments, token=None):
        urls = ",".join(f"http://{self.get_host(node)}:{HTTP_PORT}" for node in nodes)
        environment = {**os.environ, "MERGEMESH_URL": urls, "MERGEMESH_TOKEN": token or self.token}
        return subprocess.run([BINARY, *map(str, arguments)], env=environment, capture_output=True, text=True)

    def get_version(self, node, pool="sum"):
        """Returns the served set digest and model hash, or the error code."""
        response = self.send_request(node, "GET", f"/v1/pools/{pool}/version", timeout=5)
        return (response.body["set_digest"], response.body["model_hash"]) if response.status == 200 else response.code

    def count_versions(self, nodes, pool="sum"):
        return collections.Counter(map_parallel(lambda node: self.get_version(node, pool), nodes))

    def list_unready_nodes(self, nodes):
        nodes = list(nodes)
        return [node for node, is_ready in zip(nodes, map_parallel(self.is_ready, nodes)) if not is_ready]

    def wait_until_ready(self, nodes, timeout=90):
        pending, deadline = list(nodes), get_time() + timeout
        while (pending := self.list_unready_nodes(pending)) and get_time() < deadline:
            time.sleep(0.3)
        assert not pending, f"{len(pending)} nodes are not ready after {timeout} s: {pending[:10]}"


def run_check(main):
    """Calls `main`, and exits with 2 if it raises an exception."""
    try:
        main()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
