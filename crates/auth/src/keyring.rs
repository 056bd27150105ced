//! All keys that a node holds at one time.

use mergemesh_api::{ApiError, TokenClaims};

use crate::{
    ClusterKey, PeerTls, TokenPublicKey,
    peer_tls::{create_peer_tls, derive_public_key},
    token::TokenVerifier,
};

/// The node presents its first cluster key to peers, and accepts every one.
pub struct Keyring {
    pub peer_tls: PeerTls,
    /// Never empty.
    pub cluster_fingerprints: Vec<String>,
    /// Of every key whose tokens are accepted.
    pub token_fingerprints: Vec<String>,
    /// In the order of `cluster_fingerprints`.
    peer_public_keys: Vec<Vec<u8>>,
    token_verifier: TokenVerifier,
}

impl Keyring {
    /// `cluster_keys` must not be empty.
    pub fn new(
        cluster_keys: &[ClusterKey],
        token_keys: &[TokenPublicKey],
        accepts_cluster_key_tokens: bool,
    ) -> Self {
        let secret_keys = if accepts_cluster_key_tokens { cluster_keys } else { &[] };
        Self {
            peer_tls: create_peer_tls(cluster_keys),
            cluster_fingerprints: cluster_keys
                .iter()
                .map(ClusterKey::compute_fingerprint)
                .collect(),
            token_fingerprints: (secret_keys.iter().map(ClusterKey::compute_fingerprint))
                .chain(token_keys.iter().map(TokenPublicKey::compute_fingerprint))
                .collect(),
            peer_public_keys: cluster_keys.iter().map(derive_public_key).collect(),
            token_verifier: TokenVerifier::new(secret_keys, token_keys),
        }
    }

    pub fn get_presented_fingerprint(&self) -> &str {
        &self.cluster_fingerprints[0]
    }

    /// Returns the fingerprint of the cluster key from which a peer's TLS `public_key` is derived.
    pub fn find_peer_fingerprint(&self, public_key: &[u8]) -> Option<&str> {
        let index = self.peer_public_keys.iter().position(|key| key == public_key)?;
        Some(&self.cluster_fingerprints[index])
    }

    /// Checks the signature and the expiry. Only a node's records tell whether the token is revoked.
    pub fn verify_token(&self, token: &str) -> Result<TokenClaims, ApiError> {
        self.token_verifier.verify_token(token)
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_api::{FOREIGN_TOKEN_MESSAGE, Principal, Role};

    use super::*;
    use crate::{TokenAuthority, TokenSigningKey};

    #[test]
    fn accepts_exactly_the_tokens_of_its_keys() {
        let cluster_keys = [(); 3].map(|()| ClusterKey::generate());
        let signing_keys = [(); 3].map(|()| TokenSigningKey::generate());
        let public_keys = signing_keys.each_ref().map(TokenSigningKey::derive_public_key);
        let principal = Principal { team: "red".into(), role: Role::Read, subject: None };
        let authorities = (cluster_keys.iter().map(TokenAuthority::new))
            .chain(signing_keys.iter().map(TokenAuthority::from_signing_key));
        let tokens =
            Vec::from_iter(authorities.map(|it| it.create_token(&principal, None).unwrap()));
        for (accepts_cluster_key_tokens, expected_indexes) in
            [(true, &[0, 1, 3, 4][..]), (false, &[3, 4])]
        {
            let keyring =
                Keyring::new(&cluster_keys[..2], &public_keys[..2], accepts_cluster_key_tokens);
            let indexes = (0..tokens.len()).filter(|&it| keyring.verify_token(&tokens[it]).is_ok());
            assert_eq!(Vec::from_iter(indexes), expected_indexes);
            let error = keyring.verify_token(&tokens[5]).unwrap_err();
            assert!(error.message.starts_with(FOREIGN_TOKEN_MESSAGE), "{error}");
        }
    }
}
