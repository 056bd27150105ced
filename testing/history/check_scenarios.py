"""The checks of the entries that the `record_*.py` scenarios write."""

from __future__ import annotations

import collections
import itertools
from typing import TYPE_CHECKING, Any

from history_types import Entry

if TYPE_CHECKING:
    from check_history import Checker

# Promise 6 allows 5 s, and 1 s for socket buffers.
REFUSAL_TIMEOUT = 6
# A follower compares with one other URL every 10 s, and leaves a lagging node after 5 s. 5 s are for the pull.
COMPARISON_INTERVAL, FAILOVER_TIME = 10, 10
SELECTING_KINDS = ("push", "activate")


def list_winners(counts: list[int], has_writes: list[bool]) -> list[int]:
    """Returns the sides that may win: the one with the higher count, or either on a tie, unless only one has written."""
    return [side for side in (0, 1) if (counts[side], has_writes[side]) >= (counts[1 - side], has_writes[1 - side])]


def list_slot_winners(kinds: list[list[str]]) -> list[int]:
    """Returns the sides that may win a slot, from the kinds of their writes. A duplicate (`confirm`) decides only a tie."""
    counts = [sum(kind in SELECTING_KINDS for kind in side) for side in kinds]
    suffixes = [set(itertools.takewhile(lambda kind: kind not in SELECTING_KINDS, reversed(side))) for side in kinds]
    for side in (0, 1):
        if counts[0] == counts[1] and "confirm" in suffixes[side]:
            if "rollback" in suffixes[1 - side] and suffixes[side] == {"confirm"}:
                return [1 - side]
            if not {"confirm", "rollback"} & suffixes[1 - side] and suffixes[side] <= {"confirm", "rollback"}:
                return [side]
    return list_winners(counts, list(map(bool, kinds)))


def check_conflict(checker: Checker, entry: Entry) -> None:
    summary, state = {"pool": entry["pool"], "time": entry["time"]}, entry["state"]
    checker.check("B9 D36 D51", state, "no convergence after writes on both sides", summary)
    sides = [
        [write for write in side["writes"] if write["status"] != 1 or write["code"] == "incomplete"]
        for side in entry["sides"]
    ]
    if (
        not state
        or not all(side["is_exact"] for side in entry["sides"])
        or any(write["status"] == 3 for side in sides for write in side)
    ):
        checker.counts["undecided partitions"] += 1
        return
    checker.counts["decided partitions"] += 1
    retracted = {write["retracted"] for side in sides for write in side}

    def get_value(write: Entry | None, slot: int) -> list[Any] | None:
        selection = (write["latest"] if write else entry["initial"])[slot]
        return selection if selection and selection[0] not in retracted else None

    slot_winners = []
    for slot, final in enumerate(state["latest"]):
        writes = [[write for write in side if slot in write["slots"]] for side in sides]
        kinds = [[write["kind"] for write in side] for side in writes]
        values = [get_value(side[-1] if side else None, slot) for side in writes]
        winners = [side for side in list_slot_winners(kinds) if values[side] == final]
        detail = f"slot {slot}: {kinds} give {values}, served {final}"
        checker.check(
            "D51 W15", winners, "the side with more pushes and activations has not won the slot", summary, detail
        )
        slot_winners.append(winners)
        checker.counts["slots written on both sides"] += all(writes)
        if (
            len(winners) == 1
            and all(writes)
            and final
            and values[1 - winners[0]] not in (None, final)
            and values[1 - winners[0]][0] == final[0]
        ):
            found = state["states"].get(entry["ids"].get(str(final[0])), ["live", True])
            checker.check(
                "D21",
                found == ["live", True],
                "a weight that has lost is not listed as a conflict",
                summary,
                f"{detail}: {found}",
            )
        if (
            len(winners) == 1
            and writes[loser := 1 - winners[0]]
            and values[loser]
            and writes[loser][-1]["kind"] == "push"
        ):
            found = state["states"].get(entry["ids"].get(str(values[loser][0])), ["inactive", True])
            checker.check(
                "D21 D51",
                found == ["inactive", True],
                "a push that has lost is not inactive with conflict",
                summary,
                f"{detail}: {found}",
            )
    moves = [[write for write in side if write["kind"] in ("promote", "retract")] for side in sides]
    # A retraction that fails early may have made no move.
    channels = [side[-1]["channel"] if side else entry["initial"] for side in moves]
    winners = [
        side
        for side in list_winners(list(map(len, moves)), list(map(bool, moves)))
        if channels[side] == state["channel"]
    ]
    checker.check(
        "D57 W23",
        winners,
        "the side with more moves has not won the channel",
        summary,
        (list(map(len, moves)), channels, state["channel"]),
    )
    if all(moves) and channels[0] != channels[1]:
        checker.counts["channels moved on both sides"] += 1
        checker.check(
            "W23", state["channel_conflict_count"] == 1, "the channel does not list the version that has lost", summary
        )
    for side, writes in enumerate(sides):
        for position, write in ((position, write) for position, write in enumerate(writes) if write["has_wait"]):
            detail = f"side {side}, write {position}: { ({name: write[name] for name in ('kind', 'slots', 'latest', 'message')}) }, served {state['latest']}"
            is_success, kind = write["status"] == 0, write["kind"]
            checker.counts["waits across a heal that " + ("succeed" if is_success else "fail")] += 1
            checker.check(
                "D49",
                not is_success or write["time"] > entry["heal_time"],
                "a wait succeeds during the partition",
                summary,
                detail,
            )
            probes = [
                pair for pair in write.get("probes", []) if not any(isinstance(selections, str) for selections in pair)
            ]
            if kind == "retract":
                is_kept = any(
                    selection and selection[0] == write["retracted"]
                    for pair in [*probes, [state["channel"]]]
                    for selections in pair
                    for selection in selections
                )
                checker.check(
                    "D69 D49",
                    not is_success or not is_kept,
                    "a retraction's wait succeeds while a channel has the contribution",
                    summary,
                    detail,
                )
                continue
            slots = [slot for slot in write["slots"] if slot_winners[slot]]
            has_lost = any(
                side not in slot_winners[slot] and get_value(write, slot) != state["latest"][slot] for slot in slots
            )
            has_equal_write = any(
                slot in other["slots"] and other["latest"][slot] == write["latest"][slot]
                for other in sides[1 - side]
                for slot in slots
            )
            title = f"the wait of a lost {kind} succeeds" + " beside an equal write of the other side" * has_equal_write
            checker.check("D49 W18", not (is_success and has_lost), title, summary, detail)
            has_retraction = any(
                other["latest"][slot] and other["latest"][slot][0] in retracted for slot in slots for other in writes
            )
            has_changed_slot = kind == "rollback" and any(
                winners == [1 - side] and get_value(write, slot) != state["latest"][slot]
                for slot, winners in enumerate(slot_winners)
            )
            has_won = not (has_retraction or has_changed_slot) and all(
                slot_winners[slot] == [side] for slot in write["slots"]
            )
            checker.check("W18", is_success or not has_won, f"the wait of a {kind} that has won fails", summary, detail)
            for slot in slots if is_success and not has_lost else []:
                allowed = [
                    state["latest"][slot],
                    *(
                        value
                        for later in writes[position:]
                        for value in (later["latest"][slot], get_value(later, slot))
                    ),
                ]
                checker.check(
                    "D49",
                    all(latest[slot] in allowed for latest, _ in probes),
                    f"a node serves an earlier value after the wait of a {kind}",
                    summary,
                    f"{detail}, probes {probes}",
                )
            if kind == "rollback" and is_success and not has_lost:
                checker.check(
                    "W18",
                    not has_changed_slot,
                    "a rollback's wait succeeds although the other side has changed a slot that it left as it was",
                    summary,
                    detail,
                )


