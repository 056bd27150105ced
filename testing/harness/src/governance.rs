//! The history of pools other than the load's, in which admins set policies, remove teams and fork.

use mergemesh_types::{Hash, Policy, Weight};
use serde::{Deserialize, Serialize};

use crate::{clock::Micros, history::Timed, record::Response};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum GovernedAction {
    /// A push without a slot, by a team that is no admin.
    Push {
        team: String,
        contribution_id: Hash,
        weight: Weight,
    },
    /// No other write has this `policy`. `observed` is the one whose head the request names.
    SetPolicy {
        observed: Policy,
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
    pub policy: Policy,
    pub contribution_ids: Vec<Hash>,
    pub model_hash: Hash,
}

impl Timed<GovernedWrite> {
    pub fn get_end(&self) -> Micros {
        self.time + self.duration
    }
}
