"""Without --force, a checkpoint that is pushed as a delta is refused.

Trigger: a run trains only the norms, saves the trained parameters, and pushes them without --checkpoint. The
control saves every parameter, and its push is refused.
Expected: the push is refused, since the values are close to the base's.
With the bug: push exits 0, and the served norms are about twice the base's.
"""

from model_conversion import *


def check_promise(fleet):
    from safetensors.torch import save_file

    perturb_parameters(create_llama(num_hidden_layers=4), 0.02).save_pretrained("base")
    model, batch = load_causal_model("base"), create_batch(1)
    for name, value in model.named_parameters():
        value.requires_grad_("norm" in name)
    train_model(model, batch, 5)
    save_file(
        {name: value.data for name, value in model.named_parameters() if value.requires_grad or IS_CONTROL},
        "trained.safetensors",
    )

    fleet.create_pool("base")
    try:
        fleet.push_input("trained.safetensors")
    except Refusal as refusal:
        print(f"refused: {refusal}")
        return True
    actual = load_causal_model(fleet.pull_model("merged"))
    print(
        f"mean of model.norm.weight: trained {model.model.norm.weight.mean():.2f}, served {actual.model.norm.weight.mean():.2f}"
    )
    return compare_models(load_causal_model("base"), model, actual, batch)


run_script(check_promise)
