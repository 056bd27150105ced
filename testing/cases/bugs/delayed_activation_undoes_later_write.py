"""A delayed request that names its head never undoes a later write to the slot.

Trigger: node 0, whose fsync takes 300 ms (with 10 ms it is a race), is paused for 10 s. Activations that name their
slots' heads wait in its sockets. Through node 1, the team then pushes a newer checkpoint to each of 8 slots and
deactivates the contribution of a ninth, and nodes 1 to 4 serve all of that. Node 0 resumes. There is no partition.
Expected: the activations get `conflict` or `refused`, as they do at any other node, and the served set stays the
same.
With the bug: node 0 commits them on replicas that have stored the later writes. About half of the newer checkpoints
become inactive on every node, and the deactivated contribution is live again.
Control: node 0 is not paused, and receives the same activations after the later writes.
"""

from history_support import *

SLOT_COUNT = 8


def run_scenario(cluster, is_control):
    paths, slots = [], range(SLOT_COUNT)
    for slot in slots:
        push_file(cluster, 1, 3 * slot, "--slot", f"run-{slot}")
        staged_id = push_file(cluster, 1, 300 + 3 * slot, "--slot", f"run-{slot}", "--stage", "--wait", "fleet")
        paths.append(
            f"{staged_id}/activate?head="
            + cluster.send_request(1, "GET", f"{POOL_PATH}/head?contribution={staged_id}").body["head"]
        )
    removed_id = push_file(cluster, 1, 900, "--slot", "removed", "--wait", "fleet")
    paths.append(
        f"{removed_id}/activate?weight=2&head="
        + cluster.send_request(1, "GET", f"{POOL_PATH}/head?contribution={removed_id}").body["head"]
    )

    def send_activations():
        return [send_without_waiting(cluster, 0, "POST", f"{POOL_PATH}/contributions/{path}") for path in paths]

    expected = [600 + 3 * slot for slot in slots]
    with delay_fsync(cluster, 0, 0.3):
        if not is_control:
            cluster.signal_nodes([0], signal.SIGSTOP)
            connections = send_activations()
        time.sleep(10)
        for slot in slots:
            push_file(cluster, 1, 600 + 3 * slot, "--slot", f"run-{slot}")
        run_command(cluster, [1], "deactivate", "sum", removed_id)
        cluster.wait_for_markers(cluster.nodes[1:], expected)
        if is_control:
            time.sleep(1)
            connections = send_activations()
        cluster.signal_nodes([0], signal.SIGCONT)
        print("statuses of the delayed activations:", [read_response(connection)[0] for connection in connections])
        time.sleep(5)
    markers = cluster.get_markers(1)
    print(f"expected deltas {expected}\nserved deltas   {markers}")
    return int(markers != expected)


run_case(run_scenario, 5)
