"""The automatic retry of one `retract` command deletes the payload of another team's push that it had not observed.

Promise: 8, a retry is always safe; 2 and 33, a push beside a retraction is a conflict that keeps its payload;
slots.md, "Every node keeps its payload until the push's team or an admin decides".
Trigger: 6 nodes are split in halves. The team beta pushes alpha's tensors to a slot on the second side. An admin runs
`retract` once on the first side. Its response is lost, and the command's retry arrives after the heal.
Expected: the contribution is `retracted` with `conflict`, and an admin's `activate --resubmit` brings back beta's push.
With the bug: the command exits with 0 and mentions no conflict. The flag is cleared, and no node has the payload.
Control: the response is only delayed until the heal, so that the command does not retry.
"""

from client_support import TcpProxy
from slot_support import *


def find_faults(is_control):
    with SlotCluster(6) as cluster:
        start_cluster(cluster)
        alpha, beta = (cluster.create_token(team, "write") for team in ("alpha", "beta"))
        pushed = cluster.push_file(0, 1, "--wait", "fleet", token=alpha)
        contribution_id, payload_path = pushed["contribution_id"], f"/v1/payloads/{pushed['payload_hash']}"
        cluster.isolate_nodes([0, 2, 4])
        cluster.push_file(1, 1, "--slot", "run", token=beta)
        has_conflict = []

        def handle_response(request_line, _):
            if not request_line.startswith(b"DELETE") or has_conflict:
                return True
            cluster.block_pairs([])
            has_conflict.append(
                wait_until(lambda: cluster.list_contributions(0, "sum")[contribution_id]["conflict"], 20)
            )
            return is_control

        environment = os.environ | {
            "MERGEMESH_URL": TcpProxy(0, on_response=handle_response).url,
            "MERGEMESH_TOKEN": cluster.token,
        }
        result = subprocess.run(
            [BINARY, "retract", "sum", contribution_id], env=environment, capture_output=True, text=True
        )
        assert not result.returncode and has_conflict == [True], (
            f"retract gave {result}, has_conflict is {has_conflict}"
        )
        cluster.wait_for_markers(cluster.nodes, [])
        # A node deletes an unneeded payload within this time.
        time.sleep(10)
        holders = [node for node in cluster.nodes if cluster.send_request(node, "HEAD", payload_path).status == 200]
        entry = cluster.list_contributions(0, "sum")[contribution_id]
        code, result = cluster.run_command([1], "activate", "sum", contribution_id, "--resubmit")
        if entry["conflict"] and not code:
            return []
        return [
            f"conflict is {entry['conflict']}, the nodes {holders} hold the payload, and the resubmission gives {result}"
        ]


run_case(__doc__, find_faults)
