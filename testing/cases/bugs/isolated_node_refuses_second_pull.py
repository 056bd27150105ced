"""A node that is cut off still refuses a pool without config files, if the directory has an earlier pull.

Promise 24: a node "serves its last complete version". A pull from a node that is cut off fails only if "it would
delete files of an earlier pull" (journal/bugs/isolated-node-refuses-model-directory.md).
Trigger: a pool without config files is pulled into a directory, and a delta is retracted. Node 0 of 3 publishes
that, and is then cut off. The same pull is repeated there.
Expected: the directory gets the model without the delta, as from the release 1060378. No file would be deleted.
With the bug: `catching_up` until the heal, and the directory keeps the retracted delta.
Control: the second pull goes to a new directory.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(3) as cluster:
        start_cluster(cluster)
        contribution_id = cluster.push_file(0, 1, "--wait", "fleet")["contribution_id"]
        cluster.run_checked([0], "pull", "sum", "--output", cluster.directory / "model")
        cluster.run_checked([0], "retract", "sum", contribution_id, "--wait", "fleet")
        cluster.isolate_nodes([0])
        time.sleep(3)
        assert cluster.is_ready(0) and cluster.get_markers(0) == [], "node 0 does not serve /model"
        output_directory = cluster.directory / ("new-model" if is_control else "model")
        code, result = cluster.run_command([0], "--retry-timeout", "10s", "pull", "sum", "--output", output_directory)
        start_time = get_time()
        status_code = cluster.run_command([0], "status", "--fleet")[0]
        print(f"status --fleet gives {status_code or 'success'} after {get_time() - start_time:.1f} s")
        return [f"the second pull gives {result}"] if code else []


run_case(__doc__, find_faults)
