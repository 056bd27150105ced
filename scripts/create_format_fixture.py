#!/usr/bin/env python3
"""Archives a small data directory that a released binary wrote, with that binary's responses.

The system test `upgrade` opens each archive in crates/cli/tests/fixtures with the current build,
and requires the same responses, also to later commands.
It needs the packages in python/requirements-dev.txt.
"""

import argparse
import json
import os
import subprocess
import tarfile
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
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
CHAINED_ELEMENT_COUNT = 20_000
TIMEOUT_SECONDS = 90
HALF_RECIPE = "--base inputs/base --strategy dare_ties --density 0.5"
COMPARED_FIELDS = ("recipe_hash", "duplicate", "contribution_id", "set_digest", "model_hash")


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


def write_slot_pool(cluster: Cluster) -> list[str]:
    """Writes the record kinds and encodings of format 2, and returns the paths that show them."""
    cluster.create_pool("slots", LARGE_ELEMENT_COUNT, "ties --density 0.2")
    for seed in (1, 2):
        cluster.write_tensor("trained/model.safetensors", LARGE_ELEMENT_COUNT, seed)
        cluster.run_command("push slots trained --checkpoint --force --slot run --wait fleet")
        cluster.run_command("promote slots production")
    first_digest = cluster.run_command("log slots")["versions"][1]["set_digest"]
    cluster.write_tensor("delta.safetensors", LARGE_ELEMENT_COUNT, 3)
    cluster.run_command("push slots delta.safetensors --force --stage")
    inactive_id = cluster.push_delta("slots", LARGE_ELEMENT_COUNT, 4)
    cluster.run_command(f"deactivate slots {inactive_id} --wait fleet")
    cluster.run_command(f"rollback slots {first_digest} --wait fleet")

    cluster.create_pool("restored", SMALL_ELEMENT_COUNT, "average")
    cluster.push_delta("restored", SMALL_ELEMENT_COUNT, 6)
    cluster.run_command("pool delete restored")
    cluster.run_command("pool restore restored")
    suffixes = ["/manifest", "/model", "/contributions"]
    paths = [f"{pool}{suffix}" for pool in ("slots", "restored") for suffix in suffixes]
    return [f"/v1/pools/{path}" for path in (*paths, "slots/model?version=production")]


def write_governed_pool(cluster: Cluster) -> list[str]:
    """Writes the records of format 3, and returns the paths that show them."""
    cluster.create_pool("governed", SMALL_ELEMENT_COUNT, "average")
    for seed in (7, 8):
        cluster.push_delta("governed", SMALL_ELEMENT_COUNT, seed, f"--slot run-{seed}")
    cluster.run_command("pool fork governed forked --wait fleet")
    team = cluster.run_command("list governed")["contributions"][0]["team"]
    cluster.run_command(f"retract governed --team {team} --wait fleet")
    cluster.run_command("pool policy governed --max-live 3")
    cluster.create_pool("purged", SMALL_ELEMENT_COUNT, "average")
    cluster.run_command("pool delete purged --purge")
    suffixes = ["/manifest", "/model", "/contributions", "/policy"]
    paths = [f"{pool}{suffix}" for pool in ("governed", "forked") for suffix in suffixes]
    return [f"/v1/pools/{path}" for path in (*paths, "purged")]


def write_round_pools(cluster: Cluster) -> list[str]:
    """Writes the records and chained files of format 5, and returns the paths that show them."""
    generator = np.random.default_rng(9)
    weights = generator.standard_normal(CHAINED_ELEMENT_COUNT, "f4") * 0.02
    save_file({"weight": weights.astype("f2")}, cluster.directory / "round.safetensors")
    cluster.run_command("pool create round-1 --base round.safetensors --strategy average")
    for deviation in (1e-3, 1e-6, 1e-6):
        weights += generator.standard_normal(CHAINED_ELEMENT_COUNT, "f4") * deviation
        save_file({"weight": weights.astype("f2")}, cluster.directory / "round.safetensors")
        flags = "--checkpoint --slot run --message step --wait fleet"
        cluster.run_command(f"push round-1 round.safetensors {flags}")
    paths = cluster.directory.glob("data/node-0/payloads/*")
    if not any(len(path.name.split(".")) == 4 for path in paths):
        raise RuntimeError("node-0 has no chained file")
    cluster.run_command("annotate round-1 latest loss=3")
    cluster.run_command("pool policy round-1 --require loss")
    cluster.run_command("pool fork round-1 round-2 --fold --wait fleet")
    suffixes = ["/manifest", "/model", "/contributions", "/policy", "/audit"]
    return [f"/v1/pools/{pool}{suffix}" for pool in ("round-1", "round-2") for suffix in suffixes]


