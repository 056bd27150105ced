#!/usr/bin/env python3
"""Archives a small data directory that a released binary wrote, with that binary's responses.

The system test `upgrade` opens each archive in crates/cli/tests/fixtures with the current build,
and requires the same responses. It needs the packages in python/requirements-dev.txt.
"""

import argparse
import json
import os
import subprocess
import tarfile
import tempfile
import time
from pathlib import Path
from typing import Any

import blake3
import httpx
import numpy as np
from safetensors.numpy import save_file

# Above one chunk of 256 KiB, so that a payload has chunk hashes.
LARGE_ELEMENT_COUNT = 70_000
# Below 4 KiB, so that a payload is packed.
SMALL_ELEMENT_COUNT = 16
# The live payloads must be four times the accumulators for a node to write a checkpoint.
CHECKPOINTED_DELTA_COUNT = 12
TIMEOUT_SECONDS = 90


class Cluster:
    def __init__(self, binary: Path, directory: Path, description: dict[str, Any]) -> None:
        self.binary, self.directory = binary, directory
        self.url, self.token = description["nodes"][0]["url"], description["token"]

    def run_command(self, arguments: str) -> Any:
        environment = {"MERGEMESH_URL": self.url, "MERGEMESH_TOKEN": self.token}
        environment["MERGEMESH_CACHE_DIR"] = str(self.directory / "cache")
        command = [str(self.binary), *arguments.split(), "--json"]
        return json.loads(subprocess.check_output(command, cwd=self.directory, env=environment))

    def write_tensor(self, name: str, element_count: int, seed: int) -> None:
        """The values repeat, so that the archive stays small."""
        pattern = np.random.default_rng(seed).standard_normal(SMALL_ELEMENT_COUNT, "f4")
        (self.directory / name).parent.mkdir(exist_ok=True)
        save_file({"weight": np.resize(pattern * 0.01, element_count)}, self.directory / name)

    def create_pool(self, pool: str, element_count: int, recipe: str) -> None:
        self.write_tensor(f"{pool}/model.safetensors", element_count, 0)
        (self.directory / pool / "config.json").write_text('{"model_type": "gpt2"}')
        self.run_command(f"pool create {pool} --base {pool} --strategy {recipe}")

    def push_delta(self, pool: str, element_count: int, seed: int, flags: str = "") -> str:
        self.write_tensor("delta.safetensors", element_count, seed)
        result = self.run_command(f"push {pool} delta.safetensors --force --wait fleet {flags}")
        return str(result["contribution_id"])

    def create_token(self, team: str) -> Any:
        flags = f"--cluster-key-file data/cluster.key --team {team} --role write --expires-in 100y"
        return self.run_command(f"token create {flags}")

    def describe_response(self, path: str, token: str | None = None) -> dict[str, Any]:
        headers = {"Authorization": f"Bearer {token or self.token}"}
        response = httpx.get(self.url + path, headers=headers, trust_env=False)
        description = {"path": path, "token": token, "status": response.status_code}
        if response.is_error:
            return description | {"json": {"error": {"code": response.json()["error"]["code"]}}}
        if "json" in response.headers["content-type"]:
            return description | {"json": response.json()}
        return description | {"hash": blake3.blake3(response.content).hexdigest()}


def write_pools(cluster: Cluster) -> list[str]:
    """Writes every kind of record, and returns the paths whose responses show their effects."""
    small_count = SMALL_ELEMENT_COUNT
    cluster.create_pool("large", LARGE_ELEMENT_COUNT, "average")
    for seed in range(1, CHECKPOINTED_DELTA_COUNT + 1):
        cluster.push_delta("large", LARGE_ELEMENT_COUNT, seed)

    cluster.create_pool("small", small_count, "dare_ties --density 0.5")
    cluster.push_delta("small", small_count, 1, "--weight 0.5 --label first")
    old_digest = cluster.run_command("log small")["versions"][0]["set_digest"]
    retracted_ids = [cluster.push_delta("small", small_count, seed) for seed in (2, 3)]
    for command in ("pin small kept", "pin small removed", "unpin small removed"):
        cluster.run_command(command)
    for contribution_id in retracted_ids:
        cluster.run_command(f"retract small {contribution_id} --wait fleet")
    cluster.push_delta("small", small_count, 3, "--resubmit")

    for pool in ("deleted", "recreated"):
        cluster.create_pool(pool, small_count, "ties --density 0.2")
        cluster.push_delta(pool, small_count, 4)
        cluster.run_command(f"pool delete {pool}")
    cluster.create_pool("recreated", small_count, "ties --density 0.2")
    cluster.push_delta("recreated", small_count, 5)

    suffixes = ["", "/manifest", "/model", "/base", "/contributions", "/files/config.json"]
    paths = [f"{pool}{suffix}" for pool in ("large", "small", "recreated") for suffix in suffixes]
    versions = ["kept", "removed", old_digest]
    paths += [f"small/model?version={version}" for version in versions]
    paths += ["small/pins", "small/log?cursor=5", "deleted", "deleted/model"]
    return ["/v1/pools", *(f"/v1/pools/{path}" for path in paths)]


def record_responses(cluster: Cluster) -> list[dict[str, Any]]:
    paths = [*write_pools(cluster), "/v1/revocations"]
    tokens = [cluster.create_token(team)["token"] for team in ("valid", "leaked", "former")]
    cluster.run_command(f"token revoke {tokens[1]}")
    cluster.run_command("token revoke --team former")
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not any(len(path.name) == 64 for path in cluster.directory.glob("data/node-0/pools/*")):
        if time.monotonic() > deadline:
            raise TimeoutError(f"node-0 wrote no checkpoint in {TIMEOUT_SECONDS} s")
        time.sleep(1)
    responses = [cluster.describe_response(path) for path in paths]
    return responses + [cluster.describe_response("/v1/pools", token) for token in tokens]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the released mergemesh binary")
    parser.add_argument("output", type=Path, help="such as format-1.tar.gz")
    arguments = parser.parse_args()
    binary = arguments.binary.resolve()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        command = [str(binary), "cluster", "up", "--nodes", "3", "--data-dir", "data", "--json"]
        with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout is not None
                cluster = Cluster(binary, directory, json.loads(process.stdout.readline()))
                responses = record_responses(cluster)
            finally:
                process.terminate()
        (directory / "responses.json").write_text(json.dumps(responses, indent=1))
        # The reserve has no content, but would make every extraction write megabytes.
        os.truncate(directory / "data/node-0/reserve", 4096)
        with tarfile.open(arguments.output, "w:gz") as archive:
            for path in ("responses.json", "data/cluster.key", "data/node-0"):
                archive.add(directory / path, path)


if __name__ == "__main__":
    main()
