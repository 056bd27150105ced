"""Checks a history of record_history.py against the promises. Exits with 1 on a violation.

`--self-test` also checks corrupted copies of the history, each of which must add a violation of its promise.
"""

import argparse
import bisect
import collections
import copy
import itertools
import json
import random
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Self

from blake3 import blake3

from check_scenarios import check_scenarios
from corrupt_scenarios import SCENARIO_CORRUPTIONS
from history_types import Entry, Weights
from history_workload import Workload, compute_contribution_id, compute_set_digest, get_data_hash

NETWORK_FAULTS = {"split", "isolate", "one_way", "non_transitive", "drop_payloads"}
DISK_FAULTS = {"old_disk", "empty_disk", "churn"}
READ_FAULTS = {"read_error", "read_error_at_start"}
# Seconds after the end of a fault in which it still counts as a cause: links close after 7 s, and are dialed again with a backoff.
RECOVERY_TIME = 12
TRANSIENT_CODES = {
    "refused",
    "catching_up",
    "unreachable",
    "overloaded",
    "outcome_unknown",
    "request_timeout",
    "incomplete",
}


def is_saved(command: Entry) -> bool:
    return command["status"] == 0 or command["code"] == "incomplete"


def may_have_effect(command: Entry) -> bool:
    return command["status"] != 1 or command["code"] == "incomplete"


class SlotModel:
    """The sequential specification of one client's slots, pins and channels, from docs/reference/slots.md and versions.md."""

    def __init__(self) -> None:
        self.heads, self.slots, self.previous_weights, self.retracted, self.snapshots = (
            {},
            {},
            {},
            set(),
            collections.defaultdict(list),
        )
        self.pins, self.channels, self.is_exact, self.last_write, self.has_all_snapshots = {}, {}, True, None, True

    def get_weights(self, heads: dict[str, tuple[str, float]] | None = None) -> Weights:
        return dict((self.heads if heads is None else heads).values())

    def remove_contribution(self, key: str) -> None:
        self.heads = {slot: head for slot, head in self.heads.items() if head[0] != key}

    def select_contribution(self, slot: str, key: str, weight: float) -> None:
        self.heads = {other: head for other, head in self.heads.items() if head[0] != key or other[0] != "#"}
        self.heads[slot] = (key, weight)
        self.slots[key] = self.slots.get(key, set()) | {slot}


