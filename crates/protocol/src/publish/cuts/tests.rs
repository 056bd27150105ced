use std::{collections::BTreeSet, sync::Arc, time::Duration};

use mergemesh_types::Hash;

use super::{Follower, MemberState, Proposer};
use crate::{
    MergeOutput,
    publish::{
        tuning::{
            CUT_ROUND_TRIP, CUT_TIMEOUTS, LATE_MEMBER_LIFETIME, LATE_PAYLOAD_TIMEOUT,
            MAX_PACING_INTERVAL, MIN_PROCESS_PAUSE, PROPOSER_TIMEOUT, RECORD_SPREAD_TIME,
            REPORT_LIFETIME, STRAGGLER_TIMEOUT,
        },
        write_groups::{Item, WriteGroup},
    },
    wire::{CutReport, WriteKey},
};

const MEMBER_COUNT: usize = 16;
const START: Duration = Duration::from_secs(100);
const MERGE_TIME: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(10);

fn get_id(number: u8) -> Hash {
    Hash([number; 32])
}

fn list_keys(numbers: &[u8]) -> Vec<WriteKey> {
    numbers.iter().map(|number| WriteKey::new(&get_id(*number), true)).collect()
}

fn create_report(ready: &[u8], pending: &[u8]) -> CutReport {
    let [ready_keys, pending_keys] = [ready, pending].map(|it| BTreeSet::from_iter(list_keys(it)));
    let min_merge_ms = MERGE_TIME.as_millis() as u32;
    CutReport { ready_keys, pending_keys, min_merge_ms, ..CutReport::default() }
}

fn create_merging_report(ready: &[u8]) -> CutReport {
    CutReport { is_merging: true, ..create_report(ready, &[]) }
}

impl Proposer {
    /// Consecutive members send `reports`, each as many as its count. Returns the cut.
    fn run_round(&mut self, now: Duration, reports: &[(usize, CutReport)]) -> Vec<WriteKey> {
        self.run_round_of_cell(now, reports, MEMBER_COUNT)
    }

    fn run_round_of_cell(
        &mut self,
        now: Duration,
        reports: &[(usize, CutReport)],
        member_count: usize,
    ) -> Vec<WriteKey> {
        let reports =
            reports.iter().flat_map(|(count, report)| std::iter::repeat_n(report, *count));
        for (index, report) in reports.enumerate() {
            self.handle_report(now, &index.to_string().into(), report.clone());
        }
        self.poll_cut(now, member_count).unwrap_or_default()
    }
}

#[test]
fn a_cut_has_the_writes_that_all_members_have_ready_or_nearly_all_after_a_timeout() {
    let reports = [
        (13, create_report(&[1, 2, 3], &[])),
        (1, create_report(&[1, 2], &[3])),
        (2, create_report(&[1], &[2, 3])),
    ];
    let mut proposer = Proposer::default();
    assert_eq!(proposer.run_round(START, &reports), list_keys(&[1]));
    let reports = [
        (13, create_report(&[2, 3], &[])),
        (1, create_report(&[2], &[3])),
        (2, create_report(&[], &[2, 3])),
    ];
    assert_eq!(proposer.run_round(START + LATE_PAYLOAD_TIMEOUT - STEP, &reports), []);
    assert_eq!(proposer.run_round(START + LATE_PAYLOAD_TIMEOUT, &reports), list_keys(&[2]));
    // The two members are late now.
    let reports = [(14, create_report(&[4], &[])), (2, create_report(&[], &[4]))];
    assert_eq!(proposer.run_round(START + LATE_PAYLOAD_TIMEOUT, &reports), list_keys(&[4]));
    let reports = [(14, create_report(&[5], &[])), (2, create_report(&[], &[5]))];
    assert_eq!(
        proposer.run_round(START + LATE_PAYLOAD_TIMEOUT + LATE_MEMBER_LIFETIME, &reports),
        []
    );
}

#[test]
fn silent_members_delay_a_cut_only_while_the_record_spreads() {
    let (mut proposer, reports) = (Proposer::default(), [(8, create_report(&[1], &[]))]);
    assert_eq!(proposer.run_round(START, &reports), []);
    assert_eq!(proposer.run_round(START + RECORD_SPREAD_TIME, &reports), list_keys(&[1]));
}

