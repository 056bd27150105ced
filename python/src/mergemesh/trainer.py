"""Pushes the checkpoints of a `transformers.Trainer`. Only this module needs `transformers`."""

import logging
import os
import shutil
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

from torch import distributed
from transformers import TrainerCallback, TrainerControl, TrainerState, TrainingArguments

from mergemesh._changed_tensors import ChangeDetector
from mergemesh._client import Client
from mergemesh._errors import ClientError, InvalidInputError, MergemeshError
from mergemesh._parent import (
    CHECKED_START_FILE_NAME,
    PARENT_FILE_NAME,
    REPLACED_START_FILE_NAME,
    delete_version_mark,
    get_version_mark,
    is_mark_of_start,
    set_version_mark,
)
from mergemesh._peft import (
    check_model_class,
    find_adapted_model,
    get_active_adapter,
    is_peft_model,
    iterate_base_tensors,
)
from mergemesh._pretrained import DIGEST_PREFIX_PATTERN, list_weight_files, read_set_digest
from mergemesh._push_target import BASE_NAME, PushTarget, StartModel
from mergemesh._ranks import reduce_on_rank_0
from mergemesh._rescaling import check_saved_scales
from mergemesh._results import PushResult
from mergemesh._resumed_push import START_TIME_STATE_KEY, RunId
from mergemesh._resumed_weights import check_restored_weights, find_resumed_checkpoint
from mergemesh._run_directory import RunDirectory, delete_unused_directories
from mergemesh._run_start import (
    START_STATE_KEY,
    RunStart,
    list_parent_digests,
)
from mergemesh._start_finder import (
    RankReport,
    StartFinder,
    create_rank_report,
    record_verified_adapter,
)
from mergemesh._state_dict import StrPath, complete_adapter, convert_save_errors
from mergemesh._wrapped_model import WrappedVersion, find_loaded_model, find_wrapped_version

__all__ = ["PushCallback"]

_logger = logging.getLogger("mergemesh")

# A waiting checkpoint keeps its disk space, even after `save_total_limit` has deleted it.
_MAX_WAITING_COUNT = 4
_TRAINER_STATE_PATTERNS = ("optimizer*", "scheduler*", "scaler*", "rng_state*", "global_step*")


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


