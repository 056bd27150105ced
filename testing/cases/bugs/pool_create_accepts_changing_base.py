"""`pool create` accepts a single-file base that is overwritten during its upload, and the pool's base mixes two saves.

Promise: docs/reference/checkpoints.md: `pool create --base`, `push` and `merge` refuse "a file that changes while it is
read".
Trigger: another process saves the same model again, with other values, into the file while it uploads. The control
leaves the file unchanged.
Expected: a refusal, or a base that is one of the two saves.
With the bug: status 0, and a base that starts with the first save's values and ends with the second's.
"""

from client_support import *

ELEMENT_COUNT = 16 << 20


def run_test(is_control):
    with Cluster(3) as cluster:
        start_cluster(cluster)
        path, generator = cluster.directory / "model.safetensors", np.random.default_rng(0)
        saves = [encode_tensors({"weight": generator.standard_normal(ELEMENT_COUNT, "f4")}) for _ in range(2)]
        path.write_bytes(saves[0])
        has_saved = threading.Lock()

        def save_during_upload(data):
            if data.startswith(b"PUT") and has_saved.acquire(blocking=False) and not is_control:
                time.sleep(0.5)
                path.write_bytes(saves[1])

        arguments = ["pool", "create", "chat", "--base", path, "--strategy", "average"]
        result = run_command(cluster, [TcpProxy(0, on_request=save_during_upload).url], *arguments)
        print("pool create:", describe_result(result))
        assert has_saved.locked()
        if result.status != 0:
            return []
        base = cluster.send_request(0, "GET", "/v1/pools/chat/base").body
        equal_counts = [
            int((np.frombuffer(base, "u4")[-ELEMENT_COUNT:] == np.frombuffer(save, "u4")[-ELEMENT_COUNT:]).sum())
            for save in saves
        ]
        print(f"of {ELEMENT_COUNT} elements, these many are equal to each save's: {equal_counts}")
        return [] if ELEMENT_COUNT in equal_counts else ["the pool's base mixes two saves"]


run_script(run_test)
