use std::time::Duration;

use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation, errors::ErrorKind};
use mergemesh_api::{
    ApiError, ErrorCode, FOREIGN_TOKEN_MESSAGE, Principal, Role, TokenClaims, format_time,
    get_unix_time_ms, validate_subject, validate_team_name,
};
use serde::{Deserialize, Serialize};

use crate::{ClusterKey, TokenPublicKey, TokenSigningKey, token_key::encode_ed25519_key};

#[derive(Serialize, Deserialize)]
struct Claims {
    #[serde(rename = "sub")]
    team: String,
    role: Role,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    subject: Option<String>,
    #[serde(rename = "jti")]
    token_id: String,
    /// In seconds with a fraction, so that a token created just after a revocation is valid.
    #[serde(rename = "iat")]
    issued_at: f64,
    #[serde(rename = "exp")]
    expires_at: u64,
}

impl From<Claims> for TokenClaims {
    fn from(Claims { team, role, subject, token_id, issued_at, expires_at }: Claims) -> Self {
        Self {
            principal: Principal { team, role, subject },
            token_id,
            issued_at_ms: (issued_at * 1000.0).round() as u64,
            expires_at_ms: expires_at.saturating_mul(1000),
        }
    }
}

pub const DEFAULT_TOKEN_LIFETIME: Duration = Duration::from_secs(90 * 24 * 3600);

fn create_authentication_error(message: impl ToString) -> ApiError {
    ApiError::new(ErrorCode::Unauthenticated, message)
}

fn create_malformed_token_error(_: jsonwebtoken::errors::Error) -> ApiError {
    create_authentication_error("the token is malformed; create one with `mergemesh token create`")
}

fn derive_secret(cluster_key: &ClusterKey) -> [u8; 32] {
    cluster_key.derive_key("mergemesh team token v1")
}

/// Returns what `token` states, without verifying it.
pub fn read_unverified_claims(token: &str) -> Result<TokenClaims, ApiError> {
    let token = jsonwebtoken::dangerous::insecure_decode::<Claims>(token);
    Ok(token.map_err(create_malformed_token_error)?.claims.into())
}

/// Creates team tokens, which are JSON Web Tokens.
pub struct TokenAuthority {
    algorithm: Algorithm,
    encoding_key: EncodingKey,
}

impl TokenAuthority {
    pub fn new(cluster_key: &ClusterKey) -> Self {
        let key = EncodingKey::from_secret(&derive_secret(cluster_key));
        Self { algorithm: Algorithm::HS256, encoding_key: key.expect("the secret has 32 bytes") }
    }

    pub fn from_signing_key(key: &TokenSigningKey) -> Self {
        let encoding_key = EncodingKey::from_ed_der(&encode_ed25519_key(&key.0));
        Self { algorithm: Algorithm::EdDSA, encoding_key }
    }

    /// Returns a token for `principal`. `lifetime` defaults to [`DEFAULT_TOKEN_LIFETIME`].
    pub fn create_token(
        &self,
        principal: &Principal,
        lifetime: Option<Duration>,
    ) -> Result<String, ApiError> {
        self.create_token_at(principal, lifetime, get_unix_time_ms())
    }

    fn create_token_at(
        &self,
        principal: &Principal,
        lifetime: Option<Duration>,
        issued_at_ms: u64,
    ) -> Result<String, ApiError> {
        validate_team_name(&principal.team)?;
        principal.subject.as_deref().map(validate_subject).transpose()?;
        let claims = Claims {
            team: principal.team.clone(),
            role: principal.role,
            subject: principal.subject.clone(),
            token_id: format!("{:032x}", rand::random::<u128>()),
            issued_at: issued_at_ms as f64 / 1000.0,
            expires_at: (issued_at_ms.div_ceil(1000))
                .saturating_add(lifetime.unwrap_or(DEFAULT_TOKEN_LIFETIME).as_secs()),
        };
        jsonwebtoken::encode(&Header::new(self.algorithm), &claims, &self.encoding_key).map_err(
            |error| ApiError::new(ErrorCode::Internal, format!("cannot sign the token: {error}")),
        )
    }
}

/// Each key has its own algorithm, so a token's header cannot make a public key an HMAC secret.
pub(crate) struct TokenVerifier(Vec<(Algorithm, DecodingKey)>);

