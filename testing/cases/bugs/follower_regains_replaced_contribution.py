"""After a failover, a follower's output goes back from a slot's checkpoint to the one that it has replaced.

Promise: patches.md: a contribution that a write has removed from the output returns only by a later write.
Trigger: 6 nodes in 2 regions, with 10 Mbit/s between them. A push of 20 MB replaces delta 1 by delta 2 through
region 0, and the follower's output gets it from node 0. Node 0 is killed, and the follower continues at node 1 of
region 1, which has the record of the push, but is still fetching its payload. There is no partition.
Expected: the output keeps delta 2.
With the bug: the output has delta 1 again, and --exec loads it, until node 1 has the payload.
Control: node 0 is not killed.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6, bulk_size=5_000_000) as cluster:
        entry_region, other_region = [0, 2, 4], [1, 3, 5]
        start_cluster(cluster)
        cluster.push_file(0, 1, "--slot", "math", "--wait", "fleet")
        cluster.limit_links([(entry_region, other_region), (other_region, entry_region)], 10)
        output, history = cluster.directory / "served.safetensors", []
        urls = ",".join(f"http://127.0.2.{node + 1}:{HTTP_PORT}" for node in [0, 1])
        command = [BINARY, "--url", urls, "--token", cluster.token, "pull", "sum", "--follow", "--output", output]
        follower = subprocess.Popen(command, stdout=subprocess.DEVNULL)

        def has_markers(expected):
            markers = sorted(read_markers(output.read_bytes())) if output.exists() else None
            history.extend([markers] * (history[-1:] != [markers]))
            return markers == expected

        push = threading.Thread(
            target=cluster.run_command, args=([2], "push", "sum", cluster.write_delta(2), "--slot", "math")
        )
        try:
            assert wait_until(lambda: has_markers([1])), "the first pull did not finish"
            push.start()
            assert wait_until(lambda: has_markers([2]), 60), "the output did not get delta 2"
            assert cluster.get_markers(1) == [1], "node 1 already has the payload"
            if not is_control:
                cluster.kill_nodes([0])
            has_returned = wait_until(lambda: has_markers([1]), 15)
            push.join()
            print(f"deltas in the output: {history}")
            return ["the output has the replaced delta 1 again"] * bool(has_returned)
        finally:
            follower.kill()
            follower.wait()


run_case(__doc__, find_faults)
