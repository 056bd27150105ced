"""On full disks, an upload that is invalid, or a duplicate that needs no space, evicts the payload of the production
channel on its entry node.

Promise: refused pushes evict no retained payload; a write with a client error never takes effect.
Trigger: 3 nodes whose disks have 1 MiB free. Delta 2 (4 MB) is replaced, and `production` has it. A team uploads a
delta of 4 MB whose last element is NaN, through each node in turn, as retries behind a load balancer do. In a
second case it repeats a delta that is live already. Control: no such upload.
Expected: `rollback production` still works, since no upload has added anything.
With the bug: the rollback gives `version_gone`.
"""

from slot_support import *

PIECE_COUNT = 20


def upload_delta(cluster, node, case):
    tensors = create_delta(5)
    if case == "invalid":
        tensors["medium"][-1] = np.nan
    body = encode_tensors(tensors)
    piece_size = -(-len(body) // PIECE_COUNT)

    def generate_pieces():
        for offset in range(0, len(body), piece_size):
            time.sleep(1 / PIECE_COUNT)
            yield body[offset : offset + piece_size]

    connection = http.client.HTTPConnection(f"127.0.2.{node + 1}", HTTP_PORT, timeout=30)
    headers = {"Authorization": f"Bearer {cluster.create_token('other', 'write')}", "Content-Length": len(body)}
    connection.request("POST", "/v1/pools/sum/contributions", generate_pieces(), headers)
    return json.load(connection.getresponse()).get("error", {}).get("code")


def run_uploads(case, is_control):
    with SlotCluster(3, bulk_size=1_000_000, node_flags=["--checkpoint-interval", "1"]) as cluster:
        for node in cluster.nodes:
            cluster.mount_small_disk(node, 96)
        start_cluster(cluster)
        cluster.send_write(0, "POST", "/v1/pools/sum/contributions?slot=math", encode_tensors(create_delta(2)))
        cluster.wait_for_markers(cluster.nodes, [2])
        cluster.run_checked([0], "promote", "sum", "production")
        cluster.push_file(0, 3, "--slot", "math", "--wait", "fleet")
        if case == "duplicate":
            cluster.push_delta(0, 5)
            cluster.wait_for_markers(cluster.nodes, [3, 5])
        count_evictions = lambda: [
            (cluster.directory / f"node-{node}.log").read_text().count("evicting a retained") for node in cluster.nodes
        ]
        filler_paths = []
        for round_index in range(
            3
        ):  # Each upload may first free snapshots and cached models, whose space the next filler takes.
            time.sleep(2)
            for node in cluster.nodes:
                filler_paths.append(cluster.get_data_directory(node) / f"filler-{round_index}")
                filler_paths[-1].write_bytes(
                    bytes(max(0, shutil.disk_usage(cluster.get_data_directory(node)).free - (1 << 20)))
                )
            if not is_control:
                codes = [upload_delta(cluster, node, case) for node in cluster.nodes]
                print(f"errors of the uploads: {codes}; evictions by node: {count_evictions()}")
        [path.unlink() for path in filler_paths]
        time.sleep(2)
        code, result = cluster.run_command([0], "rollback", "sum", "production")
        return [f"{case}: rollback to production: {result}"] if code else []


run_case(__doc__, lambda is_control: run_uploads("invalid", is_control) + run_uploads("duplicate", is_control))