impl TokenVerifier {
    pub fn new(cluster_keys: &[ClusterKey], public_keys: &[TokenPublicKey]) -> Self {
        let secrets = cluster_keys.iter().map(|key| {
            let key = DecodingKey::from_secret(&derive_secret(key));
            (Algorithm::HS256, key.expect("the secret has 32 bytes"))
        });
        let public_keys =
            public_keys.iter().map(|key| (Algorithm::EdDSA, DecodingKey::from_ed_der(&key.0)));
        Self(secrets.chain(public_keys).collect())
    }

    fn verify_signature(&self, token: &str) -> Result<Claims, ApiError> {
        let algorithm =
            jsonwebtoken::decode_header(token).map_err(create_malformed_token_error)?.alg;
        let mut validation = Validation::new(algorithm);
        // `verify_token` checks it, to name the time in the error.
        validation.validate_exp = false;
        for (_, key) in self.0.iter().filter(|(key_algorithm, _)| *key_algorithm == algorithm) {
            match jsonwebtoken::decode(token, key, &validation) {
                Err(error) if *error.kind() == ErrorKind::InvalidSignature => {}
                result => return Ok(result.map_err(create_malformed_token_error)?.claims),
            }
        }
        let accepts_cluster_keys = self.0.iter().any(|(it, _)| *it == Algorithm::HS256);
        Err(create_authentication_error(match algorithm {
            Algorithm::EdDSA => {
                format!("{FOREIGN_TOKEN_MESSAGE} or with a key of --token-public-key-file")
            }
            Algorithm::HS256 if !accepts_cluster_keys => {
                "this node refuses tokens of a cluster key; create one with --signing-key-file"
                    .into()
            }
            _ => FOREIGN_TOKEN_MESSAGE.into(),
        }))
    }

    pub fn verify_token(&self, token: &str) -> Result<TokenClaims, ApiError> {
        let claims = TokenClaims::from(self.verify_signature(token)?);
        if claims.expires_at_ms <= get_unix_time_ms() {
            let time = format_time(claims.expires_at_ms);
            return Err(create_authentication_error(format!("the token expired at {time}")));
        }
        Ok(claims)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_key_holders() -> (TokenAuthority, TokenVerifier) {
        let key = ClusterKey::generate();
        (TokenAuthority::new(&key), TokenVerifier::new(&[key], &[]))
    }

    fn create_principal(role: Role) -> Principal {
        Principal { team: "vision".to_owned(), role, subject: None }
    }

    #[test]
    fn signs_a_subject_of_one_line() {
        let (authority, verifier) = create_key_holders();
        let create_token = |subject: &str| {
            let subject = Some(subject.to_owned());
            authority.create_token(&Principal { subject, ..create_principal(Role::Write) }, None)
        };
        let claims = verifier.verify_token(&create_token("CI <é>").unwrap()).unwrap();
        assert_eq!(claims.principal.subject.as_deref(), Some("CI <é>"));
        for subject in ["", "a\nb", &"x".repeat(257)] {
            assert!(create_token(subject).unwrap_err().message.starts_with("subject"));
        }
    }

    #[test]
    fn verifies_only_unmodified_tokens_of_the_same_cluster() {
        let (authority, verifier) = create_key_holders();
        let token = authority.create_token(&create_principal(Role::Read), None).unwrap();
        let claims = verifier.verify_token(&token).unwrap();
        assert_eq!(claims.principal, create_principal(Role::Read));
        assert_eq!((claims.expires_at_ms - claims.issued_at_ms) / 1000, 90 * 24 * 3600);
        assert_eq!(read_unverified_claims(&token), Ok(claims));

        let (_, other_verifier) = create_key_holders();
        assert!(other_verifier.verify_token(&token).unwrap_err().message.contains("cluster key"));

        let admin_token = authority.create_token(&create_principal(Role::Admin), None).unwrap();
        let admin_claims = admin_token.rsplit_once('.').unwrap().0;
        let read_signature = token.rsplit_once('.').unwrap().1;
        for token in [&format!("{admin_claims}.{read_signature}"), admin_claims, ""] {
            assert_eq!(verifier.verify_token(token).unwrap_err().code, ErrorCode::Unauthenticated);
        }
    }

    #[test]
    fn rejects_a_token_after_its_lifetime() {
        let (authority, verifier) = create_key_holders();
        let verify_with_lifetime = |seconds| {
            let principal = create_principal(Role::Write);
            let issued_at = get_unix_time_ms() - 100_000;
            let lifetime = Some(Duration::from_secs(seconds));
            verifier.verify_token(&authority.create_token_at(&principal, lifetime, issued_at)?)
        };
        assert!(verify_with_lifetime(3600).is_ok());
        assert!(verify_with_lifetime(99).unwrap_err().message.contains("expired at 20"));
    }
}
