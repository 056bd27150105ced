"""After a failover, `pull --follow` writes a retracted contribution back into its output.

Promise: a retracted contribution never reappears in a later version.
Trigger: 6 nodes in 2 regions, and a follower with one URL in each. During a partition, region 0 removes delta 1,
the output drops it, and the follower's node is killed. Two cases, each on a new cluster: `replaced`: delta 1 is
replaced in its slot and then retracted. `two_retractions`: delta 1 is retracted in region 0, and then delta 3 in
both regions. Control: delta 1 is only retracted.
Expected: the output never has delta 1 again.
With the bug: within seconds of the failover the output has delta 1, and --exec runs for it.
"""

from slot_support import *


def run_follower(case):
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        second_id = cluster.push_file(0, 3)["contribution_id"]
        bad_id = cluster.push_file(0, 1, "--slot", "math", "--wait", "fleet")["contribution_id"]
        output_path = cluster.directory / "served.safetensors"
        read_output = lambda: sorted(read_markers(output_path.read_bytes())) if output_path.exists() else None
        urls = f"http://127.0.2.1:{HTTP_PORT},http://127.0.2.2:{HTTP_PORT}"
        command = [BINARY, "--url", urls, "--token", cluster.token, "pull", "sum", "--follow", "--output", output_path]
        follower = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

        def wait_for_output(expected):
            assert wait_until(lambda: read_output() == expected, 20), (
                f"expected the output {expected}, got {read_output()}"
            )

        try:
            wait_for_output([1, 3])
            cluster.isolate_nodes([0, 2, 4])
            if case == "replaced":
                cluster.push_file(0, 4, "--slot", "math")
                wait_for_output([3, 4])
            cluster.run_checked([0], "retract", "sum", bad_id, "--wait")
            wait_for_output([3, 4] if case == "replaced" else [3])
            if case == "two_retractions":
                for node in (0, 1):
                    cluster.run_checked([node], "retract", "sum", second_id, "--wait")
                wait_for_output([])
            output_before = read_output()
            cluster.kill_nodes([0])
            has_reappeared = wait_until(lambda: 1 in read_output(), 20)
            print(f"{case}: the output is {output_before} before the failover, and {read_output()} after it")
            return [f"{case}: retracted delta 1 is in the output again"] if has_reappeared else []
        finally:
            follower.kill()
            follower.wait()


def find_faults(is_control):
    return [
        fault
        for case in (["one_retraction"] if is_control else ["replaced", "two_retractions"])
        for fault in run_follower(case)
    ]


run_case(__doc__, find_faults)
