"""`pull` refuses a directory whose files were all written by `pull`, after one pull of only the weights.

Promise: cli.md: in a directory, `pull` replaces the unedited files that it wrote, and refuses only other files.
Trigger: a sentence-transformers pool with a `2_Dense` module. `pull --output DIRECTORY`, a push, `pull --output
DIRECTORY/model.safetensors`, another push, and `pull --output DIRECTORY` again.
Expected: the last pull succeeds.
With the bug: status 1, since `2_Dense/model.safetensors` is a file "that `pull` did not write". Every later pull
fails too.
Control: the second pull has `--output DIRECTORY`.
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

        def push_module_delta(value):
            tensors = {"2_Dense/model.safetensors:linear.bias": np.full(8, value, "f4")}
            delta_path.write_bytes(encode_tensors(tensors))
            run_successfully(cluster, [0], "push", "embedder", delta_path, "--force", "--wait")

        push_module_delta(1)
        second_output = output if is_control else output / "model.safetensors"
        run_successfully(cluster, [0], "pull", "embedder", "--output", second_output)
        push_module_delta(2)
        result = run_command(cluster, [0], "pull", "embedder", "--output", output)
        print(describe_result(result))
        return ["the pull refused its own files"] * (result.status != 0)


run_script(run_test)
