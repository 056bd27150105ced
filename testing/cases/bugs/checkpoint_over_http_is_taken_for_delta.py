"""A checkpoint that is pushed as a delta is refused.

Trigger: a checkpoint's file is the body of a plain HTTP push. The control sends `checkpoint - base`.
Expected: invalid_payload. With the bug: 201, and every served weight is about twice the base's.
"""

from model_conversion import *


def check_promise(fleet):
    from safetensors.torch import save

    create_llama().save_pretrained("base")
    base, batch = load_causal_model("base"), create_batch(1)
    model = train_model(load_causal_model("base"), batch, 10, 1e-4)
    body = save({name: value - base.state_dict()[name] * IS_CONTROL for name, value in model.state_dict().items()})

    fleet.create_pool("base")
    response = fleet.cluster.send_request(0, "POST", "/v1/pools/pool/contributions", body)
    if response.code == "invalid_payload":
        raise Refusal(response.body)
    assert response.status == 201, response
    fleet.wait_for_contribution(response.body["contribution_id"])
    return compare_models(base, model, load_causal_model(fleet.pull_model("merged")), batch)


run_script(check_promise)
