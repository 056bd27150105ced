"""Decides whether a restarted job must push the checkpoint that it has resumed."""

import json
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from mergemesh._errors import ConflictError
from mergemesh._results import Contribution

START_TIME_STATE_KEY = "mergemesh_start_time_ms"
"""The entry of the `Trainer`'s state with the start time of the run, by pool and slot."""
_RECEIPT_FILE_NAME = "mergemesh_pushed.txt"


@dataclass(frozen=True)
class RunId:
    """Identifies the callback of one `train()` call. A later call may overwrite its checkpoints."""

    key: str
    start_time_ms: int

    def _format_receipt(self) -> str:
        return f"{self.key} {self.start_time_ms}\n"

    def record_push(self, checkpoint: Path) -> None:
        # The `Trainer` may have deleted `checkpoint`.
        with suppress(OSError), (checkpoint / _RECEIPT_FILE_NAME).open("a") as file:
            file.write(self._format_receipt())

    def has_unconfirmed_push(self, checkpoint: Path) -> bool:
        """Return whether this run has saved `checkpoint`, and no push of it is recorded."""
        with suppress(OSError, ValueError):
            if self._format_receipt() in (checkpoint / _RECEIPT_FILE_NAME).read_text():
                return False
        with suppress(OSError, ValueError, KeyError):
            states = json.loads((checkpoint / "trainer_state.json").read_bytes())
            start_time_ms = states["stateful_callbacks"][START_TIME_STATE_KEY][self.key]
            return bool(start_time_ms == self.start_time_ms)
        return False

    def check_removals(self, entries: Iterable[Contribution], slot: str, step: int) -> None:
        """Fail if an unconfirmed push of `step` may have been saved, and removed from the model."""
        for entry in entries:
            if (
                entry.state in ("inactive", "replaced")
                and entry.slot == slot
                and f", {entry.label}".endswith(f", step {step}")
                and entry.pushed_at_ms >= self.start_time_ms
            ):
                message = (
                    f"contribution {entry.contribution_id} is {entry.state} and may be the resumed "
                    f"checkpoint of step {step}, whose push was not confirmed. A second push could "
                    "undo its removal; activate it or push the checkpoint if it must be live"
                )
                raise ConflictError("conflict", message)
