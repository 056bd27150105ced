"""In a terminal, a command that touches it is stopped for good, and the follower silently keeps a retracted contribution.

Trigger: the follower runs in the foreground of a terminal, as in tmux or `docker run -it`. Its command (a) sets the terminal's
modes, as `docker exec -it`, `kubectl exec -it` and `ssh -t` do, or (b) reads standard input, as `ssh` does after a key press.
Expected: the command succeeds, or fails with a warning, and the output loses the retracted delta.
With the bug: the command inherits the terminal in a background process group, so SIGTTOU or SIGTTIN stops that group.
The follower waits without a warning, and the stopped watchdog holds the lock, so every other pull waits too.
Control: the command does not use the terminal.
"""

import pty

from follower_support import *


def check_command(command):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        os.chdir(cluster.directory)
        pushed = run_successfully(cluster, [0], "push", "sum", write_delta(cluster, 1), "--wait", "fleet")
        controller, terminal = pty.openpty()
        os.write(controller, b"\n" * 4)
        arguments = (
            "pull",
            "sum",
            "--output",
            get_output_path(cluster),
            "--follow",
            "--exec",
            f"touch started; {command}",
        )
        with open("warnings", "w") as warnings:
            follower = subprocess.Popen(
                ["setsid", "--ctty", BINARY, *arguments],
                env=create_environment(cluster, cluster.nodes),
                stdin=terminal,
                stdout=terminal,
                stderr=warnings,
            )
        try:
            assert wait_until(Path("started").exists), "the command did not start"
            run_successfully(cluster, [0], "retract", "sum", pushed["contribution_id"], "--wait", "fleet")
            if wait_until(lambda: read_output_markers(cluster) == [], 20):
                return []
            return [f"{command!r}: the output keeps delta 1; stderr: {Path('warnings').read_text()!r}"]
        finally:
            follower.terminate()
            follower.wait()
            os.chdir("/")


def run_test(is_control):
    commands = ["true"] if is_control else ["stty -echo; stty echo", "read line"]
    return [violation for command in commands for violation in check_command(command)]


run_script(run_test)
