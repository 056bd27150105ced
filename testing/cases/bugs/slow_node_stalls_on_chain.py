"""A node whose link is slower than a run's chained pushes serves one checkpoint for a whole chain's transfer.

Trigger: 4 nodes, one with --max-bandwidth 1MB. One run pushes a 14 MB BF16 checkpoint to its slot each 1.5 s, 80 times.
Each upload has 2.9 MB, so the slow node needs 3 s for one link.
Expected: it publishes each link, or skips to a newer payload. So it publishes at least every 20 s, as when the client
has no cache and every upload has 4 to 6 MB (--control).
With the bug: it publishes nothing for 30 s or more while it receives at its full rate.
"""

import itertools

from storage_support import *

PUSH_COUNT, PUSH_INTERVAL, MAX_PUBLISH_INTERVAL = 80, 1.5, 20
SLOW_NODE, TENSOR_COUNT, ELEMENT_COUNT = 3, 4, 1_800_000


def round_to_bf16(values):
    bits = values.view("u4")
    return ((bits + 0x7FFF + ((bits >> 16) & 1)) >> 16).astype("<u2")


def write_bf16_model(path, tensors):
    header, offset = {}, 0
    for index, values in enumerate(tensors):
        end_offset = offset + 2 * values.size
        header[f"t{index}"] = {"dtype": "BF16", "shape": [values.size], "data_offsets": [offset, end_offset]}
        offset = end_offset
    text = json.dumps(header).encode()
    text += b" " * (-len(text) % 8)
    path.write_bytes(struct.pack("<Q", len(text)) + text + b"".join(round_to_bf16(it).tobytes() for it in tensors))


def create_base_tensors():
    generator = np.random.default_rng(0)
    tensors = [generator.standard_normal(ELEMENT_COUNT + it, "f4") * np.float32(0.02) for it in range(TENSOR_COUNT)]
    return [(round_to_bf16(values).astype("u4") << 16).view("f4") for values in tensors]


def run_command(cluster, *arguments):
    result = cluster.run_client([0], *arguments)
    assert result.returncode == 0, f"{arguments} failed: {result.stderr}"


def check_slow_node(is_control):
    with DiskCluster(4, region_count=1) as cluster:
        cache_directory, model_path = cluster.directory / "cache", cluster.directory / "model.safetensors"
        os.environ["MERGEMESH_CACHE_DIR"] = str(cache_directory)
        tensors, generator = create_base_tensors(), np.random.default_rng(1)
        write_bf16_model(model_path, tensors)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        run_command(cluster, "pool", "create", "chat", "--base", model_path, "--strategy", "average")
        assert wait_until(lambda: cluster.send_request(SLOW_NODE, "GET", "/v1/pools/chat/version").status == 200, 60)
        cluster.signal_nodes([SLOW_NODE], signal.SIGTERM)
        cluster.processes.pop(SLOW_NODE).wait()
        cluster.node_flags += ["--max-bandwidth", "1MB"]
        cluster.start_nodes([SLOW_NODE])
        cluster.wait_until_ready([SLOW_NODE])
        start_time, push_indexes, publication_times = get_time(), {}, {}

        def record_publications():
            while cluster.processes:
                digest = cluster.get_digest(SLOW_NODE, "chat")
                if digest in push_indexes and digest not in publication_times:
                    publication_times[digest] = get_time()
                    print(f"{get_time() - start_time:.0f} s: push {push_indexes[digest]} of {len(push_indexes) - 1}")
                time.sleep(0.2)

        threading.Thread(target=record_publications, daemon=True).start()
        for index in range(PUSH_COUNT):
            if is_control:
                shutil.rmtree(cache_directory / "slots", ignore_errors=True)
            for values in tensors:
                values += generator.standard_normal(values.size, "f4") * np.float32(1e-4)
            path = cluster.directory / f"run-{index}.safetensors"
            write_bf16_model(path, tensors)
            run_command(cluster, "push", "chat", path, "--checkpoint", "--slot", "run", "--wait")
            path.unlink()
            last_digest = cluster.get_digest(0, "chat")
            push_indexes[last_digest] = index
            time.sleep(max(0, start_time + PUSH_INTERVAL * index - get_time()))
        assert wait_until(lambda: last_digest in publication_times, 200), "the last push is not served after 200 s"
        longest_interval = max(end - start for start, end in itertools.pairwise(publication_times.values()))
        print(f"longest interval between two versions of node {SLOW_NODE}: {longest_interval:.0f} s")
        return longest_interval > MAX_PUBLISH_INTERVAL


run_check(check_slow_node)
