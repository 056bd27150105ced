//! The record that revokes tokens.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RevokedTokens {
    Token { token_id: String },
    Team { team: String, issued_before_ms: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    pub tokens: RevokedTokens,
    /// The team of the admin who sent the request.
    pub revoked_by: String,
}