#[test]
fn the_cuts_of_a_member_that_catches_up_are_paced_and_wait_for_no_payload() {
    let create_fetching = |ready| CutReport { is_receiving: true, ..create_report(ready, &[3]) };
    let complete = CutReport { is_receiving: true, ..create_report(&[2, 3], &[]) };
    for (member_count, report, delay) in [
        (2, create_fetching(&[2]), MAX_PACING_INTERVAL),
        (3, create_fetching(&[2]), MERGE_TIME),
        (1, create_report(&[2], &[3]), Duration::ZERO),
        (1, complete, Duration::ZERO),
    ] {
        let (mut proposer, cut_time) = (Proposer::default(), START + RECORD_SPREAD_TIME);
        let first = [(
            member_count,
            CutReport {
                pending_keys: list_keys(&[2, 3]).into_iter().collect(),
                ..create_fetching(&[1])
            },
        )];
        assert_eq!(proposer.run_round(START, &first), []);
        assert_eq!(proposer.run_round(cut_time, &first), list_keys(&[1]));
        assert_eq!(proposer.run_round(cut_time, &first), []);
        let reports = [(member_count, report)];
        let mut delays = (0..200).map(|index| STEP * index);
        let first_delay =
            delays.find(|it| !proposer.run_round(cut_time + *it, &reports).is_empty());
        assert_eq!(first_delay, Some(delay), "{reports:?}");
    }
}

#[test]
fn a_cut_waits_for_the_previous_one_but_not_for_slow_or_dead_members() {
    for (busy_count, is_dead, delay) in
        [(2, false, Duration::ZERO), (8, false, STRAGGLER_TIMEOUT), (9, true, REPORT_LIFETIME)]
    {
        let mut proposer = Proposer::default();
        assert_eq!(proposer.run_round(START, &[(16, create_report(&[1], &[]))]), list_keys(&[1]));
        // The cut has not arrived yet.
        assert_eq!(proposer.run_round(START, &[(16, create_report(&[1, 2], &[]))]), []);
        assert_eq!(proposer.run_round(START, &[(16, create_merging_report(&[1, 2]))]), []);
        let reports = [
            (16 - busy_count, create_report(&[2], &[])),
            (if is_dead { 0 } else { busy_count }, create_merging_report(&[1, 2])),
        ];
        let mut delays = (0..200).map(|index| STEP * index);
        let first_delay = delays.find(|it| !proposer.run_round(START + *it, &reports).is_empty());
        assert_eq!(first_delay, Some(delay));
    }
}

#[test]
fn a_cut_of_a_small_cell_does_not_wait_for_one_slow_member() {
    for member_count in 5..8 {
        let mut proposer = Proposer::default();
        let reports =
            [(member_count - 1, create_report(&[2], &[])), (1, create_merging_report(&[2]))];
        assert_eq!(proposer.run_round_of_cell(START, &reports, member_count), list_keys(&[2]));
        let reports = [(member_count - 1, create_report(&[3], &[])), (1, create_report(&[], &[3]))];
        assert_eq!(proposer.run_round_of_cell(START, &reports, member_count), []);
        let cut = proposer.run_round_of_cell(START + LATE_PAYLOAD_TIMEOUT, &reports, member_count);
        assert_eq!(cut, list_keys(&[3]));
    }
}

#[test]
fn versions_are_paced_only_while_payloads_arrive() {
    for (is_receiving, delay) in [(false, Duration::ZERO), (true, MERGE_TIME)] {
        let mut proposer = Proposer::default();
        assert_eq!(proposer.run_round(START, &[(16, create_merging_report(&[1]))]), []);
        let reports = [(16, CutReport { is_receiving, ..create_report(&[2], &[]) })];
        let mut delays = (0..200).map(|index| STEP * index);
        let first_delay = delays.find(|it| !proposer.run_round(START + *it, &reports).is_empty());
        assert_eq!(first_delay, Some(delay));
    }
}

#[test]
fn a_proposed_write_becomes_a_cut_once_members_hold_it_and_a_late_member_hears_it() {
    let mut proposer = Proposer::default();
    let proposed_keys = BTreeSet::from_iter(list_keys(&[1]));
    let merging = (8, CutReport { proposed_keys, ..create_merging_report(&[1]) });
    assert_eq!(proposer.run_round(START, &[merging.clone(), (8, create_report(&[], &[1]))]), []);
    let reports = [merging, (6, create_report(&[1], &[2]))];
    assert_eq!(proposer.run_round(START, &reports), list_keys(&[1]));
    let answer = proposer.handle_report(START, &"late".into(), create_report(&[2], &[1]));
    assert_eq!(answer, Some(list_keys(&[1])));
}

