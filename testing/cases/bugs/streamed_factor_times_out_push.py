"""A node streams a right factor above an eighth of --memory-limit so slowly that an adapter's push times out.

Promises: commands.md (`--memory-limit` is at least 128), and the brief (a saved push is served within 60 s).
Trigger: 3 nodes have `--memory-limit 128`. A team pushes a LoRA adapter of rank 256 for one tensor with 18,944 columns,
as in Qwen2.5-7B's `down_proj`. Its right factor has 18.5 MiB. There is no fault.
Expected: the push succeeds, and every node serves it within 60 s.
With the bug: the push fails with `outcome_unknown`, or the nodes serve it later.
Control: `--memory-limit 256`, whose share holds the factor.
"""

from operations import *

ROW_COUNT, COLUMN_COUNT, RANK = 1792, 18_944, 256


def write_adapter(directory):
    directory.mkdir()
    generator = np.random.default_rng(1)
    shapes = {"lora_A": (RANK, COLUMN_COUNT), "lora_B": (ROW_COUNT, RANK)}
    factors = {
        f"base_model.model.mlp.down_proj.{name}.weight": generator.standard_normal(shape, "f4") * np.float32(0.01)
        for name, shape in shapes.items()
    }
    (directory / "adapter_model.safetensors").write_bytes(serialize_canonical(factors))
    config = {"peft_type": "LORA", "r": RANK, "lora_alpha": RANK, "target_modules": ["down_proj"], "bias": "none"}
    (directory / "adapter_config.json").write_text(json.dumps(config))
    return directory


def check_push(is_control):
    with EncodedCluster(3, width=8, node_flags=["--memory-limit", "256" if is_control else "128"]) as cluster:
        base = {"mlp.down_proj.weight": np.zeros((ROW_COUNT, COLUMN_COUNT), "u2")}
        (cluster.inputs.base_path / "model.safetensors").write_bytes(serialize_canonical(base))
        cluster.start_with_pool()
        path, start_time = write_adapter(cluster.directory / "adapter"), get_time()
        code, result = cluster.run_command([0], "push", "chat", path, "--parent", "base")
        push_duration = get_time() - start_time
        is_served = not code and wait_until(
            lambda: all(cluster.get_served_set(node) == {result["contribution_id"]} for node in cluster.nodes),
            CONVERGENCE_TIMEOUT,
            0.5,
        )
        cpu_seconds = [round(time.clock_gettime((~it.pid << 3) | 2)) for it in cluster.processes.values()]
        print(f"push: {push_duration:.0f} s; total: {get_time() - start_time:.0f} s; CPU seconds: {cpu_seconds}")
        return [f"the push failed: {result}"] if code else ["the push is not served after 60 s"] * (not is_served)


run_case(check_push)
