//! The workload of slots, rollbacks and channels, and its records.
//!
//! Each delta belongs to one slot, which its [`DeltaKey::Slot`] names. So the checker knows every
//! contribution's slot without asking the product.

mod load;
mod requests;
pub mod schedule;
pub mod timeline;

use std::fmt;

use mergemesh_types::{Hash, derive_contribution_id};
pub use requests::GuardedRequest;
use serde::{Deserialize, Serialize};

use crate::{
    clock::Micros,
    deltas::DeltaKey,
    fleet::Manifest,
    history::Timed,
    record::{Response, ShortHash},
};

/// A delta of a slot.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct SlotDelta {
    pub slot: u32,
    pub index: u32,
    pub payload_hash: Hash,
}

impl SlotDelta {
    pub fn get_key(&self) -> DeltaKey {
        DeltaKey::Slot(self.slot, self.index)
    }

    pub fn get_contribution_id(&self) -> Hash {
        derive_contribution_id(&self.payload_hash, 0)
    }
}

impl fmt::Debug for SlotDelta {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.16} in slot {}", self.get_contribution_id(), self.slot)
    }
}

/// How a push names its slot.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum PushTarget {
    Implicit,
    Named,
    Replaces(Hash),
}

/// The version of a rollback or a promotion.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct TargetVersion {
    pub set_digest: Hash,
    pub members: Vec<ShortHash>,
}

impl From<&Manifest> for TargetVersion {
    fn from(manifest: &Manifest) -> Self {
        let members = manifest.contributions.iter().map(|entry| entry.contribution_id.into());
        Self { set_digest: manifest.set_digest, members: members.collect() }
    }
}

impl fmt::Debug for TargetVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.16}", self.set_digest)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum GuardedAction {
    Push(SlotDelta, PushTarget),
    Stage(SlotDelta, PushTarget),
    Activate(SlotDelta),
    Deactivate(SlotDelta),
    Rollback(TargetVersion),
    /// With `is_previous`, the request names no version, and `version` is the expected one.
    Promote {
        channel: String,
        version: TargetVersion,
        is_previous: bool,
    },
}

impl GuardedAction {
    pub fn get_delta(&self) -> Option<&SlotDelta> {
        match self {
            Self::Push(delta, _)
            | Self::Stage(delta, _)
            | Self::Activate(delta)
            | Self::Deactivate(delta) => Some(delta),
            Self::Rollback(_) | Self::Promote { .. } => None,
        }
    }

    /// Returns the delta that the request's body has.
    pub fn get_upload(&self) -> Option<&SlotDelta> {
        self.get_delta().filter(|_| matches!(self, Self::Push(..) | Self::Stage(..)))
    }

    pub fn get_version(&self) -> Option<&TargetVersion> {
        match self {
            Self::Rollback(version) | Self::Promote { version, .. } => Some(version),
            _ => None,
        }
    }
}

/// The heads that a client read before a write's first attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeadRead {
    pub node: usize,
    /// The time from the start of the read to the start of the attempt.
    pub age: Micros,
    pub duration: Micros,
    /// Only a rollback names more or fewer than one.
    pub heads: Vec<Hash>,
}

/// One HTTP request of a write to slots or to a channel, and its response.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GuardedWrite {
    pub action: GuardedAction,
    /// Equal in all attempts of the write. It is sent only with `head_read`.
    pub request_id: u64,
    /// `None` if the entry node supplies the head.
    pub head_read: Option<HeadRead>,
    pub node: usize,
    pub body_size: u64,
    /// From the start until the last body byte was handed to the connection.
    pub send_duration: Micros,
    pub duration: Micros,
    pub response: Response,
}

/// The acknowledgement of a write to slots.
#[derive(Clone, Copy, Debug)]
pub struct SavedWrite {
    pub write_id: Hash,
    /// `None` for a rollback.
    pub slot: Option<u32>,
    pub time: Micros,
}

/// A node's answer that a [`SavedWrite`] has lost against a concurrent write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LostConflict {
    pub node: usize,
    pub slot: Option<u32>,
    /// The time from the write's acknowledgement to the answer.
    pub age: Micros,
}

impl Timed<GuardedWrite> {
    pub fn get_end(&self) -> Micros {
        self.time + self.duration
    }

    /// Returns the start of the head's read, with which a client's command begins.
    pub fn get_command_start(&self) -> Micros {
        self.time - self.head_read.as_ref().map_or(0, |read| read.age)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ListedState {
    Pending,
    Live,
    Inactive,
    Replaced,
    Retracted,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListedContribution {
    pub contribution_id: ShortHash,
    pub state: ListedState,
    pub is_conflict: bool,
    /// Probed only for an inactive contribution.
    pub has_payload: Option<bool>,
}

/// A node's contributions at the end of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub node: usize,
    pub contributions: Vec<ListedContribution>,
}
