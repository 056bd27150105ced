"""`pull --lockfile` exits with status 0, and writes a model that is not the lockfile's.

Promise: versions.md: later runs with a lockfile pull that version, or fail.
Trigger: the lockfile is of `pull --with ID --lambda 0.7`. During a later `pull --lockfile`, `activate ID --weight
2` takes effect between the request for the manifest and that for the model. That interval has the whole derivation,
the wait for the directory's lock and the hashing of the output. Here a proxy delays the second request until the
write.
Expected: the lockfile's model, or an error.
With the bug: status 0 and another set digest and model hash. The lockfile is unchanged.
Control: there is no activation.
"""

from blake3 import blake3

from client_support import *


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        pushed = run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 1), "--stage", "--wait", "fleet")
        contribution_id, lockfile = pushed["contribution_id"], cluster.directory / "trial.lock"
        arguments = "pull", "sum", "--lockfile", lockfile, "--output"
        trial_flags = "--with", contribution_id, "--lambda", 0.7
        run_successfully(cluster, [0], *arguments, cluster.directory / "first.safetensors", *trial_flags)

        def inspect_request(data):
            if b"/model" in data.split(b"\r\n", 1)[0] and not is_control:
                run_successfully(cluster, [1], "activate", "sum", contribution_id, "--weight", 2, "--wait", "fleet")

        output = cluster.directory / "second.safetensors"
        result = run_command(cluster, [TcpProxy(0, on_request=inspect_request).url], *arguments, output)
        print(describe_result(result))
        if result.status != 0:
            return []
        expected, actual = json.loads(lockfile.read_text())["model_hash"], blake3(output.read_bytes()).hexdigest()
        return [f"the lockfile has model hash {expected}, and the output {actual}"] * (actual != expected)


run_script(run_test)
