//! Selects a write's replicas, and replaces those that are slow or have failed.

use std::{collections::BTreeSet, time::Duration};

use mergemesh_types::BlobRef;
use rand::RngExt;

use super::{Phase, Replica, Write, phases::send_prepare};
use crate::{
    LinkId, REPLICA_COUNT,
    bindings::is_bindable,
    context::Context,
    peers::{Link, Links, MemberFilter},
    transfer::PeerLoads,
    wire::{ReplicaKeys, ReplicaStatus},
    write::{
        WriteView,
        tuning::{
            DIAL_INTERVAL, HEDGE_DELAY, IMPORT_TIMEOUT, MAX_DECODING_ALLOWANCE, MAX_REPLICAS,
            NOMINAL_DECODING_BYTES_PER_SECOND, POLL_INTERVAL, REMOTE_REPLICA_TIMEOUT,
            ROUND_TRIP_RESOLUTION_MS, SECOND_REGION_TIMEOUT,
        },
    },
};

impl Replica {
    fn get_network_time(&self, view: WriteView) -> Duration {
        HEDGE_DELAY + 4 * view.links.get_round_trip(self.link)
    }

    fn is_silent(&self, now: Duration, view: WriteView) -> bool {
        now > self.last_answer.unwrap_or(self.selected_at)
            + POLL_INTERVAL
            + self.get_network_time(view)
    }

    /// Returns whether it waits behind other transfers in another region, and every remote peer is slow.
    /// A hedge would then import the payload again over the same link.
    fn is_queued_in_slow_region(&self, now: Duration, view: WriteView) -> bool {
        self.is_remote_region
            && matches!(self.status, ReplicaStatus::Preparing { .. })
            && now < self.last_advance + REMOTE_REPLICA_TIMEOUT
            && !view.links.iter().any(|(_, link)| is_fast_remote_candidate(link))
    }
}

/// The peer of a new link cannot be a replica until its first summary, which also tells whether it is slow.
fn is_fast_remote_candidate(link: &Link) -> bool {
    link.is_remote_region() && link.can_peer_be_replica() && !link.is_peer_slow()
}

impl Write {
    /// Returns whether a quorum within one region should delay its acknowledgement for a replica in
    /// another.
    pub(super) fn is_second_region_likely(
        &self,
        context: &Context,
        view: WriteView,
        quorum_time: Duration,
    ) -> bool {
        let finished =
            self.iter_counted_replicas().find(|replica| self.has_finished_phase(replica));
        let Some(region) = finished.map(|replica| &replica.region) else { return false };
        let others = || self.iter_counted_replicas().filter(|replica| replica.region != *region);
        let is_working = others().any(|replica| {
            let progress_timeout = match replica.status {
                ReplicaStatus::Failed => return false,
                ReplicaStatus::Preparing { .. } if !self.plan.blobs.is_empty() => IMPORT_TIMEOUT,
                _ => REMOTE_REPLICA_TIMEOUT,
            };
            // Any message counts, since a busy path delays the answers to polls.
            let is_heard = view
                .links
                .get_link(replica.link)
                .is_none_or(|link| context.now < link.get_last_received() + REMOTE_REPLICA_TIMEOUT);
            let last_advance = replica.last_advance.max(replica.last_progress);
            is_heard && context.now < last_advance + progress_timeout + 4 * self.get_disk_time()
        });
        // A replica that fails late, as when its link is reset, needs the same time for a replacement.
        let failed = others().filter(|replica| replica.status == ReplicaStatus::Failed);
        let search_start =
            failed.map(|replica| replica.last_acceptance).fold(quorum_time, Duration::max);
        let may_answer = context.now < search_start + SECOND_REGION_TIMEOUT
            && view.peers.get_membership().has_possible_replica_outside(region)
            && !(*region == view.peers.get_identity().region
                && view.peers.is_region_isolated(context.now));
        is_working || may_answer
    }

