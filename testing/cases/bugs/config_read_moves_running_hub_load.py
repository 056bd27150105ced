"""Transformers 4.46 still loads the shards of two versions if its process reads the config during the download.

Promise: checkpoints.md: a node keeps a load of transformers 4.46 at one version while all its requests reach that
node.
Trigger: a model above `--hub-file-limit`. While the first shard is transferred, a push is published, and another
thread of the process calls `AutoConfig.from_pretrained`, as `AutoTokenizer` and a second load do. Threads and
forked workers have the same session id. HUB_CLIENT_PYTHON names an interpreter with transformers 4.46.
Expected: every tensor is that of one published version, or the load fails.
With the bug: no error. The first shard is of the earlier version, and the others are of the later one.
Control: the push is published, but the other thread reads no config.
"""

from client_support import *

SAVE_PROGRAM = """
import sys, torch, transformers
config = transformers.LlamaConfig(vocab_size=1024, hidden_size=256, intermediate_size=512, num_hidden_layers=2, num_attention_heads=2)
transformers.LlamaForCausalLM(config).save_pretrained(sys.argv[1])
"""
LOAD_PROGRAM = """
import sys, threading, transformers, safetensors.torch
def read_config():
    if sys.stdin.readline():
        print(transformers.AutoConfig.from_pretrained("mergemesh/chat").model_type, flush=True)
threading.Thread(target=read_config, daemon=True).start()
model = transformers.AutoModelForCausalLM.from_pretrained("mergemesh/chat")
safetensors.torch.save_file(model.state_dict(), sys.argv[1])
print("loaded", flush=True)
"""


def run_test(is_control):
    from safetensors.numpy import load, load_file, save_file

    interpreter = find_old_hub_interpreter()
    with Cluster(3, node_flags=["--hub-file-limit", "3"]) as cluster:
        start_cluster(cluster)
        base_directory, delta_path, loaded_path = (
            cluster.directory / name for name in ("base", "delta.safetensors", "loaded.safetensors")
        )
        subprocess.run([interpreter, "-c", SAVE_PROGRAM, base_directory], check=True, capture_output=True)
        run_successfully(cluster, [0], "pool", "create", "chat", "--base", base_directory, "--strategy", "average")
        generator, base = np.random.default_rng(0), load_file(base_directory / "model.safetensors")
        delta = {name: generator.standard_normal(value.shape, "f4") * np.float32(0.001) for name, value in base.items()}
        save_file(delta, delta_path)
        versions = [load(cluster.send_request(0, "GET", "/v1/pools/chat/model").body)]
        has_started, may_continue = threading.Event(), threading.Event()

        def delay_first_shard(request_line, _):
            if request_line.startswith(b"GET") and b"00001" in request_line:
                has_started.set()
                may_continue.wait()

        environment = {
            **os.environ,
            "HF_ENDPOINT": TcpProxy(0, on_response=delay_first_shard).url,
            "HF_TOKEN": cluster.token,
            "HF_HOME": str(cluster.directory / "hub"),
            "HF_HUB_DISABLE_PROGRESS_BARS": "1",
            "HF_HUB_DOWNLOAD_TIMEOUT": "120",
        }
        command, pipe = [interpreter, "-c", LOAD_PROGRAM, loaded_path], subprocess.PIPE
        with subprocess.Popen(command, env=environment, text=True, stdin=pipe, stdout=pipe) as client:
            try:
                assert has_started.wait(150), "the client did not request the first shard"
                run_successfully(cluster, [0], "push", "chat", delta_path, "--wait")
                versions.append(load(cluster.send_request(0, "GET", "/v1/pools/chat/model").body))
                if not is_control:
                    print(file=client.stdin, flush=True)
                    print("the other thread has read the config of type", client.stdout.readline().strip())
            finally:
                may_continue.set()
            is_loaded = "loaded" in client.communicate()[0]
        assert is_loaded or not is_control, "the control's load failed"
        if not is_loaded:
            return []
        loaded = load_file(loaded_path)
        equal_counts = [sum(np.array_equal(loaded[name], version[name]) for name in loaded) for version in versions]
        print(f"of {len(loaded)} tensors, these many are equal to each version's: {equal_counts}")
        return [] if len(loaded) in equal_counts else ["the loaded model mixes two versions"]


run_script(run_test)
