"""Another architecture is refused, also in a sentence-transformers module. Needs sentence-transformers >= 5.4.

Trigger: the base's 1_Pooling/config.json has the schema of Hub models such as all-MiniLM-L6-v2
(pooling_mode_mean_tokens). The checkpoint uses CLS pooling, and is saved in the current schema (pooling_mode). The
control's base has the current schema too, and the push is refused.
Expected: the push is refused.
With the bug: push exits 0 with the same kind of "not adopted" entry that every saved checkpoint of this base gets.
"""

from pathlib import Path

from model_conversion import *


def check_promise(fleet):
    import torch
    from sentence_transformers import SentenceTransformer
    from sentence_transformers.sentence_transformer.modules import Pooling, Transformer

    SentenceTransformer(modules=[create_sentence_encoder(), Pooling(64, pooling_mode="mean")]).save("base")
    if not IS_CONTROL:
        Path("base/1_Pooling/config.json").write_text(
            json.dumps(
                {
                    "word_embedding_dimension": 64,
                    "pooling_mode_cls_token": False,
                    "pooling_mode_mean_tokens": True,
                    "pooling_mode_max_tokens": False,
                    "pooling_mode_mean_sqrt_len_tokens": False,
                }
            )
        )
    perturb_parameters(SentenceTransformer(modules=[Transformer("base"), Pooling(64, pooling_mode="cls")])).save(
        "checkpoint"
    )

    fleet.create_pool("base")
    try:
        fleet.push_input("checkpoint", "--checkpoint")
    except Refusal as refusal:
        print(f"refused: {refusal}")
        return True
    paths = "base", "checkpoint", fleet.pull_model("merged")
    return compare_outputs(
        *(torch.tensor(SentenceTransformer(path).encode(["a b c", "d e"])) for path in paths), "embeddings"
    )


run_script(check_promise)
