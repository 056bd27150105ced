use std::time::{Duration, SystemTime};

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{ApiError, ErrorCode, Principal, quote_text};

/// What a token with a valid signature states. Times are Unix milliseconds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TokenClaims {
    pub principal: Principal,
    pub token_id: String,
    pub issued_at_ms: u64,
    pub expires_at_ms: u64,
}

/// Either `token_id`, or `team` and `issued_before`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RevocationParameters {
    /// The token's `jti` claim: 32 hex characters.
    pub token_id: Option<String>,
    pub team: Option<String>,
    /// An RFC 3339 time in UTC.
    pub issued_before: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RevocationResponse {
    pub duplicate: bool,
    #[schema(value_type = Vec<String>)]
    pub replicas: Vec<Hash>,
    /// The distinct regions of `replicas`. It has one entry if no second region could take the write.
    #[serde(default)]
    pub replica_regions: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RevocationEntry {
    pub token_id: Option<String>,
    pub team: Option<String>,
    pub issued_before: Option<String>,
    pub revoked_at: String,
    /// The team of the admin who sent the request.
    pub revoked_by: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RevocationList {
    pub revocations: Vec<RevocationEntry>,
}

pub fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// Returns `unix_ms` as an RFC 3339 time, capped at that format's last year.
pub fn format_time(unix_ms: u64) -> String {
    const MAX_UNIX_MS: u64 = 253_402_300_799_999;
    let time = SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms.min(MAX_UNIX_MS));
    humantime::format_rfc3339_millis(time).to_string()
}

/// Returns the Unix milliseconds of the RFC 3339 time in the parameter `parameter_name`.
pub fn parse_time(parameter_name: &str, text: &str) -> Result<u64, ApiError> {
    let time = chrono::DateTime::parse_from_rfc3339(text).map_err(|_| {
        let text = quote_text(text);
        let message = format!(
            "{parameter_name} must be an RFC 3339 time like 2026-03-01T09:30:00Z, got {text}"
        );
        ApiError::new(ErrorCode::InvalidParameter, message)
    })?;
    Ok(u64::try_from(time.timestamp_millis()).unwrap_or(0))
}
