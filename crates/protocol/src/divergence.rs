//! Detects a wrong model by comparing (set digest, model hash) with peers, and repairs it.
//!
//! A node rebuilds unless more peers confirm its hash than contradict it. Under load, a version
//! may be compared with one peer only, so a single contradiction counts only while no peer confirms
//! any version. One sick node thus causes no storm.
//!
//! A node that at least two peers outvote stops serving until a peer confirms a rebuilt model.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use mergemesh_types::Hash;

use crate::{Core, Effect, MergeOutput, links::HEARTBEAT_INTERVAL};

const RECENT_VERSION_COUNT: usize = 32;
const POOLS_PER_SUMMARY: usize = 4;
/// How long a confirmation of any version outweighs a single contradiction.
const CONFIRMATION_VALIDITY: Duration = Duration::from_secs(10);
const MIN_REBUILD_INTERVAL: Duration = Duration::from_secs(5);
const MAX_REBUILD_INTERVAL: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(crate) struct Divergence {
    /// The versions merged since the last rebuild, latest first.
    versions: VecDeque<Version>,
    is_withdrawn: bool,
    last_rebuild: Option<Rebuild>,
    last_confirmation: Option<Duration>,
}

struct Rebuild {
    set_digest: u64,
    time: Duration,
    interval: Duration,
}

struct Version {
    set_digest: u64,
    model_hash: u64,
    /// Whether each peer, by address, reported the same model hash. A machine that miscomputes has
    /// one vote however often its disk is replaced.
    votes: BTreeMap<Arc<str>, bool>,
    first_mismatch: Option<Duration>,
}

impl Version {
    /// Returns how many peers agree, and how many disagree.
    fn count_votes(&self) -> (usize, usize) {
        let agreeing_count = self.votes.values().filter(|agrees| **agrees).count();
        (agreeing_count, self.votes.len() - agreeing_count)
    }

    fn is_outvoted(&self) -> bool {
        let (agreeing_count, disagreeing_count) = self.count_votes();
        disagreeing_count >= 2 && disagreeing_count > agreeing_count
    }

    fn is_doubtful(&self, now: Duration, min_disagreeing_count: usize) -> bool {
        let (agreeing_count, disagreeing_count) = self.count_votes();
        // After one heartbeat interval, every peer has had its vote.
        let has_all_votes = self.first_mismatch.is_some_and(|time| now > time + HEARTBEAT_INTERVAL);
        self.is_outvoted()
            || has_all_votes && disagreeing_count >= agreeing_count.max(min_disagreeing_count)
    }
}

impl Divergence {
    pub fn is_withdrawn(&self) -> bool {
        self.is_withdrawn
    }

    pub fn record_version(&mut self, output: MergeOutput, was_rebuild: bool) {
        let (set_digest, model_hash) =
            (output.set_digest.get_prefix(), output.model_hash.get_prefix());
        if was_rebuild {
            self.versions.clear();
        }
        let index = self.versions.iter().position(|version| version.set_digest == set_digest);
        let known = index.and_then(|index| self.versions.remove(index));
        let version = known.filter(|version| version.model_hash == model_hash);
        self.versions.truncate(RECENT_VERSION_COUNT - 1);
        self.versions.push_front(version.unwrap_or(Version {
            set_digest,
            model_hash,
            votes: BTreeMap::new(),
            first_mismatch: None,
        }));
    }

    /// Returns whether a rebuild should start now.
    fn start_rebuild(&mut self, now: Duration) -> bool {
        let Some(latest) = self.versions.front() else { return false };
        let is_allowed = self.last_rebuild.as_ref().is_none_or(|last| {
            now >= last.time + last.interval && last.set_digest != latest.set_digest
        });
        let is_confirmed =
            self.last_confirmation.is_some_and(|time| now < time + CONFIRMATION_VALIDITY);
        let is_doubtful =
            |version: &Version| version.is_doubtful(now, 1 + usize::from(is_confirmed));
        if !is_allowed || !self.versions.iter().any(is_doubtful) {
            return false;
        }
        let recent =
            self.last_rebuild.as_ref().filter(|last| now < last.time + 2 * MAX_REBUILD_INTERVAL);
        let interval = recent
            .map_or(MIN_REBUILD_INTERVAL, |last| (last.interval * 2).min(MAX_REBUILD_INTERVAL));
        self.last_rebuild = Some(Rebuild { set_digest: latest.set_digest, time: now, interval });
        true
    }
}

impl Core {
    /// Returns the latest versions of a few pools. The selection rotates over time.
    pub(crate) fn list_version_reports(&self) -> Vec<(u64, u64)> {
        let round = (self.now.as_secs() / HEARTBEAT_INTERVAL.as_secs()) as usize;
        let pool_count = self.publishers.len();
        let rotated =
            self.publishers.values().cycle().skip(round * POOLS_PER_SUMMARY % pool_count.max(1));
        rotated
            .take(POOLS_PER_SUMMARY.min(pool_count))
            .filter_map(|publisher| publisher.divergence.versions.front())
            .map(|version| (version.set_digest, version.model_hash))
            .collect()
    }

    pub(crate) fn compare_versions(&mut self, peer_address: &Arc<str>, reports: &[(u64, u64)]) {
        for (pool_id, publisher) in &mut self.publishers {
            for version in &mut publisher.divergence.versions {
                let report =
                    reports.iter().find(|(set_digest, _)| *set_digest == version.set_digest);
                let Some((_, model_hash)) = report else { continue };
                let agrees = *model_hash == version.model_hash;
                version.votes.insert(peer_address.clone(), agrees);
                if agrees {
                    publisher.divergence.last_confirmation = Some(self.now);
                } else if version.first_mismatch.is_none() {
                    version.first_mismatch = Some(self.now);
                    self.counters.divergence_alarms += 1;
                    tracing::error!(
                        pool = %pool_id,
                        peer = %peer_address,
                        "a peer reports another model hash for the same set digest"
                    );
                }
            }
        }
    }

    pub(crate) fn tick_divergence(&mut self) {
        for (pool_id, publisher) in &mut self.publishers {
            let divergence = &mut publisher.divergence;
            let is_outvoted = divergence.versions.iter().any(Version::is_outvoted);
            let is_confirmed =
                divergence.versions.iter().any(|version| version.count_votes().0 > 0);
            if is_outvoted && !divergence.is_withdrawn {
                tracing::error!(pool = %pool_id, "two peers contradict this node's model; not serving it");
                divergence.is_withdrawn = true;
                self.effects.push_back(Effect::Withdraw { pool_id: *pool_id });
            } else if !is_outvoted && is_confirmed && divergence.is_withdrawn {
                tracing::info!(pool = %pool_id, "a peer confirms this node's model; serving again");
                divergence.is_withdrawn = false;
                publisher.must_merge = true;
            }
            if divergence.start_rebuild(self.now) {
                self.counters.rebuilds += 1;
                publisher.must_rebuild = true;
            }
        }
    }

    /// Returns the pools that this node does not serve because its peers contradict its model.
    pub fn list_withdrawn_pools(&self) -> Vec<Hash> {
        let withdrawn =
            self.publishers.iter().filter(|(_, publisher)| publisher.divergence.is_withdrawn);
        withdrawn.map(|(pool_id, _)| *pool_id).collect()
    }
}
