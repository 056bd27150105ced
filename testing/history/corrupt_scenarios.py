"""Defects that the self-test injects into the entries of the scenarios."""

from collections.abc import Callable

from history_types import Entry


def swap_winners(entry: Entry) -> None:
    if entry["state"]:
        entry["state"]["latest"] = entry["initial"]


def undo_moves(entry: Entry) -> None:
    if entry["state"]:
        entry["state"]["channel"] = [None] * len(entry["initial"])


def invert_waits(entry: Entry) -> None:
    for write in (
        write for side in entry["sides"] for write in side["writes"] if write["has_wait"] and write["status"] != 3
    ):
        if write["status"] == 0 or write["code"] == "incomplete":
            write.update(status=1 - write["status"], code="incomplete")


# By name: the type of the entries, the promise whose violations must increase, and the change of each entry.
SCENARIO_CORRUPTIONS: dict[str, tuple[str, str, Callable[[Entry], None]]] = {
    "wrong_slot_winner": ("conflict", "W15", swap_winners),
    "wrong_channel_winner": ("conflict", "W23", undo_moves),
    "inverted_waits": ("conflict", "W18", invert_waits),
    "split_rollback": ("rollback", "D53", lambda entry: entry["digests"][0].insert(1, "0" * 64)),
    "double_promotion": ("race", "W22", lambda entry: entry.update(statuses=[0, 0])),
    "late_refusal": ("refusal", "D6", lambda entry: entry.update(start=entry["time"] - 6.5)),
    "faked_acknowledgement": ("refusal", "B3", lambda entry: entry.update(status=201)),
    "served_refusal": ("after_refusals", "D7", lambda entry: entry["served"].append([])),
    "stuck_follower": ("follower_settlement", "R12", lambda entry: entry.update(digest=None)),
    "eviction_by_refusal": ("full_fleet", "D54", lambda entry: entry.update(before=["absent"])),
    "blocked_retraction": ("full_fleet", "D12", lambda entry: entry.update(is_retraction_served=False)),
    "failed_restore": ("restore", "D73", lambda entry: entry.update(status=1)),
    "undone_removal": ("resumed_run", "I21", lambda entry: entry.update(after=["0" * 64])),
}
