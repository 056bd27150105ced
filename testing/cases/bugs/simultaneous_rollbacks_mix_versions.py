"""Rule B2 and slots.md: on a connected fleet at most one of two conditional writes succeeds, and a rollback "is one write".

Trigger: on a healthy fleet, two admins roll a pool with several slots back to different pins at the same time, through different nodes.
Expected: one gets `conflict`, and the fleet serves the other's pin.
With the bug: both exit with 0 and `concurrent_count: 0`. A hash decides each slot, so the fleet serves a mixture that is neither pin.
Control: both commands use one node.
"""

from concurrent.futures import ThreadPoolExecutor

from write_semantics import *

MAX_TRIAL_COUNT = 100
NAMES_BY_PIN = {"first": "ABC", "second": "DEF", "third": "GHI"}


def check_rollbacks(cluster, is_control):
    for pin, names in NAMES_BY_PIN.items():
        for index, name in enumerate(names):
            cluster.push_checked("red", name, "--slot", f"run-{index}", "--wait", "fleet")
        cluster.run_checked("admin", "pin", POOL, pin)
    with ThreadPoolExecutor(2) as executor:
        for trial in range(MAX_TRIAL_COUNT):
            cluster.run_checked("admin", "rollback", POOL, "third", "--wait", "fleet")
            futures = [
                executor.submit(cluster.run_command, "admin", "rollback", POOL, pin, node=0 if is_control else node)
                for node, pin in enumerate(["first", "second"])
            ]
            results = [future.result() for future in futures]
            time.sleep(0.3)
            if not wait_until(lambda: cluster.get_served_names() in ("ABC", "DEF"), 10):
                outcomes = [(status, result.get("concurrent_count")) for status, result in results]
                served_names = {cluster.get_served_names(node) for node in cluster.nodes}
                print(f"pair {trial + 1} gave (status, concurrent_count) {outcomes}; the fleet serves {served_names}")
                return True
    return False


run_case(check_rollbacks, __doc__, node_count=6)
