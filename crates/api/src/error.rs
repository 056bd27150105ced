use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[derive(strum::Display, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum ErrorCode {
    Unauthenticated,
    Forbidden,
    PoolNotFound,
    VersionNotFound,
    /// This node has not seen the contribution, even after asking its peers.
    NotObserved,
    /// No such route, or this node does not hold the payload.
    NotFound,
    MethodNotAllowed,
    /// The request body arrived too slowly.
    RequestTimeout,
    Retracted,
    Conflict,
    VersionGone,
    /// `If-Match` does not name the file's `ETag`.
    PreconditionFailed,
    TooLarge,
    RangeNotSatisfiable,
    InvalidPayload,
    InvalidParameter,
    Overloaded,
    /// A fault of this node, such as a read error.
    Internal,
    /// Fewer than 3 nodes are reachable. Nothing was changed.
    Refused,
    CatchingUp,
    /// The write may or may not take effect. A retry is safe.
    OutcomeUnknown,
    DiskFull,
    /// The upload is encoded against a payload that this node cannot use. Nothing was changed, and the
    /// encoding against the base will be accepted.
    ReferenceUnavailable,
}

impl ErrorCode {
    pub fn get_http_status(self) -> u16 {
        match self {
            Self::Unauthenticated => 401,
            Self::Forbidden => 403,
            Self::PoolNotFound | Self::VersionNotFound | Self::NotObserved | Self::NotFound => 404,
            Self::MethodNotAllowed => 405,
            Self::RequestTimeout => 408,
            Self::Retracted | Self::Conflict | Self::ReferenceUnavailable => 409,
            Self::VersionGone => 410,
            Self::PreconditionFailed => 412,
            Self::TooLarge => 413,
            Self::RangeNotSatisfiable => 416,
            Self::InvalidPayload | Self::InvalidParameter => 422,
            Self::Overloaded => 429,
            Self::Internal => 500,
            Self::Refused | Self::CatchingUp => 503,
            Self::OutcomeUnknown => 504,
            Self::DiskFull => 507,
        }
    }
}

/// Ends the message of a `disk_full` that the same delta would not get without its encoding.
pub const PLAIN_UPLOAD_HINT: &str =
    "send the delta as a safetensors file, which the node can validate before it evicts";

/// The message of an `unauthenticated` that a node of another cluster gives, in every release.
pub const FOREIGN_TOKEN_MESSAGE: &str = "the token was not signed with this cluster key";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{code}: {message}")]
pub struct ApiError {
    pub code: ErrorCode,
    /// Names the cause and the value.
    pub message: String,
    /// With `overloaded` for a team that pushes too fast: the milliseconds after which to retry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
}

impl ApiError {
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self { code, message: message.to_string(), retry_after_ms: None }
    }

    pub fn for_throttled_push(message: String, retry_after: Duration) -> Self {
        let retry_after_ms = Some(retry_after.as_millis().try_into().unwrap_or(u64::MAX));
        Self { code: ErrorCode::Overloaded, message, retry_after_ms }
    }
}

/// The body of every error response.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorResponse {
    pub error: ApiError,
}
