"""`pull --excludes ID` says that a retracted contribution "is live", and does not fail over, for the first 15 s of a
partition.

Promises: reads with `excludes` reflect the write, docs/reference/versions.md: `conflict` is for a live contribution, and the
answer is `catching_up` while 3 or more nodes that may hold the write are missing.
Trigger: node 0, the first URL, is cut off from 4 peers. `retract` fails over to node 1 and succeeds, and `pull
--excludes` follows. The control waits until node 0 has marked its peers down.
Expected: the model without the contribution from node 1, as in the control.
With the bug: status 1 with `conflict`: "contribution ... is live; retract or deactivate it".
"""

from client_support import *


def run_test(is_control):
    with Cluster(5) as cluster:
        start_cluster(cluster)
        urls = [0, 1, 2]
        contribution_id = run_successfully(cluster, urls, "push", "sum", write_delta(cluster, 1), "--wait", "fleet")[
            "contribution_id"
        ]
        cluster.isolate_nodes([0])
        run_successfully(cluster, urls, "retract", "sum", contribution_id, "--wait")
        time.sleep(25 if is_control else 0)
        result = run_command(
            cluster,
            urls,
            "pull",
            "sum",
            "--output",
            cluster.directory / "output.safetensors",
            "--excludes",
            contribution_id,
        )
        print("pull --excludes:", describe_result(result))
        return ["an acknowledged retraction was reported as a live contribution"] if result.code == "conflict" else []


run_script(run_test)
