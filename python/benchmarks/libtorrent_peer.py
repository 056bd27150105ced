"""One peer of `mergemesh-harness run --measure libtorrent`, in its own network namespace.

It prints `listening`, reads a line with the addresses to connect to, prints `connected`, and prints
`complete` once it has verified every piece. It then seeds until its input ends.
"""

import argparse
import sys
from pathlib import Path

from libtorrent_spread import create_metadata, create_session, lt, wait_until

PORT = 6881
PIECE_SIZE = 64 << 10
# A seed with 2 links, or with one to every peer, was slower.
SEED_LINK_COUNT = 4
# A peer's send buffer must cover 200 ms at 30 MB/s.
SETTINGS = {"send_buffer_watermark": 8_000_000, "send_buffer_low_watermark": 2_000_000}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address")
    parser.add_argument("directory", type=Path, help="it has the seed's file `payload`")
    parser.add_argument("--peer-count", type=int, required=True, help="without the seed")
    parser.add_argument("--seed", action="store_true", help="it must start first")
    arguments = parser.parse_args()
    torrent_path = arguments.directory / "torrent"
    if arguments.seed:
        torrent_path.write_bytes(lt.bencode(create_metadata(arguments.directory, PIECE_SIZE)))
    save_path = arguments.directory if arguments.seed else arguments.directory / arguments.address
    session = create_session(arguments.address, PORT, SETTINGS)
    parameters = {"ti": lt.torrent_info(str(torrent_path)), "save_path": str(save_path), "flags": 0}
    handle = session.add_torrent(parameters)
    state = lt.torrent_status.seeding if arguments.seed else lt.torrent_status.downloading
    wait_until(lambda: handle.status(0).state == state and session.is_listening(), "starting")
    print("listening", flush=True)

    addresses = sys.stdin.readline().split()
    for address in addresses[:SEED_LINK_COUNT] if arguments.seed else addresses:
        handle.connect_peer((address, PORT))
    if not arguments.seed:
        wait_until(lambda: handle.status(0).num_peers >= arguments.peer_count - 1, "connecting")
    print("connected", flush=True)
    wait_until(lambda: handle.status(0).is_seeding, "the transfer")
    print("complete", flush=True)
    sys.stdin.read()


if __name__ == "__main__":
    main()
