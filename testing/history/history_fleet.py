"""A fleet of node processes in a private network namespace, with optional delay between regions."""

import fcntl
import heapq
import http.client
import itertools
import multiprocessing
import os
import select
import struct
import subprocess
import threading
import time
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from cluster import BINARY, HTTP_PORT, PEER_PORT, Cluster, wait_until

PREVIOUS_BINARY = os.environ.get("MERGEMESH_PREVIOUS_BIN")
ROUND_TRIPS_MS = [[0, 65, 80, 200], [65, 0, 140, 160], [80, 140, 0, 170], [200, 160, 170, 0]]
MTU = 60_000
# Observers connect from this address, so that faults on the path of the command line spare them.
OBSERVER_ADDRESS = ("127.0.3.1", 0)


def delay_packets(descriptor: int) -> None:
    queue, parent_pid = [], os.getppid()
    for sequence in itertools.count():
        if select.select([descriptor], [], [], max(0.0, queue[0][0] - time.monotonic()) if queue else 1.0)[0]:
            packet = os.read(descriptor, MTU)
            if packet[0] >> 4 == 4:
                heapq.heappush(
                    queue, (time.monotonic() + ROUND_TRIPS_MS[packet[14]][packet[18]] / 2000, sequence, packet)
                )
        elif os.getppid() != parent_pid:
            return
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, heapq.heappop(queue)[2])


class Fleet(Cluster):
    def __init__(
        self,
        node_count: int,
        region_count: int = 2,
        node_flags: Sequence[str] = (),
        has_delay: bool = False,
        seed_nodes: Iterable[int] | None = None,
    ) -> None:
        super().__init__(node_count, region_count, node_flags, seed_nodes)
        self.previous_release_nodes, self.ephemeral_nodes, self.environment = set(), set(), {}
        self.rules, self.rules_lock, self.client_processes = {}, threading.Lock(), []
        commands = [f"address add {self.get_peer_address(node)}/32 dev lo" for node in self.nodes]
        if has_delay:
            descriptor = os.open("/dev/net/tun", os.O_RDWR)
            fcntl.ioctl(descriptor, 0x400454CA, struct.pack("16sH22x", b"wan", 0x1001))
            # These settings belong to the private network namespace.
            subprocess.run(
                "sysctl -q net.ipv4.conf.wan.accept_local=1 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.wan.rp_filter=0".split(),
                check=True,
            )
            commands += [
                f"link set wan mtu {MTU} txqueuelen 20000 up",
                "route add 10.1.0.0/22 dev wan table 100",
                "rule add pref 100 lookup local",
                "rule del pref 0",
            ]
            commands += [
                f"rule add pref 10 iif lo from 10.1.{a}.0/24 to 10.1.{b}.0/24 lookup 100"
                for a, b in itertools.permutations(range(region_count), 2)
            ]
            multiprocessing.get_context("fork").Process(target=delay_packets, args=(descriptor,), daemon=True).start()
        subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)

    def __exit__(self, *exception: Any) -> None:
        for process in self.client_processes:
            process.kill()
            process.wait()
        self.kill_nodes(self.nodes)
        for path in filter(os.path.ismount, map(self.get_data_directory, self.nodes)):
            subprocess.run(["umount", "--lazy", path], check=True)
        super().__exit__(*exception)

    def mount_disks(self, size_mib: int) -> None:
        """Gives each node a tmpfs. The caller must be in a private mount namespace."""
        for path in map(self.get_data_directory, self.nodes):
            path.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m,mode=0700", "tmpfs", path], check=True)

    def get_peer_address(self, node: int) -> str:
        return f"10.1.{node % self.region_count}.{node + 1}"

    def get_urls(self, nodes: list[int]) -> str:
        return ",".join(f"http://127.0.2.{node + 1}:{HTTP_PORT}" for node in nodes)

    def start_nodes(self, nodes: list[int], flags: Sequence[str] = (), is_stopped: bool = False) -> None:
        """With `is_stopped`, each node starts only after SIGCONT, so that strace can attach first."""
        for node in (node for node in nodes if node not in self.processes):
            is_previous = node in self.previous_release_nodes
            command = [
                PREVIOUS_BINARY if is_previous else BINARY,
                "node",
                "--data-dir",
                self.get_data_directory(node),
                "--cluster-key-file",
                self.key_path,
                "--listen",
                f"{self.get_peer_address(node)}:{PEER_PORT}",
                "--http-listen",
                f"127.0.2.{node + 1}:{HTTP_PORT}",
                "--region",
                f"region-{node % self.region_count}",
                "--merge-threads",
                str(1 + node % 2),
                "--io-threads",
                "2",
                *(flag for flag in self.node_flags if not (is_previous and flag.startswith("--memory-limit"))),
                *flags,
                *["--ephemeral"] * (node in self.ephemeral_nodes),
                *(f"--seed={self.get_peer_address(seed)}:{PEER_PORT}" for seed in self.seed_nodes if seed != node),
            ]
            command = ["sh", "-c", 'kill -STOP $$; exec "$@"', "sh"] * is_stopped + command
            with open(self.directory / f"node-{node}.log", "ab") as log:
                # The kernel sends SIGHUP and SIGCONT to the paused members of a process group that becomes orphaned.
                self.processes[node] = subprocess.Popen(
                    command, stdout=log, stderr=log, env=os.environ | self.environment, start_new_session=True
                )
            status_path = Path(f"/proc/{self.processes[node].pid}/status")
            assert not is_stopped or wait_until(lambda: "State:\tT" in status_path.read_text()), (
                f"node {node} has not stopped"
            )

    def open_request(
        self,
        node: int,
        method: str,
        path: str,
        body: bytes | None = None,
        token: str | None = None,
        timeout: float = 15,
        headers: dict[str, str] | None = None,
    ) -> http.client.HTTPResponse:
        connection = http.client.HTTPConnection(f"127.0.2.{node + 1}", HTTP_PORT, timeout, OBSERVER_ADDRESS)
        connection.request(
            method,
            path,
            body,
            {"Authorization": f"Bearer {token or self.token}", "Connection": "close", **(headers or {})},
        )
        return connection.getresponse()

    def replace_rules(self, group: str, rules: Iterable[str]) -> None:
        with self.rules_lock:
            self.rules[group] = list(rules)
            self.set_firewall_rules(rule for rules in self.rules.values() for rule in rules)

    def block_pairs(self, pairs: Iterable[tuple[int, int]], packet_filter: str = "") -> None:
        self.replace_rules(
            "peers",
            (
                f"ip saddr {self.get_peer_address(a)} ip daddr {self.get_peer_address(b)} {packet_filter} drop"
                for a, b in pairs
            ),
        )
