//! The record of an annotation.

use std::collections::BTreeMap;

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Annotation {
    pub pool_id: Hash,
    pub set_digest: Hash,
    pub sequence: u64,
    pub team: String,
    pub values: BTreeMap<String, String>,
}
