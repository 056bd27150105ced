"""After a rebuild, a node keeps its wrong model hashes if its wall clock has stepped back.

Promise: nodes report one model hash for one set digest (14), and no guarantee depends on clocks (fleet.md).
versions.md: `model_hash` is null for the versions before the node's last rebuild.
Trigger: as in log_keeps_wrong_hash, node 0 merges wrongly, as with faulty hardware. Its clock is 60 s ahead, and is
corrected between the wrong publication and the rebuild.
Expected: `/log` and `/manifest` at node 0 have the fleet's model hash for each digest, or none.
With the bug: they have the wrong hash, since `convert_entry` and `correct_model_hash` compare wall clock times.
Control: the clock stays 60 s ahead.
"""

from blake3 import blake3

from merge_support import *

ELEMENT_COUNT, POOL_PATH, CHECKSUM_SIZE = 1 << 19, "/v1/pools/chat", 32
CLOCK_SOURCE = """
#define _GNU_SOURCE
#include <errno.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock_id, time), saved_errno = errno;
    if (result == 0 && clock_id == CLOCK_REALTIME && access(MARKER_PATH, F_OK) != 0) time->tv_sec += 60;
    errno = saved_errno;
    return result;
}
"""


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
        library_path, marker_path = cluster.directory / "clock_offset.so", cluster.directory / "corrected"
        command = ["cc", "-shared", "-fPIC", f'-DMARKER_PATH="{marker_path}"', "-x", "c", "-o", library_path, "-"]
        subprocess.run(command, input=CLOCK_SOURCE, text=True, check=True)
        os.environ["LD_PRELOAD"] = str(library_path)
        cluster.start_nodes([0])
        del os.environ["LD_PRELOAD"]
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(
            0,
            "PUT",
            f"{POOL_PATH}?strategy=ties&density=0.2",
            encode_tensors({"weight": generator.standard_normal(ELEMENT_COUNT, "f4")}),
        )
        contribution_id = push_delta("--stage")
        flip_trim_bit(cluster, 0)
        events = cluster.open_request(0, "GET", f"{POOL_PATH}/events")
        cluster.send_write(0, "POST", f"{POOL_PATH}/contributions/{contribution_id}/activate")
        next(line for line in events if contribution_id.encode() in line)
        if not is_control:
            marker_path.touch()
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
                for resource in ("manifest", "model"):
                    response = cluster.send_request(0, "GET", f"{POOL_PATH}/{resource}?version={entry['set_digest']}")
                    model_hash = response.headers.get("X-Model-Hash") or (response.body or {}).get("model_hash")
                    print(f"/{resource} gives {response.status} {model_hash or response.body}")
        return violation_count


if __name__ == "__main__":
    run_case(__doc__, run_scenario)
