"""Keeps a loaded model at a version. The binary selects, downloads and verifies each one."""

import atexit
import json
import logging
import os
import subprocess
import threading
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any, Self

from mergemesh._command import format_arguments, stream_command
from mergemesh._errors import ClientError
from mergemesh._parent import DIGEST_PATTERN, get_version_mark, set_version_mark
from mergemesh._results import LoadedVersion

_logger = logging.getLogger("mergemesh")


class ModelFollower:
    """Updates the tensors of a model between requests, until it is closed. It is thread-safe."""

    def __init__(
        self, environment: Mapping[str, str], pool: str, model: Any, channel: str | None
    ) -> None:
        from mergemesh._model_tensors import check_compiler_options

        check_compiler_options()
        # `torch.compile` wraps the model.
        self._pool, self._model = pool, getattr(model, "_orig_mod", model)
        self._process_id = os.getpid()
        self._condition = threading.Condition()
        # `None` while the tensors are in no verified version.
        self._version: LoadedVersion | None = None
        self._request_counts = Counter[int]()
        self._switch_count, self._thread_state = 0, threading.local()
        self._is_switching = self._is_closed = self._has_stopped = False
        self._error: Exception | None = None
        self._process: subprocess.Popen[bytes] | None = None
        self._thread = threading.Thread(
            target=self._run_updates, args=(environment, channel), name="mergemesh", daemon=True
        )
        self._thread.start()
        # A thread that is inside torch when the interpreter exits would abort the process.
        atexit.register(self.close)
        try:
            self.wait_for_version()
        except BaseException:
            self.close()
            raise

    @property
    def error(self) -> Exception | None:
        """What has stopped the updates, such as the pool's deletion. No outage stops them."""
        return self._error

    @contextmanager
    def hold_version(self) -> Iterator[LoadedVersion]:
        """Yield the model's version, and keep the tensors at it until the block ends.

        Blocks may be nested and concurrent. An update waits for the open ones, and delays new ones.
        """
        if os.getpid() != self._process_id:
            raise ClientError("client_error", "a forked process must call follow_model itself")
        thread_id = threading.get_ident()
        with self._condition:
            self._condition.wait_for(
                lambda: not self._is_switching or self._request_counts[thread_id]
            )
            if (version := self._version) is None:
                message = f"an update was interrupted, so the model is in no version: {self._error}"
                raise ClientError("client_error", message) from self._error
            self._request_counts[thread_id] += 1
        try:
            self._prepare_thread()
            yield version
        finally:
            with self._condition:
                self._request_counts -= Counter([thread_id])
                self._condition.notify_all()

    def wait_for_version(
        self, set_digest: str | None = None, *, timeout_seconds: float | None = None
    ) -> LoadedVersion:
        """Wait until the model is version `set_digest`, or any. Raises `error` if it is set."""

        def find_version() -> LoadedVersion | None:
            if self._has_stopped:
                raise self._error or ClientError("client_error", "the follower is closed")
            version = self._version
            return version if version and set_digest in (None, version.set_digest) else None

        with self._condition:
            if version := self._condition.wait_for(find_version, timeout_seconds):
                return version
        raise TimeoutError(f"the model is not version {set_digest} after {timeout_seconds} s")

    def close(self) -> None:
        """Stop the updates. One that has begun to write is completed."""
        if os.getpid() != self._process_id:
            return
        with self._condition:
            self._is_closed = True
            self._condition.notify_all()
            self._condition.wait_for(lambda: not self._is_switching)
            if self._process is not None:
                self._process.terminate()
        self._thread.join()
        atexit.unregister(self.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _prepare_thread(self) -> None:
        """Check and reset the state that torch has for this thread, once after each switch."""
        if getattr(self._thread_state, "switch_count", None) != self._switch_count:
            import torch

            from mergemesh._model_tensors import check_compiler_options

            check_compiler_options()
            torch.clear_autocast_cache()
            self._thread_state.switch_count = self._switch_count

    def _register_process(self, process: subprocess.Popen[bytes]) -> None:
        with self._condition:
            self._process = process
            if self._is_closed:
                process.terminate()

    def _pause_requests(self, check_model: Callable[[], None]) -> bool:
        """Wait until no request is open. Returns `False` if the follower is closed first."""
        with self._condition:
            self._is_switching = True
            self._condition.wait_for(lambda: self._is_closed or not self._request_counts)
            if not self._is_closed:
                check_model()
                self._version = None
            return not self._is_closed

    def _resume_requests(self, version: LoadedVersion) -> None:
        with self._condition:
            if self._is_switching:
                set_version_mark(self._model, version.set_digest)
                self._switch_count += 1
            self._version, self._is_switching = version, False
            self._condition.notify_all()

    def _answer_requests(self, environment: Mapping[str, str], channel: str | None) -> None:
        """Serve the protocol of crates/cli/src/client/pull/tensors.rs."""
        from mergemesh._model_tensors import ModelTensors

        mark = get_version_mark(self._model)
        options = {
            "version": channel,
            "loaded_version": mark if DIGEST_PATTERN.fullmatch(str(mark)) else None,
        }
        requests = stream_command(
            format_arguments("follow-tensors", [self._pool], options),
            environment,
            acknowledges=True,
            logs_warnings=True,
            register_process=self._register_process,
        )
        with closing(requests):
            layout = next(requests)
            tensors = ModelTensors(
                self._model, layout["tensors"], Path(layout["path"]), layout["window_size"]
            )
            request = requests.send(json.dumps(tensors.tied_groups))
            while True:
                if request["request"] == "copy":
                    tensors.copy_windows(request["write"], request["read"])
                elif request["request"] == "resume":
                    if self._is_switching:
                        tensors.reset_derived_state()
                    tensors.synchronize_devices()
                    self._resume_requests(LoadedVersion.from_json(request))
                elif self._pause_requests(tensors.check_model):
                    tensors.synchronize_devices()
                else:
                    return
                request = next(requests)

    def _run_updates(self, environment: Mapping[str, str], channel: str | None) -> None:
        error: Exception | None = None
        try:
            import torch

            with torch.inference_mode():
                self._answer_requests(environment, channel)
        except StopIteration:
            message = f"a signal has stopped the follower of pool {self._pool!r}"
            error = ClientError("client_error", message)
        except Exception as cause:
            error = cause
        finally:
            with self._condition:
                self._error = None if self._is_closed and self._version else error
                if self._error and self._version:
                    _logger.error("the model stays at %s: %s", self._version.set_digest, error)
                self._is_switching, self._has_stopped = False, True
                self._condition.notify_all()
