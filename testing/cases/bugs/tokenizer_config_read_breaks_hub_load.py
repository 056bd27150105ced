"""A cookie keeps a sentence-transformers 3.3 load at one version, while writes flow (docs/reference/hub-protocol.md).

Trigger: tokenizer_config.json has no tokenizer_class, so AutoTokenizer reads config.json again. A worker loads its cached
transformer. Before it loads the tokenizer, a push is published. A second worker with the same cache loads that version
before the first requests its modules.
One node, no fault. HUB_CLIENT_PYTHON names an interpreter with sentence-transformers 3.3. The control has tokenizer_class.
Expected: the first worker gets one version.
With the bug: the cookie becomes Ambiguous, the node refuses the modules, and the worker takes the new Dense module from
the cache. With SINGLE_WORKER=1 there is no second worker, and the load fails with FileNotFoundError.
"""

from hub_support import *


def run_test(is_control):
    interpreter = find_old_hub_interpreter()
    with Cluster(3) as cluster:
        start_cluster(cluster)
        create_embedder_pool(
            cluster, interpreter, {"tokenizer_class": "BertTokenizer"} if is_control else {"do_lower_case": True}
        )
        assert load_biases(cluster, interpreter, get_url(0)) == ["0.0"] * 2
        has_pushed, has_loaded = threading.Lock(), threading.Lock()

        def select_node(path):
            if "tokenizer" in path and has_pushed.acquire(blocking=False):
                push_biases(cluster)
            if "/revision/" in path and not os.environ.get("SINGLE_WORKER") and has_loaded.acquire(blocking=False):
                load_biases(cluster, interpreter, get_url(0))
            return 0

        biases = load_biases(cluster, interpreter, start_balancer(select_node))
        assert has_pushed.locked()
        return [f"the first worker got {biases or 'an error'}"] * (len(set(biases)) != 1)


run_script(run_test)
