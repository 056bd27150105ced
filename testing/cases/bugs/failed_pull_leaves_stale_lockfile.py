"""A pull that cannot write its lockfile replaces the output anyway, so the lockfile names another model.

Promise: docs/reference/versions.md: "A flag that selects a version ... writes the file again". CHANGELOG.md: `pull --follow`
"keeps its lockfile equal to its output".
Trigger: the lockfile is on a file system that becomes full while a follower runs. The output is on another one.
Expected: the output and the lockfile have one version, whether or not the update succeeds.
With the bug: the output has the new version, and the lockfile has the old one.
Control: the file system has space.
"""

import ctypes

from client_support import *

CLONE_NEWNS = 0x20000


def run_test(is_control):
    enter_mount_namespace()
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with Cluster(3, node_flags=["--whole-fleet-start"]) as cluster:
        start_cluster(cluster)
        lock_directory, model_path = cluster.directory / "locks", cluster.directory / "served.safetensors"
        lock_directory.mkdir()
        lock_path = lock_directory / "sum.lock"
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k", "tmpfs", lock_directory], check=True)
        follower = start_command(
            cluster, [0], "pull", "sum", "--output", model_path, "--lockfile", lock_path, "--follow"
        )
        try:
            follower.stdout.readline()
            if not is_control:
                with contextlib.suppress(OSError):
                    (lock_directory / "filler").write_bytes(bytes(1 << 20))
            cluster.push_delta(0, 1)
            print("the follower printed:", follower.stdout.readline().strip()[:200])
            output_count = len(read_markers(model_path.read_bytes()))
            locked_count = len(json.loads(lock_path.read_text())["contributions"])
            print(f"contributions in the output: {output_count}, in the lockfile: {locked_count}")
            return ["the lockfile differs from the output"] if output_count != locked_count else []
        finally:
            follower.kill()
            follower.communicate()
            subprocess.run(["umount", lock_directory], check=True)


def enter_mount_namespace():
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed"


run_script(run_test)
