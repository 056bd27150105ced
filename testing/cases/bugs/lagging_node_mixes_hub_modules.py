"""A cookie keeps a sentence-transformers 3.3 load at one version on every node (docs/reference/hub-protocol.md).

Trigger: a client has cached a version with one contribution. Node 3 is cut off from its peers, another delta is pushed, and the
first is retracted. A load balancer that forwards cookies sends the next load to node 0, and from the tokenizer on to node 3.
HUB_CLIENT_PYTHON names an interpreter with sentence-transformers 3.3. The control has no partition.
Expected: one version, or an error.
With the bug: node 3 redirects the tokenizer to its own commit despite the cookie, which moves the client's refs/main. It
then refuses the modules, so the client takes them from that commit: the new transformer with the retracted Dense module.
"""

from hub_support import *


def run_test(is_control):
    interpreter = find_old_hub_interpreter()
    with Cluster(4) as cluster:
        start_cluster(cluster)
        create_embedder_pool(cluster, interpreter)
        contribution_id, is_armed, has_switched = push_biases(cluster), threading.Event(), threading.Event()

        def select_node(path):
            if is_armed.is_set() and "tokenizer" in path:
                has_switched.set()
            return 3 * has_switched.is_set()

        url = start_balancer(select_node)
        assert load_biases(cluster, interpreter, url) == ["0.03125"] * 2
        if not is_control:
            cluster.isolate_nodes([3])
        other_path = cluster.directory / "other.safetensors"
        other_path.write_bytes(encode_tensors({"pooler.dense.bias": np.full(32, 0.01, "f4")}))
        run_successfully(cluster, [0], "push", "embedder", other_path, "--wait")
        run_successfully(cluster, [0], "retract", "embedder", contribution_id, "--wait")
        is_armed.set()
        biases = load_biases(cluster, interpreter, url)
        assert biases or not is_control
        return ["the loaded model mixes two versions"] * (len(set(biases)) > 1)


run_script(run_test)
