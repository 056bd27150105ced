"""Sentence-transformers 3.3 still loads modules of two versions if another reader with its token downloads the module.

Promise: checkpoints.md: a node keeps such a load at one version while all its requests reach that node.
Trigger: while the transformer's weights are transferred, another reader with the same token downloads the Dense
module of that version by its commit, as a load by commit or `snapshot_download` does. A push is then published.
HUB_CLIENT_PYTHON names an interpreter with sentence-transformers 3.3.
Expected: both modules are of one published version, or the load fails.
With the bug: no error. The transformer lacks the pushed delta, and the Dense module has it.
Control: the other reader has another token.
"""

from client_support import *

SAVE_PROGRAM = """
import sys, pathlib, torch, transformers, sentence_transformers
from sentence_transformers import models
directory = pathlib.Path(sys.argv[1])
config = transformers.BertConfig(vocab_size=8, hidden_size=32, intermediate_size=64, num_hidden_layers=1, num_attention_heads=2)
transformers.BertModel(config).save_pretrained(directory / "bert")
(directory / "bert/vocab.txt").write_text("[PAD]\\n[UNK]\\n[CLS]\\n[SEP]\\n[MASK]\\na\\nb\\nc\\n")
transformers.BertTokenizerFast.from_pretrained(directory / "bert").save_pretrained(directory / "bert")
dense = models.Dense(32, 32, init_bias=torch.zeros(32))
modules = [models.Transformer(str(directory / "bert")), models.Pooling(32), dense]
sentence_transformers.SentenceTransformer(modules=modules).save(str(directory / "base"), create_model_card=False)
"""
LOAD_PROGRAM = """
import sentence_transformers
model = sentence_transformers.SentenceTransformer("mergemesh/embedder")
print(model[0].auto_model.embeddings.LayerNorm.bias[0].item(), model[2].linear.bias[0].item())
"""


def run_test(is_control):
    from huggingface_hub import snapshot_download

    interpreter = find_old_hub_interpreter()
    with Cluster(3) as cluster:
        start_cluster(cluster)
        subprocess.run([interpreter, "-c", SAVE_PROGRAM, cluster.directory], check=True, capture_output=True)
        base_directory, delta_path = cluster.directory / "base", cluster.directory / "delta.safetensors"
        run_successfully(cluster, [0], "pool", "create", "embedder", "--base", base_directory, "--strategy", "average")
        names = ["embeddings.LayerNorm.bias", "2_Dense/model.safetensors:linear.bias"]
        delta_path.write_bytes(encode_tensors({name: np.full(32, 0.03125, "f4") for name in names}))
        other_token = cluster.create_token("readers", "read") if is_control else cluster.token
        has_started, has_pushed = threading.Lock(), threading.Event()

        def download_and_push(request_line, _):
            if (
                request_line.startswith(b"GET")
                and b"safetensors" in request_line
                and has_started.acquire(blocking=False)
            ):
                cache_directory = cluster.directory / "other-hub"
                snapshot_download(
                    "mergemesh/embedder", endpoint=get_url(0), token=other_token, cache_dir=cache_directory
                )
                run_successfully(cluster, [0], "push", "embedder", delta_path, "--wait")
                has_pushed.set()

        environment = {
            **os.environ,
            "HF_ENDPOINT": TcpProxy(0, on_response=download_and_push).url,
            "HF_TOKEN": cluster.token,
            "HF_HOME": str(cluster.directory / "hub"),
            "HF_HUB_DOWNLOAD_TIMEOUT": "120",
        }
        process = subprocess.run([interpreter, "-c", LOAD_PROGRAM], env=environment, capture_output=True, text=True)
        assert has_pushed.is_set() and (process.returncode == 0 or not is_control), process.stderr[-300:]
        print("the delta in the transformer and in the Dense module:", process.stdout.split())
        return ["the loaded model mixes two versions"] if len(set(process.stdout.split())) > 1 else []


run_script(run_test)
