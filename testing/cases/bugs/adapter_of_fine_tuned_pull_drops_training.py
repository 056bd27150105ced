"""The client refuses an adapter whose base_model_name_or_path has other weights than the base (docs/reference/checkpoints.md).

Trigger: a team gets the base with `pull`, fine-tunes it, and pushes that checkpoint to a slot. It then trains a LoRA
adapter on the checkpoint, and pushes the adapter to the slot. The control starts from the base's original directory.
Expected: the adapter is refused, or the served model is the trained one.
With the bug: the checkpoint has inherited _mergemesh_version, so it counts as a merged version. The adapter replaces
it, and the served model lacks the whole first stage.
"""

from model_conversion import *


def check_promise(fleet):
    import peft

    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    batch = create_batch(2)
    source = "base" if IS_CONTROL else fleet.pull_model("pulled")
    train_model(load_causal_model(source), batch).save_pretrained("stage-1")
    fleet.run_setup("push", "pool", "stage-1", "--checkpoint", "--slot", "run", "--wait", "fleet", team="team-a")
    options = peft.LoraConfig(r=8, target_modules=["q_proj", "v_proj"], task_type="CAUSAL_LM")
    model = train_model(peft.get_peft_model(load_causal_model("stage-1"), options), batch)
    model.save_pretrained("stage-2")
    try:
        fleet.push_input("stage-2", "--slot", "run")
    except Refusal as refusal:
        print(f"refused: {refusal}")
        return True
    return compare_models(load_causal_model("base"), model, load_causal_model(fleet.pull_model("merged")), batch)


run_script(check_promise)
