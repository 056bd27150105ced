//! The history of pools other than the load's, in which admins set policies, remove teams and fork.

use mergemesh_types::{Hash, Policy, Weight};
use serde::{Deserialize, Serialize};

use crate::{clock::Micros, history::Timed, record::Response};

/// A history is in postcard, which cannot decode a [`Policy`], since that omits an unset `max_rate`.
mod policy_as_json {
    use mergemesh_types::Policy;
    use serde::{Deserialize, Deserializer, Serializer, de, ser};

    pub fn serialize<S: Serializer>(policy: &Policy, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&serde_json::to_string(policy).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Policy, D::Error> {
        serde_json::from_str(&String::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a history has few of them")]
pub enum GovernedAction {
    /// A push without a slot, by a team that is no admin.
    Push {
        team: String,
        contribution_id: Hash,
        weight: Weight,
    },
    /// No other write has this `policy`. `observed` is the one whose head the request names.
    SetPolicy {
        #[serde(with = "policy_as_json")]
        observed: Policy,
        #[serde(with = "policy_as_json")]
        policy: Policy,
    },
    /// A retraction or a deactivation of the listed contributions. Nothing activates them again.
    RemoveTeam {
        team: String,
        contribution_ids: Vec<Hash>,
    },
    /// Creates the pool with these contributions.
    Fork {
        contribution_ids: Vec<Hash>,
    },
    Purge,
}

/// One HTTP request and its response.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GovernedWrite {
    pub pool: String,
    pub node: usize,
    pub action: GovernedAction,
    pub duration: Micros,
    pub response: Response,
}

/// What one node serves of a pool, once the writes have ended and the nodes have the same records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinalPool {
    pub pool: String,
    pub node: usize,
    /// `None` if the pool does not exist.
    pub content: Option<PoolContent>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PoolContent {
    #[serde(with = "policy_as_json")]
    pub policy: Policy,
    pub contribution_ids: Vec<Hash>,
    pub model_hash: Hash,
}

impl Timed<GovernedWrite> {
    pub fn get_end(&self) -> Micros {
        self.time + self.duration
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU64;

    use super::*;

    #[test]
    fn policies_with_and_without_a_rate_round_trip_through_postcard() {
        for max_rate in [None, NonZeroU64::new(100)] {
            let policy = Policy { max_rate, freeze: true, ..Policy::default() };
            let action =
                GovernedAction::SetPolicy { observed: Policy::default(), policy: policy.clone() };
            let content =
                PoolContent { policy, contribution_ids: vec![], model_hash: Hash([7; 32]) };
            let expected = (action, content);
            assert_eq!(
                postcard::from_bytes(&postcard::to_stdvec(&expected).unwrap()),
                Ok(expected)
            );
        }
    }
}
