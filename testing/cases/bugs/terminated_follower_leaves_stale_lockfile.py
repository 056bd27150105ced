"""A follower that gets SIGTERM exits with 0 while its lockfile names another version than its output.

Trigger: SIGTERM arrives just after the output has changed. A proxy adds 50 ms to each request.
Expected: the lockfile has the output's model hash, as when SIGTERM arrives 2 s later (--control).
With the bug: it has the previous version's.
"""

from recovery_support import *


def check_follower(is_control):
    with RecoveryCluster(3) as cluster:
        start_cluster(cluster)
        start_proxy(0, lambda method, path, forward: time.sleep(0.05) or forward())
        output, lockfile, mismatch_count = cluster.directory / "model.safetensors", cluster.directory / "sum.lock", 0
        for index in range(5):
            follower = cluster.start_client(
                [PROXY_NODE], "pull", "sum", "--follow", "--output", output, "--lockfile", lockfile
            )
            assert follower.stdout.readline()
            cluster.push_delta(0, 3 * index)
            assert wait_until(lambda: 3 * index in read_markers(output.read_bytes()), 20, 0.005)
            time.sleep(2 * is_control)
            follower.terminate()
            status, is_equal = (
                follower.wait(),
                json.loads(lockfile.read_text())["model_hash"] == blake3(output.read_bytes()).hexdigest(),
            )
            print(f"exit status {status}, lockfile matches output: {is_equal}")
            mismatch_count += status == 0 and not is_equal
        return mismatch_count > 0


run_check(check_follower)
