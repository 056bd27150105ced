class MergemeshError(Exception):
    """The base of all errors. `code` is the HTTP API's error code, or `client_error`."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class ClientError(MergemeshError):
    """A local failure, such as an unwritable output path or a hash mismatch."""


class AuthenticationError(MergemeshError):
    """The token is missing, invalid or lacks the required role, or a policy refuses the write."""


class NotFoundError(MergemeshError):
    """The pool, the version or the contribution does not exist."""


class VersionGoneError(NotFoundError):
    """The version needs a retracted contribution and is not pinned, or a pool's bytes are gone."""


class ConflictError(MergemeshError):
    """Another weight, recipe or pin has the name, or a slot or a channel has moved."""


class RetractedError(ConflictError):
    """These tensors were retracted. Pass `resubmit=True` to push them again."""


class InvalidInputError(MergemeshError):
    """The tensors or a parameter are not acceptable. A retry fails in the same way."""


class UnavailableError(MergemeshError):
    """No node could take the request within the retry timeout. Nothing was changed."""


class OutcomeUnknownError(MergemeshError):
    """The write may or may not take effect. A retry is safe."""


class IncompleteError(MergemeshError):
    """The write is saved, but a later step such as `wait` failed. A retry is safe."""


_ERROR_CODES: dict[type[MergemeshError], tuple[str, ...]] = {
    ClientError: ("client_error",),
    AuthenticationError: ("unauthenticated", "forbidden"),
    NotFoundError: ("pool_not_found", "version_not_found", "not_observed", "not_found"),
    VersionGoneError: ("version_gone",),
    ConflictError: ("conflict", "precondition_failed"),
    RetractedError: ("retracted",),
    InvalidInputError: (
        "invalid_payload",
        "invalid_parameter",
        "too_large",
        "method_not_allowed",
        "range_not_satisfiable",
        "reference_unavailable",
    ),
    UnavailableError: (
        "unreachable",
        "refused",
        "catching_up",
        "overloaded",
        "disk_full",
        "request_timeout",
    ),
    IncompleteError: ("incomplete",),
    OutcomeUnknownError: ("outcome_unknown",),
}


def create_error(code: str, message: str) -> MergemeshError:
    error_types = (error_type for error_type, codes in _ERROR_CODES.items() if code in codes)
    # `internal`, or a later release's code, does not tell whether a write took effect.
    return next(error_types, OutcomeUnknownError)(code, message)
