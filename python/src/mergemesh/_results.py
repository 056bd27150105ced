import math
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass, field, fields
from pathlib import Path
from typing import Any, Literal, Self, TypeAlias

ContributionState: TypeAlias = Literal["pending", "live", "inactive", "replaced", "retracted"]
RollbackState: TypeAlias = Literal["possible", "payloads_missing", "retracted", "unknown"]


@dataclass(frozen=True)
class _Result:
    @classmethod
    def from_json(cls, values: Mapping[str, Any]) -> Self:
        return cls(**{entry.name: values[entry.name] for entry in fields(cls)})


@dataclass(frozen=True)
class Pool(_Result):
    pool: str
    recipe_hash: str
    duplicate: bool
    replicas: list[str]
    replica_regions: list[str]
    files: list[str]


@dataclass(frozen=True)
class ConflictingFiles:
    """Config and tokenizer files that were stored concurrently with the served ones."""

    bundle_hash: str
    names: list[str]


def _parse_conflicting_files(values: Mapping[str, Any]) -> dict[str, Any]:
    conflicts = [
        ConflictingFiles(entry["bundle_hash"], [file["name"] for file in entry["files"]])
        for entry in values["conflicting_files"]
    ]
    return {**values, "conflicting_files": conflicts}


@dataclass(frozen=True)
class Ancestor(_Result):
    """A pool whose version `set_digest` was folded or copied."""

    pool: str
    recipe_hash: str
    generation: int
    deleted: bool
    base_hash: str
    set_digest: str
    folded_base_hash: str | None
    """The hash of the base that the version became, or None if its contributions were copied."""


@dataclass(frozen=True)
class PoolInfo(_Result):
    pool: str
    recipe_hash: str
    generation: int
    recipe: dict[str, Any]
    live_count: int
    pending_count: int
    inactive_count: int
    replaced_count: int
    retracted_count: int
    conflicting_files: list[ConflictingFiles]
    ancestors: list[Ancestor]
    """The nearest is first."""
    base_retracted: list[str]
    """The retracted contributions that were folded into the base."""

    @classmethod
    def from_json(cls, values: Mapping[str, Any]) -> Self:
        ancestors = [Ancestor.from_json(entry) for entry in values["ancestors"]]
        return super().from_json({**_parse_conflicting_files(values), "ancestors": ancestors})

    @property
    def address(self) -> str:
        """Names this pool, and no other pool of the same name."""
        return f"{self.pool}@{self.recipe_hash}.{self.generation}"


@dataclass(frozen=True)
class RestoredPool(_Result):
    pool: str
    recipe_hash: str
    generation: int
    missing: list[str]
    replicas: list[str]
    replica_regions: list[str]


@dataclass(frozen=True)
class Fork(_Result):
    pool: str
    recipe_hash: str
    generation: int
    source_digest: str
    set_digest: str
    """The digest of the same contributions in the new pool."""
    contribution_count: int
    duplicate: bool
    replicas: list[str]
    replica_regions: list[str]


@dataclass(frozen=True)
class Policy(_Result):
    """A pool's rules. `None` is no limit."""

    writers: list[str] | None
    promoters: list[str] | None
    block: list[str]
    max_weight: float | None
    max_live: int | None
    max_norm: float | None
    require_stage: bool
    freeze: bool
    changed_by: str | None
    changed_at_ms: int | None
    conflict: bool
    """Whether this policy combines concurrent changes."""
    max_rate: int | None = None
    """The bytes of deltas that each team may push per second."""
    require: list[str] = field(default_factory=list)
    """What a version's annotations must meet before a team promotes it."""

    @classmethod
    def from_json(cls, values: Mapping[str, Any]) -> Self:
        return super().from_json({"max_rate": None, "require": [], **values, **values["policy"]})


@dataclass(frozen=True)
class KeptVersion(_Result):
    """A version of a channel or a pin that keeps a retracted contribution."""

    kind: Literal["channel", "pin", "channel_history"]
    name: str
    set_digest: str
    confirmed: bool
    """False if the node lacks its manifest, so that the version may lack the contribution."""


@dataclass(frozen=True)
class ChannelMove(_Result):
    name: str
    set_digest: str
    moved_from: str
    removed: list[str]


@dataclass(frozen=True)
class _Removal(_Result):
    kept_in: list[KeptVersion]
    moved_channels: list[ChannelMove] = field(default_factory=list, kw_only=True)
    """What `update_channels` has moved."""

    @classmethod
    def from_json(cls, values: Mapping[str, Any]) -> Self:
        versions = [KeptVersion.from_json(entry) for entry in values["kept_in"]]
        moves = [ChannelMove.from_json(entry) for entry in values.get("moved_channels", [])]
        return super().from_json({**values, "moved_channels": moves, "kept_in": versions})


