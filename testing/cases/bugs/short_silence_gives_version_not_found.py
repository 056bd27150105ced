"""Any node serves a version by digest, and reports that one does not exist only after asking its peers.

Trigger: node 3 joined after the version was published, so it lacks the manifest. Its peer traffic is dropped for 3
s, less than the 7 s after which a link closes, during `pull --version DIGEST` with the URLs of node 3 and node 0.
Expected: a transient error, so that the command retries or uses node 0.
With the bug: 404 `version_not_found` after 2 s, although no peer has answered. The command fails without trying
node 0.
Control: no packet is dropped.
"""

from history_support import *


def run_scenario(cluster, is_control):
    cluster.kill_nodes([3])
    cluster.wipe_node(3)
    push_file(cluster, 0, 0, "--wait")
    digest = cluster.send_request(0, "GET", f"{POOL_PATH}/version").body["set_digest"]
    push_file(cluster, 0, 3, "--wait")
    cluster.start_nodes([3])
    cluster.wait_until_ready([3])
    cluster.wait_for_markers(cluster.nodes, [0, 3])
    time.sleep(2)
    cluster.isolate_nodes([] if is_control else [3])
    heal = threading.Timer(3, cluster.block_pairs, [[]])
    heal.start()
    result = cluster.run_client(
        [3, 0], "--json", "pull", "sum", "--version", digest, "--output", cluster.directory / "model.safetensors"
    )
    heal.join()
    print(f"pull exits with {result.returncode}: {result.stdout[:300]}")
    return int(result.returncode != 0)


run_case(run_scenario, 4)
