//! Selects a write's replicas, and replaces those that are slow or have failed.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use mergemesh_types::BlobRef;
use rand::RngExt;

use super::{
    MAX_DEFERRAL_TIME, POLL_INTERVAL, Phase, QUORUM_TIMEOUT, REPLICA_COUNT, Replica, Write,
};
use crate::{Core, LinkId, RequestId, links::Link, message::ReplicaStatus};

/// A replica without progress for this long, plus time for its round trips and disk, is hedged.
const HEDGE_DELAY: Duration = Duration::from_millis(300);
/// A complete quorum in one region waits this long for a silent replica in another.
const SECOND_REGION_TIMEOUT: Duration = Duration::from_millis(1500);
const DIAL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_REPLICAS: usize = 24;

impl Core {
    /// Returns whether a quorum within one region should wait for a replica in another.
    pub(super) fn is_second_region_likely(&self, write: &Write, quorum_time: Duration) -> bool {
        let finished = write.replicas.iter().find(|replica| write.has_finished_phase(replica));
        let Some(region) = finished.map(|replica| &replica.region) else { return false };
        let others = || write.replicas.iter().filter(|replica| replica.region != *region);
        let is_working = others().any(|replica| {
            let progress_timeout = match replica.status {
                ReplicaStatus::Deferred => MAX_DEFERRAL_TIME,
                _ => QUORUM_TIMEOUT + 4 * write.get_disk_time(),
            };
            replica.status != ReplicaStatus::Failed
                && replica.last_answer.is_some_and(|time| self.now < time + SECOND_REGION_TIMEOUT)
                && self.now < replica.last_progress + progress_timeout
        });
        // Phase two does not wait again for a region that phase one has given up on.
        let was_given_up =
            write.phase == Phase::Committing && !others().any(|replica| replica.has_commit);
        let may_answer = self.now < quorum_time + SECOND_REGION_TIMEOUT
            && self.membership.has_live_member_outside(region)
            && !(*region == self.config.identity.region && self.is_region_isolated());
        !was_given_up && (is_working || may_answer)
    }

    fn is_replica_on_schedule(&self, write: &Write, replica: &Replica) -> bool {
        let network_time = HEDGE_DELAY + 4 * self.links.get_round_trip(replica.link);
        let is_silent = self.now
            > replica.last_answer.unwrap_or(replica.selected_at) + POLL_INTERVAL + network_time;
        let is_stuck = self.now > replica.last_progress + network_time + write.get_disk_time();
        // A replica that makes progress is still hedged if a peer finished in a third of its time.
        let is_outpaced = write.replicas.iter().any(|other| {
            let duration = other.last_progress - other.selected_at;
            other.link != LinkId::LOCAL
                && other.status == ReplicaStatus::Prepared
                && other.is_remote_region >= replica.is_remote_region
                && self.now > replica.selected_at + 3 * duration + network_time
                && write.phase == Phase::Preparing
        });
        match replica.status {
            ReplicaStatus::Failed => false,
            ReplicaStatus::Committed => true,
            _ => !is_silent && (write.has_finished_phase(replica) || !is_stuck && !is_outpaced),
        }
    }

    /// Keeps three distinct nodes in two regions on schedule.
    pub(super) fn add_replicas(&mut self, write_id: RequestId, write: &mut Write) {
        let now = self.now;
        loop {
            let on_schedule = || {
                write.replicas.iter().filter(|replica| self.is_replica_on_schedule(write, replica))
            };
            let node_count =
                on_schedule().map(|replica| replica.node_id).collect::<BTreeSet<_>>().len();
            let first_region = on_schedule().next().map(|replica| replica.region.clone());
            let lacks_region =
                on_schedule().all(|replica| Some(&replica.region) == first_region.as_ref());
            let is_short = node_count < REPLICA_COUNT;
            if !is_short && !lacks_region || write.replicas.len() >= MAX_REPLICAS {
                return;
            }
            let link = if write.replicas.is_empty() {
                Some(LinkId::LOCAL)
            } else {
                let elsewhere = lacks_region
                    .then(|| self.select_replica(write, first_region.as_ref()))
                    .flatten();
                elsewhere.or_else(|| is_short.then(|| self.select_replica(write, None)).flatten())
            };
            let Some(link) = link else {
                if now >= write.next_dial {
                    write.next_dial = now + DIAL_INTERVAL;
                    self.dial_random_member(|identity, is_live| {
                        is_live && (is_short || Some(&identity.region) != first_region.as_ref())
                    });
                }
                return;
            };
            self.counters.hedged_replicas += u64::from(write.replicas.len() >= REPLICA_COUNT);
            let state = self.links.open.get(&link);
            let identity = state.map_or(&self.config.identity, |state| &state.peer);
            write.replicas.push(Replica {
                link,
                node_id: identity.node_id,
                region: identity.region.clone(),
                is_remote_region: state.is_some_and(|state| state.is_remote_region),
                status: ReplicaStatus::Preparing { progress: 0 },
                has_commit: false,
                selected_at: now,
                last_poll: now,
                last_progress: now,
                last_answer: None,
                answered_poll: None,
            });
            self.send_prepare(write_id, &write.plan, link);
        }
    }

