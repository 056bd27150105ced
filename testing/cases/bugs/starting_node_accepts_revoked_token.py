"""A node that has not caught up serves its status and metrics to a revoked token, and tensors if the token's issuer
had a fast clock.

Promise: a node with an old disk accepts no revoked token; no guarantee depends on clocks.
Trigger: 4 nodes. Node 3 is down while two admin tokens are revoked, and starts in a partition. One token was
created on a machine whose clock is 4 minutes ahead, which the revocation API permits. Control: no partition, and
the node catches up.
Expected: no request with a revoked token succeeds, except for the sample `mergemesh_ready 0`, which anyone gets.
With the bug: both tokens get /v1/status and /metrics, and the second downloads a contribution from /v1/payloads.
"""

from slot_support import *

CLOCK_SOURCE = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock_id, time);
    if (clock_id == CLOCK_REALTIME) time->tv_sec += 240;
    return result;
}
"""


def is_disclosure(response):
    lines = response.body.splitlines() if isinstance(response.body, bytes) else []
    return response.status == 200 and [line for line in lines if line[:1] != b"#"] != [b"mergemesh_ready 0"]


def find_faults(is_control):
    with SlotCluster(4) as cluster:
        start_cluster(cluster)
        library_path = cluster.directory / "clock_offset.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-x", "c", "-o", library_path, "-"], input=CLOCK_SOURCE, text=True, check=True
        )
        tokens = {"correct clock": cluster.create_token("leaked", "admin")}
        os.environ["LD_PRELOAD"] = str(library_path)
        tokens["fast clock"] = cluster.create_token("leaked", "admin")
        del os.environ["LD_PRELOAD"]
        payload_hash = cluster.push_delta(0, 2)["payload_hash"]
        assert wait_until(lambda: cluster.list_payload_files(3, payload_hash)), "node 3 did not store the payload"
        cluster.kill_nodes([3])
        for token in tokens.values():
            cluster.run_checked([0], "token", "revoke", token)
        if not is_control:
            cluster.isolate_nodes([3])
        cluster.start_nodes([3])
        assert wait_until(lambda: cluster.send_request(3, "GET", "/healthz").status == 200)
        if is_control:
            cluster.wait_until_ready([3])
        time.sleep(2)
        faults = []
        for name, token in tokens.items():
            paths = [
                "/v1/status",
                "/metrics",
                "/v1/fleet",
                f"/v1/payloads/{payload_hash}",
                "/v1/pools",
                "/v1/pools/sum/model",
                "/v1/pools/sum/base",
            ]
            served_paths = [
                path[:24] for path in paths if is_disclosure(cluster.send_request(3, "GET", path, token=token))
            ]
            faults += [f"the revoked token with a {name} gets {served_paths}"] * bool(served_paths)
        return faults


run_case(__doc__, find_faults)
