"""Under a stream of replacements, retained payloads take all free space, and nodes evict only after a write has failed.

Promise: docs/reference/retention.md, "Free space".
Trigger: nodes 0 and 1 each have a file system of 600 MiB, of which another program occupies half. Nodes 2 and 3 share
one that is twice as large. Three runs replace their deltas of a 16 MiB model concurrently, 12 times each. After each
round, the other program needs room for one model on each file system.
Expected: it gets that room, no node logs a full disk or a corrupt file, and each node still retains a replaced payload.
With the bug: the file systems fill up, and the nodes log "the disk is full".
Control: the other program occupies nothing.
"""

from concurrent.futures import ThreadPoolExecutor

from storage_support import *

MODEL_SIZE = 16 * MIB
RUN_COUNT, ROUND_COUNT = 3, 12


def create_file(seed):
    values = np.random.default_rng(seed).standard_normal(MODEL_SIZE // 2, "f4") * np.float32(0.01 if seed else 1)
    return serialize_canonical({"weight": round_to_bf16(values)})


def mount_disks(cluster, is_control):
    shared_directory = cluster.directory / "shared"
    shared_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1200m", "tmpfs", shared_directory], check=True)
    for node in (0, 1):
        cluster.mount_disk(node, "tmpfs", 600)
    for node in (2, 3):
        source, target = shared_directory / str(node), cluster.get_data_directory(node)
        source.mkdir(0o700)
        target.mkdir()
        subprocess.run(["mount", "--bind", source, target], check=True)
        cluster.mount_points.append(target)
    cluster.mount_points.append(shared_directory)
    for node, free_mib in [] if is_control else [(0, 300), (1, 300), (2, 600)]:
        cluster.fill_disk(node, free_mib * MIB)


def check_free_space(is_control):
    with DiskCluster(4, node_flags=["--retention-percent", "50"]) as cluster:
        mount_disks(cluster, is_control)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(0, "PUT", "/v1/pools/lab?strategy=task_arithmetic", create_file(0))

        def push_delta(seed):
            run = seed % RUN_COUNT
            (path := cluster.directory / f"delta-{run}.safetensors").write_bytes(create_file(seed))
            return cluster.run_checked([run], "push", "lab", path, "--slot", f"run-{run}")

        rounds, free_sizes = [], []
        for start in range(1, RUN_COUNT * ROUND_COUNT, RUN_COUNT):
            with ThreadPoolExecutor(RUN_COUNT) as executor:
                rounds.append(list(executor.map(push_delta, range(start, start + RUN_COUNT))))
            cluster.wait_for_set(cluster.nodes, {push["contribution_id"] for push in rounds[-1]}, "lab")
            free_sizes.append(min(map(cluster.get_free_size, cluster.nodes)))

        logs = "".join(map(cluster.read_log, cluster.nodes))
        full_count, corrupt_count = logs.count("the disk is full"), logs.count("is corrupt")
        holders = {node for push in rounds[-2] for node in cluster.list_holders(push["payload_hash"])}
        print("lowest free MiB after each round:", [size // MIB for size in free_sizes])
        print(f"{full_count} full disks, {corrupt_count} corrupt files, nodes that retain a payload: {holders}")
        return min(free_sizes) < MODEL_SIZE or full_count + corrupt_count > 0 or holders != set(cluster.nodes)


run_check(check_free_space)
