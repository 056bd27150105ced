"""After `retract --wait fleet`, every node that is not marked down reflects the retraction.

Trigger: the entry node's fsyncs take 4 s, so three other nodes acknowledge the retraction of a replaced
contribution. Node 5 has the same delay, and the client sends it nothing before its read.
Expected: once the command exits with 0, no node serves an unpinned version with that contribution.
With the bug: the command reports 6 serving nodes at once. Both slow nodes then serve the retracted delta by digest.
Control: the entry node has no delay, so the wait requires the retraction and lasts until node 5 has stored it.
"""

from history_support import *


def run_scenario(cluster, is_control):
    old_id = push_file(cluster, 0, 0, "--slot", "math", "--wait", "fleet")
    digest = cluster.send_request(0, "GET", f"{POOL_PATH}/version").body["set_digest"]
    push_file(cluster, 0, 3, "--slot", "math", "--wait", "fleet")
    time.sleep(3)
    with delay_fsync(cluster, 0, 0 if is_control else 4), delay_fsync(cluster, 5, 4):
        start = get_time()
        wait = run_command(cluster, [0], "retract", "sum", old_id, "--wait", "fleet")["wait"]
        duration = get_time() - start
        responses = {node: cluster.send_request(node, "GET", f"{POOL_PATH}/model?version={digest}") for node in (5, 0)}
    results = {node: response.code or sorted(read_markers(response.body)) for node, response in responses.items()}
    print(f"after {duration:.1f} s: {wait}; the version with the retracted delta 0 gives {results}")
    return sum(result == [0] for result in results.values())


run_case(run_scenario, 6)
