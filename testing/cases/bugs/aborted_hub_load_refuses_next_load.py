"""A sentence-transformers 3.3 load fails for 60 s after a load of its token that requested no module.

Promise: checkpoints.md: `from_pretrained` works unchanged.
Trigger: two replicas share a token. The first loads only the transformer, which a node cannot tell from a load that
was aborted, refused or is slow. A push is published, and the second replica loads the model. HUB_CLIENT_PYTHON
names an interpreter with sentence-transformers 3.3.
Expected: the second replica loads the new version.
With the bug: FileNotFoundError for a module. The refused load has the same effect on the next one, if a push
precedes that.
Control: the first replica loads the whole model.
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
import sys, sentence_transformers, transformers
print(sentence_transformers.__version__, flush=True)
for line in sys.stdin:
    try:
        if line.startswith("transformer "):
            print(type(transformers.AutoModel.from_pretrained(line.split()[1])).__name__, flush=True)
            continue
        model = sentence_transformers.SentenceTransformer(line.strip())
        print(model[0].auto_model.embeddings.LayerNorm.bias[0].item(), model[2].linear.bias[0].item(), flush=True)
    except Exception as error:
        print(repr(error)[:300], flush=True)
"""


def check_loads(cluster, pool, interpreter, is_control):
    base_directory, delta_path = cluster.directory / "base", cluster.directory / "delta.safetensors"
    run_successfully(cluster, [0], "pool", "create", pool, "--base", base_directory, "--strategy", "average")

    def start_replica(name):
        variables = {
            "HF_ENDPOINT": get_url(0),
            "HF_TOKEN": cluster.token,
            "HF_HOME": str(cluster.directory / pool / name),
        }
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        return subprocess.Popen([interpreter, "-c", LOAD_PROGRAM], env=os.environ | variables, text=True, **pipes)

    def load_biases(replica, prefix=""):
        print(f"{prefix}mergemesh/{pool}", file=replica.stdin, flush=True)
        return replica.stdout.readline().strip()

    with start_replica("first") as first, start_replica("second") as second:
        version, _ = (replica.stdout.readline().strip() for replica in (first, second))
        result = load_biases(first, "" if is_control else "transformer ")
        assert result in ("0.0 0.0", "BertModel"), result
        run_successfully(cluster, [0], "push", pool, delta_path, "--wait")
        biases = load_biases(second)
    print(f"sentence-transformers {version}: {biases}")
    return [f"the load with sentence-transformers {version} gave {biases}"] * (biases != "0.03125 0.03125")


def run_test(is_control):
    interpreters = [find_old_hub_interpreter()]
    with Cluster(3) as cluster:
        start_cluster(cluster)
        subprocess.run([interpreters[0], "-c", SAVE_PROGRAM, cluster.directory], check=True, capture_output=True)
        names = ["embeddings.LayerNorm.bias", "2_Dense/model.safetensors:linear.bias"]
        delta = encode_tensors({name: np.full(32, 0.03125, "f4") for name in names})
        (cluster.directory / "delta.safetensors").write_bytes(delta)
        cases = zip(["earlier"], interpreters)
        return [violation for case in cases for violation in check_loads(cluster, *case, is_control)]


run_script(run_test)