fn create_push(number: u8) -> WriteGroup {
    let id = get_id(number);
    WriteGroup {
        items: [Item::Contribution(id)].into(),
        published_entries: [(id, None)].into(),
        added_ids: vec![id],
        is_mandatory: false,
    }
}

fn create_retraction(number: u8) -> WriteGroup {
    let items = [Item::Contribution(get_id(number))].into();
    WriteGroup { items, is_mandatory: true, ..WriteGroup::default() }
}

impl Follower {
    /// Returns a follower whose last merge was shared and ended at `end_time`.
    fn create_idle(end_time: Duration) -> Self {
        let mut follower = Self::default();
        follower.finish_shared_job(end_time);
        follower.set_pushes(end_time, &[], &[]);
        follower
    }

    fn finish_shared_job(&mut self, end_time: Duration) {
        self.finish_job_with_local_time(end_time, MERGE_TIME);
    }

    fn finish_job_with_local_time(&mut self, end_time: Duration, local_time: Duration) {
        let hash = Hash::default();
        let output = MergeOutput {
            set_digest: hash,
            model_hash: hash,
            is_copy: true,
            local_time: Some(local_time),
            shared_model_size: Some(1 << 30),
        };
        self.end_job(end_time, MERGE_TIME, Some(output));
    }

    fn set_pushes(&mut self, now: Duration, ready: &[u8], pending: &[u8]) {
        let groups = ready.iter().copied().map(create_push);
        let pending_ids = Vec::from_iter(pending.iter().map(|number| get_id(*number)));
        self.set_writes(now, groups.collect(), &pending_ids);
    }

    /// Returns an idle follower that has heard `cuts` at [`START`].
    fn create_lagging(cuts: &[&[u8]], ready: &[u8], pending: &[u8]) -> Self {
        let mut follower = Self::create_idle(Duration::ZERO);
        follower.finish_job_with_local_time(Duration::ZERO, CUT_TIMEOUTS.end);
        follower.set_pushes(Duration::ZERO, &[], &[]);
        follower.set_pushes(START, ready, pending);
        follower.send_report(START);
        cuts.iter().for_each(|cut| follower.handle_cut(START, &"a".into(), &list_keys(cut)));
        follower
    }

    fn publish_job(&mut self, end_time: Duration) {
        self.finish_job_with_local_time(end_time, CUT_TIMEOUTS.end);
        self.record_publication();
    }

    /// Returns the pushes that the job defers, if one starts.
    fn list_deferred(&mut self, now: Duration, is_receiving: bool) -> Option<Vec<u8>> {
        let deferred = self.select_deferred_writes(now, || is_receiving)?;
        Some(deferred.ids.iter().map(|id| id.0[0]).collect())
    }

    /// Returns the recipients of the report that is due.
    fn send_report(&mut self, now: Duration) -> String {
        let report = self.poll_report(
            now,
            MemberState { is_merging: false, is_blocked: false, is_receiving: || false },
        );
        let ranking = ["a", "b", "c"].map(Arc::from).into();
        report.map(|_| self.select_recipients(now, ranking).concat()).unwrap_or_default()
    }
}

#[test]
fn only_an_isolated_write_starts_without_a_cut() {
    for (end_time, ready, pending, is_receiving, expected) in [
        (Duration::ZERO, &[1][..], &[][..], false, Some(vec![])),
        (Duration::ZERO, &[1], &[], true, None),
        (Duration::ZERO, &[1], &[2], false, None),
        (Duration::ZERO, &[1, 2], &[], false, None),
        (START, &[1], &[], false, None),
    ] {
        let mut follower = Follower::create_idle(end_time);
        follower.set_pushes(START, ready, pending);
        assert_eq!(follower.list_deferred(START, is_receiving), expected);
    }
}

#[test]
fn a_member_that_lacks_a_payload_of_a_cut_merges_all_other_cuts_after_one_pause() {
    let mut follower = Follower::create_lagging(&[&[3, 4], &[1], &[2]], &[1, 2, 4, 5], &[3]);
    follower.handle_cut(START, &"b".into(), &list_keys(&[5]));
    assert_eq!(follower.list_deferred(START + MAX_PACING_INTERVAL - STEP, false), None);
    assert_eq!(follower.list_deferred(START + MAX_PACING_INTERVAL, false), Some(vec![5]));
}

