"""`push --slot` exits with status 1 and `retracted`, although its first attempt has replaced the slot's contribution.

Promises: a write that gets a client error never takes effect; status 3 if the write may have taken effect.
Trigger: the response of a slot push is lost, and the new contribution is retracted before the retry. The control
retracts those tensors before the push, which gives the same error.
Expected: status 3 or 0; or status 1 with the slot's earlier contribution still live, as in the control.
With the bug: status 1, and the earlier, acknowledged contribution has left the model.
"""

from client_support import *


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 1), "--slot", "math", "--wait", "fleet")
        is_lost = threading.Lock()

        def retract_and_lose_response(request_line, data):
            if (
                not is_control
                and request_line.startswith(b"POST")
                and b'"contribution_id"' in data
                and is_lost.acquire(blocking=False)
            ):
                cluster.retract_contribution(1, json.loads(data[data.index(b"{") :])["contribution_id"])
                return False

        if is_control:
            cluster.retract_contribution(1, cluster.push_delta(1, 2)["contribution_id"])
        result = run_command(
            cluster,
            [TcpProxy(1, on_response=retract_and_lose_response).url],
            "push",
            "sum",
            write_delta(cluster, 2),
            "--slot",
            "math",
        )
        assert is_control or is_lost.locked()
        states = sorted(entry["state"] for entry in run_successfully(cluster, [1], "list", "sum")["contributions"])
        print(f"push: {describe_result(result)}; states: {states}")
        return (
            ["a push that failed with status 1 replaced the slot's contribution"]
            if result.status == 1 and "live" not in states
            else []
        )


run_script(run_test)
