use std::{collections::BTreeSet, time::Duration};

use mergemesh_crdt::{Change, Operation, Record, derive_rollback_id, split_batch};
use mergemesh_types::{Hash, PayloadId};

use super::{
    PublishView, Publishers,
    tuning::{
        MAX_BLOCKED_RETRACTION_TIME, MAX_FAILURE_COUNT, MAX_UNSTORED_REMOVAL_TIME,
        MIN_OUTPACED_TIME, RETRY_DELAY,
    },
};
use crate::{
    Effect, LinkId, MergeFailure, MergeJob, MergeOutput, PoolProblem, UNAVAILABLE_TIMEOUT,
    blobs::Blobs,
    context::Context,
    records::Records,
    test_support::{
        advance_time, create_add_record, create_blobs, create_context, create_file, create_payload,
        create_peers, create_pool_record, create_records, create_retraction_record,
        create_slot_records, take_effects,
    },
    transfer::{TransferView, Transfers},
    wire::Availability,
};

const OUTPUT: MergeOutput = MergeOutput {
    set_digest: Hash([1; 32]),
    model_hash: Hash([2; 32]),
    is_copy: false,
    local_time: None,
    shared_model_size: None,
};

macro_rules! get_view {
    ($node:ident) => {
        PublishView {
            pools: $node.records.get_pools(),
            blobs: &$node.blobs,
            transfers: &$node.transfers,
        }
    };
}

mod lag;
mod partial_writes;
mod retraction_jobs;

/// A publisher of one pool, whose base the node holds. Payloads are named by their file numbers.
struct Node {
    context: Context,
    records: Records,
    blobs: Blobs,
    transfers: Transfers,
    publishers: Publishers,
    pool_id: Hash,
}

fn plan_rollback(
    set: &mergemesh_crdt::OrSet,
    target: &mergemesh_types::ContributionSet,
) -> Vec<mergemesh_crdt::SlotWrite> {
    set.plan_rollback(target, &set.assign_slots(target, &Default::default()).unwrap())
}

impl Node {
    /// Returns a node that has published `payloads`.
    fn new(payloads: &[u8]) -> Self {
        let (pool_id, creation) = create_pool_record(create_payload(0));
        let (context, records, mut blobs) =
            (create_context(), create_records(&[creation]), create_blobs());
        blobs.restore_file(create_file(0, 1));
        let (transfers, publishers) = Default::default();
        let mut node = Self { context, records, blobs, transfers, publishers, pool_id };
        assert!(node.publishers.start_publisher(
            &mut node.context,
            get_view!(node),
            pool_id,
            false
        ));
        payloads.iter().for_each(|number| node.push_payload(*number));
        assert_eq!(node.start_merge().as_deref(), Some(payloads));
        assert!(node.finish_merge(Ok(OUTPUT)));
        node
    }

    fn apply_record(&mut self, record: &Record) {
        for change in self.records.apply_record(record) {
            if let Change::Contributions(pool_id, change) = change {
                let view = get_view!(self);
                self.publishers.apply_change(self.context.now, view, &pool_id, change);
            }
        }
    }

    fn hold_payload(&mut self, number: u8) {
        self.blobs.restore_file(create_file(number, 1));
        let view = get_view!(self);
        self.publishers.update_blob(self.context.now, view, PayloadId(Hash([number; 32])));
    }

    fn fetch_payload(&mut self, number: u8) {
        let (peers, blobs) = (&create_peers(&[]), &self.blobs);
        let view = TransferView { peers, links: peers.get_links(), blobs, is_caught_up: true };
        self.transfers.fetch_blob(&self.context, view, create_payload(number));
    }

    /// Applies a complete search that has found no holder of a payload that is being fetched.
    fn report_absence(&mut self, number: u8) {
        let now = self.context.now;
        self.transfers.report_absence(now, &PayloadId(Hash([number; 32])));
        self.transfers.report_unavailable_blobs(now, &self.blobs, self.records.get_pools());
        advance_time(&mut self.context, 1000);
        self.run_tick();
    }

    fn write_slots(&mut self, selections: &[(&str, u8)]) {
        let selections: Vec<_> =
            selections.iter().map(|&(name, number)| (name, create_payload(number))).collect();
        for record in create_slot_records(self.records.get_pools(), self.pool_id, &selections) {
            self.apply_record(&record);
        }
    }

    /// Makes `payloads`, which must have been pushed, the live set.
    fn roll_back(&mut self, payloads: &[u8]) {
        self.write_rollback(payloads, derive_rollback_id(Hash::default()));
    }

