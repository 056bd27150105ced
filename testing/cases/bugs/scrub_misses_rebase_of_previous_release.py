"""The scrub does not find a file that 3e43869e has rebased against a damaged base, so its node is no replica.

Promise: docs/internals/promises.md, 19 ("A corrupt payload is fetched again").
Trigger: MERGEMESH_PREVIOUS_BIN rebases a checkpoint while one bit of node 0's base is flipped, and then repairs that
base. The checkpoint is deactivated, since the merge after a start would decode it. The nodes are upgraded, and run for
three scrub intervals. Only afterwards do nodes 1 and 2 lose their disks.
Expected: node 0 has replaced its file, and the checkpoint can be activated.
With the bug: the file has valid checksums, and decodes only with the damaged base. The checkpoint is lost.
Control (--control): the bit flips after the rebase instead of before it.
"""

import cluster as cluster_module
from storage_support import *

ELEMENT_COUNT, CHECKPOINT_COUNT, OTHER_SLOT_COUNT = 1 << 18, 5, 4
# The links' frames have this BF16 exponent in their last class, and the rebased frame has it in an earlier one.
DAMAGED_EXPONENT, DAMAGED_BIT = 121, 14
SCRUB_SECONDS = 5


def flip_element_bit(path, offset):
    with open(path, "r+b") as file:
        (bits,) = struct.unpack("<H", os.pread(file.fileno(), 2, offset))
        os.pwrite(file.fileno(), struct.pack("<H", bits ^ 1 << DAMAGED_BIT), offset)


def list_unchained_hashes(cluster, node, payload_hash):
    """Returns the stored hashes of the payload's files that are encoded against the base alone."""
    paths = (cluster.get_data_directory(node) / "payloads").glob(f"*.{payload_hash}.*")
    return [path.name.split(".")[0] for path in paths]


def check_rebase(is_control):
    with DiskCluster(3, width=8) as cluster:
        cluster_module.BINARY = os.environ["MERGEMESH_PREVIOUS_BIN"]
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        generator, path = np.random.default_rng(9), cluster.directory / "model.safetensors"
        base = round_to_bf16(generator.standard_normal(ELEMENT_COUNT, "f4") * np.float32(0.02))
        base_bytes = serialize_canonical({"weight": base})
        path.write_bytes(base_bytes)
        cluster.run_checked([0], "pool", "create", "lab", "--base", path, "--strategy", "average")

        def push_checkpoint(weights, slot):
            weights += generator.standard_normal(ELEMENT_COUNT, "f4") * np.float32(1e-5)
            path.write_bytes(serialize_canonical({"weight": round_to_bf16(weights)}))
            return cluster.run_checked([0], "push", "lab", path, "--checkpoint", "--slot", slot, "--wait", "fleet")

        weights, is_unchanged, pushes = widen_to_f32(base).copy(), np.ones(ELEMENT_COUNT, bool), []
        for _ in range(CHECKPOINT_COUNT):
            pushes.append(push_checkpoint(weights, "run"))
            is_unchanged &= round_to_bf16(weights) == base
        for index in range(OTHER_SLOT_COUNT):
            push_checkpoint(widen_to_f32(base).copy(), f"other-{index}")
        live_id, live_hash = pushes[-1]["contribution_id"], pushes[-1]["payload_hash"]
        assert cluster.get_node_id(0) in pushes[-1]["replicas"], "node 0 is not a named replica"
        assert not list_unchained_hashes(cluster, 0, live_hash), "the last checkpoint is not chained"

        indexes = np.flatnonzero(is_unchanged & (base >> 7 & 255 == DAMAGED_EXPONENT))
        offset = len(base_bytes) - base.nbytes + 2 * int(indexes[len(indexes) // 2])
        find_base_paths = lambda: cluster.list_payload_files(0, blake3(base_bytes).hexdigest())
        if not is_control:
            flip_element_bit(*find_base_paths(), offset)
        cluster.run_checked([0], "retract", "lab", pushes[-2]["contribution_id"], "--wait", "fleet")
        list_forms = lambda: [list_unchained_hashes(cluster, node, live_hash) for node in cluster.nodes]
        assert wait_until(lambda: all(list_forms()), 60), f"not every node has rebased: {list_forms()}"
        print("stored hashes after the rebase:", [hashes[0][:8] for hashes in list_forms()])
        if is_control:
            flip_element_bit(*find_base_paths(), offset)

        push_checkpoint(widen_to_f32(base).copy(), "next")
        is_base_intact = lambda: any(it.read_bytes().startswith(base_bytes) for it in find_base_paths())
        assert wait_until(is_base_intact, 30), "node 0 has not repaired its base"
        cluster.wait_until_ready(cluster.nodes)
        expected_ids = cluster.get_served_set(0, "lab")
        assert live_id in expected_ids, f"node 0 does not serve {live_id}"
        cluster.run_checked([0], "deactivate", "lab", live_id, "--wait", "fleet")
        cluster_module.BINARY = BINARY
        cluster.node_flags.append(f"--scrub-interval={SCRUB_SECONDS}")
        for node in cluster.nodes:
            cluster.signal_nodes([node], signal.SIGTERM)
            cluster.processes.pop(node).wait()
            cluster.start_nodes([node])
            cluster.wait_until_ready([node])
        time.sleep(3 * SCRUB_SECONDS)
        print("stored hashes after the scrubs:", [hashes[0][:8] for hashes in list_forms()])

        cluster.kill_nodes([1, 2])
        for node in (1, 2):
            cluster.wipe_node(node)
        cluster.start_nodes([1, 2])
        cluster.wait_until_ready([0])
        cluster.run_command([0], "activate", "lab", live_id)

        def is_restored():
            return all(cluster.get_served_set(node, "lab") == expected_ids for node in cluster.nodes)

        if wait_until(is_restored, CONVERGENCE_TIMEOUT, 0.5):
            return False
        for node in cluster.nodes:
            served = cluster.get_served_set(node, "lab")
            response = cluster.send_request(node, "GET", f"/v1/payloads/{live_hash}")
            print(
                f"node {node}: serves the checkpoint: {served if isinstance(served, str) else live_id in served}, "
                f"download of its payload: {response.code or response.status}"
            )
        return True


run_check(check_rebase)
