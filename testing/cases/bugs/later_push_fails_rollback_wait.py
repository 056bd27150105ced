"""`rollback --wait fleet` reports a rollback as lost because of a push that started after every node had served it.

Promise: "No guarantee depends on clocks" (O30), and a wait succeeds once every node serves the write or one that has
observed and replaced it (versions.md).
Trigger: node 0's clock is 2 s ahead. It takes a rollback, and every node serves the version. A team then pushes to
another slot through node 1, and the rollback's `write_id` is awaited, as by a wait that one slow node prolongs.
Expected: the wait succeeds, as with 3e43869e.
With the bug: it gives `conflict`, and advises to repeat the rollback, which would remove that push.
Control: all clocks are right.
"""

from operations import *

CLOCK_SOURCE = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock_id, time);
    if (result == 0 && clock_id == CLOCK_REALTIME) time->tv_sec += 2;
    return result;
}
"""


def check_case(is_control):
    with OperatedCluster(4) as cluster:
        library_path, wrapper_path = cluster.directory / "clock.so", cluster.directory / "skewed-node"
        command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path]
        subprocess.run(command, input=CLOCK_SOURCE, text=True, check=True)
        wrapper_path.write_text(f'#!/bin/sh\nLD_PRELOAD={library_path} exec {CURRENT_BINARY} "$@"\n')
        wrapper_path.chmod(0o755)
        cluster.binary_by_node = {} if is_control else {0: wrapper_path}
        start_cluster(cluster)

        def push_checkpoint(index, slot):
            path = cluster.directory / f"delta-{index}.safetensors"
            path.write_bytes(encode_tensors(create_delta(index)))
            cluster.run_checked([1], "push", "sum", path, "--slot", slot, "--wait", "fleet")

        push_checkpoint(0, "run")
        digest = cluster.send_request(0, "GET", "/v1/pools/sum/version").body["set_digest"]
        push_checkpoint(3, "run")
        time.sleep(3)
        write_id = cluster.run_checked([0], "rollback", "sum", digest, "--wait", "fleet")["write_id"]
        cluster.wait_for_markers(cluster.nodes, [0])
        push_checkpoint(6, "other")
        time.sleep(3)
        response = cluster.send_request(0, "GET", f"/v1/pools/sum/wait?write={write_id}&scope=fleet&timeout=10")
        print(response[:3])
        return [] if response.status == 200 and response.body["complete"] else [f"the wait gave {response.code}"]


run_case(check_case)
