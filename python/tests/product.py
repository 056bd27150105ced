"""Runs the `mergemesh` binary and local clusters of real node processes."""

import json
import os
import select
import subprocess
import time
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import httpx

import mergemesh

TIMEOUT_SECONDS = 120
REPOSITORY_ROOT = Path(__file__).parents[2]
BINARY_PATH = Path(os.environ.get("MERGEMESH_BINARY", REPOSITORY_ROOT / "target/debug/mergemesh"))


def create_environment():
    """Return the environment without the `MERGEMESH_*` that could select another cluster."""
    return {
        key: value
        for key, value in os.environ.items()
        if not key.startswith("MERGEMESH_") or key == "MERGEMESH_CACHE_DIR"
    }


def create_client(node):
    return mergemesh.Client(node.url, node.admin_token)


def run_command(*arguments, expected_status=0):
    """Run `mergemesh --json` with `arguments`, and return its parsed output."""
    result = subprocess.run(
        [BINARY_PATH, *map(str, arguments), "--json"],
        capture_output=True,
        env=create_environment(),
        timeout=TIMEOUT_SECONDS,
    )
    assert result.returncode == expected_status, result.stderr.decode()
    return json.loads(result.stdout)


def wait_until(get_value, is_expected):
    """Poll `get_value` until `is_expected` accepts its result, and return that result."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_expected(value := get_value()):
        assert time.monotonic() < deadline, f"timeout after {TIMEOUT_SECONDS} s, last value {value}"
        time.sleep(0.05)
    return value


@dataclass(frozen=True)
class Node:
    url: str
    admin_token: str
    http: httpx.Client
    process_id: int

    def run_command(self, *arguments, expected_status=0):
        """Run a client command against this node alone, with the admin token."""
        flags = (f"--url={self.url}", f"--token={self.admin_token}")
        return run_command(*arguments, *flags, expected_status=expected_status)


def connect_node(url, admin_token, process_id):
    headers = {"Authorization": f"Bearer {admin_token}"}
    http = httpx.Client(base_url=url, headers=headers, timeout=TIMEOUT_SECONDS, trust_env=False)
    return Node(url, admin_token, http, process_id)


@dataclass(frozen=True)
class Cluster:
    nodes: list[Node]
    admin_token: str
    cluster_key_file: Path

    def wait_for_version(self, pool, set_digest):
        """Return each node's `/version` of `pool`, once every node serves the hex `set_digest`."""
        return wait_until(
            lambda: [node.http.get(f"/v1/pools/{pool}/version").json() for node in self.nodes],
            lambda versions: all(version.get("set_digest") == set_digest for version in versions),
        )


@contextmanager
def start_cluster(data_directory, node_count, region_count=1, environment=None):
    """Yield a `Cluster` whose nodes are all ready, and stop it on exit."""
    flags = [f"--nodes={node_count}", f"--regions={region_count}", f"--data-dir={data_directory}"]
    command = [BINARY_PATH, "cluster", "up", "--json", *flags]
    environment = create_environment() | (environment or {})
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as process:
        nodes = []
        try:
            is_readable, _, _ = select.select([process.stdout], [], [], TIMEOUT_SECONDS)
            assert is_readable, f"the cluster is not ready after {TIMEOUT_SECONDS} s"
            description = json.loads(process.stdout.readline())
            assert "error" not in description, description
            token = description["token"]
            for entry in description["nodes"]:
                nodes.append(connect_node(entry["url"], token, entry["pid"]))
            yield Cluster(nodes, token, Path(description["cluster_key_file"]))
        finally:
            for node in nodes:
                node.http.close()
            process.terminate()
            try:
                process.wait(TIMEOUT_SECONDS)
            finally:
                process.kill()
