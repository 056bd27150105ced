"""A node panics when a write to its log fails: requests lose their connection, the process aborts, and it cannot
start.

Promises: a full disk gives `disk_full`, still serves retractions, and needs no restart.
Triggers: (1) `cluster up`, which keeps each log beside the data, while another program keeps that file system full.
(2) Three nodes run with `2>>node.log`, the logs' own file system fills up, and a client pushes. The data disks have
room. A log pipe that has lost its reader has the same effect.
Expected: (1) every push gets `disk_full`. (2) The pushes are acknowledged and served, and a node restarts.
With the bug: (1) the connections close without an answer. (2) A node ends with SIGABRT, and its restart with status
101. `--control` sets MERGEMESH_LOG_LEVEL=off, with the same full file systems.
"""

import contextlib

from operations import *


def fill_disk(directory):
    with open(directory / "other-data", "ab", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            file.write(bytes(1 << 16))


def check_local_cluster(helper):
    directory = helper.get_data_directory(10)
    command = [BINARY, "--json", "cluster", "up", "--nodes", "3", "--data-dir", directory]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    try:
        description = json.loads(process.stdout.readline())
        environment = {
            **os.environ,
            "MERGEMESH_URL": description["url"],
            "MERGEMESH_TOKEN": description["token"],
            "MERGEMESH_RETRY_TIMEOUT": "0s",
        }

        def get_error_code(*arguments):
            output = subprocess.run(
                [BINARY, "--json", *map(str, arguments)], env=environment, capture_output=True, text=True
            ).stdout
            return json.loads(output).get("error", {}).get("code")

        assert (
            get_error_code("pool", "create", "chat", "--base", helper.inputs.base_path, "--strategy", "average") is None
        )
        codes = collections.Counter()
        for index in range(40):
            fill_disk(directory)
            codes[get_error_code("push", "chat", *helper.inputs.write_input(index, "checkpoint")[0])] += 1
    finally:
        process.terminate()
        process.wait()
    return (
        [f"`cluster up` on a full disk answered the pushes with {dict(codes)}"]
        if set(codes) - {None, "disk_full"}
        else []
    )


def check_separate_log_disk(cluster):
    log_directory, violations = cluster.get_data_directory(11), []
    for node in cluster.nodes:
        (cluster.directory / f"node-{node}.log").symlink_to(log_directory / f"node-{node}.log")
    cluster.start_with_pool()
    fill_disk(log_directory)
    for index in range(25):
        cluster.run_command(
            cluster.nodes, "push", "chat", *cluster.inputs.write_input(index, "small_delta")[0], "--retry-timeout", "0s"
        )
    time.sleep(1)
    if any(statuses := [cluster.processes[node].poll() for node in cluster.nodes]):
        violations.append(f"with a full log disk, the nodes ended with {statuses}")
    cluster.kill_nodes([0])
    cluster.start_nodes([0])
    if wait_until(cluster.processes[0].poll, 3):
        violations.append(f"a restarted node ended with status {cluster.processes[0].returncode}")
    return violations


def check_case(is_control):
    os.environ["MERGEMESH_LOG_LEVEL"] = "off" if is_control else "info"
    with OperatedCluster(3) as cluster:
        cluster.mount_small_disk(10, 96)
        cluster.mount_small_disk(11, 1)
        return check_local_cluster(cluster) + check_separate_log_disk(cluster)


run_case(check_case)
