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

impl Annotation {
    /// No client's key has it.
    const TEAM_SEPARATOR: char = '!';

    /// Returns the key under which `team` has its own value of another team's `key`.
    pub fn qualify_key(key: &str, team: &str) -> String {
        format!("{key}{}{team}", Self::TEAM_SEPARATOR)
    }

    /// Returns the key that the client has written.
    pub fn unqualify_key(key: &str) -> &str {
        key.split_once(Self::TEAM_SEPARATOR).map_or(key, |(key, _)| key)
    }

    /// Returns the annotation as its client has requested it.
    pub fn unqualify_keys(&self) -> Self {
        let values =
            self.values.iter().map(|(key, it)| (Self::unqualify_key(key).into(), it.clone()));
        Self { values: values.collect(), team: self.team.clone(), ..*self }
    }
}
