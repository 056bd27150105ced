"""`watch` exits when its node restarts, without using the retry timeout.

Promise: python.md: `watch` and `follow` run until they are closed. (`Client.watch` yields the lines of this
command.)
Trigger: a watcher has one URL, as by default. Its node gets SIGTERM and starts again after 1 s, as in a rolling
restart.
Expected: the watcher prints the version of a later push, as a follower does.
With the bug: it exits with status 1 and `unreachable` 0.2 s after the node has stopped, so the Python generator
raises.
Control: another node restarts.
"""

from client_support import *


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        watcher, node = start_command(cluster, [0], "watch", "sum"), int(is_control)
        try:
            assert "set_digest" in watcher.stdout.readline(), "the watcher printed no version"
            cluster.signal_nodes([node], signal.SIGTERM)
            cluster.processes.pop(node).wait()
            time.sleep(1)
            cluster.start_nodes([node])
            cluster.wait_until_ready(cluster.nodes)
            cluster.push_delta(2, 1)
            event = json.loads(watcher.stdout.readline())
            print(event)
            return ["the watcher has exited"] * ("error" in event)
        finally:
            watcher.kill()
            watcher.communicate()


run_script(run_test)
