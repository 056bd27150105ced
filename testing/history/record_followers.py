"""Runs `pull --follow` processes, and records each output as their `--exec` command sees it."""

from __future__ import annotations

import os
import subprocess
import time
from typing import TYPE_CHECKING

from blake3 import blake3

from cluster import BINARY
from history_workload import get_data_hash

if TYPE_CHECKING:
    from record_history import Recorder

# The pool, the channel and the nodes of each follower.
FOLLOWERS = [
    ("train", None, [0, 1]),
    ("train", None, [1, 0]),
    ("solo", None, [2, 0, 1]),
    ("solo", "production", [0, 1]),
]
COPY_COMMAND = (
    'cp "$MERGEMESH_MODEL_PATH" copy && mv copy "$(date +%s%N).$MERGEMESH_SET_DIGEST.$MERGEMESH_MODEL_HASH.seen"'
)


def run_follower(recorder: Recorder, index: int) -> None:
    pool, channel, nodes = FOLLOWERS[index]
    directory = recorder.fleet.directory / f"follower-{index}"
    directory.mkdir()
    while pool not in recorder.pools or any(
        "error" in recorder.read_json(node, f"/v1/pools/{pool}/manifest?version={channel or 'latest'}")
        for node in nodes
    ):
        time.sleep(1)
    environment = os.environ | {
        "MERGEMESH_URL": recorder.fleet.get_urls(nodes),
        "MERGEMESH_TOKEN": recorder.tokens["alpha"],
    }
    arguments = [
        BINARY,
        "pull",
        pool,
        "--output",
        "model.safetensors",
        "--follow",
        "--exec",
        COPY_COMMAND,
        *["--version", channel] * bool(channel),
    ]
    with open(directory / "errors.log", "wb") as log:
        process = subprocess.Popen(arguments, cwd=directory, env=environment, stdout=subprocess.DEVNULL, stderr=log)
    recorder.fleet.client_processes.append(process)
    while not recorder.is_stopped:
        for path in sorted(directory.glob("*.seen")):
            _, digest, model_hash, _ = path.name.split(".")
            content = path.read_bytes()
            path.unlink()
            recorder.follower_digests[index] = digest
            recorder.log_entry(
                "download",
                start=recorder.get_offset(),
                node=None,
                pool=pool,
                version=channel,
                code=None,
                set_digest=digest,
                model_hash=model_hash,
                hash=blake3(content).hexdigest(),
                data_hash=get_data_hash(content),
                follower=index,
                nodes=nodes,
            )
        if process.poll() is not None:
            recorder.log_entry(
                "follower_exit",
                follower=index,
                status=process.returncode,
                errors=(directory / "errors.log").read_text()[-600:],
            )
            recorder.follower_digests.pop(index, None)
            return
        time.sleep(0.05)
