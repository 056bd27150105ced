"""Replacing a contribution of the version that an input was trained from gives `conflict` (docs/reference/parents.md).

Trigger: a team trains a new LoRA adapter on a pulled version, and pushes it to its usual slot without --parent, which
the manual says such an adapter does not need. Its base_model_name_or_path names the pulled directory.
The control pushes to a new slot.
Expected: the push is refused, as it is with --parent, or the served model has both rounds.
With the bug: the push exits with 0, and the first round's training leaves the model.
"""

from model_conversion import *


def train_adapter(source_directory, output_directory, batch):
    from peft import LoraConfig, get_peft_model

    config = LoraConfig(r=8, lora_alpha=16, target_modules=["q_proj", "v_proj", "down_proj"])
    model = train_model(get_peft_model(load_causal_model(source_directory), config), batch, step_count=30)
    model.save_pretrained(output_directory)
    return model


def check_promise(fleet):
    first_batch = create_batch(1)
    create_llama().save_pretrained("base")
    fleet.create_pool("base", "--strategy", "task_arithmetic")
    train_adapter("base", "round-1", first_batch)
    fleet.run_setup("push", "pool", "round-1", "--slot", "main", "--wait", "fleet", team="team-a")
    fleet.pull_model("parent")
    expected_model = train_adapter("parent", "round-2", create_batch(2))
    fleet.push_input("round-2", "--slot", "round-2" if IS_CONTROL else "main")
    served_model = load_causal_model(fleet.pull_model("merged"))
    return compare_models(load_causal_model("base"), expected_model, served_model, first_batch)


run_script(check_promise)
