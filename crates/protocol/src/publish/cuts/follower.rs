//! Reports a member's writes to the proposer, and selects those of its next job.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use mergemesh_types::Hash;

use crate::{
    MergeOutput,
    publish::{
        tuning::{
            APPROVAL_LIFETIME, CUT_ROUND_TRIP, CUT_TIMEOUTS, MAX_PACING_INTERVAL,
            MERGE_TIME_SAMPLE_COUNT, MIN_PROCESS_PAUSE, PROPOSER_TIMEOUT, REPORT_INTERVAL,
        },
        write_groups::{DeferredWrites, Item, WriteGroup},
    },
    wire::{CutReport, WriteKey},
};

pub(in crate::publish) struct MemberState<F> {
    pub is_merging: bool,
    /// Whether the member can start no job, whichever cut it hears.
    pub is_blocked: bool,
    /// Returns [`CutReport::is_receiving`]. It visits every transfer.
    pub is_receiving: F,
}

struct ReadyGroup {
    writes: WriteGroup,
    keys: Vec<WriteKey>,
    /// Since when one of its slots or contributions has had a ready write.
    ready_time: Duration,
    /// Since when it has waited because the member lacks a payload of its cut, or of an earlier one.
    pause_time: Option<Duration>,
}

#[derive(Clone, Copy)]
struct HeardCut {
    time: Duration,
    /// Counts the proposer's messages, which may arrive at one time.
    number: u64,
}

#[derive(Default)]
pub(in crate::publish) struct Follower {
    /// How long a ready write waits for a cut. `None` unless the node shares the pool's merges.
    cut_timeout: Option<Duration>,
    /// It selects the cell.
    pub(super) model_size: u64,
    merge_times: VecDeque<Duration>,
    /// When the last job succeeded.
    idle_time: Duration,
    /// When the node last handled an event, and when it last resumed after a pause of its process.
    event_time: Option<Duration>,
    resume_time: Option<Duration>,

    groups: Vec<ReadyGroup>,
    /// The start of a job that has just ended, if `groups` did not follow the writes during it.
    untracked_time: Option<Duration>,
    /// The earliest `ready_time` of the writes that were waiting for a job when a rollback arrived.
    deferred_time: Option<Duration>,
    pending_keys: BTreeSet<WriteKey>,
    /// The items of the last job, and its start. Later writes to them have waited at most since then.
    job: (BTreeSet<Item>, Duration),
    /// The writes of the running job, if a cut or a timeout selected them.
    job_keys: BTreeSet<WriteKey>,
    /// Whether the owners have refused the running job.
    is_refused: bool,
    /// Whether the last job has a retraction.
    is_job_mandatory: bool,
    /// Whether the running job has no retraction, and a set that the owners must compute for this member alone.
    is_job_outdated: bool,
    /// The number of the newest cut in the last job, and in the published version.
    job_cut_number: u64,
    published_cut_number: u64,
    /// When the first job since the last version was abandoned.
    abandonment_time: Option<Duration>,
    proposed_keys: BTreeSet<WriteKey>,
    /// The cut in which each write was first heard.
    cuts: BTreeMap<WriteKey, HeardCut>,
    cut_count: u64,

    last_report: CutReport,
    has_changed: bool,
    was_blocked: bool,
    next_report_time: Duration,
    /// The candidates at the last report. The first that is no suspect is the proposer.
    ranking: Vec<Arc<str>>,
    suspects: BTreeSet<Arc<str>>,
    /// When the first report was sent that the proposer has not answered.
    unanswered_time: Option<Duration>,
}

fn list_keys(group: &WriteGroup) -> Vec<WriteKey> {
    if group.added_ids.is_empty() {
        group.published_entries.keys().map(|id| WriteKey::new(id, false)).collect()
    } else {
        group.added_ids.iter().map(|id| WriteKey::new(id, true)).collect()
    }
}

/// The next job.
impl Follower {
    pub fn is_sharing(&self) -> bool {
        self.cut_timeout.is_some()
    }

    /// Returns whether [`Self::select_deferred_writes`] decides on the next job.
    pub fn is_following(&self) -> bool {
        !self.groups.is_empty() && (self.ranking.is_empty() || self.get_proposer().is_some())
    }

