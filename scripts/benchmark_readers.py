#!/usr/bin/env python3
"""Times how a reader gets the next version of a large BF16 model, and a promotion.

It starts a local cluster of 3 nodes. Each version changes about a tenth of the elements, and every
result is checked against the node's model hash. It needs curl, numpy, blake3 and safetensors.
`--link-mbit` limits the loopback device with `tc`, so use it only in a new network namespace.
"""

import argparse
import json
import os
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import blake3
import numpy as np

TENSOR_LENGTH = 1 << 23
CHANGED_SHARE = 0.13
READER_COUNT = 100


def run_program(*arguments: object) -> bytes:
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE).stdout


def measure_seconds(action: Callable[[], object]) -> float:
    start = time.perf_counter()
    action()
    return round(time.perf_counter() - start, 3)


def write_tensors(path: Path, tensor_count: int, scale: float, density: float) -> None:
    generator, size = np.random.default_rng(), 2 * TENSOR_LENGTH
    header = {
        f"layers.{index:04}.weight": {
            "dtype": "BF16",
            "shape": [TENSOR_LENGTH],
            "data_offsets": [index * size, (index + 1) * size],
        }
        for index in range(tensor_count)
    }
    text = json.dumps(header).encode()
    with path.open("wb") as file:
        file.write(struct.pack("<Q", len(text)) + text)
        for _ in range(tensor_count):
            values, count = np.zeros(TENSOR_LENGTH, np.float32), int(density * TENSOR_LENGTH)
            indexes = slice(None) if density == 1 else generator.integers(0, TENSOR_LENGTH, count)
            values[indexes] = generator.standard_normal(count, np.float32) * scale
            file.write((values.view(np.uint32) >> 16).astype(np.uint16).tobytes())


@contextmanager
def limit_link(megabits: int | None) -> Iterator[None]:
    if megabits:
        limits = f"rate {megabits}mbit burst 1mb latency 20ms"
        run_program(*f"tc qdisc add dev lo root tbf {limits}".split())
    try:
        yield
    finally:
        if megabits:
            run_program("tc", "qdisc", "del", "dev", "lo", "root")


