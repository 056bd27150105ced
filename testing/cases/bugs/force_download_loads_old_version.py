"""The documented protection against a Hub client's stale cache loads a version with a retracted contribution.

Promise: docs/reference/hub-protocol.md: a load by the commit from `model_info` gives the node's version or an error. No new
download gets a retracted version, so the same holds for `force_download=True` with huggingface_hub 2.9.
Trigger: a client has loaded `main`, and then once more from its cache. A contribution is then retracted with
`--wait fleet`, and one request of the next load loses its connection: the first, or for a load by commit also the first
after `model_info`. The control loses no request. HUB_CLIENT_PYTHON names a further interpreter for the load by commit.
Its `snapshot_download` ignores `force_download` after a lost request, and sends no other one, so no node can make that
flag safe there.
Expected: the version without the contribution, or an error of the connection or the node. The next load, and the
control's, gives that version.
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
        name, method = "mergemesh/chat", line.strip()
        options = {"force_download": method == "force_download"}
        if method == "commit":
            options = {"revision": huggingface_hub.model_info(name).sha}
        print(transformers.AutoModelForCausalLM.from_pretrained(name, **options).model.norm.weight[0].item(), flush=True)
    except Exception as error:
        modules = {base.__module__.split(".")[0] for base in type(error).__mro__}
        is_request_error = isinstance(error, OSError) or modules & {"httpx", "httpx2", "huggingface_hub"}
        print("request error" if is_request_error else repr(error)[:300], flush=True)
"""


def check_load(is_control, interpreter, method, lost_index):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        base_directory, delta_path = cluster.directory / "base", cluster.directory / "delta.safetensors"
        subprocess.run([interpreter, "-c", SAVE_PROGRAM, base_directory], check=True, capture_output=True)
        run_successfully(cluster, [0], "pool", "create", "chat", "--base", base_directory, "--strategy", "average")
        delta_path.write_bytes(encode_tensors({"model.norm.weight": np.full(32, 0.03125, "f4")}))
        contribution_id = run_successfully(cluster, [0], "push", "chat", delta_path, "--wait", "fleet")[
            "contribution_id"
        ]
        forwarding_plan = []
        proxy = TcpProxy(0, on_request=lambda _: forwarding_plan.pop(0) if forwarding_plan else True)
        environment = {
            **os.environ,
            "HF_ENDPOINT": proxy.url,
            "HF_TOKEN": cluster.token,
            "HF_HOME": str(cluster.directory / "hub"),
        }
        with subprocess.Popen(
            [interpreter, "-c", LOAD_PROGRAM],
            env=environment,
            text=True,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        ) as client:

            def load_norm_weight(method):
                print(method, file=client.stdin, flush=True)
                return client.stdout.readline().strip()

            # The second load finds every file in the cache.
            assert [load_norm_weight("name") for _ in range(2)] == ["1.03125"] * 2
            run_successfully(cluster, [0], "retract", "chat", contribution_id, "--wait", "fleet")
            if not is_control:
                forwarding_plan.extend([True] * lost_index + [False])
            value = load_norm_weight(method)
            assert not forwarding_plan, f"{method} sent no request with index {lost_index}"
            next_value = load_norm_weight(method)
        print(f"{method}, lost request {lost_index}: {value}, then {next_value}; the retracted version has 1.03125")
        expected_values = ["1.0"] if is_control else ["1.0", "request error"]
        is_valid = value in expected_values and next_value == "1.0"
        return [] if is_valid else [f"{method} with lost request {lost_index} gave {value}, then {next_value}"]


def run_test(is_control):
    interpreters = {sys.executable, os.environ.get("HUB_CLIENT_PYTHON", sys.executable)}
    cases = [(sys.executable, "force_download", 0)]
    cases += [
        (interpreter, "commit", index) for interpreter in interpreters for index in ([0] if is_control else [0, 1])
    ]
    return [fault for case in cases for fault in check_load(is_control, *case)]


run_script(run_test)
