"""`pool fork --base-pool` takes a fine-tune of the version for a repaired base, and adds its deltas twice.

Promise: forks.md (a fork onto a fine-tune of the version gives `conflict`); F7.
Trigger: round 2 is a fold. An admin starts a pool without contributions on a fine-tune of round 2's merge, by a fork
of round 2's pinned start with `--base`, which keeps the recipe and the policy. Then round 2 is forked with
`--base-pool` of that pool.
Expected: `conflict`, as for `--base` with the same file.
With the bug: the fork succeeds, and serves round 2's delta twice.
`--control` creates that pool with `pool create --base`.
"""

from client_support import *

VALUE_COUNT = 1 << 17


def run_test(is_control):
    with Cluster(3, node_flags=["--whole-fleet-start"]) as cluster:
        start_cluster(cluster)
        os.chdir(cluster.directory)
        generator = np.random.default_rng(0)

        def create_values(deviation):
            return (generator.standard_normal(VALUE_COUNT) * deviation).astype("f4")

        def write_file(values):
            Path("input.safetensors").write_bytes(encode_tensors({"weight": values}))
            return "input.safetensors"

        def run_write(*arguments):
            return run_successfully(cluster, [0], *arguments, "--wait", "fleet")

        def pull_values(pool):
            run_successfully(cluster, [0], "pull", pool, "--output", f"{pool}.safetensors")
            return np.frombuffer(Path(f"{pool}.safetensors").read_bytes()[-4 * VALUE_COUNT :], "<f4")

        def create_pool(pool, values):
            run_successfully(
                cluster, [0], "pool", "create", pool, "--base", write_file(values), "--strategy", "average"
            )

        create_pool("round-1", create_values(1))
        run_write("push", "round-1", write_file(create_values(0.01)))
        run_write("pool", "fork", "round-1", "round-2", "--fold")
        run_successfully(cluster, [0], "pin", "round-2", "start")
        base, delta = pull_values("round-2"), create_values(0.01)
        run_write("push", "round-2", write_file(delta))
        tuned = pull_values("round-2") + create_values(0.003)
        if is_control:
            create_pool("tuned", tuned)
        else:
            run_write("pool", "fork", "round-2", "tuned", "--version", "start", "--base", write_file(tuned))
        result = run_command(cluster, [0], "pool", "fork", "round-2", "new", "--base-pool", "tuned", "--wait", "fleet")
        print(describe_result(result))
        if result.code == "conflict":
            return []
        assert result.status == 0
        return [f"round 2's delta has the coefficient {(pull_values('new') - base) @ delta / (delta @ delta):.2f}"]


run_script(run_test)
