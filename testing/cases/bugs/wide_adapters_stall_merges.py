"""A merge of LoRA adapters whose right factors exceed 96 MiB together decodes those factors again for every tile.

Promise: a write costs about the same at any set size,, convergence within 60 s.
Trigger: plain use. A dare_ties pool with density 0.2 gets 20 adapters of rank 128 for a matrix with 14,336 columns,
which is the width of down_proj in an 8B model. The matrix has only ROW_COUNT rows here, and 4,096 in that model.
Expected: the CPU time of one version, per adapter, is about the same with 20 adapters as with 10.
With the bug: it is about 10 times as high. With ROW_COUNT=1024 (a model of 29 MB) one version takes 79 s. --control
transposes the matrix, which keeps the sizes of the model and the adapters, and the count of multiplications.
"""

from encoded_inputs import *

ROW_COUNT, COLUMN_COUNT, RANK = int(os.environ.get("ROW_COUNT", 256)), 14336, 128
SMALL_COUNT, LARGE_COUNT, MAX_COST_RATIO = 10, 20, 2.5
MODULE = "model.layers.0.mlp.down_proj"


def read_cpu_seconds(cluster, node):
    fields = Path("/proc", str(cluster.processes[node].pid), "stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def push_adapter(cluster, seed, shape, *flags):
    generator, directory = np.random.default_rng(seed), cluster.directory / "adapter"
    create_factor = lambda *factor_shape: round_to_bf16(
        generator.standard_normal(factor_shape, "f4") * np.float32(0.003)
    )
    factors = {
        f"base_model.model.{MODULE}.lora_A.weight": create_factor(RANK, shape[1]),
        f"base_model.model.{MODULE}.lora_B.weight": create_factor(shape[0], RANK),
    }
    directory.mkdir(exist_ok=True)
    config = {"peft_type": "LORA", "r": RANK, "lora_alpha": RANK, "target_modules": ["down_proj"]}
    (directory / "adapter_config.json").write_text(json.dumps(config))
    (directory / "adapter_model.safetensors").write_bytes(serialize_canonical(factors))
    return cluster.run_checked([1], "push", "chat", directory, *flags)["contribution_id"]


def measure_version(cluster, shape, seeds):
    """Pushes an adapter for each seed. Returns the CPU seconds of node 1, per live adapter, for the last one's version."""
    for seed in seeds[:-2]:
        push_adapter(cluster, seed, shape)
    push_adapter(cluster, seeds[-2], shape, "--wait")
    contribution_id = push_adapter(cluster, seeds[-1], shape, "--stage", "--wait")
    start_time, start_seconds = get_time(), read_cpu_seconds(cluster, 1)
    cluster.run_checked([1], "activate", "chat", contribution_id, "--wait")
    cpu_seconds = read_cpu_seconds(cluster, 1) - start_seconds
    print(
        f"{seeds[-1]} adapters: served after {get_time() - start_time:.1f} s and {cpu_seconds:.1f} CPU seconds",
        flush=True,
    )
    return cpu_seconds / seeds[-1]


def run_scenario(is_control):
    shape = (COLUMN_COUNT, ROW_COUNT) if is_control else (ROW_COUNT, COLUMN_COUNT)
    with EncodedCluster(3, width=8) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        base = {
            f"{MODULE}.weight": round_to_bf16(np.random.default_rng(0).standard_normal(shape, "f4") * np.float32(0.02))
        }
        cluster.send_write(0, "PUT", "/v1/pools/chat?strategy=dare_ties&density=0.2", serialize_canonical(base))
        small_cost = measure_version(cluster, shape, range(1, SMALL_COUNT + 1))
        large_cost = measure_version(cluster, shape, range(SMALL_COUNT + 1, LARGE_COUNT + 1))
    print(f"each adapter costs {large_cost / small_cost:.1f} times as much, expected at most {MAX_COST_RATIO}")
    return int(large_cost > MAX_COST_RATIO * small_cost)


if __name__ == "__main__":
    arguments = parse_arguments(__doc__, 0, ["--control"])
    enter_network_namespace()
    try:
        violation_count = run_scenario(arguments.control)
    except AssertionError as error:
        print(f"set-up failed: {error}")
        sys.exit(2)
    exit_with_count(violation_count)
