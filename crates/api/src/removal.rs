//! The removals of contributions, and the named versions that a retraction does not change.

use std::collections::BTreeMap;

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{ContributionEntry, ContributionState, IdList};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RemovalParameters {
    /// Up to 100 comma-separated contribution ids.
    #[param(value_type = Option<String>)]
    pub ids: Option<IdList>,
    /// Do not ask the peers about an id that this node has not observed.
    #[serde(default)]
    pub local: bool,
}

/// The requested contributions that a write has removed from `latest`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RemovalList {
    #[schema(value_type = Vec<String>)]
    pub retracted: Vec<Hash>,
    /// The `slot_sequence` of each inactive or replaced contribution, by its id.
    #[schema(value_type = BTreeMap<String, u64>)]
    pub deselected: BTreeMap<Hash, u64>,
    /// The `slot_sequences` of those contributions.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, BTreeMap<String, u64>>)]
    pub slot_sequences: BTreeMap<Hash, BTreeMap<Hash, u64>>,
    /// The node's `latest`. The list has every write that this version reflects.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub set_digest: Option<Hash>,
}

impl RemovalList {
    /// Adds the contribution of `entry`, unless it is live.
    pub fn add_entry(&mut self, entry: &ContributionEntry) {
        match entry.state {
            ContributionState::Live | ContributionState::Pending => {}
            ContributionState::Retracted => self.retracted.push(entry.contribution_id),
            ContributionState::Inactive | ContributionState::Replaced => {
                self.deselected.insert(entry.contribution_id, entry.slot_sequence.unwrap_or(0));
                self.slot_sequences.insert(entry.contribution_id, entry.slot_sequences.clone());
            }
        }
    }
}

/// A version of a channel or a pin that keeps a retracted contribution.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct KeptVersion {
    pub kind: KeptVersionKind,
    /// Of the channel or the pin.
    pub name: String,
    #[schema(value_type = String)]
    pub set_digest: Hash,
    /// False if the node lacks the version's manifest, so that the version may lack the contribution.
    pub confirmed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum KeptVersionKind {
    /// The channel's current version.
    Channel,
    Pin,
    /// A previous or conflicting version of the channel, which is served by its digest.
    ChannelHistory,
}
