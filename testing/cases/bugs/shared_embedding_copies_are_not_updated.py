"""Tied copies stay equal, and a checkpoint that saves a shared tensor once updates every copy.

Trigger: the base is a T5 v1.1 whose file has shared, encoder.embed_tokens and decoder.embed_tokens, as its state
dict does. The checkpoint has `shared` and lm_head. transformers 4.46 saves it with tie_word_embeddings=false, and
transformers 5 with true. The control's base stores the embedding once.
Expected: for both values, the served model has the checkpoint's logits.
With the bug: with false, push exits 0 and lists both copies as missing; they keep the base's values, and the loader
uses them. With true, the push is refused: 'tensors "lm_head.weight" and "shared.weight" name the same base tensor'.
"""

from pathlib import Path

from model_conversion import *


def check_promise(fleet):
    from transformers import T5ForConditionalGeneration

    save_untied_t5("base", has_embedding_copies=not IS_CONTROL)
    load_model, batch, results = T5ForConditionalGeneration.from_pretrained, create_batch(1), []
    train_model(load_model("base"), batch, 30, 3e-3).save_pretrained("checkpoint")
    for is_tied in False, True:
        path, pool = Path("checkpoint/config.json"), f"pool-{int(is_tied)}"
        path.write_text(json.dumps(json.loads(path.read_text()) | {"tie_word_embeddings": is_tied}))
        fleet.create_pool("base", pool=pool)
        try:
            print(
                "missing_tensors:",
                fleet.push_input("checkpoint", "--checkpoint", pool=pool)["conversion"]["missing_tensors"],
            )
        except Refusal as refusal:
            print(f"tie_word_embeddings={is_tied} is refused: {refusal}")
            results.append(False)
            continue
        results.append(
            compare_models(*map(load_model, ["base", "checkpoint", fleet.pull_model(pool, pool=pool)]), batch)
        )
    return all(results)


run_script(check_promise)
