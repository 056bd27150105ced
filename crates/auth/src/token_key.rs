//! An Ed25519 key pair for tokens, whose private half is on no node.

use std::path::Path;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};

use crate::key_file::{KeyError, KeyKind, format_fingerprint};

const SIGNING_KEY: KeyKind =
    KeyKind { name: "token signing key", prefix: "mergemesh-token-signing-key-" };
const PUBLIC_KEY: KeyKind =
    KeyKind { name: "token public key", prefix: "mergemesh-token-public-key-" };

/// The PKCS #8 encoding of an Ed25519 private key, up to its 32-byte seed (RFC 8410, section 7).
const ED25519_PKCS8_PREFIX: [u8; 16] = [
    0x30, 0x2e, 0x02, 0x01, 0x00, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x04, 0x22, 0x04, 0x20,
];

pub(crate) fn encode_ed25519_key(seed: &[u8; 32]) -> Vec<u8> {
    [&ED25519_PKCS8_PREFIX[..], seed].concat()
}

pub struct TokenSigningKey(pub(crate) [u8; 32]);

#[derive(Clone)]
pub struct TokenPublicKey(pub(crate) [u8; 32]);

impl TokenSigningKey {
    pub fn generate() -> Self {
        Self(rand::random())
    }

    pub fn read_file(path: &Path) -> Result<Self, KeyError> {
        Ok(Self(SIGNING_KEY.read_keys(path)?[0]))
    }

    pub fn write_file(&self, path: &Path) -> Result<(), KeyError> {
        SIGNING_KEY.write_key(path, self.0)
    }

    pub fn derive_public_key(&self) -> TokenPublicKey {
        let pair = Ed25519KeyPair::from_seed_unchecked(&self.0).expect("every seed is a key");
        TokenPublicKey(pair.public_key().as_ref().try_into().expect("the key has 32 bytes"))
    }
}

impl TokenPublicKey {
    pub fn read_all(path: &Path) -> Result<Vec<Self>, KeyError> {
        Ok(PUBLIC_KEY.read_keys(path)?.into_iter().map(Self).collect())
    }

    pub fn write_file(&self, path: &Path) -> Result<(), KeyError> {
        PUBLIC_KEY.write_key(path, self.0)
    }

    pub fn compute_fingerprint(&self) -> String {
        format_fingerprint(blake3::derive_key("mergemesh token key id v1", &self.0))
    }
}
