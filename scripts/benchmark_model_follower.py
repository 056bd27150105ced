#!/usr/bin/env python3
"""Measures `follow_model` for a BF16 Llama that answers requests without a break.

It starts a local cluster of 4 nodes. Each push changes about a tenth of the elements. One update is
a retraction, and the last two follow the death of the reader's node. At the end, the model must
equal a fresh load. It needs torch and transformers.
"""

import argparse
import json
import multiprocessing
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import torch
import transformers

sys.path.insert(0, str(Path(__file__).parents[1] / "python/src"))

import mergemesh

CHANGED_SHARE = 0.13
STEPS = ["push"] * 4 + ["retraction", "push", "failover", "push"]


def read_memory(process_id: int, field: str) -> int:
    status = Path(f"/proc/{process_id}/status").read_text()
    return 1024 * int(re.findall(rf"{field}:\s+(\d+)", status)[0])


def list_children() -> list[int]:
    paths = Path("/proc/self/task").glob("*/children")
    return [int(text) for path in paths for text in path.read_text().split()]


def serve_model(client: Any, directory: Path, thread_count: int, connection: Connection) -> None:
    """For each digest from `connection`, report when the model had it, and the longest pause."""
    torch.set_num_threads(thread_count)
    model_type, prompt = transformers.LlamaForCausalLM, torch.tensor([[1]])
    small_config = transformers.LlamaConfig(hidden_size=32, num_hidden_layers=1, vocab_size=8)
    # The libraries' own memory is no part of the model's.
    model_type(small_config).bfloat16()(prompt)
    Path("/proc/self/clear_refs").write_text("5")
    library_size, model = read_memory(os.getpid(), "VmRSS"), model_type.from_pretrained(directory)
    requests: list[tuple[Any, float, float]] = []
    stop_event = threading.Event()

    def answer_requests() -> None:
        while not stop_event.is_set():
            start = time.monotonic()
            with follower.hold_version() as version, torch.inference_mode():
                requests.append((version, start, time.monotonic()))
                model(prompt)

    with client.follow_model("chat", model) as follower:
        thread = threading.Thread(target=answer_requests)
        thread.start()
        connection.send(None)
        while set_digest := connection.recv():
            while not (matches := [it for it in requests if it[0].set_digest == set_digest]):
                time.sleep(0.05)
            version, start, end = matches[0]
            connection.send((end, end - start, version.transferred_size))
        stop_event.set()
        thread.join()
        sizes = [read_memory(it, "VmHWM") for it in [os.getpid(), *list_children()]]
    expected = model_type.from_pretrained(
        client.pull("chat", directory.with_name("last")).path.parent
    )
    torch.testing.assert_close(model.state_dict(), expected.state_dict(), rtol=0, atol=0)
    connection.send((library_size, sizes))


def create_delta(tensors: dict[str, Any]) -> dict[str, Any]:
    delta = {name: torch.zeros_like(value) for name, value in tensors.items()}
    for value in delta.values():
        count = int(CHANGED_SHARE * value.numel())
        value.view(-1)[torch.randint(value.numel(), (count,))] = (
            torch.randn(count).bfloat16() * 2e-4
        )
    return delta


def record_publications(client: Any, times: dict[str, float]) -> None:
    try:
        for event in client.watch("chat"):
            times.setdefault(event.set_digest, time.monotonic())
    except mergemesh.MergemeshError:
        return


def measure_updates(options: argparse.Namespace, cluster: dict[str, Any], directory: Path) -> None:
    urls = [node["url"] for node in cluster["nodes"]]
    reader, writer = (mergemesh.Client(it, cluster["token"]) for it in (urls, urls[-1]))
    config = transformers.LlamaConfig(
        hidden_size=1536, intermediate_size=4096, num_hidden_layers=options.layer_count
    )
    model = transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16)
    model.save_pretrained(directory / "base")
    writer.create_pool("chat", directory / "base", strategy="task_arithmetic")
    model_size, times = reader.pull("chat", directory / "served").size, dict[str, float]()
    for url in urls[:2]:
        arguments = mergemesh.Client(url, cluster["token"]), times
        threading.Thread(target=record_publications, args=arguments, daemon=True).start()
    context = multiprocessing.get_context("spawn")
    connection, other_end = context.Pipe()
    server_arguments = reader, directory / "served", options.thread_count, other_end
    context.Process(target=serve_model, args=server_arguments, daemon=True).start()
    other_end.close()
    connection.recv()
    ids: list[str] = []
    for step in STEPS:
        if step == "retraction":
            writer.retract("chat", ids[0], wait="node")
        else:
            delta = create_delta(model.state_dict())
            if step == "failover":
                os.kill(cluster["nodes"][0]["pid"], signal.SIGKILL)
            ids.append(writer.push("chat", delta, force=True, wait="node").contribution_id)
        connection.send(set_digest := writer.get_version("chat").set_digest)
        end, pause, size = connection.recv()
        print(f"{step}: delay {end - times[set_digest]:.3f} s, pause {pause:.3f} s, {size} bytes")
    connection.send(None)
    library_size, sizes = connection.recv()
    ratio = (sum(sizes) - library_size) / model_size
    print(f"model {model_size} bytes, libraries {library_size}, peaks {sizes}: {ratio:.3f} models")


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/mergemesh"))
    parser.add_argument("--layer-count", type=int, default=14, help="14 give 1 GB")
    parser.add_argument("--thread-count", type=int, default=8, help="of torch in the reader")
    options = parser.parse_args()
    os.environ["MERGEMESH_BINARY"] = str(options.binary.resolve())
    with tempfile.TemporaryDirectory() as directory:
        os.environ["MERGEMESH_CACHE_DIR"] = f"{directory}/cache"
        arguments = ["cluster", "up", "--nodes", "4", "--json", "--data-dir", f"{directory}/data"]
        with subprocess.Popen([options.binary, *arguments], stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout is not None
                measure_updates(options, json.loads(process.stdout.readline()), Path(directory))
            finally:
                process.terminate()


if __name__ == "__main__":
    run_benchmark()
