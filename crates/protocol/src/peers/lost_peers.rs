//! Checks whether a peer still runs after its link to this node has ended.
//!
//! Usually a member's predecessors in the overlay mark it down. In a non-transitive partition they may be
//! unable to reach it, and delay their marks for minutes. Only the nodes that it has dialed then notice its failure.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use super::{
    links::{Link, Links},
    membership::Membership,
    tuning::{LOST_PEER_TIMEOUT, MIN_LOST_LINK_AGE},
};
use crate::Member;

/// By address, until when a peer is dialed.
#[derive(Default)]
pub(super) struct LostPeers(BTreeMap<Arc<str>, Duration>);

impl LostPeers {
    pub fn handle_link_removed(&mut self, link: &Link, now: Duration) {
        if !link.is_dialer && now >= link.opened_at + MIN_LOST_LINK_AGE {
            self.0.insert(link.peer.address.clone(), now + LOST_PEER_TIMEOUT);
        }
    }

    pub fn forget_peer(&mut self, address: &str) {
        self.0.remove(address);
    }

    /// Lists the lost peers that have neither another link nor a mark.
    pub fn list_addresses(
        &mut self,
        now: Duration,
        membership: &Membership,
        links: &Links,
    ) -> Vec<Arc<str>> {
        self.0.retain(|address, end| {
            now < *end
                && !links.is_linked(address)
                && membership.find_dial_target(address).is_some_and(Member::is_up)
        });
        self.0.keys().cloned().collect()
    }
}
