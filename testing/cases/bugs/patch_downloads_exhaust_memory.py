"""Each download of a patch chain buffers up to 4 MiB of every patch of the chain, twice, so a few readers abort the
node.

Promise: memory stays within the documented bounds, also under memory limits (docs/reference/capacity.md: concurrent downloads
share up to 256 MiB, and at most a twelfth of the memory).
Trigger: plain use with the default settings. The nodes have a resource limit of 2 GiB (ulimit -d). The deltas of a
pool change one tensor of a 128 MiB model, and a follower pulls each of 24 versions. Then 32 clients that have the
first version request the latest with `A-IM: mergemesh-patch`, as `pull` does, and each reads its response at 20
MB/s.
Expected: every download completes, and the node keeps running.
With the bug: the node aborts with "memory allocation of N bytes failed". Without the limit it takes about 4 GiB.
--control lets the same clients download the whole model.
"""

from merge_support import *

MEMORY_LIMIT_MIB = int(os.environ.get("MEMORY_LIMIT_MIB", 2048))
BODY_SIZE, HEAD_SIZE, VERSION_COUNT, CLIENT_COUNT, READ_RATE = 31 << 20, 1 << 20, 24, 32, 20e6
POOL_PATH = "/v1/pools/chat"


def download_model(cluster, reference_hash, accepts_patches=True, read_rate=INFINITY):
    """Returns the status, the model hash and the count of patches, or None if the connection is lost."""
    headers = {"Authorization": f"Bearer {cluster.token}"} | ({"A-IM": "mergemesh-patch"} if accepts_patches else {})
    headers |= {"If-None-Match": f'"{reference_hash}"'} if reference_hash else {}
    connection = http.client.HTTPConnection("127.0.2.1", HTTP_PORT, timeout=60)
    try:
        connection.request("GET", f"{POOL_PATH}/model", headers=headers)
        with connection.getresponse() as response:
            while piece := response.read(1 << 20):
                time.sleep(len(piece) / read_rate)
            return response.status, response.headers["X-Model-Hash"], response.headers["X-Patch-Count"]
    except (OSError, http.client.HTTPException):
        return None


def run_scenario(is_control):
    generator = np.random.default_rng(0)
    with Cluster(3) as cluster:
        start_limited_nodes(cluster, MEMORY_LIMIT_MIB)
        base = {
            "classifier": generator.standard_normal(HEAD_SIZE, "f4") * np.float32(0.02),
            "encoder": generator.standard_normal(BODY_SIZE, "f4"),
        }
        cluster.send_write(0, "PUT", f"{POOL_PATH}?strategy=task_arithmetic", encode_tensors(base))
        assert wait_until(lambda: cluster.send_request(0, "GET", f"{POOL_PATH}/version").status == 200), (
            "the pool is not served"
        )
        first_hash = model_hash = download_model(cluster, None)[1]
        for _ in range(VERSION_COUNT):
            delta = encode_tensors({"classifier": generator.standard_normal(HEAD_SIZE, "f4") * np.float32(0.002)})
            contribution_id = cluster.send_write(0, "POST", f"{POOL_PATH}/contributions", delta)["contribution_id"]
            assert cluster.send_request(0, "GET", f"{POOL_PATH}/wait?includes={contribution_id}", timeout=30).body[
                "complete"
            ]
            model_hash = download_model(cluster, model_hash)[1]

        results, peak_mib = [], read_anonymous_mib(cluster, 0)
        print(f"before the downloads: {peak_mib} MiB")
        run_client = lambda: results.append(download_model(cluster, first_hash, not is_control, READ_RATE))
        threads = [threading.Thread(target=run_client) for _ in range(CLIENT_COUNT)]
        for thread in threads:
            thread.start()
        while any(thread.is_alive() for thread in threads):
            if not list_ended_nodes(cluster):
                peak_mib = max(peak_mib, read_anonymous_mib(cluster, 0))
            time.sleep(0.02)
        print(
            f"peak: {peak_mib} MiB; (status, patch count) of the downloads: {collections.Counter(result and result[::2] for result in results)}"
        )
        ended_nodes = wait_until(lambda: list_ended_nodes(cluster), 2) or []
        print(*(describe_end(cluster, node) for node in ended_nodes), sep="\n")
        return len(ended_nodes)


if __name__ == "__main__":
    run_case(__doc__, run_scenario)