    fn write_rollback(&mut self, payloads: &[u8], write_id: Hash) {
        let set = &self.records.get_pools().get_pool(&self.pool_id).unwrap().contributions;
        let get_entry = |number: &u8| set.get_saved(&Hash([*number; 32])).unwrap().contribution;
        let writes = plan_rollback(set, &payloads.iter().map(get_entry).collect());
        for part in split_batch(self.pool_id, write_id, writes) {
            self.apply_record(&Record::new(6, &Operation::WriteSlots(part)));
        }
    }

    /// Returns a node that has published payload 1 in slot `a`, and payload 2 in slot `b`.
    fn with_slots() -> Self {
        let mut node = Self::new(&[]);
        (1..=2).for_each(|number| node.hold_payload(number));
        node.write_slots(&[("a", 1), ("b", 2)]);
        assert_eq!(node.publish_version(), Some(vec![1, 2]));
        node
    }

    fn publish_version(&mut self) -> Option<Vec<u8>> {
        self.start_merge().inspect(|_| assert!(self.finish_merge(Ok(OUTPUT))))
    }

    fn push_payload(&mut self, number: u8) {
        self.hold_payload(number);
        self.apply_record(&create_add_record(self.pool_id, create_payload(number)));
    }

    fn create_retraction(&self, number: u8) -> Record {
        create_retraction_record(self.pool_id, create_payload(number))
    }

    fn schedule_merges(&mut self) {
        self.publishers.schedule_merges(
            &mut self.context,
            get_view!(self),
            self.records.get_gossip(),
            None,
        );
    }

    /// Returns the payloads of the job that starts, if one does.
    fn start_merge(&mut self) -> Option<Vec<u8>> {
        self.schedule_merges();
        let Some(Effect::Merge(job)) = take_effects(&mut self.context).pop() else { return None };
        let numbers: BTreeSet<_> =
            job.contributions.iter().map(|entry| entry.payload_hash.0[0]).collect();
        Some(numbers.into_iter().collect())
    }

    /// Returns whether the result is published.
    fn finish_merge(&mut self, result: Result<MergeOutput, MergeFailure>) -> bool {
        self.publishers.handle_merge_finished(
            &mut self.context,
            get_view!(self),
            &self.pool_id,
            result,
            self.records.get_gossip(),
        );
        matches!(take_effects(&mut self.context)[..], [Effect::Publish { .. }])
    }

    /// Returns the pool's stop cause after the tick.
    fn run_tick(&mut self) -> Option<PoolProblem> {
        let (view, sync_time) = (get_view!(self), Some(self.context.now));
        self.publishers.handle_tick(&mut self.context, view, sync_time);
        self.publishers.get_stop_cause(view, &self.pool_id)
    }

    /// Lets `duration` pass without a comparison of records, and returns the pool's problems.
    fn run_isolated_tick(&mut self, duration: Duration) -> Vec<PoolProblem> {
        self.context.now += duration;
        self.publishers.handle_tick(&mut self.context, get_view!(self), None);
        self.publishers.list_pool_problems(get_view!(self), &self.pool_id)
    }
}

#[test]
fn merges_only_held_payloads_and_coalesces_the_changes_during_a_merge() {
    let mut node = Node::new(&[]);
    node.apply_record(&create_add_record(node.pool_id, create_payload(1)));
    assert_eq!(node.start_merge(), None);
    node.hold_payload(1);
    assert_eq!(node.start_merge(), Some(vec![1]));
    node.push_payload(2);
    node.push_payload(3);
    assert_eq!(node.start_merge(), None);
    assert!(node.finish_merge(Ok(OUTPUT)));
    assert_eq!(node.start_merge(), Some(vec![1, 2, 3]));
}

#[test]
fn a_retraction_cancels_the_job() {
    let mut node = Node::new(&[1]);
    node.push_payload(2);
    node.start_merge();
    node.apply_record(&node.create_retraction(1));
    node.schedule_merges();
    assert_effects!(&mut node.context, [Effect::CancelMerge { .. }]);
    assert!(!node.finish_merge(Ok(OUTPUT)));
    assert_eq!(node.publish_version(), Some(vec![2]));
}

#[test]
fn a_retraction_that_is_not_stored_yet_discards_the_result() {
    let mut node = Node::new(&[1]);
    node.push_payload(2);
    node.start_merge();
    let retraction = node.create_retraction(1);
    node.records.store_records(&mut node.context, vec![retraction.clone()]);
    assert_effects!(&mut node.context, [Effect::StoreRecords(_)]);
    assert!(!node.finish_merge(Ok(OUTPUT)));
    assert_eq!(node.start_merge(), None);
    node.apply_record(&retraction);
    assert_eq!(node.publish_version(), Some(vec![2]));
}

