"""The cache of LoRA factors ignores --memory-limit, so acknowledged adapters abort every node, also after restarts.

Promise: capacity.md: a node stays within its memory limit, which it derives from its resource limits. No record crashes
a node.
Trigger: 3 nodes have a data limit of LIMIT_MIB, and THREAD_COUNT merge threads. The model has 17 MB: one BF16 matrix
of 14,336 columns. Adapters of rank RANK are pushed one after another, each with `--wait fleet`.
Expected: every node serves all adapters, or a push is refused with its cause.
With the bug: nodes abort with "memory allocation failed" while they merge an acknowledged adapter.
Control: the same deltas are pushed as dense F32 files, which are larger than the adapters.
"""

from client_support import *
from encoded_inputs import round_to_bf16, serialize_canonical, widen_to_f32
from merge_support import describe_end, launch_limited_nodes, list_ended_nodes

LIMIT_MIB, RANK = int(os.environ.get("LIMIT_MIB", 256)), int(os.environ.get("RANK", 512))
THREAD_COUNT = int(os.environ.get("THREAD_COUNT", 2))
SHAPE, ADAPTER_COUNT, MODULE = (600, 14336), int(os.environ.get("ADAPTER_COUNT", 8)), "layer.down_proj"
# Replaces the value of --merge-threads.
NODE_ARGUMENTS = f'"${{@:1:12}}" {THREAD_COUNT} "${{@:14}}"'


def write_input(cluster, seed, is_dense):
    generator, directory = np.random.default_rng(seed), cluster.directory / "input"
    left, right = (
        round_to_bf16(generator.standard_normal(shape, "f4") * np.float32(0.003))
        for shape in ((SHAPE[0], RANK), (RANK, SHAPE[1]))
    )
    directory.mkdir(exist_ok=True)
    if is_dense:
        delta = {f"{MODULE}.weight": widen_to_f32(left) @ widen_to_f32(right)}
        (directory / "model.safetensors").write_bytes(serialize_canonical(delta))
        return directory
    factors = {f"base_model.model.{MODULE}.lora_A.weight": right, f"base_model.model.{MODULE}.lora_B.weight": left}
    config = {"peft_type": "LORA", "r": RANK, "lora_alpha": RANK, "target_modules": ["down_proj"]}
    (directory / "adapter_config.json").write_text(json.dumps(config))
    (directory / "adapter_model.safetensors").write_bytes(serialize_canonical(factors))
    return directory


def run_test(is_control):
    with Cluster(3) as cluster:
        launch_limited_nodes(cluster, LIMIT_MIB, arguments=NODE_ARGUMENTS)
        cluster.wait_until_ready(cluster.nodes)
        base = round_to_bf16(np.random.default_rng(0).standard_normal(SHAPE, "f4") * np.float32(0.02))
        path = "/v1/pools/chat?strategy=average"
        cluster.send_write(0, "PUT", path, serialize_canonical({f"{MODULE}.weight": base}))
        for seed in range(1, ADAPTER_COUNT + 1):
            flags = ["--wait", "fleet", "--wait-timeout", "30s", "--retry-timeout", "3s"]
            result = run_command(cluster, [0], "push", "chat", write_input(cluster, seed, is_control), *flags)
            print(f"push {seed}: {describe_result(result)[:200]}")
            if result.status:
                break
        violations = [describe_end(cluster, node) for node in list_ended_nodes(cluster)]
        if violations:
            cluster.kill_nodes(cluster.nodes)
            launch_limited_nodes(cluster, LIMIT_MIB, arguments=NODE_ARGUMENTS)
            wait_until(lambda: len(list_ended_nodes(cluster)) == 3, 30)
            violations += [f"after a restart, {describe_end(cluster, node)}" for node in list_ended_nodes(cluster)]
        return violations


run_script(run_test)
