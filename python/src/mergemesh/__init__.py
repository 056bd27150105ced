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
    Contribution,
    Pin,
    Pool,
    PulledModel,
    PushResult,
    Version,
    VersionEvent,
)

__all__ = [
    "AuthenticationError",
    "Client",
    "ClientError",
    "ConflictError",
    "Contribution",
    "IncompleteError",
    "InvalidInputError",
    "MergemeshError",
    "NotFoundError",
    "OutcomeUnknownError",
    "Pin",
    "Pool",
    "PulledModel",
    "PushResult",
    "RetractedError",
    "UnavailableError",
    "Version",
    "VersionEvent",
    "VersionGoneError",
]
