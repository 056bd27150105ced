"""An adapter with only LoRA factors needs no parent, and a retracted contribution leaves the model
(docs/reference/parents.md). Needs the mergemesh package on PYTHONPATH.

Trigger: team-c pulls the weights to `merged.safetensors`, and loads them with from_pretrained("base") and
load_state_dict. It trains only LoRA factors, and pushes the PeftModel at another node after team-d's push. Then the
other teams retract.
Expected: the served model is the base plus the LoRA update, as on the release 1060378, or the push is refused.
With the bug: the push succeeds with a warning, and has every frozen tensor. The retracted merge stays in the model.
Control: the same model is pushed as the directory that save_pretrained writes.
"""

from model_conversion import *


def check_promise(fleet):
    import mergemesh
    import peft
    from safetensors.torch import load_file

    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    ids = {}
    for seed, team in enumerate(["team-a", "team-b"]):
        train_model(load_causal_model("base"), create_batch(seed), 10, 1e-4).save_pretrained(team)
        ids[team] = fleet.push_input(team, "--checkpoint", team=team)["contribution_id"]
    model = load_causal_model("base")
    model.load_state_dict(load_file(fleet.pull_model("merged.safetensors")))
    perturb_parameters(load_causal_model("base")).save_pretrained("team-d")
    ids["team-d"] = fleet.push_input("team-d", "--checkpoint", team="team-d")["contribution_id"]
    base, parent = flatten_weights(load_causal_model("base")), flatten_weights(model)
    options = peft.LoraConfig(r=8, target_modules=["q_proj", "v_proj"], task_type="CAUSAL_LM")
    model = train_model(peft.get_peft_model(model, options), create_batch(2), 20)
    model.save_pretrained("adapter", save_embedding_layers=False)
    client = mergemesh.Client(f"http://127.0.2.2:{HTTP_PORT}", fleet.get_token("team-c"))
    client.push("pool", "adapter" if IS_CONTROL else model, wait="fleet")
    for team, contribution_id in ids.items():
        fleet.run_setup("retract", "pool", contribution_id, "--wait", "fleet", team=team)
    actual = flatten_weights(load_causal_model(fleet.pull_model("served")))
    retracted, surplus = parent - base, actual - base - (flatten_weights(model.merge_and_unload()) - parent)
    coefficient = (surplus @ retracted / retracted.square().sum()).item()
    print(f"coefficient of the retracted merge in the served model: {coefficient:.3f}")
    return abs(coefficient) < 0.1


run_script(check_promise)
