"""On disks that are full of expirable payloads, no earlier version can be pinned or promoted.

docs/reference/retention.md: "A push, a pin or a new pool evicts only if it then fits, and otherwise gets `disk_full`."
Trigger: the disks of 3 nodes are full, and retain 72 MiB of replaced payloads. The model has 8 MiB. An admin pins
the version before `latest` by its digest, and promotes the one before that. Every node holds their payloads.
Expected: both evict other payloads, as a pin of `latest` does. The release 1060378 gives no `disk_full`.
With the bug: both give `disk_full`, "this node cannot write the version's model", at every node.
Control: the disks have free space.
"""

from storage_support import *

ELEMENT_COUNT = 4 * MIB
PUSH_PATH = "/v1/pools/lab/contributions?slot=run"


def create_file(seed):
    values = np.random.default_rng(seed).standard_normal(ELEMENT_COUNT, "f4") * np.float32(0.01 if seed else 1)
    return serialize_canonical({"weight": round_to_bf16(values)})


def check_pins(is_control):
    with DiskCluster(3, node_flags=["--retention-percent", "50"]) as cluster:
        for node in cluster.nodes:
            cluster.mount_disk(node, "tmpfs", 320)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(0, "PUT", "/v1/pools/lab?strategy=task_arithmetic", create_file(0))
        digests = []
        for seed in range(1, 11):
            push = cluster.send_write(0, "POST", PUSH_PATH, create_file(seed))
            cluster.wait_for_set(cluster.nodes, {push["contribution_id"]}, "lab")
            digests.append(cluster.get_digest(0, "lab"))
        # A restart deletes the spare model files, and the next upload returns the reserve's excess.
        time.sleep(6)
        cluster.kill_nodes(cluster.nodes)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        for node in cluster.nodes:
            cluster.send_request(node, "POST", PUSH_PATH, create_file(1)[:MIB])
        time.sleep(3)
        for node in [] if is_control else cluster.nodes:
            cluster.fill_disk(node, MIB)

        codes = []
        for command, name, digest in (("pin", "paper", digests[-2]), ("promote", "production", digests[-3])):
            arguments = ("--retry-timeout", "8s", command, "lab", name, "--version", digest)
            code, result = cluster.run_command(cluster.nodes, *arguments)
            print(f"{command}: {result if code else 'ok'}")
            codes.append(code)
        return "disk_full" in codes


run_check(check_pins)
