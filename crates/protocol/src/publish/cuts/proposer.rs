//! Decides when a cell merges which writes. It needs no record or payload, only the members' reports,
//! so a substitute takes over with its first reports.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use crate::{
    publish::tuning::{
        APPROVAL_LIFETIME, LATE_MEMBER_LIFETIME, LATE_PAYLOAD_TIMEOUT, MAX_PACING_INTERVAL,
        MIN_CUT_WRITE_LIMIT, PROPOSER_POLL_INTERVAL, RECORD_SPREAD_TIME, REPORT_LIFETIME,
        STRAGGLER_TIMEOUT,
    },
    share::count_max_stragglers,
    wire::{CutReport, WriteKey},
};

/// A reported write that is in no cut.
struct WaitingWrite {
    /// When it was first reported.
    report_time: Duration,
    /// Since when nearly all members have had it ready.
    quorum_time: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Proposer {
    /// By address, each member's last report and its arrival. A member without work has none.
    reports: BTreeMap<Arc<str>, (CutReport, Duration)>,
    writes: BTreeMap<WriteKey, WaitingWrite>,
    /// By address, when a member was last late. No cut waits for its payloads.
    late_times: BTreeMap<Arc<str>, Duration>,
    /// When each write of a recent cut entered it.
    cut_times: BTreeMap<WriteKey, Duration>,
    /// Since when at most half of the members have been busy.
    majority_idle_time: Option<Duration>,
    is_cell_busy: bool,
    /// When the cell last ceased to be busy.
    idle_time: Option<Duration>,
    next_poll: Duration,
}

impl Proposer {
    pub fn has_reports(&self) -> bool {
        !self.reports.is_empty()
    }

    pub fn get_model_size(&self) -> u64 {
        self.reports.values().map(|(report, _)| report.model_size).max().unwrap_or_default()
    }

    pub fn is_poll_due(&self, now: Duration) -> bool {
        (self.has_reports() || self.is_cell_busy) && now >= self.next_poll
    }

    /// Returns the report's writes that are in earlier cuts, unless it needs no answer.
    pub fn handle_report(
        &mut self,
        now: Duration,
        sender: &Arc<str>,
        report: CutReport,
    ) -> Option<Vec<WriteKey>> {
        self.next_poll = now;
        if report.is_empty() {
            self.reports.remove(sender);
            return None;
        }
        self.cut_times.retain(|_, time| now < *time + APPROVAL_LIFETIME);
        let keys = report.ready_keys.union(&report.pending_keys).copied();
        let (cut_keys, new_keys): (Vec<_>, Vec<_>) =
            keys.partition(|key| self.cut_times.contains_key(key));
        if self.reports.is_empty() {
            self.writes.clear();
        }
        for key in new_keys {
            self.writes.entry(key).or_insert(WaitingWrite { report_time: now, quorum_time: None });
        }
        self.reports.insert(sender.clone(), (report, now));
        Some(cut_keys)
    }

    fn count_reports(&self, is_match: impl Fn(&CutReport) -> bool) -> usize {
        self.reports.values().filter(|(report, _)| is_match(report)).count()
    }

    /// Returns the next cut, if one is due in a cell of `member_count`.
    pub fn poll_cut(&mut self, now: Duration, member_count: usize) -> Option<Vec<WriteKey>> {
        self.next_poll = now + PROPOSER_POLL_INTERVAL;
        self.reports.retain(|_, (_, time)| now < *time + REPORT_LIFETIME);
        self.writes.retain(|key, _| {
            (self.reports.values())
                .any(|(it, _)| it.ready_keys.contains(key) || it.pending_keys.contains(key))
        });
        self.update_idle_time(now, member_count);
        self.update_quorum_times(now, member_count);
        self.update_late_times(now);
        let is_proposed = |key: &WriteKey| {
            self.writes[key].quorum_time.is_some()
                && self.count_reports(|report| report.proposed_keys.contains(key)) > 0
        };
        let mut keys = Vec::from_iter(self.writes.keys().copied().filter(is_proposed));
        if keys.is_empty() && !self.is_cell_busy && !self.is_pacing(now) {
            keys = self.select_writes(now, member_count);
        }
        for key in &keys {
            self.writes.remove(key);
            self.cut_times.insert(*key, now);
        }
        (!keys.is_empty()).then_some(keys)
    }

