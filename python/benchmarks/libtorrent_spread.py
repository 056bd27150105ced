"""The peer of `mergemesh-bench spread`: one seed sends a file to the other libtorrent sessions.

All sessions are on loopback, without discovery, encryption or fsync. The clock starts when the seed
connects, with its hashes computed and all other peers connected. Prints the result as JSON.
"""

import argparse
import json
import os
import random
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import libtorrent as lt  # type: ignore[import-not-found,import-untyped,unused-ignore]

TIMEOUT_SECONDS = 120


def get_ip(index: int) -> str:
    return f"127.77.{index // 250}.{index % 250 + 1}"


def create_session(address: str, port: int, overrides: dict[str, Any]) -> Any:
    settings = {
        "listen_interfaces": f"{address}:{port}",
        "outgoing_interfaces": address,
        "enable_dht": False,
        "dht_bootstrap_nodes": "",
        "enable_lsd": False,
        "enable_upnp": False,
        "enable_natpmp": False,
        "enable_incoming_utp": False,
        "enable_outgoing_utp": False,
        "in_enc_policy": int(lt.enc_policy.disabled),
        "out_enc_policy": int(lt.enc_policy.disabled),
        "alert_mask": 0,
        "unchoke_slots_limit": -1,
        "tick_interval": 50,
        "connection_speed": 1000,
        "smooth_connects": False,
        "max_out_request_queue": 1500,
        "max_allowed_in_request_queue": 4000,
        "max_queued_disk_bytes": 32 << 20,
        "send_buffer_low_watermark": 64 << 10,
        "send_buffer_watermark": 512 << 10,
        "send_buffer_watermark_factor": 150,
        "initial_picker_threshold": 0,
        "aio_threads": 0,
        "hashing_threads": 0,
    }
    return lt.session(settings | overrides, flags=0)


def create_metadata(directory: Path, piece_size: int) -> Any:
    """Return the torrent of the file `payload` in `directory`."""
    files = lt.file_storage()
    files.add_file("payload", (directory / "payload").stat().st_size)
    torrent = lt.create_torrent(files, piece_size, lt.create_torrent.v1_only)
    lt.set_piece_hashes(torrent, str(directory))
    return torrent.generate()


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} took more than {TIMEOUT_SECONDS} s")
        time.sleep(0.002)


def measure_spread(arguments: argparse.Namespace, directory: Path) -> dict[str, float]:
    directories = [directory / str(index) for index in range(arguments.peers)]
    for path in directories:
        path.mkdir()
    payload = os.urandom(arguments.size)
    (directories[0] / "payload").write_bytes(payload)
    metadata = create_metadata(directories[0], arguments.piece_size)

    overrides = json.loads(arguments.settings)
    sessions = [create_session(get_ip(index), 0, overrides) for index in range(arguments.peers)]
    handles = [
        session.add_torrent({"ti": lt.torrent_info(metadata), "save_path": str(path), "flags": 0})
        for session, path in zip(sessions, directories, strict=True)
    ]
    wait_until(lambda: handles[0].status(0).is_seeding, "checking the seed")
    downloading = lt.torrent_status.downloading
    wait_until(lambda: all(h.status(0).state == downloading for h in handles[1:]), "starting")

    def connect_peers(source: int, destination: int) -> None:
        handles[source].connect_peer((get_ip(destination), sessions[destination].listen_port()))

    # The union of random rings is connected, and gives each peer about the same degree.
    leechers = list(range(1, arguments.peers))
    edges: set[tuple[int, int]] = set()
    for _ in range(arguments.links // 2):
        random.shuffle(leechers)
        pairs = zip(leechers, leechers[1:] + leechers[:1], strict=True)
        edges.update((min(pair), max(pair)) for pair in pairs)
    for source, destination in edges:
        connect_peers(source, destination)
    wait_until(lambda: sum(h.status(0).num_peers for h in handles) >= 2 * len(edges), "connecting")
    time.sleep(0.3)

    start, start_cpu = time.monotonic(), time.process_time()
    for destination in leechers[: arguments.links]:
        connect_peers(0, destination)
    for handle in handles:
        wait_until(lambda h=handle: h.status(0).is_seeding, "the transfer")  # type: ignore[misc]
    result = {"seconds": time.monotonic() - start, "cpu_seconds": time.process_time() - start_cpu}
    for path in directories:
        wait_until(lambda p=path: (p / "payload").read_bytes() == payload, "writing")  # type: ignore[misc]
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=32)
    parser.add_argument("--size", type=int, default=50_000_000)
    parser.add_argument("--links", type=int, default=8, help="connections of each peer")
    parser.add_argument("--piece-size", type=int, default=256 << 10)
    parser.add_argument("--settings", default="{}", help="JSON that overrides session settings")
    parser.add_argument("--scratch-directory", type=Path)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.scratch_directory) as directory:
        print(json.dumps(measure_spread(arguments, Path(directory))))


if __name__ == "__main__":
    main()
