"""The lockfile of a trial under another recipe stops working once its contribution is activated with a weight.

Promise: versions.md: a lockfile never changes, and is available until one of its contributions is retracted or
evicted.
Trigger: `pull --with ID --lambda 0.7 --lockfile FILE` evaluates a staged delta. `activate ID --weight 2` follows.
Expected: `pull --lockfile FILE` gives the same model, since every contribution is live.
With the bug: status 1 on every node, with the false message that the lockfile's set differs from its own set
digest.
Control: the trial has no `--lambda`.
"""

from client_support import *


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        pushed = run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 1), "--stage", "--wait", "fleet")
        arguments = (
            "pull",
            "sum",
            "--output",
            cluster.directory / "trial",
            "--lockfile",
            cluster.directory / "trial.lock",
        )
        recipe_flags = [] if is_control else ["--lambda", 0.7]
        expected = run_successfully(cluster, [0], *arguments, "--with", pushed["contribution_id"], *recipe_flags)
        run_successfully(cluster, [0], "activate", "sum", pushed["contribution_id"], "--weight", 2, "--wait", "fleet")
        result = run_command(cluster, [0], *arguments)
        print(describe_result(result))
        return ["the lockfile does not give its model"] * (result.value.get("model_hash") != expected["model_hash"])


run_script(run_test)
