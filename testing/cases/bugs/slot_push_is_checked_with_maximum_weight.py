"""A valid delta is refused in a slot, with a message that names a weight which nobody has given.

Promise: merge-spec.md, "Valid deltas": a delta is valid if `|weight * x| < 2^60`. A push to a slot has the slot's
weight, or 1. http-api.md lists no lower limit.
Trigger: `push --slot` to a new slot, without `--weight`, of a delta with one element of 2^40.
Expected: the push succeeds with weight 1, as it does with `--weight 1`.
With the bug: `invalid_payload`: "multiplied by weight 1048576, its magnitude must be below 2^60".
Control: the same push with `--weight 1`.
"""

from client_support import *


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        delta, path = create_delta(2), cluster.directory / "delta.safetensors"
        delta["bulk"][0] = 2.0**40
        path.write_bytes(encode_tensors(delta))
        result = run_command(cluster, [0], "push", "sum", path, "--slot", "run", *["--weight", "1"] * is_control)
        print(describe_result(result))
        assert result.status == 0 or result.code == "invalid_payload", "the push has failed for another cause"
        has_wrong_weight = "1048576" in str(result.value.get("error"))
        return ["the refusal names weight 1048576, but the push has weight 1"] * has_wrong_weight


run_script(run_test)
