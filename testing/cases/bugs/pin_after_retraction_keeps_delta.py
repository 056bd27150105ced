"""Once a retraction is acknowledged, its contribution is in no new version; only versions that were pinned keep it.

Trigger: no fault. A client retracts a contribution, and after the acknowledgement pins `latest` at the same node,
whose merge of the 64 MB model is still running. That node has stored the retraction, and refuses a promotion of the
version with `retracted`.
Expected: the pin is refused in the same way, or gets the version without the contribution.
With the bug: it is acknowledged without a warning, and every node serves the retracted delta under the new name
until an admin unpins it.
Control: the client waits for the merge before it pins.
"""

from history_support import *

ELEMENT_COUNT, PATH = 1 << 24, "/v1/pools/large"


def run_scenario(cluster, is_control):
    generator = np.random.default_rng(0)
    cluster.send_write(
        0,
        "PUT",
        f"{PATH}?strategy=ties&density=0.5",
        encode_tensors({"weight": generator.standard_normal(ELEMENT_COUNT, "f4")}),
    )
    ids = [
        cluster.send_write(
            0,
            "POST",
            f"{PATH}/contributions",
            encode_tensors({"weight": generator.standard_normal(ELEMENT_COUNT, "f4")}),
        )["contribution_id"]
        for _ in range(2)
    ]
    for contribution_id in ids:
        assert cluster.send_request(0, "GET", f"{PATH}/wait?includes={contribution_id}&scope=fleet", timeout=30).body[
            "complete"
        ], "the push is not served"
    cluster.retract_contribution(0, ids[0], "large")
    assert cluster.send_request(0, "GET", f"{PATH}/contributions/{ids[0]}").body["state"] == "retracted", (
        "node 0 has not stored the retraction"
    )
    if is_control:
        cluster.send_request(0, "GET", f"{PATH}/wait?excludes={ids[0]}", timeout=30)
    pin = cluster.send_request(0, "PUT", f"{PATH}/pins/clean", token=cluster.token)
    time.sleep(3)
    responses = [cluster.send_request(node, "HEAD", f"{PATH}/model?version=clean") for node in cluster.nodes]
    counts = [response.headers.get("X-Retracted-Count") for response in responses]
    print(f"pin: {pin.status} {pin.code or sorted(pin.body)}; retracted contributions in the pinned model: {counts}")
    return int(any(counts))


run_case(run_scenario, 3)
