//! Checks of published versions, downloads and payload probes.

use std::collections::{HashMap, HashSet};

use parking_lot::Mutex;
use rayon::prelude::*;

use super::{Check, Checker, format_time};
use crate::{
    clock::{Micros, SECOND},
    history::Timed,
    record::{Download, ProbeReason, ShortHash, WriteKind},
    timeline::ServedSet,
};

/// Time for an event to arrive after its version was first served.
const EVENT_DELAY_LIMIT: Micros = 5 * SECOND;

impl Checker<'_> {
    pub(super) fn check_versions(&self) {
        let checked_sets = Mutex::default();
        (0..self.history.nodes.len())
            .into_par_iter()
            .for_each(|node| self.check_events(node, &checked_sets));
        self.check_model_hashes();
        for download in &self.history.downloads {
            let Download { node, announced_hash, computed_hash, .. } = download.value;
            self.require(Check::DownloadMatchesHash, announced_hash == computed_hash, || {
                format!(
                    "node {node} labeled a model {announced_hash}, but it hashes to {computed_hash}"
                )
            });
            self.check_download_order(download);
        }
        self.check_payload_probes();
    }

    /// `checked_sets` has the (set checksum, digest) pairs that some node has already published.
    fn check_events(&self, node: usize, checked_sets: &Mutex<HashSet<(u64, ShortHash)>>) {
        let (mut set, mut last_sequence) = (ServedSet::default(), 0);
        for version in &self.history.nodes[node].versions {
            let describe = || {
                format!(
                    "node {node}, version {} at {}",
                    version.sequence,
                    format_time(version.time)
                )
            };
            let is_consistent = set.apply_version(version, |id, is_added| {
                if is_added {
                    let is_pushed = self.was_requested(WriteKind::Push, id, version.time);
                    self.require(Check::RefusedWriteInvisible, is_pushed, || {
                        format!(
                            "{} adds {id:?}, of which no push could have taken effect",
                            describe()
                        )
                    });
                }
            });
            let is_ordered = version.is_snapshot || version.sequence > last_sequence;
            self.require(Check::OrderedVersions, is_consistent && is_ordered, || {
                format!("{} does not follow from version {last_sequence}", describe())
            });
            last_sequence = version.sequence;

            if checked_sets.lock().insert((set.checksum, version.set_digest)) {
                let members =
                    set.ids.iter().map(|id| Some(self.contributions.get(id)?.contribution));
                let expected = members
                    .collect::<Option<Vec<_>>>()
                    .map(|members| self.oracle.compute_set_digest(members));
                self.require(
                    Check::DigestMatchesSet,
                    expected.map(Into::into) == Some(version.set_digest),
                    || {
                        format!(
                            "{} has digest {:?}, but its set has {expected:?}",
                            describe(),
                            version.set_digest
                        )
                    },
                );
            }
        }
    }

    fn check_model_hashes(&self) {
        let events = self.history.nodes.iter().enumerate().flat_map(|(node, history)| {
            history
                .versions
                .iter()
                .map(move |version| (node, version.set_digest, version.model_hash))
        });
        let pulled =
            self.history.pulls.iter().filter_map(|pull| Some(&pull.result.as_ref().ok()?.download));
        let pins = self
            .history
            .pin_writes
            .iter()
            .filter_map(|pin| Some((pin.node, pin.set_digest.into(), pin.model_hash?.into())));
        let downloads =
            self.history.downloads.iter().map(|timed| &timed.value).chain(pulled).map(|download| {
                (download.node, download.set_digest.into(), download.computed_hash.into())
            });
        let mut first_by_digest = HashMap::new();
        for (node, digest, model_hash) in events.chain(downloads).chain(pins) {
            let (first_node, expected) =
                *first_by_digest.entry(digest).or_insert((node, model_hash));
            self.require(Check::OneModelPerDigest, model_hash == expected, || {
                format!("digest {digest:?} is {expected:?} on node {first_node} and {model_hash:?} on node {node}")
            });
        }
    }

    /// A download must be the last version announced before it started, or a later one.
    fn check_download_order(&self, download: &Timed<Download>) {
        let node = &self.history.nodes[download.node];
        let announced_count =
            node.versions.partition_point(|v| v.time < download.time - self.tolerance);
        let Some(index) = announced_count.checked_sub(1) else { return };
        let (start, end) =
            (node.versions[index].time, download.time + download.duration + EVENT_DELAY_LIMIT);
        let mut candidates =
            node.versions[index..].iter().take_while(|version| version.time <= end);
        let is_announced =
            candidates.any(|version| version.set_digest == download.set_digest.into());
        let is_fully_observed = node.get_observation_end() >= end
            && !node.disconnects.iter().any(|time| (start..=end).contains(time))
            && !self.faults.is_down(download.node, start, end);
        if is_announced || is_fully_observed {
            self.require(Check::OrderedVersions, is_announced, || {
                let (time, digest) = (format_time(download.time), download.set_digest);
                format!(
                    "node {} served {digest:?} at {time}, which is outdated or unannounced",
                    download.node
                )
            });
        }
    }

    fn check_payload_probes(&self) {
        for probe in &self.history.payload_probes {
            let (node, id, end) = (probe.node, probe.contribution_id, probe.time + probe.duration);
            let may_be_deleted = || {
                let push_start =
                    self.contributions.get(&id).map_or(probe.time, |c| c.push.first_start);
                self.was_requested(WriteKind::Retraction, id, end)
                    || self.may_be_evicted(id, node, end)
                    || self.faults.has_disk_errors(node, probe.time, end)
                    || probe.reason == ProbeReason::Replica
                        && (self.faults.has_lost_disk(node, push_start, end)
                            || self.clones.contains(&node))
            };
            let check = match probe.reason {
                ProbeReason::Replica => Check::ReplicaHoldsPayload,
                ProbeReason::Published => Check::PublishedWithPayload,
            };
            if probe.is_present || !may_be_deleted() {
                self.require(check, probe.is_present, || {
                    format!(
                        "node {node} lacks the payload of {id:?} at {}",
                        format_time(probe.time)
                    )
                });
            }
        }
    }
}
