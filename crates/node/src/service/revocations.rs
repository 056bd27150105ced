//! Revoking tokens, and checking tokens against the revocations.

use mergemesh_api::{
    ApiError, ErrorCode, Principal, RevocationEntry, RevocationList, RevocationParameters,
    RevocationResponse, TokenClaims, format_time, get_unix_time_ms, parse_time, quote_text,
    validate_team_name,
};
use mergemesh_crdt::{Revocation, RevokedTokens};
use mergemesh_protocol::WriteRequest;

use super::check_caught_up;
use crate::Node;

/// A revocation is permanent, so a time further ahead would lock a team out until then.
const MAX_CLOCK_SKEW_MS: u64 = 300_000;
const TOKEN_ID_LENGTH: usize = 32;

fn parse_revoked_tokens(parameters: RevocationParameters) -> Result<RevokedTokens, ApiError> {
    let RevocationParameters { token_id, team, issued_before } = parameters;
    let message = match (token_id, team, issued_before) {
        (Some(token_id), None, None) => {
            if token_id.len() == TOKEN_ID_LENGTH && token_id.bytes().all(|c| c.is_ascii_hexdigit())
            {
                return Ok(RevokedTokens::Token { token_id: token_id.to_ascii_lowercase() });
            }
            format!(
                "token_id must be {TOKEN_ID_LENGTH} hex characters, got {}",
                quote_text(&token_id)
            )
        }
        (None, Some(team), Some(time)) => {
            validate_team_name(&team)?;
            let (issued_before_ms, now) = (parse_time("issued_before", &time)?, get_unix_time_ms());
            if issued_before_ms <= now + MAX_CLOCK_SKEW_MS {
                return Ok(RevokedTokens::Team { team, issued_before_ms });
            }
            format!(
                "issued_before {time} is in the future; this node's time is {}",
                format_time(now)
            )
        }
        _ => "a revocation needs either token_id, or team and issued_before".to_owned(),
    };
    Err(ApiError::new(ErrorCode::InvalidParameter, message))
}

impl Node {
    pub async fn revoke_tokens(
        &self,
        parameters: RevocationParameters,
        principal: &Principal,
    ) -> Result<RevocationResponse, ApiError> {
        let (tokens, revoked_by) = (parse_revoked_tokens(parameters)?, principal.team.clone());
        let revocation = Revocation { tokens, revoked_by };
        let ack = self.write(WriteRequest::Revoke(revocation.clone())).await?;
        tracing::info!(tokens = ?revocation.tokens, team = revocation.revoked_by, "revoked tokens");
        Ok(RevocationResponse {
            duplicate: ack.is_duplicate,
            replicas: ack.replicas.to_vec(),
            replica_regions: ack.replica_regions,
        })
    }

    /// Returns every revocation, oldest first.
    pub fn list_revocations(&self) -> Result<RevocationList, ApiError> {
        let core = &self.read_state().core;
        check_caught_up(core)?;
        let mut revocations = Vec::new();
        for (tokens, record, revoked_by) in core.get_revocations().iter() {
            let (token_id, team, issued_before) = match tokens.clone() {
                RevokedTokens::Token { token_id } => (Some(token_id), None, None),
                RevokedTokens::Team { team, issued_before_ms } => {
                    (None, Some(team), Some(format_time(issued_before_ms)))
                }
            };
            let (revoked_at, revoked_by) =
                (format_time(record.get_timestamp_ms()), revoked_by.into());
            revocations.push(RevocationEntry {
                token_id,
                team,
                issued_before,
                revoked_at,
                revoked_by,
            });
        }
        revocations.sort_by(|left, right| left.revoked_at.cmp(&right.revoked_at));
        Ok(RevocationList { revocations })
    }

    /// Fails if this node has received a revocation of the token. Otherwise it returns whether the
    /// node has caught up, and so has recovered any revocation that its disk lost.
    pub fn check_revocation(&self, claims: &TokenClaims) -> Result<bool, ApiError> {
        let TokenClaims { principal: Principal { team, .. }, token_id, issued_at_ms, .. } = claims;
        let core = &self.read_state().core;
        if core.get_revocations().is_revoked(token_id, team, *issued_at_ms) {
            let message = format!("token {token_id} of team {team} has been revoked");
            return Err(ApiError::new(ErrorCode::Unauthenticated, message));
        }
        Ok(core.is_caught_up())
    }

    /// Returns the error of `check_revocation` as soon as there is one.
    pub async fn wait_for_revocation(&self, claims: &TokenClaims) -> ApiError {
        let mut revocation_count = self.0.driver.watch_revocation_count();
        loop {
            if let Err(error) = self.check_revocation(claims) {
                return error;
            }
            revocation_count.changed().await.expect("the node holds the sender");
        }
    }
}
