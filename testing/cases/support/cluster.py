"""A cluster of node processes in a new network namespace, and deltas that mark their presence in the model."""

import argparse
import collections
import copy
import hashlib
import http.client
import json
import os
import pickle
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

BINARY = os.environ.get("MERGEMESH_BIN", "mergemesh")
PEER_PORT, HTTP_PORT = 7400, 7480
CONVERGENCE_TIMEOUT = 60
REFUSAL_TIMEOUT = 6
DELETION_TIMEOUT = 200
INFINITY = float("inf")
get_time = time.monotonic

# Payloads.

MARKER_TENSOR_SIZE, MARKER_TENSOR_COUNT = 256, 32
MARKER_NAMES = [f"marker.{index:02}" for index in range(MARKER_TENSOR_COUNT)]
TENSOR_SIZES = {"bulk": 70_000, "medium": 3000, **{name: MARKER_TENSOR_SIZE for name in MARKER_NAMES}}
RECIPES = {"sum": ("task_arithmetic", 100), "ties": ("ties", 30), "dare": ("dare_linear", 50)}


def encode_tensors(tensors, metadata=None):
    header, offset = {"__metadata__": metadata} if metadata else {}, 0
    for name in sorted(tensors):
        size = tensors[name].size
        header[name] = {"data_offsets": [offset, offset + 4 * size], "dtype": "F32", "shape": [size]}
        offset += 4 * size
    text = json.dumps(header, sort_keys=True, separators=(",", ":")).encode()
    text += b" " * (-(8 + len(text)) % 64)
    data = b"".join(tensors[name].astype("<f4").tobytes() for name in sorted(tensors))
    return struct.pack("<Q", len(text)) + text + data


def create_base():
    generator = np.random.default_rng(0)
    return {
        name: np.zeros(size, "f4") if name in MARKER_NAMES else generator.standard_normal(size, "f4")
        for name, size in TENSOR_SIZES.items()
    }