#[test]
fn an_outpaced_pool_is_withdrawn_until_a_gap_between_retractions() {
    let mut node = Node::new(&[1, 2, 3, 4]);
    node.apply_record(&node.create_retraction(1));
    for (number, expected) in [(2, false), (3, true)] {
        assert!(node.start_merge().is_some());
        node.context.now += MIN_OUTPACED_TIME;
        node.apply_record(&node.create_retraction(number));
        let (result, gossip) = (Err(MergeFailure::Cancelled), node.records.get_gossip());
        let (context, view) = (&mut node.context, get_view!(node));
        node.publishers.handle_merge_finished(context, view, &node.pool_id, result, gossip);
        let is_withdrawn = matches!(take_effects(context)[..], [Effect::Withdraw { .. }]);
        assert_eq!((is_withdrawn, node.publishers.is_outpaced()), (expected, expected));
    }
    assert_eq!(node.publish_version(), Some(vec![4]));
    assert!(!node.publishers.is_outpaced());
}

#[test]
fn a_job_that_ends_long_after_its_cancellation_requests_a_pause_and_withdraws_no_version() {
    let mut node = Node::new(&[1, 2, 3, 4]);
    node.apply_record(&node.create_retraction(1));
    for number in [2, 3] {
        assert!(node.start_merge().is_some());
        node.apply_record(&node.create_retraction(number));
        node.context.now += 3 * MIN_OUTPACED_TIME;
        node.finish_merge(Err(MergeFailure::Cancelled));
        assert!(!node.publishers.is_outpaced());
        assert_eq!(
            Vec::from_iter(node.publishers.iter_starved_pools(node.context.now)),
            [node.pool_id]
        );
    }
    assert_eq!(node.publish_version(), Some(vec![4]));
    assert_eq!(node.publishers.iter_starved_pools(node.context.now).count(), 0);
}

/// Discards two jobs by retracting contributions that are published if `is_published`, and then loses a payload.
fn assert_pause_is_requested_after_repair(is_published: bool) {
    let mut node = Node::new(if is_published { &[1, 2, 3, 4] } else { &[1] });
    if is_published {
        node.apply_record(&node.create_retraction(4));
    } else {
        (2..=3).for_each(|number| node.push_payload(number));
    }
    for number in [2, 3] {
        assert!(node.start_merge().is_some());
        node.apply_record(&node.create_retraction(number));
        node.context.now += 3 * MIN_OUTPACED_TIME;
        node.finish_merge(Err(MergeFailure::Cancelled));
    }
    let count_request_seconds = |node: &mut Node, second_count: u64| {
        let requests = (0..second_count).filter(|_| {
            advance_time(&mut node.context, 1000);
            node.run_tick();
            node.publishers.iter_starved_pools(node.context.now).count() == 1
        });
        requests.count() as u64
    };
    assert_eq!(count_request_seconds(&mut node, 1), 1);
    let (file, timeout_seconds) = (create_file(1, 1), crate::write::MAX_RETRACTION_DELAY.as_secs());
    let mut request_seconds = Vec::new();
    for _ in 0..2 {
        node.blobs.demote_file(file);
        node.fetch_payload(1);
        node.publishers.update_blob(node.context.now, get_view!(node), file.get_payload_id());
        assert_eq!(count_request_seconds(&mut node, 2 * timeout_seconds), 0);
        node.hold_payload(1);
        request_seconds.push(count_request_seconds(&mut node, 2 * timeout_seconds));
    }
    assert!((1..timeout_seconds).contains(&request_seconds[0]), "{request_seconds:?}");
    assert_eq!(request_seconds[1], 0, "a second repair must not renew the expired request");
}

#[test]
fn a_pause_for_published_contributions_is_requested_after_a_long_repair() {
    assert_pause_is_requested_after_repair(true);
}

#[test]
fn a_pause_for_unpublished_contributions_is_requested_after_a_long_repair() {
    assert_pause_is_requested_after_repair(false);
}