    /// `duration` is that of the job, and `output` its result unless it failed.
    pub fn end_job(&mut self, now: Duration, duration: Duration, output: Option<MergeOutput>) {
        self.has_changed = true;
        self.untracked_time = self.groups.is_empty().then(|| now.saturating_sub(duration));
        self.proposed_keys.clear();
        self.job_keys.clear();
        (self.is_refused, self.is_job_outdated) = (false, false);
        let Some(output) = output else { return };
        self.idle_time = now;
        let local_time = output.local_time.filter(|_| output.shared_model_size.is_some());
        self.model_size = output.shared_model_size.unwrap_or(self.model_size);
        self.cut_timeout = local_time.map(|time| time.clamp(CUT_TIMEOUTS.start, CUT_TIMEOUTS.end));
        self.merge_times.truncate(MERGE_TIME_SAMPLE_COUNT - 1);
        self.merge_times.push_front(duration);
    }

    pub fn record_event(&mut self, now: Duration) {
        if self.event_time.replace(now).is_some_and(|time| now >= time + MIN_PROCESS_PAUSE) {
            self.resume_time = Some(now);
        }
    }

    pub fn record_refusal(&mut self) {
        self.is_refused = true;
    }

    /// Returns whether the running job must be cancelled. Owners refuse a set once they have deleted one of
    /// its replaced payloads, but have the stripes of their recent cuts. So the member needs every payload
    /// up to a newer cut. It abandons further jobs only for a cut's timeout, so that versions cannot starve,
    /// and none that has a retraction.
    pub fn poll_abandonment(&mut self, now: Duration) -> bool {
        let timeout = self.cut_timeout.filter(|_| !self.is_job_mandatory).unwrap_or_default();
        // Owners give such a set only their spare time. It gets as long as the last version took.
        let is_delayed = self.is_job_outdated
            && now >= self.job.1 + self.merge_times.front().copied().unwrap_or_default();
        if !(self.is_refused || is_delayed)
            || self.abandonment_time.is_some_and(|time| now >= time + timeout)
        {
            return false;
        }
        let limit = self.find_cut_number(now, &self.pending_keys).unwrap_or(u64::MAX);
        let keys = self.groups.iter().flat_map(|group| &group.keys);
        let new_number = self.find_cut_number(now, keys.filter(|it| !self.job_keys.contains(it)));
        let min_number = self.job_cut_number.max(self.published_cut_number);
        let is_due = new_number.is_some_and(|number| number.max(min_number) < limit);
        if is_due {
            (self.is_refused, self.is_job_outdated) = (false, false);
            self.abandonment_time.get_or_insert(now);
        }
        is_due
    }