class Checker:
    def __init__(self, entries: list[Entry], merge_timeout: float = 40) -> None:
        self.is_complete = any(entry["type"] == "end" for entry in entries)
        self.end = max((entry["time"] for entry in entries if entry["type"] == "load"), default=0)
        self.entries, self.by_type = (
            [entry for entry in entries if entry["time"] <= self.end or entry["type"] == "log"],
            collections.defaultdict(list),
        )
        for entry in self.entries:
            self.by_type[entry["type"]].append(entry)
        self.violations, self.checks, self.counts, self.merge_timeout = (
            collections.defaultdict(list),
            collections.Counter(),
            collections.Counter(),
            merge_timeout,
        )
        self.options, self.faults = self.by_type["options"][0], self.by_type["fault"]
        self.workload, self.clone_node = (
            Workload(self.options["elements"]),
            self.options["nodes"] + self.options["ephemeral"],
        )
        self.recipe_hashes = {
            pool: self.workload.compute_recipe_hash(*recipe) for pool, recipe in self.options["recipes"].items()
        }
        self.has_short_retention = "retention" in self.options["node_flags"] or bool(self.options["disk_mib"])
        self.node_indexes, self.states = {}, collections.defaultdict(list)
        for entry in self.by_type["node"]:
            self.states[entry["node"]].append(entry)
            if entry["node_id"] and entry["node"] != self.clone_node:
                self.node_indexes[entry["node_id"]] = entry["node"]
        self.writes = [command for command in self.by_type["command"] if "operation" in command]
        for command in self.writes:
            self.correct_revision(command)
        self.pushes, self.retractions, self.candidate_weights = (
            collections.defaultdict(list),
            collections.defaultdict(list),
            collections.defaultdict(set),
        )
        for command in self.writes:
            operation = command["operation"]
            {"push": self.pushes, "retract": self.retractions}.get(operation["kind"], collections.defaultdict(list))[
                command["pool"], operation.get("id")
            ].append(command)
            if operation["kind"] in ("push", "activate"):
                self.candidate_weights[command["pool"], operation["id"]] |= (
                    {operation["weight"]} if command["pool"] != "mix" else set()
                )
        self.streams = collections.defaultdict(list)
        for event in self.by_type["event"]:
            stream = self.streams[event["stream"]]
            event["set"] = ((stream[-1]["set"] if stream else frozenset()) - set(event["removed"])) | set(
                event["added"]
            )
            stream.append(event)
        self.sets = {(event["pool"], event["set_digest"]): event["set"] for event in self.by_type["event"]}
        self.weights = {
            (entry["pool"], entry["set_digest"]): entry["weights"]
            for entry in self.by_type["manifest"] + self.by_type["probe"]
        }
        self.weights |= {
            (entry["pool"], state["set_digest"]): state["weights"]
            for entry in self.by_type["settlement"]
            for state in entry["states"]
            if "weights" in state
        }
        self.downloads = [entry for entry in self.by_type["download"] if not entry["code"]]
        finalization = [entry["time"] for entry in self.by_type["finalization"] if entry["is_finalized"]]
        self.finalization_time = 0 if not self.options["previous"] else min(finalization, default=float("inf"))

    def check(self, promise: str, is_satisfied: Any, title: str, entry: Entry | None = None, detail: Any = "") -> None:
        self.checks[promise] += 1
        if not is_satisfied:
            self.violations[
                promise,
                title + " (before finalization)" * ((entry or {}).get("time", self.end) < self.finalization_time),
            ].append((entry or {}, detail))

    def correct_revision(self, command: Entry) -> None:
        """Promise 34 needs the retraction at the entry node. Across a cut, `--resubmit` repeats the previous revision."""
        operation, body = command["operation"], command["body"]
        if not (operation.get("resubmit") and body and body["revision"] == operation["revision"] - 1):
            return
        previous_id = compute_contribution_id(operation["payload_hash"], body["revision"])
        retractions = [
            other
            for other in self.writes
            if (other["pool"], other["operation"]["kind"], other["operation"].get("id"))
            == (command["pool"], "retract", previous_id)
            and is_saved(other)
            and other["time"] <= command["start"]
        ]

        def may_be_missed(retraction: Entry) -> bool:
            wait = (retraction["body"] or {}).get("wait") or {}
            return (
                len({*retraction["nodes"], *command["nodes"]}) > 1
                and wait.get("serving_count", 0) < self.clone_node
                and bool(self.list_faults(retraction["start"], command["time"], NETWORK_FAULTS - {"drop_payloads"}))
            )

        if retractions and all(map(may_be_missed, retractions)):
            operation |= {"id": previous_id, "revision": body["revision"]}

    def list_faults(
        self,
        start: float,
        end: float,
        kinds: set[str] | None = None,
        node: int | None = None,
        recovery_time: float = RECOVERY_TIME,
    ) -> list[Entry]:
        return [
            fault
            for fault in self.faults
            if fault["start"] <= end
            and fault["time"] + recovery_time >= start
            and (kinds is None or fault["kind"] in kinds)
            and (node is None or node in fault["nodes"] or node == self.clone_node and fault["kind"] == "clone")
        ]

    def list_process_faults(
        self, start: float, end: float, node: int | None = None, recovery_time: float = RECOVERY_TIME
    ) -> list[Entry]:
        return [
            fault
            for fault in self.list_faults(start, end, None, node, recovery_time)
            if fault["kind"] not in NETWORK_FAULTS
        ]

    def is_node_affected(self, node: int, start: float, end: float) -> bool:
        earlier = [entry for entry in self.states[node] if entry["time"] < start][-1:]
        return bool(
            self.list_process_faults(start, end, node, 3)
            or not earlier
            or not earlier[0]["is_ready"]
            or any(start <= entry["time"] <= end + 0.5 for entry in self.states[node])
        )

    def list_reachable_peers(self, node: int, start: float, end: float) -> list[int]:
        blocked = {frozenset(pair) for fault in self.list_faults(start, end) for pair in fault["pairs"]}
        return [
            peer
            for peer in range(self.options["nodes"])
            if peer != node
            and frozenset((node, peer)) not in blocked
            and not self.is_node_affected(peer, start - 3, end)
        ]

    def was_retracted(self, pool: str, key: str, end: float) -> bool:
        return any(may_have_effect(command) and command["start"] <= end for command in self.retractions[pool, key])

    def get_replicas(self, command: Entry) -> set[int | None]:
        return {self.node_indexes.get(node_id) for node_id in (command["body"] or {}).get("replicas", [])}

    def get_set_weights(self, pool: str, digest: str) -> Weights | None:
        """Returns the weights of a version: from a manifest, or else the one choice of requested weights that gives its digest."""
        if (pool, digest) not in self.weights and (pool, digest) in self.sets and pool != "mix":
            keys = sorted(self.sets[pool, digest])
            for choice in itertools.islice(
                itertools.product(*(self.candidate_weights[pool, key] for key in keys)), 3000
            ):
                if compute_set_digest(self.recipe_hashes[pool], dict(zip(keys, choice))) == digest:
                    self.weights[pool, digest] = dict(zip(keys, choice))
                    break
        return self.weights.get((pool, digest))

    def check_commands(self) -> None:
        for command in self.by_type["command"]:
            code, start, end, body, title = (
                command["code"],
                command["start"],
                command["time"],
                command["body"] or {},
                " ".join(command["arguments"][:1]),
            )
            self.check(
                "W1 D41",
                command["status"] in (0, 1, 3)
                and (command["status"] == 0) == (not code)
                and code != "hang"
                and (code != "internal" or self.list_faults(start, end, READ_FAULTS)),
                f"{title} exits with {command['status']} and {code}",
                command,
            )
            if "replicas" in body:
                replicas = self.get_replicas(command)
                self.check("B1 D1 D13 D55", len(set(body["replicas"])) == 3, "fewer than 3 replicas", command)
                self.check(
                    "D10 O9",
                    not any(node is not None and node >= self.options["nodes"] for node in replicas),
                    "an ephemeral replica",
                    command,
                )
                covering = [
                    fault for fault in self.faults if fault["start"] + 0.5 < start and end < fault["time"] - 0.3
                ]
                cut = {
                    frozenset(pair) for fault in covering if fault["kind"] != "drop_payloads" for pair in fault["pairs"]
                }
                down = {
                    node
                    for fault in covering
                    if fault["kind"] in ("kill", "pause", "old_disk", "remove")
                    for node in fault["nodes"]
                }
                is_reachable = any(
                    not any(frozenset((node, replica)) in cut for replica in replicas) for node in command["nodes"]
                )
                self.check(
                    "B3 D5",
                    (is_reachable or self.list_faults(start, end, {"clone"})) and not down & replicas,
                    "an unreachable replica",
                    command,
                )
                if (
                    not self.list_faults(start, end)
                    and start > 15
                    and self.options["regions"] > 1
                    and None not in replicas
                ):
                    self.check(
                        "D4",
                        len({node % self.options["regions"] for node in replicas}) >= 2,
                        "replicas in one region",
                        command,
                    )
            operation = command.get("operation")
            if not operation:
                continue
            pool, kind = command["pool"], operation["kind"]
            if kind == "push" and body:
                self.check(
                    "I1 I5 D8 D34", body["contribution_id"] == operation["id"], "another contribution id", command
                )
            if code in TRANSIENT_CODES - {"incomplete"}:
                has_quorum = any(
                    not self.is_node_affected(node, start, end)
                    and len(self.list_reachable_peers(node, start, end)) >= 2 + (node >= self.options["nodes"])
                    for node in command["nodes"]
                )
                is_excused = (
                    self.options.get("client_faults")
                    or "retracted since" in command["message"]
                    or self.list_faults(start, end, NETWORK_FAULTS)
                    and (code == "catching_up" or len(command["nodes"]) > 1 or kind != "push")
                )
                self.check("D5 W2", not has_quorum or is_excused, f"{kind} gives {code} with a quorum", command)
            elif code == "incomplete" and pool != "mix":
                has_dead_member = any(
                    fault["kind"] in DISK_FAULTS | {"clone"}
                    and (self.finalization_time > fault["time"] - 5 or fault["time"] > start - 70)
                    for fault in self.list_faults(0, end)
                )
                self.check(
                    "W18 W19 O7",
                    self.list_faults(start - 10, end)
                    or has_dead_member
                    or self.options.get("client_faults")
                    or "wait" not in command["message"]
                    or self.options["elements"] > 1_000_000,
                    f"the wait of {kind} fails without a fault",
                    command,
                )
            elif code == "retracted" and kind in ("push", "activate", "deactivate"):
                self.check(
                    "D33",
                    self.was_retracted(pool, operation["id"], end)
                    or operation.get("resubmit")
                    and command["attempt"]
                    or self.was_retracted(pool, operation.get("replaces"), end),
                    "retracted without a retraction",
                    command,
                )
            elif code == "version_gone":
                keys = (
                    {operation["id"]}
                    if "id" in operation
                    else self.sets.get((pool, operation.get("version") or operation.get("target")))
                )
                name = operation.get("version") or operation.get("target") or ""
                is_expired = (
                    self.has_short_retention
                    and not operation.get("previous")
                    and not (0 < len(name) < 64 and not operation.get("without"))
                )
                if (
                    keys is None
                    and self.has_short_retention
                    and not is_expired
                    and "retracted" not in command["message"]
                ):
                    keys = ()
                has_cause = (
                    keys is None
                    or is_expired
                    or any(self.was_retracted(pool, key, end) for key in keys)
                    or self.list_faults(start, end, NETWORK_FAULTS)
                    or len(self.list_process_faults(start, end)) > 1
                )
                self.check("D54 W12", has_cause, f"{kind} gives version_gone for retained payloads", command)
            elif code == "disk_full" and self.list_faults(start, end, {"full_disk"}):
                self.counts["writes refused with disk_full"] += 1
            elif code in (
                "client_error",
                "invalid_payload",
                "invalid_parameter",
                "pool_not_found",
                "reference_unavailable",
                "disk_full",
                "unauthenticated",
                "not_found",
            ):
                self.counts[f"{kind}: {code}"] += 1
                is_expected = (
                    kind == "push"
                    and "--parent" in command["message"]
                    or operation.get("without")
                    or operation.get("update-channels")
                    or operation.get("fold")
                )
                self.check(
                    "D41",
                    is_expected
                    or code == "pool_not_found"
                    and start < 30
                    or command["time"] < self.finalization_time
                    and code != "client_error",
                    f"{kind} gives {code}",
                    command,
                )

    def check_bytes(self) -> None:
        hashes = {}
        observations = (
            self.by_type["event"]
            + self.downloads
            + [
                command["body"]
                for command in self.writes
                if "model_hash" in (command["body"] or {}) and command["operation"]["kind"] != "retract"
            ]
        )
        for entry in observations:
            self.check(
                "B4 D14",
                hashes.setdefault(entry["set_digest"], entry["model_hash"]) == entry["model_hash"],
                "two models for one digest",
                entry,
            )
        for entry in self.downloads:
            self.check("D15 D19 R1", entry["hash"] == entry["model_hash"], "the file has another hash", entry)
            self.check(
                "D45",
                len(entry["version"] or "") < 64 or entry["version"] == entry["set_digest"],
                "another digest",
                entry,
            )
        for (pool, digest), weights in list(self.weights.items()):
            if pool in self.recipe_hashes:
                self.check(
                    "D16 D24",
                    compute_set_digest(self.recipe_hashes[pool], weights) == digest
                    and set(weights) == self.sets.get((pool, digest), set(weights)),
                    "the digest is not that of the set",
                    {"pool": pool, "digest": digest},
                )
        for pool, digest in self.sets:
            if pool != "mix":
                self.check(
                    "D16 D24",
                    self.get_set_weights(pool, digest) is not None,
                    "no requested weights give the digest",
                    {"pool": pool, "digest": digest},
                )
        downloaded = {(entry["pool"], entry["set_digest"]) for entry in self.downloads}
        required = {(entry["pool"], entry["set_digest"]) for entry in self.downloads if entry.get("is_required")}
        folds = {
            command["operation"]["name"]: command
            for command in self.writes
            if command["operation"].get("fold") and command["status"] == 0
        }
        required |= {(command["pool"], command["body"]["source_digest"]) for command in folds.values()}
        versions = [
            version
            for version in sorted(set(self.sets) | downloaded | required)
            if version[0] in self.recipe_hashes and self.get_set_weights(*version) is not None and version[1] in hashes
        ]
        random.Random(0).shuffle(versions)
        versions.sort(key=lambda version: (version not in required, version not in downloaded))
        deadline, data_hashes = time.monotonic() + self.merge_timeout, {}
        for pool, digest in itertools.takewhile(lambda _: time.monotonic() < deadline, versions):
            weights = self.weights[pool, digest]
            if all(self.pushes[pool, key] for key in weights):
                operations = {key: self.pushes[pool, key][0]["operation"] for key in weights}
                model = self.workload.merge_set(
                    *self.options["recipes"][pool],
                    {key: (operations[key]["run"], operations[key]["step"], weight) for key, weight in weights.items()},
                )
                self.check(
                    "B5 B13 D17 D23",
                    blake3(model).hexdigest() == hashes[digest],
                    "the model differs from the independent merge",
                    {"pool": pool, "digest": digest},
                )
                data_hashes[digest] = get_data_hash(model)
        self.counts["models merged independently"] = len(data_hashes)
        for entry in (
            entry
            for entry in self.downloads
            if entry["pool"] in folds and folds[entry["pool"]]["body"]["source_digest"] in data_hashes
        ):
            self.check(
                "D67",
                entry["data_hash"] == data_hashes[folds[entry["pool"]]["body"]["source_digest"]],
                "a fold's base has other tensors than its version",
                entry,
            )

    def check_reads(self) -> None:
        publications = collections.defaultdict(list)
        for event in self.by_type["event"]:
            publications[event["pool"], event["set_digest"]] += [event] * (not event["channel"])
        for entry in self.by_type["download"]:
            node, pool, version, code, start, end = (
                entry[name] for name in ("node", "pool", "version", "code", "start", "time")
            )
            if entry.get("is_required"):
                self.check("D13 D47 D56", not code, f"{code} for a pinned or served version after the heal", entry)
                continue
            if node is None or code and self.is_node_affected(node, start, end):
                continue
            keys, has_network_fault = self.sets.get((pool, version)), self.list_faults(start, end, NETWORK_FAULTS)
            if not code:
                for key in self.sets.get((pool, entry["set_digest"]), ()) if version != "production" else ():
                    times = [
                        command["time"]
                        for command in self.retractions[pool, key]
                        if node in self.get_replicas(command)
                        and not self.list_faults(command["start"], end, DISK_FAULTS, node)
                    ]
                    is_named = (
                        version
                        and (entry["retracted"] or "").find(key) >= 0
                        or version
                        and self.list_process_faults(start, end, node)
                    )
                    self.check(
                        "B8 D32 D46",
                        not times
                        or start < min(times) + 5 + self.options["elements"] / 1e6
                        or is_named
                        or version
                        and key in (entry["retracted"] or "")
                        or self.list_process_faults(min(times), end, node),
                        "a replica serves a retracted contribution",
                        entry,
                        key,
                    )
            elif not version:
                self.check(
                    "B6 D24",
                    start < 20
                    or "retract" in entry["message"]
                    and (has_network_fault or self.list_process_faults(start, end)),
                    f"latest gives {code} at a ready node",
                    entry,
                )
            elif version == "production":
                created = [
                    command["time"]
                    for command in self.writes
                    if command["pool"] == pool
                    and command["operation"].get("name") == version
                    and command["status"] == 0
                ]
                is_new = (
                    not created
                    or start < created[0] + 3
                    or self.list_faults(created[0], created[0], NETWORK_FAULTS)
                    and has_network_fault
                )
                self.check(
                    "D56",
                    is_new
                    or has_network_fault
                    and ("retract" in entry["message"] or self.list_process_faults(start - 30, end, node)),
                    f"a channel gives {code} at a ready node",
                    entry,
                )
            elif code == "version_not_found":
                holders = {
                    event["node"]
                    for event in publications[pool, version]
                    if event["time"] < start
                    and event["node"] != self.clone_node
                    and not self.list_faults(event["time"], end, DISK_FAULTS, event["node"], 0)
                }
                self.check(
                    "D45",
                    not holders & {node, *self.list_reachable_peers(node, start, end)},
                    "version_not_found with a reachable manifest",
                    entry,
                    holders,
                )
            elif code == "version_gone" and keys is not None:
                has_cause = (
                    self.has_short_retention
                    or any(self.was_retracted(pool, key, end) for key in keys)
                    or has_network_fault
                    or len(self.list_process_faults(start, end)) > 1
                )
                self.check("D45 D54", has_cause, "version_gone for retained payloads", entry)
            else:
                self.check(
                    "D45",
                    self.list_faults(
                        start, end, recovery_time=60 if "cannot synchronize" in entry["message"] else RECOVERY_TIME
                    )
                    or code == "overloaded",
                    f"a digest gives {code} without a fault",
                    entry,
                )

    def check_events(self) -> None:
        by_node = collections.defaultdict(list)
        for stream in self.streams.values():
            for previous, event in zip(stream, stream[1:]):
                is_ordered = (
                    event["sequence"] >= previous["sequence"]
                    if event["channel"]
                    else event["sequence"] == previous["sequence"] + 1
                )
                self.check(
                    "D56" if event["channel"] else "D27", is_ordered, "the sequence of a stream is out of order", event
                )
                self.check(
                    "R10",
                    set(event["removed"]) <= previous["set"] and not set(event["added"]) & previous["set"],
                    "an inexact difference",
                    event,
                )
            by_node[stream[0]["node"], stream[0]["pool"], stream[0]["channel"]] += stream
        for (node, pool, channel), events in by_node.items():
            events.sort(key=lambda event: event["time"])
            dropped = set()
            for previous, event in zip([None, *events], events):
                has_other_disk = previous and (
                    node == self.clone_node
                    and previous["stream"] != event["stream"]
                    or self.list_faults(previous["time"], event["time"], DISK_FAULTS, node, 0)
                )
                if channel:
                    self.check(
                        "D56",
                        not previous
                        or event["sequence"] >= previous["sequence"]
                        or self.list_process_faults(previous["time"], event["time"], node, 0),
                        "a channel regresses on a running node",
                        event,
                    )
                    continue
                if has_other_disk and self.list_faults(event["time"], event["time"], NETWORK_FAULTS):
                    dropped = set()
                for key in event["added"]:
                    self.check(
                        "D7 W1",
                        any(
                            may_have_effect(command) and command["start"] <= event["time"]
                            for command in self.pushes[pool, key]
                        ),
                        "a refused or unknown push is served",
                        event,
                        key,
                    )
                    times = [
                        command["time"]
                        for command in self.retractions[pool, key]
                        if node in self.get_replicas(command)
                        and not self.list_faults(command["start"], event["time"], DISK_FAULTS, node)
                    ]
                    is_first = event is self.streams[event["stream"]][0]
                    self.check(
                        "B8 D32",
                        not times
                        or event["time"] < min(times) + 1 + 4 * is_first
                        or self.is_node_affected(node, min(times), min(times) + 1)
                        and not is_first,
                        "a replica publishes a retracted contribution",
                        event,
                        key,
                    )
                self.check(
                    "B8 D31",
                    not dropped & event["set"],
                    "a dropped retracted contribution returns",
                    event,
                    dropped & event["set"],
                )
                dropped -= event["set"]
                for key in previous["set"] - event["set"] if previous else []:
                    if any(
                        is_saved(command) and command["time"] + 3 < event["time"]
                        for command in self.retractions[pool, key]
                    ) and not self.list_faults(event["time"] - 3, event["time"]):
                        dropped.add(key)
                if pool == "train":
                    self.check_train_event(
                        None
                        if has_other_disk and self.list_faults(event["time"], event["time"], NETWORK_FAULTS)
                        else previous,
                        event,
                    )
            if not channel:
                self.check_reads_follow_events(node, pool, events)

    def check_train_event(self, previous: Entry | None, event: Entry) -> None:
        def get_slot(key: str) -> str | None:
            slots = {command["operation"].get("slot") for command in self.pushes["train", key]}
            return slots.pop() if len(slots) == 1 else None

        if not hasattr(self, "train_writes"):
            self.train_writes = collections.defaultdict(list)
            for command in self.writes:
                self.train_writes[command["operation"].get("id")] += [command] * (
                    command["pool"] == "train" and may_have_effect(command)
                )
        slots = collections.Counter(filter(None, map(get_slot, event["set"])))
        self.check("D29", max(slots.values(), default=0) <= 1, "two deltas of one slot", event)
        for key in event["added"]:
            writes = [command["operation"] for command in self.train_writes[key] if command["start"] <= event["time"]]
            self.check(
                "D55",
                not writes
                or any(
                    write["kind"] == "activate" or write["kind"] == "push" and not write.get("stage")
                    for write in writes
                ),
                "a staged push is served",
                event,
                key,
            )
        for key in previous["set"] - event["set"] if previous else []:
            slot, first = get_slot(key), self.pushes["train", key][0] if self.pushes["train", key] else None
            if slot:
                keys = (
                    [
                        other
                        for (pool, other), commands in self.pushes.items()
                        if pool == "train" and any(command["operation"].get("slot") == slot for command in commands)
                    ]
                    if not any(
                        command["operation"].get("slot") == slot
                        for other in event["set"]
                        for command in self.pushes["train", other]
                    )
                    else None
                )
                since = max(
                    (
                        command["start"]
                        for command in self.train_writes[key]
                        if command["operation"]["kind"] in ("push", "activate")
                        and command["time"] < previous["time"] - 60
                    ),
                    default=first["start"],
                )
                has_cause = keys is None or any(
                    command["operation"]["kind"] in ("retract", "deactivate")
                    and command["start"] <= event["time"]
                    and (other == key or command["time"] >= since)
                    for other in keys
                    for command in self.train_writes[other]
                )
                self.check("B6 D26 D29", has_cause, "a slot is served empty without a removal", event, key)
            elif first:
                has_cause = any(
                    command["start"] <= event["time"]
                    and may_have_effect(command)
                    and command is not first
                    and (
                        key in (command["operation"].get("id"), command["operation"].get("replaces"))
                        or command["operation"]["kind"] == "activate"
                        or first["operation"].get("replaces")
                    )
                    for command in self.writes
                    if command["client"] == first["client"] and command["time"] >= first["time"]
                )
                self.check("D26", has_cause, "a contribution leaves without a write", event, key)

    def check_reads_follow_events(self, node: int, pool: str, events: list[Entry]) -> None:
        times = [event["time"] for event in events]
        for entry in (
            entry for entry in self.downloads if (entry["node"], entry["pool"], entry["version"]) == (node, pool, None)
        ):
            first, last = bisect.bisect(times, entry["start"]) - 1, bisect.bisect(times, entry["time"] + 2)
            if first >= 0 and last < len(events) and events[first]["stream"] == events[last]["stream"]:
                self.check(
                    "D27",
                    any(event["set_digest"] == entry["set_digest"] for event in events[first : last + 1]),
                    "a read precedes an announced version",
                    entry,
                )

    def check_settlements(self) -> None:
        for settlement in self.by_type["settlement"]:
            pool, state, end = settlement["pool"], settlement["states"][0], settlement["start"]
            summary = {"pool": pool, "time": settlement["time"], "is_idle": settlement["is_idle"]}
            self.check(
                "B9 D36 D37 D51",
                settlement["is_settled"],
                "no convergence in 60 s",
                summary,
                describe_states(settlement["states"]) if not settlement["is_settled"] else "",
            )
            if not settlement["is_settled"]:
                continue
            listing = {entry["contribution_id"]: entry for entry in state["contributions"]}
            for command in (
                command
                for command in self.writes
                if command["operation"].get("name") == pool and command["status"] == 0
            ):
                self.check(
                    "D62",
                    state["set_digest"] == command["body"]["set_digest"] or command["attempt"],
                    "a fork has another digest",
                    command,
                )
            if pool not in self.recipe_hashes:
                continue
            for key, entry in listing.items():
                self.check(
                    "D7 W1",
                    any(map(may_have_effect, self.pushes[pool, key])),
                    "a refused push is listed",
                    (self.pushes[pool, key] or [summary])[0],
                    key,
                )
                self.check(
                    "B2 D2",
                    entry["state"] != "retracted" or self.was_retracted(pool, key, end),
                    "retracted without a retraction",
                    summary,
                    key,
                )
            writes = [command for command in self.writes if command["pool"] == pool and command["time"] < end]
            pins, channels = (
                {(pin["name"], pin["set_digest"]): pin for pin in state["pins"]},
                {channel["name"]: channel for channel in state["channels"]},
            )
            for command in filter(is_saved, writes):
                operation, body = command["operation"], command["body"]
                found = listing.get(operation.get("id"), {}).get("state")
                if operation["kind"] == "push":
                    self.check("B2 D2", found, "an acknowledged push is lost", command)
                elif operation["kind"] == "retract":
                    self.check("B7 D30", found == "retracted", f"a retracted contribution ends as {found}", command)
                elif operation["kind"] == "pin" and body:
                    pin = pins.get((operation["name"], body["set_digest"]))
                    is_unpinned = any(
                        other["operation"]["kind"] == "unpin"
                        and other["operation"]["name"] == operation["name"]
                        and may_have_effect(other)
                        for other in writes
                    )
                    self.check(
                        "D13 D47",
                        pin and (pin["state"] != "unpinned" or is_unpinned),
                        "an acknowledged pin is lost",
                        command,
                    )
                elif operation["kind"] == "unpin" and pool == "solo":
                    has_unknown = any(
                        other["operation"].get("name") == operation["name"] and other["status"] == 3 for other in writes
                    )
                    self.check(
                        "D48 D50",
                        has_unknown
                        or all(
                            pin["state"] == "unpinned" for (name, _), pin in pins.items() if name == operation["name"]
                        ),
                        "an unpin is undone",
                        command,
                    )
                elif operation["kind"] == "promote" and body:
                    self.check(
                        "D56 D57",
                        channels.get(operation["name"], {}).get("sequence", 0) >= body["sequence"],
                        "a promotion is undone",
                        command,
                    )
            live_slots = collections.Counter(
                (entry["owners"][0], entry["slot"])
                for entry in listing.values()
                if entry["state"] == "live" and entry["slot"] and len(entry["owners"]) == 1
            )
            self.check(
                "D29 D51",
                max(live_slots.values(), default=0) <= 1,
                "two live contributions in one slot",
                summary,
                live_slots,
            )
            admin_writes = [
                command for command in writes if command["team"] == "operators" and may_have_effect(command)
            ]
            for command in (
                command
                for command in admin_writes
                if command["operation"]["kind"] == "deactivate"
                and command["status"] == 0
                and command["start"] > self.finalization_time
            ):
                key, since = (
                    command["operation"]["id"],
                    min(
                        [
                            command["start"],
                            *(
                                fault["start"]
                                for fault in self.list_faults(command["start"], command["time"], NETWORK_FAULTS)
                            ),
                        ]
                    ),
                )
                is_lifted = any(
                    (other["time"] >= since or other["status"] == 3)
                    and (
                        other["operation"]["kind"] == "rollback"
                        or other["operation"]["kind"] in ("push", "activate")
                        and other["operation"]["id"] == key
                    )
                    for other in admin_writes
                )
                self.check(
                    "S3 D51",
                    is_lifted or listing[key]["state"] != "live",
                    "an admin's deactivation is undone by a team",
                    command,
                )
            for name, _ in pins:
                self.check(
                    "D7 W1",
                    any(
                        command["operation"]["kind"] == "pin"
                        and command["operation"]["name"] == name
                        and may_have_effect(command)
                        for command in writes
                    ),
                    "a refused pin is listed",
                    summary,
                    name,
                )
            for channel in channels.values():
                keys = self.sets.get((pool, channel["set_digest"])) or self.weights.get((pool, channel["set_digest"]))
                self.check(
                    "D58",
                    keys is None
                    or set(channel["retracted"]) == {key for key in keys if listing[key]["state"] == "retracted"},
                    "a channel lists other retractions than its version has",
                    summary,
                    channel,
                )
        for entry in self.by_type["payload"]:
            self.check(
                "D19 D54",
                entry["hash"] == entry["payload_hash"],
                f"a node lacks a payload that is {entry['state']}",
                entry,
            )
        for entry in self.by_type["holder"]:
            self.check("B2 D2 D54", entry["is_held"], f"no node has a payload that is {entry['state']}", entry)
        for entry in self.by_type["missing_pool"]:
            self.check(
                "D13 D62",
                entry["pool"] not in self.recipe_hashes
                and not any(
                    is_saved(command) for command in self.writes if command["operation"].get("name") == entry["pool"]
                ),
                "an acknowledged pool is lost",
                entry,
            )
        for name, promise in [
            ("crash", "D38"),
            ("unready", "O24"),
            ("slow_stop", "O1"),
            ("harness_error", "harness"),
            ("foreign_fleet", "D37"),
        ]:
            self.checks[promise] += 1
            for entry in self.by_type[name]:
                self.check(promise, False, name, entry)
        for entry in self.by_type["finalization"]:
            self.check("O16", entry["is_finalized"], "fleet finalize fails", entry)
        for entry in self.by_type["log"]:
            self.check("D38", not any("panicked" in line for line in entry["lines"]), "a panic", entry)
        self.check("harness", self.is_complete, "the history is incomplete")

    def may_be_concurrent(self, previous: Entry, command: Entry) -> bool:
        """Whether the nodes of `command` may lack `previous`, so that the two writes are concurrent."""
        faults = [
            fault
            for fault in self.list_faults(previous["start"], command["time"], NETWORK_FAULTS - {"drop_payloads"})
            if fault["time"] - fault["start"] > 0.5 and 2 * fault["time"] - fault["start"] + 1 >= previous["start"]
        ]
        if not faults or ((previous["body"] or {}).get("wait") or {}).get("serving_count", 0) >= self.clone_node:
            return False
        cut = {frozenset(pair) for fault in faults for pair in fault["pairs"]}
        down = {
            node
            for fault in self.list_process_faults(previous["time"], command["time"], recovery_time=3)
            for node in fault["nodes"]
        }
        holders, replicas = self.get_replicas(previous) - down - {None}, self.get_replicas(command)
        return not holders & replicas and not all(
            any(holder == node or frozenset((holder, node)) not in cut for holder in holders)
            for node in replicas or command["nodes"]
        )

    def check_models(self) -> None:
        models, last_commands = collections.defaultdict(SlotModel), {}
        pools = {command["client"]: command["pool"] for command in self.writes if command["pool"] != "mix"}
        owners = {
            (command["pool"], command["operation"]["id"]): command["client"]
            for command in self.writes
            if command["operation"]["kind"] == "push"
        }

        def select_own(client: str, weights: Weights) -> Weights:
            return {key: weight for key, weight in weights.items() if owners.get((pools[client], key)) == client}

        def compare_listing(client: str, contributions: list[Entry], entry: Entry, title: str) -> None:
            model = models[client]
            live = select_own(
                client,
                {
                    item["contribution_id"]: (item["weight"], item["slot"])
                    for item in contributions
                    if item["state"] in ("live", "pending")
                },
            )
            expected = {key: (weight, slot if slot[0] != "#" else None) for slot, (key, weight) in model.heads.items()}
            self.check(
                "B2 D2 D52 D53 W8",
                live == expected,
                title,
                {name: entry[name] for name in entry if name not in ("states", "contributions")},
                f"{client}: {describe_difference(expected, live)}",
            )
            model.is_exact = live == expected

        for entry in self.entries:
            client = entry.get("client")
            if entry["type"] == "command" and client in pools:
                self.apply_command(models[client], entry, last_commands.get(client))
                last_commands[client] = entry
                self.counts["writes with an exact model"] += models[client].is_exact
            elif entry["type"] == "conditional_read" and not entry["code"]:
                self.check(
                    "D49",
                    (entry["id"] in entry["weights"]) == (entry["condition"] == "includes"),
                    f"a read with {entry['condition']} does not reflect the write",
                    entry,
                )
            elif entry["type"] == "conditional_read" and models[client].is_exact:
                is_cut_off = self.list_faults(last_commands[client]["start"], entry["time"], NETWORK_FAULTS)
                self.check(
                    "D49 W20",
                    entry["code"] in ("catching_up", "connection_lost")
                    or is_cut_off
                    and entry["code"] in ("not_observed", "pool_not_found"),
                    f"a read with {entry['condition']} of an acknowledged write gives {entry['code']}",
                    entry,
                )
            elif entry["type"] == "probe" and models[client].is_exact:
                command, node = last_commands[client], entry["node"]
                operation, wait = command["operation"], command["body"]["wait"] or {}
                is_exempt = any(
                    self.node_indexes.get(member["node_id"]) == node or node == self.clone_node
                    for member in wait.get("unreachable", [])
                ) or (
                    self.list_faults(command["start"], entry["time"], NETWORK_FAULTS)
                    and self.list_process_faults(command["start"] - 20, entry["time"], node)
                )
                served, expected = select_own(client, entry["weights"]), models[client].get_weights()
                if operation["kind"] != "rollback":
                    slots = models[client].slots.get(operation["id"], set())
                    is_slot_emptied = (
                        operation["kind"] in ("retract", "deactivate")
                        and operation["id"] in models[client].previous_weights
                    )
                    keys = {
                        key
                        for key, others in models[client].slots.items()
                        if len(slots) == 1
                        and others == slots
                        and (is_slot_emptied or operation["kind"] in ("push", "activate"))
                    } | {operation["id"]}
                    served, expected = (
                        {key: weights[key] for key in keys & set(weights)} for weights in (served, expected)
                    )
                self.check(
                    "D49 W18",
                    is_exempt or operation.get("stage") or served == expected,
                    f"not served after the wait of {operation['kind']}",
                    command,
                    f"node {node} at {entry['time']}: {served} instead of {expected}",
                )
            elif entry["type"] == "listing" and not models[client].is_exact and client != "solo":
                command = last_commands[client]
                if (command["body"].get("wait") or {}).get(
                    "serving_count", 0
                ) >= self.clone_node and not self.list_faults(
                    command["start"], entry["time"], NETWORK_FAULTS, recovery_time=6
                ):
                    self.adopt_state(
                        models[client],
                        [
                            item
                            for item in entry["contributions"]
                            if owners.get(("train", item["contribution_id"])) == client
                        ],
                        {"pins": [], "channels": []},
                    )
            elif (
                entry["type"] == "listing"
                and models[client].is_exact
                and not self.list_process_faults(last_commands[client]["start"], entry["time"], entry["node"])
            ):
                compare_listing(
                    client,
                    entry["contributions"],
                    entry,
                    f"a replica lists another state after {last_commands[client]['operation']['kind']}",
                )
            elif entry["type"] == "settlement" and entry["is_settled"]:
                state = entry["states"][0]
                for client in (client for client, pool in pools.items() if pool == entry["pool"]):
                    model = models[client]
                    if model.is_exact:
                        compare_listing(
                            client, state["contributions"], entry, "the settled state differs from the sequential model"
                        )
                    if model.is_exact and client == "solo":
                        channels = {
                            channel["name"]: [channel["set_digest"], *channel["previous"]]
                            for channel in state["channels"]
                        }
                        expected = {
                            name: [digest for digest, _ in versions] for name, versions in model.channels.items()
                        }
                        self.check(
                            "D56 D57 W22",
                            channels == expected,
                            "the settled channels differ from the sequential model",
                            {"time": entry["time"]},
                            (expected, channels),
                        )
                    self.adopt_state(
                        model,
                        [
                            item
                            for item in state["contributions"]
                            if owners.get((entry["pool"], item["contribution_id"])) == client
                        ],
                        state,
                    )

    def adopt_state(self, model: SlotModel, contributions: list[Entry], state: Entry) -> None:
        if not model.is_exact:
            model.heads, model.has_all_snapshots = {}, False
            model.pins = {pin["name"]: (pin["set_digest"], None) for pin in state["pins"] if pin["state"] != "unpinned"}
            model.channels = {
                channel["name"]: [(digest, None) for digest in (channel["set_digest"], *channel["previous"])]
                for channel in state["channels"]
            }
            model.snapshots.clear()
            for item in contributions:
                key, slots = item["contribution_id"], self.list_possible_slots(item["contribution_id"])
                if item["state"] == "live":
                    model.heads[
                        item["slot"] or next(slot for slot in sorted(slots) + ["#" + key] if slot[0] == "#")
                    ] = (key, item["weight"])
            model.retracted |= {item["contribution_id"] for item in contributions if item["state"] == "retracted"}
        model.is_exact, model.last_write = True, None

    def list_possible_slots(self, key: str, end: float = float("inf")) -> set[str]:
        slots = set()
        for command in (
            command
            for command in self.pushes["train", key] + self.pushes["solo", key]
            if may_have_effect(command) and command["time"] <= end
        ):
            operation = command["operation"]
            slots |= (
                {operation["slot"]}
                if operation.get("slot")
                else self.list_possible_slots(operation["replaces"])
                if operation.get("replaces")
                else {"#" + key}
            )
        return slots

    def resolve_version(
        self, model: SlotModel, version: str | None, digest: str
    ) -> dict[str, tuple[str, float]] | None:
        """Returns the slots of the version that a command named, or None if the model does not determine them."""
        if version in model.pins or version in model.channels:
            return (model.pins.get(version) or model.channels[version][0])[1]
        snapshots = model.snapshots.get(digest, [])
        return (
            dict(model.heads)
            if not version and digest == compute_set_digest(self.recipe_hashes["solo"], model.get_weights())
            else snapshots[0]
            if len(snapshots) == 1 and model.has_all_snapshots
            else self.infer_slots(digest)
        )

    def infer_slots(self, digest: str) -> dict[str, tuple[str, float]] | None:
        weights = self.get_set_weights("solo", digest)
        slots = {key: self.list_possible_slots(key) for key in weights or {}}
        return (
            {next(iter(slots[key])): (key, weights[key]) for key in weights}
            if weights is not None and all(len(names) == 1 for names in slots.values())
            else None
        )

    def apply_command(self, model: SlotModel, command: Entry, previous: Entry | None) -> None:
        operation, body, code = command["operation"], command["body"] or {}, command["code"]
        kind, key, is_solo = operation["kind"], operation.get("id"), command["pool"] == "solo"
        is_repeated = command["attempt"] > 0
        if (
            previous
            and previous["status"] == 3
            and not is_repeated
            or is_repeated
            and command["status"] == 1
            and code not in TRANSIENT_CODES
            or previous
            and previous["attempt"] == 11
        ):
            model.is_exact = False
        if model.last_write and may_have_effect(command) and self.may_be_concurrent(model.last_write, command):
            model.is_exact = False
        if not model.is_exact:
            if kind == "push" and may_have_effect(command):
                model.slots[key] = self.list_possible_slots(key, command["time"])
            return
        if not is_saved(command):
            if (
                code in ("conflict", "forbidden", "not_observed")
                and kind in ("push", "activate", "deactivate", "retract")
                and not self.list_faults(command["start"], command["time"], NETWORK_FAULTS)
            ):
                has_cause = (
                    operation.get("replaces")
                    or kind == "push"
                    and len(model.slots.get(key, ())) > 0
                    and operation["slot" if "slot" in operation else "id"] not in model.slots[key]
                    or kind == "activate"
                    and len(model.slots.get(key, ())) > 1
                )
                self.check(
                    "D52 W11",
                    has_cause or key not in model.slots and kind != "push",
                    f"a sequential {kind} gives {code}",
                    command,
                )
            return
        model.last_write, model.previous_weights = command, model.get_weights()
        digest = compute_set_digest(self.recipe_hashes[command["pool"]], model.get_weights())
        if kind in ("push", "activate"):
            self.check(
                "B8 D33", key not in model.retracted, f"{kind} of a retracted contribution is acknowledged", command
            )
            slots = (
                {operation["slot"]}
                if operation.get("slot")
                else model.slots.get(operation.get("replaces") or key, {"#" + key})
            )
            if len(slots) > 1:
                slots = {
                    slot
                    for slot in slots
                    if "slot" in body and (slot == body["slot"] or slot[0] == "#" and not body["slot"])
                }
            if len(slots) != 1:
                model.is_exact = False
            elif operation.get("stage"):
                model.slots[key] = model.slots.get(key, set()) | slots
            else:
                model.select_contribution(next(iter(slots)), key, operation["weight"])
                model.is_exact = len(model.get_weights()) == len(model.heads)
        elif kind in ("deactivate", "retract"):
            model.remove_contribution(key)
            model.retracted |= {key} if kind == "retract" else set()
            for name, versions in model.channels.items() if operation.get("update-channels") else []:
                weights = self.get_set_weights("solo", versions[0][0])
                if weights is None or not body:
                    model.is_exact = False
                elif key in weights:
                    moved = compute_set_digest(
                        self.recipe_hashes["solo"],
                        {other: weight for other, weight in weights.items() if other not in model.retracted},
                    )
                    heads = versions[0][1] and {
                        slot: head for slot, head in versions[0][1].items() if head[0] not in model.retracted
                    }
                    model.channels[name] = [(moved, heads), *(version for version in versions if version[0] != moved)][
                        :3
                    ]
        elif kind == "unpin":
            model.pins.pop(operation["name"], None)
        elif (
            not body
            and kind != "fork"
            and operation.get("target") not in {*model.pins, *model.channels}
            and len(operation.get("target", "")) < 64
        ):
            model.is_exact = False
        elif body or kind == "rollback":
            version = (
                operation.get("target")
                or operation.get("version")
                or (operation["name"] if operation.get("without") else None)
            )
            named = (model.pins.get(version) or model.channels.get(version, [(version,)])[0])[0]
            if operation.get("previous"):
                versions = model.channels.get(operation["name"], [])
                named, heads = versions[1] if len(versions) > 1 else (None, None)
            else:
                named = named or digest
                heads = self.resolve_version(model, version, named)
            if operation.get("without"):
                weights = self.get_set_weights("solo", named)
                named = weights is not None and compute_set_digest(
                    self.recipe_hashes["solo"],
                    {other: weight for other, weight in weights.items() if other != operation["without"]},
                )
                heads = heads and {slot: head for slot, head in heads.items() if head[0] != operation["without"]}
            observed = body.get("source_digest") or body.get("set_digest") or named
            if named is not False and not is_repeated:
                self.check(
                    "D53 W22 D62 D69",
                    observed == named,
                    f"{kind} of {'latest' if not version else 'a name' if len(version) < 64 else 'a digest'} takes another version",
                    command,
                    f"expected {named}",
                )
            if observed != named:
                heads, model.is_exact = None, not is_repeated
            if kind in ("rollback", "promote"):
                keys = self.get_set_weights("solo", observed) or {}
                self.check(
                    "D53 D58",
                    not set(keys) & model.retracted or is_repeated,
                    f"{kind} of a version with a retracted contribution",
                    command,
                )
            if kind == "rollback":
                self.check(
                    "D53 W13",
                    not body.get("concurrent_count"),
                    "a rollback counts concurrent writes without any",
                    command,
                )
                model.heads, model.is_exact = dict(heads or {}), heads is not None and model.is_exact
            elif kind == "pin":
                model.pins[operation["name"]] = (observed, heads)
            elif kind == "promote":
                versions = model.channels.get(operation["name"], [])
                model.channels[operation["name"]] = [
                    (observed, heads),
                    *(other for other in versions if other[0] != observed),
                ][:3]
        snapshots = (
            model.snapshots[compute_set_digest(self.recipe_hashes[command["pool"]], model.get_weights())]
            if is_solo
            else [model.heads]
        )
        snapshots += [dict(model.heads)] * (model.heads not in snapshots)

    def run_checks(self) -> Self:
        for check in (
            self.check_commands,
            self.check_bytes,
            self.check_reads,
            self.check_events,
            self.check_settlements,
            self.check_models,
        ):
            check()
        check_scenarios(self)
        self.counts |= {
            "commands that write": len(self.writes),
            "saved writes": sum(map(is_saved, self.writes)),
            "unknown outcomes": sum(command["status"] == 3 for command in self.writes),
            "checkpoint pushes": sum(
                is_saved(command) and bool(command["operation"].get("checkpoint")) for command in self.writes
            ),
            "faults": len(self.faults),
            "client faults": len(self.by_type["client_fault"]),
            "downloads": len(self.downloads),
            "events": len(self.by_type["event"]),
            "payload downloads": len(self.by_type["payload"]),
            "reads after a wait": len(self.by_type["probe"]),
        }
        return self


