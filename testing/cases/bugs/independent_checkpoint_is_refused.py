"""Only a checkpoint that was trained from a merge needs --parent.

Trigger: team-b trains from the base on team-a's data, 3 times as long. The control trains on other data.
Expected: the push succeeds. With the bug: it is refused as "evidently trained from version ...", and the advice to
pass --parent would subtract team-a's delta from it.
"""

from model_conversion import *


def check_promise(fleet):
    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    train_model(load_causal_model("base"), create_batch(1), 10, 1e-4).save_pretrained("a")
    fleet.run_setup("push", "pool", "a", "--checkpoint", "--wait", "fleet", team="team-a")
    train_model(load_causal_model("base"), create_batch(2 if IS_CONTROL else 1), 30, 1e-4).save_pretrained("b")
    try:
        return bool(fleet.push_input("b", "--checkpoint", team="team-b"))
    except Refusal as refusal:
        print(f"refused: {refusal}")
        return False


run_script(check_promise)