    /// Returns the number of the first cut that has one of `keys`.
    fn find_cut_number<'a>(
        &self,
        now: Duration,
        keys: impl IntoIterator<Item = &'a WriteKey>,
    ) -> Option<u64> {
        let cuts = keys.into_iter().filter_map(|key| self.cuts.get(key));
        cuts.filter(|cut| now < cut.time + APPROVAL_LIFETIME).map(|cut| cut.number).min()
    }

    pub fn record_publication(&mut self) {
        self.abandonment_time = None;
        self.published_cut_number = self.published_cut_number.max(self.job_cut_number);
        let (job_items, start_time) = std::mem::take(&mut self.job);
        let published =
            self.groups.iter_mut().filter(|it| !it.writes.items.is_disjoint(&job_items));
        published.for_each(|group| (group.ready_time, group.pause_time) = (start_time, None));
    }

    /// Replaces the unpublished writes. Both are empty if the next job can follow no cut.
    pub fn set_writes(&mut self, now: Duration, mut groups: Vec<WriteGroup>, pending_ids: &[Hash]) {
        let previous = std::mem::take(&mut self.groups);
        // Every member publishes a rollback together with all earlier writes, so it needs no cut.
        if groups.iter().any(WriteGroup::has_rollback) {
            let deferred = previous.iter().filter(|it| it.writes.items.is_disjoint(&self.job.0));
            self.deferred_time = deferred.map(|it| it.ready_time).chain(self.deferred_time).min();
            groups.clear();
        } else {
            self.deferred_time = None;
        }
        let first_time = self.untracked_time.take().unwrap_or(now);
        let previous_groups = BTreeMap::from_iter(
            previous
                .iter()
                .flat_map(|group| group.writes.items.iter().map(move |item| (item, group))),
        );
        self.groups = Vec::from_iter(groups.into_iter().map(|writes| {
            let previous = writes.items.iter().filter_map(|item| previous_groups.get(item));
            ReadyGroup {
                ready_time: previous.clone().map(|it| it.ready_time).min().unwrap_or(first_time),
                pause_time: previous.filter_map(|it| it.pause_time).min(),
                keys: list_keys(&writes),
                writes,
            }
        }));
        self.pending_keys = pending_ids.iter().map(|id| WriteKey::new(id, true)).collect();
        self.has_changed = true;
    }

    /// Returns how long the oldest ready write has waited beyond its timeout. A job must start now.
    pub fn take_overdue_time(&mut self, now: Duration) -> Duration {
        let ready_times = self.groups.iter().map(|group| group.ready_time);
        let ready_time = ready_times.chain(self.deferred_time.take()).min();
        let deadline = ready_time.zip(self.cut_timeout).map(|(time, timeout)| time + timeout);
        now.saturating_sub(deadline.unwrap_or(now))
    }

    /// Returns `None` while the next job must wait for a cut, or for its pacing interval. Otherwise that
    /// job must start now.
    pub fn select_deferred_writes(
        &mut self,
        now: Duration,
        is_receiving: impl FnOnce() -> bool,
    ) -> Option<DeferredWrites> {
        // A resumed node first reads old messages, so the cell has long left the first set that it completes.
        // A write that was ready before `resume_time` keeps its deadline, or repeated pauses would starve it.
        if let Some(time) = self.resume_time.filter(|time| now < *time + MAX_PACING_INTERVAL)
            && self
                .groups
                .iter()
                .all(|group| !group.writes.is_mandatory && group.ready_time >= time)
        {
            return None;
        }
        let cut_limit = self.update_pauses(now);
        let is_due = |group: &ReadyGroup| {
            group.writes.is_mandatory
                || self.find_cut_number(now, &group.keys).is_some_and(|number| number < cut_limit)
        };
        let is_overdue = |group: &ReadyGroup| {
            self.cut_timeout.is_none_or(|timeout| now >= group.ready_time + timeout)
        };
        let (mut included, mut deferred): (Vec<_>, Vec<_>) =
            self.groups.iter().partition(|group| is_due(group) || is_overdue(group));
        let has_due_group = included.iter().any(|group| is_due(group));
        // After a long job every write is overdue, but the next cut is about to arrive.
        if !has_due_group && !included.is_empty() && now >= self.idle_time + CUT_ROUND_TRIP {
            // No other member selects this set, so a deferred write would only wait for another job.
            included.append(&mut deferred);
        } else if !has_due_group {
            // Every member selects the same set for an isolated write.
            let [group] = &self.groups[..] else { return None };
            let is_new = group.ready_time == now && self.idle_time < now;
            if !is_new || !self.pending_keys.is_empty() || is_receiving() {
                return None;
            }
            (included, deferred) = (vec![group], Vec::new());
            self.proposed_keys.extend(&group.keys);
        }
        self.job_keys = included.iter().flat_map(|group| &group.keys).copied().collect();
        let cut_numbers = included.iter().filter_map(|it| self.find_cut_number(now, &it.keys));
        self.job_cut_number = cut_numbers.max().unwrap_or(0);
        let incomplete_number = self.find_cut_number(now, &self.pending_keys);
        self.is_job_mandatory = included.iter().any(|group| group.writes.is_mandatory);
        self.is_job_outdated = !self.is_job_mandatory
            && incomplete_number.is_some_and(|number| {
                number <= self.job_cut_number.max(self.published_cut_number)
                    || self.resume_time > Some(self.idle_time) && self.abandonment_time.is_none()
            });
        self.job = (included.iter().flat_map(|it| it.writes.items.iter().cloned()).collect(), now);
        Some(DeferredWrites::new(deferred.iter().map(|group| &group.writes)))
    }

    /// Returns the number of the first cut whose writes the next job defers.
    ///
    /// The cell has computed the set after each cut. Owners compute any other one for this member alone,
    /// or refuse it. So the writes from the first incomplete cut on wait for one pause.
    fn update_pauses(&mut self, now: Duration) -> u64 {
        let limit = self.find_cut_number(now, &self.pending_keys).unwrap_or(u64::MAX);
        // A version with writes of that cut or a later one leads to no earlier set of the cell.
        let limit = if limit > self.published_cut_number { limit } else { 0 };
        let (mut has_pause_ended, mut has_complete_cut) = (false, false);
        for index in 0..self.groups.len() {
            let number = self.find_cut_number(now, &self.groups[index].keys);
            let ReadyGroup { writes, ready_time, pause_time, .. } = &mut self.groups[index];
            let start_time = pause_time.unwrap_or(self.idle_time.max(*ready_time));
            *pause_time = number.is_some_and(|it| it >= limit).then_some(start_time);
            has_pause_ended |= pause_time.is_some_and(|time| now >= time + MAX_PACING_INTERVAL);
            has_complete_cut |= number.is_some_and(|it| it < limit);
            if writes.is_mandatory {
                return u64::MAX;
            }
        }
        let follows_abandonment = has_complete_cut && self.abandonment_time.is_some();
        if has_pause_ended && !follows_abandonment { u64::MAX } else { limit }
    }
}