@dataclass(frozen=True)
class Retraction(_Removal):
    contribution_id: str
    live_in: list[str]
    """The other pools, such as forks, in which the payload stays live."""
    folded_into: list[str]
    """The pools whose bases contain it. They raise an alarm and refuse promotions."""
    replicas: list[str]
    replica_regions: list[str]
    conflict_id: str | None = None
    """Names the concurrent pushes that keep the payload, until `retract` is given this id."""


@dataclass(frozen=True)
class TeamResult(_Removal):
    """The result of `retract_team` or `deactivate_team`."""

    team: str
    contribution_ids: list[str]
    kept_ids: list[str]
    """The contributions that another team also owns, or whose slots have later writes."""
    omitted_count: int
    """Always 0, since the call repeats its write for each 5,000 contributions."""
    live_count: int
    live_in: list[str]
    folded_into: list[str]
    replicas: list[str]
    replica_regions: list[str]


@dataclass(frozen=True)
class FileDifference(_Result):
    """A config or tokenizer file of a pushed model that differs from the pool's."""

    file: str
    description: str
    changes_architecture: bool


@dataclass(frozen=True)
class PushResult(_Result):
    contribution_id: str
    payload_hash: str
    revision: int
    state: ContributionState
    weight: float
    slot: str | None
    replaced: str | None
    duplicate: bool
    replicas: list[str]
    replica_regions: list[str]
    file_differences: list[FileDifference]
    missing_tensors: list[str]
    uploaded_size: int
    """The bytes of the last attempt's upload, or 0 if the node had the payload."""

    @classmethod
    def from_json(cls, values: Mapping[str, Any]) -> Self:
        report = {"file_differences": [], "missing_tensors": [], **(values["conversion"] or {})}
        entries = report["file_differences"]
        differences = [FileDifference.from_json(entry) for entry in entries]
        return super().from_json({**values, **report, "file_differences": differences})


@dataclass(frozen=True)
class Activation(_Result):
    """A contribution after `activate` or `deactivate`."""

    contribution_id: str
    state: ContributionState
    weight: float
    slot: str | None
    replaced: str | None
    duplicate: bool
    replicas: list[str]
    replica_regions: list[str]


@dataclass(frozen=True)
class Rollback(_Result):
    set_digest: str
    changed_count: int
    concurrent_count: int
    """The slots with later writes. If it is positive, the pool has another digest."""
    duplicate: bool
    replicas: list[str]
    replica_regions: list[str]


@dataclass(frozen=True)
class Contribution(_Result):
    contribution_id: str
    payload_hash: str
    revision: int
    team: str
    owners: list[str]
    pushed_at_ms: int
    slot: str | None
    weight: float
    label: str
    state: ContributionState
    conflict: bool
    norm: float | None
    """The delta's L2 norm, or `None` if an earlier release took the push."""
    parent: str | None
    """The set digest of the version from which it was trained, or `None` for the base."""


@dataclass(frozen=True)
class LoadedVersion(_Result):
    """The version that a followed model's tensors have."""

    set_digest: str
    model_hash: str
    retracted: list[str]
    """The contributions of a channel's version that have since been retracted."""
    patched: bool
    """Whether the update to this version has transferred a patch."""
    transferred_size: int


@dataclass(frozen=True)
class PulledModel(_Result):
    set_digest: str
    model_hash: str
    size: int
    path: Path
    """The safetensors file."""
    conflicting_files: list[ConflictingFiles]
    """Empty unless a model directory was pulled."""
    retracted: list[str]
    """The contributions of a pinned version that have since been retracted."""
    unchanged: bool
    """Whether `path` already had these bytes, so that none were transferred."""
    patched: bool
    """Whether the model was built from the one in `path` and a patch."""
    patch_error: str | None
    """Why a patch failed, so that the whole model was downloaded instead."""
    transferred_size: int

    @classmethod
    def from_json(cls, values: Mapping[str, Any]) -> Self:
        return super().from_json(_parse_conflicting_files(values))


@dataclass(frozen=True)
class Pin(_Result):
    name: str
    set_digest: str
    model_hash: str
    replicas: list[str]
    replica_regions: list[str]


@dataclass(frozen=True)
class PinInfo(_Result):
    name: str
    set_digest: str
    model_hash: str
    team: str
    pinned_at_ms: int
    state: Literal["pending", "live", "unpinned"]
    conflict: bool
    rollback: RollbackState


