"""A follower stops repeating a failed --exec once it has seen a lagging node's version, so the server keeps a
retracted contribution.

Promise: patches.md: a command that fails runs again until it succeeds or there is a newer version.
Trigger: a follower has the URLs of nodes 0 and 1. Node 1 is cut off, and a retraction updates the output through
node 0. The --exec command fails for a while. Meanwhile node 0 restarts, so the follower reads node 1's older
version, and rightly refuses it. The partition heals, and the command would succeed again.
Expected: within 70 s the command runs again, and the consumer loads the model without the retracted delta.
With the bug: the command never runs again, and the consumer keeps the retracted delta until some later write.
Control: node 0 does not restart.
"""

from client_support import *


def run_test(is_control):
    with Cluster(5) as cluster:
        start_cluster(cluster)
        contribution_id = cluster.push_delta(0, 1)["contribution_id"]
        cluster.wait_for_markers(cluster.nodes, [1])
        loaded, failure, attempts = (cluster.directory / name for name in ["loaded", "failure", "attempts"])
        read_loaded = lambda: sorted(read_markers(loaded.read_bytes())) if loaded.exists() else None
        command = f'echo >>{attempts}; test ! -e {failure} && cp "$MERGEMESH_MODEL_PATH" {loaded}.new && mv {loaded}.new {loaded}'
        output = cluster.directory / "served.safetensors"
        follower = start_command(cluster, [0, 1], "pull", "sum", "--follow", "--output", output, "--exec", command)
        try:
            assert wait_until(lambda: read_loaded() == [1]), "the first pull was not loaded"
            cluster.isolate_nodes([1])
            failure.touch()
            cluster.retract_contribution(0, contribution_id)
            assert wait_until(lambda: attempts.stat().st_size >= 3), "the command was not repeated"
            if not is_control:
                cluster.kill_nodes([0])
            time.sleep(6)
            cluster.start_nodes([0])
            cluster.block_pairs([])
            cluster.wait_for_markers(cluster.nodes, [], 60)
            failure.unlink()
            attempt_count = attempts.stat().st_size
            is_loaded = wait_until(lambda: read_loaded() == [], 70)
            print(f"output: {sorted(read_markers(output.read_bytes()))}; follower's exit status: {follower.poll()}")
            print(f"further runs of the command: {attempts.stat().st_size - attempt_count}")
            return [] if is_loaded else [f"70 s after the heal the consumer has deltas {read_loaded()}; expected []"]
        finally:
            follower.kill()
            print(follower.communicate()[1][-600:])


run_script(run_test)
