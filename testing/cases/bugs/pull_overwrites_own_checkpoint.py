"""`pull` overwrites a user's own checkpoint, config and tokenizer if they have the usual file names.

Promise: docs/reference/cli.md: `pull` "refuses a directory with other weights, adapters, configs or tokenizers", and deletes
only unedited files that it wrote.
Trigger: `--output` is a directory that `pull` never wrote, with a fine-tuned `model.safetensors`, `config.json` and
`tokenizer.json`, as `save_pretrained` writes them. The control saves the same weights as a shard, which is refused.
Expected: a refusal that changes nothing.
With the bug: status 0 without a warning, and all three files are replaced.
"""

from client_support import *


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        base_directory, output_directory = cluster.directory / "base", cluster.directory / "my-run"
        for directory in (base_directory, output_directory):
            directory.mkdir()
        (base_directory / "model.safetensors").write_bytes(encode_tensors(create_base()))
        (base_directory / "config.json").write_text('{"model_type": "llama"}')
        (base_directory / "tokenizer.json").write_text('{"added_tokens": []}')
        run_successfully(cluster, [0], "pool", "create", "chat", "--base", base_directory, "--strategy", "average")
        weights_name = "model-00001-of-00001.safetensors" if is_control else "model.safetensors"
        files = {
            weights_name: encode_tensors({"head.weight": np.ones(100, "f4")}, {"format": "pt"}),
            "config.json": b'{"model_type": "bert"}',
            "tokenizer.json": b'{"added_tokens": ["<tool>"]}',
        }
        for name, content in files.items():
            (output_directory / name).write_bytes(content)
        result = run_command(cluster, [0], "pull", "chat", "--output", output_directory)
        print(f"pull: {describe_result(result)}; standard error: {result.stderr[:60]!r}")
        return [
            f"{name} of the user was overwritten"
            for name, content in files.items()
            if (output_directory / name).read_bytes() != content
        ]


run_script(run_test)
