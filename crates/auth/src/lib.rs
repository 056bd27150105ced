//! Credentials. A cluster key derives both a token key and the peer TLS key. Tokens may also be
//! signed by a key of which nodes have only the public half.

mod key;
mod key_file;
mod keyring;
mod peer_tls;
mod token;
mod token_key;

pub use key::ClusterKey;
pub use key_file::KeyError;
pub use keyring::Keyring;
pub use peer_tls::{PeerTls, create_peer_tls, is_cluster_key_mismatch};
pub use token::{DEFAULT_TOKEN_LIFETIME, TokenAuthority, read_unverified_claims};
pub use token_key::{TokenPublicKey, TokenSigningKey};