def check_partitions(checker: Checker) -> None:
    by_type = checker.by_type
    for entry in by_type["conflict"]:
        check_conflict(checker, entry)
    for entry in by_type["side_follower"]:
        checker.counts["followers across a heal"] += 1
        checker.check(
            "R12 R14 R15",
            entry["output"] == entry["expected"],
            "a follower does not reach the version that has won",
            entry,
        )
    for entry in by_type["doubled_slot"]:
        checker.check("D29", False, "a model has two deltas of one slot", entry)
    for entry in by_type["rollback"]:
        is_atomic = all(
            len(digests) <= 2 and digests[1:] in ([], [entry["target_digest"]]) for digests in entry["digests"]
        )
        checker.check("D53", is_atomic and entry["is_served"], "a rollback is not published as one version", entry)
    for entry in by_type["race"]:
        faults = checker.list_process_faults(entry["start"], entry["time"])
        is_partitioned = len(faults) < len(
            checker.list_faults(entry["start"], entry["time"], recovery_time=12)
        ) and checker.list_faults(entry["start"], entry["time"], {"split", "isolate"}, recovery_time=3)
        title = "two promotions pass one --expect" + " while a node has failed" * bool(faults)
        checker.check("W22", entry["statuses"] != [0, 0] or is_partitioned, title, entry)
    for entry in by_type["refusal"]:
        checker.check("B3 D5", not 200 <= entry["status"] < 300, "an isolated node acknowledges a push", entry)
        if not checker.list_process_faults(entry["start"], entry["time"], entry["node"], 1):
            is_prompt = (
                entry["code"] in ("refused", "catching_up") and entry["time"] - entry["start"] <= REFUSAL_TIMEOUT
            )
            checker.check("D6", is_prompt, "an isolated node does not refuse a push within 5 s", entry)
    for entry in by_type["after_refusals"]:
        checker.check(
            "D7",
            all(served == entry["expected"] or isinstance(served, str) for served in entry["served"]),
            "a refused push is served after the heal",
            entry,
        )


