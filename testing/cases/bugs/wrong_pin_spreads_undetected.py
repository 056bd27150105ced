"""One node's wrong model becomes a channel's model on every node, and stays so after that node is detected and
repaired.

Promise: a wrong model is detected and rebuilt,, equal digests give identical bytes.
Trigger: node 0 finds a wrong trim for a staged delta, as faulty hardware would. The script simulates that by
flipping one bit of the trim in the node's `scans/` file, with a matching checksum. A client tries the delta with
`with=ID` at node 0, promotes that digest, and activates the delta.
Expected: a healthy node serves one model for the digest, or refuses the channel, once it has merged that set
itself.
With the bug: node 0's `latest` raises an alarm and is rebuilt. Every node then serves the right model as `latest`,
and the wrong one under the same digest for `version=DIGEST` and for the channel. Nothing names the channel, and
`status --fleet` exits with 0. --control leaves the trim unchanged.
"""

from blake3 import blake3

from merge_support import *

ELEMENT_COUNT, POOL_PATH, REPAIR_TIMEOUT = 1 << 19, "/v1/pools/chat", 30
CHECKSUM_SIZE = 32


def flip_trim_bit(cluster, node):
    """The summary ends with the varints of the trim's magnitude (5 bytes) and last index, and then with its checksum."""
    directory = cluster.get_data_directory(node)
    summary_paths = wait_until(lambda: list((directory / "scans").iterdir()))
    assert summary_paths and len(summary_paths) == 1, f"expected one summary, got {summary_paths}"
    payload_paths = wait_until(lambda: list((directory / "payloads").glob(f"*.{summary_paths[0].name}*")))
    assert payload_paths, "the payload is not durable"
    stored_hash, content = bytes.fromhex(payload_paths[0].name.split(".")[0]), summary_paths[0].read_bytes()
    summary = bytearray(content[:-CHECKSUM_SIZE])
    assert blake3(stored_hash + summary).digest() == content[-CHECKSUM_SIZE:], "the summary has another format"
    index_start = next(offset for offset in range(len(summary) - 1, 0, -1) if summary[offset - 1] < 0x80)
    summary[index_start - 3] ^= 0x10
    summary_paths[0].write_bytes(summary + blake3(stored_hash + summary).digest())


def get_model_hashes(cluster, node, set_digest):
    """Returns the hash of the bytes that `node` serves under `set_digest`, by the requested version."""
    responses = {
        version: cluster.send_request(node, "GET", f"{POOL_PATH}/model?version={version}")
        for version in ("latest", set_digest, "production")
    }
    is_served = lambda response: response.status == 200 and response.headers["X-Set-Digest"] == set_digest
    return {
        version[:10]: blake3(response.body).hexdigest()[:12]
        for version, response in responses.items()
        if is_served(response)
    }


def run_scenario(is_control):
    generator = np.random.default_rng(0)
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
        delta_path = cluster.directory / "delta.safetensors"
        delta_path.write_bytes(
            encode_tensors({"weight": generator.standard_normal(ELEMENT_COUNT, "f4") * np.float32(0.01)})
        )
        push = cluster.run_client([0], "--json", "push", "chat", delta_path, "--stage", "--wait", "fleet")
        assert push.returncode == 0, push.stdout
        contribution_id = json.loads(push.stdout)["contribution_id"]
        if not is_control:
            flip_trim_bit(cluster, 0)
        set_digest = cluster.send_request(0, "GET", f"{POOL_PATH}/model?with={contribution_id}").headers["X-Set-Digest"]
        promotion = cluster.send_request(0, "POST", f"{POOL_PATH}/channels/production?version={set_digest}")
        print(f"promotion: {promotion.status}")
        cluster.send_write(0, "POST", f"{POOL_PATH}/contributions/{contribution_id}/activate")

        def count_distinct_models():
            return len(
                {value for node in cluster.nodes for value in get_model_hashes(cluster, node, set_digest).values()}
            )

        assert wait_until(
            lambda: all("latest" in get_model_hashes(cluster, node, set_digest) for node in cluster.nodes)
        ), "the set is not published"
        is_repaired = wait_until(lambda: count_distinct_models() == 1, REPAIR_TIMEOUT, 1)
        for node in cluster.nodes:
            print(f"node {node}, digest {set_digest[:12]}: {get_model_hashes(cluster, node, set_digest)}")
        status = cluster.run_client(cluster.nodes, "status", "--fleet")
        print(f"status --fleet exits with {status.returncode}")
        return int(not is_repaired)


if __name__ == "__main__":
    run_case(__doc__, run_scenario)
