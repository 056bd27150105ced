"""`watch --channel` reports a move that was undone, after two failovers.

Trigger: the channel moves from A to B and back to A. The watcher's first node misses both moves, its second has
both, and its third only the first.
Expected: the last printed version is A, as when the second move goes to a new version C (--control prints C).
With the bug: after the node with move 3, it prints B from move 2.
"""

from recovery_support import *


def check_watch(is_control):
    with RecoveryCluster(5, region_count=1) as cluster:
        start_cluster(cluster)
        digests = []
        for index in range(3):
            cluster.push_marker(1, 3 * index, "--wait", "fleet")
            digests.append(cluster.get_digest(1))

        def promote(digest, nodes):
            cluster.run_checked([1], "promote", "sum", "production", "--version", digest)
            get_digest = lambda node: cluster.send_request(
                node, "HEAD", "/v1/pools/sum/model?version=production"
            ).headers.get("X-Set-Digest")
            assert wait_until(lambda: all(get_digest(node) == digest for node in nodes))

        promote(digests[0], cluster.nodes)
        watcher = cluster.start_client([0, 1, 2], "watch", "sum", "--channel", "production")
        events = [json.loads(watcher.stdout.readline())]
        cluster.isolate_nodes([0])
        promote(digests[1], [1, 2, 3, 4])
        cluster.block_pairs([(a, b) for a in cluster.nodes for b in cluster.nodes if a != b and {a, b} & {0, 2}])
        final_digest = digests[2 if is_control else 0]
        promote(final_digest, [1, 3, 4])
        for node in (0, 1):
            cluster.kill_nodes([node])
            time.sleep(3)
        watcher.terminate()
        events += map(json.loads, watcher.stdout)
        print("printed:", [("ABC"[digests.index(event["set_digest"])], event["sequence"]) for event in events])
        return events[-1]["set_digest"] != final_digest


run_check(check_watch)
