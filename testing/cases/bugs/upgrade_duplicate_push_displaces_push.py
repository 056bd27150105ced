"""During an upgrade, a duplicate push through an upgraded node displaces a simultaneous push through a previous one.

Promise: W8 and rule B2: on a connected fleet, a duplicate changes nothing, and an acknowledged push takes its slot.
Trigger: 6 nodes run in 2 regions with a round trip of 200 ms, and one region runs MERGEMESH_PREVIOUS_BIN. A late rank
repeats `push --slot` of the current checkpoint in the upgraded region, while another pushes the next one in the other.
Expected: if the next checkpoint's push exits with 0, the fleet serves it.
With the bug: both exit with 0, the first with `duplicate`, and the fleet keeps the earlier checkpoint.
Control: the repetition goes through a node of the previous release too.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import operations
from operations import *

sys.path.append(str(Path(operations.__file__).resolve().parents[2] / "history"))
from history_fleet import ROUND_TRIPS_MS, Fleet

ROUND_TRIPS_MS[0][1] = ROUND_TRIPS_MS[1][0] = 200
MAX_TRIAL_COUNT, MAX_START_DELAY = 30, 0.4


class RegionalCluster(OperatedCluster, Fleet):
    pass


def push_file(cluster, node, index, *flags):
    time.sleep(random.uniform(0, MAX_START_DELAY))
    return cluster.run_command([node], "push", "sum", cluster.directory / f"delta-{index}.safetensors", *flags)


def check_pushes(is_control):
    assert PREVIOUS_BINARY, "MERGEMESH_PREVIOUS_BIN is not set"
    violations = []
    with RegionalCluster(6, has_delay=True) as cluster, ThreadPoolExecutor() as executor:
        cluster.previous_release_nodes = {1, 3, 5}
        start_cluster(cluster)
        for node in cluster.nodes:
            is_previous = str(cluster.processes[node].args[0]) == PREVIOUS_BINARY
            assert is_previous == bool(node % 2), f"node {node} runs {cluster.processes[node].args[0]}"
        for trial in range(MAX_TRIAL_COUNT):
            current, successor, flags = 6 * trial, 6 * trial + 3, ["--slot", f"run-{trial}"]
            for index in (current, successor):
                (cluster.directory / f"delta-{index}.safetensors").write_bytes(encode_tensors(create_delta(index)))
            code, result = push_file(cluster, 3, current, *flags, "--wait", "fleet")
            assert not code, result
            repetition = executor.submit(push_file, cluster, 5 if is_control else 0, current, *flags)
            code, _ = push_file(cluster, 3, successor, *flags)
            is_duplicate = repetition.result()[1].get("duplicate")
            print(f"trial {trial}: error code {code}, duplicate {is_duplicate}")
            if not is_duplicate or code:
                continue
            time.sleep(1)
            if not wait_until(lambda index=successor: index in cluster.get_markers(3), 10):
                violations.append(f"trial {trial}: the acknowledged checkpoint is not served after 10 s")
            if len(violations) >= 2:
                break
    return violations


run_case(check_pushes)
