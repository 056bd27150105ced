"""`pull` replaces only the unedited files that it wrote, and refuses a directory with other weights (docs/reference/cli.md).

Trigger: `mergemesh merge` writes own/model.safetensors from deltas that no pool has. Then `pull --output own` runs.
The control has other weights in own/. Expected: a refusal.
With the bug: the file counts as an earlier release's pull and is replaced. Only a hidden hard link keeps it, with a warning
on standard error, which the Python client discards.
"""

from client_support import *


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        base_path, model_path = cluster.directory / "base.safetensors", cluster.directory / "own/model.safetensors"
        base_path.write_bytes(encode_tensors(create_base()))
        model_path.parent.mkdir()
        shutil.copy(base_path, model_path)
        if not is_control:
            flags = "--base", base_path, "--strategy", "average", "--output", model_path
            run_successfully(cluster, [0], "merge", *flags, write_delta(cluster, 1), write_delta(cluster, 2))
        expected = model_path.read_bytes()
        result = run_command(cluster, [0], "pull", "sum", "--output", model_path.parent)
        print(describe_result(result), os.listdir(model_path.parent))
        return ["pull replaced weights that it had not written"] * (model_path.read_bytes() != expected)


run_script(run_test)
