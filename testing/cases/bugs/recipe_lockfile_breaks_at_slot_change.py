"""The lockfile of a trial under another recipe stops working once its contribution is staged for another slot.

Promise: versions.md: a lockfile is available until one of its contributions is retracted or evicted.
Trigger: `pull --with ID --lambda 0.7 --lockfile FILE` displaces a slot's checkpoint. The same tensors are then
staged for another slot, so `with` displaces nothing.
Expected: `pull --lockfile FILE` gives the same model.
With the bug: status 1, with a message that names the cause. The output is unchanged.
Control: there is no second staging.
"""

from client_support import *


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)

        def push_delta(index, *flags):
            return run_successfully(cluster, [0], "push", "sum", write_delta(cluster, index), "--wait", "fleet", *flags)

        push_delta(1, "--slot", "math")
        staged_id = push_delta(3, "--slot", "math", "--stage")["contribution_id"]
        arguments = "pull", "sum", "--output", cluster.directory / "trial", "--lockfile", cluster.directory / "lock"
        expected = run_successfully(cluster, [0], *arguments, "--with", staged_id, "--lambda", 0.7)
        if not is_control:
            push_delta(3, "--slot", "code", "--stage")
        result = run_command(cluster, [0], *arguments)
        print(describe_result(result))
        return ["the lockfile does not give its model"] * (result.value.get("model_hash") != expected["model_hash"])


run_script(run_test)
