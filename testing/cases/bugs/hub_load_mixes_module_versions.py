"""Sentence-transformers on huggingface_hub 0.26 loads its transformer and its Dense module from two versions.

Promises: "a download keeps one version during writes".
Trigger: default node settings, and one push while the transformer's weights are transferred. The control has no
push. HUB_CLIENT_PYTHON names an interpreter with sentence-transformers 3.3, transformers 4.46 and huggingface_hub
0.26.
Expected: both modules are of one published version, or the load fails.
With the bug: no error. The transformer lacks the pushed delta, and the Dense module has it.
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
print(sentence_transformers.__version__)
"""
LOAD_PROGRAM = """
import sentence_transformers
model = sentence_transformers.SentenceTransformer("mergemesh/embedder")
print(model[0].auto_model.embeddings.LayerNorm.bias[0].item(), model[2].linear.bias[0].item())
"""


def run_test(is_control):
    interpreter = find_old_hub_interpreter()
    with Cluster(3) as cluster:
        start_cluster(cluster)
        version = subprocess.run(
            [interpreter, "-c", SAVE_PROGRAM, cluster.directory], check=True, stdout=subprocess.PIPE, text=True
        ).stdout
        run_successfully(
            cluster, [0], "pool", "create", "embedder", "--base", cluster.directory / "base", "--strategy", "average"
        )
        delta_path, has_pushed = cluster.directory / "delta.safetensors", threading.Lock()
        names = ["embeddings.LayerNorm.bias", "2_Dense/model.safetensors:linear.bias"]
        delta_path.write_bytes(encode_tensors({name: np.full(32, 0.03125, "f4") for name in names}))

        def push_during_download(request_line, _):
            if (
                not is_control
                and request_line.startswith(b"GET")
                and b"safetensors" in request_line
                and has_pushed.acquire(blocking=False)
            ):
                run_successfully(cluster, [0], "push", "embedder", delta_path, "--wait")

        environment = {
            **os.environ,
            "HF_ENDPOINT": TcpProxy(0, on_response=push_during_download).url,
            "HF_TOKEN": cluster.token,
            "HF_HOME": str(cluster.directory / "hub"),
            "HF_HUB_DISABLE_PROGRESS_BARS": "1",
        }
        process = subprocess.run([interpreter, "-c", LOAD_PROGRAM], env=environment, capture_output=True, text=True)
        print(
            f"sentence-transformers {version.strip()} exited with status {process.returncode}: {process.stderr[-300:]!r}"
        )
        assert process.returncode == 0 if is_control else has_pushed.locked()
        print("the delta in the transformer and in the Dense module:", process.stdout.split())
        return ["the loaded model mixes two versions"] if len(set(process.stdout.split())) > 1 else []


run_script(run_test)
