"""A name resolves to its current version outside a running load, so a cache does not return to a retracted one (B8, U48).

Trigger: a sentence-transformers 3.3 load fails after its weights, and the process lives on, as a notebook does. The version's
contribution is retracted, and a second process with the same cache loads the new version. The first then loads only a tokenizer.
The control's first load succeeds. HUB_CLIENT_PYTHON names an interpreter with sentence-transformers 3.3.
Expected: a load with local_files_only=True gives the new version.
With the bug: the cookie has no expiry, so `main` resolves to the retracted commit, and the client stores that in refs/main.
"""

from hub_support import *

WORKER_PROGRAM = """
import contextlib, sys, sentence_transformers, transformers
with contextlib.suppress(TypeError, FileNotFoundError):
    sentence_transformers.SentenceTransformer("mergemesh/embedder", model_kwargs=dict.fromkeys(sys.argv[1:], 1))
input("loaded\\n")
transformers.AutoTokenizer.from_pretrained("mergemesh/embedder")
model = transformers.AutoModel.from_pretrained("mergemesh/embedder", local_files_only=True)
print(model.embeddings.LayerNorm.bias[0].item())
"""


def run_test(is_control):
    interpreter = find_old_hub_interpreter()
    with Cluster(3) as cluster:
        start_cluster(cluster)
        create_embedder_pool(cluster, interpreter)
        contribution_id = push_biases(cluster)
        variables = {"HF_ENDPOINT": get_url(0), "HF_TOKEN": cluster.token, "HF_HOME": str(cluster.directory / "hub")}
        command = [interpreter, "-c", WORKER_PROGRAM, *["unknown_option"] * (not is_control)]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with subprocess.Popen(command, env=os.environ | variables, text=True, **pipes) as worker:
            assert worker.stdout.readline() == "loaded\n"
            run_successfully(cluster, [0], "retract", "embedder", contribution_id, "--wait", "fleet")
            assert load_biases(cluster, interpreter, get_url(0)) == ["0.0"] * 2
            bias = float(worker.communicate("\n")[0])
        return [f"the cached main has the retracted bias {bias}"] * (bias != 0)


run_script(run_test)
