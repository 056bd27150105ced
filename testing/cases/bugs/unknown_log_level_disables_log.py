"""A log level such as "warning" is accepted, and disables the whole log, including warnings and errors.

Promise: monitoring.md: writes and versions are logged, and dropped lines are counted. commands.md: the setting is "a
level, or a filter".
Trigger: one node has `log_level = "warning"` in its config file, which is the name of that level in Python and syslog.
Another has an empty MERGEMESH_LOG_LEVEL, as from a template with an unset variable. Each has a seed with another
cluster key, which is a cause that a node reports with a warning.
Expected: the node logs that warning, or refuses to start and names the setting.
With the bug: both nodes run, and write no byte to standard error.
Control: the level is "warn", and the variable is unset.
"""

from client_support import *

RUN_DURATION = 5


def run_node(cluster, name, config_line, variables):
    """Returns whether the node was still running after RUN_DURATION seconds, and its standard error."""
    directory = cluster.directory / name
    subprocess.run([BINARY, "keygen", "--output", directory / "cluster.key"], check=True, capture_output=True)
    (directory / "node.toml").write_text(
        f'data_dir = "data"\ncluster_key_file = "cluster.key"\nseed = ["127.0.1.1:{PEER_PORT}"]\n{config_line}\n'
    )
    command = ["timeout", str(RUN_DURATION), BINARY, "node", "--config", directory / "node.toml"]
    process = subprocess.run(command, env=os.environ | variables, capture_output=True, text=True)
    return process.returncode == 124, process.stderr


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        cases = {
            "config-file": (f'log_level = "{"warn" if is_control else "warning"}"', {}),
            "empty-variable": ("", {} if is_control else {"MERGEMESH_LOG_LEVEL": ""}),
        }
        violations = []
        for name, (config_line, variables) in cases.items():
            is_running, log = run_node(cluster, name, config_line, variables)
            print(f"{name}: running: {is_running}, log size: {len(log)} bytes")
            assert is_running or "log" in log.lower(), f"the node has exited for another cause: {log}"
            if is_running and "different cluster key" not in log:
                violations.append(f"{name}: the node runs, and its log of {len(log)} bytes lacks the warning")
        return violations


run_script(run_test)
