"""Replacing every node loses the most recent versions, and keeps far older ones, once the version logs are full.

Promise: "Earlier versions survive ... the replacement of every node" (CHANGELOG.md). A node keeps the manifests of
about its last 60,000 versions, which is 20 days, and as many copies. A stopping node warns if no peer has its
manifests.
Trigger: a pool publishes 66,000 versions, and every node is replaced. It publishes 66,000 more, and every node is
replaced again, each time by the steps of "Replacing a node". Weight changes of one contribution make the versions.
Expected: the versions from the last seconds before the second replacement are served by digest.
With the bug: they give `version_not_found` on every node, although versions from before the first replacement are
served.
Control: the pool publishes 100 versions before the first replacement, so the copies do not fill their log. The
script takes about 6 minutes, and needs root for a tmpfs.
"""

import itertools

from operations import *

FULL_LOG_VERSION_COUNT = 66_000
WRITER_COUNT = 3
SAMPLE_COUNT = 20
weight_indexes = itertools.count(1)


def get_last_sequence(cluster, node):
    return cluster.send_request(node, "GET", "/v1/pools/sum/log?limit=1").body["versions"][0]["sequence"]


def publish_versions(cluster, contribution_ids, version_count):
    """Changes weights until each node has published `version_count` versions. Returns the digests of further versions."""
    end_sequences = {node: get_last_sequence(cluster, node) + version_count for node in cluster.nodes}
    stop_event = threading.Event()

    def create_path(contribution_id):
        return f"/v1/pools/sum/contributions/{contribution_id}/activate?weight={1 + next(weight_indexes) / 1024}"

    def change_weights(contribution_id):
        while not stop_event.is_set():
            cluster.send_request(0, "POST", create_path(contribution_id))

    threads = [threading.Thread(target=change_weights, args=[key], daemon=True) for key in contribution_ids]
    for thread in threads:
        thread.start()
    is_complete = lambda: all(get_last_sequence(cluster, node) >= end for node, end in end_sequences.items())
    assert wait_until(is_complete, 900, 0.5), f"fewer than {version_count} versions were published in 900 s"
    stop_event.set()
    for thread in threads:
        thread.join()
    digests = []
    for _ in range(SAMPLE_COUNT):
        cluster.send_write(0, "POST", create_path(contribution_ids[0]))
        time.sleep(0.2)
        digests.append(cluster.send_request(0, "GET", "/v1/pools/sum/version").body["set_digest"])
    # The last version stays `latest`, so every new node publishes it.
    return digests[:-1]


def count_results(cluster, digests):
    counts = collections.Counter()
    for digest in digests:
        counts[cluster.send_request(0, "GET", f"/v1/pools/sum/model?version={digest}").code or "served"] += 1
        time.sleep(0.25)  # A team may query the fleet 10 times a second.
    return counts


def check_case(is_control):
    with OperatedCluster(3, region_count=1, node_flags=["--log-level", "warn"]) as cluster:
        for node in cluster.nodes:
            cluster.mount_small_disk(node, 400)
        cluster.wipe_node = lambda node: subprocess.run(
            ["find", cluster.get_data_directory(node), "-mindepth", "1", "-delete"], check=True
        )
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        encode_values = lambda values: encode_tensors({"weight": np.asarray(values, "f4")})
        cluster.send_write(0, "PUT", "/v1/pools/sum?strategy=task_arithmetic", encode_values(np.arange(8) * 100))
        contribution_ids = [
            cluster.send_write(0, "POST", "/v1/pools/sum/contributions", encode_values(row))["contribution_id"]
            for row in np.eye(WRITER_COUNT, 8)
        ]
        samples = []
        for version_count in (100 if is_control else FULL_LOG_VERSION_COUNT, FULL_LOG_VERSION_COUNT):
            samples.append(publish_versions(cluster, contribution_ids, version_count))
            assert set(count_results(cluster, samples[-1])) == {"served"}, "a version is missing before the replacement"
            for node in cluster.nodes:
                cluster.replace_node(node)
            print(
                "after a replacement of every node:",
                [count_results(cluster, digests) for digests in samples],
                flush=True,
            )
        logs = [(cluster.directory / f"node-{node}.log").read_text() for node in cluster.nodes]
        print("warnings about the history:", sum(log.count("version history") for log in logs))
        lost_count = count_results(cluster, samples[-1])["version_not_found"]
        return [f"{lost_count} of the {len(samples[-1])} most recent versions are lost"] * (lost_count > 0)


run_case(check_case)
