"""Pushes the checkpoints of a `transformers.Trainer`. Only this module needs `transformers`."""

import logging
import os
import shutil
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any
from weakref import WeakKeyDictionary

from transformers import TrainerCallback, TrainerControl, TrainerState, TrainingArguments

from mergemesh._changed_tensors import ChangeDetector, compute_adapter_checksums
from mergemesh._client import Client
from mergemesh._errors import ClientError, InvalidInputError, MergemeshError
from mergemesh._parent import (
    PARENT_FILE_NAME,
    check_adapter_parent,
    check_unrecorded_parent,
    confirm_parent,
    find_equal_base,
    locate_parent,
    locate_recorded_parent,
    set_version_mark,
)
from mergemesh._peft import (
    check_model_class,
    find_adapted_model,
    get_active_adapter,
    has_trained_absolute_values,
    is_factor,
    is_peft_model,
    iterate_base_tensors,
)
from mergemesh._pretrained import list_weight_files, read_set_digest
from mergemesh._push_target import BASE_NAME, PushTarget, StartModel
from mergemesh._rescaling import check_saved_scales
from mergemesh._results import PushResult
from mergemesh._resumed_push import START_TIME_STATE_KEY, RunId
from mergemesh._run_directory import RunDirectory, delete_unused_directories
from mergemesh._state_dict import StrPath, complete_adapter, convert_save_errors
from mergemesh._wrapped_model import WrappedVersion, find_loaded_model, find_wrapped_version

__all__ = ["PushCallback"]

_logger = logging.getLogger("mergemesh")

# A waiting checkpoint keeps its disk space, even after `save_total_limit` has deleted it.
_MAX_WAITING_COUNT = 4
# The `Trainer` restores this entry of its state, but does not tell from which directory.
# It has the set digest of the parent by pool name.
_PARENT_STATE_KEY = "mergemesh_parent"
# That entry has this value if the run starts from the pool's base.
_BASE_RECORD = ""
_TRAINER_STATE_PATTERNS = ("optimizer*", "scheduler*", "scaler*", "rng_state*", "global_step*")

# By adapted model, the adapter's checksums at the end of each `train()` with a verified parent.
_verified_adapters: WeakKeyDictionary[Any, set[tuple[int, ...]]] = WeakKeyDictionary()


def _link_or_copy(source: str, destination: str) -> None:
    try:
        os.link(source, destination)
    except OSError:
        # `push` compares the modification times of the shards and their index.
        shutil.copy2(source, destination)


def _list_trainer_state(directory: str, names: list[str]) -> set[str]:
    """Omit the subdirectory of an adapter, which can have any name."""
    matches = shutil.ignore_patterns(*_TRAINER_STATE_PATTERNS)(directory, names)
    return {name for name in matches if not Path(directory, name, "adapter_config.json").exists()}


def _create_snapshot(checkpoint: Path, run_directory: RunDirectory) -> Path:
    """Return a directory of links to `checkpoint`, which the trainer may delete during the push."""
    snapshot = run_directory.create_subdirectory()
    try:
        shutil.copytree(
            checkpoint,
            snapshot,
            ignore=_list_trainer_state,
            copy_function=_link_or_copy,
            dirs_exist_ok=True,
        )
    except OSError:
        shutil.rmtree(snapshot, ignore_errors=True)
        raise
    return snapshot


def _select_input(snapshot: Path, adapted_model: Any | None) -> Path:
    """Return the directory in `snapshot` with the adapter of `adapted_model`, or a whole model.

    The model decides, since the checkpoint may also have other adapters or an earlier run's files.
    """
    for path in snapshot.glob("adapter_*" if adapted_model is None else "model*.safetensors*"):
        if path.is_file():
            path.unlink()
    if adapted_model is None:
        return snapshot
    adapter = get_active_adapter(adapted_model)
    # PEFT saves an adapter with another name than "default" in a subdirectory.
    is_nested = is_peft_model(adapted_model) and adapter != "default"
    return snapshot / adapter if is_nested else snapshot


def _list_trained_base_names(adapted_model: Any) -> list[str]:
    """Return the trained tensors that a checkpoint does not restore. It may have the biases."""
    tensors = iterate_base_tensors(adapted_model)
    return [name for name, it in tensors if it.requires_grad and not name.endswith(".bias")]


