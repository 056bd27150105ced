//! Credentials. One secret, the cluster key, derives both the token key and the peer TLS key.

mod key;
mod peer_tls;
mod token;

pub use key::{ClusterKey, KeyError};
pub use peer_tls::{PeerTls, create_peer_tls, is_cluster_key_mismatch};
pub use token::{DEFAULT_TOKEN_LIFETIME, TokenAuthority, read_unverified_claims};
