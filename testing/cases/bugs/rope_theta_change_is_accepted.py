"""Without --force, another architecture is refused; checkpoints.md names another rope_theta as its example.

Trigger: the base's config.json has no rope_theta key, like that of Llama 2, so the default 10000 applies. The
checkpoint is trained with rope_theta=1000000. The control's base states rope_theta=10000, and the push is refused.
Expected: the push is refused.
With the bug: push exits 0 with a "not adopted" entry (changes_architecture false), and the served model has other
logits.
"""

from pathlib import Path

from model_conversion import *


def check_promise(fleet):
    create_llama(initializer_range=0.1).save_pretrained("base")
    config = json.loads(Path("base/config.json").read_text())
    del config["rope_parameters"]
    config |= {"rope_scaling": None} | ({"rope_theta": 10000.0} if IS_CONTROL else {})
    Path("base/config.json").write_text(json.dumps(config))
    model, batch = (
        load_causal_model("base", rope_parameters={"rope_type": "default", "rope_theta": 1e6}),
        create_batch(1, 128),
    )
    train_model(model, batch, 20).save_pretrained("checkpoint")

    fleet.create_pool("base")
    try:
        fleet.push_input("checkpoint", "--checkpoint")
    except Refusal as refusal:
        print(f"refused: {refusal}")
        return True
    actual = load_causal_model(fleet.pull_model("merged"))
    return compare_models(load_causal_model("base"), load_causal_model("checkpoint"), actual, batch)


run_script(check_promise)
