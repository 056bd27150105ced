"""Behind a round-robin load balancer, a follower's output regains a retracted contribution.

Promise: following.md: "A contribution that a write has removed from the output returns only by a later activation, push
or rollback." patches.md expects pulls behind a load balancer; deploy.md advises affinity only because "nodes may serve
different versions for a moment".
Trigger: nginx balances one URL over 4 nodes with its default method. Node 3 is cut off from its peers, and still
answers clients. 24 followers, each with its own output, have delta 0. It is retracted, and 12 deltas are pushed.
Expected: delta 0 returns to no output that has lost it.
With the bug: the manifest comes from a node that has the retraction, and the request for the removals goes to
node 3, which lists none. The .follow file gets no entry, so the next manifest of node 3 is accepted.
Control: the followers have the 4 URLs, and are restarted at node 3 after the retraction.
"""

from serving_support import *

FOLLOWER_COUNT, PUSH_COUNT = 24, 12


def run_test(is_control):
    with Cluster(4) as cluster, contextlib.ExitStack() as stack:
        stack.callback(start_nginx(cluster).kill)
        start_cluster(cluster)
        contribution_id = cluster.push_delta(0, 0)["contribution_id"]
        cluster.wait_for_markers(cluster.nodes, [0])
        outputs = [cluster.directory / f"served-{index}.safetensors" for index in range(FOLLOWER_COUNT)]
        lost_outputs, regained_outputs = set(), set()

        def start_followers(nodes):
            followers = [start_command(cluster, nodes, "pull", "sum", "--output", path, "--follow") for path in outputs]
            for follower in followers:
                stack.callback(follower.kill)
            return followers

        def record_outputs():
            for path in outputs:
                if 0 not in read_markers(path.read_bytes()):
                    lost_outputs.add(path)
                elif path in lost_outputs:
                    regained_outputs.add(path)

        followers = start_followers(cluster.nodes if is_control else [PROXY_URL])
        assert wait_until(lambda: all(path.exists() for path in outputs)), "the first pulls did not finish"
        time.sleep(1)
        cluster.isolate_nodes([3])
        cluster.retract_contribution(0, contribution_id)
        wait_until(record_outputs, 3, 0.01)
        assert lost_outputs, "no output has lost delta 0"
        if is_control:
            for follower in followers:
                follower.kill()
            start_followers([3, 0, 1, 2])
        for index in range(1, PUSH_COUNT + 1):
            cluster.push_delta(0, index)
            wait_until(record_outputs, 1, 0.01)
        print(f"{len(lost_outputs)} outputs have lost delta 0, and {len(regained_outputs)} have regained it")
        return [f"{len(regained_outputs)} outputs have regained the retracted delta 0"] * bool(regained_outputs)


run_script(run_test)
