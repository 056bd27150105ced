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

    /// Returns the key under which a record has its team's value of another team's `key`. It omits the
    /// team's name, so that the largest request fits in one record.
    pub fn qualify_stored_key(key: &str) -> String {
        Self::qualify_key(key, "")
    }

    /// Returns the values, with the team's name in each qualified key.
    pub fn into_listed_values(self) -> BTreeMap<String, String> {
        let format_key = |key: String| match key.strip_suffix(Self::TEAM_SEPARATOR) {
            Some(key) => Self::qualify_key(key, &self.team),
            None => key,
        };
        self.values.into_iter().map(|(key, value)| (format_key(key), value)).collect()
    }

    /// Returns the key under which a listing has the value of `team` for another team's `key`.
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