    /// The cell is busy until nearly all members have finished the last cut, or most have for a while.
    fn update_idle_time(&mut self, now: Duration, member_count: usize) {
        let busy_count = self.count_reports(|report| {
            report.is_merging
                || report.ready_keys.iter().any(|key| self.cut_times.contains_key(key))
        });
        let max_straggler_count = count_max_stragglers(member_count);
        let has_stragglers = busy_count > max_straggler_count;
        self.majority_idle_time = (has_stragglers && 2 * busy_count <= member_count)
            .then(|| self.majority_idle_time.unwrap_or(now));
        let is_cell_busy = has_stragglers
            && self.majority_idle_time.is_none_or(|time| now < time + STRAGGLER_TIMEOUT);
        if std::mem::replace(&mut self.is_cell_busy, is_cell_busy) && !is_cell_busy {
            self.idle_time = Some(now);
        }
    }

    /// While most members receive payloads, a pause as long as a version leaves those half of each link.
    fn is_pacing(&self, now: Duration) -> bool {
        let mut times = Vec::from_iter(self.reports.values().map(|(it, _)| it.min_merge_ms));
        times.sort_unstable();
        let median_ms = times.get(times.len() / 2).copied().unwrap_or_default();
        let interval = Duration::from_millis(median_ms.into()).min(MAX_PACING_INTERVAL);
        2 * self.count_reports(|report| report.is_receiving) > self.reports.len()
            && self.idle_time.is_some_and(|time| now < time + interval)
    }

    /// Notes the writes that nearly all members have ready. Once a write's record has had time to
    /// spread, a member that omits it is down, merges locally, or has published it.
    fn update_quorum_times(&mut self, now: Duration, member_count: usize) {
        for (key, write) in &mut self.writes {
            let count_reports = |is_match: fn(&CutReport, &WriteKey) -> bool| {
                self.reports.values().filter(|(report, _)| is_match(report, key)).count()
            };
            let ready_count = count_reports(|report, key| report.ready_keys.contains(key));
            let lacking_count = if now < write.report_time + RECORD_SPREAD_TIME {
                member_count.saturating_sub(ready_count)
            } else {
                count_reports(|report, key| report.pending_keys.contains(key))
            };
            let has_quorum = ready_count > 0 && lacking_count <= count_max_stragglers(member_count);
            write.quorum_time = has_quorum.then(|| write.quorum_time.unwrap_or(now));
        }
    }

    /// A member is late while it lacks a payload that nearly all others have held for a timeout.
    fn update_late_times(&mut self, now: Duration) {
        self.late_times.retain(|_, time| now < *time + LATE_MEMBER_LIFETIME);
        let is_overdue = |key: &WriteKey| {
            let quorum_time = self.writes.get(key).and_then(|write| write.quorum_time);
            let time = quorum_time.or_else(|| self.cut_times.get(key).copied());
            time.is_some_and(|time| now >= time + LATE_PAYLOAD_TIMEOUT)
        };
        let late =
            self.reports.iter().filter(|(_, (it, _))| it.pending_keys.iter().any(is_overdue));
        self.late_times.extend(late.map(|(address, _)| (address.clone(), now)));
    }

    /// Returns whether a member that is not late lacks the write's payload. It could not compute its
    /// stripes of a cut with that write, and would ask for another set.
    fn is_awaited(&self, key: &WriteKey) -> bool {
        (self.reports.iter()).any(|(address, (report, _))| {
            report.pending_keys.contains(key) && !self.late_times.contains_key(address)
        })
    }

    /// Returns whether only stragglers that receive further payloads have the write ready.
    fn is_catch_up(&self, key: &WriteKey, member_count: usize) -> bool {
        let ready_count = self.count_reports(|report| report.ready_keys.contains(key));
        let fetching_count = self.count_reports(|report| {
            report.ready_keys.contains(key)
                && report.is_receiving
                && !report.pending_keys.is_empty()
        });
        ready_count <= count_max_stragglers(member_count) && fetching_count == ready_count
    }

    /// Returns the oldest writes that have a quorum. The cuts of a member that catches up are paced, or
    /// owners would compute a set for each of its payloads.
    fn select_writes(&self, now: Duration, member_count: usize) -> Vec<WriteKey> {
        let has_recent_cut = self.cut_times.values().any(|time| now < *time + MAX_PACING_INTERVAL);
        let mut writes = Vec::from_iter(self.writes.iter().filter(|(key, write)| {
            write.quorum_time.is_some()
                && !self.is_awaited(key)
                && !(has_recent_cut && self.is_catch_up(key, member_count))
        }));
        writes.sort_by_key(|(_, write)| write.report_time);
        writes.truncate(MIN_CUT_WRITE_LIMIT.max(writes.len() / 2));
        writes.into_iter().map(|(key, _)| *key).collect()
    }
}
