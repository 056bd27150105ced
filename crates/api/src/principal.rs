use serde::{Deserialize, Serialize};

use crate::{ApiError, ErrorCode};

/// Each role includes the roles that sort before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[derive(strum::Display, strum::EnumString)]
#[strum(serialize_all = "snake_case")]
pub enum Role {
    Read,
    Write,
    Admin,
}

/// The authenticated sender of a request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Principal {
    pub team: String,
    pub role: Role,
    /// The person or the program that holds the token. It grants no right.
    pub subject: Option<String>,
}

impl Principal {
    pub fn require_role(&self, required_role: Role) -> Result<(), ApiError> {
        if self.role >= required_role {
            return Ok(());
        }
        let Self { team, role, .. } = self;
        Err(ApiError::new(
            ErrorCode::Forbidden,
            format!("this request requires role {required_role}, but team {team} has role {role}"),
        ))
    }
}
