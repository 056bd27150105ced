//! Where a write's time went on its slowest node, from the node's progress and versions.
//!
//! The node's counts do not name a write, so writes are matched to them by order. The n-th
//! acknowledged push is the n-th new contribution, and the n-th push that the node serves is the
//! n-th payload that it verified. Two writes that arrive in the other order swap those times.

use std::ops::Range;

use serde::Serialize;

use super::{NodeTiming, Outcome, TimedKind, WriteTiming};
use crate::{
    clock::{FOREVER, Micros, convert_seconds_to_micros, to_seconds},
    history::{History, Timed},
    record::{Progress, WriteKind},
    timeline::Timeline,
};

/// Consecutive durations that add up to a write's time to fleet.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Stages {
    /// Until the node receives payload bytes: the client reads, hashes and starts to encode.
    pub client: f64,
    /// Until the client has sent its last byte. It is 0 unless the client has its own link. If it has,
    /// `client` ends at its first byte, and `commit` precedes `transfer`.
    pub upload: f64,
    /// Until the last payload byte before the node holds the payload. It includes the rest of the
    /// client's upload, and the payloads of overlapping writes.
    pub transfer: f64,
    /// Until it has the write's record: the replicas verify, fsync and commit.
    pub commit: f64,
    /// Until it has verified the payload, if that ends after the record arrived.
    pub verification: f64,
    /// Until it has published the last version without the write.
    pub queue: f64,
    /// Until it serves the write.
    pub merge: f64,
}

impl Stages {
    pub const NAMES: [&str; 7] =
        ["client", "upload", "transfer", "commit", "verification", "queue", "merge"];

    pub fn list_durations(&self) -> [f64; 7] {
        [
            self.client,
            self.upload,
            self.transfer,
            self.commit,
            self.verification,
            self.queue,
            self.merge,
        ]
    }
}

/// A node's progress during the load, and before it.
struct Trace<'a> {
    initial: Progress,
    changes: &'a [Timed<Progress>],
}

impl Trace<'_> {
    /// Returns when `count` had first grown by `increase`.
    fn find_increase(&self, count: fn(&Progress) -> u64, increase: usize) -> Option<Micros> {
        let expected = count(&self.initial) + increase as u64;
        self.changes.iter().find(|progress| count(progress) >= expected).map(|change| change.time)
    }

    /// Returns the arrival of the first record after `start` that is no push and no retraction.
    fn find_other_record(&self, start: Micros) -> Option<Micros> {
        let previous = [&self.initial].into_iter().chain(self.changes.iter().map(|c| &c.value));
        let get_counts = |p: &Progress| (p.contribution_count, p.retracted_count);
        let mut pairs = previous.zip(self.changes).filter(|(_, change)| change.time > start);
        let pair = pairs.find(|(old, new)| {
            new.record_count > old.record_count && get_counts(old) == get_counts(new)
        });
        pair.map(|(_, change)| change.time)
    }

    /// Returns the first and the last time in `start..end` at which the node was receiving.
    fn find_transfer(&self, start: Micros, end: Micros) -> Option<(Micros, Micros)> {
        let ends = self.changes.iter().skip(1).map(|next| next.time).chain([FOREVER]);
        let intervals = self.changes.iter().zip(ends).filter(|(change, _)| change.is_receiving);
        let intervals = intervals.map(|(change, next)| (change.time.max(start), next.min(end)));
        intervals.filter(|(first, last)| first <= last).reduce(|a, b| (a.0, b.1))
    }
}

/// When a write started, and when one node had its record, held its payload and served it.
pub struct Arrival {
    pub node: usize,
    pub start: Micros,
    record: Micros,
    held: Micros,
    end: Micros,
    /// The first and the last payload byte.
    transfer: Option<(Micros, Micros)>,
}

impl Arrival {
    pub fn list_times(&self) -> [Micros; 4] {
        [self.start, self.record, self.held, self.end]
    }
}

