"""A node that is cut off answers "does not exist", and the client never asks its other URLs.

Promises: commands try the URLs in order and retry; `NotFoundError`: no such pool, version or contribution.
Trigger: node 0 is cut off from its peers, and is the first of the URLs of every command. Writes fail over to node 1
and succeed.
Expected: the next commands with the same URLs find those writes through node 1, as `retract FULL_ID` and
`deactivate` do, or report that the node is unavailable.
With the bug: `not_observed`, `version_not_found` or `pool_not_found` with status 1 for as long as the partition
lasts, so a bad delta cannot be retracted by the 12 digits that `list` prints. `push --resubmit` gives `retracted`
and advises `--resubmit`. A follower that fails over to node 0 exits with `pool_not_found`.
"""

from client_support import *

WRONG_CODES = ("not_observed", "version_not_found", "pool_not_found", "retracted")


def run_test(is_control):
    with Cluster(5) as cluster:
        start_cluster(cluster)
        urls, output_path = [0, 1, 2], cluster.directory / "output.safetensors"
        base_path = cluster.directory / "base.safetensors"
        base_path.write_bytes(encode_tensors(create_base()))
        early_id = run_successfully(cluster, urls, "push", "sum", write_delta(cluster, 1), "--wait", "fleet")[
            "contribution_id"
        ]
        if not is_control:
            cluster.isolate_nodes([0])
        run_successfully(cluster, urls, "retract", "sum", early_id)
        ids = [
            run_successfully(cluster, urls, "push", "sum", write_delta(cluster, index), "--wait")["contribution_id"]
            for index in (2, 3)
        ]
        run_successfully(cluster, [1], "promote", "sum", "production")
        run_successfully(cluster, urls, "pool", "create", "new", "--base", base_path, "--strategy", "average")
        violations = []
        for arguments in [
            ["pull", "sum", "--output", output_path, "--includes", ids[0]],
            ["pull", "sum", "--output", output_path, "--version", "production"],
            ["push", "new", write_delta(cluster, 4)],
            ["push", "sum", write_delta(cluster, 5), "--replaces", ids[0]],
            ["retract", "sum", ids[1][:12]],
            ["push", "sum", write_delta(cluster, 1), "--resubmit"],
        ]:
            result = run_command(cluster, urls, *arguments)
            command = " ".join(argument.name if isinstance(argument, Path) else argument[:12] for argument in arguments)
            print(f"{command}: {describe_result(result)}")
            if result.code in WRONG_CODES:
                violations.append(f"{command} gave {result.code}")
        follower = start_command(cluster, [1, 0, 2], "pull", "new", "--output", output_path, "--follow")
        assert "set_digest" in follower.stdout.readline()
        cluster.kill_nodes([1])
        result = finish_command(follower, timeout=5)
        print("follower after the death of its node:", describe_result(result) if result.code else "running")
        if result.code in WRONG_CODES:
            violations.append(f"pull --follow exited with {result.code}")
        return violations


run_script(run_test)
