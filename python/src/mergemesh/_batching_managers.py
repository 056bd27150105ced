"""Clears the prefix caches of transformers' continuous batching, which have keys and values."""

import threading
import time
from collections.abc import Sequence
from contextlib import ExitStack
from typing import Any

_CACHED_MANAGER = "_cached_continuous_batching_manager"
_IDLE_TIMEOUT_SECONDS = 30


def _list_managers(modules: Sequence[Any]) -> list[Any]:
    """Return those with a prefix cache. In its first session, only its thread refers to one."""
    targets = [getattr(thread, "_target", None) for thread in threading.enumerate()]
    owners: list[Any] = [getattr(target, "__self__", None) for target in targets]
    owners += [vars(module).get(_CACHED_MANAGER) for module in modules]
    return [
        owner
        for owner in {id(it): it for it in owners}.values()
        if any(it.__name__ == "ContinuousBatchingManager" for it in type(owner).__mro__)
        and any(owner.model is module for module in modules)
        and any(value for name, value in vars(owner).items() if name.endswith("_sharing"))
    ]


def has_unpausable_manager(modules: Sequence[Any]) -> bool:
    return any(it.is_running() and not hasattr(it, "pause") for it in _list_managers(modules))


def _evict_blocks(manager: Any) -> bool:
    """Return `False` if the manager has a request, whose blocks it would cache later."""
    with ExitStack() as stack:
        try:
            stack.enter_context(manager.pause())
        except RuntimeError:
            # Its thread has stopped, and its next session keeps only the cached blocks.
            if manager.batch_processor is not None:
                manager.batch_processor.cache.reset()
            return True
        processor = manager.batch_processor
        if processor.has_pending_requests():
            return False
        processor.cache.evict_cached_blocks()
        return True


def clear_prefix_caches(modules: Sequence[Any]) -> bool:
    """Return `False` if a manager keeps running requests. A cancelled one ends soon."""
    deadline = time.monotonic() + _IDLE_TIMEOUT_SECONDS
    for manager in _list_managers(modules):
        while hasattr(manager, "pause") and not _evict_blocks(manager):
            if time.monotonic() > deadline:
                return False
            time.sleep(0.01)
        if vars(manager.model).get(_CACHED_MANAGER) is manager and not manager.is_running():
            manager.model.destroy_cached_continuous_batching_manager()
    return True
