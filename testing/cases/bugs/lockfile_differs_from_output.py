"""A pull that is killed between its two renames leaves the new model beside the lockfile of the old one.

Promise: docs/reference/following.md ("A `--lockfile` is written with each update").
Trigger: `pull --version latest --lockfile` gets SIGKILL at the rename of its lockfile.
Expected: the lockfile names the version of the output, or is absent.
With the bug: it names the previous version, so a result that is recorded with it cannot be reproduced.
Control: no SIGKILL.
"""

from leads_support import *

RENAME_CALLS = "rename,renameat,renameat2"


def find_violations(is_control):
    with FaultCluster(3) as cluster:
        start_cluster(cluster)
        output_path, lockfile_path = cluster.directory / "served.safetensors", cluster.directory / "model.lock"
        arguments = ["pull", "sum", "--output", output_path, "--lockfile", lockfile_path, "--version", "latest"]
        cluster.push_file(0, 1, "--wait")
        cluster.run_checked([0], *arguments)
        cluster.push_file(0, 3, "--wait")
        prefix = ["strace", "-qqf", "-o/dev/null", f"-etrace={RENAME_CALLS}"]
        for call_index in range(1, 8):
            injection = [] if is_control else [f"-einject={RENAME_CALLS}:error=EIO:signal=KILL:when={call_index}"]
            process = cluster.start_client([0], *arguments, prefix=prefix + injection)
            process.communicate()
            model_hash = blake3(output_path.read_bytes()).hexdigest()
            if lockfile_path.exists() and model_hash not in lockfile_path.read_text():
                markers = sorted(read_markers(output_path.read_bytes()))
                return [
                    f"after SIGKILL at rename {call_index}, the output has the deltas {markers}, and the lockfile another hash"
                ]
            if process.returncode == 0:
                return []
        raise AssertionError("no pull has succeeded")


run_case(find_violations)
