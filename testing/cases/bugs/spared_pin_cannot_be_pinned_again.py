"""After the removal of a pin that an earlier unpin had spared, `pin --repin` is refused for good.

Promise: "Pinning an unpinned name and digest again needs `--repin`" (versions.md), and a repeated write is
acknowledged as a duplicate.
Trigger: 6 nodes are split in halves. An admin pins and unpins `baseline` on one side, and a team pins it on the
other. After the heal the admin removes the spared pin, repeats that request as after a lost response, and pins it
again.
Expected: the repeated unpin is a duplicate, and `pin --repin` succeeds.
With the bug: the listing returns from revision 1 to 0. The repeated unpin fails, and so does every `pin --repin`.
Control: the first side pins and unpins another name.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        cluster.push_file(0, 1, "--wait", "fleet")
        cluster.isolate_nodes([0, 1, 2])
        time.sleep(10)
        name = "other" if is_control else "baseline"
        cluster.run_checked([0], "pin", "sum", name)
        cluster.run_checked([0], "unpin", "sum", name)
        digest = cluster.run_checked([3], "pin", "sum", "baseline", token=cluster.create_token("alpha", "write"))[
            "set_digest"
        ]
        cluster.block_pairs([])
        cluster.push_file(0, 3)
        cluster.push_file(3, 6)
        cluster.wait_for_markers(cluster.nodes, [1, 3, 6], 60)
        get_pin = lambda: next(
            pin for pin in cluster.run_checked([0], "pins", "sum")["pins"] if pin["name"] == "baseline"
        )
        print("after the heal:", pin := get_pin())
        path = f"/v1/pools/sum/pins/baseline?version={digest}&revision={pin['revision']}"
        cluster.send_write(0, "DELETE", path)
        print("after the unpin:", get_pin())
        retry = cluster.send_request(0, "DELETE", path)
        faults = [] if retry.status == 200 else [f"the repeated unpin gives {retry.status} {retry.body}"]
        for _ in range(2):
            code, result = cluster.run_command([0], "pin", "sum", "baseline", "--version", digest, "--repin")
        return faults + ([f"pin --repin gives {result}"] if code else [])


run_case(__doc__, find_faults)