#[test]
fn a_member_that_is_behind_merges_its_complete_cuts_at_once_and_passes_over_a_write_once() {
    let cuts: &[&[u8]] = &[&[1], &[2], &[3, 4], &[5], &[6]];
    let mut follower = Follower::create_lagging(cuts, &[1, 2, 4, 6], &[3, 5]);
    assert_eq!(follower.list_deferred(START, true), Some(vec![4, 6]));
    let end_time = START + MAX_PACING_INTERVAL;
    follower.publish_job(end_time);
    follower.set_pushes(end_time, &[3, 4, 6], &[5]);
    assert_eq!(follower.list_deferred(end_time, true), Some(vec![]));
}

#[test]
fn a_resumed_member_does_not_start_with_the_first_payload_that_arrives() {
    let mut follower = Follower::create_lagging(&[&[1, 2, 3]], &[], &[1, 2, 3]);
    let arrival_time = START + CUT_TIMEOUTS.start;
    follower.set_pushes(arrival_time, &[2], &[1, 3]);
    assert_eq!(follower.list_deferred(arrival_time, true), None);
    follower.set_pushes(arrival_time + STEP, &[1, 2, 3], &[]);
    assert_eq!(follower.list_deferred(arrival_time + STEP, true), Some(vec![]));
}

#[test]
fn a_member_whose_process_was_paused_reads_its_messages_for_one_pause() {
    for (gap, delay) in
        [(MIN_PROCESS_PAUSE - STEP, Duration::ZERO), (MIN_PROCESS_PAUSE, MAX_PACING_INTERVAL)]
    {
        let mut follower = Follower::create_lagging(&[&[1]], &[1], &[]);
        follower.record_event(START - gap);
        let first_delay = (0..200).map(|index| STEP * index).find(|delay| {
            follower.record_event(START + *delay);
            follower.list_deferred(START + *delay, false).is_some()
        });
        assert_eq!(first_delay, Some(delay));
    }
}

#[test]
fn a_process_pause_does_not_move_the_deadline_of_a_ready_write() {
    let mut follower = Follower::create_lagging(&[&[1, 2]], &[1], &[]);
    follower.record_event(START - MIN_PROCESS_PAUSE);
    let pause_time = START + MAX_PACING_INTERVAL - STEP;
    for now in [START, pause_time] {
        follower.record_event(now);
        assert_eq!(follower.list_deferred(now, false), None);
    }
    let resume_time = pause_time + MIN_PROCESS_PAUSE;
    follower.record_event(resume_time);
    follower.set_pushes(resume_time, &[1, 2], &[]);
    assert_eq!(follower.list_deferred(resume_time, false), Some(vec![]));
}

#[test]
fn only_a_job_with_a_set_of_its_own_is_abandoned_without_a_refusal() {
    for (cuts, expected) in [([&[1][..], &[2]], false), ([&[2], &[1]], true)] {
        let mut follower = Follower::create_lagging(&cuts, &[1], &[2]);
        let start_time = START + MAX_PACING_INTERVAL;
        assert_eq!(follower.list_deferred(start_time, true), Some(vec![]));
        assert!(!follower.poll_abandonment(start_time + MERGE_TIME));
        follower.set_pushes(start_time, &[1, 2], &[]);
        assert!(!follower.poll_abandonment(start_time + MERGE_TIME - STEP));
        assert_eq!(follower.poll_abandonment(start_time + MERGE_TIME), expected);
    }
}

#[test]
fn a_version_with_a_later_cut_leads_to_no_earlier_set_of_the_cell() {
    let mut follower = Follower::create_lagging(&[&[1], &[2], &[3]], &[3], &[1, 2]);
    let now = START + MAX_PACING_INTERVAL;
    assert_eq!(follower.list_deferred(now, true), Some(vec![]));
    follower.publish_job(now);
    follower.set_pushes(now, &[1], &[2]);
    assert_eq!(follower.list_deferred(now, true), None);
}

#[test]
fn a_retraction_of_a_member_that_is_behind_waits_for_no_pause() {
    let mut follower = Follower::create_lagging(&[&[1]], &[], &[1]);
    follower.set_writes(START, vec![create_retraction(2)], &[get_id(1)]);
    assert_eq!(follower.list_deferred(START, true), Some(vec![]));
}

