"""The documented protection against a Hub client's stale cache loads a version with a retracted contribution.

Promise: docs/checkpoints.md: a load by the commit from `model_info` gives the node's version or an error. No new
download gets a retracted version, so the same holds for `force_download=True` with huggingface_hub 2.9.
Trigger: a client has loaded `main` once. A contribution is then retracted with `--wait fleet`, and the first
request of the next load loses its connection. The control loses no request. HUB_CLIENT_PYTHON names a further
interpreter for the load by commit. Its `snapshot_download` ignores `force_download` after a lost request, and sends
no other one, so no node can make that flag safe there.
Expected: the version without the contribution, or an error.
With the bug: `from_pretrained` resolves `main` from its cache, and the node serves that commit for 60 s.
"""

from client_support import *

SAVE_PROGRAM = """
import sys, transformers
config = transformers.LlamaConfig(vocab_size=128, hidden_size=32, intermediate_size=64, num_hidden_layers=1, num_attention_heads=2)
transformers.LlamaForCausalLM(config).save_pretrained(sys.argv[1])
"""
LOAD_PROGRAM = """
import sys, huggingface_hub, transformers
for line in sys.stdin:
    try:
        name, options = "mergemesh/chat", {"force_download": True}
        if sys.argv[1] == "commit":
            options = {"revision": huggingface_hub.model_info(name).sha}
        print(transformers.AutoModelForCausalLM.from_pretrained(name, **options).model.norm.weight[0].item(), flush=True)
    except Exception as error:
        print(type(error).__name__, flush=True)
"""


def check_load(is_control, interpreter, method):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        base_directory, delta_path = cluster.directory / "base", cluster.directory / "delta.safetensors"
        subprocess.run([interpreter, "-c", SAVE_PROGRAM, base_directory], check=True, capture_output=True)
        run_successfully(cluster, [0], "pool", "create", "chat", "--base", base_directory, "--strategy", "average")
        delta_path.write_bytes(encode_tensors({"model.norm.weight": np.full(32, 0.03125, "f4")}))
        contribution_id = run_successfully(cluster, [0], "push", "chat", delta_path, "--wait", "fleet")[
            "contribution_id"
        ]
        lost_requests = threading.Semaphore(0)
        proxy = TcpProxy(0, on_request=lambda _: not lost_requests.acquire(blocking=False))
        environment = {
            **os.environ,
            "HF_ENDPOINT": proxy.url,
            "HF_TOKEN": cluster.token,
            "HF_HOME": str(cluster.directory / "hub"),
        }
        with subprocess.Popen(
            [interpreter, "-c", LOAD_PROGRAM, method],
            env=environment,
            text=True,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        ) as client:

            def load_norm_weight():
                print(file=client.stdin, flush=True)
                return client.stdout.readline().strip()

            assert load_norm_weight() == "1.03125"
            run_successfully(cluster, [0], "retract", "chat", contribution_id, "--wait", "fleet")
            if not is_control:
                lost_requests.release()
            value = load_norm_weight()
        print(f"after the retraction, the load gives {value}; the base has 1.0 and the retracted version 1.03125")
        return [f"{method} loaded the retracted contribution"] if value == "1.03125" else []


def run_test(is_control):
    interpreters = {sys.executable, os.environ.get("HUB_CLIENT_PYTHON", sys.executable)}
    cases = [(sys.executable, "force_download")] + [(interpreter, "commit") for interpreter in interpreters]
    return [fault for case in cases for fault in check_load(is_control, *case)]


run_script(run_test)
