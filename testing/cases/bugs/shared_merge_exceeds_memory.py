"""In a shared merge, each session keeps its own patches outside every budget, and nodes with a memory limit abort.

Promise: memory stays within the documented bounds, also under memory limits (docs/internals/shared-merges.md: computed
stripes and their patches take a quarter of --merge-memory, and the patches in flight 64 MiB).
Trigger: plain use with the default --merge-memory. Five nodes, each with a resource limit of 768 MiB (ulimit -d),
have a ties pool whose F32 model has 256 MiB. Adapters are pushed until the nodes choose to share their merges.
Expected: every node keeps running. The documented bounds add up to about 630 MiB.
With the bug: nodes abort with "memory allocation of N bytes failed". --control has four nodes, which never share
these merges. It needs about 4.5 GB of disk space.
"""

from encoded_inputs import *
from merge_support import *

MEMORY_LIMIT_MIB, WIDTH, MODULE_COUNT = int(os.environ.get("MEMORY_LIMIT_MIB", 768)), 2048, 16
ADAPTER_COUNT, AWAITED_COUNT = 96, 6
MODULES = [f"model.layers.{index}.proj" for index in range(MODULE_COUNT)]


def write_adapter(directory, seed):
    generator, factors = np.random.default_rng(seed), {}
    for module in MODULES:
        for name, shape in (("lora_A", (1, WIDTH)), ("lora_B", (WIDTH, 1))):
            factors[f"base_model.model.{module}.{name}.weight"] = generator.standard_normal(shape, "f4") * np.float32(
                0.03
            )
    directory.mkdir(exist_ok=True)
    (directory / "adapter_config.json").write_text(
        '{"peft_type": "LORA", "r": 1, "lora_alpha": 1, "target_modules": ["proj"]}'
    )
    (directory / "adapter_model.safetensors").write_bytes(serialize_canonical(factors))
    return directory


def run_scenario(is_control):
    with EncodedCluster(4 if is_control else 5, width=8, region_count=1) as cluster:
        start_limited_nodes(cluster, MEMORY_LIMIT_MIB)
        base_path = cluster.directory / "base.safetensors"
        base_path.write_bytes(
            serialize_canonical({f"{module}.weight": np.full((WIDTH, WIDTH), 2.0**-20, "f4") for module in MODULES})
        )
        cluster.run_checked(
            [0], "pool", "create", "chat", "--base", base_path, "--strategy", "ties", "--density", "0.5"
        )
        base_path.unlink()
        for seed in range(1, ADAPTER_COUNT + 1):
            flags = ["--wait", "--wait-timeout", "30s"] * (seed > ADAPTER_COUNT - AWAITED_COUNT)
            code, result = cluster.run_command(
                [1], "push", "chat", write_adapter(cluster.directory / "adapter", seed), "--force", *flags
            )
            if list_ended_nodes(cluster):
                break
            assert code is None, f"push {seed} failed: {result}"
        ended_nodes = list_ended_nodes(cluster)
        print(f"after {seed} pushes:")
        for node in cluster.nodes:
            print(
                describe_end(cluster, node)
                if node in ended_nodes
                else f"node {node} has {read_anonymous_mib(cluster, node)} MiB"
            )
        return len(ended_nodes)


if __name__ == "__main__":
    run_case(__doc__, run_scenario)
