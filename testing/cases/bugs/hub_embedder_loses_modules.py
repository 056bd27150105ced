"""sentence-transformers 3.3 loads a model without its Dense module if one request meets a node that is starting.

HUB_CLIENT_PYTHON must have sentence-transformers 3.3, transformers 4.46 and huggingface_hub 0.26.
Promise: hub-protocol.md: "A load by commit gives one whole current version or an error, with any client and behind a
load balancer".
Trigger: a node has restarted and is still catching up. A load balancer sends it the first request for `modules.json`,
and every other request to a ready node. The load is by commit. With `REVISION=main` it is by name, with a warm cache.
Expected: the model has its 3 modules, or the load fails.
With the bug: the node answers `RevisionNotFound`, which the client neither retries nor answers from its cache. The
library takes every error for an absent file, and builds the encoder with mean pooling and no Dense module.
Control: the balancer sends every request to a ready node.
"""

from hub_support import *

MODULE_PROGRAM = """
import sys, sentence_transformers
model = sentence_transformers.SentenceTransformer("mergemesh/embedder", revision=sys.argv[1])
print(*(type(module).__name__ for module in model))
"""


def run_test(is_control):
    interpreter = os.environ.get("HUB_CLIENT_PYTHON", sys.executable)
    with Cluster(4) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        create_embedder_pool(cluster, interpreter)
        push_biases(cluster)
        commit = cluster.send_request(0, "GET", "/api/models/mergemesh/embedder").body["sha"]
        revision = os.environ.get("REVISION", commit)

        def load_modules(url):
            variables = {"HF_ENDPOINT": url, "HF_TOKEN": cluster.token, "HF_HOME": str(cluster.directory / "hub")}
            command = [interpreter, "-c", MODULE_PROGRAM, revision]
            process = subprocess.run(command, env=os.environ | variables, capture_output=True, text=True, timeout=120)
            assert process.returncode == 0 or not is_control, process.stderr
            print(f"status {process.returncode}, modules: {process.stdout.strip()}")
            return process.stdout.split()

        if revision != commit:
            assert "Dense" in load_modules(get_url(0))
        cluster.kill_nodes([3])
        cluster.isolate_nodes([3])
        cluster.start_nodes([3])
        assert wait_until(lambda: cluster.send_request(3, "GET", "/readyz").status == 503)
        first_nodes = [] if is_control else [3]
        url = start_balancer(lambda path: first_nodes.pop() if first_nodes and "modules.json" in path else 0)
        modules = load_modules(url)
        return ["the load has succeeded without the Dense module"] * (bool(modules) and "Dense" not in modules)


run_script(run_test)
