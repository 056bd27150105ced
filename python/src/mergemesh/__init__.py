"""Push to and pull from a mergemesh fleet."""

from mergemesh._client import Client
from mergemesh._errors import (
    AuthenticationError,
    ClientError,
    ConflictError,
    IncompleteError,
    InvalidInputError,
    MergemeshError,
    NotFoundError,
    OutcomeUnknownError,
    RetractedError,
    UnavailableError,
    VersionGoneError,
)
from mergemesh._results import (
    ConflictingFiles,
    Contribution,
    Pin,
    Pool,
    PoolInfo,
    PulledModel,
    PushResult,
    RestoredPool,
    Version,
    VersionEvent,
)

__all__ = [
    "AuthenticationError",
    "Client",
    "ClientError",
    "ConflictError",
    "ConflictingFiles",
    "Contribution",
    "IncompleteError",
    "InvalidInputError",
    "MergemeshError",
    "NotFoundError",
    "OutcomeUnknownError",
    "Pin",
    "Pool",
    "PoolInfo",
    "PulledModel",
    "PushResult",
    "RestoredPool",
    "RetractedError",
    "UnavailableError",
    "Version",
    "VersionEvent",
    "VersionGoneError",
]
