"""After a failover, `watch` announces a contribution again whose retraction it has printed.

Promise: a reader never goes back past a removal that it has seen. A retracted contribution never reappears.
Trigger: node 3 is isolated. A retraction is acknowledged, and `watch` prints it. Its node 0 is then killed, and it
continues at node 3.
Expected: no further event has the contribution, as with `pull --follow` and with `watch` of a channel.
With the bug: an event with the earlier version, whose `added` has the retracted contribution.
Control: node 3 is not isolated.
"""

from client_support import *


def run_test(is_control):
    with Cluster(4) as cluster:
        start_cluster(cluster)
        contribution_id = cluster.push_delta(0, 1)["contribution_id"]
        cluster.wait_for_markers(cluster.nodes, [1])
        watcher, events = start_command(cluster, [0, 3], "watch", "sum"), []
        threading.Thread(target=lambda: events.extend(map(json.loads, watcher.stdout)), daemon=True).start()
        try:
            assert wait_until(lambda: events), "watch printed no event"
            if not is_control:
                cluster.isolate_nodes([3])
            cluster.retract_contribution(0, contribution_id)
            assert wait_until(lambda: events[-1]["removed"] == [contribution_id]), "watch did not print the retraction"
            cluster.wait_for_markers([3], [] if is_control else [1])
            cluster.kill_nodes([0])
            has_returned = wait_until(lambda: contribution_id in events[-1].get("added", []), 15)
            print(*events, sep="\n")
            return ["watch added the retracted contribution again"] * bool(has_returned)
        finally:
            watcher.kill()
            watcher.wait()


run_script(run_test)
