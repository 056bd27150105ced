"""A follower exits and keeps a retracted contribution, after another user's plain pull has created the `.follow` file.

Promise: docs/reference/following.md: "`--follow` keeps the output at `latest`", and "All followers of one output share" that file.
Trigger: root pulls twice into the directory of a service user, and the second pull removes a contribution.
That user then follows the output, and another contribution is retracted.
Expected: the follower applies the retraction, as a plain pull of that user does.
With the bug: it exits with "Permission denied" at each start, and the output keeps the retracted contribution.
Control: the service user runs the plain pulls.
"""

from client_support import *

SERVICE_USER_ID = 65534
SERVICE_PREFIX = ["setpriv", f"--reuid={SERVICE_USER_ID}", f"--regid={SERVICE_USER_ID}", "--clear-groups"]


def run_test(is_control):
    os.umask(0o022)
    with Cluster(3, node_flags=["--whole-fleet-start"]) as cluster:
        start_cluster(cluster)
        cluster.directory.chmod(0o755)
        directory = cluster.directory / "served"
        directory.mkdir()
        os.chown(directory, SERVICE_USER_ID, SERVICE_USER_ID)
        model_path, arguments = directory / "model.safetensors", ["pull", "sum", "--output", directory]
        pushes = [run_successfully(cluster, [0], "push", "sum", write_delta(cluster, index)) for index in (1, 2)]
        for push, markers, next_markers in (pushes[0], [1, 2], [2]), (pushes[1], [2], []):
            cluster.wait_for_markers([0], markers)
            result = run_command(cluster, [0], *arguments, prefix=SERVICE_PREFIX if is_control else ())
            assert result.status == 0, result.stderr
            cluster.retract_contribution(0, push["contribution_id"])
            cluster.wait_for_markers([0], next_markers)
        follower = start_command(cluster, [0], *arguments, "--follow", prefix=SERVICE_PREFIX)
        wait_until(lambda: follower.poll() is not None or not read_markers(model_path.read_bytes()), 20)
        wait_until(lambda: follower.poll() is not None, 2)
        status = follower.poll()
        follower.terminate()
        print(f"exit status of the follower: {status}, stderr: {follower.communicate()[1].strip()}")
        markers = sorted(read_markers(model_path.read_bytes()))
        assert status is not None or not markers, "the follower has neither exited nor updated the output"
        return [f"the follower exited, and the output has the retracted deltas {markers}"] if status is not None else []


run_script(run_test)