def _list_save_times(args: TrainingArguments) -> dict[int, int]:
    """Return the modification time of each complete checkpoint, by training step."""
    save_times = {}
    for path in Path(args.output_dir).glob("checkpoint-*/trainer_state.json"):
        with suppress(OSError, ValueError):
            save_times[int(path.parent.name.removeprefix("checkpoint-"))] = path.stat().st_mtime_ns
    return save_times


class PushCallback(TrainerCallback):  # type: ignore[misc]
    """Pushes each saved checkpoint to the team's `slot` of `pool`, from rank 0 in the background.

    A failure is logged and added to `failures`, and the training continues. The end of the training
    waits for the remaining pushes, and raises the error of the last checkpoint if it has one. The
    other arguments are those of `Client.push`.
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
        self._parent = parent
        self._run_directory: RunDirectory | None = None
        self._parent_digest: str | None = None
        self._recorded_digests: dict[str, str] = {}
        """The entry `_PARENT_STATE_KEY`, which all callbacks of a run share."""
        self._detector: ChangeDetector | None = None
        self._wrapped_version: WrappedVersion | None = None
        self._has_other_base_version = False
        """Whether a resumed adapter may be on another version than its parent."""
        self._is_parent_verified = False
        self._initial_save_times: dict[int, int] = {}
        self._last_step: int | None = None
        self._run_id: RunId | None = None
        self._resumed_run: tuple[RunId, int] | None = None
        """The run that has saved the resumed checkpoint, and that checkpoint's step."""
        # Workers of a distributed run pickle their callbacks, which an executor does not allow.
        self._executor: ThreadPoolExecutor | None = None
        self._pushes: dict[int, Future[None]] = {}

    def _report_failure(self, step: int, error: Exception) -> None:
        self.failures[step] = error
        _logger.error("step %d was not pushed to pool %s: %s", step, self._pool, error)

    def _open_run_directory(self, output_directory: Path) -> RunDirectory:
        self._run_directory = self._run_directory or RunDirectory(output_directory)
        return self._run_directory

    def _push_snapshot(
        self, step: int, path: Path, is_adapter: bool, run_directory: RunDirectory
    ) -> None:
        label = f"step {step}" if self._label is None else f"{self._label}, step {step}"
        try:
            if self._wrapped_version is not None and not is_adapter:
                with convert_save_errors():
                    self._wrapped_version.write_config(path)
            with run_directory.share_lock():
                self.results[step] = self._client.push(
                    self._pool, path, checkpoint=not is_adapter, label=label, **self._options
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

    def _create_target(self) -> PushTarget:
        return PushTarget(self._client, self._pool, self._parent, self._options["base"])

    def _retain_parent(self, start: StartModel, output_directory: Path) -> str:
        """Return the `parent` of each push. Link the files that a later `pull` may replace."""
        if start.is_base or start.is_cached or start.path is None:
            return start.set_digest
        directory = self._open_run_directory(output_directory).create_subdirectory()
        for index, path in enumerate(list_weight_files(start.path)):
            _link_or_copy(str(path.resolve()), str(directory / f"{index}.safetensors"))
        is_replaced = read_set_digest(directory) != start.set_digest
        return start.set_digest if is_replaced else f"{directory}@{start.set_digest}"

    def _create_detector(self, adapted_model: Any) -> ChangeDetector:
        return ChangeDetector(adapted_model, self._create_target())

    def _check_base_version(self, trained_names: list[str]) -> None:
        """Fail if tensors outside the adapter are not relative to the parent that is subtracted."""
        if trained_names and self._has_other_base_version:
            message = (
                f"{trained_names[0]!r} is trained outside the adapter, so the resumed checkpoint "
                "has not restored it, and the model may not have been loaded from that "
                f"checkpoint's parent. Load version {self._parent_digest or BASE_NAME}"
            )
            raise InvalidInputError("invalid_parameter", message)

    def _complete_adapter(self, adapted_model: Any, directory: Path, is_current: bool) -> None:
        """`is_current` is false if the model has changed since its adapter was saved."""
        detector = self._detector or self._create_detector(adapted_model)
        names = complete_adapter(adapted_model, directory, detector)
        if names and not is_current:
            message = f"the checkpoint lacks {names[0]!r}, and the model has changed since"
            raise InvalidInputError("invalid_payload", message)
        self._check_base_version(names)

    def _find_parent(self, model: Any, is_resumed: bool, record: str | None) -> StartModel | None:
        """Return the version that the run starts from, or `None` to leave the checks to each push.

        `record` is the parent that the resumed checkpoint has recorded.
        """
        loaded_model, target = find_loaded_model(model), self._create_target()
        if record is not None:
            return locate_recorded_parent(record or BASE_NAME, loaded_model, target)
        adapted_model = find_adapted_model(model)
        has_loaded_adapter = (
            adapted_model is not None
            and has_trained_absolute_values(adapted_model)
            and compute_adapter_checksums(adapted_model)
            not in _verified_adapters.get(adapted_model, ())
        )
        if self._parent is None:
            # LoRA factors need no parent, and so no download of the base.
            names = (name for name, it in model.named_parameters() if it.requires_grad)
            if is_resumed or has_loaded_adapter or all(map(is_factor, names)):
                return None
            return find_equal_base(loaded_model, target)
        start = locate_parent(loaded_model, target)
        if is_resumed:
            check_unrecorded_parent(start, target)
        elif has_loaded_adapter:
            check_adapter_parent(start, target)
        else:
            confirm_parent(start, loaded_model, target)
            self._is_parent_verified = True
        return start

    def _prepare_run(self, args: TrainingArguments, state: TrainerState, model: Any) -> None:
        """Record what the model has loaded, since a later `pull` may replace those files."""
        self._options["parent"], self._parent_digest, self._detector = None, None, None
        self._has_other_base_version, self._wrapped_version = False, None
        self._is_parent_verified = False
        check_model_class(model)
        if (adapted_model := find_adapted_model(model)) is not None:
            self._detector = self._create_detector(adapted_model)
            self._detector.record_checksums()
        states: Any = state.stateful_callbacks
        is_resumed = state.global_step > 0
        self._recorded_digests = states.setdefault(_PARENT_STATE_KEY, {})
        pool_name = self._pool.partition("@")[0]
        record = self._recorded_digests.get(pool_name) if is_resumed else None
        if (start := self._find_parent(model, is_resumed, record)) is None:
            if adapted_model is None:
                self._wrapped_version = find_wrapped_version(model, self._create_target())
            return
        self._options["parent"] = self._retain_parent(start, Path(args.output_dir))
        self._recorded_digests[pool_name] = _BASE_RECORD if start.is_base else start.set_digest
        self._parent_digest = None if start.is_base else start.set_digest
        if self._detector is not None and not self._is_parent_verified:
            loaded_digest = self._detector.find_loaded_digest()
            # The config of a base has no mark, or that of another pool.
            has_base = start.is_base and (
                loaded_digest is None or find_equal_base(adapted_model, self._create_target())
            )
            self._has_other_base_version = loaded_digest != start.set_digest and not has_base
            # Each save checks the other tensors.
            self._check_base_version(_list_trained_base_names(adapted_model))
        if not start.is_base:
            set_version_mark(find_loaded_model(model), start.set_digest)

    def _record_start_time(self, state: TrainerState) -> None:
        states: Any = state.stateful_callbacks
        start_times = states.setdefault(START_TIME_STATE_KEY, {})
        key = f"{self._pool.partition('@')[0]}/{self._options['slot']}"
        self._resumed_run = None
        if state.global_step > 0 and key in start_times:
            self._resumed_run = RunId(key, start_times[key]), state.global_step
        self._run_id = RunId(key, time.time_ns() // 1_000_000)
        start_times[key] = self._run_id.start_time_ms

    def _check_resumed_push(self, run_id: RunId, step: int, model: Any) -> None:
        adapted_model = find_adapted_model(model)
        if adapted_model is not None and (names := _list_trained_base_names(adapted_model)):
            message = (
                f"the resumed checkpoint lacks {names[0]!r}, which is trained outside the adapter"
            )
            raise InvalidInputError("invalid_payload", message)
        if not self._options["stage"]:
            slot = self._options["slot"]
            start_time = datetime.fromtimestamp(run_id.start_time_ms // 1000, UTC)
            entries = self._client.list_contributions(self._pool, slot=slot, since=start_time)
            run_id.check_removals(entries, slot, step)

    def _submit_push(
        self,
        args: TrainingArguments,
        step: int,
        model: Any,
        is_current: bool,
        resumed_run_id: RunId | None = None,
    ) -> None:
        checkpoint, snapshot = Path(args.output_dir, f"checkpoint-{step}"), None
        self._last_step = step
        # An earlier run with this callback may have had the same step.
        self.results.pop(step, None)
        self.failures.pop(step, None)
        try:
            with convert_save_errors():
                if resumed_run_id is not None:
                    self._check_resumed_push(resumed_run_id, step, model)
                elif (step, _list_save_times(args).get(step)) in self._initial_save_times.items():
                    message = (
                        f"{checkpoint} is of an earlier run; this one saves to another directory, "
                        "as a trial of hyperparameter_search does"
                    )
                    raise InvalidInputError("invalid_payload", message)
                run_directory = self._open_run_directory(checkpoint.parent)
                snapshot = _create_snapshot(checkpoint, run_directory)
                (snapshot / PARENT_FILE_NAME).unlink(missing_ok=True)
                (checkpoint / PARENT_FILE_NAME).unlink(missing_ok=True)
                if digest := self._parent_digest or min(
                    filter(None, self._recorded_digests.values()), default=None
                ):
                    (checkpoint / PARENT_FILE_NAME).write_text(digest)
                adapted_model = find_adapted_model(model)
                path, is_adapter = _select_input(snapshot, adapted_model), adapted_model is not None
                check_saved_scales(model, is_adapter=is_adapter)
                if is_adapter:
                    self._complete_adapter(adapted_model, path, is_current)
        except Exception as error:
            if snapshot is not None:
                shutil.rmtree(snapshot, ignore_errors=True)
            self._report_failure(step, error)
            return
        # One thread keeps the pushes in order, so the slot ends with the last checkpoint.
        self._executor = self._executor or ThreadPoolExecutor(1, "mergemesh-push")
        push = self._executor.submit(self._push_snapshot, step, path, is_adapter, run_directory)
        push.add_done_callback(lambda _: shutil.rmtree(snapshot, ignore_errors=True))
        self._pushes[step] = push
        self._drop_oldest_pushes()

    def _wait_for_pushes(self) -> None:
        if self._executor is not None:
            self._executor.shutdown()
        if self._run_directory is not None:
            self._run_directory.delete_files()
        self._executor, self._pushes, self._run_directory = None, {}, None

    def on_train_begin(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        if not state.is_world_process_zero:
            return
        # A run that ended with an exception has not called `on_train_end`.
        self._wait_for_pushes()
        delete_unused_directories(Path(args.output_dir))
        self._initial_save_times, self._last_step = _list_save_times(args), None
        self._record_start_time(state)
        with convert_save_errors():
            self._prepare_run(args, state, kwargs["model"])

    def on_save(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        if state.is_world_process_zero:
            self._submit_push(args, state.global_step, kwargs["model"], is_current=True)

    def on_train_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        if not state.is_world_process_zero:
            return
        # `enable_jit_checkpoint` saves a checkpoint without calling `on_save`.
        new_saves = _list_save_times(args).items() - self._initial_save_times.items()
        step = max((step for step, _ in new_saves), default=None)
        if step is not None and (self._last_step is None or step > self._last_step):
            is_current = step == state.global_step and not args.load_best_model_at_end
            self._submit_push(args, step, kwargs["model"], is_current)
        run_id = self._run_id
        if self._last_step is None and self._resumed_run is not None:
            # This run has saved nothing, so the resumed checkpoint is the last one.
            run_id, step = self._resumed_run
            if run_id.has_unconfirmed_push(Path(args.output_dir, f"checkpoint-{step}")):
                self._submit_push(args, step, kwargs["model"], False, run_id)
        self._wait_for_pushes()
        if run_id is not None and self._last_step in self.results:
            run_id.record_push(Path(args.output_dir, f"checkpoint-{self._last_step}"))
        # The push process of a killed run may have held its lock at the start of this one.
        delete_unused_directories(Path(args.output_dir))
        self._detector = None
        adapted_model = find_adapted_model(kwargs["model"]) if self._is_parent_verified else None
        if adapted_model is not None:
            checksums = compute_adapter_checksums(adapted_model)
            _verified_adapters.setdefault(adapted_model, set()).add(checksums)
        if self._last_step is not None and (error := self.failures.get(self._last_step)):
            if not isinstance(error, MergemeshError):
                raise ClientError("client_error", f"step {self._last_step}: {error!r}") from error
            error.add_note(f"The last checkpoint, of step {self._last_step}, was not pushed.")
            raise error
