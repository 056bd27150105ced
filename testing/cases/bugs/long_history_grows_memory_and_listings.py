#!/usr/bin/env python3
"""A node keeps every past record in memory, and `list` returns every contribution that the pool has had.

Trigger: three nodes have 100,000 past slot replacements.
Expected: a restarted node takes under 500 bytes for each, and `list` returns the current and the latest contributions. Its
filters select from `list --all`. A damaged snapshot or old record costs only time.
Actual: over 1,000 bytes for each, and all of them.

Exit status: 1 with the bug, 0 without, 2 if the set-up fails. `--control` uses a history of 500 replacements.
"""

import argparse
import json
import subprocess
import sys
import time
import traceback

from measure_history import (
    BINARY,
    ELEMENT_COUNT,
    MIB,
    NODE_COUNT,
    POOL_NAME,
    POOL_PATH,
    Cluster,
    HistoryLoader,
    encode_tensor,
    enter_network_namespace,
    verify_served_sets,
    wait_until,
)
from synthetic_history import append_history

SLOT_COUNT, RECENT_PUSH_COUNT, TIMEOUT = 8, 1000, 300


def list_entries(cluster, *flags, node=0):
    command = [BINARY, "list", POOL_NAME, "--json", *flags]
    result = subprocess.run(command, env=cluster.get_client_environment(node), capture_output=True, check=True)
    return json.loads(result.stdout)["contributions"]


def check_filters(cluster, entries):
    time_ms = sorted(entry["pushed_at_ms"] for entry in entries)[-min(3000, len(entries))] // 1000 * 1000
    since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time_ms // 1000))
    predicates = {
        ("--all", "--team=team-7"): lambda entry: entry["team"] == "team-7",
        ("--state=live",): lambda entry: entry["state"] == "live",
        (f"--since={since}", "--slot=run-0"): lambda it: it["pushed_at_ms"] >= time_ms and it["slot"] == "run-0",
    }
    for flags, is_selected in predicates.items():
        assert list_entries(cluster, *flags) == list(filter(is_selected, entries)), f"wrong entries for {flags}"


def flip_bit(path):
    with open(path, "r+b") as file:
        offset = file.seek(path.stat().st_size // 10)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))


def restart_node(cluster, node, *flags):
    cluster.stop_node(node)
    cluster.start_node(node, *flags)
    wait_until(lambda: cluster.is_ready(node), TIMEOUT, "readiness after a restart")


def check_damage(loader, entries):
    cluster, directory = loader.cluster, loader.cluster.get_data_directory(2)
    flip_bit(directory / "records.snapshot")
    restart_node(cluster, 2, "--scrub-interval=1")
    verify_served_sets(loader)
    flip_bit(directory / "records.log")
    assert cluster.processes[2].wait(TIMEOUT) == 1, "expected an exit after the loss of an old record"
    restart_node(cluster, 2)
    verify_served_sets(loader)
    roots = {cluster.fetch_json(node, "GET", "/v1/status")["record_root"] for node in range(NODE_COUNT)}
    assert len(roots) == 1 and list_entries(cluster, "--all", node=2) == entries, "the node lacks a record"


def run_scenario(write_count, is_control):
    with Cluster(None, ["--log-level=warn"]) as cluster:
        cluster.start_fleet(NODE_COUNT)
        cluster.fetch_json(0, "PUT", f"{POOL_PATH}?strategy=average", encode_tensor([1.0] * ELEMENT_COUNT))
        empty_mib = cluster.get_memory_mib(2, "RssAnon")
        append_history(cluster, write_count, SLOT_COUNT)
        cluster.start_fleet(NODE_COUNT, TIMEOUT)
        loader = HistoryLoader(cluster, argparse.Namespace(seed=1, zipf_exponent=1, slot_count=SLOT_COUNT))
        for slot in range(SLOT_COUNT):
            loader.push_delta(slot)
        verify_served_sets(loader)
        listed = list_entries(cluster)
        print(f"list returns {len(listed)} contributions")
        if len(listed) > RECENT_PUSH_COUNT + SLOT_COUNT:
            return 1
        entries = list_entries(cluster, "--all")
        latest = sorted(entries, key=lambda entry: entry["pushed_at_ms"])[-RECENT_PUSH_COUNT:]
        assert len(entries) == write_count + SLOT_COUNT
        assert listed == sorted(latest, key=lambda entry: entry["contribution_id"])
        check_filters(cluster, entries)
        if is_control:
            return 0
        wait_until((cluster.get_data_directory(2) / "records.snapshot").exists, TIMEOUT, "a snapshot")
        restart_node(cluster, 2)
        verify_served_sets(loader)
        size = (cluster.get_memory_mib(2, "RssAnon") - empty_mib) * MIB / write_count
        print(f"a replacement takes {size:.0f} bytes")
        check_damage(loader, entries)
        return int(size > 500)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--control", action="store_true")
    is_control = parser.parse_args().control
    enter_network_namespace()
    try:
        return run_scenario(500 if is_control else 100_000, is_control)
    except AssertionError:
        traceback.print_exc()
        return 1
    except Exception:
        traceback.print_exc()
        return 2


if __name__ == "__main__":
    sys.exit(main())
