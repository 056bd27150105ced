"""`push` accepts an adapter of a GPT-NeoX model with other embedding rows if the adapter saves its head.

Promise: checkpoints.md ("A change of a few rows is ignored only if it saves those rows, of that matrix or a tied one").
Trigger: an untied GPT-NeoX (Pythia) model gets another row in `embed_in`. Its LoRA has the head in `modules_to_save`.
Expected: the refusal "trained on another base", since the push omits that row.
With the bug: the push is accepted, and the served model has the base's row. `--control` uses Llama.
"""

from training_support import *

VOCABULARY_SIZE = 4000


def run_test(is_control):
    with start_training_fleet() as (_, client):
        import mergemesh
        import peft
        import torch
        import transformers

        config_class = transformers.LlamaConfig if is_control else transformers.GPTNeoXConfig
        config = config_class(
            vocab_size=VOCABULARY_SIZE, hidden_size=32, intermediate_size=64, num_hidden_layers=2, num_attention_heads=2
        )
        model = transformers.AutoModelForCausalLM.from_config(config)
        assert not config.tie_word_embeddings
        model.save_pretrained("base")
        client.create_pool("model", "base", strategy="average")
        model.get_input_embeddings().weight.data[-1] += 0.01
        model.save_pretrained("other")
        head_name = next(name for name, it in model.named_modules() if it is model.get_output_embeddings())
        target_name = "q_proj" if is_control else "query_key_value"
        options = peft.LoraConfig(target_modules=[target_name], modules_to_save=[head_name], init_lora_weights=False)
        peft.get_peft_model(load_model("other"), options).save_pretrained("adapter")
        try:
            result = client.push("model", "adapter", parent="base")
        except mergemesh.InvalidInputError as error:
            assert "trained on another base" in error.message, error
            return []
        client.pull("model", "served", includes=result.contribution_id)
        rows = [it.get_input_embeddings().weight[-1] for it in (model, load_model("served"))]
        return [] if torch.allclose(*rows) else [f"with a saved {head_name}, the served model lacks the changed row"]


run_script(run_test)
