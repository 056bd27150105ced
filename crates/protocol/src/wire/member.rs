//! How messages describe nodes.

use std::sync::Arc;

use mergemesh_types::{Hash, is_ephemeral_node_id};
use serde::{Deserialize, Serialize};

use super::PROTOCOL_VERSION;

/// What a node tells a peer about itself when a link opens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// Stored in the data directory, so clones of a directory share it.
    pub node_id: Hash,
    /// The advertised `HOST:PORT`.
    pub address: Arc<str>,
    pub region: Arc<str>,
}

impl Identity {
    /// An ephemeral node serves, but its disk may vanish at any time, so no quorum counts it. The
    /// other nodes are persistent.
    pub fn is_ephemeral(&self) -> bool {
        is_ephemeral_node_id(&self.node_id)
    }

    /// Returns how many replicas of a write this node can be itself: 1, or 0 if it is ephemeral.
    pub fn count_own_replicas(&self) -> usize {
        usize::from(!self.is_ephemeral())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub identity: Identity,
    pub incarnation: u64,
    /// The Unix time at which this incarnation was marked down, or the mark was received.
    pub down_at_ms: Option<u64>,
    /// The highest wire version that this incarnation speaks.
    pub wire_version: u32,
    /// Whether this incarnation has announced its shutdown, or a later process holds its directory's lock.
    /// Nothing else proves its end: a mark or a successor may come from a partition.
    pub has_stopped: bool,
    /// Set by the announcement of a shutdown: the number of node ids of which a restart needs a majority.
    /// Only [`Message::StoppedMembers`](super::Message::StoppedMembers) encodes it, and only the last save
    /// of a clean shutdown keeps it.
    #[serde(skip)]
    pub remembered_count: Option<u32>,
    /// Whether another process has taken over this incarnation's data directory, or has replaced its disk.
    /// The encoding has no room for it, so the kind of the message carries it.
    #[serde(skip)]
    pub is_superseded: bool,
}

impl Member {
    /// Returns a member that is up and runs this release.
    pub fn new(identity: Identity, incarnation: u64) -> Self {
        let wire_version = PROTOCOL_VERSION;
        Self {
            identity,
            incarnation,
            down_at_ms: None,
            wire_version,
            has_stopped: false,
            remembered_count: None,
            is_superseded: false,
        }
    }

    pub(crate) fn is_up(&self) -> bool {
        self.down_at_ms.is_none()
    }

    /// An ephemeral node holds no counted copy, so the announcement of its shutdown removes it.
    pub(crate) fn has_left_fleet(&self) -> bool {
        self.has_stopped && self.identity.is_ephemeral()
    }

    pub(crate) fn into_superseded(self, unix_ms: u64) -> Self {
        let down_at_ms = self.down_at_ms.or(Some(unix_ms));
        Self { down_at_ms, is_superseded: true, remembered_count: None, ..self }
    }

    pub(crate) fn get_precedence(&self) -> (u64, bool, bool, Hash, bool, Option<u32>) {
        (
            self.incarnation,
            !self.is_up(),
            self.has_stopped,
            self.identity.node_id,
            self.is_superseded,
            self.remembered_count,
        )
    }
}

/// Returns the key of an address, which orders the overlay's rings pseudo-randomly.
pub fn hash_address(address: &str) -> u64 {
    Hash::hash_bytes(address.as_bytes()).get_prefix()
}
