"""`merge` into a pulled directory leaves the config's version key, so `push` names the wrong parent.

Promise: governance.md: `_mergemesh_version` tells `push` which version a checkpoint was trained from, and
`--parent` takes that version's directory. versions.md: `merge --lockfile` rebuilds a version's model.
Trigger: a directory has version 2 from `pull`. `merge --lockfile --output DIRECTORY/model.safetensors` rebuilds
version 1 there, since a loader needs the config. A checkpoint is trained from it, and pushed with `--parent
DIRECTORY`.
Expected: the push is accepted, with version 1 as its parent.
With the bug: it is refused, and the error says to pass `--parent` with the digest of version 2. That push is
accepted, and its delta cancels the contribution that only version 2 has.
Control: `pull --lockfile` writes the same weights to the same path.
"""

from safetensors.numpy import load_file

from client_support import *


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        base, model, checkpoint = (cluster.directory / name for name in ("base", "model", "checkpoint"))
        lockfile, weights_path = cluster.directory / "first.lock", model / "model.safetensors"
        base.mkdir()
        (base / "model.safetensors").write_bytes(encode_tensors(create_base()))
        (base / "config.json").write_text('{"model_type": "llama"}')
        run_successfully(cluster, [0], "pool", "create", "chat", "--base", base, "--strategy", "task_arithmetic")
        run_successfully(cluster, [0], "push", "chat", write_delta(cluster, 1), "--wait")
        run_successfully(cluster, [0], "pull", "chat", "--output", model, "--lockfile", lockfile)
        run_successfully(cluster, [0], "push", "chat", write_delta(cluster, 4), "--wait")
        second_digest = run_successfully(cluster, [0], "pull", "chat", "--output", model)["set_digest"]
        command = ("pull", "chat") if is_control else ("merge", "--base", base, write_delta(cluster, 1))
        run_successfully(cluster, [0], *command, "--lockfile", lockfile, "--output", weights_path)

        checkpoint.mkdir()
        shutil.copy(model / "config.json", checkpoint)
        tensors = load_file(weights_path)
        tensors["bulk"] = tensors["bulk"] + create_delta(2)["bulk"]
        (checkpoint / "model.safetensors").write_bytes(encode_tensors(tensors))
        arguments = "push", "chat", checkpoint, "--checkpoint", "--wait", "--parent"
        result = run_command(cluster, [0], *arguments, model)
        print(describe_result(result))
        if f"pass --parent {second_digest}" in result.stderr:
            run_successfully(cluster, [0], *arguments, second_digest)
        markers = cluster.get_markers(0, "chat")
        return [f"expected the model to have deltas [1, 4], got {markers}"] * (markers != [1, 4])


run_script(run_test)
