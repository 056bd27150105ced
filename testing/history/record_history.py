"""Runs a fleet under load and faults, and writes every command, result, event, download and fault to a JSON Lines history.

Pool `train` has one sequential client for each training run. Pool `solo` has one sequential admin, who also rolls back, pins,
promotes, forks and folds. Pool `mix` has concurrent clients that share tensors, slots and names. All writes use the command line.
"""

import argparse
import collections
import http.client
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
from blake3 import blake3

from cluster import BINARY, encode_tensors, enter_network_namespace, get_time, wait_until
from history_fleet import PREVIOUS_BINARY, Fleet
from history_types import Entry, Weights
from history_workload import Workload, compute_contribution_id, get_data_hash
from record_conflicts import SetupError, record_conflicts, record_refusals
from record_followers import FOLLOWERS, run_follower
from record_resumed_runs import TrainingClient
from record_storage import inject_storage_fault, record_full_fleet, recover_from_backup, run_backups

# These replace a network fault, and cut the network themselves.
SCENARIOS = {"conflicts": record_conflicts, "refusals": record_refusals}
STORAGE_FAULTS = ["read_error", "read_error_at_start", "full_disk"]
NETWORK_FAULTS = ["split", "isolate", "one_way", "non_transitive", "drop_payloads"]
PROCESS_FAULTS = [
    "kill",
    "kill",
    "terminate",
    "pause",
    "old_disk",
    "empty_disk",
    "remove",
    "clone",
    "restart_all",
    "slow_disk",
    "churn",
    "change_release",
    "two_empty_disks",
]
RECIPES = [
    ("average", 100),
    ("ties", 30),
    ("dare_ties", 50),
    ("ties", 20),
    ("dare_linear", 30),
    ("task_arithmetic", 100),
]
ADMIN, WEIGHTS = "operators", [1.0] * 8 + [0.5, 2.0, 0.3, 1.7, 0.001, 300.0]


class Recorder:
    def __init__(self, fleet: Fleet, options: argparse.Namespace) -> None:
        self.fleet, self.options, self.origin, self.lock = fleet, options, get_time(), threading.Lock()
        self.file, self.workload = open(options.output, "w"), Workload(options.elements)
        self.tokens = {team: fleet.create_token(team, "write") for team in ("alpha", "beta", "gamma")} | {
            ADMIN: fleet.token
        }
        self.persistent_nodes, self.clone_node = list(range(options.nodes)), options.nodes + options.ephemeral
        self.nodes, self.node_ids, self.dead_ids = list(self.persistent_nodes), {}, set()
        self.is_stopped, self.is_writing, self.active_writers = False, threading.Event(), set()
        self.digests, self.manifests, self.forks = collections.defaultdict(list), set(), []
        self.follower_digests = {}
        self.recipes = dict(zip(("train", "solo", "mix"), random.Random(options.seed).sample(RECIPES, 3)))
        self.pools, self.disk_loss_count, self.is_finalized, self.sides = (
            options.pools.split(","),
            0,
            not options.previous,
            None,
        )

    def get_offset(self) -> float:
        return round(get_time() - self.origin, 4)

    def log_entry(self, entry_type: str, **fields: Any) -> Entry:
        with self.lock:
            entry = {"type": entry_type, "time": self.get_offset(), **fields}
            self.file.write(json.dumps(entry) + "\n")
        return entry

    def start_thread(self, target: Callable[..., None], *arguments: Any) -> threading.Thread:
        def run_target() -> None:
            try:
                target(*arguments)
            except Exception:
                self.log_entry("harness_error", text=traceback.format_exc())
            self.active_writers.discard(threading.get_ident())

        thread = threading.Thread(target=run_target, daemon=True)
        thread.start()
        return thread

    def wait_for_turn(self) -> bool:
        self.active_writers.discard(threading.get_ident())
        while not self.is_stopped:
            self.is_writing.wait()
            self.active_writers.add(threading.get_ident())
            if self.is_writing.is_set():
                return True
            self.active_writers.discard(threading.get_ident())
        return False

    def run_command(
        self,
        nodes: list[int],
        arguments: list[Any],
        team: str = ADMIN,
        client: str = "operator",
        binary: str = BINARY,
        **fields: Any,
    ) -> Entry:
        environment = os.environ | {
            "MERGEMESH_URL": self.fleet.get_urls(nodes),
            "MERGEMESH_TOKEN": self.tokens[team],
            "MERGEMESH_RETRY_TIMEOUT": random.choice(["1s", "8s"]) if self.options.client_faults else "8s",
            "MERGEMESH_CACHE_DIR": str(self.fleet.directory / f"cache-{client}"),
        }
        start, arguments = self.get_offset(), list(map(str, arguments))
        try:
            result = subprocess.run(
                [binary, *arguments, "--json"], env=environment, capture_output=True, text=True, timeout=150
            )
            status, body, errors = result.returncode, json.loads(result.stdout or "{}"), result.stderr[-400:]
        except subprocess.TimeoutExpired:
            status, body, errors = 3, {"error": {"code": "hang", "message": "no exit within 150 s"}}, ""
        error = body.get("error") or {}
        return self.log_entry(
            "command",
            start=start,
            nodes=nodes,
            arguments=arguments,
            team=team,
            client=client,
            status=status,
            code=error.get("code"),
            message=error.get("message"),
            body=None if error else body,
            errors=errors,
            is_previous=binary != BINARY,
            **fields,
        )

    def read_json(self, node: int, path: str, timeout: float = 5, headers: dict[str, str] | None = None) -> Entry:
        try:
            with self.fleet.open_request(node, "GET", path, timeout=timeout, headers=headers) as response:
                return json.loads(response.read())
        except (OSError, http.client.HTTPException, ValueError):
            return {"error": {"code": "connection_lost", "message": ""}}

    def record_manifest(self, node: int, pool: str, digest: str) -> None:
        if digest not in self.manifests and "error" not in (
            manifest := self.read_json(node, f"/v1/pools/{pool}/manifest?version={digest}")
        ):
            self.manifests.add(digest)
            self.log_entry("manifest", pool=pool, node=node, set_digest=digest, weights=get_weights(manifest))

    def download_model(self, node: int, pool: str, version: str | None = None, **fields: Any) -> None:
        start = self.get_offset()
        response = self.fleet.send_request(
            node, "GET", f"/v1/pools/{pool}/model" + f"?version={version}" * bool(version), timeout=40 if fields else 12
        )
        result = (
            {"message": str(response.body)[:300]}
            if response.status != 200
            else {
                "set_digest": response.headers["X-Set-Digest"],
                "model_hash": response.headers["X-Model-Hash"],
                "retracted": response.headers.get("X-Retracted"),
                "hash": blake3(response.body).hexdigest(),
                "data_hash": get_data_hash(response.body),
            }
        )
        self.log_entry(
            "download", start=start, node=node, pool=pool, version=version, code=response.code, **result, **fields
        )
        if response.status == 200 and version:
            self.record_manifest(node, pool, result["set_digest"])

    def observe_events(self, node: int, pool: str, channel: str | None) -> None:
        while not self.is_stopped:
            stream, start = f"{node}-{pool}-{channel}-{get_time()}", self.get_offset()
            try:
                with self.fleet.open_request(
                    node, "GET", f"/v1/pools/{pool}/events" + f"?channel={channel}" * bool(channel), timeout=60
                ) as response:
                    for line in response if response.status == 200 else []:
                        if line.startswith(b"data:"):
                            event = self.log_entry(
                                "event",
                                node=node,
                                pool=pool,
                                channel=channel,
                                stream=stream,
                                start=start,
                                **json.loads(line[5:]),
                            )
                            if event["set_digest"] not in self.digests[pool][-20:]:
                                self.digests[pool].append(event["set_digest"])
            except (OSError, http.client.HTTPException, ValueError):
                pass
            time.sleep(1 if channel else 0.1)

    def watch_node(self, node: int) -> None:
        last_state = None
        while not self.is_stopped:
            status = self.read_json(node, "/v1/status", 2)
            state = (status.get("node_id"), status.get("ready", False))
            if state != last_state:
                self.log_entry("node", node=node, node_id=state[0], is_ready=state[1])
                self.node_ids[node] = state[0] or self.node_ids.get(node)
            last_state = state
            time.sleep(0.25)


