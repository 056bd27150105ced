"""A full node whose memory holds one model serves retractions whose patches do not fit in memory (promise 12).

Trigger: every node has `--memory-limit 128` and a model of 64 MiB. Each delta changes all bits of every element, so
a version does not fit beside the served one. Node 0 has a stalled download, and another program fills its disk
before each retraction.
Expected: node 0 serves the version after each retraction, with its peers' bytes. `--control` leaves the disk free.
"""

from storage_support import *

ELEMENT_COUNTS = {"weight": 16 * MIB}


def start_download(cluster, node):
    return cluster.open_request(node, "GET", "/v1/pools/lab/model", None, None, 60)


def hash_download(response):
    """Returns None if the download fails."""
    try:
        return hashlib.sha256(response.read()).digest() if response.status == 200 else None
    except (http.client.HTTPException, OSError):
        return None


def check_retractions(is_control):
    with DiskCluster(4, region_count=1, node_flags=["--memory-limit=128", "--merge-memory=42"]) as cluster:
        cluster.mount_disk(0, "tmpfs", 600)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        cluster.send_write(1, "PUT", "/v1/pools/lab?strategy=average", create_random_tensors(0, ELEMENT_COUNTS))
        deltas = [create_random_tensors(seed, ELEMENT_COUNTS) for seed in range(1, 5)]
        ids = [cluster.send_write(1, "POST", "/v1/pools/lab/contributions", it)["contribution_id"] for it in deltas]
        cluster.wait_for_set(cluster.nodes, set(ids), "lab")
        stalled_download, first_hash = start_download(cluster, 0), hash_download(start_download(cluster, 1))
        while ids:
            if not is_control:
                cluster.fill_disk(0, 0)
            cluster.send_write(1, "DELETE", f"/v1/pools/lab/contributions/{ids.pop()}")
            cluster.wait_for_set([1], set(ids), "lab")
            if not wait_until(lambda: cluster.get_digest(0, "lab") == cluster.get_digest(1, "lab"), 60):
                print(f"with {len(ids)} contributions, node 0 has {cluster.get_digest(0, 'lab')}")
                return True
            if hash_download(start_download(cluster, 0)) != hash_download(start_download(cluster, 1)):
                print(f"with {len(ids)} contributions, node 0 serves other bytes")
                return True
        return hash_download(stalled_download) not in (first_hash, None)


run_check(check_retractions)
