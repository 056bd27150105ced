"""After a rebuild, a node's version log still lists its wrong model hashes.

Promise: nodes report one model hash for one set digest. The changelog says that a node that has computed a wrong
model no longer keeps its hash in the history.
Trigger: as in history_keeps_wrong_hash. Node 0 merges one or two versions wrongly, and then rebuilds `latest`.
Expected: each entry of `GET /v1/pools/chat/log` at node 0 has the fleet's model hash for its digest, or none.
With the bug: one or two entries have the wrong hash, without any mark, although `/manifest` has the right one.
Control: the trim is unchanged.
"""

from blake3 import blake3

from merge_support import *

ELEMENT_COUNT, POOL_PATH, CHECKSUM_SIZE = 1 << 19, "/v1/pools/chat", 32


def flip_trim_bit(cluster, node):
    """The summary ends with the varints of the trim's magnitude (5 bytes) and last index, and then with its checksum."""
    directory = cluster.get_data_directory(node)
    summary_paths = wait_until(lambda: list((directory / "scans").iterdir()))
    assert summary_paths and len(summary_paths) == 1, f"expected one summary, got {summary_paths}"
    payload_paths = wait_until(lambda: list((directory / "payloads").glob(f"*.{summary_paths[0].name}*")))
    assert payload_paths, "the payload is not durable"
    stored_hash, content = bytes.fromhex(payload_paths[0].name.split(".")[0]), summary_paths[0].read_bytes()
    summary = bytearray(content[:-CHECKSUM_SIZE])
    index_start = next(offset for offset in range(len(summary) - 1, 0, -1) if summary[offset - 1] < 0x80)
    summary[index_start - 3] ^= 0x10
    summary_paths[0].write_bytes(summary + blake3(stored_hash + summary).digest())


def run_scenario(is_control):
    generator = np.random.default_rng(0)

    def run_command(*arguments):
        result = cluster.run_client([0], "--json", *arguments, "--wait", "fleet")
        assert result.returncode == 0, result.stdout
        return json.loads(result.stdout)

    def push_delta(*flags):
        path = cluster.directory / "delta.safetensors"
        path.write_bytes(encode_tensors({"weight": generator.standard_normal(ELEMENT_COUNT, "f4") * np.float32(0.01)}))
        return run_command("push", "chat", path, *flags)["contribution_id"]

    def get_agreed_version():
        versions = [cluster.send_request(node, "GET", f"{POOL_PATH}/version").body for node in cluster.nodes]
        return len({version.get("model_hash") for version in versions}) == 1 and versions[0]

    with Cluster(3) as cluster:
        os.environ["MERGEMESH_CACHE_DIR"] = str(cluster.directory / "cache")
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(
            0,
            "PUT",
            f"{POOL_PATH}?strategy=ties&density=0.2",
            encode_tensors({"weight": generator.standard_normal(ELEMENT_COUNT, "f4")}),
        )
        contribution_id = push_delta("--stage")
        if not is_control:
            flip_trim_bit(cluster, 0)
        run_command("activate", "chat", contribution_id)
        push_delta()
        assert wait_until(get_agreed_version, 60, 0.5), "node 0 has not repaired its model"
        list_entries = lambda node: cluster.send_request(node, "GET", f"{POOL_PATH}/log").body["versions"]
        expected_hashes = {entry["set_digest"]: entry["model_hash"] for entry in list_entries(1)}
        violation_count = 0
        for entry in list_entries(0):
            expected_hash = expected_hashes.get(entry["set_digest"])
            if expected_hash and entry.get("model_hash") not in (None, expected_hash):
                print(f"sequence {entry['sequence']} has model hash {entry['model_hash']}, expected {expected_hash}")
                violation_count += 1
        return violation_count


if __name__ == "__main__":
    run_case(__doc__, run_scenario)
