"""Operations.md and gossip.md: an address that is not reused is listed as down for 7 days, and then forgotten.

Trigger: a node is stopped for good, and no other member changes while the wall clock of every node advances by 8
days. Needs a C compiler.
Expected: `status --fleet` no longer lists it, as happens if a further node joins after those days (--control).
With the bug: it stays listed as down. Members expire only when the member list is saved, which needs another
change.
"""

from recovery_support import *

CLOCK_SOURCE = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock_id, time);
    if (clock_id == CLOCK_REALTIME && access(MARKER_PATH, F_OK) == 0) time->tv_sec += 8 * 86400;
    return result;
}
"""


def check_expiry(is_control):
    with RecoveryCluster(5, region_count=1, seed_nodes=[0, 1, 2]) as cluster:
        library_path, marker_path = cluster.directory / "clock_offset.so", cluster.directory / "advance"
        command = ["cc", "-shared", "-fPIC", f'-DMARKER_PATH="{marker_path}"', "-x", "c", "-o", library_path, "-"]
        subprocess.run(command, input=CLOCK_SOURCE, text=True, check=True)
        os.environ["LD_PRELOAD"] = str(library_path)
        list_down = lambda: [
            node["address"]
            for node in cluster.run_checked([0], "status", "--fleet")["nodes"]
            if node["state"] == "down"
        ]
        cluster.start_nodes(range(4))
        cluster.wait_until_ready(range(4))
        cluster.kill_nodes([3], signal.SIGTERM)
        assert wait_until(list_down, 40, 1)
        time.sleep(12)
        marker_path.touch()
        if is_control:
            cluster.start_nodes([4])
        is_forgotten = wait_until(lambda: not list_down(), 60, 2)
        print("down members after 8 days:", list_down())
        return not is_forgotten


run_check(check_expiry)