#[test]
fn a_job_with_a_retraction_is_abandoned_at_most_once_for_each_version() {
    let mut follower = Follower::create_lagging(&[], &[], &[1]);
    let list_writes =
        |newest| Vec::from_iter((1..=newest).map(create_push).chain([create_retraction(9)]));
    follower.set_writes(START, list_writes(0), &[]);
    for (newest, expected) in [(1, true), (2, false), (3, true), (4, false)] {
        let now = START + STEP * u32::from(newest);
        assert_eq!(follower.list_deferred(now, true), Some(vec![]));
        follower.record_refusal();
        follower.set_writes(now, list_writes(newest), &[]);
        follower.handle_cut(now, &"a".into(), &list_keys(&[newest]));
        assert_eq!(follower.poll_abandonment(now), expected, "cut {newest}");
        if expected {
            follower.end_job(now, STEP, None);
        } else {
            follower.publish_job(now);
        }
    }
}

#[test]
fn refused_jobs_are_abandoned_for_complete_cuts_until_a_timeout() {
    let cuts: &[&[u8]] = &[&[1], &[2], &[3], &[4], &[5], &[6]];
    let mut follower = Follower::create_lagging(cuts, &[1, 6], &[2, 3, 4, 5]);
    assert_eq!(follower.list_deferred(START, true), Some(vec![6]));
    for (newest, delay, expected) in
        [(2, STEP, true), (3, CUT_TIMEOUTS.end / 2, true), (4, CUT_TIMEOUTS.end + STEP, false)]
    {
        let now = START + delay;
        follower.record_refusal();
        follower.set_pushes(
            now,
            &Vec::from_iter((1..=newest).chain([6])),
            &Vec::from_iter(newest + 1..6),
        );
        assert_eq!(follower.poll_abandonment(now), expected, "cut {newest}");
        if expected {
            follower.end_job(now, STEP, None);
            assert_eq!(follower.list_deferred(now, true), Some(vec![6]));
        }
    }
}

#[test]
fn one_refused_job_is_abandoned_once_the_member_holds_a_newer_cut() {
    let mut follower = Follower::create_idle(Duration::ZERO);
    follower.set_pushes(START, &[1], &[2, 3]);
    follower.send_report(START);
    follower.handle_cut(START, &"a".into(), &list_keys(&[1, 2, 3]));
    assert_eq!(follower.list_deferred(START + MAX_PACING_INTERVAL, false), Some(vec![]));
    follower.set_pushes(START, &[1, 2, 3], &[]);
    assert!(!follower.poll_abandonment(START));
    follower.record_refusal();
    for (ready, pending, expected) in [
        (&[1, 4][..], &[][..], false),
        (&[1, 2], &[3], false),
        (&[1, 2, 3], &[4], true),
        (&[1, 2, 3], &[], false),
    ] {
        follower.set_pushes(START, ready, pending);
        assert_eq!(follower.poll_abandonment(START), expected, "{ready:?}, {pending:?}");
    }
}

#[test]
fn a_refused_job_is_abandoned_while_the_payloads_of_later_cuts_keep_arriving() {
    let mut follower = Follower::create_idle(Duration::ZERO);
    follower.set_pushes(START, &[1], &[2]);
    follower.send_report(START);
    follower.handle_cut(START, &"a".into(), &list_keys(&[1, 2]));
    let now = START + MAX_PACING_INTERVAL;
    assert_eq!(follower.list_deferred(now, false), Some(vec![]));
    follower.record_refusal();
    let is_abandoned = (3..=8).any(|newest| {
        let writes = Vec::from_iter(1..=newest);
        follower.set_pushes(now, &writes[..writes.len() - 1], &[newest]);
        follower.handle_cut(now, &"a".into(), &list_keys(&writes));
        follower.poll_abandonment(now)
    });
    assert!(is_abandoned, "the member keeps merging alone");
}

#[test]
fn a_member_that_hears_no_cut_merges_all_its_writes_once_one_is_overdue() {
    let (mut follower, deadline) = (Follower::create_idle(START), START + CUT_TIMEOUTS.start);
    follower.set_pushes(START, &[1], &[]);
    follower.set_pushes(START + STEP, &[1, 2], &[]);
    assert_eq!(follower.list_deferred(deadline - STEP, false), None);
    assert_eq!(follower.list_deferred(deadline, false), Some(vec![]));
    follower.finish_shared_job(deadline + MERGE_TIME);
    assert_eq!(follower.list_deferred(deadline + MERGE_TIME, false), None);
    assert_eq!(follower.list_deferred(deadline + MERGE_TIME + CUT_ROUND_TRIP, false), Some(vec![]));
}

