"""No delayed request that names its head undoes a later channel move or policy.

Trigger: node 3's fsyncs fail with EIO. In each of 10 pools, a promotion and a policy change that name the current
heads are delayed. The admin gives up on them, promotes another version and blocks a team, through node 0. Node 3
receives those records and cannot store them. The delayed requests then arrive there. A hash orders two writes of
one head, so each pool has a chance of one half.
Expected: `conflict` or a transient error.
With the bug: both are acknowledged by 3 nodes that have the later writes. In about half of the pools the channel
moves, or the block is lifted.
Control: the fsyncs succeed.
"""

from history_support import *

POOL_COUNT, INITIAL_HEAD = 10, "0" * 64


@contextlib.contextmanager
def fail_fsync(cluster, node):
    pid = cluster.processes[node].pid
    tracer = subprocess.Popen(
        ["strace", "-qqf", "-o/dev/null", "-etrace=fsync,fdatasync", "-einject=fsync,fdatasync:error=EIO", f"-p{pid}"]
    )
    try:
        assert wait_until(lambda: "TracerPid:\t0\n" not in Path(f"/proc/{pid}/status").read_text(), 10), (
            "strace did not attach"
        )
        time.sleep(0.5)
        yield
    finally:
        tracer.terminate()
        tracer.wait()


def run_scenario(cluster, is_control):
    digests, paths = [], [f"/v1/pools/pool-{index}" for index in range(POOL_COUNT)]
    for index in (0, 3, 6):
        push_file(cluster, 0, index, "--wait", "fleet")
        digests.append(cluster.send_request(0, "GET", f"{POOL_PATH}/version").body["set_digest"])
    heads = {}
    for index, path in enumerate(paths):
        run_command(cluster, [0], "pool", "fork", "sum", f"pool-{index}", "--wait", "fleet")
        listing = cluster.send_request(0, "GET", f"{path}/contributions").body["contributions"]
        digests = [
            cluster.send_request(0, "GET", f"{path}/manifest?without={entry['contribution_id']}").body["set_digest"]
            for entry in listing
        ]
        for digest in reversed(digests):
            heads[path] = run_command(cluster, [0], "promote", f"pool-{index}", "production", "--version", digest)[
                "head"
            ]
    time.sleep(4)
    counts = collections.Counter()
    with contextlib.nullcontext() if is_control else fail_fsync(cluster, 3):
        for index in range(POOL_COUNT):
            run_command(cluster, [0], "promote", f"pool-{index}", "production", "--version", digests[1])
            run_command(cluster, [0], "pool", "policy", f"pool-{index}", "--block", "rogue")
        time.sleep(3)
        for index, path in enumerate(paths):
            promotion = cluster.send_request(
                3,
                "POST",
                f"{path}/channels/production?version={digests[2]}&head={heads[path]}&request_id=delayed-{index}",
            )
            policy = cluster.send_request(
                3, "PUT", f"{path}/policy?head={INITIAL_HEAD}", json.dumps({"max_live": index + 1}).encode()
            )
            counts.update(
                [f"promotion: {promotion.code or 'acknowledged'}", f"policy: {policy.code or 'acknowledged'}"]
            )
    moved_count = sum(
        cluster.send_request(0, "GET", f"{path}/channels/production").body["set_digest"] != digests[1] for path in paths
    )
    unblocked_count = sum(
        not cluster.send_request(0, "GET", f"{path}/policy").body["policy"].get("block") for path in paths
    )
    print(f"{dict(counts)}; undone promotions: {moved_count}; lifted blocks: {unblocked_count}")
    return moved_count + unblocked_count


run_case(run_scenario, 4)
