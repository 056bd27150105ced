"""A base is refused with its cause, or its pool's model can be pulled.

Trigger: the base's header is 8 bytes below the limit of 16 MiB. A model's header also has metadata, and so exceeds
that limit.
Expected: `pool create` fails, or `pull` writes the directory.
With the bug: `pool create` and `push` succeed, and every `pull` to a directory fails.
Control: the header is 4 KiB smaller.
"""

from client_support import *

MAX_HEADER_SIZE = 16 << 20


def create_large_base(header_size):
    tensors = {f"{index:05}." + "n" * 190: np.ones(1, "f4") for index in range(64_000)}
    measure_header = lambda data: struct.unpack("<Q", data[:8])[0]
    while (missing_size := header_size - measure_header(data := encode_tensors(tensors))) > 0:
        assert missing_size < 1 << 20, f"the header lacks {missing_size} bytes"
        for name in [name for name in tensors if not name.endswith("x")][: max(1, missing_size // 32)]:
            tensors[name + "x" * 16] = tensors.pop(name)
    assert missing_size == 0, f"the header has {-missing_size} bytes too many"
    return data, next(iter(tensors))


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        base_path, delta_path = cluster.directory / "base.safetensors", cluster.directory / "delta.safetensors"
        base, name = create_large_base(MAX_HEADER_SIZE - 8 - 4096 * is_control)
        base_path.write_bytes(base)
        delta_path.write_bytes(encode_tensors({name: np.full(1, 0.5, "f4")}))
        created = run_command(cluster, [0], "pool", "create", "large", "--base", base_path, "--strategy", "average")
        print("pool create:", describe_result(created))
        if created.code in ("invalid_payload", "too_large") and not is_control:
            return []
        assert created.status == 0
        run_successfully(cluster, [0], "push", "large", delta_path, "--wait")
        pulled = run_command(cluster, [0], "pull", "large", "--output", cluster.directory / "merged")
        print("pull:", describe_result(pulled))
        return [] if pulled.status == 0 else ["the pool's model cannot be pulled"]


run_script(run_test)
