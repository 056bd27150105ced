"""The merge of a small pool's earlier version waits for the whole merge of another team's trial in a much larger pool.

Promise: no merge waits for another pool's much larger one, and a team's burst delays only that team.
Trigger: plain use. One team requests a large pool under another recipe, as `pull --lambda 0.7` does. Another team
then requests an earlier version of a pool of 1 KiB from that node, as `pull --lockfile` and `promote --version` do.
Expected: the small version is served in milliseconds.
With the bug: it is served only after the large merge has ended. --control leaves out the request for the large
pool.
"""

from encoded_inputs import *
from merge_support import *

SHAPE, RANK, ADAPTER_COUNT, MODULE = (4096, 2048), 256, 30, "model.layers.0.proj"
MAX_DURATION, MAX_DURATION_SHARE = 1, 0.5


def create_large_pool(cluster):
    generator, directory = np.random.default_rng(0), cluster.directory / "adapter"
    create_matrix = lambda *shape: round_to_bf16(generator.standard_normal(shape, "f4") * np.float32(0.003))
    cluster.send_write(
        0, "PUT", "/v1/pools/large?strategy=average", serialize_canonical({f"{MODULE}.weight": create_matrix(*SHAPE)})
    )
    directory.mkdir()
    (directory / "adapter_config.json").write_text(
        json.dumps({"peft_type": "LORA", "r": RANK, "lora_alpha": RANK, "target_modules": ["proj"]})
    )
    for _ in range(ADAPTER_COUNT):
        factors = {
            f"base_model.model.{MODULE}.lora_A.weight": create_matrix(RANK, SHAPE[1]),
            f"base_model.model.{MODULE}.lora_B.weight": create_matrix(SHAPE[0], RANK),
        }
        (directory / "adapter_model.safetensors").write_bytes(serialize_canonical(factors))
        cluster.run_checked([0], "push", "large", directory, "--wait")


def create_small_pool(cluster):
    """Returns the digest of a version that is no longer served."""
    create_payload = lambda value: encode_tensors({"weight": np.full(256, value, "f4")})
    cluster.send_write(0, "PUT", "/v1/pools/small?strategy=average", create_payload(1))
    set_digests = []
    for value in (0.1, 0.2):
        contribution_id = cluster.send_write(0, "POST", "/v1/pools/small/contributions", create_payload(value))[
            "contribution_id"
        ]
        set_digests.append(
            cluster.send_request(0, "GET", f"/v1/pools/small/manifest?includes={contribution_id}").body["set_digest"]
        )
    return set_digests[0]


def run_scenario(is_control):
    with EncodedCluster(3, width=8) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_ready(cluster.nodes)
        create_large_pool(cluster)
        set_digest, durations = create_small_pool(cluster), {"large": 0}

        def download_model(pool, query):
            token, start_time = cluster.create_token(f"{pool}-team", "read"), get_time()
            response = cluster.send_request(0, "GET", f"/v1/pools/{pool}/model?{query}", token=token, timeout=120)
            assert response.status == 200, response[:3]
            durations[pool] = round(get_time() - start_time, 3)

        trial = threading.Thread(target=lambda: is_control or download_model("large", "lambda=0.7"))
        trial.start()
        time.sleep(0.3)
        download_model("small", f"version={set_digest}")
        trial.join()
        print(f"seconds for each pool's request: {durations}")
        return int(durations["small"] > max(MAX_DURATION, MAX_DURATION_SHARE * durations["large"]))


if __name__ == "__main__":
    run_case(__doc__, run_scenario)
