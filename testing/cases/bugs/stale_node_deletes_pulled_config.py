"""`pull` through a node that is cut off deletes the output's config and tokenizer, and exits with status 0.

Promises: the output changes between whole versions; it deletes only files of another model.
Trigger: node 0 is cut off before config files are added to a pool by repeating `pool create`. A directory is pulled
from node 1, and then again with node 0 as the first URL. The control has no partition.
Expected: the directory keeps its files, since a pool's files are set once.
With the bug: status 0, and only `model.safetensors` is left.
"""

from client_support import *


def run_test(is_control):
    with Cluster(4) as cluster:
        start_cluster(cluster)
        base, output = cluster.directory / "base", cluster.directory / "output"
        base.mkdir()
        (base / "model.safetensors").write_bytes(encode_tensors(create_base()))
        (base / "config.json").write_text('{"model_type": "llama"}')
        (base / "tokenizer.json").write_text("{}")
        run_successfully(
            cluster, [1], "pool", "create", "chat", "--base", base / "model.safetensors", "--strategy", "average"
        )
        run_successfully(cluster, [1], "push", "chat", write_delta(cluster, 1), "--wait", "fleet")
        if not is_control:
            cluster.isolate_nodes([0])
        run_successfully(cluster, [1], "pool", "create", "chat", "--base", base, "--strategy", "average")
        run_successfully(cluster, [1], "pull", "chat", "--output", output)
        assert (output / "config.json").exists()
        result = run_command(cluster, [0, 1], "pull", "chat", "--output", output)
        print(f"pull: {describe_result(result)}; the output has {sorted(path.name for path in output.iterdir())}")
        return [f"{name} was deleted" for name in ("config.json", "tokenizer.json") if not (output / name).exists()]


run_script(run_test)