#[test]
fn the_wait_of_a_shared_merge_does_not_delay_the_withdrawal_of_an_outpaced_pool() {
    let (mut node, local_time) = (Node::new(&[1, 2, 3]), Duration::from_millis(300));
    node.push_payload(4);
    node.start_merge();
    node.context.now += Duration::from_secs(5);
    assert!(node.finish_merge(Ok(MergeOutput { local_time: Some(local_time), ..OUTPUT })));
    node.apply_record(&node.create_retraction(1));
    for (number, duration, expected) in
        [(2, local_time, false), (3, MIN_OUTPACED_TIME + local_time, false), (4, local_time, true)]
    {
        assert!(node.start_merge().is_some());
        node.context.now += duration;
        node.apply_record(&node.create_retraction(number));
        node.finish_merge(Err(MergeFailure::Cancelled));
        assert_eq!(node.publishers.is_outpaced(), expected);
    }
}

#[test]
fn a_snapshot_keeps_its_payloads_while_a_removal_is_late_but_not_once_it_is_refused() {
    let mut node = Node::with_slots();
    node.publishers.handle_snapshot_updated(&node.pool_id, 1);
    node.hold_payload(3);
    node.write_slots(&[("a", 3)]);
    assert_eq!(node.publish_version(), Some(vec![2, 3]));
    node.publishers.set_unstored_removals(&mut node.context, &[(node.pool_id, Hash::default())]);
    let is_needed = |has_refused_records| {
        let (now, pools) = (node.context.now, node.records.get_pools());
        node.publishers.is_needed_by_merge(
            now,
            pools,
            has_refused_records,
            &PayloadId(Hash([1; 32])),
        )
    };
    assert_eq!([false, true].map(is_needed), [true, false]);
}

#[test]
fn a_retracted_payload_is_needed_until_a_snapshot_without_it_exists() {
    let mut node = Node::new(&[1]);
    node.apply_record(&node.create_retraction(1));
    node.start_merge();
    node.finish_merge(Ok(OUTPUT));
    for (job_number, expected) in [(1, true), (2, false)] {
        node.publishers.handle_snapshot_updated(&node.pool_id, job_number);
        assert_eq!(
            node.publishers.is_needed_by_merge(
                node.context.now,
                node.records.get_pools(),
                false,
                &PayloadId(Hash([1; 32]))
            ),
            expected
        );
    }
}

#[test]
fn a_lost_payload_pauses_merges_with_an_alarm_until_a_search_finds_no_holder() {
    let (mut node, file, peers) = (Node::new(&[1, 2]), create_file(1, 1), create_peers(&[]));
    node.blobs.demote_file(file);
    let view = TransferView {
        peers: &peers,
        links: peers.get_links(),
        blobs: &node.blobs,
        is_caught_up: true,
    };
    node.transfers.fetch_blob(&node.context, view, file.blob.get_payload());
    node.publishers.update_blob(node.context.now, get_view!(node), file.get_payload_id());
    node.context.now = 10 * UNAVAILABLE_TIMEOUT;
    node.transfers.report_unavailable_blobs(
        node.context.now,
        &node.blobs,
        node.records.get_pools(),
    );
    node.run_tick();
    assert_eq!(node.start_merge(), None);
    let problems = node.publishers.list_pool_problems(get_view!(node), &node.pool_id);
    assert_eq!(problems, [PoolProblem::PayloadDelayed(file.get_payload_id())]);
    node.report_absence(1);
    assert_eq!(node.start_merge(), Some(vec![2]));
    let problems = node.publishers.list_pool_problems(get_view!(node), &node.pool_id);
    assert_eq!(problems, [PoolProblem::PayloadUnavailable(file.get_payload_id())]);
}

#[test]
fn a_published_payload_that_only_the_disk_refuses_stops_the_pool_and_stays_in_its_version() {
    let (mut node, file, peers) = (Node::new(&[1, 2]), create_file(1, 1), create_peers(&[1]));
    node.blobs.demote_file(file);
    node.publishers.update_blob(node.context.now, get_view!(node), file.get_payload_id());
    for now in [UNAVAILABLE_TIMEOUT, 3 * UNAVAILABLE_TIMEOUT] {
        let (context, transfers, blobs) = (&mut node.context, &mut node.transfers, &node.blobs);
        let view =
            TransferView { peers: &peers, links: peers.get_links(), blobs, is_caught_up: true };
        transfers.fetch_blob(context, view, file.blob.get_payload());
        context.now = now;
        let entries = vec![(file.blob, Availability::Complete)];
        transfers.handle_have(context, view, LinkId(1), entries);
        transfers.schedule_transfers(context, view, |_| false);
        let Some(Effect::CreateFile(partial_file)) = take_effects(context).pop() else {
            panic!("no file was created")
        };
        transfers.handle_no_space_for_file(context, partial_file, true);
        transfers.report_unavailable_blobs(now, blobs, node.records.get_pools());
    }
    assert_eq!(node.run_tick(), Some(PoolProblem::DiskFull));
    assert_eq!(node.start_merge(), None);
    node.hold_payload(1);
    node.push_payload(3);
    assert_eq!((node.run_tick(), node.start_merge()), (None, Some(vec![1, 2, 3])));
}

