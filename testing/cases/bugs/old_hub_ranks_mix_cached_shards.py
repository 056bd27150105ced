"""transformers 4.46 loads shards of two versions if another rank is filling the cache while the name moves.

HUB_CLIENT_PYTHON must have transformers 4.46 and huggingface_hub 0.26.
Promise: hub-protocol.md: "A node keeps such a load at one version"; loads by transformers 4.46 never mix versions.
Trigger: no fault. Two ranks of one machine call `AutoConfig.from_pretrained` and then `from_pretrained(config=config)`,
as the example scripts of transformers do. While rank 0 downloads its third shard, which a proxy delays, a contribution
is retracted. Rank 1 then starts to load the weights.
Expected: rank 1 has one whole version, or fails.
With the bug: rank 1 takes the index and two shards from the cache at its config's commit. `start_load` moves its load
to the new version at the request for `model.safetensors`, so the other shards are of that version.
Control: the retraction follows both loads.
"""

from serving_support import *

LOAD_PROGRAM = """
import sys, transformers
config = transformers.AutoConfig.from_pretrained("mergemesh/served")
print("has config", flush=True)
sys.stdin.readline()
model = transformers.AutoModelForCausalLM.from_pretrained("mergemesh/served", config=config)
print([round(value.flatten()[0].item()) for value in model.parameters()])
"""


def run_test(is_control):
    import torch
    from transformers import LlamaConfig, LlamaForCausalLM

    interpreter = find_old_hub_interpreter()
    sizes = {"hidden_size": 64, "intermediate_size": 512, "num_hidden_layers": 3, "num_attention_heads": 4}
    model = LlamaForCausalLM(LlamaConfig(vocab_size=256, **sizes))
    delta = {name: torch.zeros_like(value) for name, value in model.state_dict().items()}
    for name, value in model.state_dict().items():
        value.flatten()[0], delta[name].flatten()[0] = 0, 1
    has_reached_shard, may_continue = threading.Event(), threading.Event()

    def delay_third_shard(data):
        if data.startswith(b"GET") and b"00003" in data.split(b"\r\n")[0]:
            has_reached_shard.set()
            may_continue.wait()

    with Cluster(3, node_flags=["--hub-file-limit", "1"]) as cluster:
        client = create_model_pool(cluster, model)
        contribution_id = client.push("served", delta, force=True, wait="fleet").contribution_id
        environment = os.environ | {"HF_TOKEN": cluster.token, "HF_HOME": str(cluster.directory / "hub")}
        del environment["HF_HUB_OFFLINE"]
        ranks = [
            subprocess.Popen(
                [interpreter, "-c", LOAD_PROGRAM],
                env=environment | {"HF_ENDPOINT": url},
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                text=True,
            )
            for url in [TcpProxy(0, delay_third_shard).url, get_url(0)]
        ]
        try:
            assert all(rank.stdout.readline() == "has config\n" for rank in ranks)
            print(file=ranks[0].stdin, flush=True)
            assert has_reached_shard.wait(60)
            if not is_control:
                client.retract("served", contribution_id, wait="fleet")
            print(file=ranks[1].stdin, flush=True)
            # A shard that rank 0 is downloading has a file lock.
            wait_until(lambda: ranks[1].poll() is not None, 15)
            may_continue.set()
            outputs = [rank.communicate(timeout=60) for rank in ranks]
        finally:
            for rank in ranks:
                rank.kill()
        violations = []
        for rank, (stdout, stderr) in enumerate(outputs):
            assert stdout or "RevisionNotFound" in stderr, stderr
            markers = json.loads(stdout or "[]")
            print(f"rank {rank}: {sum(markers)} of {len(markers)} loaded tensors have the contribution")
            violations += [f"rank {rank} has loaded tensors of two versions"] * (len(set(markers)) > 1)
        return violations


run_script(run_test)