/// The messages.
impl Follower {
    pub(super) fn is_reporting(&self) -> bool {
        !self.last_report.is_empty()
    }

    fn get_proposer(&self) -> Option<&Arc<str>> {
        self.ranking.iter().find(|address| !self.suspects.contains(*address))
    }

    pub(super) fn handle_cut(&mut self, now: Duration, sender: &Arc<str>, keys: &[WriteKey]) {
        self.suspects.remove(sender);
        if self.get_proposer() == Some(sender) {
            self.unanswered_time = None;
            self.cuts.retain(|_, cut| now < cut.time + APPROVAL_LIFETIME);
            self.cut_count += 1;
            let cut = HeardCut { time: now, number: self.cut_count };
            keys.iter().for_each(|key| _ = self.cuts.entry(*key).or_insert(cut));
        }
    }

    /// Returns a report after each change, and at an interval while the member has work. A blocked member
    /// reports no write, or the proposer would count it as busy with their cut for as long as it is blocked.
    pub(super) fn poll_report(
        &mut self,
        now: Duration,
        state: MemberState<impl FnOnce() -> bool>,
    ) -> Option<CutReport> {
        let is_merging = state.is_merging && self.is_sharing();
        let has_timed_out = self.unanswered_time.is_some_and(|time| now >= time + PROPOSER_TIMEOUT);
        let is_due = self.is_reporting() && (now >= self.next_report_time || has_timed_out);
        let was_blocked = std::mem::replace(&mut self.was_blocked, state.is_blocked);
        let has_changed = std::mem::take(&mut self.has_changed) || was_blocked != state.is_blocked;
        if !is_due && !has_changed && is_merging == self.last_report.is_merging {
            return None;
        }
        if has_timed_out {
            self.suspects.extend(self.get_proposer().cloned());
            self.unanswered_time = None;
        }
        let mut report = CutReport { is_merging, ..CutReport::default() };
        if !state.is_blocked {
            report.ready_keys = self.groups.iter().flat_map(|group| &group.keys).copied().collect();
            report.pending_keys = self.pending_keys.clone();
            report.proposed_keys = self.proposed_keys.clone();
        }
        if !report.is_empty() {
            let min_merge_time = self.merge_times.iter().min().copied().unwrap_or_default();
            report.min_merge_ms = min_merge_time.as_millis().try_into().unwrap_or(u32::MAX);
            report.model_size = self.model_size;
            report.is_receiving = (state.is_receiving)();
        }
        (is_due || report != self.last_report).then(|| {
            (self.last_report, self.next_report_time) = (report.clone(), now + REPORT_INTERVAL);
            report
        })
    }

    /// Returns who gets the last report: the proposer, and the suspects before it, which return to
    /// their role with their next answer.
    pub(super) fn select_recipients(
        &mut self,
        now: Duration,
        ranking: Vec<Arc<str>>,
    ) -> Vec<Arc<str>> {
        let previous_proposer = self.get_proposer().cloned();
        self.suspects.retain(|address| ranking.contains(address));
        self.ranking = ranking;
        let is_unchanged = self.get_proposer() == previous_proposer.as_ref();
        self.unanswered_time = (self.is_reporting() && self.get_proposer().is_some())
            .then(|| self.unanswered_time.filter(|_| is_unchanged).unwrap_or(now));
        let suspect_count =
            self.ranking.iter().take_while(|it| self.suspects.contains(*it)).count();
        self.ranking.iter().take(suspect_count + 1).cloned().collect()
    }
}
