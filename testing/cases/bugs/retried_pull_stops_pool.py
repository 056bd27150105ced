"""A payload that is lost everywhere does not stop a pool, and all nodes reach one digest within 60 s.

Trigger: 4 nodes with a short scrub interval and retention period, and no version cache. Delta 2 has replaced delta
5 in a slot, and delta 5 is evicted. A job keeps pulling the earlier version with delta 5 from node 0, 2 s after
each `version_gone`. Every copy of delta 2 is then damaged, and another team pushes delta 4.
Expected: after about 25 s every node publishes [3, 4].
With the bug: only node 0 does. The other nodes stay ready, keep [2, 3] and publish no push for as long as the job
retries. The searches of node 0 for delta 5 postpone their own, and it reports no result to them.
Control: no job pulls the earlier version.
"""

from slot_support import *


def find_faults(is_control):
    flags = ["--scrub-interval=2", "--replaced-retention=1", "--version-cache-mib=0"]
    with SlotCluster(4, node_flags=flags) as cluster:
        start_cluster(cluster)

        def push_checkpoint(index):
            head = cluster.send_request(0, "GET", "/v1/pools/sum/head?slot=math").body["head"]
            path = f"/v1/pools/sum/contributions?slot=math&head={head}"
            result = cluster.send_write(0, "POST", path, encode_tensors(create_delta(index)))
            cluster.wait_for_markers(cluster.nodes, [index])
            return result["payload_hash"]

        replaced_hash = push_checkpoint(5)
        earlier_digest = cluster.get_digest(0)
        payload_hash = push_checkpoint(2)
        cluster.push_delta(0, 3)
        cluster.wait_for_markers(cluster.nodes, [2, 3])
        is_evicted = lambda: not any(cluster.list_payload_files(node, replaced_hash) for node in cluster.nodes)
        assert wait_until(is_evicted, 120), "the replaced payload was not evicted"
        is_gone = lambda: cluster.get_version_markers(0, earlier_digest) == "version_gone"
        # Each pull keeps a cached version for another 60 s, and the cache is checked every 10 s.
        assert wait_until(is_gone, 200, 80), "the earlier version is still cached"
        stop_event, pull_results = threading.Event(), []

        def retry_pull():
            while not stop_event.is_set():
                pull_results.append(cluster.get_version_markers(0, earlier_digest))
                stop_event.wait(2)

        if not is_control:
            threading.Thread(target=retry_pull, daemon=True).start()
        paths = [wait_until(lambda: cluster.list_payload_files(node, payload_hash))[0] for node in cluster.nodes]
        for path in paths:
            flip_bit(path, 100_000)
        time.sleep(5)
        cluster.push_delta(1, 4)
        list_markers = lambda: [cluster.get_markers(node) for node in cluster.nodes]
        has_converged = lambda: list_markers() == [[3, 4]] * 4
        start_time = get_time()
        wait_until(has_converged, 80, 0.5)
        markers = list_markers()
        print(f"after {get_time() - start_time:.0f} s: {markers}; pulls: {pull_results}")
        print(f"ready: {[cluster.is_ready(node) for node in cluster.nodes]}")
        stop_event.set()
        start_time = get_time()
        wait_until(has_converged, 40, 0.5)
        print(f"{get_time() - start_time:.0f} s after the last retry: {list_markers()}")
        return [f"node {node} serves {it}; expected [3, 4]" for node, it in enumerate(markers) if it != [3, 4]]


run_case(__doc__, find_faults)
