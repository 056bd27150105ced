"""Sentence-transformers 3.3 loads modules of two versions from `main` if its requests reach several nodes.

Trigger: as in hub_load_mixes_module_versions, but after the push the requests go to another node, as behind a load
balancer. That node has no record of the load. The control has no push. A load by commit is not affected.
Expected: one version, or an error. With the bug: a mixed model.
"""

import http.server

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
                run_successfully(cluster, [0], "push", "embedder", delta_path, "--wait", "fleet")

        class BalancerHandler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                connection = http.client.HTTPConnection(f"127.0.2.{1 + has_pushed.locked()}", HTTP_PORT)
                connection.request(self.command, self.path, headers=dict(self.headers))
                response = connection.getresponse()
                push_during_download(self.requestline.encode(), None)
                self.send_response_only(response.status)
                for header in response.getheaders():
                    self.send_header(*header)
                self.end_headers()
                self.wfile.write(response.read())

            do_HEAD = do_GET

        server = http.server.ThreadingHTTPServer(("127.0.3.1", 0), BalancerHandler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        environment = {
            **os.environ,
            "HF_ENDPOINT": f"http://127.0.3.1:{server.server_port}",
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
