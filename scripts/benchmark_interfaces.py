#!/usr/bin/env python3
"""Times pushes and pulls through curl, the command line and the Python package.

It starts a local cluster of 3 nodes. Each run has new random tensors, the interfaces take turns
in a rotating order, and every result is checked against the node's hashes. It needs curl and the
packages in python/requirements-dev.txt.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import blake3
import httpx
import numpy as np
from safetensors.numpy import save_file

REPOSITORY_ROOT = Path(__file__).parents[1]
sys.path.insert(0, str(REPOSITORY_ROOT / "python/src"))

import mergemesh  # noqa: E402

TENSOR_COUNT = 200
INTERFACES = ["curl", "cli", "python"]


def run_program(*arguments: object) -> bytes:
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE).stdout


class Benchmark:
    """One pool, whose base and deltas have `size` bytes of tensors."""

    def __init__(self, binary: Path, description: dict[str, Any], directory: Path, size: int):
        self.binary, self.directory, self.pool = binary, directory, f"pool-{size}"
        self.node_urls = [node["url"] for node in description["nodes"]]
        self.pool_url = f"{self.node_urls[0]}/v1/pools/{self.pool}"
        authorization = f"Bearer {description['token']}"
        self.http = httpx.Client(headers={"Authorization": authorization}, trust_env=False)
        self.curl = ["curl", "-sSf", "--noproxy", "*", "-H", f"Authorization: {authorization}"]
        os.environ["MERGEMESH_URL"] = self.node_urls[0]
        os.environ["MERGEMESH_TOKEN"] = description["token"]
        os.environ["MERGEMESH_BINARY"] = str(binary)
        self.client = mergemesh.Client()
        self.generator = np.random.default_rng()
        shares = self.generator.lognormal(size=TENSOR_COUNT)
        self.element_counts = np.maximum(1, shares / shares.sum() * size / 4).astype(int)
        self.client.create_pool(self.pool, self.write_checkpoint(), strategy="average")

    def write_checkpoint(self) -> Path:
        path = self.directory / "input.safetensors"
        tensors = {
            f"layers.{index}.weight": self.generator.standard_normal(count, np.float32)
            for index, count in enumerate(self.element_counts)
        }
        save_file(tensors, path)
        return path

    def wait_for_fleet(self, contribution_count: int) -> str:
        """Return the model hash, once every node serves `contribution_count` contributions."""
        for url in self.node_urls:
            while True:
                version = self.http.get(f"{url}/v1/pools/{self.pool}/version", timeout=60).json()
                if version.get("contribution_count") == contribution_count:
                    break
                time.sleep(0.02)
        return str(version["model_hash"])

    def push_delta(self, interface: str, path: Path) -> str:
        if interface == "python":
            return self.client.push(self.pool, path).contribution_id
        command = [self.binary, "push", "--json", self.pool, path]
        if interface == "curl":
            command = [*self.curl, "-X", "POST", "-T", path, f"{self.pool_url}/contributions"]
        return str(json.loads(run_program(*command))["contribution_id"])

    def pull_model(self, interface: str, path: Path) -> None:
        if interface == "python":
            self.client.pull(self.pool, path)
        elif interface == "curl":
            run_program(*self.curl, "-o", path, f"{self.pool_url}/model")
        else:
            run_program(self.binary, "pull", self.pool, "--output", path)

    def time_interface(self, interface: str) -> dict[str, float]:
        """Return the seconds of one push and of one pull, each on an idle cluster."""
        delta_path, model_path = self.write_checkpoint(), self.directory / "model.safetensors"
        self.wait_for_fleet(0)
        push_seconds, contribution_id = time_call(partial(self.push_delta, interface, delta_path))
        model_hash = self.wait_for_fleet(1)
        pull_seconds, _ = time_call(partial(self.pull_model, interface, model_path))
        if (actual := blake3.blake3(model_path.read_bytes()).hexdigest()) != model_hash:
            raise RuntimeError(f"{interface} pulled hash {actual}, expected {model_hash}")
        model_path.unlink()
        self.client.retract(self.pool, contribution_id)
        return {"push": push_seconds, "pull": pull_seconds}


def time_call(function: Callable[[], Any]) -> tuple[float, Any]:
    # Writeback of the previous step would otherwise compete for the disk.
    os.sync()
    start_time = time.perf_counter()
    result = function()
    return time.perf_counter() - start_time, result


def print_rows(benchmark: Benchmark, size_mb: int, run_count: int) -> None:
    samples = defaultdict(list)
    benchmark.time_interface("python")  # A warm-up.
    for run_index in range(run_count):
        for offset in range(len(INTERFACES)):
            interface = INTERFACES[(run_index + offset) % len(INTERFACES)]
            for operation, seconds in benchmark.time_interface(interface).items():
                samples[operation, interface].append(seconds * 1000)
    for operation in ["push", "pull"]:
        cells = []
        for interface in INTERFACES:
            times = samples[operation, interface]
            ratio = statistics.median(times) / statistics.median(samples[operation, "curl"])
            cells.append(f"{statistics.median(times):.1f} / {max(times):.1f} ({ratio:.2f}x)")
        print(f"| {operation} | {size_mb} MB | {' | '.join(cells)} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=REPOSITORY_ROOT / "target/release/mergemesh")
    parser.add_argument("--sizes-mb", type=int, nargs="+", default=[10, 200])
    parser.add_argument("--runs", type=int, default=9)
    arguments = parser.parse_args()
    binary = arguments.binary.resolve()
    print("Milliseconds: median / worst (the median's ratio to curl's)")
    print(f"| Transfer | Size | {' | '.join(INTERFACES)} |")
    with tempfile.TemporaryDirectory() as directory:
        command = [binary, "cluster", "up", "--json", "--nodes=3", f"--data-dir={directory}/nodes"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as cluster:
            try:
                assert cluster.stdout is not None
                description = json.loads(cluster.stdout.readline())
                for size_mb in arguments.sizes_mb:
                    benchmark = Benchmark(binary, description, Path(directory), size_mb * 10**6)
                    print_rows(benchmark, size_mb, arguments.runs)
            finally:
                cluster.terminate()


if __name__ == "__main__":
    main()
