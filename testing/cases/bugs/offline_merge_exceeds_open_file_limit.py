"""`merge` gives a version's bytes offline from the inputs of `push`. A pool gets about 3,000 of them a day.

Trigger: `merge --checkpoint` gets 1,100 checkpoints, under the usual soft limit of 1,024 open files. The hard limit
is higher.
Expected: status 0.
With the bug: status 1, with "Too many open files" and the advice to set MERGEMESH_CACHE_DIR.
Control: it gets 1,100 deltas.
"""

from client_support import *


def run_test(is_control):
    with Cluster(3) as cluster:
        generator, paths = (
            np.random.default_rng(0),
            [cluster.directory / f"{index}.safetensors" for index in range(1100)],
        )
        base, base_path = generator.standard_normal(4096, "f4"), cluster.directory / "base.safetensors"
        base_path.write_bytes(encode_tensors({"matrix": base}))
        for path in paths:
            delta = generator.standard_normal(4096, "f4") * np.float32(0.01)
            path.write_bytes(encode_tensors({"matrix": delta if is_control else base + delta}))
        result = run_command(
            cluster,
            [0],
            "merge",
            "--base",
            base_path,
            "--strategy",
            "average",
            "--threads",
            2,
            "--output",
            cluster.directory / "merged.safetensors",
            *["--checkpoint"] * (not is_control),
            *paths,
            prefix=["sh", "-c", 'ulimit -Sn 1024 && exec "$@"', "sh"],
        )
        print("merge:", describe_result(result))
        return [] if result.status == 0 else ["the offline merge failed"]


run_script(run_test)