def get_weights(manifest: Entry) -> Weights:
    return {entry["contribution_id"]: entry["weight"] for entry in manifest["contributions"]}


class Client:
    def __init__(self, recorder: Recorder, name: str, pool: str, team: str, first_run: int) -> None:
        self.recorder, self.name, self.pool, self.team = recorder, name, pool, team
        self.random, self.runs = random.Random(f"{recorder.options.seed}-{name}"), itertools.count(first_run)
        self.slots = {f"{name}-{index}": [next(self.runs), 0] for index in range(3 if pool == "solo" else 1)}
        self.pushed, self.plain, self.retracted, self.pins, self.last_replicas, self.counter = (
            [],
            [],
            [],
            [],
            [],
            itertools.count(),
        )
        self.path = recorder.fleet.directory / f"{name}.safetensors"

    def select_nodes(self) -> list[int]:
        recorder = self.recorder
        nodes = self.random.sample(recorder.nodes, len(recorder.nodes))
        sides = recorder.sides
        if sides and self.pool != "mix" and self.name != "run0":
            side = max(sides, key=lambda side: len(set(side) & set(self.last_replicas)))
            nodes = [node for node in nodes if node in side] or nodes
        return nodes[: self.random.choice([1, 2, 3, 3])]

    def prepare_push(self, run: int, step: int, is_checkpoint: bool = True, revision: int = 0, **fields: Any) -> Entry:
        workload = self.recorder.workload
        checkpoint = workload.create_checkpoint(run, step)
        self.path.write_bytes(workload.encode_file(checkpoint if is_checkpoint else workload.subtract_base(checkpoint)))
        payload_hash = workload.compute_payload_hash(checkpoint)
        return {
            "kind": "push",
            "run": run,
            "step": step,
            "payload_hash": payload_hash,
            "id": compute_contribution_id(payload_hash, revision),
            "revision": revision,
            "checkpoint": is_checkpoint,
            "weight": self.random.choice(WEIGHTS),
            **fields,
        }

    def create_arguments(self, operation: Entry) -> list[Any]:
        kind, get = operation["kind"], operation.get
        positionals = {
            "push": [self.path],
            "activate": [get("id")],
            "deactivate": [get("id")],
            "retract": [get("id")],
            "rollback": [get("target")],
        }.get(kind, [get("name")])
        arguments = ["pool", "fork", self.pool, get("name")] if kind == "fork" else [kind, self.pool, *positionals]
        for flag in (
            "checkpoint",
            "weight",
            "slot",
            "replaces",
            "stage",
            "version",
            "previous",
            "expect",
            "without",
            "fold",
            "update-channels",
            "wait",
            "allow-unreachable",
            "resubmit",
            "repin",
        ):
            if get(flag):
                arguments += [f"--{flag}"] + [get(flag)] * (get(flag) is not True)
        return (
            arguments
            + ["--wait-timeout", "22s" if get("allow-unreachable") else "4s"] * bool(get("wait"))
            + ["--parent", "base"] * bool(get("checkpoint") and get("parent"))
        )

    def run_operation(self, operation: Entry) -> Entry:
        recorder = self.recorder
        if operation["kind"] in ("push", "activate", "deactivate", "retract", "rollback"):
            operation["wait"] = self.random.choice(
                [None, None, "node", "fleet", "fleet"] if self.pool != "mix" else [None] * 5 + ["node", "fleet"]
            )
            operation["allow-unreachable"] = operation["wait"] == "fleet" and self.random.random() < 0.1
        is_previous = (
            not recorder.is_finalized
            and self.random.random() < 0.3
            and not {"without", "fold", "update-channels", "parent"} & {name for name in operation if operation[name]}
        )
        if is_previous:
            operation["allow-unreachable"] = False
        has_unknown = False
        for attempt in range(12):
            entry = recorder.run_command(
                self.select_nodes(),
                self.create_arguments(operation),
                self.team,
                self.name,
                PREVIOUS_BINARY if is_previous else BINARY,
                pool=self.pool,
                operation=operation,
                attempt=attempt,
            )
            has_unknown |= entry["status"] == 3
            if (
                not has_unknown
                or entry["code"] not in ("outcome_unknown", "refused", "catching_up", "unreachable", "overloaded")
                and entry["status"] != 3
            ):
                break
            time.sleep(1)
        body = entry["body"] or {}
        if body.get("replicas"):
            self.last_replicas = [
                node
                for node, node_id in list(recorder.node_ids.items())
                if node_id in body["replicas"] and node != recorder.clone_node
            ]
        condition = {"push": "includes", "activate": "includes", "deactivate": "excludes", "retract": "excludes"}.get(
            operation["kind"]
        )
        if (
            self.pool != "mix"
            and body
            and condition
            and not operation.get("stage")
            and not operation.get("wait")
            and self.random.random() < 0.6
        ):
            node, start = self.random.choice(recorder.nodes), recorder.get_offset()
            manifest = recorder.read_json(node, f"/v1/pools/{self.pool}/manifest?{condition}={operation['id']}", 3)
            recorder.log_entry(
                "conditional_read",
                client=self.name,
                pool=self.pool,
                node=node,
                start=start,
                condition=condition,
                id=operation["id"],
                **manifest.get("error") or {"code": None, "weights": get_weights(manifest)},
            )
        if self.pool != "mix" and body:
            for node in (
                recorder.nodes
                if operation.get("wait") == "fleet"
                else entry["nodes"]
                if operation.get("wait") and len(entry["nodes"]) == 1
                else []
            ):
                start, manifest = (
                    recorder.get_offset(),
                    recorder.read_json(node, f"/v1/pools/{self.pool}/manifest", 0.5),
                )
                if "error" not in manifest:
                    recorder.log_entry(
                        "probe",
                        client=self.name,
                        pool=self.pool,
                        node=node,
                        start=start,
                        set_digest=manifest["set_digest"],
                        weights=get_weights(manifest),
                    )
            if self.last_replicas and self.random.random() < 0.6:
                node, start = self.random.choice(self.last_replicas), recorder.get_offset()
                listing = recorder.read_json(
                    node,
                    f"/v1/pools/{self.pool}/contributions?scope=current&limit=1000&team={self.team}",
                    1.5,
                    {"X-Synchronize": "read"},
                )
                if "error" not in listing:
                    recorder.log_entry(
                        "listing",
                        client=self.name,
                        pool=self.pool,
                        node=node,
                        start=start,
                        contributions=list(map(summarize_contribution, listing["contributions"])),
                    )
        return entry

    def select_slot_operation(self) -> Entry:
        choice, draw = self.random.choice, self.random.random()
        slot = choice(list(self.slots))
        is_retraction = self.pool == "train" and self.random.random() < self.recorder.options.retraction_rate - 0.08
        recent, draw = self.pushed[-3 if is_retraction else -10 :], 0.8 if is_retraction else draw
        if self.retracted and self.random.random() < 0.3:
            entry = self.retracted.pop()
            return self.prepare_push(
                entry["run"],
                entry["step"],
                revision=entry["revision"] + 1,
                slot=entry["slot"],
                parent=True,
                resubmit=True,
            )
        if draw < 0.62 or not recent:
            self.slots[slot][1] += 1
            return self.prepare_push(*self.slots[slot], slot=slot, stage=draw < 0.07, parent=self.random.random() < 0.7)
        entry = choice(
            recent if self.random.random() < (0.4 if self.recorder.options.filler_records else 0.85) else self.pushed
        )
        if draw < 0.72:
            return {"kind": "activate", "id": entry["id"], "weight": choice(WEIGHTS)}
        if draw < 0.76:
            return {"kind": "deactivate", "id": choice(recent[-3:])["id"]}
        if draw < 0.76 + (0.08 if self.pool == "train" else 0.025):
            self.pushed.remove(entry)
            self.last_retracted = entry
            return {
                "kind": "retract",
                "id": entry["id"],
                "update-channels": self.pool != "train" and self.random.random() < 0.5,
            }
        if draw < 0.89 and entry.get("slot") and not entry["revision"]:
            return self.prepare_push(entry["run"], entry["step"], slot=entry["slot"], parent=True)
        if self.plain and (len(self.plain) > 1 or draw < 0.95):
            entry = self.plain.pop(0)
            if self.random.random() < 0.3:
                self.slots[slot][1] += 1
                operation = self.prepare_push(next(self.runs), 0, False, replaces=entry["id"])
                self.plain.append(operation)
                return operation
            if entry.get("replaces"):
                return {"kind": "deactivate", "id": entry["id"]}
            return self.prepare_push(entry["run"], 0, False, slot=slot) | {"weight": entry["weight"]}
        self.plain.append(self.prepare_push(next(self.runs), 0, False))
        return self.plain[-1]

    def select_version_operation(self) -> Entry:
        choice, draw, digests = self.random.choice, self.random.random(), self.recorder.digests[self.pool]
        version = choice(
            [
                choice(digests[-10:]),
                choice(digests[0 if self.recorder.options.filler_records else -40 :]),
                "production",
                *self.pins[-2:],
            ]
        )
        if draw < 0.3:
            return {"kind": "rollback", "target": version}
        if draw < 0.45:
            if len(self.pins) > 2:
                return {"kind": "unpin", "name": self.pins.pop(0)}
            self.pins.append(f"pin-{self.name if self.pool == 'solo' else ''}{next(self.counter)}")
            return {"kind": "pin", "name": self.pins[-1], "version": choice([None, None, version])}
        if draw < 0.92 or len(self.recorder.forks) > 2:
            operation = {"kind": "promote", "name": choice(["production", "production", "canary"])}
            return operation | choice(
                [
                    {},
                    {},
                    {},
                    {"version": version},
                    {"version": version},
                    {"previous": True},
                    {"without": choice(self.pushed[-4:])["id"]},
                ]
            )
        return {
            "kind": "fork",
            "name": f"fork-{self.name}-{next(self.counter)}",
            "version": choice([None, version]),
            "fold": self.random.random() < 0.5,
        }

    def run_loop(self) -> None:
        recorder = self.recorder
        while recorder.wait_for_turn():
            is_version_operation = (
                self.team == ADMIN and self.pushed and recorder.digests[self.pool] and self.random.random() < 0.4
            )
            operation = self.select_version_operation() if is_version_operation else self.select_slot_operation()
            if self.pool == "mix" and operation["kind"] == "push":
                operation["weight"] = self.random.choice([None, None, None, 2.0])
            entry = self.run_operation(operation)
            if (
                operation["kind"] == "push"
                and (entry["status"] == 0 or entry["code"] == "incomplete")
                and operation["id"] not in [other["id"] for other in self.pushed[-10:]]
            ):
                self.pushed.append(operation)
            if (
                operation["kind"] == "retract"
                and entry["status"] == 0
                and self.pool != "mix"
                and self.last_retracted.get("slot")
                and self.last_retracted["step"]
            ):
                self.retracted = [self.last_retracted]
            if operation["kind"] == "fork":
                recorder.forks += [operation["name"]] * (entry["status"] != 1)
            time.sleep(self.random.choice([0, 0, 0.1, 0.5, 1.5]) * recorder.options.pause)


