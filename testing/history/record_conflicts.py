"""Scenarios that cut the network and write on each side. Each uses a new pool, whose model bytes show its deltas and weights."""

from __future__ import annotations

import contextlib
import http.client
import itertools
import json
import os
import random
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TYPE_CHECKING, Any

import numpy as np

from cluster import (
    BINARY,
    MARKER_TENSOR_COUNT,
    MARKER_TENSOR_SIZE,
    TENSOR_SIZES,
    create_base,
    create_delta,
    encode_tensors,
    wait_until,
)
from history_types import Entry

if TYPE_CHECKING:
    from record_history import Recorder

ADMIN, TEAM, SLOT_COUNT = "operators", "alpha", 3
# By slot, the index of the selected delta and its weight, or None for an empty slot.
Selections = list[list[Any] | None]
POOL_NUMBERS = itertools.count()


class SetupError(Exception):
    """A write that prepares a scenario was not acknowledged, so the scenario has no result."""


class MarkerPool:
    """A `task_arithmetic` pool in which delta `index` sets the element `3 * index`, and belongs to the slot `index % SLOT_COUNT`."""

    def __init__(self, recorder: Recorder) -> None:
        self.recorder, self.name, self.ids = recorder, f"marker-{next(POOL_NUMBERS)}", {}
        self.counter = itertools.count()
        path = recorder.fleet.directory / "marker-base.safetensors"
        path.write_bytes(encode_tensors(create_base()))
        self.run_checked(ADMIN, "pool", "create", self.name, "--base", path, "--strategy", "task_arithmetic")

    def run_command(self, nodes: list[int], team: str, *arguments: Any) -> Entry:
        return self.recorder.run_command(nodes, list(arguments), team, "scenario")

    def run_checked(self, team: str, *arguments: Any) -> Entry:
        """Repeats a command through any nodes until it is acknowledged, and returns its result."""
        for _ in range(8):
            command = self.run_command(random.sample(self.recorder.persistent_nodes, 3), team, *arguments)
            if command["status"] == 0:
                return command["body"]
            time.sleep(1)
        raise SetupError(f"{arguments} gave {command['code']}: {command['message']}")

    def create_index(self, slot: int) -> int:
        return SLOT_COUNT * next(self.counter) + slot

    def create_push_arguments(self, index: int, weight: float) -> list[Any]:
        path = self.recorder.fleet.directory / f"marker-{index}.safetensors"
        if not path.exists():
            path.write_bytes(encode_tensors(create_delta(3 * index)))
        return ["push", self.name, path, "--slot", f"slot-{index % SLOT_COUNT}", "--weight", weight]

    def fill_slots(self) -> Selections:
        selections: Selections = [[self.create_index(slot), 1.0] for slot in range(SLOT_COUNT)]
        for index, weight in selections:
            self.ids[index] = self.run_checked(TEAM, *self.create_push_arguments(index, weight))["contribution_id"]
        self.wait_for_selections(selections)
        return selections

    def read_selections(self, node: int, version: str = "latest") -> Selections | str:
        """Returns the selections in the bytes of the model, or an error code."""
        response = self.recorder.fleet.send_request(
            node, "GET", f"/v1/pools/{self.name}/model?version={version}", timeout=3
        )
        if response.status != 200:
            return response.code
        return self.decode_selections(response.body, node=node, version=version)

    def decode_selections(self, model: bytes, **source: Any) -> Selections:
        marker_count = MARKER_TENSOR_SIZE * MARKER_TENSOR_COUNT
        markers = np.frombuffer(model[-4 * (marker_count + TENSOR_SIZES["medium"]) :], "<f4")[:marker_count]
        selections: Selections = [None] * SLOT_COUNT
        for position in np.flatnonzero(markers).tolist():
            if selections[position // 3 % SLOT_COUNT]:
                self.recorder.log_entry("doubled_slot", pool=self.name, **source)
            selections[position // 3 % SLOT_COUNT] = [position // 3, float(markers[position])]
        return selections

    def wait_for_selections(self, expected: Selections, version: str = "latest") -> None:
        if not wait_until(
            lambda: all(self.read_selections(node, version) == expected for node in self.recorder.persistent_nodes),
            60,
            0.2,
        ):
            raise SetupError(f"some node does not serve {expected} as {version} of {self.name} after 60 s")

    def read_state(self, node: int) -> Entry | None:
        listing, channels = (
            self.recorder.read_json(node, f"/v1/pools/{self.name}/{path}") for path in ("contributions", "channels")
        )
        latest, channel = self.read_selections(node), self.read_selections(node, "production")
        if "error" in listing or "error" in channels or isinstance(latest, str) or isinstance(channel, str):
            return None
        states = {entry["contribution_id"]: [entry["state"], entry["conflict"]] for entry in listing["contributions"]}
        if sum(state in ("live", "pending") for state, _ in states.values()) != sum(map(bool, latest)):
            return None
        return {
            "latest": latest,
            "channel": channel,
            "states": states,
            "channel_conflict_count": len(channels["channels"][0]["conflicts"]),
        }

    def wait_for_convergence(self) -> Entry | None:
        """Returns the state that all nodes have in two successive rounds of reads, or None after 90 s."""
        rounds = []

        def read_round() -> Entry | None:
            rounds.append([self.read_state(node) for node in self.recorder.persistent_nodes])
            is_equal = len(rounds) > 1 and all(state == rounds[-1][0] for state in rounds[-1] + rounds[-2])
            return rounds[-1][0] if is_equal else None

        return wait_until(read_round, 90, 1)

    def purge_pool(self) -> None:
        self.run_command(self.recorder.persistent_nodes, ADMIN, "pool", "delete", self.name, "--purge")


class SideFollower:
    """A `pull --follow` of one version, with the nodes of one side of a partition."""

    def __init__(self, pool: MarkerPool, nodes: list[int], version: str) -> None:
        fleet = pool.recorder.fleet
        self.pool, self.version = pool, version
        self.path = fleet.directory / f"{pool.name}-{nodes[0]}-{version}.safetensors"
        environment = os.environ | {
            "MERGEMESH_URL": fleet.get_urls(nodes),
            "MERGEMESH_TOKEN": pool.recorder.tokens[TEAM],
        }
        command = [BINARY, "pull", pool.name, "--output", self.path, "--follow", "--version", version]
        with open(self.path.with_suffix(".log"), "wb") as log:
            self.process = subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL, stderr=log)
        fleet.client_processes.append(self.process)

    def read_selections(self) -> Selections | None:
        return self.pool.decode_selections(self.path.read_bytes(), path=self.path.name) if self.path.exists() else None

    def record_output(self, state: Entry) -> None:
        expected = state["latest" if self.version == "latest" else "channel"]
        wait_until(lambda: self.read_selections() == expected, 45, 0.2)
        log = self.path.with_suffix(".log").read_text()[-600:]
        self.pool.recorder.log_entry(
            "side_follower",
            pool=self.pool.name,
            version=self.version,
            output=self.read_selections(),
            expected=expected,
            log=log,
        )


class SideWriter:
    """The sequential client of one side of a partition. A command with `--wait fleet` runs on while the next ones start."""

    def __init__(
        self, pool: MarkerPool, nodes: list[int], first: Selections, second: Selections, generator: random.Random
    ) -> None:
        self.pool, self.nodes, self.first, self.generator = pool, nodes, first, generator
        self.latest, self.channel, self.is_exact = list(second), list(second), True
        self.known_indexes, self.retracted_indexes = [index for index, _ in first + second], set()
        self.writes: list[tuple[Entry, Future[Entry]]] = []
        self.executor = ThreadPoolExecutor(16)

    def select_write(self) -> tuple[Entry, str, list[Any]]:
        """Returns the expected effect of a random write, its team and its arguments."""
        pool, choice = self.pool, self.generator.choice
        slot = choice([0, 0, 0, 1, 1, 2])
        current, latest, channel = self.latest[slot], list(self.latest), list(self.channel)
        kind = choice(
            ["push"] * 4
            + [
                "activate",
                "confirm",
                "confirm",
                "deactivate",
                "deactivate",
                "rollback",
                "rollback",
                "promote",
                "promote",
                "promote",
                "retract",
            ]
        )
        write = {"kind": kind, "slots": [slot], "latest": latest, "channel": channel, "retracted": None}
        version = choice(["first", "production"])
        target = self.first if version == "first" else channel
        if kind == "confirm" and current and current[0] in pool.ids:
            return (
                write,
                TEAM,
                choice([pool.create_push_arguments(*current), ["activate", pool.name, pool.ids[current[0]]]]),
            )
        if kind == "activate":
            index = choice(
                [
                    index
                    for index in self.known_indexes
                    if index % SLOT_COUNT == slot and index in pool.ids and index not in self.retracted_indexes
                ]
            )
            latest[slot] = [index, choice([weight for weight in (0.5, 1.0, 2.0) if [index, weight] != current])]
            return write, TEAM, ["activate", pool.name, pool.ids[index], "--weight", latest[slot][1]]
        if kind == "deactivate" and current and current[0] in pool.ids:
            latest[slot] = None
            return write, TEAM, ["deactivate", pool.name, pool.ids[current[0]]]
        if kind == "rollback" and target != latest:
            slots = [slot for slot in range(SLOT_COUNT) if target[slot] != latest[slot]]
            return write | {"slots": slots, "latest": list(target)}, ADMIN, ["rollback", pool.name, version]
        if kind == "promote" and latest != channel:
            return write | {"slots": [], "channel": list(latest)}, ADMIN, ["promote", pool.name, "production"]
        if (
            kind == "retract"
            and channel[slot]
            and channel[slot][0] in pool.ids
            and channel[slot][0] != self.first[slot][0]
        ):
            index, channel[slot] = channel[slot][0], None
            latest[slot] = None if current and current[0] == index else current
            return (
                write | {"slots": [], "retracted": index},
                ADMIN,
                ["retract", pool.name, pool.ids[index], "--update-channels"],
            )
        latest[slot] = [pool.create_index(slot), 1.0]
        return write | {"kind": "push"}, TEAM, pool.create_push_arguments(*latest[slot])

    def run_write(self, write: Entry, team: str, arguments: list[Any]) -> Entry:
        pool = self.pool
        command = pool.run_command(self.generator.sample(self.nodes, 2), team, *arguments)
        if write["has_wait"] and command["status"] == 0:
            write["probes"] = [
                [pool.read_selections(node), pool.read_selections(node, "production")]
                for node in pool.recorder.persistent_nodes
            ]
        return command

    def is_served(self, write: Entry) -> bool:
        served = [
            [self.pool.read_selections(node), self.pool.read_selections(node, "production")] for node in self.nodes
        ]
        served = [pair for pair in served if not any(isinstance(selections, str) for selections in pair)]
        return len(served) >= 3 and all(pair == [write["latest"], write["channel"]] for pair in served)

    def run_writes(self) -> None:
        for _ in range(self.generator.randint(2, 10)):
            write, team, arguments = self.select_write()
            write["has_wait"] = write["kind"] not in ("confirm", "promote") and self.generator.random() < 0.7
            future = self.executor.submit(
                self.run_write,
                write,
                team,
                arguments + ["--wait", "fleet", "--wait-timeout", "130s"] * write["has_wait"],
            )
            wait_until(
                lambda: future.done() or write["has_wait"] and self.is_served(write),
                150 if not write["has_wait"] else 30,
                0.1,
            )
            self.writes.append((write, future))
            if future.done() and future.result()["status"] == 1 and future.result()["code"] != "incomplete":
                continue
            if (
                future.done()
                and future.result()["status"] == 3
                or not wait_until(lambda: self.is_served(write), 15, 0.1)
            ):
                self.is_exact = False
                return
            self.latest, self.channel = write["latest"], write["channel"]
            self.retracted_indexes.add(write["retracted"])
            if write["kind"] == "push":
                self.record_pushed_id(self.latest[write["slots"][0]][0])

    def record_pushed_id(self, index: int) -> None:
        self.known_indexes.append(index)
        for node in self.nodes:
            listing = self.pool.recorder.read_json(node, f"/v1/pools/{self.pool.name}/contributions", 2)
            for entry in listing.get("contributions", []):
                if (
                    entry["state"] == "live"
                    and entry["slot"] == f"slot-{index % SLOT_COUNT}"
                    and entry["contribution_id"] not in list(self.pool.ids.values())
                ):
                    self.pool.ids[index] = entry["contribution_id"]
                    return

    def collect_results(self) -> Entry:
        commands = [future.result() for _, future in self.writes]
        writes = [
            write | {name: command[name] for name in ("status", "code", "message", "start", "time")}
            for (write, _), command in zip(self.writes, commands)
        ]
        self.executor.shutdown()
        return {"nodes": self.nodes, "writes": writes, "is_exact": self.is_exact}


@contextlib.contextmanager
def split_network(recorder: Recorder, side: list[int], kind: str) -> Iterator[None]:
    fleet = recorder.fleet
    start, pairs = recorder.log_entry("fault_start", kind=kind, nodes=side)["time"], fleet.isolate_nodes(side)
    recorder.sides = [side, [node for node in fleet.nodes if node not in side]] if kind == "split" else None
    try:
        yield
    finally:
        fleet.block_pairs([])
        recorder.sides = None
        recorder.log_entry("fault", kind=kind, nodes=side, pairs=pairs, start=start)


def record_conflicts(recorder: Recorder, generator: random.Random) -> None:
    """Writes to the same slots and channel on both sides of a partition. After the heal it rolls back, and races promotions."""
    pool = MarkerPool(recorder)
    first = pool.fill_slots()
    first_digest = pool.run_checked(ADMIN, "pin", pool.name, "first")["set_digest"]
    second = pool.fill_slots()
    pool.run_checked(ADMIN, "promote", pool.name, "production")
    pool.wait_for_selections(second, "production")
    nodes = generator.sample(recorder.persistent_nodes, len(recorder.persistent_nodes))
    writers = [
        SideWriter(pool, side, first, second, random.Random(generator.random())) for side in (nodes[::2], nodes[1::2])
    ]
    followers = [
        SideFollower(pool, writer.nodes, version) for writer in writers for version in ("latest", "production")
    ]
    wait_until(lambda: all(follower.read_selections() for follower in followers), 20)
    start = recorder.get_offset()
    with split_network(recorder, writers[0].nodes, "split"), ThreadPoolExecutor(2) as executor:
        list(executor.map(SideWriter.run_writes, writers))
        time.sleep(1)
        heal_time = recorder.get_offset()
    sides, state = [writer.collect_results() for writer in writers], pool.wait_for_convergence()
    recorder.log_entry(
        "conflict",
        pool=pool.name,
        start=start,
        heal_time=heal_time,
        initial=second,
        sides=sides,
        state=state,
        ids=dict(pool.ids),
    )
    for follower in followers:
        if state:
            follower.record_output(state)
        follower.process.terminate()
    if state:
        record_rollback(pool, first, first_digest)
        record_promotion_races(pool, first_digest, generator)
    pool.purge_pool()


def record_rollback(pool: MarkerPool, target: Selections, target_digest: str) -> None:
    """Records the digests that each node publishes during a rollback that changes every slot."""
    recorder = pool.recorder
    pool.fill_slots()
    digests: dict[int, list[str]] = {node: [] for node in recorder.persistent_nodes}

    def observe_digests(node: int) -> None:
        with (
            contextlib.suppress(OSError, http.client.HTTPException),
            recorder.fleet.open_request(node, "GET", f"/v1/pools/{pool.name}/events", timeout=20) as response,
        ):
            for line in response:
                digests[node] += [json.loads(line[5:])["set_digest"]] if line.startswith(b"data:") else []
                if target_digest in digests[node]:
                    return

    for node in digests:
        recorder.start_thread(observe_digests, node)
    wait_until(lambda: all(digests.values()), 3)
    pool.run_checked(ADMIN, "rollback", pool.name, "first")
    is_served = wait_until(lambda: all(pool.read_selections(node) == target for node in digests), 60, 0.2)
    recorder.log_entry(
        "rollback",
        pool=pool.name,
        target_digest=target_digest,
        is_served=bool(is_served),
        digests=list(digests.values()),
    )


def record_promotion_races(pool: MarkerPool, first_digest: str, generator: random.Random) -> None:
    """Runs pairs of promotions with one `--expect`, at the same time, through different nodes."""
    recorder, digests = pool.recorder, []
    for name in ("left", "right"):
        pool.fill_slots()
        digests.append(pool.run_checked(ADMIN, "pin", pool.name, name)["set_digest"])
    with ThreadPoolExecutor(2) as executor:
        for _ in range(5):
            pool.run_checked(ADMIN, "promote", pool.name, "race", "--version", first_digest)
            arguments, start = (
                ["promote", pool.name, "race", "--expect", first_digest, "--version"],
                recorder.get_offset(),
            )
            nodes = generator.sample(recorder.persistent_nodes, 2)
            commands = list(
                executor.map(lambda node, digest: pool.run_command([node], ADMIN, *arguments, digest), nodes, digests)
            )
            recorder.log_entry(
                "race", pool=pool.name, start=start, nodes=nodes, statuses=[command["status"] for command in commands]
            )
            if any(command["status"] == 3 for command in commands):
                return


def record_refusals(recorder: Recorder, generator: random.Random) -> None:
    """Isolates the first URL of a follower for 30 s, alone or with one peer, and measures the refusals of pushes to it."""
    pool, node = MarkerPool(recorder), generator.randrange(2)
    expected = pool.fill_slots()
    side = [node, *generator.sample(recorder.persistent_nodes[2:], generator.randrange(2))]
    with split_network(recorder, side, "isolate"):
        end, codes = recorder.get_offset() + 30, set()
        while (start := recorder.get_offset()) < end:
            body = encode_tensors(create_delta(3 * pool.create_index(0)))
            response = recorder.fleet.send_request(
                node, "POST", f"/v1/pools/{pool.name}/contributions?slot=slot-0", body, recorder.tokens[TEAM], 40
            )
            recorder.log_entry(
                "refusal", pool=pool.name, node=node, start=start, status=response.status, code=response.code
            )
            codes.add(response.code)
            time.sleep(generator.random() * 2)
    time.sleep(8)
    if codes <= {"refused", "catching_up", "not_sent"}:
        served = [pool.read_selections(node) for node in recorder.persistent_nodes]
        recorder.log_entry("after_refusals", pool=pool.name, expected=expected, served=served)
    pool.purge_pool()
