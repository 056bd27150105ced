"""Records the model that a training run has started from, so that a resumed run keeps it.

A name does not identify that model: the next round can take a pool's name, and a restarted job
pulls again before the `Trainer` restores its weights.
"""

import json
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from mergemesh._errors import InvalidInputError
from mergemesh._parent import DIGEST_PATTERN
from mergemesh._push_target import BASE_NAME, PoolBases, PushTarget, StartModel
from mergemesh._resumed_push import START_TIME_STATE_KEY

START_STATE_KEY = "mergemesh_start"
"""The entry of the `Trainer`'s state with each callback's `RunStart`, by pool name and slot."""
# Release 3e43869e has recorded a set digest by pool name, which is empty for the pool's base.
_PARENT_STATE_KEY = "mergemesh_parent"


@dataclass
class RunStart:
    slot: str
    set_digest: str | None
    """It is `None` for a model that names no version, and for a base that no node has resolved."""
    is_base: bool
    is_confirmed: bool
    """Whether each push declares this start. Otherwise it is only the mark that `push` checks."""
    base_hash: str | None = None
    """The base of the pool in which the run has started, or `None` until a node has answered."""
    has_earlier_training: bool = False
    """Whether the run has continued LoRA factors or weights whose start nobody has declared."""
    has_replaced_weights: bool = False
    """Whether a run with `parent="base"` had the weights of neither that nor its loaded files."""

    def set_base(self, bases: PoolBases) -> None:
        if self.base_hash is None:
            self.set_digest = bases.base_digest if self.is_base else self.set_digest
            self.base_hash = bases.base_hash

    def get_digest(self, bases: PoolBases | None) -> str | None:
        """Return the digest of the start in the pool of `bases`. A base has one for each recipe."""
        if bases is not None and self.is_base and self.base_hash == bases.base_hash:
            return bases.base_digest
        return self.set_digest

    def check_pool(self, bases: PoolBases, allows_late_push: bool) -> None:
        """Fail if the pool's base may contain this run's training, or lack its start."""
        if self.has_earlier_training and bases.has_earlier_base():
            message = (
                "the adapter or the model was already trained, or its weights cannot be compared, "
                f"and the base of {bases.address} may contain that training. Start the run with "
                "the digest of the version that its first training started from as parent, or "
                f"with {BASE_NAME!r}"
            )
            raise InvalidInputError("invalid_parameter", message)
        is_late = self.base_hash in bases.ancestor_base_hashes
        if self.base_hash == bases.base_hash or (is_late and allows_late_push):
            return
        message = (
            f"the run has started in a pool with base {self.base_hash}, but pool {bases.address} "
            f"has base {bases.base_hash}, which may contain that run's training. Start a new run "
            "from this pool's model, or resume in the first pool"
        )
        if is_late and self.set_digest is not None:
            message += (
                f". If no checkpoint of the run was folded, keep slot {self.slot!r} and pass "
                f"parent={self.set_digest!r}"
            )
        raise InvalidInputError("invalid_parameter", message)


def find_recorded_start(
    states: Mapping[str, Any], key: str, bases: PoolBases | None
) -> RunStart | None:
    """Return the resumed checkpoint's record for `bases`, or else any, which `check_pool` tests."""
    records = {name: RunStart(**it) for name, it in states.get(START_STATE_KEY, {}).items()}
    names = [name for name, record in records.items() if record.base_hash is not None]

    def rank_record(name: str) -> tuple[bool, ...]:
        has_base = bases is not None and records[name].base_hash == bases.base_hash
        return has_base, name == key, name.partition("/")[0] == key.partition("/")[0]

    return records[max(names, key=rank_record)] if names else None


def has_replaced_start(directory: Path) -> bool:
    """Return whether `directory` is a checkpoint of a run with `has_replaced_weights`."""
    with suppress(OSError, ValueError, KeyError, TypeError):
        states = json.loads((directory / "trainer_state.json").read_bytes())["stateful_callbacks"]
        return any(it["has_replaced_weights"] for it in states[START_STATE_KEY].values())
    return False


def list_parent_digests(states: Mapping[str, Any]) -> list[str]:
    """Return the versions other than a base that the run's callbacks subtract."""
    records = (RunStart(**it) for it in states.get(START_STATE_KEY, {}).values())
    return [it.set_digest for it in records if it.set_digest and it.is_confirmed and not it.is_base]


def _find_recorded_digest(states: Mapping[str, Any], key: str) -> str | None:
    """Return the parent that a record without a base hash has. It is empty for the pool's base."""
    if (values := states.get(START_STATE_KEY, {}).get(key)) and values["is_confirmed"]:
        return "" if values["is_base"] else str(values["set_digest"])
    digests: dict[str, str] = states.get(_PARENT_STATE_KEY, {})
    return digests.get(key.partition("/")[0])


def require_declared_start(
    states: Mapping[str, Any], key: str, target: PushTarget, bases: PoolBases | None
) -> None:
    """Fail unless `target.parent` may stand for the missing record of a resumed checkpoint."""
    pool_names = {name.partition("/")[0] for name in states.get(START_TIME_STATE_KEY, {})}
    if pool_names and key.partition("/")[0] not in pool_names:
        message = (
            f"the resumed checkpoint has no record of its base, and is of pool {min(pool_names)}. "
            "Start a new run from this pool's model, or resume in that pool"
        )
    elif not DIGEST_PATTERN.fullmatch(target.get_parent_name() or ""):
        message = (
            "the resumed checkpoint has no record of its parent. Pass as parent the whole digest "
            "of the version that the first training started from"
        )
        if digest := _find_recorded_digest(states, key):
            message += f", which is {digest}"
        elif bases is not None:
            message += f". That of the current base of {target.pool} is {bases.base_digest}"
    else:
        return
    raise InvalidInputError("invalid_parameter", message)


def check_declared_start(states: Mapping[str, Any], key: str, start: StartModel) -> None:
    """Fail if a record without a base hash contradicts `start`, which may be a later pull."""
    digest = _find_recorded_digest(states, key)
    if digest is not None and digest != ("" if start.is_base else start.set_digest):
        expected = f"version {digest}" if digest else "its pool's base"
        message = (
            f"the resumed checkpoint was trained from {expected}, and not from parent "
            f"{start.set_digest}. Pass the digest of that model"
        )
        raise InvalidInputError("invalid_parameter", message)
