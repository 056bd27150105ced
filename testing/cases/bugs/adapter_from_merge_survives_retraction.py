"""A retracted contribution never reappears.

Trigger: a LoRA adapter with modules_to_save is trained from a pulled BF16 merge, and pushed without --parent. No
lineage check runs for an adapter, although base_model_name_or_path names the pulled directory. The control passes
--parent.
Expected: a refusal. With the bug: push exits 0, and the other teams' deltas of the saved modules survive their
retraction.
"""

from model_conversion import *


def push_adapter(fleet):
    import peft

    options = peft.LoraConfig(
        r=8, target_modules=["q_proj"], modules_to_save=["embed_tokens", "lm_head"], task_type="CAUSAL_LM"
    )
    model = train_model(peft.get_peft_model(load_causal_model("parent").float(), options), create_batch(2), 3, 1e-4)
    model.save_pretrained("adapter")
    model.merge_and_unload().save_pretrained("continuation")
    fleet.push_input("adapter", *["--parent", declare_parent("parent")] * IS_CONTROL, team="team-c")


run_script(lambda fleet: check_retraction_survival(fleet, push_adapter, "bfloat16", 0))
