//! Detects a wrong model by comparing (set digest, model hash) with peers, and repairs it.
//!
//! A node rebuilds unless more peers confirm its hash than contradict it. Under load, a version
//! may be compared with one peer only, so a single contradiction counts only while no peer confirms
//! any version. One sick node thus causes no storm.
//!
//! A node that at least two peers outvote stops serving until a peer confirms a rebuilt model.
//!
//! A copy from a shared merge is no witness of its own. However many peers report one, they stand
//! for the two nodes that computed it, so copies never outvote two nodes that computed the model.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use mergemesh_types::Hash;

use super::tuning::{
    CONFIRMATION_VALIDITY, MAX_REBUILD_INTERVAL, MIN_REBUILD_INTERVAL, RECENT_VERSION_COUNT,
};
use crate::{
    Effect, MergeOutput, VersionReport, context::Context, peers::HEARTBEAT_INTERVAL,
    share::OWNER_COUNT,
};

#[derive(Default)]
pub(super) struct Divergence {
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
    is_copy: bool,
    /// By address, so a machine that miscomputes has one vote however often its disk is replaced.
    votes: BTreeMap<Arc<str>, Vote>,
    first_mismatch: Option<Duration>,
}

#[derive(Clone, Copy, PartialEq)]
struct Vote {
    agrees: bool,
    is_copy: bool,
}

impl Version {
    /// Returns how many nodes are known to have computed the same model, and another one.
    fn count_votes(&self) -> (usize, usize) {
        let count_side = |agrees| {
            let count_kind = |is_copy| {
                self.votes.values().filter(|vote| **vote == Vote { agrees, is_copy }).count()
            };
            let original_count = count_kind(false);
            original_count.max((original_count + count_kind(true)).min(OWNER_COUNT))
        };
        (count_side(true), count_side(false))
    }

    fn is_outvoted(&self) -> bool {
        let (agreeing_count, disagreeing_count) = self.count_votes();
        disagreeing_count >= 2 && disagreeing_count > agreeing_count
    }

    fn needs_rebuild(&self, now: Duration, min_disagreeing_count: usize) -> bool {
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
        let (votes, first_mismatch) =
            version.map(|known| (known.votes, known.first_mismatch)).unwrap_or_default();
        let is_copy = output.is_copy;
        self.versions.push_front(Version {
            set_digest,
            model_hash,
            is_copy,
            votes,
            first_mismatch,
        });
    }

    /// Returns whether a rebuild should start now.
    pub fn start_rebuild(&mut self, now: Duration) -> bool {
        let Some(latest) = self.versions.front() else { return false };
        let is_allowed = self.last_rebuild.as_ref().is_none_or(|last| {
            now >= last.time + last.interval && last.set_digest != latest.set_digest
        });
        let is_confirmed =
            self.last_confirmation.is_some_and(|time| now < time + CONFIRMATION_VALIDITY);
        let needs_rebuild =
            |version: &Version| version.needs_rebuild(now, 1 + usize::from(is_confirmed));
        if !is_allowed || !self.versions.iter().any(needs_rebuild) {
            return false;
        }
        let recent =
            self.last_rebuild.as_ref().filter(|last| now < last.time + 2 * MAX_REBUILD_INTERVAL);
        let interval = recent
            .map_or(MIN_REBUILD_INTERVAL, |last| (last.interval * 2).min(MAX_REBUILD_INTERVAL));
        self.last_rebuild = Some(Rebuild { set_digest: latest.set_digest, time: now, interval });
        true
    }

    pub fn get_latest_version(&self) -> Option<VersionReport> {
        let &Version { set_digest, model_hash, is_copy, .. } = self.versions.front()?;
        Some(VersionReport { set_digest, model_hash, is_copy })
    }

    /// Records the votes in a peer's `reports`.
    pub fn compare_versions(
        &mut self,
        context: &mut Context,
        pool_id: &Hash,
        peer_address: &Arc<str>,
        reports: &[VersionReport],
    ) {
        for version in &mut self.versions {
            let report = reports.iter().find(|report| report.set_digest == version.set_digest);
            let Some(&VersionReport { model_hash, is_copy, .. }) = report else { continue };
            let agrees = model_hash == version.model_hash;
            version.votes.insert(peer_address.clone(), Vote { agrees, is_copy });
            if agrees {
                self.last_confirmation = Some(context.now);
            } else if version.first_mismatch.is_none() {
                version.first_mismatch = Some(context.now);
                context.counters.divergence_alarms += 1;
                tracing::error!(
                    pool = %pool_id,
                    peer = %peer_address,
                    "a peer reports another model hash for the same set digest"
                );
            }
        }
    }

    /// Withdraws a pool that peers outvote. Returns whether a withdrawal has just ended.
    pub fn update_withdrawal(&mut self, context: &mut Context, pool_id: Hash) -> bool {
        let is_outvoted = self.versions.iter().any(Version::is_outvoted);
        let is_confirmed = self.versions.iter().any(|version| version.count_votes().0 > 0);
        let has_ended = self.is_withdrawn && is_confirmed && !is_outvoted;
        if is_outvoted && !self.is_withdrawn {
            tracing::error!(pool = %pool_id, "two peers contradict this node's model; not serving it");
            self.is_withdrawn = true;
            context.emit_effect(Effect::Withdraw { pool_id });
        } else if has_ended {
            tracing::info!(pool = %pool_id, "a peer confirms this node's model; serving again");
            self.is_withdrawn = false;
        }
        has_ended
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Now;

    /// Each report is whether the peer agrees, and whether its model is a copy.
    fn is_outvoted(reports: &[(bool, bool)]) -> bool {
        let (mut divergence, context) =
            (Divergence::default(), &mut Context::new(0, Now::default()));
        let hash = Hash::default();
        divergence.record_version(
            MergeOutput {
                set_digest: hash,
                model_hash: hash,
                is_copy: false,
                local_time: None,
                shared_model_size: None,
            },
            false,
        );
        for (index, &(agrees, is_copy)) in reports.iter().enumerate() {
            let report = VersionReport { set_digest: 0, model_hash: u64::from(!agrees), is_copy };
            divergence.compare_versions(context, &hash, &index.to_string().into(), &[report]);
        }
        divergence.update_withdrawal(context, hash);
        divergence.is_withdrawn()
    }

    #[test]
    fn any_count_of_copies_stands_for_two_computations() {
        let (other_copies, other_originals) = ([(false, true); 9], [(false, false); 3]);
        assert!(is_outvoted(&other_copies));
        assert!(is_outvoted(&[(false, true), (false, false)]));
        assert!(!is_outvoted(&[&other_copies[..], &[(true, false); 2]].concat()));
        assert!(is_outvoted(&[&other_originals[..], &[(true, true); 9]].concat()));
    }
}
