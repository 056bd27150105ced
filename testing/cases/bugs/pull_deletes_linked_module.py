"""`pull` succeeds and leaves a module without weights if the module's directory is a symbolic link.

Promise: the output changes from one whole version to another.
Trigger: the output of a sentence-transformers pool has `2_Dense` as a link to a directory elsewhere, and the next
version is pulled. The control has a plain directory.
Expected: the new `2_Dense/model.safetensors`, or a refusal.
With the bug: status 0, and that file is gone.
"""

from client_support import *


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        base, output, delta_path = (cluster.directory / name for name in ("base", "output", "delta.safetensors"))
        (base / "2_Dense").mkdir(parents=True)
        (base / "model.safetensors").write_bytes(encode_tensors(create_base()))
        (base / "2_Dense/model.safetensors").write_bytes(encode_tensors({"linear.bias": np.zeros(8, "f4")}))
        (base / "2_Dense/config.json").write_text("{}")
        (base / "config.json").write_text('{"model_type": "bert"}')
        modules = [("", "Transformer"), ("2_Dense", "Dense")]
        (base / "modules.json").write_text(
            json.dumps([{"path": path, "type": f"sentence_transformers.models.{kind}"} for path, kind in modules])
        )
        run_successfully(cluster, [0], "pool", "create", "embedder", "--base", base, "--strategy", "average")
        run_successfully(cluster, [0], "pull", "embedder", "--output", output)
        if not is_control:
            (output / "2_Dense").rename(cluster.directory / "dense")
            (output / "2_Dense").symlink_to(cluster.directory / "dense")
        delta_path.write_bytes(encode_tensors({"2_Dense/model.safetensors:linear.bias": np.ones(8, "f4")}))
        run_successfully(cluster, [0], "push", "embedder", delta_path, "--force", "--wait")
        result = run_command(cluster, [0], "pull", "embedder", "--output", output)
        names = sorted(path.name for path in (output / "2_Dense").iterdir())
        print(f"pull: {describe_result(result)}; 2_Dense has {names}")
        return [] if "model.safetensors" in names else ["the module's weights are gone"]


run_script(run_test)