#[test]
fn a_deferred_write_stays_overdue_when_a_rollback_arrives() {
    let (mut follower, deadline) = (Follower::create_idle(START), START + CUT_TIMEOUTS.start);
    follower.set_pushes(START, &[1], &[]);
    let rollback = WriteGroup { items: [Item::Rollback].into(), ..WriteGroup::default() };
    (0..2).for_each(|_| follower.set_writes(START + STEP, vec![rollback.clone()], &[]));
    assert!(!follower.is_following());
    assert_eq!(follower.take_overdue_time(deadline + MERGE_TIME), MERGE_TIME);
    assert_eq!(follower.take_overdue_time(deadline + MERGE_TIME), Duration::ZERO);
}

#[test]
fn a_cut_gets_no_other_write_before_a_local_merge_would_have_ended() {
    let (mut follower, local_time) = (Follower::create_idle(Duration::ZERO), MERGE_TIME * 20);
    follower.finish_job_with_local_time(Duration::ZERO, local_time);
    follower.set_pushes(Duration::ZERO, &[], &[]);
    follower.set_pushes(START, &[1, 2], &[]);
    follower.send_report(START);
    follower.handle_cut(START + local_time - STEP, &"a".into(), &list_keys(&[2]));
    assert_eq!(follower.list_deferred(START + local_time - STEP, false), Some(vec![1]));
    assert_eq!(follower.list_deferred(START + local_time, false), Some(vec![]));
}

#[test]
fn the_timeout_of_a_write_to_a_slot_of_the_running_job_does_not_restart_at_its_publication() {
    let (mut follower, end_time) = (Follower::create_idle(Duration::ZERO), START + MERGE_TIME);
    follower.set_pushes(START, &[1], &[]);
    assert_eq!(follower.list_deferred(START, false), Some(vec![]));
    follower.finish_shared_job(end_time);
    follower.record_publication();
    follower.set_pushes(end_time, &[1], &[]);
    assert_eq!(follower.list_deferred(START + CUT_TIMEOUTS.start, false), Some(vec![]));
}

#[test]
fn the_timeout_of_a_write_includes_its_wait_for_the_first_shared_job() {
    let (mut follower, end_time) = (Follower::default(), START + MERGE_TIME);
    follower.finish_shared_job(end_time);
    follower.set_pushes(end_time, &[1], &[]);
    assert_eq!(follower.list_deferred(START + CUT_TIMEOUTS.start, false), Some(vec![]));
}

#[test]
fn a_silent_proposer_is_replaced_until_it_answers() {
    let mut follower = Follower::create_idle(Duration::ZERO);
    follower.set_pushes(START, &[1, 2], &[]);
    for (index, expected) in [(0, "a"), (1, "ab"), (2, "abc"), (3, "abc")] {
        assert_eq!(follower.send_report(START + PROPOSER_TIMEOUT * index), expected);
        assert_eq!(follower.is_following(), index < 3);
    }
    let now = START + PROPOSER_TIMEOUT * 4;
    follower.handle_cut(now, &"a".into(), &[]);
    assert_eq!(follower.send_report(now), "a");

    follower.set_pushes(now, &[], &[]);
    assert_eq!(follower.send_report(now), "a");
    assert_eq!(follower.send_report(now + START), "");
}

#[test]
fn a_ready_write_of_a_cut_waits_for_no_other_payload() {
    let mut follower = Follower::create_idle(Duration::ZERO);
    follower.set_pushes(START, &[1], &[2]);
    follower.send_report(START);
    follower.handle_cut(START, &"a".into(), &list_keys(&[1, 2]));
    let deferred = follower.list_deferred(START + MAX_PACING_INTERVAL, true);
    assert_eq!(deferred, Some(vec![]), "push 1 waits for the transfer of push 2");
}

/// An expected failure of promise 25. The README's known issues describe it.
#[test]
#[should_panic(expected = "waits for more than one pause")]
fn a_ready_write_waits_for_one_pause_while_other_members_lack_its_payload() {
    let (mut proposer, mut follower) = (Proposer::default(), Follower::default());
    follower.finish_job_with_local_time(START, CUT_TIMEOUTS.end);
    follower.set_pushes(START, &[1], &[]);
    let reports = [(13, create_report(&[1], &[])), (3, create_report(&[], &[1]))];
    let deadline = START + MAX_PACING_INTERVAL + CUT_ROUND_TRIP;
    for now in [START, deadline] {
        follower.send_report(now);
        follower.handle_cut(now, &"a".into(), &proposer.run_round(now, &reports));
    }
    assert!(follower.list_deferred(deadline, false).is_some(), "it waits for more than one pause");
}
