//! What has become of a write, by one node's records and the version that it serves.
//!
//! [`ServedPool::get_outcome`] decides that for every wait. A [`Condition`] lists the writes of a client's
//! wait, and [`UnservedWrites`] those for which a pin, a promotion or a fork of `latest` waits.

mod condition;
mod cutoff;
mod target;
#[cfg(test)]
mod tests;
mod unserved_writes;
mod writes;

use std::{collections::BTreeMap, sync::Arc};

use mergemesh_crdt::{AppliedWrite, ChannelSet, ChannelVersion, OrSet, SlotKey};
use mergemesh_types::{ContributionSet, Hash, PayloadId, Weight};

use self::target::PlainPush;
pub use self::{
    condition::Condition,
    target::{WaitDetail, WaitTarget},
    unserved_writes::UnservedWrites,
};

/// What a node has of one pool, apart from its records and the contributions of its version.
pub(crate) trait ServedState {
    /// Returns the write up to which the version has the slot.
    fn get_published_write(&self, slot: &SlotKey) -> Option<&AppliedWrite>;
    /// Returns whether the version has reached the order of `write`, and for a rollback the earlier writes.
    fn is_write_published(&self, write: &AppliedWrite) -> bool;
    /// Lists the slots whose heads the version may lack.
    fn list_unsettled_slots(&self) -> Vec<SlotKey>;
    fn is_held(&self, payload_id: &PayloadId) -> bool;
    fn get_served_channel(&self, name: &str) -> Option<ChannelVersion>;
    /// Lists the contributions of the pinned manifests that the node has read.
    fn list_pinned_ids(&self) -> Vec<Hash>;
    /// Returns whether each of those manifests has one of `ids`.
    fn match_manifests(&self, ids: &[Hash]) -> BTreeMap<PayloadId, bool>;
}

/// What a node has stored and serves of one pool.
pub struct ServedPool<'a> {
    pub(crate) set: &'a OrSet,
    pub(crate) channels: &'a ChannelSet,
    pub(crate) served: &'a ContributionSet,
    pub(crate) node: Box<dyn ServedState + 'a>,
}

/// One effect of a request.
#[derive(Clone, Debug)]
enum Write {
    Slot(Arc<AppliedWrite>),
    Push(PlainPush),
    /// A repeated push without a slot, which has found this contribution live with this weight.
    Presence(Hash, Weight),
    /// A deactivation that has found this contribution live in no slot.
    Absence(Hash),
    /// A retraction, a replacement or a deactivation of this contribution.
    Removal(Hash),
    /// A staging of this contribution.
    Staging(Hash),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Pending(Lag),
    /// The version has the write's effect.
    Served,
    /// The slot's head descends from the write, and so does what the version has in the slot.
    Superseded,
    /// No version will have the write's effect, unless further records arrive.
    Lost(Loss),
}

/// Why a write is pending.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Lag {
    #[error("this node has not seen write {0}")]
    UnknownWrite(Hash),
    #[error("this node has not seen contribution {0}")]
    UnknownContribution(Hash),
    #[error("this node does not serve contribution {0} yet")]
    Selection(Hash),
    #[error("this node does not serve the removal of contribution {0} yet")]
    Removal(Hash),
    #[error("this node does not hold the payload of contribution {0} yet")]
    Payload(Hash),
    #[error("this node does not serve an earlier write of contribution {0} yet")]
    EarlierWrite(Hash),
    #[error("this node does not serve the current version of channel {0} yet")]
    Channel(String),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Loss {
    #[error("contribution {0} was retracted, so no version will include it")]
    Retracted(Hash),
    #[error(
        "the write of contribution {0} has lost against a concurrent write, so no version will reflect it; check the listing, and repeat the command"
    )]
    ConcurrentWrite(Hash),
    #[error(
        "another push has given contribution {0} another weight than {1}; use activate --weight"
    )]
    ConcurrentWeight(Hash, Weight),
    #[error("a write to another slot keeps contribution {0} live; repeat the command")]
    Reselected(Hash),
    #[error(
        "the command has left contribution {0} unchanged, and another write has changed its status or weight; check the listing"
    )]
    ChangedState(Hash),
    #[error("contribution {0} is {1}; activate it, or pull a version with it by --with")]
    NotLive(Hash, &'static str),
    #[error(
        "contribution {0} is live; retract or deactivate it, or pull a version without it by --without"
    )]
    Live(Hash),
    #[error(
        "the current version of channel {0} has a contribution of the retraction, as after a concurrent promotion; repeat the command"
    )]
    Channel(String),
}

impl Outcome {
    /// Returns whether a wait for the write may end successfully.
    pub fn is_complete(&self) -> bool {
        matches!(self, Self::Served | Self::Superseded)
    }

    fn from_version(is_served: bool, lag: Lag) -> Self {
        if is_served { Self::Served } else { Self::Pending(lag) }
    }
}