    /// Returns the member keys of the peers that a write would select now.
    pub(crate) fn select_intended_replicas(&mut self) -> [Option<u64>; 2] {
        let first = (self.select_peer(&[], |_, link| link.is_remote_region))
            .or_else(|| self.select_peer(&[], |_, _| true));
        let second = self.select_peer(&[], |id, _| Some(id) != first);
        [first, second].map(|id| Some(self.links.open.get(&id?)?.peer_key))
    }

    fn select_replica(
        &mut self,
        write: &Write,
        excluded_region: Option<&Arc<str>>,
    ) -> Option<LinkId> {
        self.select_peer(&write.request.list_uploaded_blobs(), |id, link| {
            // A node whose link failed may be asked again over a new link.
            let is_used = write.replicas.iter().any(|replica| {
                replica.link == id
                    || replica.node_id == link.peer.node_id
                        && replica.status != ReplicaStatus::Failed
            });
            excluded_region != Some(&link.peer.region) && !is_used
        })
    }

    /// Returns the best eligible peer: in this region before others, then one that an offer of
    /// `uploads` has named, and then the nearest.
    fn select_peer(
        &mut self,
        uploads: &[BlobRef],
        is_eligible: impl Fn(LinkId, &Link) -> bool,
    ) -> Option<LinkId> {
        let mut best = None;
        for (id, link) in &self.links.open {
            let is_intended =
                uploads.iter().any(|blob| self.is_intended_replica(&blob.hash, link.peer_key));
            let is_quiet = link.is_quiet(self.now);
            // Round trips within 10 ms count as equal, so that the load spreads.
            let distance = link.round_trip.map_or(u128::MAX, |time| time.as_millis() / 10);
            let distance = if link.is_remote_region { distance } else { 0 };
            let rank = (
                is_quiet,
                link.is_remote_region,
                !is_intended,
                distance,
                self.rng.random::<u32>(),
                *id,
            );
            if link.is_peer_caught_up
                && is_eligible(*id, link)
                && best.is_none_or(|best| rank < best)
            {
                best = Some(rank);
            }
        }
        best.map(|rank| rank.5)
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_types::Hash;

    use super::*;
    use crate::{
        Config, Effect, Identity, Message, Now, RestoredState, WriteRequest, write::plan::Plan,
    };

    #[test]
    fn a_write_prepares_the_replicas_that_its_offer_names() {
        for (random_seed, region_count) in (0..20).zip([1, 3].into_iter().cycle()) {
            let create_identity = |index: u64| Identity {
                node_id: Hash([index as u8; 32]),
                address: format!("node-{index}:1").into(),
                region: format!("region-{}", index % region_count).into(),
            };
            let (identity, scrub_interval) = (create_identity(0), Duration::from_secs(3600));
            let config = Config {
                identity,
                seeds: Vec::new(),
                random_seed,
                scrub_interval,
                retention: Default::default(),
            };
            let mut core = Core::new(config, RestoredState::default(), Now::default());
            for index in 1..12 {
                core.handle_link_opened(LinkId(index), create_identity(index), None);
            }
            core.links.open.values_mut().for_each(|link| link.is_peer_caught_up = true);
            let base = BlobRef { hash: Hash([1; 32]), size: 1 << 20 };
            let request = WriteRequest::CreatePool { name: "p".into(), recipe: Vec::new(), base };
            let write = Write::new(request, Duration::ZERO, Duration::ZERO);
            core.start_preparing(1, write, Ok(Plan::default()));

            let (mut intended_keys, mut prepared_keys) = (None, Vec::new());
            for effect in &core.effects {
                match effect {
                    Effect::Send { message: Message::Offer(offer), .. } => {
                        intended_keys = Some(offer.replica_keys.to_vec());
                    }
                    Effect::Send { link, message: Message::Prepare { .. } } => {
                        prepared_keys.push(Some(core.links.open[link].peer_key));
                    }
                    _ => {}
                }
            }
            let sort_keys = BTreeSet::from_iter;
            assert_eq!(prepared_keys.len(), 2);
            assert_eq!(intended_keys.map(sort_keys), Some(sort_keys(prepared_keys)));
        }
    }
}
