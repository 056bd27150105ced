"""The sums of tile batches are outside every memory limit, so wide adapters end nodes that the release keeps running.

Promise: no record crashes a node (38). A node derives its --merge-memory from the memory that it may use.
Trigger: 3 nodes have a data limit of LIMIT_MIB and THREAD_COUNT merge threads, as on a machine with that many
cores. A ties pool with a BF16 matrix of 14,336 columns gets 6 adapters of rank 128, whose right factors exceed 32
MiB.
Expected: every node serves all adapters.
With the bug: each thread allocates 32 MiB of sums, and the nodes abort.
Control: the adapters have rank 64, so that their right factors are below 32 MiB.
"""

from encoded_inputs import *
from merge_support import *

LIMIT_MIB, THREAD_COUNT = int(os.environ.get("LIMIT_MIB", 800)), int(os.environ.get("THREAD_COUNT", 32))
SHAPE, ADAPTER_COUNT, MODULE = (2560, 14336), 6, "model.layers.0.mlp.down_proj"


def push_adapter(cluster, seed, rank):
    generator, directory = np.random.default_rng(seed), cluster.directory / "adapter"
    create_factor = lambda *shape: round_to_bf16(generator.standard_normal(shape, "f4") * np.float32(0.003))
    factors = {
        f"base_model.model.{MODULE}.lora_A.weight": create_factor(rank, SHAPE[1]),
        f"base_model.model.{MODULE}.lora_B.weight": create_factor(SHAPE[0], rank),
    }
    directory.mkdir(exist_ok=True)
    config = {"peft_type": "LORA", "r": rank, "lora_alpha": rank, "target_modules": ["down_proj"]}
    (directory / "adapter_config.json").write_text(json.dumps(config))
    (directory / "adapter_model.safetensors").write_bytes(serialize_canonical(factors))
    return cluster.run_command([0], "push", "chat", directory, "--retry-timeout", "5s")[1].get("contribution_id")


def start_nodes(cluster):
    """Starts the nodes with a data limit. The launcher replaces the helper's --merge-threads."""
    launcher = cluster.directory / "limited-node"
    launcher.write_text(
        f'#!/bin/bash\nulimit -d {LIMIT_MIB << 10} -c 0\nexec "{BINARY}" "${{@:1:12}}" {THREAD_COUNT} "${{@:14}}"\n'
    )
    launcher.chmod(0o700)
    cluster_module.BINARY = str(launcher)
    cluster.start_nodes(cluster.nodes)
    cluster_module.BINARY = BINARY


def run_scenario(is_control):
    os.sched_setaffinity(0, random.sample(sorted(os.sched_getaffinity(0)), 3))
    os.environ["MERGEMESH_FORCE_SHARING"] = "false"
    with EncodedCluster(3, width=8) as cluster:
        start_nodes(cluster)
        cluster.wait_until_ready(cluster.nodes)
        base = {f"{MODULE}.weight": round_to_bf16(np.random.default_rng(0).standard_normal(SHAPE, "f4"))}
        cluster.send_write(0, "PUT", "/v1/pools/chat?strategy=ties&density=0.3", serialize_canonical(base))
        contribution_ids, samples = set(), [0]

        def is_finished():
            samples.append(read_anonymous_mib(cluster, 0) if not list_ended_nodes(cluster) else 0)
            served_sets = (cluster.get_served_set(node) for node in cluster.nodes)
            return list_ended_nodes(cluster) or all(ids == contribution_ids for ids in served_sets)

        for seed in range(ADAPTER_COUNT):
            contribution_ids.add(push_adapter(cluster, seed, 64 if is_control else 128))
            assert wait_until(is_finished, 100, 0.02), f"adapter {seed} is not served after 100 s"
            print(f"{seed + 1} adapters: peak anonymous memory of node 0 is {max(samples)} MiB", flush=True)
            if list_ended_nodes(cluster):
                break
        time.sleep(3)
        ended_nodes = list_ended_nodes(cluster)
        for node in ended_nodes:
            print(describe_end(cluster, node))
        return len(ended_nodes)


if __name__ == "__main__":
    run_case(__doc__, run_scenario)