#[test]
fn an_invalid_payload_is_left_out_at_once() {
    let mut node = Node::new(&[1]);
    node.push_payload(2);
    node.start_merge();
    node.finish_merge(Err(MergeFailure::InvalidPayload(PayloadId(Hash([2; 32])))));
    assert_eq!(node.start_merge(), Some(vec![1]));
}

#[test]
fn a_stopped_pool_is_served_until_its_version_has_a_retracted_contribution() {
    let mut node = Node::new(&[1]);
    node.push_payload(2);
    for _ in 0..MAX_FAILURE_COUNT {
        assert_eq!(node.run_tick(), None);
        assert!(node.start_merge().is_some());
        node.finish_merge(Err(MergeFailure::DiskFull));
        assert_eq!(node.start_merge(), None);
        node.context.now += RETRY_DELAY;
    }
    assert_eq!(node.run_tick(), Some(PoolProblem::DiskFull));
    assert_effects!(&mut node.context, []);
    node.apply_record(&node.create_retraction(1));
    node.run_tick();
    assert_effects!(&mut node.context, [Effect::Withdraw { .. }]);
}

#[test]
fn an_unstored_removal_does_not_hide_a_lack_of_space_for_models() {
    let mut node = Node::new(&[1]);
    node.push_payload(2);
    for _ in 0..MAX_FAILURE_COUNT {
        assert!(!node.publishers.lacks_space(get_view!(node)));
        assert!(node.start_merge().is_some());
        node.finish_merge(Err(MergeFailure::DiskFull));
        node.context.now += RETRY_DELAY;
    }
    let publisher = node.publishers.publishers.get_mut(&node.pool_id).unwrap();
    for _ in 0..2 {
        publisher.set_unstored_removals(&mut node.context, [Hash([1; 32])].into_iter());
        node.context.now += MAX_UNSTORED_REMOVAL_TIME;
    }
    let stop_cause = node.publishers.get_stop_cause(get_view!(node), &node.pool_id);
    assert_eq!(stop_cause, Some(PoolProblem::RemovalNotStored));
    assert!(node.publishers.lacks_space(get_view!(node)));
}

#[test]
fn an_outvoted_model_is_withdrawn_and_rebuilt_until_a_peer_confirms_it() {
    let mut node = Node::new(&[1]);
    let [report] = node.publishers.list_version_reports(node.context.now)[..] else {
        panic!("expected one report")
    };
    let correct_output = MergeOutput { model_hash: Hash([3; 32]), ..OUTPUT };
    let reports =
        [crate::VersionReport { model_hash: correct_output.model_hash.get_prefix(), ..report }];
    for address in ["a", "b"] {
        node.publishers.compare_versions(&mut node.context, &address.into(), &reports);
    }
    node.run_tick();
    node.schedule_merges();
    assert_effects!(
        &mut node.context,
        [Effect::Withdraw { .. }, Effect::Merge(MergeJob { must_rebuild: true, .. })]
    );
    assert!(!node.finish_merge(Ok(correct_output)));

    node.publishers.compare_versions(&mut node.context, &"a".into(), &reports);
    node.run_tick();
    node.start_merge();
    assert!(node.finish_merge(Ok(correct_output)));
}

#[test]
fn a_slot_keeps_its_contribution_until_the_next_is_held_and_cancels_no_job() {
    let mut node = Node::with_slots();
    node.write_slots(&[("a", 3)]);
    node.push_payload(4);
    assert_eq!(node.start_merge(), Some(vec![1, 2, 4]));
    node.hold_payload(3);
    node.schedule_merges();
    assert!(node.finish_merge(Ok(OUTPUT)));
    let is_in_version = |node: &Node| {
        node.publishers.is_in_version(node.records.get_pools(), &PayloadId(Hash([1; 32])))
    };
    assert!(is_in_version(&node));
    assert_eq!(node.publish_version(), Some(vec![2, 3, 4]));
    assert!(!is_in_version(&node));
}

