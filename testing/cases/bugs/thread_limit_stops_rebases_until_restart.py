"""A worker that cannot create a thread panics without a result, so no urgent rebase runs again until a restart.

Promise: docs/internals/promises.md, 35 ("A retracted payload is deleted from every node's disk within minutes, also if it
is a link of a chain").
Trigger: for 10 s, RLIMIT_NPROC of node 1 allows one more thread than it has, as `pids.max` or `TasksMax` can. A link of a
chain is retracted meanwhile. The limit is then lifted, and a link of a later chain is retracted too.
Expected: node 1 deletes both links once it can create threads.
With the bug: it keeps both, although its disk and its limits are healthy.
Control: no limit.
"""

from leads_support import *

NODE, ELEMENT_COUNT, LIMIT_DURATION, DELETION_WAIT = 1, 1 << 21, 10, 100


def find_violations(is_control):
    with FaultCluster(3) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.restart_as_user(NODE)
        first_link, _ = cluster.push_chain(ELEMENT_COUNT, 2)
        time.sleep(3)
        if not is_control:
            cluster.limit_threads(NODE, 1)
        cluster.run_checked([0], "retract", "lab", first_link["contribution_id"])
        time.sleep(LIMIT_DURATION)
        cluster.limit_threads(NODE, 2048)
        print("panics:", [line[-200:] for line in cluster.read_log(NODE).splitlines() if "panicked at" in line])
        second_link, _ = cluster.push_chain(ELEMENT_COUNT, 2, "later-run", 1)
        cluster.run_checked([0], "retract", "lab", second_link["contribution_id"], "--wait", "fleet")
        count_links = lambda node: sum(
            len(cluster.list_unchained_files(node, link["payload_hash"])) for link in (first_link, second_link)
        )
        assert wait_until(lambda: count_links(0) == 0, 60), "node 0 keeps a retracted link"
        if wait_until(lambda: count_links(NODE) == 0, DELETION_WAIT, 1):
            return []
        return [
            f"node {NODE} keeps {count_links(NODE)} of 2 retracted links {DELETION_WAIT} s after node 0 has deleted them"
        ]


run_case(find_violations)
