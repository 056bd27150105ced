"""`pull --follow` never repeats a failed --exec, so one transient failure leaves the server on a model with a
retracted contribution.

Promise: a retracted contribution never reappears at a reader. patches.md states that a failure is only a warning.
Trigger: the --exec command, which copies the model to a consumer's path, fails once, for the update that a
retraction causes. Control: it does not fail.
Expected: within 30 s the command runs again, or the follower exits with an error.
With the bug: the follower keeps running, and the consumer keeps the retracted delta until some later write.
"""

from slot_support import *


def find_faults(is_control):
    with SlotCluster(3) as cluster:
        start_cluster(cluster)
        bad_id = cluster.push_file(0, 1, "--wait", "fleet")["contribution_id"]
        loaded_path, failure_path = cluster.directory / "loaded.safetensors", cluster.directory / "fail-once"
        read_loaded = lambda: sorted(read_markers(loaded_path.read_bytes())) if loaded_path.exists() else None
        reload_command = f'! rm {failure_path} 2>/dev/null && cp "$MERGEMESH_MODEL_PATH" {loaded_path}.new && mv {loaded_path}.new {loaded_path}'
        follower = subprocess.Popen(
            [
                BINARY,
                "--url",
                f"http://127.0.2.1:{HTTP_PORT}",
                "--token",
                cluster.token,
                "pull",
                "sum",
                "--follow",
                "--output",
                cluster.directory / "served.safetensors",
                "--exec",
                reload_command,
            ],
            stdout=subprocess.DEVNULL,
        )
        try:
            assert wait_until(lambda: read_loaded() == [1]), "the first pull was not loaded"
            if not is_control:
                failure_path.touch()
            cluster.run_checked([0], "retract", "sum", bad_id, "--wait", "fleet")
            is_handled = wait_until(lambda: read_loaded() == [] or follower.poll(), 30)
            return (
                []
                if is_handled
                else [f"30 s after the retraction the consumer has {read_loaded()}, and the follower is running"]
            )
        finally:
            follower.kill()
            follower.wait()


run_case(__doc__, find_faults)
