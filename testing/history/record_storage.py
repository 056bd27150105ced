"""Read errors, full disks, backups, and the recovery from a backup."""

from __future__ import annotations

import contextlib
import os
import random
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np

from cluster import wait_until
from history_types import Entry
from history_workload import Workload

if TYPE_CHECKING:
    from history_fleet import Fleet
    from record_history import Recorder

MIB = 1 << 20


def is_traced(process: subprocess.Popen[bytes]) -> bool:
    with contextlib.suppress(OSError):
        return process.poll() is not None or all(
            "TracerPid:\t0\n" not in path.read_text() for path in Path(f"/proc/{process.pid}/task").glob("*/status")
        )
    return False


@contextlib.contextmanager
def fail_reads(fleet: Fleet, nodes: list[int], pattern: str, interval: int) -> Iterator[None]:
    """Answers every `interval`-th read of the data files that match `pattern` with EIO. No stored byte changes."""
    tracers = []
    try:
        for node in nodes:
            paths = [path for path in fleet.get_data_directory(node).glob(pattern) if path.is_file()]
            command = [
                "strace",
                "-qqf",
                "-o/dev/null",
                f"-p{fleet.processes[node].pid}",
                "-etrace=read,pread64",
                f"-einject=read,pread64:error=EIO:when=1+{interval}",
            ]
            # Without a path, strace would fail every read of the process.
            paths.append(fleet.get_data_directory(node) / "absent")
            tracers.append(
                subprocess.Popen([*command, *(f"--trace-path={path}" for path in paths)], stderr=subprocess.DEVNULL)
            )
        for node in nodes:
            assert wait_until(lambda: is_traced(fleet.processes[node]), 20), f"strace did not attach to node {node}"
        yield
    finally:
        for tracer in tracers:
            tracer.terminate()
        for tracer in tracers:
            tracer.wait()


@contextlib.contextmanager
def fill_disks(fleet: Fleet, nodes: list[int], free_size: int) -> Iterator[None]:
    """Leaves `free_size` bytes on the tmpfs of each of `nodes`."""
    paths = [fleet.get_data_directory(node) / "filler" for node in nodes]
    for path in paths:
        assert os.path.ismount(path.parent), f"{path.parent} is no mount point; give --disk-mib"
        with open(path, "wb") as file:
            for _ in range(5):
                statistics = os.statvfs(path)
                if (size := statistics.f_bavail * statistics.f_frsize - free_size) > 0:
                    with contextlib.suppress(OSError):
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)
    try:
        yield
    finally:
        for path in paths:
            path.unlink()


def inject_storage_fault(recorder: Recorder, generator: random.Random, kind: str, duration: float) -> None:
    fleet = recorder.fleet
    nodes = generator.sample(recorder.persistent_nodes, generator.choice([1, 2, len(recorder.persistent_nodes)]))
    start, pattern = (
        recorder.log_entry("fault_start", kind=kind, nodes=nodes)["time"],
        generator.choice(["records.log", "**/*", "payloads/*"]),
    )
    if kind == "full_disk":
        with fill_disks(fleet, nodes, generator.choice([0, 0, MIB])):
            time.sleep(2 * duration)
    elif kind == "read_error":
        with fail_reads(fleet, nodes, pattern, generator.choice([1, 1, 3])):
            time.sleep(duration)
    else:
        fleet.kill_nodes(nodes)
        fleet.start_nodes(nodes, is_stopped=True)
        with fail_reads(fleet, nodes, generator.choice(["records.log", pattern]), 1):
            fleet.signal_nodes(nodes, signal.SIGCONT)
            time.sleep(max(duration, 2))
        time.sleep(0.5)
        # A node may refuse to start while it cannot read its files.
        fleet.kill_nodes([node for node in nodes if fleet.processes[node].poll() is not None])
    for node in (node for node in nodes if node in fleet.processes and fleet.processes[node].poll() is not None):
        recorder.log_entry("crash", node=node, status=fleet.processes[node].returncode, kind=kind)
        fleet.kill_nodes([node])
    fleet.start_nodes(nodes)
    recorder.log_entry("fault", kind=kind, nodes=nodes, pairs=[], start=start, pattern=pattern)


def restart_fleet(recorder: Recorder) -> None:
    start = recorder.get_offset()
    recorder.fleet.kill_nodes(recorder.nodes)
    recorder.fleet.start_nodes(recorder.nodes)
    recorder.fleet.wait_until_ready(recorder.nodes, 90)
    recorder.log_entry("fault", kind="restart_all", nodes=recorder.nodes, pairs=[], start=start)


