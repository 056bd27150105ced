"""Pushes the checkpoints of a `transformers.Trainer`. Only this module needs `transformers`."""

import logging
import os
import shutil
import tempfile
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from transformers import TrainerCallback, TrainerControl, TrainerState, TrainingArguments

from mergemesh._client import Client
from mergemesh._results import PushResult
from mergemesh._state_dict import StrPath

__all__ = ["PushCallback"]

_logger = logging.getLogger("mergemesh")

# A waiting checkpoint keeps its disk space, even after `save_total_limit` has deleted it.
_MAX_WAITING_COUNT = 4
_TRAINER_STATE_PATTERNS = ("optimizer*", "scheduler*", "scaler*", "rng_state*", "global_step*")


def _link_or_copy(source: str, destination: str) -> None:
    try:
        os.link(source, destination)
    except OSError:
        shutil.copy(source, destination)


def _create_snapshot(checkpoint: Path) -> Path:
    """Return a directory of links to `checkpoint`, which the trainer may delete during the push."""
    snapshot = Path(tempfile.mkdtemp(prefix=".mergemesh-", dir=checkpoint.parent))
    ignore = shutil.ignore_patterns(*_TRAINER_STATE_PATTERNS)
    try:
        shutil.copytree(
            checkpoint, snapshot, ignore=ignore, copy_function=_link_or_copy, dirs_exist_ok=True
        )
    except OSError:
        shutil.rmtree(snapshot, ignore_errors=True)
        raise
    return snapshot


class PushCallback(TrainerCallback):  # type: ignore[misc]
    """Pushes each saved checkpoint to the team's `slot` of `pool`, from rank 0 in the background.

    A failure is logged and added to `failures`, and the training continues. The end of the training
    waits for the remaining pushes. The other arguments are those of `Client.push`.
    """

    def __init__(
        self,
        pool: str,
        slot: str,
        *,
        client: Client | None = None,
        parent: StrPath | None = None,
        base: StrPath | None = None,
        weight: float | None = None,
        label: str | None = None,
        stage: bool = False,
        force: bool = False,
    ) -> None:
        self.results: dict[int, PushResult] = {}
        """The saved pushes, by training step."""
        self.failures: dict[int, Exception] = {}
        """Why a checkpoint was not pushed, by training step."""
        self._client, self._pool, self._label = client or Client(), pool, label
        self._options: dict[str, Any] = {
            "slot": slot,
            "parent": parent,
            "base": base,
            "weight": weight,
            "stage": stage,
            "force": force,
        }
        # Workers of a distributed run pickle their callbacks, which an executor does not allow.
        self._executor: ThreadPoolExecutor | None = None
        self._pushes: dict[int, Future[None]] = {}

    def _report_failure(self, step: int, error: Exception) -> None:
        self.failures[step] = error
        _logger.error("step %d was not pushed to pool %s: %s", step, self._pool, error)

    def _push_snapshot(self, step: int, snapshot: Path) -> None:
        label = f"step {step}" if self._label is None else f"{self._label}, step {step}"
        try:
            # PEFT saves an adapter with another name than "default" in a subdirectory.
            adapters = [path.parent for path in snapshot.rglob("adapter_config.json")]
            path = adapters[0] if len(adapters) == 1 else snapshot
            self.results[step] = self._client.push(
                self._pool, path, checkpoint=not adapters, label=label, **self._options
            )
        except Exception as error:
            self._report_failure(step, error)

    def _drop_oldest_pushes(self) -> None:
        self._pushes = {step: push for step, push in self._pushes.items() if not push.done()}
        waiting = [(step, push) for step, push in self._pushes.items() if not push.running()]
        for step, push in waiting[:-_MAX_WAITING_COUNT]:
            if push.cancel():
                message = f"{_MAX_WAITING_COUNT} later checkpoints are waiting for their push"
                self._report_failure(step, RuntimeError(message))

    def on_save(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        if not state.is_world_process_zero:
            return
        step = state.global_step
        checkpoint = Path(args.output_dir, f"checkpoint-{step}")
        try:
            snapshot = _create_snapshot(checkpoint)
        except OSError as error:
            self._report_failure(step, error)
            return
        # One thread keeps the pushes in order, so the slot ends with the last checkpoint.
        self._executor = self._executor or ThreadPoolExecutor(1, "mergemesh-push")
        push = self._pushes[step] = self._executor.submit(self._push_snapshot, step, snapshot)
        push.add_done_callback(lambda _: shutil.rmtree(snapshot, ignore_errors=True))
        self._drop_oldest_pushes()

    def on_train_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        if self._executor is not None:
            self._executor.shutdown()
        self._executor, self._pushes = None, {}