#[test]
fn a_job_gets_the_time_of_the_failed_jobs_since_the_last_version() {
    let mut node = Node::new(&[]);
    let results = [Err(MergeFailure::Other), Err(MergeFailure::Other), Ok(OUTPUT), Ok(OUTPUT)];
    for (number, (result, expected_seconds)) in (1..).zip(results.into_iter().zip([0, 2, 4, 0])) {
        node.push_payload(number);
        node.schedule_merges();
        assert_effects!(&mut node.context, [Effect::Merge(MergeJob { discarded_time, .. })]
            if discarded_time.as_secs() == expected_seconds);
        advance_time(&mut node.context, 2000);
        node.finish_merge(result);
        advance_time(&mut node.context, 1000);
    }
}

#[test]
fn a_replaced_payload_of_a_failed_job_is_in_no_version() {
    let mut node = Node::with_slots();
    (3..=4).for_each(|number| node.hold_payload(number));
    node.write_slots(&[("a", 3)]);
    assert_eq!(node.start_merge(), Some(vec![2, 3]));
    node.write_slots(&[("a", 4)]);
    let is_in_version = |node: &Node| {
        node.publishers.is_in_version(node.records.get_pools(), &PayloadId(Hash([3; 32])))
    };
    assert!(is_in_version(&node));
    assert!(!node.finish_merge(Err(MergeFailure::Other)));
    assert!(!is_in_version(&node));
}

#[test]
fn the_retraction_of_a_replaced_contribution_discards_the_job_that_has_it() {
    let mut node = Node::with_slots();
    node.push_payload(4);
    node.start_merge();
    node.write_slots(&[("a", 3)]);
    node.apply_record(&node.create_retraction(1));
    assert!(!node.finish_merge(Ok(OUTPUT)));
    assert_eq!(node.publish_version(), Some(vec![2, 4]));
}

#[test]
fn a_slot_is_empty_if_its_new_contribution_is_retracted_but_not_if_that_is_unavailable() {
    let mut node = Node::with_slots();
    node.write_slots(&[("a", 3)]);
    node.write_slots(&[("b", 4)]);
    node.apply_record(&node.create_retraction(3));
    node.run_tick();
    assert_eq!(node.publish_version(), Some(vec![2]));
    node.fetch_payload(4);
    node.context.now += 2 * UNAVAILABLE_TIMEOUT;
    node.report_absence(4);
    assert!(node.transfers.is_absent(&PayloadId(Hash([4; 32]))));
    node.push_payload(5);
    assert_eq!(node.publish_version(), Some(vec![2, 5]));
    node.hold_payload(4);
    assert_eq!(node.publish_version(), Some(vec![4, 5]));
}

fn publish_after_resubmission(revision: u32) -> Option<Vec<u8>> {
    let mut node = Node::with_slots();
    let selections = [("a", create_payload(3))];
    let records = create_slot_records(node.records.get_pools(), node.pool_id, &selections);
    node.apply_record(&records[1]);
    assert_eq!(node.start_merge(), None);
    let Some(Operation::Stage(mut stage)) = records[0].decode_operation() else {
        panic!("the first record is not the staging")
    };
    stage.add.revision = revision;
    node.apply_record(&Record::new(6, &Operation::Stage(stage)));
    node.publish_version()
}

#[test]
fn a_resubmission_shows_that_a_winner_without_any_record_is_retracted() {
    assert_eq!(publish_after_resubmission(1), Some(vec![2]));
    assert_eq!(publish_after_resubmission(64), Some(vec![2]));
}

#[test]
#[should_panic(expected = "the slot shows the predecessor")]
fn a_winner_is_retracted_after_any_number_of_resubmissions() {
    assert_eq!(publish_after_resubmission(65), Some(vec![2]), "the slot shows the predecessor");
}

#[test]
fn a_rollback_is_published_together_and_delays_no_other_write() {
    let mut node = Node::with_slots();
    node.write_slots(&[("a", 3), ("b", 4)]);
    node.roll_back(&[1, 2]);
    assert_eq!(node.publish_version(), None);
    node.hold_payload(3);
    node.roll_back(&[3, 4]);
    node.push_payload(5);
    assert_eq!(node.publish_version(), Some(vec![1, 2, 5]));
    node.hold_payload(4);
    assert_eq!(node.publish_version(), Some(vec![3, 4, 5]));
}

