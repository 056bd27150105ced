"""A name is redirected to its commit, so a download keeps one version while writes flow (docs/reference/hub-protocol.md).

Trigger: a model above --hub-file-limit is loaded with sentence-transformers 5.1, transformers 4.57 and huggingface_hub 0.36,
which HUB_0_36_PYTHON names. A push is published between the index and the shards. One node, no fault. The control has no push.
Expected: one version, or an error.
With the bug: transformers 4.57 resolves the name for its shards through /api/models, which ignores the load and the cookie.
The shards are of the new version, and the cookie gives the Dense module of the old one.
"""

from hub_support import *


def run_test(is_control):
    interpreter = os.environ["HUB_0_36_PYTHON"]
    with Cluster(3, node_flags=["--hub-file-limit", "1"]) as cluster:
        start_cluster(cluster)
        create_embedder_pool(cluster, interpreter)
        has_pushed = threading.Lock()

        def select_node(path):
            if not is_control and path.endswith("/revision/main") and has_pushed.acquire(blocking=False):
                push_biases(cluster)
            return 0

        biases = load_biases(cluster, interpreter, start_balancer(select_node))
        assert biases if is_control else has_pushed.locked()
        return ["the loaded model mixes two versions"] * (len(set(biases)) > 1)


run_script(run_test)