    fn compute_decoding_allowance(&self) -> Duration {
        self.compute_blob_time(NOMINAL_DECODING_BYTES_PER_SECOND).min(MAX_DECODING_ALLOWANCE)
    }

    /// Returns how much later a replica counts as outpaced, because its hedge would start to decode only then.
    fn get_decoding_time(&self, view: WriteView, replica: &Replica) -> Duration {
        let time = self.compute_decoding_allowance();
        let has_binding = |blob: &BlobRef| {
            view.blobs.get_file(&blob.get_payload_id()).is_some_and(|file| is_bindable(&file.blob))
        };
        match replica.status {
            ReplicaStatus::Decoding => time,
            _ if self.request.list_uploaded_blobs().iter().any(has_binding) => time / 4,
            _ => Duration::ZERO,
        }
    }

    pub(super) fn is_replica_on_schedule(
        &self,
        context: &Context,
        view: WriteView,
        replica: &Replica,
    ) -> bool {
        let (network_time, is_silent) =
            (replica.get_network_time(view), replica.is_silent(context.now, view));
        let is_stuck = context.now > replica.last_progress + network_time + self.get_disk_time()
            && (self.request.list_uploaded_blobs().is_empty()
                || !replica.is_queued_in_slow_region(context.now, view));
        let decoding_time = self.get_decoding_time(view, replica);
        // A replica that makes progress is still hedged if a peer finished in a third of its time.
        let is_outpaced = self.replicas.iter().any(|other| {
            let duration = other.last_progress - other.selected_at;
            other.link != LinkId::LOCAL
                && other.status == ReplicaStatus::Prepared
                && other.is_remote_region >= replica.is_remote_region
                && context.now > replica.selected_at + 3 * duration + network_time + decoding_time
                && self.phase == Phase::Preparing
        });
        let is_late = is_stuck
            || is_outpaced
            || self.has_faster_alternative(view, replica)
            || self.is_verification_late(context.now, view, replica);
        match replica.status {
            ReplicaStatus::Failed => false,
            ReplicaStatus::Committed => true,
            _ => !is_silent && (self.has_finished_phase(replica) || !is_late),
        }
    }

    /// Returns whether a replica in another region has waited for its decoding, read-back or fsync for as
    /// long as a peer took for all of phase one, plus about the time that a hedge takes. Each hedge has yet
    /// to decode, and may be as busy, so it gets more time than the one before.
    fn is_verification_late(&self, now: Duration, view: WriteView, replica: &Replica) -> bool {
        let peers = self.replicas.iter().filter(|other| other.link != LinkId::LOCAL);
        let Some(peer_time) = peers.filter_map(|other| other.preparation_time).min() else {
            return false;
        };
        let start_time = match replica.status {
            ReplicaStatus::Decoding => replica.last_progress,
            ReplicaStatus::Preparing { .. } => replica.last_advance,
            _ => return false,
        };
        let allowance = match replica.hedge_number {
            0 => self.compute_decoding_allowance() / 4,
            number => self.compute_decoding_allowance() * number,
        };
        // The nominal disk time of a smaller write is short enough.
        replica.is_remote_region
            && self.compute_decoding_allowance() > HEDGE_DELAY
            && !self.request.list_uploaded_blobs().is_empty()
            && now > start_time + replica.get_network_time(view) + peer_time + allowance
    }

    /// Returns whether a replica in another region has declared itself slow while it receives, and an
    /// unused remote peer has not. A write usually has one remote replica, so no other outpaces it.
    fn has_faster_alternative(&self, view: WriteView, replica: &Replica) -> bool {
        let is_alternative = |(id, link): (&LinkId, &Link)| {
            is_fast_remote_candidate(link) && self.replicas.iter().all(|other| other.link != *id)
        };
        replica.is_remote_region
            && matches!(replica.status, ReplicaStatus::Preparing { progress } if progress > 0)
            && view.links.get_link(replica.link).is_some_and(Link::is_peer_slow)
            && view.links.iter().any(is_alternative)
    }