def check_followers(checker: Checker) -> None:
    outputs, events = collections.defaultdict(list), collections.defaultdict(list)
    for entry in (entry for entry in checker.downloads if "follower" in entry):
        outputs[entry["follower"]].append(entry)
    for event in checker.by_type["event"]:
        events[event["node"], event["pool"], event["channel"]].append(event)
    for entries in outputs.values():
        pool, channel, nodes = (entries[0][name] for name in ("pool", "version", "nodes"))
        checker.counts["follower updates"] += len(entries)
        removal_times, previous_set, timeout = {}, frozenset(), COMPARISON_INTERVAL * (len(nodes) - 1) + FAILOVER_TIME
        for entry, end in zip(entries, [entry["time"] for entry in entries[1:]] + [checker.end]):
            keys = checker.sets.get((pool, entry["set_digest"]))
            if keys is None or channel:
                continue
            for key in (keys - previous_set) & set(removal_times):
                writes = [
                    command
                    for command in checker.writes
                    if command["pool"] == pool
                    and command["start"] <= entry["time"]
                    and (command["status"] != 1 or command["code"] == "incomplete")
                ]
                selections = [
                    command
                    for command in writes
                    if command["operation"]["kind"] == "rollback"
                    or command["operation"]["kind"] in ("push", "activate")
                    and command["operation"]["id"] == key
                ]
                has_retraction = any(checker.was_retracted(pool, other, entry["time"]) for other in previous_set - keys)
                checker.check(
                    "R15",
                    len(selections) > 1 or has_retraction,
                    "a follower regains a removed contribution without a write",
                    entry,
                    key,
                )
            removal_times |= dict.fromkeys(previous_set - keys, entry["time"])
            previous_set = keys
            for node in nodes:
                later = [event for event in events[node, pool, None] if entry["time"] - 1 < event["time"] < end]
                first = next((event for event in later if keys & set(event["removed"])), None)
                if first and not checker.list_process_faults(first["time"], first["time"] + timeout, node):
                    is_removed = any(
                        all(key not in event["set"] for event in later if event["time"] >= first["time"])
                        for key in keys & set(first["removed"])
                    )
                    checker.check(
                        "R14",
                        end < first["time"] + timeout or not is_removed,
                        "a follower keeps a contribution that another of its nodes has removed",
                        entry,
                        f"node {node} at {first['time']}, output until {end}",
                    )
    for entry in checker.by_type["follower_settlement"]:
        checker.check(
            "R12", entry["digest"] == entry["expected"], "a follower does not reach the settled version", entry
        )
    for entry in checker.by_type["follower_exit"]:
        checker.check("R12", False, "a follower exits", entry)


def check_storage(checker: Checker) -> None:
    for entry in checker.by_type["full_fleet"]:
        checker.check("D42", all(entry["codes"]), "a checkpoint is accepted as a delta", entry)
        checker.check(
            "D54", set(entry["before"]) <= set(entry["after"]), "a refused push evicts retained payloads", entry
        )
        checker.check("D12", entry["is_retraction_served"], "full nodes do not serve a retraction", entry)
    for command in (command for command in checker.by_type["command"] if "backup_node" in command):
        checker.counts["backups"] += command["status"] == 0
        checker.check(
            "D72 O18",
            command["status"] == 0 or checker.list_faults(command["start"], command["time"]),
            "backup create fails without a fault",
            command,
        )
    for entry in checker.by_type["restore"]:
        checker.check("D72 D73", entry["status"] == 0, "backup restore fails", entry)
        for pool in checker.recipe_hashes:
            settlements = [
                settlement
                for settlement in checker.by_type["settlement"]
                if settlement["pool"] == pool and settlement["is_settled"]
            ]
            states = [
                [
                    {name: settlement["states"][0][name] for name in ("set_digest", "model_hash", "pins", "channels")}
                    for settlement in settlements
                    if (settlement["time"] > entry["time"]) == is_later
                ]
                for is_later in (False, True)
            ]
            checker.check(
                "D72",
                states[0][-1:] == states[1][:1],
                "the restored fleet has other versions",
                entry,
                states if states[0][-1:] != states[1][:1] else "",
            )


def check_resumed_runs(checker: Checker) -> None:
    for entry in checker.by_type["resumed_run"]:
        checker.counts["resumed runs"] += 1
        if entry["intervention"] == "none":
            is_pushed = entry["status"] == 0 and len(entry["after"]) == 1 and entry["after"] != entry["before"]
            checker.check(
                "I19",
                is_pushed or entry["status"] and checker.list_faults(entry["start"], entry["time"]),
                "a resumed run does not push its checkpoint",
                entry,
            )
        elif entry["intervention"] in ("fold", "replace_pool"):
            checker.check(
                "I20 D67",
                entry["status"] and entry["after"] == entry["before"],
                f"a run resumes on another base after {entry['intervention']}",
                entry,
            )
        else:
            checker.check(
                "I21", entry["after"] == entry["before"], f"a resumed run undoes a {entry['intervention']}", entry
            )


def check_scenarios(checker: Checker) -> None:
    for check in (check_partitions, check_followers, check_storage, check_resumed_runs):
        check(checker)
    for name, entry_type in [
        ("rollbacks observed on every node", "rollback"),
        ("races of promotions", "race"),
        ("timed refusals", "refusal"),
        ("restores", "restore"),
        ("skipped scenarios", "skipped_scenario"),
    ]:
        checker.counts[name] += len(checker.by_type[entry_type])
