"""A diffusers directory gives the delta of the model that it holds, with any sharding. Needs diffusers.

Trigger: save_pretrained writes one file, and a later save_pretrained to the same directory writes shards. diffusers
leaves the earlier file, and from_pretrained loads the shards. The control saves the shards to a new directory.
Expected: the delta of the shards, or the refusal "the directory has several models", as for a transformers model.
With the bug: push exits 0, and the pool gets the earlier checkpoint.
"""

from model_conversion import *


def check_promise(fleet):
    import torch
    from diffusers import UNet2DModel

    torch.manual_seed(0)
    model = UNet2DModel(
        sample_size=16,
        block_out_channels=(32, 64),
        layers_per_block=1,
        down_block_types=("DownBlock2D", "AttnDownBlock2D"),
        up_block_types=("AttnUpBlock2D", "UpBlock2D"),
    )
    model.save_pretrained("base")
    images, targets = torch.randn(2, 2, 3, 16, 16)
    optimizer = torch.optim.Adam(model.parameters(), lr=1e-4)
    for step in range(1, 13):
        optimizer.zero_grad()
        (model(images, 5).sample - targets).square().mean().backward()
        optimizer.step()
        if step == 2 and not IS_CONTROL:
            model.save_pretrained("unet")
    model.save_pretrained("unet", max_shard_size="1MB")

    fleet.create_pool("base")
    fleet.push_input("unet", "--checkpoint")
    paths = "base", "unet", fleet.pull_model("merged")
    with torch.no_grad():
        return compare_outputs(*(UNet2DModel.from_pretrained(path)(images, 5).sample for path in paths), "samples")


run_script(check_promise)