    /// Keeps three distinct nodes in two regions on schedule. Returns whom to dial, if the linked
    /// peers are not enough.
    pub(super) fn add_replicas(
        &mut self,
        context: &mut Context,
        view: WriteView,
    ) -> Option<MemberFilter> {
        let now = context.now;
        loop {
            let on_schedule = || {
                self.iter_counted_replicas()
                    .filter(|replica| self.is_replica_on_schedule(context, view, replica))
            };
            let node_count =
                on_schedule().map(|replica| replica.node_id).collect::<BTreeSet<_>>().len();
            let first_region = on_schedule().next().map(|replica| replica.region.clone());
            let lacks_region =
                on_schedule().all(|replica| Some(&replica.region) == first_region.as_ref());
            let lacks_nodes =
                node_count < REPLICA_COUNT || on_schedule().all(|replica| replica.is_exempt);
            // Three replicas in this region commit without a round trip to another. They also keep
            // the quorum while a partition makes one remote replica after another silent.
            let is_local = |replica: &&Replica| !replica.is_remote_region;
            let is_reliable =
                |replica: &&Replica| is_local(replica) || replica.last_answer.is_some();
            let lacks_local_nodes = self.iter_counted_replicas().filter(is_local).count()
                < REPLICA_COUNT
                && self.phase == Phase::Preparing
                || on_schedule().filter(is_reliable).count() < REPLICA_COUNT;
            if !lacks_nodes && !lacks_region && !lacks_local_nodes
                || self.replicas.len() >= MAX_REPLICAS
            {
                return None;
            }
            let link = if self.replicas.is_empty() {
                Some(LinkId::LOCAL)
            } else {
                let is_eligible = |link: &Link| {
                    lacks_region && first_region.as_ref() != Some(&link.get_peer().region)
                };
                let is_local = |link: &Link| lacks_local_nodes && !link.is_remote_region();
                // A slow node is spared an upload's decoding until another replica is late.
                let avoids_slow_nodes = !self.request.list_uploaded_blobs().is_empty()
                    && on_schedule().count() == self.iter_counted_replicas().count();
                let is_avoided = |link: &Link| avoids_slow_nodes && link.is_peer_delegating();
                let is_preferred =
                    |link: &Link| lacks_nodes && !is_avoided(link) && !link.is_quiet(now);
                (self.select_replica(context, view, is_eligible))
                    .or_else(|| {
                        self.select_replica(context, view, |it| is_local(it) && !is_avoided(it))
                    })
                    .or_else(|| self.select_replica(context, view, is_preferred))
                    .or_else(|| self.select_replica(context, view, |_| lacks_nodes))
            };
            let Some(link) = link else {
                if !lacks_nodes && !lacks_region || now < self.next_dial {
                    return None;
                }
                self.next_dial = now + DIAL_INTERVAL;
                let excluded_region = first_region.filter(|_| !lacks_nodes);
                return Some(
                    excluded_region
                        .map_or(MemberFilter::Persistent, MemberFilter::PersistentOutsideRegion),
                );
            };
            let is_hedge = self
                .iter_counted_replicas()
                .nth(REPLICA_COUNT - 1)
                .is_some_and(|third| now > third.selected_at);
            context.counters.hedged_replicas += u64::from(is_hedge);
            let hedge_count = self.replicas.iter().filter(|it| it.hedge_number > 0).count() as u32;
            let state = view.links.get_link(link);
            let identity = state.map_or(view.peers.get_identity(), Link::get_peer);
            let replica = Replica {
                link,
                node_id: identity.node_id,
                region: identity.region.clone(),
                is_remote_region: state.is_some_and(Link::is_remote_region),
                status: ReplicaStatus::Preparing { progress: 0 },
                has_commit: false,
                has_blobs: !self.plan.blobs.is_empty(),
                is_exempt: false,
                hedge_number: if is_hedge { hedge_count + 1 } else { 0 },
                selected_at: now,
                preparation_time: None,
                last_poll: now,
                last_progress: now,
                last_advance: now,
                last_answer: None,
                last_acceptance: Duration::ZERO,
                answered_poll: None,
            };
            send_prepare(context, view, self.id, &self.plan, &replica);
            self.replicas.push(replica);
        }
    }

