#!/usr/bin/env python3
"""Measures three nodes with a generated history of slot replacements. The default is a year of 3,000 pushes a day.

It appends the history to the logs of stopped nodes, gives each slot a live contribution, and prints each figure with its
target. `MERGEMESH_BIN` names the binary. It needs `blake3`, and 2.3 GB in `--work-directory` for each year.

    MERGEMESH_BIN=target/release/mergemesh testing/cases/support/measure_growth.py

The exit status is 1 if a figure misses its target, and 2 if a command fails or the nodes serve a wrong set.
"""

import argparse
import json
import math
import re
import sys
import time
import traceback

from measure_history import (
    ELEMENT_COUNT,
    MIB,
    NODE_COUNT,
    POOL_NAME,
    POOL_PATH,
    Cluster,
    HistoryLoader,
    LatencyProbe,
    create_delta,
    encode_tensor,
    enter_network_namespace,
    get_time,
    log_progress,
    measure_join,
    measure_restart,
    verify_served_sets,
)
from synthetic_history import append_history

YEAR_WRITE_COUNT = 1_100_000
OTHER_POOL_PATH = "/v1/pools/other"
# After a year. A longer history has only `THREE_YEAR_RESIDENT_MIB`.
TARGETS = {
    "resident_mib": 250,
    "restart_resident_mib": 250,
    "restart_seconds": 5,
    "join_seconds": 20,
    "rollback_wait_ms": 500,
    "list_ms": 200,
    "page_contributions_mib": 1,
}
THREE_YEAR_RESIDENT_MIB = 500


def measure_start(loader):
    """The logs have grown while the nodes were stopped, as before the first start of a new release."""
    start_time = get_time()
    loader.cluster.start_fleet(NODE_COUNT, loader.arguments.timeout)
    figures = {
        "first_start_seconds": get_time() - start_time,
        "first_start_cpu_seconds": loader.cluster.get_cpu_seconds(0),
    }
    # A node writes its snapshot after 2 s without a write.
    time.sleep(10)
    for slot in range(loader.arguments.slot_count):
        loader.push_delta(slot)
    return figures


def time_rollback(loader, slots):
    """Returns the command's ms, and those of the slowest push to another pool at another node before and during it."""
    cluster, restored_ids = loader.cluster, dict(loader.live_ids)
    cluster.run_client(0, "promote", POOL_NAME, "production")
    for slot in slots:
        loader.push_delta(slot)
    verify_served_sets(loader)

    def push_to_other_pool():
        delta = create_delta(next(loader.delta_indexes))
        cluster.fetch_json(1, "POST", f"{OTHER_POOL_PATH}/contributions?slot=run", delta)

    with LatencyProbe(push_to_other_pool, interval=0.005) as idle_probe:
        time.sleep(1)
    with LatencyProbe(push_to_other_pool, interval=0.005) as probe:
        duration_ms = cluster.run_client(0, "rollback", POOL_NAME, "production", "--wait=fleet")[0]
    loader.live_ids = restored_ids
    verify_served_sets(loader)
    return duration_ms, idle_probe.max_ms, probe.max_ms


def measure_rollback(loader):
    """Rolls back the slot with the longest history, and then every slot."""
    names = ["rollback_wait_ms", "idle_max_push_ms", "rollback_max_push_ms"]
    figures = dict(zip(names, time_rollback(loader, [0])))
    duration_ms, _, max_push_ms = time_rollback(loader, range(loader.arguments.slot_count))
    return figures | {"all_slots_wait_ms": duration_ms, "all_slots_max_push_ms": max_push_ms}


def measure_listings(loader):
    cluster = loader.cluster
    duration_ms, resident_mib, _ = cluster.run_client(0, "list", POOL_NAME)
    # The requests of the fleet page.
    queries = ["scope=recent&limit=1000", "scope=current&limit=10000"]
    pages = [cluster.fetch_bytes(0, "GET", f"{POOL_PATH}/contributions?{query}") for query in queries]
    listed_ids = {entry["contribution_id"] for entry in json.loads(pages[1])["contributions"]}
    assert listed_ids >= set(loader.live_ids.values()), "scope=current omits a live contribution"
    return {
        "list_ms": duration_ms,
        "list_client_mib": resident_mib,
        "page_contributions_mib": sum(map(len, pages)) / MIB,
    }


def measure_node(loader):
    cluster = loader.cluster
    metrics = cluster.fetch_bytes(0, "GET", "/metrics").decode()
    buckets = re.findall(r'lock_hold_seconds_bucket\{.*le="(.+?)".*\} (\d+)', metrics)
    return {
        "record_count": cluster.fetch_json(0, "GET", "/v1/status")["record_count"],
        "record_log_mib": cluster.get_disk_mib(0, "records.log"),
        "disk_mib": cluster.get_disk_mib(0),
        "resident_mib": max(map(cluster.get_memory_mib, range(NODE_COUNT))),
        "peak_resident_mib": cluster.get_memory_mib(0, "VmHWM"),
        "lock_hold_bound_ms": next(1000 * float(bound) for bound, count in buckets if count == buckets[-1][1]),
    }


MEASUREMENTS = [measure_start, measure_rollback, measure_listings, measure_node, measure_restart, measure_join]


def measure_figures(arguments, figures):
    with Cluster(arguments.work_directory, ["--log-level=warn"]) as cluster:
        cluster.start_fleet(NODE_COUNT)
        for path in [POOL_PATH, OTHER_POOL_PATH]:
            cluster.fetch_json(0, "PUT", f"{path}?strategy=average", encode_tensor([1.0] * ELEMENT_COUNT))
        append_history(cluster, arguments.write_count, arguments.slot_count)
        loader = HistoryLoader(cluster, arguments)
        for measure in MEASUREMENTS:
            new_figures = measure(loader)
            log_progress(" ".join(f"{name}={value:.2f}" for name, value in new_figures.items()))
            figures |= new_figures
            verify_served_sets(loader)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--write-count", type=int, default=YEAR_WRITE_COUNT, help="slot replacements")
    parser.add_argument("--slot-count", type=int, default=400)
    parser.add_argument("--timeout", type=float, default=600, help="seconds for one start or join")
    parser.add_argument("--work-directory", help="the parent of the data directories; default: the temporary directory")
    parser.set_defaults(seed=1, zipf_exponent=1.0)
    arguments, figures, exit_status = parser.parse_args(), {}, 0
    enter_network_namespace()
    try:
        measure_figures(arguments, figures)
    except Exception:
        traceback.print_exc()
        exit_status = 2
    targets = TARGETS
    if arguments.write_count > YEAR_WRITE_COUNT:
        targets = dict.fromkeys(["resident_mib", "restart_resident_mib"], THREE_YEAR_RESIDENT_MIB)
    missed_names = [name for name, value in figures.items() if value > targets.get(name, math.inf)]
    print(f"{'write_count':26}{arguments.write_count:11} target")
    for name, value in figures.items():
        print(f"{name:26}{value:11.2f} {targets.get(name, '')}{' missed' * (name in missed_names)}")
    return exit_status or int(bool(missed_names))


if __name__ == "__main__":
    sys.exit(main())
