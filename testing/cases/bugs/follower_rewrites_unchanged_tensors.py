"""A follower writes the whole model for each version, although its file system has reflinks.

Trigger: the output is on XFS, a reader has it mapped, and three pushes change only a small tensor.
Control: the output is on ext4, and no limit applies to the writes.
Expected: each update writes under a quarter of the model, the output is right, and the mapped file never changes.
With the bug: each update writes the whole model.
"""

import mmap
import re

from client_support import start_command
from storage_support import *

ELEMENT_COUNTS = {"head": MIB // 4, "layers": 8 * MIB}
READER_DISK = 9


def count_written_bytes(process):
    return int(re.search(r"wchar: (\d+)", Path(f"/proc/{process.pid}/io").read_text())[1])


def find_faults(is_control):
    with DiskCluster(3) as cluster:
        cluster.mount_disk(READER_DISK, "ext4" if is_control else "xfs", 400)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        base = create_random_tensors(0, ELEMENT_COUNTS, 1)
        cluster.send_write(0, "PUT", "/v1/pools/lab?strategy=task_arithmetic", base)
        path, faults, mappings = cluster.get_data_directory(READER_DISK) / "served.safetensors", [], []
        follower = start_command(cluster, [0], "pull", "lab", "--output", path, "--follow")
        try:
            update = json.loads(follower.stdout.readline())
            for seed in range(1, 4):
                with path.open("rb") as file:
                    mappings.append((mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ), update["model_hash"]))
                first_count = count_written_bytes(follower)
                delta = create_random_tensors(seed, {"head": ELEMENT_COUNTS["head"]})
                cluster.send_write(0, "POST", "/v1/pools/lab/contributions", delta)
                update = json.loads(follower.stdout.readline())
                share = (count_written_bytes(follower) - first_count) / update["size"]
                print(f"an update has written {share:.1%} of the model")
                faults += [f"it has written {share:.0%}"] * (share > 0.25 and not is_control)
                faults += ["the output is wrong"] * (blake3(path.read_bytes()).hexdigest() != update["model_hash"])
            is_intact = all(blake3(mapping).hexdigest() == model_hash for mapping, model_hash in mappings)
            return faults + ["a mapped file has changed"] * (not is_intact)
        finally:
            follower.kill()
            follower.communicate()
            for mapping, _ in mappings:
                mapping.close()


def has_violation(is_control):
    faults = find_faults(is_control)
    print(*faults, sep="\n")
    return bool(faults)


run_check(has_violation)