#[test]
fn a_slot_awaits_its_lost_payload_although_another_slot_serves_the_target_of_its_rollback() {
    let mut node = Node::with_slots();
    node.write_slots(&[("c", 1)]);
    node.hold_payload(3);
    node.write_slots(&[("a", 3)]);
    assert_eq!(node.publish_version(), Some(vec![1, 2, 3]));

    // The rollback gives slot `a` payload 1 again, and waits for payload 4 of slot `b`.
    node.write_slots(&[("b", 4)]);
    let set = &node.records.get_pools().get_pool(&node.pool_id).unwrap().contributions;
    let get_entry = |number: u8| set.get_saved(&Hash([number; 32])).unwrap().contribution;
    let mut writes = plan_rollback(set, &[1, 4].map(get_entry).into_iter().collect());
    assert_eq!(writes.len(), 1);
    writes[0].previous_id = Some(get_entry(3).contribution_id);
    (writes[0].action, writes[0].contribution_id) =
        (mergemesh_crdt::SlotAction::Select, get_entry(1).contribution_id);
    for part in split_batch(node.pool_id, derive_rollback_id(Hash::default()), writes) {
        node.apply_record(&Record::new(6, &Operation::WriteSlots(part)));
    }
    assert_eq!(node.publish_version(), None);

    let file = create_file(3, 1);
    node.blobs.demote_file(file);
    node.publishers.update_blob(node.context.now, get_view!(node), file.get_payload_id());
    assert_eq!(node.publish_version(), None);
    node.hold_payload(4);
    assert_eq!(node.publish_version(), Some(vec![1, 4]));
}

#[test]
fn a_rollback_is_published_only_with_the_earlier_writes_that_its_target_has() {
    let mut node = Node::with_slots();
    node.write_slots(&[("a", 3)]);
    node.roll_back(&[3]);
    node.context.now += RETRY_DELAY;
    node.apply_record(&create_add_record(node.pool_id, create_payload(4)));
    let is_published = |node: &Node| {
        let set = &node.records.get_pools().get_pool(&node.pool_id).unwrap().contributions;
        let batch = set.find_batch(derive_rollback_id(Hash::default())).unwrap();
        let write = set.iter_batch_writes(batch).next().unwrap();
        node.publishers.is_slot_write_published(node.records.get_pools(), &node.pool_id, &write)
    };
    node.push_payload(5);
    assert_eq!((node.publish_version(), is_published(&node)), (Some(vec![1, 2, 5]), false));
    node.hold_payload(3);
    assert_eq!((node.publish_version(), is_published(&node)), (Some(vec![3, 5]), true));
}

#[test]
fn a_rollback_without_a_tag_in_its_write_id_is_published_together() {
    let mut node = Node::with_slots();
    node.write_slots(&[("a", 3), ("b", 4)]);
    node.write_slots(&[("a", 1), ("b", 2)]);
    node.hold_payload(3);
    node.write_rollback(&[3, 4], Hash::default());
    node.push_payload(5);
    assert_eq!(node.publish_version(), Some(vec![1, 2, 5]));
    node.hold_payload(4);
    assert_eq!(node.publish_version(), Some(vec![3, 4, 5]));
}

/// A fork's records arrive in any order, so its pool can start before one of its adds.
#[test]
fn a_pool_that_starts_with_an_incomplete_rollback_waits_for_its_missing_add() {
    let mut node = Node::new(&[]);
    node.publishers = Publishers::default();
    let selections = [("a", create_payload(1)), ("b", create_payload(2))];
    let records = create_slot_records(node.records.get_pools(), node.pool_id, &selections);
    let Some(Operation::WriteSlots(batch)) = records[2].decode_operation() else {
        panic!("the last record is not the batch")
    };
    for part in split_batch(node.pool_id, derive_rollback_id(Hash::default()), batch.writes) {
        node.apply_record(&Record::new(6, &Operation::WriteSlots(part)));
    }
    node.apply_record(&records[0]);
    node.hold_payload(1);
    node.publishers.start_publisher(&mut node.context, get_view!(node), node.pool_id, false);
    assert_eq!(node.start_merge(), None);
    node.apply_record(&records[1]);
    assert_eq!(node.start_merge(), None);
    node.hold_payload(2);
    assert_eq!(node.publish_version(), Some(vec![1, 2]));
}

