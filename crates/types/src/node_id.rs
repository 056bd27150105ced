//! A node id says whether its node is ephemeral. Whatever counts nodes therefore needs no other state,
//! and a node that has been a replica cannot become ephemeral.

use crate::Hash;

/// A random id has this suffix with a probability of 2^-128.
const EPHEMERAL_SUFFIX: &[u8; 16] = b"\0\0\0\0\0\0\0ephemeral";

pub fn create_ephemeral_node_id(Hash(mut random_bytes): Hash) -> Hash {
    random_bytes[16..].copy_from_slice(EPHEMERAL_SUFFIX);
    Hash(random_bytes)
}

pub fn is_ephemeral_node_id(node_id: &Hash) -> bool {
    node_id.0.ends_with(EPHEMERAL_SUFFIX)
}
