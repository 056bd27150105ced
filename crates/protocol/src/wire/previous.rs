//! What a link with the previous release, which speaks wire 6, needs.
//!
//! Wire 7 only appends: message kinds and fleet questions. A node of wire 6 skips such a question, but
//! closes the link at a message that it cannot decode.

use std::collections::BTreeSet;

use super::{LinkId, MIN_PROTOCOL_VERSION, Message, PROTOCOL_VERSION, Release};

impl Release {
    pub fn get_previous() -> Self {
        Self { name: "0.2.0".into(), wire_version: MIN_PROTOCOL_VERSION }
    }
}

impl Message {
    /// The list is final, so an appended kind needs no entry.
    fn is_in_previous_wire(&self) -> bool {
        matches!(
            self,
            Self::Summary(_)
                | Self::Probe { .. }
                | Self::Members(_)
                | Self::MemberBuckets(_)
                | Self::Records(_)
                | Self::SyncRequest { .. }
                | Self::SyncResponse { .. }
                | Self::Query { .. }
                | Self::QueryAnswer { .. }
                | Self::Prepare { .. }
                | Self::Commit { .. }
                | Self::Release { .. }
                | Self::ReplicaStatus { .. }
                | Self::Want(_)
                | Self::Have(_)
                | Self::HaveChunks { .. }
                | Self::Offer(_)
                | Self::RequestChunks { .. }
                | Self::CorruptChunk { .. }
                | Self::TailRequest { .. }
                | Self::TailResponse { .. }
                | Self::SyncRejected { .. }
                | Self::CancelStripe { .. }
                | Self::Subscribe { .. }
                | Self::Queued(_)
                | Self::RetentionRequest { .. }
                | Self::RetentionPage { .. }
                | Self::FleetHello(_)
                | Self::SupersededMembers(_)
                | Self::HoldingRequest(_)
                | Self::HoldingReport(_)
                | Self::StoppedMembers(_)
                | Self::LagRequest { .. }
                | Self::LagReport(_)
                | Self::Binding { .. }
                | Self::BindingRequest(_)
        )
    }
}

/// The open links whose peers run the previous release.
#[derive(Default)]
pub(crate) struct PreviousWireLinks(BTreeSet<LinkId>);

impl PreviousWireLinks {
    pub fn add_link(&mut self, link: LinkId, wire_version: u32) {
        if wire_version < PROTOCOL_VERSION {
            self.0.insert(link);
        }
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.0.remove(&link);
    }

    pub fn contains_link(&self, link: LinkId) -> bool {
        self.0.contains(&link)
    }

    pub fn list_links(&self) -> Vec<LinkId> {
        self.0.iter().copied().collect()
    }

    /// Returns whether the peer of `link` can decode `message`.
    pub fn allows_message(&self, link: LinkId, message: &Message) -> bool {
        message.is_in_previous_wire() || !self.contains_link(link)
    }
}