def write_half_pool(cluster: Cluster) -> None:
    """Writes a pool whose bytes depend on the rounding, the tie groups and the statistics."""
    (cluster.directory / "inputs").mkdir()
    for seed, name in enumerate(["base", "delta1", "delta2", "delta3"]):
        values = np.random.default_rng(seed).standard_normal((2, 200)) * (0.001 if seed else 1)
        matrix, variances = values.astype("f2")
        tensors = {"embedding": matrix, "head": matrix.copy(), "norm.running_var": variances}
        save_file(tensors, cluster.directory / "inputs" / name)
    cluster.write_tensor("inputs/large", LARGE_ELEMENT_COUNT, CHECKPOINTED_DELTA_COUNT + 1)
    cluster.run_command(f"pool create half {HALF_RECIPE}")
    for index in (1, 2):
        cluster.run_command(f"push half inputs/delta{index} --force --wait fleet")
    cluster.run_command("pull half --output pulled.safetensors --lockfile inputs/lock.json")


def record_later_commands(cluster: Cluster) -> list[dict[str, Any]]:
    """Returns commands that follow the archived state, with their results."""
    commands = []

    def record_command(arguments: str) -> None:
        result = cluster.run_command(arguments)
        fields = {name: result[name] for name in COMPARED_FIELDS if name in result}
        commands.append({"arguments": arguments, "json": fields})

    record_command(f"pool create half {HALF_RECIPE}")
    inputs = "--force --output merged.safetensors inputs/delta1 inputs/delta2"
    record_command(f"merge {HALF_RECIPE} {inputs}")
    record_command(f"merge --base inputs/base --lockfile inputs/lock.json {inputs}")
    for pool, delta in (("half", "delta3"), ("large", "large")):
        old_id = cluster.run_command(f"list {pool}")["contributions"][0]["contribution_id"]
        for write in (f"push {pool} inputs/{delta} --force --weight 3", f"retract {pool} {old_id}"):
            record_command(f"{write} --wait fleet")
            record_command(f"pull {pool} --output {pool}.safetensors")
    return commands


@contextmanager
def start_cluster(binary: Path, directory: Path) -> Iterator[Cluster]:
    command = [str(binary), "cluster", "up", "--nodes", "3", "--data-dir", "data", "--json"]
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout is not None
            yield Cluster(binary, directory, json.loads(process.stdout.readline()))
        finally:
            process.terminate()


def record_responses(cluster: Cluster) -> list[dict[str, Any]]:
    write_half_pool(cluster)
    paths = [*write_pools(cluster), "/v1/revocations"]
    format_version = int((cluster.directory / "data/node-0/format").read_text().split()[-1])
    if format_version >= 2:
        paths += write_slot_pool(cluster)
    if format_version >= 3:
        paths += write_governed_pool(cluster)
    if format_version >= 5:
        paths += write_round_pools(cluster)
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
        with start_cluster(binary, directory) as cluster:
            responses = record_responses(cluster)
        (directory / "responses.json").write_text(json.dumps(responses, indent=1))
        # The reserve has no content, but would make every extraction write megabytes.
        os.truncate(directory / "data/node-0/reserve", 4096)
        with tarfile.open(arguments.output, "w:gz") as archive:
            for path in ("responses.json", "data/cluster.key", "data/node-0", "inputs"):
                archive.add(directory / path, path)
            with start_cluster(binary, directory) as cluster:
                commands = record_later_commands(cluster)
            (directory / "commands.json").write_text(json.dumps(commands, indent=1))
            archive.add(directory / "commands.json", "commands.json")


if __name__ == "__main__":
    main()
