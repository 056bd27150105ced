"""A retracted contribution never reappears.

Trigger: a short BF16 continuation of a pulled merge, which `push --checkpoint` refuses, is sent over plain HTTP as
`checkpoint - base`. The control sends `checkpoint - parent`.
Expected: a refusal. With the bug: 201, and the other teams' deltas stay in the model after their retraction.
"""

from model_conversion import *


def send_delta(fleet):
    from safetensors.torch import load_file, save

    start, end = (
        load_file(f"{path}/model.safetensors") for path in ("parent" if IS_CONTROL else "base", "continuation")
    )
    body = save({name: value.float() - start[name].float() for name, value in end.items()})
    response = fleet.cluster.send_request(0, "POST", "/v1/pools/pool/contributions", body, fleet.get_token("team-c"))
    if response.code == "invalid_payload":
        raise Refusal(response.body)
    assert response.status == 201, response


run_script(lambda fleet: check_retraction_survival(fleet, send_delta, "bfloat16", 3))
