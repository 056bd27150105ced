"""transformers 4 loads a model without its `generation_config.json` if that request meets a node that is starting.

HUB_CLIENT_PYTHON must have transformers 4.46 and huggingface_hub 0.26.
Promise: hub-protocol.md (a load by commit gives one whole current version or an error).
Trigger: a load balancer sends the requests for `generation_config.json` to a restarted node that is catching up.
Expected: the model has the pool's generation settings, or the load fails.
With the bug: the library takes the error for an absent file, and uses the default settings.
`--control` sends every request to a ready node.
"""

from hub_support import *

CREATE_PROGRAM = """
import sys, transformers
config = transformers.GPT2Config(vocab_size=64, n_embd=16, n_layer=1, n_head=2)
model = transformers.GPT2LMHeadModel(config)
model.generation_config.max_new_tokens = 77
model.save_pretrained(sys.argv[1])
"""
LOAD_PROGRAM = """
import sys, transformers
model = transformers.AutoModelForCausalLM.from_pretrained("mergemesh/chat", revision=sys.argv[1])
print(model.generation_config.max_new_tokens)
"""


def run_test(is_control):
    import mergemesh

    interpreter = os.environ.get("HUB_CLIENT_PYTHON", sys.executable)
    with Cluster(4) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        subprocess.run([interpreter, "-c", CREATE_PROGRAM, cluster.directory / "base"], check=True)
        mergemesh.Client(get_url(0), cluster.token).create_pool("chat", cluster.directory / "base", strategy="average")
        assert wait_until(lambda: cluster.send_request(0, "GET", "/api/models/mergemesh/chat").status == 200)
        commit = cluster.send_request(0, "GET", "/api/models/mergemesh/chat").body["sha"]
        cluster.kill_nodes([3])
        cluster.isolate_nodes([3])
        cluster.start_nodes([3])
        assert wait_until(lambda: cluster.send_request(3, "GET", "/readyz").status == 503)
        url = start_balancer(lambda path: 3 if "generation_config.json" in path and not is_control else 0)
        variables = {"HF_ENDPOINT": url, "HF_TOKEN": cluster.token, "HF_HOME": str(cluster.directory / "hub")}
        command = [interpreter, "-c", LOAD_PROGRAM, commit]
        process = subprocess.run(command, env=os.environ | variables, capture_output=True, text=True, timeout=120)
        assert process.returncode == 0 or not is_control, process.stderr
        value = process.stdout.strip()
        return [f"max_new_tokens is {value} instead of 77"] * (process.returncode == 0 and value != "77")


run_script(run_test)
