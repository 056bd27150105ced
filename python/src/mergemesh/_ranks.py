"""Runs a step of `train()` on rank 0 with an input from each rank, and shares its outcome."""

from collections.abc import Callable
from typing import Any, TypeVar

from torch import distributed

from mergemesh._errors import ClientError, MergemeshError

_Input = TypeVar("_Input")
_Output = TypeVar("_Output")


def _call_function(function: Callable[[], Any]) -> tuple[Any, MergemeshError | None]:
    """Return the result of `function`, or its error in a type that can be pickled."""
    try:
        return function(), None
    except MergemeshError as error:
        return None, error
    except Exception as cause:
        client_error = ClientError("client_error", f"rank {distributed.get_rank()}: {cause!r}")
        client_error.__cause__ = cause
        return None, client_error


def reduce_on_rank_0(
    create_input: Callable[[], _Input], reduce_inputs: Callable[[list[_Input]], _Output]
) -> _Output:
    """Return the result of rank 0's `reduce_inputs`. Every rank raises the error of any rank."""
    is_rank_0 = distributed.get_rank() == 0
    entries: list[Any] = [None] * distributed.get_world_size()
    distributed.gather_object(_call_function(create_input), entries if is_rank_0 else None, dst=0)

    def reduce_entries() -> _Output:
        if errors := [error for _, error in entries if error is not None]:
            raise errors[0]
        return reduce_inputs([value for value, _ in entries])

    outcome: Any = _call_function(reduce_entries) if is_rank_0 else None
    buffer = [outcome]
    distributed.broadcast_object_list(buffer, src=0)
    # The copy of an error lacks its traceback.
    result: _Output
    result, error = outcome if is_rank_0 else buffer[0]
    if error is not None:
        raise error
    return result