/// Returns `None` unless the node of `timing` was traced. `write` is one of `writes`.
pub fn find_arrival(
    history: &History,
    timelines: &[Timeline],
    writes: &[WriteTiming],
    write: &WriteTiming,
    timing: &NodeTiming,
) -> Option<Arrival> {
    let (node, load_start) = (timing.node, history.load_start?);
    let progress = &history.nodes[node].progress;
    let (earlier, changes) = progress.split_at(progress.partition_point(|p| p.time <= load_start));
    let trace = Trace { initial: earlier.last()?.value, changes };
    let Range { start, end } = write.get_interval(load_start, timing);

    let has_payload = write.kind.has_payload();
    let is_same_kind =
        |w: &&WriteTiming| w.kind == write.kind || has_payload && w.kind.has_payload();
    let count_up_to = |get_key: &dyn Fn(&WriteTiming) -> (Micros, f64)| {
        writes.iter().filter(is_same_kind).filter(|w| get_key(w) <= get_key(write)).count()
    };
    let get_acknowledgement = |w: &WriteTiming| w.start_seconds + w.acknowledgement_seconds;
    let record_number = count_up_to(&|w| (0, get_acknowledgement(w)));
    let record = match write.kind {
        TimedKind::Rollback => trace.find_other_record(start),
        TimedKind::Retraction => trace.find_increase(|p| p.retracted_count, record_number),
        _ => trace.find_increase(|p| p.contribution_count, record_number),
    };
    let record = record.unwrap_or(end).clamp(start, end);
    let (mut held, mut transfer) = (record, None);
    if has_payload {
        let payload_number = count_up_to(&|w| {
            let addition = timelines[node].get_changes(w.contribution_id.into()).first();
            // A push that the node never served was removed soon after it arrived.
            let acknowledgement = load_start + convert_seconds_to_micros(get_acknowledgement(w));
            (addition.map_or(acknowledgement, |change| change.time), get_acknowledgement(w))
        });
        let time = trace.find_increase(|p| p.contribution_count - p.pending_count, payload_number);
        held = time.unwrap_or(end).clamp(record, end);
        // The entry node gets the payload from the client, which its counter leaves out.
        transfer = trace.find_transfer(start, held).or(Some((record, record)));
    }
    Some(Arrival { node, start, record, held, end, transfer })
}

/// Returns `None` unless the slowest node of `write`, which is one of `writes`, was traced and served it.
pub fn measure_stages(
    history: &History,
    timelines: &[Timeline],
    writes: &[WriteTiming],
    write: &WriteTiming,
) -> Option<Stages> {
    if write.slowest.outcome != Outcome::Served {
        return None;
    }
    let Arrival { node, start, record, held, end, transfer } =
        find_arrival(history, timelines, writes, write, &write.slowest)?;
    let (node_history, has_payload) = (&history.nodes[node], write.kind.has_payload());
    let (first_byte, last_byte) = transfer.unwrap_or((start, start));
    // `end` comes from seconds, so it may be 1 microsecond off the time of the write's own version.
    let previous_version = node_history.versions.iter().rfind(|version| version.time < end - 2);
    let merge_start = previous_version.map_or(held, |version| version.time.max(held));
    let commit_end = record.max(last_byte);
    let mut stages = Stages {
        client: to_seconds(first_byte - start),
        upload: 0.0,
        transfer: to_seconds(last_byte - first_byte),
        commit: to_seconds(commit_end - last_byte),
        verification: to_seconds(held - commit_end),
        queue: to_seconds(merge_start - held),
        merge: to_seconds(end - merge_start),
    };
    // Under load a node is always receiving, so the client's link separates these stages better.
    if let Some((first, last)) = find_upload(history, write).filter(|_| has_payload) {
        let [first, last] = [first, last].map(|time| time.clamp(start, record));
        [stages.client, stages.upload, stages.commit, stages.transfer] =
            [first - start, last - first, record - last, commit_end - record].map(to_seconds);
    }
    Some(stages)
}

/// Returns the start and the end of the last upload of a push to a slot, on its client's own link.
fn find_upload(history: &History, write: &WriteTiming) -> Option<(Micros, Micros)> {
    history.commands.first()?;
    let mut deltas = history.guarded_writes.iter().filter_map(|write| write.action.get_upload());
    let key = deltas.find(|delta| delta.get_contribution_id() == write.contribution_id)?.get_key();
    let usage = history.commands.iter().rfind(|u| (u.kind, u.delta) == (WriteKind::Push, key))?;
    usage.upload_times.map(|(first, last)| (usage.time + first, usage.time + last))
}