def summarize_contribution(entry: Entry) -> Entry:
    return {
        name: entry[name]
        for name in ("contribution_id", "payload_hash", "state", "weight", "slot", "conflict", "owners")
    }


def run_reader(recorder: Recorder, name: str) -> None:
    generator, path = random.Random(f"{recorder.options.seed}-{name}"), recorder.fleet.directory / f"{name}.safetensors"
    while not recorder.is_stopped:
        pool = generator.choice(recorder.pools)
        digests = recorder.digests[pool][-200:]
        version = generator.choice(
            [None, None, *["production"] * (pool != "train"), *generator.sample(digests, min(1, len(digests)))]
        )
        if name != "puller":
            recorder.download_model(generator.choice(recorder.nodes), pool, version)
        else:
            output = path.with_name(f"pulled-{pool}.safetensors")
            entry = recorder.run_command(
                generator.sample(recorder.nodes, 2),
                ["pull", pool, "--output", output, *["--version", version] * bool(version)],
                "alpha",
                name,
            )
            if entry["status"] == 0:
                content = output.read_bytes()
                recorder.log_entry(
                    "download",
                    start=entry["start"],
                    node=None,
                    pool=pool,
                    version=version,
                    code=None,
                    hash=blake3(content).hexdigest(),
                    data_hash=get_data_hash(content),
                    **{name: entry["body"][name] for name in ("set_digest", "model_hash", "patched")},
                )
        time.sleep(0.2 * recorder.options.pause)


