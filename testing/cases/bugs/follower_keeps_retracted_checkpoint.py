"""`pull --follow` refuses its own node's retraction, and keeps a retracted checkpoint in the output.

Promise: patches.md: `--follow` keeps the output at `latest`, and keeps an old output only until its node has a
removal that the output has had. A retraction removes the contribution from what is served.
Trigger: 6 nodes in 2 regions, with 2 Mbit/s between them, and no fault. A slot has delta 1 and then delta 3, and a
follower of node 1 has pulled both. Delta 3 turns out bad, so its team pushes delta 2 of 20 MB to the slot through
the other region, and retracts delta 3. Until the payload arrives, node 1 serves the slot's predecessor, delta 1.
Then delta 6 of another slot is retracted too.
Expected: within 20 s of `retract --wait fleet`, the output has neither retracted delta.
With the bug: the follower takes every version with delta 1 for one of a lagging node. The output keeps both
retracted deltas, and --exec does not run, for as long as the transfer takes.
Control: the follower starts after delta 3 has replaced delta 1.
"""

from client_support import *
from slot_support import SlotCluster


def run_test(is_control):
    with SlotCluster(6, bulk_size=5_000_000) as cluster:
        entry_region, other_region = [0, 2, 4], [1, 3, 5]
        start_cluster(cluster)
        output, processes = cluster.directory / "served.safetensors", []

        def read_output():
            return sorted(read_markers(output.read_bytes())) if output.exists() else None

        def start_follower(expected):
            processes.append(start_command(cluster, [1], "pull", "sum", "--follow", "--output", output))
            assert wait_until(lambda: read_output() == expected), f"expected {expected}, got {read_output()}"

        try:
            other_id = cluster.push_file(0, 6, "--wait", "fleet")["contribution_id"]
            cluster.push_file(0, 1, "--slot", "math", "--wait", "fleet")
            if not is_control:
                start_follower([1, 6])
            bad_id = cluster.push_file(0, 3, "--slot", "math", "--wait", "fleet")["contribution_id"]
            if is_control:
                start_follower([3, 6])
            assert wait_until(lambda: read_output() == [3, 6]), "the output did not get delta 3"
            cluster.limit_links([(entry_region, other_region), (other_region, entry_region)], 2)
            processes.append(start_command(cluster, [0], "push", "sum", cluster.write_delta(2), "--slot", "math"))

            def is_replaced():
                response = cluster.send_request(1, "GET", f"/v1/pools/sum/contributions/{bad_id}")
                return response.status == 200 and response.body["state"] == "replaced"

            assert wait_until(is_replaced, 200), "node 1 did not get the record of delta 2"
            for contribution_id in bad_id, other_id:
                run_successfully(cluster, [1], "retract", "sum", contribution_id, "--wait", "fleet")
            is_removed = wait_until(lambda: not {3, 6} & set(read_output()), 20)
            served = cluster.get_markers(1)
            print(f"node 1 serves {served}, and the output has {read_output()}")
            assert served == [1], f"expected node 1 to serve the predecessor, got {served}"
            return ["the output has retracted deltas 20 s after every node has dropped them"] * (not is_removed)
        finally:
            for process in processes:
                process.kill()
                print(*process.communicate()[1].splitlines()[-1:])


run_script(run_test)