def describe_difference(expected: Entry, observed: Entry) -> Entry:
    return {
        key[:8]: (expected.get(key), observed.get(key))
        for key in {*expected, *observed}
        if expected.get(key) != observed.get(key)
    }


def describe_states(states: list[Entry]) -> tuple[Entry, dict[int, Entry]]:
    def flatten_state(state: Entry) -> Entry:
        return (
            {"error": str(state["error"])}
            if "error" in state
            else {
                "digest": state["set_digest"][:8],
                "pins": str(state["pins"]),
                "channels": str(state["channels"]),
                **{
                    entry["contribution_id"]: (
                        entry["state"],
                        entry["weight"],
                        entry["slot"],
                        entry["conflict"],
                        entry["contribution_id"] in state["weights"],
                    )
                    for entry in state["contributions"]
                },
            }
        )

    first = flatten_state(states[0])
    unserved = {
        key[:8]: value
        for key, value in first.items()
        if isinstance(value, tuple) and (value[0] in ("live", "pending")) != value[4]
    }
    return unserved, {
        index: difference
        for index, state in enumerate(states)
        if (difference := describe_difference(first, flatten_state(state)))
    }


def corrupt_history(entries: list[Entry], name: str) -> list[Entry]:
    """Returns a copy of `entries` with the defect `name`."""
    entries = copy.deepcopy(entries)

    def select_entries(entry_type: str, condition: Callable[[Entry], bool] = lambda entry: True) -> list[Entry]:
        return [entry for entry in entries if entry["type"] == entry_type and condition(entry)]

    state = select_entries("settlement", lambda entry: entry["pool"] == "train")[-1]["states"][0]
    pushes = select_entries(
        "command",
        lambda entry: entry["status"] == 0 and entry.get("pool") == "train" and entry["operation"]["kind"] == "push",
    )
    if name == "lost_push":
        state["contributions"] = [
            entry for entry in state["contributions"] if entry["contribution_id"] != pushes[3]["operation"]["id"]
        ]
    elif name == "two_replicas":
        pushes[0]["body"]["replicas"][0] = pushes[0]["body"]["replicas"][1]
    elif name == "refused_push_appears":
        for command in (command for command in pushes if command["operation"]["id"] == pushes[5]["operation"]["id"]):
            command.update(status=1, code="refused", message="", body=None)
        entries = [entry for entry in entries if entry["type"] not in ("probe", "listing")]
    elif name == "divergent_node":
        select_entries("event")[-200]["model_hash"] = "0" * 64
    elif name == "wrong_model_everywhere":
        for entry in entries:
            if entry.get("set_digest") == state["set_digest"] and "model_hash" in entry:
                entry.update(model_hash="0" * 64, hash="0" * 64)
    elif name == "undone_retraction":
        next(entry for entry in state["contributions"] if entry["state"] == "retracted")["state"] = "replaced"
    elif name == "stale_after_wait":
        for probe in select_entries("probe"):
            probe["weights"] = {}
    elif name == "slot_goes_back":
        for listing in select_entries("listing"):
            listing["contributions"] = listing["contributions"][1:]
    elif name == "missed_event":
        entries.remove(select_entries("event", lambda entry: entry["pool"] == "train" and entry["sequence"] == 5)[0])
    return entries


