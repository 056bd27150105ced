"""A sole survivor deletes or omits payloads because of read errors or failed fsyncs that end after a few seconds.

Trigger: node 0 has a packed payload, a chain of two checkpoints and a plain payload. It is killed, and the plain payload's
file has the partial name that a repair gives it. The two other disks are lost. The reads of its payload files then fail
with EIO during its start. Later their fsyncs fail during a start, and last both fail while it runs.
Expected: after each fault, two empty nodes and the survivor serve every push, without a further restart.
With the bug: the partial file is deleted, and the packed payload is missing until the next start.
`--control` traces the same system calls, which don't fail.
"""

from recovery_support import *

READS, SYNCS, FAULT_DURATION = "read,pread64", "fsync,fdatasync", 3


def create_pushes(cluster):
    """Returns the ids that each pool must serve, and the hash of the plain payload."""
    generator, path, pushes = np.random.default_rng(0), cluster.directory / "model.safetensors", {}
    for pool, element_count, push_count in (("packed", 64, 1), ("plain", 1 << 18, 1), ("chain", 1 << 19, 2)):
        weights = generator.standard_normal(element_count, "f4") * np.float32(0.02)
        path.write_bytes(serialize_canonical({"weight": round_to_bf16(weights)}))
        cluster.run_checked([0], "pool", "create", pool, "--base", path, "--strategy", "average")
        for step_size in (2e-4, 2e-5)[:push_count]:
            weights += generator.standard_normal(element_count, "f4") * np.float32(step_size)
            path.write_bytes(serialize_canonical({"weight": round_to_bf16(weights)}))
            pushes[pool] = cluster.run_checked([0], "push", pool, path, "--checkpoint", "--slot", "run")
    return {pool: {push["contribution_id"]} for pool, push in pushes.items()}, pushes["plain"]["payload_hash"]


def start_paused(cluster, command):
    """Starts a shell that executes `command` as node 0 after SIGCONT, so that strace can attach first."""
    with open(cluster.directory / "node-0.log", "ab") as log:
        process = subprocess.Popen(["sh", "-c", 'kill -STOP $$; exec "$@"', "sh", *command], stdout=log, stderr=log)
    cluster.processes[0] = process
    assert wait_until(lambda: "State:\tT" in Path(f"/proc/{process.pid}/status").read_text()), "the shell is running"


def check_survivor(is_control):
    with RecoveryCluster(3, width=8, node_flags=["--scrub-interval=1"]) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        expected_sets, plain_hash = create_pushes(cluster)
        command, directory = cluster.processes[0].args, cluster.get_data_directory(0) / "payloads"
        list_sets = lambda: [{pool: cluster.get_served_set(node, pool) for pool in expected_sets} for node in range(3)]
        for is_start, faults in ((True, [READS]), (True, [SYNCS]), (False, [f"{READS},{SYNCS}", SYNCS])):
            cluster.kill_nodes([1, 2])
            cluster.wipe_node(1)
            cluster.wipe_node(2)
            if is_start:
                cluster.kill_nodes([0])
                for path in directory.glob(f"*.{plain_hash}.*"):
                    path.rename(directory / f"{path.name.split('.')[2]}.partial")
                start_paused(cluster, command)
            for system_calls in faults:
                fault = "delay_enter=1" if is_control else "error=EIO"
                tracer = cluster.inject_fault(0, system_calls, fault, list(directory.iterdir()))
                cluster.signal_nodes([0], signal.SIGCONT)
                time.sleep(FAULT_DURATION)
                tracer.terminate()
                tracer.wait()
            # A start may fail while the pack cannot be fsynced.
            if faults == [SYNCS] and cluster.processes[0].poll() is not None:
                del cluster.processes[0]
            cluster.start_nodes(cluster.nodes)
            if not wait_until(lambda: list_sets() == [expected_sets] * 3, 60, 0.5):
                print(f"after failures of {faults}: expected {expected_sets}, got {list_sets()}")
                return True
        return False


run_check(check_survivor)
