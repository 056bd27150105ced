"""Transformers 4.46 loads shards of two versions from `main` if its requests reach several nodes.

Trigger: as in hub_load_mixes_versions, but after the push the requests go to another node, as behind a load
balancer. That node has no record of the load. The control has no push. A load by commit is not affected.
Expected: one version, or an error. With the bug: a mixed model.
"""

import http.server

from client_support import *

SAVE_PROGRAM = """
import sys, torch, transformers
config = transformers.LlamaConfig(vocab_size=1024, hidden_size=256, intermediate_size=512, num_hidden_layers=2, num_attention_heads=2)
transformers.LlamaForCausalLM(config).save_pretrained(sys.argv[1])
print(transformers.__version__)
"""
LOAD_PROGRAM = """
import sys, transformers, safetensors.torch
model = transformers.AutoModelForCausalLM.from_pretrained("mergemesh/chat")
safetensors.torch.save_file(model.state_dict(), sys.argv[1])
"""


def run_test(is_control):
    from safetensors.numpy import load, load_file, save_file

    interpreter = find_old_hub_interpreter()
    with Cluster(3, node_flags=["--hub-file-limit", "3"]) as cluster:
        start_cluster(cluster)
        base_directory, delta_path, loaded_path = (
            cluster.directory / name for name in ("base", "delta.safetensors", "loaded.safetensors")
        )
        print(
            "transformers",
            subprocess.run(
                [interpreter, "-c", SAVE_PROGRAM, base_directory], check=True, capture_output=True, text=True
            ).stdout.strip(),
        )
        run_successfully(cluster, [0], "pool", "create", "chat", "--base", base_directory, "--strategy", "average")
        generator = np.random.default_rng(0)
        save_file(
            {
                name: generator.standard_normal(value.shape, "f4") * np.float32(0.001)
                for name, value in load_file(base_directory / "model.safetensors").items()
            },
            delta_path,
        )
        versions, has_pushed = [load(cluster.send_request(0, "GET", "/v1/pools/chat/model").body)], threading.Lock()

        def push_during_first_shard(request_line, _):
            if (
                not is_control
                and request_line.startswith(b"GET")
                and b"00001" in request_line
                and has_pushed.acquire(blocking=False)
            ):
                run_successfully(cluster, [0], "push", "chat", delta_path, "--wait", "fleet")
                versions.append(load(cluster.send_request(0, "GET", "/v1/pools/chat/model").body))

        class BalancerHandler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                connection = http.client.HTTPConnection(f"127.0.2.{len(versions)}", HTTP_PORT)
                connection.request(self.command, self.path, headers=dict(self.headers))
                response = connection.getresponse()
                push_during_first_shard(self.requestline.encode(), None)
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
        process = subprocess.run(
            [interpreter, "-c", LOAD_PROGRAM, loaded_path], env=environment, capture_output=True, text=True
        )
        print(f"the load exited with status {process.returncode}: {process.stderr[-300:]!r}")
        assert len(versions) == (1 if is_control else 2) and (process.returncode == 0 or not is_control)
        if process.returncode != 0:
            return []
        loaded = load_file(loaded_path)
        equal_counts = [sum(np.array_equal(loaded[name], version[name]) for name in loaded) for version in versions]
        print(f"of {len(loaded)} tensors, these many are equal to each version's: {equal_counts}")
        return [] if len(loaded) in equal_counts else ["the loaded model mixes two versions"]


run_script(run_test)
