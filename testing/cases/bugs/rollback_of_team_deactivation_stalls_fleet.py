"""`rollback --wait fleet` never completes if it undoes `deactivate --team`, and blocks every node meanwhile.

Promise: `--wait fleet` returns once every member serves the write, and names only lagging nodes (49). A rollback delays
no other write (53), and no record stalls a node (38). One write removes 5,000 contributions of a team, and a rollback
takes about 20,000 slots.
Trigger: a team has CONTRIBUTION_COUNT slots on 3 healthy nodes. An admin runs `deactivate --team`, and undoes
that with `rollback --wait fleet`. Another team pushes to another pool meanwhile.
Expected: the command succeeds, since all nodes serve the rollback within seconds, and the pushes take milliseconds.
With the bug: the command fails at its --wait-timeout, and names nodes as lagging that serve the version. Until then
every node holds its state lock for seconds at a time, so the pushes to the other pool take seconds or fail.
`OrSet::is_cancelled` decodes the rollback's whole 64 KiB record for each contribution that has a restriction, and a
node that needs over 1 s for its answer counts as silent.
Control: a first rollback removes the same contributions, so that they have no restriction.
"""

from large_pool_support import *

CONTRIBUTION_COUNT, WAIT_TIMEOUT = int(os.environ.get("CONTRIBUTION_COUNT", 5000)), 45
MAX_PUSH_TIME = 5


def run_scenario(is_control):
    with LargeFleet(3, 1) as cluster:
        nodes = cluster.nodes
        cluster.start_nodes(nodes)
        cluster.wait_until_ready(nodes)
        for pool in ("chat", "other"):
            cluster.send_write(0, "PUT", f"/v1/pools/{pool}?strategy=task_arithmetic", encode_zero_base())
        wait_for_count(cluster, nodes, "chat", 0)
        empty_digest, _ = cluster.get_version(0, "chat")
        token = cluster.create_token("vision", "write")
        push_markers(cluster, nodes, "chat", range(CONTRIBUTION_COUNT), token, has_slots=True)
        wait_for_count(cluster, nodes, "chat", CONTRIBUTION_COUNT)
        full_digest, _ = cluster.get_version(0, "chat")
        removal = ("rollback", "chat", empty_digest) if is_control else ("deactivate", "chat", "--team", "vision")
        result = cluster.run_client([0], *removal)
        assert result.returncode == 0, result.stderr
        wait_for_count(cluster, nodes, "chat", 0)

        other_token, pushes, served_times = cluster.create_token("speech", "write"), [], []
        is_finished, start_time = threading.Event(), get_time()

        def push_to_other_pool():
            while not is_finished.wait(0.2):
                body, push_time = encode_marker_delta(len(pushes)), get_time()
                response = cluster.send_request(1, "POST", "/v1/pools/other/contributions", body, other_token, 60)
                pushes.append((get_time() - push_time, response.code))

        def record_served_time():
            wait_for_count(cluster, nodes, "chat", CONTRIBUTION_COUNT, 120)
            served_times.append(get_time() - start_time)

        threads = [threading.Thread(target=target) for target in (push_to_other_pool, record_served_time)]
        for thread in threads:
            thread.start()
        flags = ("--wait", "fleet", "--wait-timeout", f"{WAIT_TIMEOUT}s")
        result = cluster.run_client([0], "rollback", "chat", full_digest, *flags)
        duration = get_time() - start_time
        is_finished.set()
        for thread in threads:
            thread.join()
        assert served_times, "the nodes do not serve the rollback"
        print(f"all nodes served the rollback after {served_times[0]:.1f} s")
        print(f"the command exited with {result.returncode} after {duration:.1f} s: {result.stderr.strip()[-400:]}")
        max_push_time = max((seconds for seconds, _ in pushes), default=0)
        error_counts = collections.Counter(code for _, code in pushes if code)
        print(f"{len(pushes)} pushes to the other pool: at most {max_push_time:.2f} s, errors {dict(error_counts)}")
        return (result.returncode != 0) + (max_push_time > MAX_PUSH_TIME or bool(error_counts))


if __name__ == "__main__":
    run_case(__doc__, run_scenario)
