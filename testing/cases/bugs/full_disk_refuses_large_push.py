"""A disk that is full of expirable payloads refuses, for good, every valid push that exceeds the reserve.

Promise: "a disk that is full of expirable payloads still accepts valid pushes". docs/reference/retention.md: the node
validates the upload without storing it, evicts and answers `disk_full`, so that the next attempt fits.
Trigger: 3 nodes with a BF16 base of 8 MiB. Their disks are full, and retain 48 MiB of replaced payloads. A valid
F32 delta of 16 MiB is pushed 3 times over HTTP, and then with the command line.
Expected: the second HTTP attempt is acknowledged.
With the bug: every attempt gives 503 `catching_up`, "this node cannot compare the delta with the base: No such file
or directory", nothing is evicted, and the command line fails at its retry timeout.
Control: the pushes have `force=true`, which skips the comparison with the base.
"""

from storage_support import *

ELEMENT_COUNT = 4 * MIB
PUSH_PATH = "/v1/pools/lab/contributions"


def create_file(seed, is_f32=False):
    values = np.random.default_rng(seed).standard_normal(ELEMENT_COUNT, "f4") * np.float32(0.01 if seed else 1)
    return serialize_canonical({"weight": values if is_f32 else round_to_bf16(values)})


def check_push(is_control):
    with DiskCluster(3, node_flags=["--retention-percent", "50"]) as cluster:
        for node in cluster.nodes:
            cluster.mount_disk(node, os.environ.get("CHECK_FILE_SYSTEM", "tmpfs"), 320)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(0, "PUT", "/v1/pools/lab?strategy=task_arithmetic", create_file(0))
        for seed in range(1, 8):
            push = cluster.send_write(0, "POST", PUSH_PATH + "?slot=run", create_file(seed))
            cluster.wait_for_set(cluster.nodes, {push["contribution_id"]}, "lab")
        # A restart deletes the spare model files, whose space would let the delta fit without an eviction.
        time.sleep(6)
        cluster.kill_nodes(cluster.nodes)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        # A start leaves one model's size too much in the reserve. The next payload returns it.
        for node in cluster.nodes:
            cluster.send_request(node, "POST", PUSH_PATH, create_file(1)[:MIB])
        time.sleep(3)
        for node in cluster.nodes:
            cluster.fill_disk(node, MIB)

        print("reserve size:", (cluster.get_data_directory(0) / "reserve").stat().st_size)
        body = create_file(20, is_f32=True)
        for attempt in range(3):
            response = cluster.send_request(0, "POST", PUSH_PATH + "?force=true" * is_control, body, timeout=60)
            print(f"HTTP attempt {attempt}: {response.status} {response.body if response.code else ''}")
            if response.status == 201:
                return False
        (path := cluster.directory / "delta.safetensors").write_bytes(body)
        code, result = cluster.run_command(cluster.nodes, "--retry-timeout", "15s", "push", "lab", path)
        print(f"command line: {code} {result}")
        return True


run_check(check_push)
