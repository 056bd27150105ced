"""The client refuses an adapter whose base_model_name_or_path has other weights than the base (docs/reference/checkpoints.md).

Trigger: two pools have unrelated bases of one architecture. A team trains a LoRA adapter on the directory that `pull`
wrote for the other pool, and pushes it to this one. The control trains on the other base's original directory.
Expected: the push is refused, since the adapter was trained on another base.
With the bug: it is acknowledged and merged, because any version mark or set digest skips the comparison.
"""

from model_conversion import *


def check_promise(fleet):
    import peft

    create_llama(seed=0).save_pretrained("base")
    create_llama(seed=1).save_pretrained("other-base")
    fleet.create_pool("base")
    fleet.create_pool("other-base", pool="other")
    source = "other-base" if IS_CONTROL else fleet.pull_model("other-pulled", pool="other")
    options = peft.LoraConfig(r=8, target_modules=["q_proj", "v_proj"], task_type="CAUSAL_LM")
    batch = create_batch(2)
    model = train_model(peft.get_peft_model(load_causal_model(source), options), batch, 30, 1e-2)
    model.save_pretrained("adapter")
    try:
        fleet.push_input("adapter")
    except Refusal as refusal:
        print(f"refused: {refusal}")
        return True
    return compare_models(load_causal_model("base"), model, load_causal_model(fleet.pull_model("merged")), batch)


run_script(check_promise)
