"""A revocation is permanent and ends the token's access; only a node in another partition accepts the token for
longer.

Trigger: node 3's fsyncs fail with EIO. It is connected, receives the revocation of a leaked admin token, and cannot
store it.
Expected: node 3 refuses the token, or answers `catching_up`, as it stops a pool whose retraction it cannot store.
With the bug: 10 s after the acknowledgement, the token downloads the model from node 3, and purges the pool through
it. The three replicas of the purge have all stored the revocation. Every node loses the pool for good.
Control: the fsyncs succeed.
"""

from history_support import *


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
    token = cluster.create_token("leaked", "admin")
    push_file(cluster, 0, 0, "--wait", "fleet")
    time.sleep(3)
    with contextlib.nullcontext() if is_control else fail_fsync(cluster, 3):
        cluster.send_write(
            0, "POST", f"/v1/revocations?team=leaked&issued_before={time.strftime('%Y-%m-%dT%H:%M:%SZ', time.gmtime())}"
        )
        time.sleep(10)
        statuses = [
            cluster.send_request(node, "GET", f"{POOL_PATH}/model", token=token).status for node in cluster.nodes
        ]
        assert statuses[:3] == [401] * 3, f"expected 401 from the healthy nodes, got {statuses}"
        print("node 3 /readyz:", cluster.send_request(3, "GET", "/readyz").body)
        purge = cluster.send_request(3, "DELETE", f"{POOL_PATH}@{cluster.recipe_hash}.0?purge=true", token=token)
        time.sleep(1)
    print(f"downloads: {statuses}; purge: {purge.status}; node 0 serves {cluster.get_markers(0)}")
    return (statuses[3] == 200) + (purge.status == 200)


run_case(run_scenario, 4)
