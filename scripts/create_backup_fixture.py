#!/usr/bin/env python3
"""Archives a small backup that a released binary wrote, with its cluster key and its model hashes.

The system test `backup::formats` restores and continues it with the current build.
It needs the packages in python/requirements-dev.txt.
"""

import argparse
import json
import tarfile
import tempfile
from pathlib import Path

import numpy as np
from create_format_fixture import SMALL_ELEMENT_COUNT, Cluster, start_cluster
from safetensors.numpy import save_file

ELEMENT_COUNT = 4096


def write_chained_pool(cluster: Cluster) -> None:
    """Writes a slot of chained checkpoints, whose replaced ones have a pin and a channel."""
    generator, path = np.random.default_rng(0), cluster.directory / "model.safetensors"
    bits = generator.uniform(0.5, 1, ELEMENT_COUNT).astype("f4").view("u4")
    save_file({"weight": bits.view("f4")}, path)
    cluster.run_command(f"pool create chat --base {path} --strategy average")
    for max_step, command in (
        (4096, "pin chat paper"),
        (2, "promote chat production"),
        (2, "status"),
    ):
        bits += generator.integers(0, max_step, ELEMENT_COUNT, "u4")
        save_file({"weight": bits.view("f4")}, path)
        cluster.run_command(
            f"push chat {path} --checkpoint --force --slot run --wait fleet"
        )
        cluster.run_command(command)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the released mergemesh binary")
    parser.add_argument("output", type=Path, help="such as backup-1.tar.gz")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        with start_cluster(arguments.binary.resolve(), directory) as cluster:
            write_chained_pool(cluster)
            cluster.create_pool("purged", SMALL_ELEMENT_COUNT, "average")
            cluster.push_delta("purged", SMALL_ELEMENT_COUNT, 1)
            paths = ["chat/model", "purged/model"]
            paths += [
                f"chat/model?version={version}" for version in ("paper", "production")
            ]
            hashes = {
                path: cluster.describe_response(f"/v1/pools/{path}")["hash"]
                for path in paths
            }
            cluster.run_command("backup create backup --data-dir data/node-0")
            cluster.run_command("pool delete purged --purge")
            cluster.run_command("backup create backup --data-dir data/node-0")
        # The name of a chained file has 4 parts.
        if not any(
            path.name.count(".") == 3
            for path in directory.glob("data/node-0/payloads/*")
        ):
            raise RuntimeError("node-0 has no chained payload")
        (directory / "hashes.json").write_text(json.dumps(hashes, indent=1))
        with tarfile.open(arguments.output, "w:gz") as archive:
            for path in ("hashes.json", "data/cluster.key", "backup"):
                archive.add(directory / path, path)


if __name__ == "__main__":
    main()
