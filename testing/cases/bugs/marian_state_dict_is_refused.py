"""Extra buffers are handled, and a state dict and its saved checkpoint are one contribution. Needs the mergemesh
package on PYTHONPATH.

Trigger: Client.push gets the state dict of a fine-tuned MarianMTModel. Its sinusoidal position tables are
unchanged, and save_pretrained omits them from the base.
Expected: the contribution of the saved checkpoint.
With the bug: InvalidInputError for embed_positions.weight, with advice about a new head that cannot help.
Control: the saved checkpoint is pushed.
"""

from model_conversion import *


def check_promise(fleet):
    import torch
    from transformers import MarianConfig, MarianMTModel

    torch.manual_seed(0)
    config = MarianConfig(
        vocab_size=VOCABULARY_SIZE,
        decoder_vocab_size=VOCABULARY_SIZE,
        d_model=64,
        encoder_layers=2,
        decoder_layers=2,
        encoder_ffn_dim=96,
        decoder_ffn_dim=96,
        encoder_attention_heads=4,
        decoder_attention_heads=4,
        pad_token_id=0,
        decoder_start_token_id=0,
        max_position_embeddings=64,
    )
    MarianMTModel(config).save_pretrained("base")
    fleet.create_pool("base")
    model, client = MarianMTModel.from_pretrained("base"), fleet.create_client()
    for name, value in model.named_parameters():
        value.requires_grad_("embed_positions" not in name)
    perturb_parameters(model).save_pretrained("checkpoint")
    expected_id = fleet.run_setup("push", "pool", "checkpoint", "--checkpoint", team="team-a")["contribution_id"]
    return (
        client.push("pool", "checkpoint" if IS_CONTROL else model.state_dict(), checkpoint=True).contribution_id
        == expected_id
    )


run_script(check_promise, is_refusal_allowed=False)