def record_full_fleet(recorder: Recorder) -> None:
    """Fills every disk of an idle fleet that retains payloads of 8 MiB. Records what invalid pushes evict, and the time of a retraction."""
    fleet, nodes, workload, path = (
        recorder.fleet,
        recorder.persistent_nodes,
        Workload(4 * MIB),
        "/v1/pools/large/contributions",
    )
    fleet.send_write(0, "PUT", "/v1/pools/large?strategy=task_arithmetic", workload.encode_file(workload.base_bits))

    def create_delta(seed: int) -> bytes:
        return workload.encode_file(
            (np.random.default_rng(seed).standard_normal(4 * MIB, "f4") * np.float32(1e-4)).view("u2")[1::2].copy()
        )

    def is_served(expected_ids: list[str]) -> bool:
        manifests = [recorder.read_json(node, "/v1/pools/large/manifest") for node in nodes]
        return all(
            "error" not in manifest
            and [entry["contribution_id"] for entry in manifest["contributions"]] == expected_ids
            for manifest in manifests
        )

    def list_copies() -> list[str]:
        return [
            f"{node}:{index}"
            for node in nodes
            for index, push in enumerate(pushes)
            if fleet.send_request(node, "HEAD", f"/v1/payloads/{push['payload_hash']}").status == 200
        ]

    pushes: list[Entry] = []
    for seed in range(7):
        pushes.append(fleet.send_write(0, "POST", path + "?slot=run", create_delta(seed)))
        assert wait_until(lambda: is_served([pushes[-1]["contribution_id"]]), 60), (
            "the pool `large` does not serve its push"
        )
    # A restart deletes the spare model files, and the next upload returns the reserve's excess.
    time.sleep(6)
    restart_fleet(recorder)
    # Long chains are rebased 15 s after a start, and a rebase evicts for the headroom.
    time.sleep(30)
    for node in nodes:
        fleet.send_request(node, "POST", path, create_delta(1)[:MIB])
    time.sleep(3)
    start = recorder.get_offset()
    with fill_disks(fleet, nodes, MIB):
        time.sleep(3)
        before, checkpoint = list_copies(), workload.encode_file(workload.base + workload.noise * np.float32(1e-4))
        codes = [
            fleet.send_request(node, "POST", path, checkpoint, recorder.tokens["beta"], 60).code for node in nodes * 2
        ]
        time.sleep(3)
        after = list_copies()
        command = recorder.run_command(nodes, ["retract", "large", pushes[-1]["contribution_id"]])
        is_retraction_served = command["status"] == 0 and wait_until(lambda: is_served([]), 40, 0.2)
    recorder.log_entry("fault", kind="full_disk", nodes=nodes, pairs=[], start=start)
    recorder.log_entry(
        "full_fleet", codes=codes, before=before, after=after, is_retraction_served=bool(is_retraction_served)
    )
    recorder.run_command(nodes, ["pool", "delete", "large", "--purge"])


def create_backup(recorder: Recorder, node: int) -> Entry:
    arguments = [
        "backup",
        "create",
        recorder.fleet.directory / "backup",
        "--data-dir",
        recorder.fleet.get_data_directory(node),
    ]
    return recorder.run_command([node], arguments, client="backup", backup_node=node)


def run_backups(recorder: Recorder) -> None:
    generator = random.Random(f"{recorder.options.seed}-backup")
    while recorder.wait_for_turn():
        create_backup(recorder, generator.choice(recorder.persistent_nodes))
        time.sleep(generator.random() * 3)


def recover_from_backup(recorder: Recorder) -> None:
    """Backs up an idle fleet from a new node that still fetches files, destroys every disk, and restores the backup."""
    fleet, node, start = recorder.fleet, recorder.persistent_nodes[-1], recorder.get_offset()
    create_backup(recorder, 0)
    record_root = recorder.read_json(0, "/v1/status")["record_root"]
    fleet.kill_nodes([node])
    fleet.wipe_node(node)
    fleet.start_nodes([node], ["--max-bandwidth=1MB"])
    assert wait_until(lambda: recorder.read_json(node, "/v1/status").get("record_root") == record_root, 60), (
        f"node {node} has not caught up"
    )
    create_backup(recorder, node)
    fleet.kill_nodes(recorder.nodes)
    for node in recorder.nodes:
        fleet.wipe_node(node)
    command = recorder.run_command(
        [0], ["backup", "restore", fleet.directory / "backup", "--data-dir", fleet.get_data_directory(0)]
    )
    fleet.start_nodes(recorder.nodes)
    wait_until(lambda: all(map(fleet.is_ready, recorder.nodes)), 60)
    recorder.dead_ids.clear()
    recorder.log_entry("fault", kind="empty_disk", nodes=recorder.nodes, pairs=[], start=start)
    recorder.log_entry("restore", status=command["status"], message=command["message"])
