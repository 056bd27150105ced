"""Tells the rounding error of `merge_adapter()` and `unmerge_adapter()` from a training.

Only F32 allows that. In a 16-bit dtype, that error is as large as an update.
"""

from dataclasses import dataclass
from typing import Any

from mergemesh._peft import get_local_value

# Relative to a row's norm. One merge adds about 2**-25, and the errors of several partly cancel.
_MAX_RELATIVE_ERROR = 2.0**-19


def is_merge_target(name: str, value: Any) -> bool:
    """Return whether `value` is a frozen F32 weight under a LoRA layer."""
    is_frozen_f32 = not value.requires_grad and str(value.dtype) == "torch.float32"
    return is_frozen_f32 and name.endswith(".base_layer.weight") and len(value.shape) > 1


def has_only_rounding_error(value: Any, expected: Any) -> bool:
    errors, norms = (it.flatten(1).norm(dim=1) for it in (value - expected, expected))
    return bool((errors <= _MAX_RELATIVE_ERROR * norms).all())


def _project_rows(rows: Any) -> Any:
    import torch

    generator = torch.Generator().manual_seed(0)
    return rows @ torch.randn(rows.shape[1], generator=generator, dtype=rows.dtype, device="cpu")


def _read_rows(value: Any) -> Any:
    return get_local_value(value).flatten(1).cpu().double()


@dataclass(frozen=True)
class RowSketch:
    """Stands for a weight that is too large to copy, by a random projection of each row."""

    projections: Any
    norms: Any

    @classmethod
    def from_weight(cls, value: Any) -> "RowSketch":
        rows = _read_rows(value)
        return cls(_project_rows(rows), rows.norm(dim=1))

    def matches_weight(self, value: Any) -> bool:
        """Return whether `value` differs from the sketched weight only by a rounding error."""
        errors = (_project_rows(_read_rows(value)) - self.projections).abs()
        return bool((errors <= _MAX_RELATIVE_ERROR * self.norms).all())
