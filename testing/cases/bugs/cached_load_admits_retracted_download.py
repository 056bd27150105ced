"""A token that has never requested any weights from a node downloads a retracted version from it.

Promise: after a retraction, only a token whose download of that version was running may continue. With
huggingface_hub 2.9, `force_download=True` so gives the node's version or an error
(force_download_loads_old_version).
Trigger: as in force_download_loads_old_version, but the load before the retraction finds its files in the cache,
and so sends only HEAD requests. It has ended before the retraction.
Expected: the version without the contribution, or an error.
With the bug: the node counts the HEAD requests as an incomplete download, and sends the retracted weights.
Control: the load before the retraction downloads the weights.
"""

from client_support import *

SAVE_PROGRAM = """
import sys, transformers
config = transformers.LlamaConfig(vocab_size=128, hidden_size=32, intermediate_size=64, num_hidden_layers=1, num_attention_heads=2)
transformers.LlamaForCausalLM(config).save_pretrained(sys.argv[1])
"""
LOAD_PROGRAM = """
import sys, json, transformers
for line in sys.stdin:
    try:
        model = transformers.AutoModelForCausalLM.from_pretrained("mergemesh/chat", **json.loads(line))
        print(model.model.norm.weight[0].item(), flush=True)
    except Exception as error:
        print(type(error).__name__, flush=True)
"""


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        base_directory, delta_path = cluster.directory / "base", cluster.directory / "delta.safetensors"
        subprocess.run([sys.executable, "-c", SAVE_PROGRAM, base_directory], check=True, capture_output=True)
        run_successfully(cluster, [0], "pool", "create", "chat", "--base", base_directory, "--strategy", "average")
        delta_path.write_bytes(encode_tensors({"model.norm.weight": np.full(32, 0.03125, "f4")}))
        pushed = run_successfully(cluster, [0], "push", "chat", delta_path, "--wait", "fleet")
        lost_requests, token = threading.Semaphore(0), cluster.create_token("readers", "read")
        proxy = TcpProxy(0, on_request=lambda _: not lost_requests.acquire(blocking=False))
        environment = os.environ | {"HF_ENDPOINT": proxy.url, "HF_HOME": str(cluster.directory / "hub")}
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        with subprocess.Popen([sys.executable, "-c", LOAD_PROGRAM], env=environment, text=True, **pipes) as client:

            def load_norm_weight(**options):
                print(json.dumps(options), file=client.stdin, flush=True)
                return client.stdout.readline().strip()

            # Another token fills the cache, which saves waiting 60 s for the end of that download.
            assert load_norm_weight(token=cluster.token) == "1.03125"
            assert load_norm_weight(token=token, force_download=is_control) == "1.03125"
            run_successfully(cluster, [0], "retract", "chat", pushed["contribution_id"], "--wait", "fleet")
            lost_requests.release()
            value = load_norm_weight(token=token, force_download=True)
        print(f"after the retraction, the load gives {value}; the base has 1.0 and the retracted version 1.03125")
        return ["force_download=True downloaded the retracted version"] * (value == "1.03125")


run_script(run_test)