@dataclass(frozen=True)
class Promotion(_Result):
    name: str
    set_digest: str
    model_hash: str
    sequence: int
    duplicate: bool
    """Whether the channel already had this version."""
    moved_from: str | None
    """The set digest that the channel had before."""
    removed: list[str]
    """The contributions of `without` that the version had."""
    replicas: list[str]
    replica_regions: list[str]


@dataclass(frozen=True)
class BlameEntry(_Result):
    """A variant without some contributions. A score that is not finite is `None`."""

    teams: list[str]
    contribution_ids: list[str]
    label: str
    set_digest: str
    score: float | None
    improvement: float | None
    """Positive if the model is better without these contributions."""


@dataclass(frozen=True)
class Blame(_Result):
    set_digest: str
    score: float | None
    ranking: list[BlameEntry]
    """The most harmful first."""
    transferred_size: int

    @classmethod
    def from_json(cls, values: Mapping[str, Any]) -> Self:
        ranking = [BlameEntry.from_json(entry) for entry in values["ranking"]]
        return super().from_json({**values, "ranking": ranking})


@dataclass(frozen=True)
class Channel(_Result):
    name: str
    owner: str
    set_digest: str
    model_hash: str
    sequence: int
    promoted_at_ms: int
    state: Literal["pending", "live"]
    previous: list[str]
    conflicts: list[str]
    retracted: list[str]
    rollback: RollbackState


@dataclass(frozen=True)
class Annotations(_Result):
    set_digest: str
    annotations: dict[str, str]
    """The latest value of each key, as it was written."""

    @property
    def scores(self) -> dict[str, float]:
        """The annotations whose values are finite numbers."""
        scores = {}
        for key, value in self.annotations.items():
            # Unlike a node, `float` reads digit separators and the digits of other scripts.
            with suppress(ValueError):
                if value.isascii() and "_" not in value and math.isfinite(float(value)):
                    scores[key] = float(value)
        return scores


@dataclass(frozen=True)
class AuditEntry(_Result):
    """One write. That of an earlier release has at most a `team` as its actor."""

    record_id: str
    time_ms: int
    action: str
    team: str | None
    admin: bool | None
    subject: str | None
    message: str | None
    description: str
    name: str | None
    """The channel, the pin or the slot."""
    sequence: int | None
    """The number of a channel's move."""
    set_digest: str | None
    contribution_ids: list[str]
    annotations: dict[str, str]


@dataclass(frozen=True)
class LogEntry(_Result):
    sequence: int
    published_at_ms: int
    set_digest: str
    model_hash: str | None
    contribution_count: int
    added_count: int
    removed_count: int
    annotations: dict[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class VersionDiff(_Result):
    from_digest: str
    to_digest: str
    added: list[Contribution]
    removed: list[Contribution]

    @classmethod
    def from_json(cls, values: Mapping[str, Any]) -> Self:
        added, removed = (map(Contribution.from_json, values[key]) for key in ("added", "removed"))
        return cls(values["from"], values["to"], list(added), list(removed))


@dataclass(frozen=True)
class Version(_Result):
    set_digest: str
    model_hash: str
    contribution_count: int
    pending_count: int


@dataclass(frozen=True)
class VersionEvent(_Result):
    """A published version, with the contribution ids that differ from the previous event's."""

    set_digest: str
    model_hash: str
    added: list[str]
    removed: list[str]
    retracted: list[str]
    """All contributions of a channel's version that have since been retracted."""
    type: Literal["version", "promotion", "retraction"] = "version"


@dataclass(frozen=True)
class ChannelWarning(_Result):
    """A channel whose version has contributions that were retracted after its promotion."""

    pool: str
    channel: str
    set_digest: str
    retracted_id: str
    retracted_count: int


@dataclass(frozen=True)
class _Status(_Result):
    channel_warnings: list[ChannelWarning]

    @classmethod
    def from_json(cls, values: Mapping[str, Any]) -> Self:
        warnings = [ChannelWarning.from_json(entry) for entry in values["channel_warnings"]]
        return super().from_json({**values, "channel_warnings": warnings})


@dataclass(frozen=True)
class NodeStatus(_Status):
    node_id: str
    region: str
    ready: bool
    member_count: int
    record_count: int
    record_root: str


@dataclass(frozen=True)
class FleetStatus(_Status):
    """`nodes` and `pools` have the fields of `GET /v1/fleet`."""

    queried_at: str
    nodes: list[dict[str, Any]]
    pools: list[dict[str, Any]]


@dataclass(frozen=True)
class Revocation(_Result):
    token_id: str | None
    team: str | None
    issued_before: str | None
    revoked_at: str
    revoked_by: str
