"""A killed pull leaves a directory without weights, on a file system that has symbolic links.

Promise: docs/reference/cli.md: "The output changes from one whole version to another ... even if the command is killed. ... On a
file system without symbolic links, the weights are absent while several files change."
Trigger: root has pulled into a shared directory, and another user pulls the next version. fs.protected_hardlinks=1,
the default of distributions, refuses links to root's files. The command gets SIGKILL at each of its renames in turn.
Expected: the directory has the old or the new weights.
With the bug: it has none.
Control: the same user pulls both versions.
"""

from client_support import *

USER_ID = 65534


def run_test(is_control):
    assert Path("/proc/sys/fs/protected_hardlinks").read_text().strip() == "1", "needs fs.protected_hardlinks=1"
    with Cluster(3, node_flags=["--whole-fleet-start"]) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.directory.chmod(0o755)
        base, output = cluster.directory / "base", cluster.directory / "served"
        base.mkdir()
        (base / "model.safetensors").write_bytes(encode_tensors(create_base()))
        (base / "config.json").write_text('{"model_type": "test"}')
        run_successfully(cluster, [0], "pool", "create", "sum", "--base", base, "--strategy", "average")
        run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 1), "--wait", "fleet")
        run_successfully(cluster, [0], "pin", "sum", "first")
        run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 2), "--wait", "fleet")
        user_prefix = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]
        arguments, violations = ("pull", "sum", "--output", output), []
        for index in range(1, 30):
            shutil.rmtree(output, ignore_errors=True)
            output.mkdir()
            output.chmod(0o777)
            first = run_command(cluster, [0], *arguments, "--version", "first", prefix=user_prefix * is_control)
            assert first.status == 0, first.stderr
            kill_prefix = ["strace", "-f", "-e", "trace=rename", "-e", f"inject=rename:signal=KILL:when={index}"]
            result = run_command(cluster, [0], *arguments, prefix=kill_prefix + user_prefix)
            if result.status == 0:
                return violations
            assert result.status == -signal.SIGKILL, result.stderr
            if not (output / "model.safetensors").exists():
                violations.append(f"SIGKILL at rename {index} has left no model.safetensors")
        raise AssertionError("no pull has succeeded")


run_script(run_test)