class Benchmark:
    def __init__(self, options: argparse.Namespace, cluster: dict[str, Any], directory: Path):
        self.options, self.directory, self.nodes = options, directory, cluster["nodes"]
        self.tensor_count = options.megabytes * 10**6 // (2 * TENSOR_LENGTH)
        self.curl = ["curl", "-sSf", "--noproxy", "*", "--oauth2-bearer", cluster["token"]]
        self.pool_url = f"{self.nodes[0]['url']}/v1/pools/chat"
        self.model_path = directory / "served/model.safetensors"
        os.environ["MERGEMESH_URL"] = self.nodes[0]["url"]
        os.environ["MERGEMESH_TOKEN"] = cluster["token"]
        write_tensors(base := directory / "base.safetensors", self.tensor_count, 0.03, 1)
        self.run_command("pool", "create", "chat", "--base", base, "--strategy", "task_arithmetic")

    def run_command(self, *arguments: object) -> Any:
        return json.loads(run_program(self.options.binary, *arguments, "--json"))

    def get_model_hash(self) -> str:
        return str(json.loads(run_program(*self.curl, f"{self.pool_url}/version"))["model_hash"])

    def write_delta(self) -> Path:
        path = self.directory / "delta.safetensors"
        write_tensors(path, self.tensor_count, 2e-4, CHANGED_SHARE)
        return path

    def push_delta(self, path: Path) -> None:
        self.run_command("push", "chat", path, "--wait", "fleet")

    def check_output(self) -> None:
        hasher = blake3.blake3(max_threads=blake3.blake3.AUTO).update_mmap(self.model_path)
        assert hasher.hexdigest() == self.get_model_hash()

    def pull_with_command(self) -> Any:
        return self.run_command("pull", "chat", "--output", self.model_path.parent)

    def pull_with_python(self) -> None:
        import mergemesh

        mergemesh.Client().pull("chat", self.model_path.parent)

    def measure_file_write(self) -> float:
        content, path = self.model_path.read_bytes(), self.directory / "copy"
        with path.open("wb", buffering=0) as file:
            seconds = measure_seconds(lambda: (file.write(content), os.fsync(file.fileno())))
        path.unlink()
        return seconds

    def measure_pull(self, pull: Callable[[], object]) -> float:
        self.push_delta(self.write_delta())
        os.sync()
        with limit_link(self.options.link_mbit):
            seconds = measure_seconds(pull)
        self.check_output()
        return seconds

    def count_payload_bytes(self) -> int:
        statuses = [self.run_command("status", "--url", node["url"]) for node in self.nodes]
        return sum(status["bytes_received"]["payload"] for status in statuses)

    def measure_promotion(self) -> dict[str, float]:
        self.push_delta(self.write_delta())
        first_count = self.count_payload_bytes()
        with limit_link(self.options.link_mbit):
            seconds = measure_seconds(lambda: self.run_command("promote", "chat", "production"))
        return {"promote_s": seconds, "promote_bytes": self.count_payload_bytes() - first_count}

    def start_readers(self, reference_hash: str) -> list[subprocess.Popen[bytes]]:
        command = [*self.curl, "-o", os.devnull, "-w", "%{size_download}"]
        command += ["-H", "A-IM: mergemesh-patch", "-H", f'If-None-Match: "{reference_hash}"']
        command += ["--retry", "30", "--retry-delay", "1", f"{self.pool_url}/model"]
        pipes: dict[str, Any] = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        return [subprocess.Popen(command, **pipes) for _ in range(READER_COUNT)]

    def measure_many_readers(self) -> dict[str, float]:
        """Time a push without readers, and one while 100 HTTP readers get the version before it."""
        self.pull_with_command()
        reference_hash, delta = self.get_model_hash(), self.write_delta()
        results = {"push_alone_s": measure_seconds(lambda: self.push_delta(delta))}
        delta, start = self.write_delta(), time.perf_counter()
        readers = self.start_readers(reference_hash)
        results["push_with_readers_s"] = measure_seconds(lambda: self.push_delta(delta))
        sizes = [int(reader.communicate()[0]) for reader in readers]
        assert all(reader.returncode == 0 for reader in readers)
        results["push_and_readers_s"] = round(time.perf_counter() - start, 3)
        return results | {"http_bytes": min(sizes)}

    def measure_all(self) -> dict[str, float]:
        results = {"first_pull_s": measure_seconds(self.pull_with_command)}
        results["model_bytes"] = self.model_path.stat().st_size
        results["write_and_fsync_s"] = self.measure_file_write()
        results["cli_pull_s"] = self.measure_pull(self.pull_with_command)
        results["python_pull_s"] = self.measure_pull(self.pull_with_python)
        return results | self.measure_promotion() | self.measure_many_readers()


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/mergemesh"))
    parser.add_argument("--package", default="python/src", help="the directory of that release")
    parser.add_argument("--megabytes", type=int, default=1010)
    parser.add_argument("--link-mbit", type=int, help="applies to the pulls and the promotion")
    options = parser.parse_args()
    sys.path.insert(0, options.package)
    os.environ["MERGEMESH_BINARY"] = str(options.binary.resolve())
    with tempfile.TemporaryDirectory() as directory:
        os.environ["MERGEMESH_CACHE_DIR"] = f"{directory}/cache"
        arguments = ["cluster", "up", "--nodes", "3", "--json", "--data-dir", f"{directory}/data"]
        with subprocess.Popen([options.binary, *arguments], stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout is not None
                cluster = json.loads(process.stdout.readline())
                print(json.dumps(Benchmark(options, cluster, Path(directory)).measure_all()))
            finally:
                process.terminate()


if __name__ == "__main__":
    run_benchmark()
