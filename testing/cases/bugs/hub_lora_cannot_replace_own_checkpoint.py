"""The second LoRA checkpoint of a Hub-loaded run gets `conflict` in its slot, once the Hub's cache has a later version.

Promise: governance.md ("Later checkpoints with the same parent replace each other as usual").
Trigger: between the two pushes, the machine loads `mergemesh/first` again, as an evaluation does.
`--control` omits that load.
"""

from second_pool_support import *


def run_test(is_control):
    with start_first_round() as (_, client):
        import huggingface_hub
        import mergemesh
        import peft
        from transformers import AutoModelForCausalLM

        commit = huggingface_hub.model_info("mergemesh/first").sha
        model = AutoModelForCausalLM.from_pretrained("mergemesh/first", revision=commit)
        model = peft.get_peft_model(model, peft.LoraConfig(r=2, target_modules=["q_proj"]))
        train_model(model).save_pretrained("step-1")
        client.push("first", "step-1", slot="run", wait="fleet")
        if not is_control:
            load_model("mergemesh/first")
        train_model(model).save_pretrained("step-2")
        try:
            client.push("first", "step-2", slot="run", wait="fleet")
        except mergemesh.ConflictError as error:
            return [str(error)]
        return []


run_script(run_test)
