"""The samples of a fork and of a push miss a TIES version whose trimming has left under 3/4 of its deltas.

Promise: forks.md (a fork onto a fine-tune of the version gives `conflict`, up to an update of "about 30 times" the
deltas); parents.md (a checkpoint that has another team's deactivated contribution is refused); F7.
Trigger: a `ties` pool with density 0.2 has one contribution, or three and `--normalize false`. An unmarked fine-tune of
its version has an update of 3 times the merge. (1) It is the `--base` of a fork. (2) Another team pushes it with
`--checkpoint` through another node, after the contributions' deactivation.
Expected: both are refused.
With the bug: the fork serves the merge twice, and the push is accepted with the deactivated training.
`--control` has density 1.
"""

from client_support import *

VALUE_COUNT = 1 << 17
CASES = {"single": (1, "true"), "three": (3, "false")}


def run_test(is_control):
    with Cluster(3, node_flags=["--whole-fleet-start"]) as cluster:
        start_cluster(cluster)
        os.chdir(cluster.directory)
        generator, violations, wait = np.random.default_rng(0), [], ("--wait", "fleet")
        first_token, second_token = (cluster.create_token(team, "write") for team in ("first", "second"))

        def create_values(deviation):
            return (generator.standard_normal(VALUE_COUNT) * deviation).astype("f4")

        def write_file(values):
            Path("input.safetensors").write_bytes(encode_tensors({"weight": values}))
            return "input.safetensors"

        def pull_values(pool):
            run_successfully(cluster, [0], "pull", pool, "--output", f"{pool}.safetensors")
            return np.frombuffer(Path(f"{pool}.safetensors").read_bytes()[-4 * VALUE_COUNT :], "<f4")

        for pool, (contribution_count, normalize) in CASES.items():
            base = create_values(1)
            recipe = "--strategy", "ties", "--density", 1 if is_control else 0.2, "--normalize", normalize
            run_successfully(cluster, [0], "pool", "create", pool, "--base", write_file(base), *recipe)
            pushes = [
                run_successfully(cluster, [0], "push", pool, write_file(create_values(0.01)), *wait, token=first_token)
                for _ in range(contribution_count)
            ]
            merge = pull_values(pool) - base
            path = write_file(base + merge + create_values(3 * merge.std()))
            result = run_command(cluster, [0], "pool", "fork", pool, f"{pool}-fork", "--base", path, *wait)
            assert result.status == 0 or result.code == "conflict", describe_result(result)
            if result.status == 0:
                coefficient = (pull_values(f"{pool}-fork") - base) @ merge / (merge @ merge)
                violations.append(f"{pool}: the fork has the merge with the coefficient {coefficient:.2f}")
            for push in pushes:
                run_successfully(cluster, [0], "deactivate", pool, push["contribution_id"], *wait)
            result = run_command(cluster, [1], "push", pool, path, "--checkpoint", *wait, token=second_token)
            assert result.status == 0 or result.code == "invalid_payload", describe_result(result)
            if result.status == 0:
                coefficient = (pull_values(pool) - base) @ merge / (merge @ merge)
                violations.append(f"{pool}: the push has restored the deactivated merge, coefficient {coefficient:.2f}")
        return violations


run_script(run_test)
