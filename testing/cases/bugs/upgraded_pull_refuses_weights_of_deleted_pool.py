"""`pull` refuses unedited weights that `pull` wrote, and a follower exits, if the pool has no manifest for them.

Promise: cli.md: in a directory, `pull` replaces the unedited files that it wrote.
Trigger: an earlier release (MERGEMESH_PREVIOUS_BIN), which keeps no inventory, wrote the weights of a pool that was
then deleted.
Expected: a pull of the directory replaces them, as in 1060378. With the bug: "has files that `pull` did not write".
Control: the weights are of an earlier version of the same pool.
"""

from client_support import *


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        cluster.push_delta(0, 1)
        cluster.create_pool(0, "ties")
        cluster.wait_for_markers(cluster.nodes, [1])
        previous_binary, cases = os.environ["MERGEMESH_PREVIOUS_BIN"], {}
        for name, binary, suffix, selection in [
            ("earlier-release-of-deleted-pool", previous_binary, "", ["ties"]),
        ]:
            cases[name] = cluster.directory / name
            command = [binary, "pull", *(["sum"] if is_control else selection), "--output", cases[name] / suffix]
            subprocess.run(command, env=create_environment(cluster, [0]), check=True, stdout=subprocess.DEVNULL)
        run_successfully(cluster, [0], "pool", "delete", "ties")
        cluster.push_delta(0, 2)
        results = {name: run_command(cluster, [0], "pull", "sum", "--output", path) for name, path in cases.items()}
        return [f"{name}: {describe_result(result)}" for name, result in results.items() if result.status != 0]


run_script(run_test)
