"""On disks that are full of expirable payloads, an invalid push evicts them, and later pushes evict a pin's payload.

Trigger: the ext4, XFS or tmpfs disks of 3 nodes are full. They retain 10 replaced payloads, and a pin has one more. Two
invalid deltas are pushed, of the model's size and of twice that size. Then valid ones follow until one gets `disk_full`.
Expected: the invalid pushes evict nothing. A valid push of the model's size succeeds at its first attempt, and a larger
one at its second, or through the command line. On the full disks a retraction is served, and the pin rolls back.
With the bug: the invalid pushes evict payloads, and the rollback gives `version_gone`.
`--control` leaves the disks empty.
"""

from storage_support import *

ELEMENT_COUNT = 4 * MIB
PUSH_PATH = "/v1/pools/lab/contributions"


def create_file(seed, is_large=False, is_valid=True):
    values = np.random.default_rng(seed).standard_normal(ELEMENT_COUNT, "f4") * np.float32(0.01)
    values[-1] = 0 if is_valid else np.nan
    return serialize_canonical({"weight": values if is_large else round_to_bf16(values)})


def fill_disks(cluster, is_control):
    """A restart deletes the spare model files, whose space would let a delta fit without an eviction."""
    time.sleep(6)
    cluster.kill_nodes(cluster.nodes)
    cluster.start_nodes(cluster.nodes)
    cluster.wait_until_ready(cluster.nodes)
    time.sleep(3)
    for node in [] if is_control else cluster.nodes:
        cluster.fill_disk(node, MIB)


def push_to_slot(cluster, seed, other_ids=()):
    push = cluster.send_write(0, "POST", PUSH_PATH + "?slot=run", create_file(seed))
    cluster.wait_for_set(cluster.nodes, {push["contribution_id"], *other_ids}, "lab")
    return push["payload_hash"]


def refill_disks(cluster, first_seed, other_ids, is_control):
    """A saved write evicts for the headroom, so each push needs disks with 10 new retained payloads."""
    for node in cluster.nodes:
        (cluster.get_data_directory(node) / "filler").unlink(missing_ok=True)
    for seed in range(first_seed, first_seed + 10):
        push_to_slot(cluster, seed, other_ids)
    fill_disks(cluster, is_control)


def find_faults(file_system, is_control):
    with DiskCluster(3, node_flags=["--retention-percent", "50"]) as cluster:
        for node in cluster.nodes:
            cluster.mount_disk(node, file_system, 400)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(0, "PUT", "/v1/pools/lab?strategy=task_arithmetic", create_file(0))
        payload_hashes = [push_to_slot(cluster, 1)]
        pinned_digest = cluster.run_checked([0], "pin", "lab", "paper")["set_digest"]
        payload_hashes += [push_to_slot(cluster, seed) for seed in range(2, 13)]
        fill_disks(cluster, is_control)

        for is_large in (False, True):
            code = cluster.send_request(0, "POST", PUSH_PATH, create_file(20, is_large, is_valid=False)).code
            if code != "invalid_payload":
                yield f"an invalid push gives {code}"
        time.sleep(5)
        if any(cluster.list_holders(payload_hash) != cluster.nodes for payload_hash in payload_hashes):
            yield "an invalid push has evicted a payload"

        push = cluster.send_request(0, "POST", PUSH_PATH, create_file(21))
        if push.status != 201:
            yield f"a valid push gives {push.body}"
            return
        other_ids = {push.body["contribution_id"]}
        refill_disks(cluster, 100, other_ids, is_control)
        body = create_file(22, is_large=True)
        attempts = [cluster.send_request(1, "POST", PUSH_PATH, body) for _ in range(2)]
        if all(attempt.status != 201 for attempt in attempts):
            yield f"both attempts of a large push fail: {[(attempt.code, attempt.body) for attempt in attempts]}"
        other_ids |= {attempt.body["contribution_id"] for attempt in attempts if attempt.status in (200, 201)}
        refill_disks(cluster, 200, other_ids, is_control)
        (path := cluster.directory / "delta.safetensors").write_bytes(create_file(23, is_large=True))
        code, result = cluster.run_command([2], "push", "lab", path, "--force")
        if code:
            yield f"a large push of the command line gives {result}"

        codes = (cluster.send_request(0, "POST", PUSH_PATH, create_file(seed)).code for seed in range(30, 70))
        failure_count = sum(code == "disk_full" for code in codes)
        assert is_control or failure_count > 0, "the disks have room for every push"
        for command in (("retract", "lab", push.body["contribution_id"]), ("rollback", "lab", "paper")):
            code, result = cluster.run_command([0], *command, "--wait", "fleet")
            if code:
                yield f"{command[0]} gives {result}"
        if any(cluster.get_digest(node, "lab") != pinned_digest for node in cluster.nodes):
            yield "a node does not serve the pinned version"


def check_file_systems(is_control):
    faults = [f"{name}: {fault}" for name in ("tmpfs", "ext4", "xfs") for fault in find_faults(name, is_control)]
    print(*faults, sep="\n")
    return bool(faults)


run_check(check_file_systems)