#[test]
fn a_pool_that_starts_with_an_incomplete_rollback_does_not_show_only_its_deactivation() {
    let mut source = Node::new(&[]);
    let mut list_records = |name, number| {
        let selections = [(name, create_payload(number))];
        let records = create_slot_records(source.records.get_pools(), source.pool_id, &selections);
        records.iter().for_each(|record| source.apply_record(record));
        records
    };
    let [first, second, third] =
        [("a", 1), ("a", 2), ("b", 3)].map(|(name, number)| list_records(name, number));
    let set = &source.records.get_pools().get_pool(&source.pool_id).unwrap().contributions;
    let version = [set.get_saved(&Hash([1; 32])).unwrap().contribution].into_iter().collect();
    let rollback_id = derive_rollback_id(Hash::default());
    let rollback = split_batch(source.pool_id, rollback_id, plan_rollback(set, &version)).remove(0);

    let mut node = Node::new(&[]);
    node.publishers = Publishers::default();
    second.iter().chain(&third).for_each(|record| node.apply_record(record));
    node.apply_record(&Record::new(6, &Operation::WriteSlots(rollback)));
    (2..=3).for_each(|number| node.hold_payload(number));
    node.publishers.start_publisher(&mut node.context, get_view!(node), node.pool_id, false);
    assert_eq!(node.start_merge(), None);
    first.iter().for_each(|record| node.apply_record(record));
    node.hold_payload(1);
    assert_eq!(node.publish_version(), Some(vec![1]));
}

#[test]
fn a_first_version_does_not_undo_a_rollback_while_a_later_one_waits() {
    let mut node = Node::with_slots();
    node.write_slots(&[("b", 4)]);
    node.write_slots(&[("b", 2)]);
    node.hold_payload(3);
    node.write_slots(&[("a", 3)]);
    node.roll_back(&[1, 2]);
    // The node has lost its last version, so it cannot know that it had published the rollback.
    node.publishers = Publishers::default();
    node.publishers.start_publisher(&mut node.context, get_view!(node), node.pool_id, true);
    node.roll_back(&[1, 4]);
    assert_eq!(node.start_merge(), None);
    node.hold_payload(4);
    assert_eq!(node.publish_version(), Some(vec![1, 4]));
}

#[test]
fn a_restored_pool_is_not_published_until_its_live_payloads_are_held() {
    let mut node = Node::with_slots();
    node.apply_record(&create_add_record(node.pool_id, create_payload(3)));
    node.publishers.remove_publisher(&mut node.context, node.records.get_pools(), node.pool_id);
    node.blobs.demote_file(create_file(1, 1));
    node.publishers.start_publisher(&mut node.context, get_view!(node), node.pool_id, false);
    node.apply_record(&create_add_record(node.pool_id, create_payload(4)));
    for number in [1, 3] {
        assert_eq!(node.start_merge(), None);
        node.hold_payload(number);
    }
    assert_eq!(node.publish_version(), Some(vec![1, 2, 3]));
}

#[test]
fn a_retraction_withdraws_the_version_while_a_lost_payload_permits_no_other() {
    let mut node = Node::new(&[1, 2]);
    node.blobs.demote_file(create_file(1, 1));
    node.fetch_payload(1);
    node.publishers.update_blob(node.context.now, get_view!(node), PayloadId(Hash([1; 32])));
    node.apply_record(&node.create_retraction(2));
    node.context.now += 2 * MAX_BLOCKED_RETRACTION_TIME;
    node.run_tick();
    node.schedule_merges();
    assert_effects!(&mut node.context, [Effect::Withdraw { .. }]);
    node.hold_payload(1);
    assert_eq!(node.publish_version(), Some(vec![1]));
}

#[test]
fn a_plain_push_stays_if_its_replacement_arrives_before_its_move_to_the_slot() {
    let (mut node, mut writer) = (Node::new(&[1]), Node::new(&[1]));
    writer.write_slots(&[("a", 1)]);
    let selections = [("a", create_payload(2))];
    for record in create_slot_records(writer.records.get_pools(), node.pool_id, &selections) {
        node.apply_record(&record);
    }
    node.push_payload(3);
    assert_eq!(node.publish_version(), Some(vec![1, 3]));
    node.hold_payload(2);
    assert_eq!(node.publish_version(), Some(vec![2, 3]));
}

#[test]
fn after_a_start_a_missing_head_is_awaited_until_a_later_one_is_held() {
    let mut node = Node::with_slots();
    node.write_slots(&[("a", 3)]);
    node.publishers.start_publisher(&mut node.context, get_view!(node), node.pool_id, true);
    node.fetch_payload(3);
    node.write_slots(&[("a", 4)]);
    assert_eq!(node.start_merge(), None);
    assert!(
        node.publishers.is_waiting_for_payload(node.records.get_pools(), &PayloadId(Hash([3; 32])))
    );
    node.hold_payload(4);
    assert_eq!(node.publish_version(), Some(vec![2, 4]));
}