def run_filler(recorder: Recorder, records_per_round: int) -> None:
    """Forks and purges a pool of 2,000 tiny contributions, so that the workload's records leave the latest 65,536 and enter snapshots."""
    fleet, contribution_count = recorder.fleet, 2000
    fleet.send_write(0, "PUT", "/v1/pools/filler?strategy=average", encode_tensors({"weight": np.ones(4, "f4")}))
    with ThreadPoolExecutor(32) as executor:
        list(
            executor.map(
                lambda index: fleet.send_write(
                    index % 3,
                    "POST",
                    "/v1/pools/filler/contributions?force=true",
                    encode_tensors({"weight": np.full(4, index + 1, "f4")}),
                ),
                range(contribution_count),
            )
        )

    def write_records() -> None:
        for index in range(records_per_round * recorder.options.rounds // contribution_count):
            if recorder.wait_for_turn():
                nodes, start_time = random.sample(recorder.persistent_nodes, 3), get_time()
                recorder.run_command(nodes, ["pool", "fork", "filler", f"filler-{index}"], client="filler")
                recorder.run_command(nodes, ["pool", "delete", f"filler-{index}", "--purge"], client="filler")
                time.sleep(
                    max(
                        0,
                        recorder.options.round_duration * contribution_count / records_per_round
                        - (get_time() - start_time),
                    )
                )

    recorder.start_thread(write_records)


def remove_members(recorder: Recorder, node_ids: Iterable[str], timeout: float = 30) -> None:
    def remove_member(node_id: str) -> bool:
        entry = recorder.run_command(
            random.sample(recorder.persistent_nodes, 3), ["fleet", "remove", node_id], removed_id=node_id
        )
        return entry["status"] == 0

    for node_id in list(node_ids) if recorder.is_finalized else []:
        if wait_until(lambda: remove_member(node_id), timeout, 2):
            recorder.dead_ids.discard(node_id)


def inject_network_fault(recorder: Recorder, generator: random.Random, kind: str, duration: float) -> None:
    if kind in SCENARIOS:
        try:
            return SCENARIOS[kind](recorder, generator)
        except SetupError as error:
            recorder.log_entry("skipped_scenario", name=kind, message=str(error))
            return
    fleet, all_nodes = recorder.fleet, recorder.fleet.nodes
    nodes = generator.sample(recorder.nodes, generator.choice([1, 1, 2]))
    if kind == "split":
        region = generator.randrange(fleet.region_count)
        nodes = generator.choice(
            [
                generator.sample(all_nodes, len(all_nodes) // 2),
                [node for node in all_nodes if node % fleet.region_count == region],
            ]
        )
    pairs = [(a, b) for a in all_nodes for b in all_nodes if (a in nodes) != (b in nodes)]
    if kind in ("one_way", "drop_payloads"):
        index = generator.randrange(2) if kind == "one_way" else 1
        pairs = [pair for pair in pairs if pair[index] in nodes]
    elif kind == "non_transitive":
        pairs = [
            pair
            for a, b in itertools.combinations(all_nodes, 2)
            if generator.random() < 0.4
            for pair in ((a, b), (b, a))
        ]
    start = recorder.log_entry("fault_start", kind=kind, nodes=nodes)["time"]
    fleet.block_pairs(pairs, "meta length > 9000" * (kind == "drop_payloads"))
    recorder.sides = [nodes, [node for node in all_nodes if node not in nodes]] if kind == "split" else recorder.sides
    time.sleep(duration)
    fleet.block_pairs([])
    recorder.log_entry("fault", kind=kind, nodes=nodes, pairs=pairs, start=start)
    if kind == "split":
        time.sleep(generator.choice([0, 6]))
        recorder.sides = None


def inject_client_faults(recorder: Recorder, generator: random.Random, end: float) -> None:
    """Delays the requests of the command line, and drops or resets its responses, at changing nodes."""
    while recorder.get_offset() < end:
        rules = []
        for node in generator.sample(recorder.nodes, 2):
            request, response = (
                f"ip saddr 127.0.0.1 ip daddr 127.0.2.{node + 1}",
                f"ip saddr 127.0.2.{node + 1} ip daddr 127.0.0.1",
            )
            # The first bytes of the TCP payload follow a header of 32 bytes: "POST", "PUT ", "DELE", and the status 201.
            is_write = "@th,256,32 { 0x504f5354, 0x50555420, 0x44454c45 }"
            rules += generator.choice(
                [
                    [f"{request} {is_write} drop"],
                    [f"{request} {is_write} ct mark set 1", f"{response} ct mark 1 meta length > 150 drop"],
                    [
                        f"{request} {is_write} ct mark set 1",
                        f"{response} ct mark 1 meta length > 150 ct mark set 2 drop",
                        f"{request} ct mark 2 reject with tcp reset",
                    ],
                    [f"{response} meta length > 150 numgen random mod 100 < 20 reject with tcp reset"],
                    [f"{response} drop"],
                ]
            )
        recorder.fleet.replace_rules("clients", rules)
        recorder.log_entry("client_fault", rules=rules)
        time.sleep(generator.choice([0.5, 1.5, 3, 6]))
    recorder.fleet.replace_rules("clients", [])


def stop_nodes(recorder: Recorder, nodes: list[int], is_graceful: bool) -> None:
    fleet = recorder.fleet
    for node in nodes:
        if node in fleet.processes and fleet.processes[node].poll() is not None:
            recorder.log_entry("crash", node=node, status=fleet.processes[node].returncode)
    if is_graceful:
        fleet.signal_nodes(nodes, signal.SIGTERM)
        if not wait_until(lambda: all(fleet.processes[node].poll() is not None for node in nodes), 32):
            recorder.log_entry("slow_stop", nodes=nodes)
    fleet.kill_nodes(nodes)


def copy_directory(source: Path, destination: Path) -> None:
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", source, destination], check=True)


def inject_process_fault(recorder: Recorder, generator: random.Random, kind: str, duration: float) -> None:
    if kind in STORAGE_FAULTS:
        return inject_storage_fault(recorder, generator, kind, duration)
    fleet, ephemeral_nodes = recorder.fleet, [node for node in recorder.nodes if node in recorder.fleet.ephemeral_nodes]
    nodes = generator.sample(recorder.nodes, generator.choice([1, 1, 2]))
    if kind in ("old_disk", "empty_disk", "remove", "clone", "change_release"):
        nodes = [generator.choice(recorder.persistent_nodes[: 2 if kind == "old_disk" else None])]
    if kind == "two_empty_disks":
        kind, nodes = "empty_disk", generator.sample(recorder.persistent_nodes, 2)
    # Beyond 2 lost disks, only the readiness of their replacements guarantees a copy of every write.
    may_lose_disks = (
        recorder.disk_loss_count + len(nodes) <= 2
        or recorder.disk_loss_count < recorder.options.max_disk_losses - 1
        and wait_until(lambda: all(map(fleet.is_ready, recorder.persistent_nodes)), 10)
    )
    if (
        kind in ("old_disk", "empty_disk")
        and not may_lose_disks
        or kind == "churn"
        and not ephemeral_nodes
        or kind == "change_release"
        and recorder.is_finalized
        or kind in ("remove", "clone")
        and not recorder.is_finalized
    ):
        kind = "change_release" if not recorder.is_finalized else "kill"
    nodes = (
        list(recorder.nodes)
        if kind == "restart_all"
        else [generator.choice(ephemeral_nodes)]
        if kind == "churn"
        else nodes
    )
    is_graceful = (
        kind == "terminate"
        or kind in ("restart_all", "churn", "change_release", "empty_disk")
        and generator.random() < 0.5
    )
    start, node, tracers = recorder.log_entry("fault_start", kind=kind, nodes=nodes)["time"], nodes[0], []
    directory, backup = fleet.get_data_directory(node), fleet.directory / f"backup-{node}"
    if kind == "pause":
        fleet.signal_nodes(nodes, signal.SIGSTOP)
    elif kind == "slow_disk":
        delay = f"inject=fsync,fdatasync:delay_enter={generator.choice([50_000, 400_000, 2_000_000])}"
        tracers = [
            subprocess.Popen(
                [
                    "strace",
                    "-qqf",
                    "-o/dev/null",
                    "-etrace=fsync,fdatasync",
                    "-e",
                    delay,
                    f"-p{fleet.processes[node].pid}",
                ],
                stderr=subprocess.DEVNULL,
            )
            for node in nodes
        ]
    elif kind == "clone":
        fleet.signal_nodes(nodes, signal.SIGSTOP)
        time.sleep(0.2)
        copy_directory(directory, fleet.get_data_directory(recorder.clone_node))
        fleet.signal_nodes(nodes, signal.SIGCONT)
        fleet.start_nodes([recorder.clone_node])
        recorder.nodes.append(recorder.clone_node)
        duration += 5
    else:
        stop_nodes(recorder, nodes, is_graceful)
        if kind in ("empty_disk", "churn"):
            for wiped_node in nodes:
                fleet.wipe_node(wiped_node)
                shutil.rmtree(fleet.directory / f"backup-{wiped_node}", ignore_errors=True)
                recorder.dead_ids |= (
                    {recorder.node_ids[wiped_node]} if kind == "empty_disk" or not is_graceful else set()
                )
        elif kind == "old_disk" and backup.exists():
            fleet.wipe_node(node)
            backup.rename(directory)
        elif node < 2 and not backup.exists() and "old_disk" in recorder.options.faults:
            copy_directory(directory, backup)
            kind = "kill" if kind == "old_disk" else kind
        if kind == "remove":
            remove_members(recorder, [recorder.node_ids[node]])
        elif kind == "change_release":
            fleet.previous_release_nodes ^= {node}
        recorder.disk_loss_count += len(nodes) * (kind in ("old_disk", "empty_disk"))
    time.sleep(duration)
    for tracer in tracers:
        tracer.terminate()
        tracer.wait()
    if kind == "clone":
        recorder.nodes.remove(recorder.clone_node)
        is_graceful = generator.random() < 0.5
        stop_nodes(recorder, [recorder.clone_node], is_graceful)
        fleet.wipe_node(recorder.clone_node)
        recorder.dead_ids |= set() if is_graceful else {recorder.node_ids[node]}
    fleet.signal_nodes(nodes, signal.SIGCONT)
    fleet.start_nodes(nodes)
    recorder.log_entry(
        "fault",
        kind=kind,
        nodes=nodes,
        pairs=[],
        start=start,
        is_graceful=is_graceful,
        previous_release_nodes=sorted(fleet.previous_release_nodes),
    )
    if kind in ("old_disk", "empty_disk", "churn"):
        wait_until(lambda: all(map(fleet.is_ready, nodes)), 25)
    if recorder.dead_ids:
        remove_members(recorder, recorder.dead_ids, 0)


def read_state(recorder: Recorder, node: int, pool: str) -> Entry:
    responses = [
        recorder.read_json(node, f"/v1/pools/{pool}/{name}")
        for name in ("manifest", "contributions?limit=10000", "pins", "channels")
    ]
    for response in responses:
        if "error" in response:
            return response
    manifest, listing, pins, channels = responses
    contributions = listing["contributions"]
    while listing.get("next_cursor"):
        listing = recorder.read_json(
            node, f"/v1/pools/{pool}/contributions?limit=10000&cursor={listing['next_cursor']}"
        )
        contributions += listing.get("contributions", [])
    return {
        "set_digest": manifest["set_digest"],
        "model_hash": manifest["model_hash"],
        "weights": get_weights(manifest),
        "contributions": list(map(summarize_contribution, contributions)),
        "pins": [{name: pin[name] for name in ("name", "set_digest", "state", "revision")} for pin in pins["pins"]],
        "channels": [
            {
                name: channel[name]
                for name in ("name", "set_digest", "previous", "conflicts", "sequence", "state", "retracted")
            }
            for channel in channels["channels"]
        ],
    }


def is_settled(states: list[Entry]) -> bool:
    live = {
        entry["contribution_id"]: entry["weight"]
        for entry in states[0].get("contributions", [])
        if entry["state"] in ("live", "pending")
    }
    return all(state == states[0] for state in states) and "error" not in states[0] and live == states[0]["weights"]


def record_settlement(recorder: Recorder) -> None:
    """Stops the writes, waits up to 60 s for equal states on all nodes, and then reads every file that must exist."""
    fleet, generator = recorder.fleet, random.Random(recorder.get_offset())
    recorder.is_writing.clear()
    is_idle = wait_until(lambda: not recorder.active_writers, 160)
    for node in [node for node, process in fleet.processes.items() if process.poll() is not None]:
        stop_nodes(recorder, [node], False)
        fleet.start_nodes([node])
    start, deadline = recorder.get_offset(), get_time() + 60
    wait_until(lambda: all(map(fleet.is_ready, recorder.nodes)), 60)
    for node in (node for node in recorder.nodes if not fleet.is_ready(node)):
        recorder.log_entry("unready", node=node, cause=str(fleet.send_request(node, "GET", "/readyz").body))
    wait_until(
        lambda: len({recorder.read_json(node, "/v1/status").get("record_root") for node in recorder.nodes}) == 1,
        deadline - get_time(),
        0.3,
    )
    listed = [summary["pool"].split("@")[0] for summary in recorder.read_json(0, "/v1/pools").get("pools", [])]
    for pool in recorder.pools + recorder.forks:
        if pool not in listed:
            recorder.log_entry("missing_pool", pool=pool)
            continue
        while (
            not is_settled(states := [read_state(recorder, node, pool) for node in recorder.nodes])
            and get_time() < deadline
        ):
            time.sleep(0.5)
        recorder.log_entry(
            "settlement",
            pool=pool,
            start=start,
            is_idle=bool(is_idle),
            is_settled=is_settled(states),
            states=states[:1] if is_settled(states) else states,
        )
        state = states[0]
        for index in (
            index for index in list(recorder.follower_digests) if FOLLOWERS[index][0] == pool and is_settled(states)
        ):
            digests = {None: state["set_digest"]} | {
                channel["name"]: channel["set_digest"] for channel in state["channels"]
            }
            expected = digests.get(FOLLOWERS[index][1])
            wait_until(lambda: recorder.follower_digests.get(index) == expected, 40)
            errors = (fleet.directory / f"follower-{index}" / "errors.log").read_text()[-600:]
            recorder.log_entry(
                "follower_settlement",
                follower=index,
                digest=recorder.follower_digests.get(index),
                expected=expected,
                log=errors,
            )
        versions = {None, *(pin["set_digest"] for pin in state.get("pins", []) if pin["state"] != "unpinned")}
        versions |= {
            version
            for channel in state.get("channels", [])
            for version in (channel["name"], *channel["previous"], *channel["conflicts"])
        }
        sample_size = recorder.options.sample_size
        for node, version in generator.sample(
            pairs := list(itertools.product(recorder.nodes, versions)), min(len(pairs), sample_size)
        ):
            recorder.download_model(node, pool, version, is_required=True)
        entries = [entry for entry in state.get("contributions", []) if entry["state"] in ("live", "inactive")]
        for node, entry in generator.sample(
            pairs := list(itertools.product(recorder.nodes, entries)), min(len(pairs), sample_size)
        ):

            def download_payload() -> str | bool:
                response = fleet.send_request(node, "GET", f"/v1/payloads/{entry['payload_hash']}")
                return response.status == 200 and blake3(response.body).hexdigest()

            recorder.log_entry(
                "payload", pool=pool, node=node, hash=wait_until(download_payload, deadline - get_time(), 0.5), **entry
            )
        pinned = {
            key
            for version in versions
            for key in get_weights(
                {"contributions": []}
                | recorder.read_json(0, f"/v1/pools/{pool}/manifest?version={version or 'latest'}")
            )
        }
        retained_states = ("live", "inactive") + ("replaced",) * (
            "retention" not in recorder.options.node_flags and not recorder.options.disk_mib
        )
        for entry in (
            entry
            for entry in state.get("contributions", [])
            if entry["state"] in retained_states or entry["state"] == "replaced" and entry["contribution_id"] in pinned
        ):

            def is_held() -> bool:
                return any(
                    fleet.send_request(node, "HEAD", f"/v1/payloads/{entry['payload_hash']}").status == 200
                    for node in generator.sample(recorder.nodes, len(recorder.nodes))
                )

            recorder.log_entry(
                "holder",
                pool=pool,
                is_held=bool(wait_until(is_held, min(3, deadline - get_time()), 0.5)),
                **{name: entry[name] for name in ("contribution_id", "state")},
            )
    remove_members(recorder, recorder.dead_ids, 24)
    for fork in recorder.forks:
        recorder.run_command(recorder.nodes, ["pool", "delete", fork, "--purge"])
    recorder.forks, recorder.disk_loss_count = [], 0
    recorder.log_entry(
        "load",
        average=os.getloadavg()[0],
        record_count=recorder.read_json(0, "/v1/status").get("record_count"),
        resident_kib={node: read_peak_memory(process.pid) for node, process in fleet.processes.items()},
    )


def read_peak_memory(pid: int) -> dict[str, int]:
    with open(f"/proc/{pid}/status") as file:
        return {line.split(":")[0]: int(line.split()[1]) for line in file if line.startswith(("VmHWM", "RssAnon"))}


def start_ephemeral_nodes(recorder: Recorder) -> None:
    nodes = sorted(recorder.fleet.ephemeral_nodes)
    recorder.fleet.start_nodes(nodes)
    recorder.nodes += nodes


def finalize_fleet(recorder: Recorder) -> None:
    fleet = recorder.fleet
    for node in sorted(fleet.previous_release_nodes):
        start = recorder.get_offset()
        stop_nodes(recorder, [node], True)
        fleet.previous_release_nodes.discard(node)
        fleet.start_nodes([node])
        recorder.log_entry(
            "fault",
            kind="change_release",
            nodes=[node],
            pairs=[],
            start=start,
            is_graceful=True,
            previous_release_nodes=sorted(fleet.previous_release_nodes),
        )
        wait_until(lambda: fleet.is_ready(node), 60)
    for backup in fleet.directory.glob("backup-*") if not recorder.options.keep_old_disks else []:
        shutil.rmtree(backup)
    arguments = ["fleet", "finalize", *["--remove", *recorder.dead_ids] * bool(recorder.dead_ids)]
    recorder.is_finalized = bool(
        wait_until(lambda: recorder.run_command(recorder.nodes, arguments)["status"] == 0, 40, 2)
    )
    recorder.log_entry("finalization", is_finalized=recorder.is_finalized)
    if recorder.is_finalized:
        recorder.dead_ids.clear()
        start_ephemeral_nodes(recorder)


def parse_options(arguments: list[Any] | None = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {
        "seed": 1,
        "nodes": 6,
        "regions": 2,
        "ephemeral": 1,
        "previous": 0,
        "finalize-round": 1,
        "keep-old-disks": 1,
        "rounds": 2,
        "round-duration": 45,
        "elements": 131072,
        "pause": 1.0,
        "delay": 0,
        "sharing": "",
        "node-flags": "--memory-limit=512 --checkpoint-interval=2",
        "pools": "train,solo,mix",
        "runs": 3,
        "sample-size": 60,
        "followers": 0,
        "backups": 0,
        "resumed-runs": 0,
        "disk-mib": 0,
        "early-partition": 0,
        "client-faults": 0,
        "filler-records": 0,
        "fault-scale": 1.0,
        "max-disk-losses": 2,
        "retraction-rate": 0.08,
        "faults": ",".join(NETWORK_FAULTS + PROCESS_FAULTS[:-1]),
        "output": "history.jsonl",
    }
    for name, default in defaults.items():
        parser.add_argument("--" + name, type=type(default), default=default)
    return parser.parse_args(arguments)


def create_pools(recorder: Recorder, nodes: list[int]) -> None:
    for pool in recorder.pools:
        strategy, density = recorder.recipes[pool]
        arguments = [
            "pool",
            "create",
            pool,
            "--base",
            recorder.fleet.directory / "base.safetensors",
            "--strategy",
            strategy,
            *["--density", density / 100] * (density < 100),
        ]
        assert wait_until(lambda: recorder.run_command(nodes, arguments)["status"] == 0, 40, 1), (
            f"pool create {pool} failed at nodes {nodes}"
        )


def record_history(options: argparse.Namespace) -> None:
    with Fleet(
        options.nodes + options.ephemeral + 1,
        options.regions,
        options.node_flags.split(),
        bool(options.delay),
        range(min(options.nodes, 6)),
    ) as fleet:
        recorder, generator = Recorder(fleet, options), random.Random(options.seed)
        fleet.ephemeral_nodes, fleet.previous_release_nodes = (
            set(range(options.nodes, recorder.clone_node)),
            set(generator.sample(range(options.nodes), options.previous)),
        )
        fleet.environment = {"MERGEMESH_FORCE_SHARING": options.sharing} if options.sharing else {}
        recorder.log_entry(
            "options",
            **vars(options),
            recipes=recorder.recipes,
            weights=sorted(set(WEIGHTS)),
            directory=str(fleet.directory),
            previous_release_nodes=sorted(fleet.previous_release_nodes),
            wall_time=time.time(),
        )
        (fleet.directory / "base.safetensors").write_bytes(recorder.workload.encode_file(recorder.workload.base_bits))
        if options.disk_mib:
            fleet.mount_disks(options.disk_mib)
        fleet.start_nodes(recorder.nodes)
        for node in fleet.nodes:
            recorder.start_thread(recorder.watch_node, node)
            for pool, channel in itertools.product(recorder.pools, [None, "production"]):
                if pool != "train" or not channel:
                    recorder.start_thread(recorder.observe_events, node, pool, channel)
        if options.early_partition:
            time.sleep(generator.random())
            side = generator.sample(recorder.nodes, options.nodes // 2)
            sides, pairs = [side, [node for node in recorder.nodes if node not in side]], fleet.isolate_nodes(side)
            start = recorder.get_offset()
            for side in sides:
                if wait_until(lambda: all(map(fleet.is_ready, side)), 12):
                    create_pools(recorder, side)
            fleet.block_pairs([])
            recorder.log_entry("fault", kind="split", nodes=sides[0], pairs=pairs, start=start)
            foreign = wait_until(lambda: recorder.read_json(0, "/v1/status").get("foreign_fleets"), 10, 0.5)
            if foreign:
                recorder.log_entry("foreign_fleet", fleets=foreign)
                recorder.run_command([0], ["fleet", "unite", foreign[0]["fleet_id"]])
        fleet.wait_until_ready(recorder.nodes)
        create_pools(recorder, recorder.nodes)
        if recorder.is_finalized:
            start_ephemeral_nodes(recorder)
        if options.filler_records:
            run_filler(recorder, options.filler_records)
        clients = [
            Client(recorder, f"run{index}", "train", ["alpha", "beta", "gamma"][index % 3], 1000 * (index + 1))
            for index in range(options.runs)
        ]
        clients += [Client(recorder, "solo", "solo", ADMIN, 20000)]
        for index, team in enumerate(["alpha", "alpha", "beta", ADMIN, ADMIN]):
            clients.append(Client(recorder, f"mix{index}", "mix", team, 30000))
            clients[-1].slots, clients[-1].pushed = (
                {f"shared-{slot}": [29000 + slot, 0] for slot in range(2)},
                clients[-1 - bool(index)].pushed,
            )
        for client in (client for client in clients if client.pool in recorder.pools):
            recorder.start_thread(client.run_loop)
        for name in ("reader", "puller"):
            recorder.start_thread(run_reader, recorder, name)
        for index in range(len(FOLLOWERS) * options.followers):
            recorder.start_thread(run_follower, recorder, index)
        if options.backups:
            recorder.start_thread(run_backups, recorder)
        if options.resumed_runs:
            recorder.start_thread(TrainingClient(recorder).run_loop)
        kinds = options.faults.split(",")
        for round_index in range(options.rounds):
            recorder.is_writing.set()
            if not recorder.is_finalized and round_index >= options.finalize_round:
                finalize_fleet(recorder)
            round_end = recorder.get_offset() + options.round_duration

            client_faults = (
                [recorder.start_thread(inject_client_faults, recorder, random.Random(generator.random()), round_end)]
                if options.client_faults
                else []
            )

            def inject_faults(inject_fault: Callable[..., None], group: list[str], generator: random.Random) -> None:
                group = [kind for kind in kinds if kind in group]
                while recorder.get_offset() < round_end:
                    time.sleep(generator.uniform(1, 5) * (2 if inject_fault is inject_network_fault else 1))
                    if group and recorder.get_offset() < round_end:
                        inject_fault(
                            recorder,
                            generator,
                            generator.choice(group),
                            generator.choice([0.3, 1, 2, 5, 9, 20 if inject_fault is inject_network_fault else 3])
                            * options.fault_scale,
                        )

            for thread in [
                recorder.start_thread(inject_faults, *group, random.Random(generator.random()))
                for group in (
                    (inject_network_fault, [*NETWORK_FAULTS, *SCENARIOS]),
                    (inject_process_fault, PROCESS_FAULTS + STORAGE_FAULTS),
                )
            ] + client_faults:
                thread.join()
            record_settlement(recorder)
        if options.disk_mib:
            record_full_fleet(recorder)
        if options.backups:
            recover_from_backup(recorder)
        if options.disk_mib or options.backups:
            record_settlement(recorder)
        recorder.is_stopped = True
        recorder.log_entry("end")
        for node in fleet.nodes:
            if (path := fleet.directory / f"node-{node}.log").exists():
                recorder.log_entry(
                    "log",
                    node=node,
                    lines=[
                        line[:500]
                        for line in path.read_text(errors="replace").splitlines()
                        if "ERROR" in line or "panicked" in line
                    ][:50],
                )
                if os.environ.get("HISTORY_KEEP_LOGS"):
                    shutil.copy(path, f"{options.output}.node-{node}.log")
        time.sleep(1)
        recorder.lock.acquire()
        recorder.file.close()


if __name__ == "__main__":
    parsed_options = parse_options()
    mount_namespace = os.readlink("/proc/self/ns/mnt")
    if os.environ.setdefault("CHECK_PARENT_MOUNT_NAMESPACE", mount_namespace) == mount_namespace:
        os.execvp("unshare", ["unshare", "-m" if os.geteuid() == 0 else "-rm", sys.executable, *sys.argv])
    enter_network_namespace()
    record_history(parsed_options)
    os._exit(0)
