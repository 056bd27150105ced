//! The wait for the records that the linked peers have now, before this node tells a client that
//! something does not exist, or plans a write from its own view.

use std::{collections::BTreeSet, time::Duration};

use mergemesh_types::Hash;

use super::{
    anti_entropy::AntiEntropy,
    tuning::{
        MAX_REFRESH_TIMEOUT, REFRESH_DIAL_COUNT, REFRESH_DIAL_DELAY, REFRESH_DIAL_INTERVAL,
        REFRESH_TIMEOUT,
    },
};
use crate::{
    REPLICA_COUNT, RequestId,
    peers::{Links, Peers},
};

#[derive(Default)]
pub(crate) struct Refreshes {
    pending: Vec<Refresh>,
    next_dial: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RefreshPurpose {
    Read,
    Write,
}

struct Refresh {
    request_id: RequestId,
    purpose: RefreshPurpose,
    /// Probes with a higher number were sent after the request arrived.
    previous_probe_number: u64,
    start_time: Duration,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct FinishedRefresh {
    pub request_id: RequestId,
    pub purpose: RefreshPurpose,
    /// The persistent nodes whose records this node has stored, itself included.
    pub available_count: usize,
}

/// What the peers' answers to a refresh show.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RefreshOutcome {
    /// The other persistent node ids whose records this node has stored.
    pub answer_count: usize,
    /// Whether the stored records may stand for those of the reachable fleet.
    pub is_conclusive: bool,
    /// Whether this node has received records for which its disk has no space.
    pub lacks_space: bool,
}

impl AntiEntropy {
    /// Returns the other persistent node ids whose records, as of a probe after `previous_probe_number`, are stored.
    pub fn list_answered_ids(&self, peers: &Peers, previous_probe_number: u64) -> BTreeSet<Hash> {
        let links = peers.get_links().iter_persistent();
        let answered =
            links.filter(|(id, _)| self.get_coverage(**id).probe_number > previous_probe_number);
        let node_ids = answered.map(|(_, link)| link.get_peer().node_id);
        node_ids.filter(|node_id| *node_id != peers.get_identity().node_id).collect()
    }

    /// Returns whether a peer has answered a probe after `previous_probe_number` with records that
    /// this node may still lack.
    pub fn is_behind_answer(&self, links: &Links, previous_probe_number: u64) -> bool {
        links.iter().any(|(id, link)| {
            link.get_answered_probe() > previous_probe_number
                && self.get_coverage(*id).probe_number <= previous_probe_number
        })
    }

    /// Counts the persistent nodes whose records, as of a probe after `previous_probe_number`, are
    /// stored. It includes this node.
    fn count_available_nodes(&self, peers: &Peers, previous_probe_number: u64) -> usize {
        let coverages =
            peers.get_links().iter_persistent().map(|(link, _)| self.get_coverage(*link));
        coverages.filter(|coverage| coverage.probe_number > previous_probe_number).count()
            + peers.get_identity().count_own_replicas()
    }
}

impl Refreshes {
    pub fn is_busy(&self) -> bool {
        !self.pending.is_empty()
    }

    /// The caller must then probe every link.
    pub fn start_refresh(
        &mut self,
        now: Duration,
        links: &Links,
        request_id: RequestId,
        purpose: RefreshPurpose,
    ) {
        let previous_probe_number = links.get_last_probe_number();
        self.pending.push(Refresh { request_id, purpose, previous_probe_number, start_time: now });
    }

    /// Returns how many random members to dial now, because the linked peers do not answer.
    pub fn take_dial_count(
        &mut self,
        now: Duration,
        peers: &Peers,
        anti_entropy: &AntiEntropy,
    ) -> usize {
        let lacks_quorum = |refresh: &Refresh| {
            now >= refresh.start_time + REFRESH_DIAL_DELAY
                && anti_entropy.count_available_nodes(peers, refresh.previous_probe_number)
                    < REPLICA_COUNT
        };
        if now < self.next_dial || !self.pending.iter().any(lacks_quorum) {
            return 0;
        }
        self.next_dial = now + REFRESH_DIAL_INTERVAL;
        REFRESH_DIAL_COUNT
    }

    /// Removes the refreshes that every peer has answered, or that have timed out.
    pub fn take_finished(
        &mut self,
        now: Duration,
        peers: &Peers,
        anti_entropy: &AntiEntropy,
    ) -> Vec<FinishedRefresh> {
        let mut finished = Vec::new();
        self.pending.retain(
            |&Refresh { request_id, purpose, previous_probe_number, start_time }| {
                let available_count =
                    anti_entropy.count_available_nodes(peers, previous_probe_number);
                let has_silent_peer = (peers.get_links().iter()).any(|(link, _)| {
                    anti_entropy.get_coverage(*link).probe_number <= previous_probe_number
                });
                // A write with too few answers would be refused, although peers may only be slow or unlinked.
                let lacks_quorum =
                    purpose == RefreshPurpose::Write && available_count < REPLICA_COUNT;
                let timeout = if lacks_quorum { MAX_REFRESH_TIMEOUT } else { REFRESH_TIMEOUT };
                let is_pending = (lacks_quorum || has_silent_peer) && now < start_time + timeout;
                finished.extend((!is_pending).then_some(FinishedRefresh {
                    request_id,
                    purpose,
                    available_count,
                }));
                is_pending
            },
        );
        finished
    }
}
