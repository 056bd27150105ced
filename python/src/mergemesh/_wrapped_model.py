"""Finds the pretrained model inside a module that is trained, and its version."""

from dataclasses import dataclass
from pathlib import Path
from typing import Any

from mergemesh._parent import get_version_mark
from mergemesh._peft import find_adapted_model
from mergemesh._pretrained import format_config
from mergemesh._push_target import PushTarget


def find_loaded_model(model: Any) -> Any:
    """Return the adapted or pretrained model inside `model`, preferring one that is trained."""
    if (adapted_model := find_adapted_model(model)) is not None:
        return adapted_model
    modules = [
        it for it in model.modules() if getattr(getattr(it, "config", None), "_name_or_path", None)
    ]
    trained = (it for it in modules if any(value.requires_grad for value in it.parameters()))
    return next(trained, modules[0] if modules else model)


@dataclass
class WrappedVersion:
    """A pulled version inside a module, whose checkpoints lack that version's config."""

    target: PushTarget
    mark: str
    config: str
    is_in_pool: bool | None = None
    """Whether the pool knows `mark`, or `None` until a node has answered."""

    def query_pool(self) -> None:
        if self.is_in_pool is None:
            self.is_in_pool = self.target.has_version(self.mark)

    def write_config(self, directory: Path) -> None:
        """Add the config, whose version mark tells `push` that the checkpoint needs a parent."""
        self.query_pool()
        if self.is_in_pool is not False and not (directory / "config.json").exists():
            (directory / "config.json").write_text(self.config, encoding="utf-8")


def find_wrapped_version(model: Any, target: PushTarget) -> WrappedVersion | None:
    loaded_model = find_loaded_model(model)
    if loaded_model is model or (mark := get_version_mark(loaded_model)) is None:
        return None
    if (config := format_config(loaded_model)) is None:
        return None
    version = WrappedVersion(target, mark, config)
    version.query_pool()
    return version