def _is_excess_step(state: TrainerState) -> bool:
    """A finished run that is resumed makes one more step, if `max_steps` ends inside an epoch."""
    return bool(state.global_step > state.max_steps)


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
        self._key = f"{pool.partition('@')[0]}/{slot}"
        self._start = RunStart(slot, None, is_base=False, is_confirmed=False)
        self._allows_late_push = True
        self._states: dict[str, Any] = {}
        """The entries of the `Trainer`'s state, which all callbacks of a run share. The `Trainer`
        restores them, but does not tell from which directory."""
        self._detector: ChangeDetector | None = None
        self._wrapped_version: WrappedVersion | None = None
        self._has_other_base_version = False
        """Whether a resumed adapter may be on another version than its parent."""
        self._is_start_verified = False
        self._initial_save_times: dict[int, int] = {}
        self._last_step: int | None = None
        self._run_id: RunId | None = None
        self._initial_step = 0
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
        self, step: int, path: Path, run_directory: RunDirectory, **options: Any
    ) -> None:
        label = f"step {step}" if self._label is None else f"{self._label}, step {step}"
        try:
            if self._wrapped_version is not None and options["checkpoint"]:
                with convert_save_errors():
                    self._wrapped_version.write_config(path)
            # Another pool may have taken the name since the last push.
            bases = self._create_target().fetch_bases()
            self._start.set_base(bases)
            self._start.check_pool(bases, self._allows_late_push)
            options |= self._options
            if self._start.is_confirmed and self._start.is_base:
                options["parent"] = self._start.get_digest(bases)
            with run_directory.share_lock():
                self.results[step] = self._client.push(bases.address, path, label=label, **options)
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
        """Return the `parent` of each push. Link the files, which may be replaced or evicted."""
        if start.is_base or start.path is None:
            return start.set_digest
        # The cache never evicts an ancestor's base, whose header has no digest.
        if start.is_cached and read_set_digest(start.path) != start.set_digest:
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
                f"checkpoint's parent. Load version {self._start.set_digest or BASE_NAME}"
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
        (directory / CHECKED_START_FILE_NAME).touch()

    def _may_cancel_round(self) -> bool:
        """`base` names another model in each round. A resumed run may give its digest instead."""
        is_digest = DIGEST_PREFIX_PATTERN.fullmatch(self._create_target().get_parent_name() or "")
        return self._start.has_replaced_weights and not (is_digest or self._options["force"])

    def _prepare_run(
        self, args: TrainingArguments, state: TrainerState, model: Any, reports: list[RankReport]
    ) -> None:
        """Record what the model has loaded, since a later `pull` may replace those files."""
        self._options["parent"], self._detector = None, None
        self._has_other_base_version, self._wrapped_version = False, None
        check_model_class(model)
        if (adapted_model := find_adapted_model(model)) is not None:
            self._detector = self._create_detector(adapted_model)
            self._detector.record_checksums()
            self._detector.compare_remote_embeddings(
                [it.weights.loaded_tensors for it in reports[1:]]
            )
        finder = StartFinder(
            model, self._create_target(), self._options["slot"], self._detector, reports
        )
        if is_resumed := state.global_step > 0:
            self._start, parent = finder.find_resumed_start(self._states, self._key)
            checkpoint = find_resumed_checkpoint(Path(args.output_dir), state.global_step)
            check_restored_weights(model, [it.weights for it in reports], checkpoint)
        else:
            self._start, parent = finder.find_new_start()
        self._is_start_verified = finder.is_verified
        self._allows_late_push = finder.allows_late_push
        # The state has the live fields, so a later checkpoint gets the base of a later `set_base`.
        self._states.setdefault(START_STATE_KEY, {})[self._key] = vars(self._start)
        if parent is not None:
            self._options["parent"] = self._retain_parent(parent, Path(args.output_dir))
        if adapted_model is not None and (is_resumed or parent is not None):
            self._has_other_base_version = finder.has_other_version(self._start)
            # Each save checks the other tensors.
            self._check_base_version(_list_trained_base_names(adapted_model))
        # The `Trainer` does not restore the config, whose mark may be that of a later pull.
        # In a later round, trained weights need the mark of the base for their next run.
        is_later_round = finder.bases is not None and finder.bases.has_earlier_base()
        needs_mark = is_resumed or (is_later_round and self._lacks_base_mark(model, parent))
        start_digest = self._start.get_digest(finder.bases) if needs_mark else None
        if mark := self._find_parent_digest() or start_digest:
            set_version_mark(find_loaded_model(model), mark)
        elif is_resumed:
            delete_version_mark(find_loaded_model(model))
        if parent is None and adapted_model is None:
            self._wrapped_version = find_wrapped_version(model, self._create_target())

    def _lacks_base_mark(self, model: Any, parent: StartModel | None) -> bool:
        """Any digest of the base is its mark. An ancestor does not know that of a fork."""
        if parent is None or not parent.is_base:
            return False
        mark = get_version_mark(find_loaded_model(model))
        return not is_mark_of_start(mark, parent, self._create_target())

    def _find_parent_digest(self) -> str | None:
        """Return the version that this callback subtracts, or else another, unless it is a base."""
        if self._start.is_confirmed and not self._start.is_base:
            return self._start.set_digest
        return min(list_parent_digests(self._states), default=None)

    def _record_start_time(self, state: TrainerState) -> None:
        start_times = self._states.setdefault(START_TIME_STATE_KEY, {})
        self._resumed_run, step = None, state.global_step
        if step > 0 and self._key in start_times:
            self._resumed_run = RunId(self._key, start_times[self._key]), step
        self._run_id = RunId(self._key, time.time_ns() // 1_000_000)
        start_times[self._key] = self._run_id.start_time_ms
        if step >= state.max_steps:
            # No later run may push a checkpoint of this one, whose steps all exceed `max_steps`.
            del start_times[self._key]

    def _check_resumed_push(self, model: Any) -> None:
        adapted_model = find_adapted_model(model)
        if adapted_model is not None and (names := _list_trained_base_names(adapted_model)):
            message = (
                f"the resumed checkpoint lacks {names[0]!r}, which is trained outside the adapter"
            )
            raise InvalidInputError("invalid_payload", message)

    def _submit_push(
        self,
        args: TrainingArguments,
        step: int,
        model: Any,
        is_current: bool,
        is_resumed: bool = False,
    ) -> None:
        checkpoint, snapshot = Path(args.output_dir, f"checkpoint-{step}"), None
        self._last_step = step
        # An earlier run with this callback may have had the same step.
        self.results.pop(step, None)
        self.failures.pop(step, None)
        try:
            with convert_save_errors():
                if is_resumed:
                    self._check_resumed_push(model)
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
                if digest := self._find_parent_digest():
                    (checkpoint / PARENT_FILE_NAME).write_text(digest)
                adapted_model = find_adapted_model(model)
                path, is_adapter = _select_input(snapshot, adapted_model), adapted_model is not None
                check_saved_scales(model, is_adapter=is_adapter)
                if is_adapter:
                    self._complete_adapter(adapted_model, path, is_current)
                if self._may_cancel_round():
                    (path / REPLACED_START_FILE_NAME).touch()
        except Exception as error:
            if snapshot is not None:
                shutil.rmtree(snapshot, ignore_errors=True)
            self._report_failure(step, error)
            return
        # One thread keeps the pushes in order, so the slot ends with the last checkpoint.
        self._executor = self._executor or ThreadPoolExecutor(1, "mergemesh-push")
        push = self._executor.submit(
            self._push_snapshot,
            step,
            path,
            run_directory,
            checkpoint=not is_adapter,
            # An earlier run may have pushed equal tensors, which were removed since.
            no_reactivate=self._initial_step > 0 and not self._options["stage"],
        )
        push.add_done_callback(lambda _: shutil.rmtree(snapshot, ignore_errors=True))
        self._pushes[step] = push
        self._drop_oldest_pushes()

    def _wait_for_pushes(self) -> None:
        if self._executor is not None:
            self._executor.shutdown()
        if self._run_directory is not None:
            self._run_directory.delete_files()
        self._executor, self._pushes, self._run_directory = None, {}, None

    def _begin_run(
        self, args: TrainingArguments, state: TrainerState, model: Any, reports: list[RankReport]
    ) -> str | None:
        """Return the run's version mark. Only rank 0 calls this."""
        # A run that ended with an exception has not called `on_train_end`.
        self._wait_for_pushes()
        delete_unused_directories(Path(args.output_dir))
        self._initial_save_times, self._last_step = _list_save_times(args), None
        states: Any = state.stateful_callbacks
        self._states = states
        with convert_save_errors():
            self._prepare_run(args, state, model, reports)
        self._initial_step = state.global_step
        self._record_start_time(state)
        return get_version_mark(find_loaded_model(model))

    def on_train_begin(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        model = kwargs["model"]
        begin_run = partial(self._begin_run, args, state, model)
        if args.world_size > 1 and distributed.is_initialized():
            # The next `train()` of this model compares the ranks' marks again.
            if mark := reduce_on_rank_0(partial(create_rank_report, model), begin_run):
                set_version_mark(find_loaded_model(model), mark)
            else:
                delete_version_mark(find_loaded_model(model))
        elif state.is_world_process_zero:
            begin_run([])

    def on_step_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        # `save_total_limit` would delete the last checkpoint, whose push may be unconfirmed.
        if _is_excess_step(state):
            control.should_save = False

    on_epoch_end = on_step_end

    def on_save(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        if state.is_world_process_zero and not _is_excess_step(state):
            self._submit_push(args, state.global_step, kwargs["model"], is_current=True)

    def on_train_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **kwargs: Any
    ) -> None:
        if not state.is_world_process_zero:
            return
        # `enable_jit_checkpoint` saves a checkpoint without calling `on_save`.
        new_saves = _list_save_times(args).items() - self._initial_save_times.items()
        step = max((step for step, _ in new_saves), default=None)
        if step is not None and (self._last_step or 0) < step <= state.max_steps:
            is_current = step == state.global_step and not args.load_best_model_at_end
            self._submit_push(args, step, kwargs["model"], is_current)
        run_id = self._run_id
        if self._last_step is None and self._resumed_run is not None:
            # This run has saved nothing, so the resumed checkpoint is the last one.
            run_id, step = self._resumed_run
            if run_id.has_unconfirmed_push(Path(args.output_dir, f"checkpoint-{step}")):
                self._submit_push(args, step, kwargs["model"], is_current=False, is_resumed=True)
        self._wait_for_pushes()
        if run_id is not None and self._last_step in self.results:
            run_id.record_push(Path(args.output_dir, f"checkpoint-{self._last_step}"))
        # The push process of a killed run may have held its lock at the start of this one.
        delete_unused_directories(Path(args.output_dir))
        self._detector = None
        adapted_model = find_adapted_model(kwargs["model"]) if self._is_start_verified else None
        if adapted_model is not None:
            record_verified_adapter(adapted_model, self._start)
        if self._last_step is not None and (error := self.failures.get(self._last_step)):
            if not isinstance(error, MergemeshError):
                raise ClientError("client_error", f"step {self._last_step}: {error!r}") from error
            error.add_note(f"The last checkpoint, of step {self._last_step}, was not pushed.")
            raise error
