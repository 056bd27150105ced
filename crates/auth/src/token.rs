use std::time::Duration;

use jsonwebtoken::{
    Algorithm, DecodingKey, EncodingKey, Header, Validation, errors::ErrorKind,
    get_current_timestamp,
};
use mergemesh_api::{ApiError, ErrorCode, Principal, Role, validate_team_name};
use serde::{Deserialize, Serialize};

use crate::ClusterKey;

#[derive(Serialize, Deserialize)]
struct Claims {
    #[serde(rename = "sub")]
    team: String,
    role: Role,
    #[serde(rename = "jti")]
    token_id: String,
    #[serde(rename = "iat")]
    issued_at: u64,
    #[serde(rename = "exp", skip_serializing_if = "Option::is_none")]
    expires_at: Option<u64>,
}

/// Creates and verifies team tokens, which are JSON Web Tokens signed with HMAC-SHA-256.
pub struct TokenAuthority {
    encoding_key: EncodingKey,
    decoding_key: DecodingKey,
    validation: Validation,
}

impl TokenAuthority {
    pub fn new(cluster_key: &ClusterKey) -> Self {
        let secret = cluster_key.derive_key("mergemesh team token v1");
        let mut validation = Validation::new(Algorithm::HS256);
        // `exp` is optional, and is checked when present.
        validation.required_spec_claims.clear();
        validation.leeway = 0;
        Self {
            encoding_key: EncodingKey::from_secret(&secret).expect("the secret has 32 bytes"),
            decoding_key: DecodingKey::from_secret(&secret).expect("the secret has 32 bytes"),
            validation,
        }
    }

    /// Returns a token for `principal`. Without a `lifetime` it never expires.
    pub fn create_token(
        &self,
        principal: &Principal,
        lifetime: Option<Duration>,
    ) -> Result<String, ApiError> {
        self.create_token_at(principal, lifetime, get_current_timestamp())
    }

    fn create_token_at(
        &self,
        principal: &Principal,
        lifetime: Option<Duration>,
        issued_at: u64,
    ) -> Result<String, ApiError> {
        validate_team_name(&principal.team)?;
        let claims = Claims {
            team: principal.team.clone(),
            role: principal.role,
            token_id: format!("{:032x}", rand::random::<u128>()),
            issued_at,
            expires_at: lifetime.map(|lifetime| issued_at.saturating_add(lifetime.as_secs())),
        };
        jsonwebtoken::encode(&Header::new(Algorithm::HS256), &claims, &self.encoding_key).map_err(
            |error| ApiError::new(ErrorCode::Internal, format!("cannot sign the token: {error}")),
        )
    }

    pub fn verify_token(&self, token: &str) -> Result<Principal, ApiError> {
        match jsonwebtoken::decode::<Claims>(token, &self.decoding_key, &self.validation) {
            Ok(token) => Ok(Principal { team: token.claims.team, role: token.claims.role }),
            Err(error) => Err(ApiError::new(
                ErrorCode::Unauthenticated,
                match error.kind() {
                    ErrorKind::ExpiredSignature => "the token has expired",
                    ErrorKind::InvalidSignature => "the token was not signed with this cluster key",
                    _ => "the token is malformed; create one with `mergemesh token create`",
                },
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_principal(role: Role) -> Principal {
        Principal { team: "vision".to_owned(), role }
    }

    #[test]
    fn verifies_only_unmodified_tokens_of_the_same_cluster() {
        let authority = TokenAuthority::new(&ClusterKey::generate());
        let token = authority.create_token(&create_principal(Role::Read), None).unwrap();
        assert_eq!(authority.verify_token(&token), Ok(create_principal(Role::Read)));

        let other_authority = TokenAuthority::new(&ClusterKey::generate());
        assert!(other_authority.verify_token(&token).unwrap_err().message.contains("cluster key"));

        let admin_token = authority.create_token(&create_principal(Role::Admin), None).unwrap();
        let admin_claims = admin_token.rsplit_once('.').unwrap().0;
        let read_signature = token.rsplit_once('.').unwrap().1;
        for token in [&format!("{admin_claims}.{read_signature}"), admin_claims, ""] {
            assert_eq!(authority.verify_token(token).unwrap_err().code, ErrorCode::Unauthenticated);
        }
    }

    #[test]
    fn rejects_a_token_after_its_lifetime() {
        let authority = TokenAuthority::new(&ClusterKey::generate());
        let verify_with_lifetime = |seconds| {
            let principal = create_principal(Role::Write);
            let issued_at = get_current_timestamp() - 100;
            let lifetime = Some(Duration::from_secs(seconds));
            authority.verify_token(&authority.create_token_at(&principal, lifetime, issued_at)?)
        };
        assert!(verify_with_lifetime(3600).is_ok());
        assert_eq!(verify_with_lifetime(99).unwrap_err().message, "the token has expired");
    }
}
