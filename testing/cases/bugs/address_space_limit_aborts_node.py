"""A node with default settings aborts under a limit on its address space, although it uses under 5% of that as memory.

Promises: "A node's memory is the lowest of its machine's, its cgroup's ... and its resource limits" (capacity.md); 38.
Trigger: node 3 has RLIMIT_AS of 2 GiB, as from `LimitAS=2G` or `ulimit -v`, on a machine with 32 or more cores. Its thread
counts are the defaults. Teams push 12 deltas to a pool with a model of 28 MB.
Expected: the node keeps running, and serves the fleet's version.
With the bug: glibc may create one arena of 64 MiB for each core, and an allocation or a thread's start then aborts the node.
Control: the same limit with MALLOC_ARENA_MAX=4.
"""

from concurrent.futures import ThreadPoolExecutor

from operations import *

LIMITED_NODE, ADDRESS_SPACE_LIMIT = 3, 2 << 30


def start_limited_node(cluster, is_control):
    command = ["prlimit", f"--as={ADDRESS_SPACE_LIMIT}", "--core=0", BINARY, "node", "--region=region-0"]
    command += ["--data-dir", cluster.get_data_directory(LIMITED_NODE), "--cluster-key-file", cluster.key_path]
    command += ["--listen=127.0.1.4:7400", "--http-listen=127.0.2.4:7480", "--seed=127.0.1.1:7400"]
    environment = os.environ | ({"MALLOC_ARENA_MAX": "4"} if is_control else {})
    with open(cluster.directory / "limited.log", "ab") as log:
        cluster.processes[LIMITED_NODE] = subprocess.Popen(command, stderr=log, env=environment)


def check_case(is_control):
    assert len(os.sched_getaffinity(0)) >= 32, "the case needs 32 cores"
    with OperatedCluster(4, width=1536) as cluster:
        start_limited_node(cluster, is_control)
        cluster.start_with_pool(recipe_flags=("--strategy", "ties", "--density", "0.3"))

        def push_input(index):
            arguments = cluster.inputs.write_input(index, ["checkpoint", "adapter"][index % 2])[0]
            cluster.run_checked([LIMITED_NODE, 0], "push", "chat", *arguments, "--force")

        with ThreadPoolExecutor(3) as executor:
            list(executor.map(push_input, range(12)))
        status = wait_until(cluster.processes[LIMITED_NODE].poll, 10)
        lines = (cluster.directory / "limited.log").read_text().splitlines()
        return [f"the node exited with {status}: {[line for line in lines if 'alloc' in line][:1]}"] if status else []


run_case(check_case)
