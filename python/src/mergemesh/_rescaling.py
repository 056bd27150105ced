"""Handles RWKV, which divides some matrices in place at a forward pass in evaluation mode."""

from typing import Any

from mergemesh._errors import InvalidInputError

RESCALED_FLAG = "layers_are_rescaled"


def list_divisors(model: Any, *, includes_pending: bool = False) -> dict[int, int]:
    """Return the number by which each rescaled tensor of `model` is divided, by its `id`.

    With `includes_pending`, also that of each tensor which a later forward pass may divide.
    """
    divisors, states = {}, (True, False) if includes_pending else (True,)
    for module in model.modules():
        if vars(module).get(RESCALED_FLAG) in states and module.config.rescale_every > 0:
            for index, block in enumerate(module.blocks):
                if exponent := index // module.config.rescale_every:
                    for layer in block.attention.output, block.feed_forward.value:
                        divisors[id(layer.weight)] = 2**exponent
    return divisors


def restore_scale(value: Any, divisor: int) -> Any:
    """Return a copy of the parameter `value` as it is in training mode."""
    from torch.nn import Parameter

    return Parameter(value.detach() * divisor, requires_grad=value.requires_grad)


def check_saved_scales(model: Any, *, is_adapter: bool) -> None:
    """Fail if `save_pretrained` writes a rescaled tensor, which each reader would divide again."""
    divisors = list_divisors(model)
    for name, value in model.named_parameters():
        if id(value) in divisors and (not is_adapter or ".modules_to_save." in name):
            message = (
                f"{name!r} is saved after an evaluation has divided it by {divisors[id(value)]}; "
                "rescale_every is not 0, so save the model after a forward pass in training mode"
            )
            raise InvalidInputError("invalid_payload", message)
