"""Decides whether a restarted job must push the checkpoint that it has resumed."""

import json
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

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
