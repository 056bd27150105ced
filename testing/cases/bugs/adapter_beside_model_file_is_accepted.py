"""Without --force, an adapter with other weights beside it is refused.

Trigger: a LoRA run also trains lm_head, and saves it beside the adapter as model_head.safetensors.
Expected: a refusal that names the file, or the trained model.
With the bug: status 0 and an empty report. The served model lacks the head's training.
Control: the file is named head.safetensors, and the push is refused.
"""

from model_conversion import *


def check_promise(fleet):
    import peft
    from safetensors.torch import save_file

    create_llama().save_pretrained("base")
    fleet.create_pool("base")
    batch = create_batch(2)
    model = peft.get_peft_model(
        load_causal_model("base"), peft.LoraConfig(r=8, target_modules=["q_proj"], task_type="CAUSAL_LM")
    )
    head = model.get_output_embeddings().weight.requires_grad_(True)
    train_model(model, batch).save_pretrained("adapter")
    file_name = "head.safetensors" if IS_CONTROL else "model_head.safetensors"
    save_file({"lm_head.weight": head.detach()}, f"adapter/{file_name}")
    try:
        fleet.push_input("adapter")
    except Refusal as refusal:
        print("refused:", refusal)
        return file_name in str(refusal)
    return compare_models(
        load_causal_model("base"), model.merge_and_unload(), load_causal_model(fleet.pull_model("merged")), batch
    )


run_script(check_promise)