    fn select_replica(
        &self,
        context: &mut Context,
        view: WriteView,
        is_eligible: impl Fn(&Link) -> bool,
    ) -> Option<LinkId> {
        let (uploads, now) = (self.request.list_uploaded_blobs(), context.now);
        let is_intended = |key| {
            uploads
                .iter()
                .any(|blob| view.transfers.is_intended_replica(&blob.get_payload_id(), key))
        };
        let loads = if uploads.is_empty() {
            PeerLoads::new()
        } else {
            view.transfers.count_peer_verifications(view.links)
        };
        select_peer(context, view.links, &loads, is_intended, |id, link| {
            // A node whose link has failed or is silent may be asked over another, or as its clone.
            let is_abandoned = |replica: &Replica| {
                replica.status == ReplicaStatus::Failed || replica.is_silent(now, view)
            };
            // A clone may be the only node of a second region.
            let is_superseded = |replica: &Replica| {
                replica.link != LinkId::LOCAL
                    && self.iter_counted_replicas().all(|it| it.region != link.get_peer().region)
            };
            let is_used = self.replicas.iter().any(|replica| {
                replica.link == id
                    || replica.node_id == link.get_peer().node_id
                        && !is_abandoned(replica)
                        && !is_superseded(replica)
            });
            is_eligible(link) && !is_used
        })
    }
}

/// Returns the member keys of the peers that a write of an upload would select now.
pub(crate) fn select_intended_replicas(
    context: &mut Context,
    links: &Links,
    loads: &PeerLoads,
) -> ReplicaKeys {
    let mut select_link = |is_eligible: &dyn Fn(LinkId, &Link) -> bool| {
        select_peer(context, links, loads, |_| false, is_eligible)
    };
    let first =
        select_link(&|_, link| link.is_remote_region()).or_else(|| select_link(&|_, _| true));
    let second = select_link(&|id, link| Some(id) != first && !link.is_peer_delegating())
        .or_else(|| select_link(&|id, _| Some(id) != first));
    let third = select_link(&|id, link| {
        !link.is_remote_region()
            && !link.is_peer_delegating()
            && ![first, second].contains(&Some(id))
    });
    // Without a second region, the first two are already in this one.
    let third = third.filter(|_| first.is_some_and(|id| links.is_remote_region(id)));
    [first, second, third].map(|id| Some(links.get_link(id?)?.get_peer_key()))
}

/// Returns the best eligible peer: in this region before others, then one whose member key
/// `is_intended`, then one that is not slow, then the least loaded, and then the nearest.
fn select_peer(
    context: &mut Context,
    links: &Links,
    loads: &PeerLoads,
    is_intended: impl Fn(u64) -> bool,
    is_eligible: impl Fn(LinkId, &Link) -> bool,
) -> Option<LinkId> {
    let mut best = None;
    for (id, link) in links.iter() {
        let is_quiet = link.is_quiet(context.now);
        let distance = link
            .get_round_trip()
            .map_or(u128::MAX, |time| time.as_millis() / ROUND_TRIP_RESOLUTION_MS);
        let distance = if link.is_remote_region() { distance } else { 0 };
        let rank = (
            is_quiet,
            link.is_remote_region(),
            !is_intended(link.get_peer_key()),
            link.is_peer_slow(),
            loads.get(id).copied().unwrap_or(0),
            distance,
            context.rng.random::<u32>(),
            *id,
        );
        if link.can_peer_be_replica()
            && is_eligible(*id, link)
            && best.is_none_or(|best| rank < best)
        {
            best = Some(rank);
        }
    }
    best.map(|rank| rank.7)
}