CORRUPTIONS = {
    "lost_push": "B2",
    "two_replicas": "B1",
    "refused_push_appears": "D7",
    "divergent_node": "B4",
    "wrong_model_everywhere": "D17",
    "undone_retraction": "B7",
    "stale_after_wait": "D49",
    "slot_goes_back": "D52",
    "missed_event": "D27",
}


def iter_corrupted_histories(entries: list[Entry], has_self_test: bool) -> Iterator[tuple[str, str, list[Entry]]]:
    """Yields the name, the promise and the history of each defect for which `entries` has material."""
    if not has_self_test:
        return
    for name, promise in CORRUPTIONS.items() if "mix" in entries[0]["pools"] else []:
        yield name, promise, corrupt_history(entries, name)
    for name, (entry_type, promise, corrupt_entry) in SCENARIO_CORRUPTIONS.items():
        if any(entry["type"] == entry_type for entry in entries):
            corrupted = copy.deepcopy(entries)
            for entry in (entry for entry in corrupted if entry["type"] == entry_type):
                corrupt_entry(entry)
            yield name, promise, corrupted


def count_violations(checker: Checker, promise: str) -> int:
    return sum(len(found) for (promises, _), found in checker.violations.items() if promise in promises.split())


def check_file(
    path: str | Path, merge_timeout: float = 40, has_self_test: bool = False, example_count: int = 2
) -> bool:
    with open(path) as file:
        entries = [json.loads(line) for line in file if line.endswith("\n")]
    checker = Checker(copy.deepcopy(entries), merge_timeout).run_checks()
    print(f"{path}: {json.dumps(+checker.counts)}, {sum(checker.checks.values())} checks")
    for (promise, title), found in checker.violations.items():
        print(f"VIOLATION {promise}: {title} ({len(found)})")
        for entry, detail in found[:example_count]:
            fields = {
                name: value
                for name, value in entry.items()
                if name
                not in (
                    "set",
                    "stream",
                    "operation",
                    "body",
                    "errors",
                    "type",
                    "model_hash",
                    "data_hash",
                    "team",
                    "is_previous",
                )
            }
            print("   ", json.dumps(fields, default=str)[:900], str(detail)[:900])
    is_failed = bool(checker.violations)
    for name, promise, corrupted in iter_corrupted_histories(entries, has_self_test):
        is_detected = count_violations(
            Checker(corrupted, 5 * (promise == "D17")).run_checks(), promise
        ) > count_violations(checker, promise)
        print(f"self-test {name}: {'detected as ' + promise if is_detected else 'NOT DETECTED'}")
        is_failed |= not is_detected
    return is_failed


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+")
    parser.add_argument(
        "--merge-timeout", type=float, default=40, help="seconds of independent merges for each history"
    )
    parser.add_argument("--examples", type=int, default=2)
    parser.add_argument("--self-test", action="store_true")
    arguments = parser.parse_args()
    sys.exit(
        int(
            any(
                [
                    check_file(path, arguments.merge_timeout, arguments.self_test, arguments.examples)
                    for path in arguments.paths
                ]
            )
        )
    )
