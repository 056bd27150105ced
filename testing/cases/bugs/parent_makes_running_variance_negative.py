"""Running statistics are always averaged, so that no variance becomes negative (merge-spec.md).

Trigger: two rounds of training of a ResNet, as governance.md describes them, in an `average` pool. team-a trains
from the base on images of higher contrast. team-b and team-c train from the pulled merge on ordinary images, and
push with --parent. Every checkpoint has positive variances. The control trains team-b and team-c from the base
instead.
Expected: the served running_var tensors are positive, and the logits are finite.
With the bug: every command exits 0, the served model has negative variances, and all its logits are NaN.
"""

from model_conversion import *


def check_promise(fleet):
    import torch
    from transformers import ResNetConfig, ResNetForImageClassification

    def create_images(seed, contrast=1.0):
        generator = torch.Generator().manual_seed(seed)
        return {
            "pixel_values": contrast * torch.randn(8, 3, 32, 32, generator=generator),
            "labels": torch.arange(8) % 2,
        }

    def count_negative_variances(model):
        return sum(int((value < 0).sum()) for name, value in model.state_dict().items() if name.endswith("running_var"))

    torch.manual_seed(0)
    load_model = ResNetForImageClassification.from_pretrained
    config = ResNetConfig(embedding_size=16, hidden_sizes=[16, 32], depths=[1, 1], layer_type="basic")
    train_model(ResNetForImageClassification(config), create_images(0), 60).save_pretrained("base")
    fleet.create_pool("base")
    train_model(load_model("base"), create_images(1, contrast=2.5), 60, 1e-4).save_pretrained("team-a")
    fleet.run_setup("push", "pool", "team-a", "--checkpoint", "--slot", "round-1", "--wait", "fleet", team="team-a")
    fleet.pull_model("parent")
    for seed, team in enumerate(["team-b", "team-c"], 2):
        model = train_model(load_model("base" if IS_CONTROL else "parent"), create_images(seed), 60, 1e-4)
        assert count_negative_variances(model) == 0
        model.save_pretrained(team)
        flags = [] if IS_CONTROL else ["--parent", "parent"]
        fleet.run_command(
            "push", "pool", team, "--checkpoint", "--slot", "round-2", "--wait", "fleet", *flags, team=team
        )

    actual = load_model(fleet.pull_model("merged"))
    logits = compute_logits(actual, create_images(2))
    print(
        f"negative variances: {count_negative_variances(actual)}; NaN logits: {int(logits.isnan().sum())} of {logits.numel()}"
    )
    return count_negative_variances(actual) == 0 and bool(logits.isfinite().all())


run_script(check_promise, is_refusal_allowed=False)
