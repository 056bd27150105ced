"""An adapter's delta is the update of merge_and_unload(), also with trainable_token_indices.

Trigger: the base has the form of flan-t5: its own lm_head, and tie_word_embeddings=false. transformers 5 loads that
key as true, so PEFT applies the trained rows to lm_head too, in training and in merge_and_unload(). The control's
adapter has no trainable tokens.
Expected: the served model has the logits of merge_and_unload(), or the push is refused.
With the bug: push exits 0 and reports nothing, and lm_head lacks the trained rows.
"""

from model_conversion import *


def check_promise(fleet):
    import peft
    from transformers import T5ForConditionalGeneration

    save_untied_t5("base")
    load_model, batch = T5ForConditionalGeneration.from_pretrained, create_batch(1, 8)
    indexes = None if IS_CONTROL else batch["labels"][:, 0].unique().tolist()
    options = peft.LoraConfig(r=8, target_modules=["q", "v"], trainable_token_indices=indexes, task_type="SEQ_2_SEQ_LM")
    train_model(peft.get_peft_model(load_model("base"), options), batch, 40, 1e-2).save_pretrained("adapter")

    fleet.create_pool("base")
    fleet.push_input("adapter")
    expected = peft.PeftModel.from_pretrained(load_model("base"), "adapter").merge_and_unload()
    return compare_models(load_model("base"), expected, load_model(fleet.pull_model("merged")), batch)


run_script(check_promise)
