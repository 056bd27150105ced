"""A sentence-transformers pool, and an HTTP proxy that selects a node for each request. Belongs in support/."""

import http.server

from client_support import *

SAVE_PROGRAM = """
import sys, pathlib, torch, transformers, sentence_transformers
from sentence_transformers import models
directory = pathlib.Path(sys.argv[1])
config = transformers.BertConfig(vocab_size=8, hidden_size=32, intermediate_size=3000, num_hidden_layers=2, num_attention_heads=2)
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


def create_embedder_pool(cluster, interpreter, tokenizer_config=None):
    subprocess.run([interpreter, "-c", SAVE_PROGRAM, cluster.directory], check=True, capture_output=True)
    if tokenizer_config is not None:
        (cluster.directory / "base/tokenizer_config.json").write_text(json.dumps(tokenizer_config))
    base_directory = cluster.directory / "base"
    run_successfully(cluster, [0], "pool", "create", "embedder", "--base", base_directory, "--strategy", "average")
    for node in cluster.nodes:
        assert wait_until(lambda: cluster.send_request(node, "GET", "/v1/pools/embedder/model").status == 200)


def push_biases(cluster, wait_scope="fleet"):
    """Adds 0.03125 to one bias of the transformer and to that of the Dense module."""
    names, path = (
        ["embeddings.LayerNorm.bias", "2_Dense/model.safetensors:linear.bias"],
        cluster.directory / "d.safetensors",
    )
    path.write_bytes(encode_tensors({name: np.full(32, 0.03125, "f4") for name in names}))
    return run_successfully(cluster, [0], "push", "embedder", path, "--wait", wait_scope)["contribution_id"]


def load_biases(cluster, interpreter, url):
    """Returns both biases as loaded by a new process with the shared cache, or [] after an error."""
    variables = {"HF_ENDPOINT": url, "HF_TOKEN": cluster.token, "HF_HOME": str(cluster.directory / "hub")}
    variables["HF_HUB_ETAG_TIMEOUT"] = "600"
    process = subprocess.run(
        [interpreter, "-c", LOAD_PROGRAM], env=os.environ | variables, capture_output=True, text=True
    )
    print("biases of the transformer and of the Dense module:", process.stdout.split() or process.stderr[-200:])
    return process.stdout.split()


def start_balancer(select_node):
    """Returns the URL of a proxy that forwards each request, with its cookies, to node `select_node(path)`."""

    class BalancerHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            connection = http.client.HTTPConnection(f"127.0.2.{1 + select_node(self.path)}", HTTP_PORT)
            connection.request(self.command, self.path, headers=dict(self.headers))
            response = connection.getresponse()
            if response.status >= 400 and "/revision/" in self.path:
                print(self.path, response.status, response.getheader("x-error-message"))
            self.send_response_only(response.status)
            for header in response.getheaders():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(response.read())

        do_HEAD = do_GET

    server = http.server.ThreadingHTTPServer(("127.0.3.1", 0), BalancerHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.3.1:{server.server_port}"