def create_delta(index):
    """Delta `index` sets marker element `index`. `index % 3` selects 1 KiB, 13 KiB or 293 KiB."""
    generator, marker = np.random.default_rng(index + 1), np.zeros(MARKER_TENSOR_SIZE, "f4")
    marker[index % MARKER_TENSOR_SIZE] = 1
    tensors = {MARKER_NAMES[index // MARKER_TENSOR_SIZE]: marker}
    for name in ["medium", "bulk"][: index % 3]:
        tensors[name] = generator.standard_normal(TENSOR_SIZES[name], "f4") * np.float32(0.01)
    return tensors


def get_weight(index):
    return [1.0, 0.5, 2.0, 1.25][index % 4]


def read_markers(model):
    """Returns the indexes of the deltas whose marker element is nonzero in the bytes of `model`."""
    markers = np.frombuffer(model[-4 * (MARKER_TENSOR_SIZE * MARKER_TENSOR_COUNT + TENSOR_SIZES["medium"]) :], "<f4")
    return frozenset(np.flatnonzero(markers[: MARKER_TENSOR_SIZE * MARKER_TENSOR_COUNT]).tolist())


# The cluster.

Response = collections.namedtuple("Response", "status code body headers")


def enter_network_namespace():
    """Executes this script again in a new network namespace, so that firewall rules stay private."""
    namespace = os.readlink("/proc/self/ns/net")
    if os.environ.get("CHECK_PARENT_NAMESPACE", namespace) == namespace:
        os.environ["CHECK_PARENT_NAMESPACE"] = namespace
        os.execvp("unshare", ["unshare", "-n" if os.geteuid() == 0 else "-rn", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def parse_arguments(description, duration, flags=()):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=duration, help="seconds")
    for flag in flags:
        parser.add_argument(flag, action="store_true")
    return parser.parse_args()


def exit_with_count(violation_count):
    print(f"violations: {violation_count}")
    sys.exit(1 if violation_count else 0)


def wait_until(condition, timeout=30, interval=0.05):
    """Returns the first true result of `condition`, or None after `timeout` seconds."""
    deadline = get_time() + timeout
    while not (result := condition()) and get_time() < deadline:
        time.sleep(interval)
    return result or None


class Cluster:
    def __init__(self, node_count, region_count=2, node_flags=(), seed_nodes=None):
        self.nodes, self.region_count, self.node_flags = list(range(node_count)), region_count, list(node_flags)
        self.seed_nodes = self.nodes if seed_nodes is None else seed_nodes
        self.directory = Path(tempfile.mkdtemp(prefix="mergemesh-check-"))
        self.key_path, self.processes = self.directory / "cluster.key", {}
        subprocess.run([BINARY, "keygen", "--output", self.key_path], check=True, capture_output=True)
        self.token = self.create_token("operators", "admin")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill_nodes(self.nodes)
        if not os.environ.get("CHECK_KEEP_FILES"):
            shutil.rmtree(self.directory)

    def create_token(self, team, role):
        command = [BINARY, "token", "create", "--cluster-key-file", self.key_path, "--team", team, "--role", role]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout.split()[0]

    def get_data_directory(self, node):
        return self.directory / f"node-{node}"

    def start_nodes(self, nodes):
        for node in (node for node in nodes if node not in self.processes):
            command = [
                BINARY,
                "node",
                "--data-dir",
                self.get_data_directory(node),
                "--cluster-key-file",
                self.key_path,
                "--listen",
                f"127.0.1.{node + 1}:{PEER_PORT}",
                "--http-listen",
                f"127.0.2.{node + 1}:{HTTP_PORT}",
                "--region",
                f"region-{node % self.region_count}",
                "--merge-threads",
                str(1 + node % 2),
                "--io-threads",
                "2",
                *self.node_flags,
            ]
            command += [f"--seed=127.0.1.{seed + 1}:{PEER_PORT}" for seed in self.seed_nodes if seed != node]
            with open(self.directory / f"node-{node}.log", "ab") as log:
                self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def signal_nodes(self, nodes, signal_number):
        for node in set(nodes) & set(self.processes):
            self.processes[node].send_signal(signal_number)

    def kill_nodes(self, nodes):
        self.signal_nodes(nodes, signal.SIGKILL)
        for node in set(nodes) & set(self.processes):
            self.processes.pop(node).wait()

    def wipe_node(self, node):
        shutil.rmtree(self.get_data_directory(node), ignore_errors=True)

    def set_firewall_rules(self, rules):
        assert os.environ["CHECK_PARENT_NAMESPACE"] != os.readlink("/proc/self/ns/net"), "not in a private namespace"
        text = "flush ruleset\ntable ip faults { chain input { type filter hook input priority 0;\n%s\n}\n}\n"
        subprocess.run(["nft", "-f", "-"], input=text % "\n".join(rules), text=True, check=True)

    def block_pairs(self, pairs, packet_filter=""):
        """Drops the packets from the first to the second node of each pair. An empty list heals."""
        self.set_firewall_rules(
            f"ip saddr 127.0.1.{a + 1} ip daddr 127.0.1.{b + 1} {packet_filter} drop" for a, b in pairs
        )

    def isolate_nodes(self, side):
        pairs = [(a, b) for a in self.nodes for b in self.nodes if (a in side) != (b in side)]
        self.block_pairs(pairs)
        return pairs

    def open_request(self, node, method, path, body=None, token=None, timeout=15):
        connection = http.client.HTTPConnection(f"127.0.2.{node + 1}", HTTP_PORT, timeout=timeout)
        try:
            connection.connect()
        except OSError as error:
            raise ConnectionRefusedError from error
        connection.request(
            method, path, body, {"Authorization": f"Bearer {token or self.token}", "Connection": "close"}
        )
        return connection.getresponse()

    def send_request(self, node, method, path, body=None, token=None, timeout=15):
        try:
            with self.open_request(node, method, path, body, token, timeout) as response:
                content = response.read()
        except ConnectionRefusedError:
            return Response(0, "not_sent", None, {})
        except (OSError, http.client.HTTPException):
            return Response(0, "connection_lost", None, {})
        if content and "json" in response.headers.get("Content-Type", ""):
            content = json.loads(content)
        is_error = response.status >= 400 and isinstance(content, dict)
        # The Hub protocol has the code at the top level.
        code = (content.get("code") or content["error"]["code"]) if is_error else None
        return Response(response.status, code, content, response.headers)

    def run_client(self, nodes, *arguments, token=None):
        urls = ",".join(f"http://127.0.2.{node + 1}:{HTTP_PORT}" for node in nodes)
        environment = {**os.environ, "MERGEMESH_URL": urls, "MERGEMESH_TOKEN": token or self.token}
        return subprocess.run([BINARY, *map(str, arguments)], env=environment, capture_output=True, text=True)

    def is_ready(self, node):
        return self.send_request(node, "GET", "/readyz", timeout=2).status == 200

    def wait_until_ready(self, nodes, timeout=40):
        assert wait_until(lambda: all(map(self.is_ready, nodes)), timeout), f"nodes {nodes} not ready after {timeout} s"

    def get_node_id(self, node):
        return self.send_request(node, "GET", "/v1/status").body["node_id"]

    def send_write(self, node, method, path, body=None, token=None):
        """Repeats the request until it is acknowledged, and returns the response body."""
        for _ in range(20):
            response = self.send_request(node, method, path, body, token)
            if response.status in (200, 201):
                return response.body
            time.sleep(0.3)
        raise AssertionError(f"{method} {path} at node {node} failed: {response[:3]}")

    def create_pool(self, node, pool):
        strategy, density = RECIPES[pool]
        query = (
            f"strategy={strategy}"
            + (f"&density={density / 100}" if density < 100 else "")
            + "&mask=auto" * (pool == "dare")
        )
        return self.send_write(node, "PUT", f"/v1/pools/{pool}?{query}", encode_tensors(create_base()))

    def push_delta(self, node, index, pool="sum", token=None):
        return self.send_write(
            node, "POST", f"/v1/pools/{pool}/contributions", encode_tensors(create_delta(index)), token
        )

    def retract_contribution(self, node, contribution_id, pool="sum", token=None):
        return self.send_write(node, "DELETE", f"/v1/pools/{pool}/contributions/{contribution_id}", token=token)

    def get_markers(self, node, pool="sum"):
        """Returns the sorted delta indexes in the bytes of the served model, or the error code."""
        response = self.send_request(node, "GET", f"/v1/pools/{pool}/model")
        return sorted(read_markers(response.body)) if response.status == 200 else response.code

    def wait_for_markers(self, nodes, expected, timeout=30):
        is_served = wait_until(lambda: all(self.get_markers(node) == expected for node in nodes), timeout, 0.01)
        assert is_served, f"expected {expected}, got {[self.get_markers(node) for node in nodes]}"


def start_cluster(cluster, nodes=None):
    """Starts `nodes`, by default all, and creates the task_arithmetic pool `sum`. Returns its recipe hash."""
    nodes = cluster.nodes if nodes is None else nodes
    cluster.start_nodes(nodes)
    cluster.wait_until_ready(nodes)
    recipe_hash = cluster.create_pool(nodes[0], "sum")["recipe_hash"]
    cluster.wait_for_markers(nodes, [])
    return recipe_hash
