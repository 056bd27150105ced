//! A retraction does not wait for the merge of other writes.

use std::time::Duration;

use super::{Node, OUTPUT};
use crate::{
    Effect, MergeFailure,
    test_support::{create_payload, create_slot_records, take_effects},
};

impl Node {
    fn retract_payload(&mut self, number: u8) {
        self.apply_record(&self.create_retraction(number));
    }

    /// Returns whether the running job is cancelled, and then ends it.
    pub(super) fn finish_cancelled_merge(&mut self) -> bool {
        self.schedule_merges();
        let is_cancelled =
            matches!(take_effects(&mut self.context)[..], [Effect::CancelMerge { .. }]);
        is_cancelled && !self.finish_merge(Err(MergeFailure::Cancelled))
    }
}

#[test]
fn a_retraction_is_published_before_the_pushes_of_the_job_that_it_cancels() {
    let mut node = Node::new(&[1, 2]);
    (3..=4).for_each(|number| node.push_payload(number));
    assert_eq!(node.start_merge(), Some(vec![1, 2, 3, 4]));
    node.push_payload(5);
    node.retract_payload(1);
    assert!(!node.finish_merge(Err(MergeFailure::Cancelled)));
    assert_eq!(node.publish_version(), Some(vec![2]));
    assert_eq!(node.publishers.count_unpublished_contributions(&node.pool_id), 3);
    assert_eq!(node.publish_version(), Some(vec![2, 3, 4, 5]));
    assert_eq!(node.start_merge(), None);
}

#[test]
fn the_job_of_a_retraction_keeps_replaced_contributions_until_they_are_retracted() {
    let mut node = Node::with_slots();
    (3..=5).for_each(|number| node.hold_payload(number));
    [("b", 3), ("c", 4), ("d", 5)].iter().for_each(|write| node.write_slots(&[*write]));
    node.retract_payload(1);
    assert_eq!(node.start_merge(), Some(vec![2]));
    node.retract_payload(2);
    assert!(!node.finish_merge(Ok(OUTPUT)));
    // Slot `b` has a successor, so no version may have it empty.
    assert_eq!(node.publish_version(), Some(vec![3]));
    assert_eq!(node.publish_version(), Some(vec![3, 4, 5]));
    assert_eq!(node.start_merge(), None);
}

#[test]
fn the_job_of_a_retraction_advances_every_slot_of_the_successor_and_no_burst() {
    let mut node = Node::with_slots();
    (4..=5).for_each(|number| node.push_payload(number));
    node.hold_payload(3);
    ["a", "b"].iter().for_each(|slot_name| node.write_slots(&[(slot_name, 3)]));
    node.retract_payload(1);
    assert_eq!(node.publish_version(), Some(vec![3]));
    assert_eq!(node.publish_version(), Some(vec![3, 4, 5]));
}

#[test]
fn the_job_of_a_retraction_defers_a_contribution_that_has_left_its_slot_earlier() {
    for (is_published, expected) in [(false, vec![2]), (true, vec![1, 2])] {
        let mut node = Node::with_slots();
        (3..=4).for_each(|number| node.hold_payload(number));
        node.write_slots(&[("a", 3)]);
        assert_eq!(node.publish_version(), Some(vec![2, 3]));
        node.write_slots(&[("c", 1)]);
        if is_published {
            assert_eq!(node.publish_version(), Some(vec![1, 2, 3]));
            node.write_slots(&[("c", 4)]);
        }
        (5..=6).for_each(|number| node.push_payload(number));
        node.retract_payload(3);
        assert_eq!(node.publish_version(), Some(expected));
    }
}

#[test]
fn the_job_of_a_retraction_defers_a_contribution_that_is_only_staged_for_its_slot() {
    let mut node = Node::with_slots();
    let selections = [("a", create_payload(3))];
    let records = create_slot_records(node.records.get_pools(), node.pool_id, &selections);
    node.apply_record(&records[0]);
    (3..=5).for_each(|number| node.push_payload(number));
    node.retract_payload(1);
    assert_eq!(node.publish_version(), Some(vec![2]));
}

#[test]
fn the_job_of_a_retraction_defers_a_slot_for_which_its_contribution_is_only_staged() {
    let mut node = Node::with_slots();
    node.push_payload(3);
    assert_eq!(node.publish_version(), Some(vec![1, 2, 3]));
    let selections = [("a", create_payload(3))];
    let records = create_slot_records(node.records.get_pools(), node.pool_id, &selections);
    node.apply_record(&records[0]);
    node.hold_payload(4);
    node.write_slots(&[("a", 4)]);
    (5..=6).for_each(|number| node.push_payload(number));
    node.retract_payload(3);
    assert_eq!(node.publish_version(), Some(vec![1, 2]));
}

#[test]
fn the_job_of_a_retraction_splits_no_rollback() {
    let mut node = Node::with_slots();
    (3..=4).for_each(|number| node.hold_payload(number));
    node.write_slots(&[("a", 3), ("b", 4)]);
    assert_eq!(node.publish_version(), Some(vec![3, 4]));
    node.roll_back(&[1, 2]);
    (5..=6).for_each(|number| node.push_payload(number));
    node.retract_payload(3);
    assert_eq!(node.publish_version(), Some(vec![1, 2, 5, 6]));
}

#[test]
fn a_retraction_returns_no_replaced_contribution_to_a_slot_that_a_waiting_rollback_empties() {
    let mut node = Node::with_slots();
    node.hold_payload(3);
    node.write_slots(&[("a", 3)]);
    assert_eq!(node.publish_version(), Some(vec![2, 3]));
    node.write_slots(&[("b", 4)]);
    node.roll_back(&[4]);
    assert_eq!(node.publish_version(), None);
    node.retract_payload(3);
    assert_eq!(node.publish_version(), Some(vec![2]));
    node.hold_payload(4);
    assert_eq!(node.publish_version(), Some(vec![4]));
}

#[test]
fn a_job_follows_that_of_a_retraction_even_if_the_deferred_pushes_are_retracted() {
    let mut node = Node::new(&[1, 2]);
    (3..=4).for_each(|number| node.push_payload(number));
    node.retract_payload(1);
    assert_eq!(node.publish_version(), Some(vec![2]));
    (3..=4).for_each(|number| node.retract_payload(number));
    assert_eq!(node.publish_version(), Some(vec![2]));
    assert_eq!(node.start_merge(), None);
}

#[test]
fn a_stream_of_retractions_defers_pushes_for_one_version() {
    let mut node = Node::new(&[1, 2, 3]);
    (4..=5).for_each(|number| node.push_payload(number));
    for (number, expected) in [(1, vec![2, 3]), (2, vec![3, 4, 5])] {
        node.retract_payload(number);
        assert_eq!(node.start_merge(), Some(expected));
        node.context.now += Duration::from_secs(1);
        assert!(node.finish_merge(Ok(OUTPUT)));
    }
    (6..=7).for_each(|number| node.push_payload(number));
    node.retract_payload(4);
    assert_eq!(node.publish_version(), Some(vec![3, 5]));
}

#[test]
fn a_retraction_cancels_a_burst_that_has_the_successor() {
    let mut node = Node::with_slots();
    node.hold_payload(3);
    node.write_slots(&[("a", 3)]);
    (4..=5).for_each(|number| node.push_payload(number));
    assert_eq!(node.start_merge(), Some(vec![2, 3, 4, 5]));
    node.retract_payload(1);
    assert!(node.finish_cancelled_merge());
    assert_eq!(node.publish_version(), Some(vec![2, 3]));
    assert_eq!(node.publish_version(), Some(vec![2, 3, 4, 5]));
}

#[test]
fn a_retraction_cancels_no_short_job_that_has_the_successor() {
    let mut node = Node::with_slots();
    node.hold_payload(3);
    node.write_slots(&[("a", 3)]);
    node.push_payload(4);
    assert_eq!(node.start_merge(), Some(vec![2, 3, 4]));
    (5..=6).for_each(|number| node.push_payload(number));
    node.retract_payload(1);
    assert!(!node.finish_cancelled_merge());
    assert!(node.finish_merge(Ok(OUTPUT)));
}

#[test]
fn spaced_retractions_alternate_with_a_long_burst_and_withdraw_no_version() {
    let (mut node, second) = (Node::new(&[1, 2, 3, 4]), Duration::from_secs(1));
    (5..=6).for_each(|number| node.push_payload(number));
    for number in 1..=4 {
        node.retract_payload(number);
        if number > 1 {
            assert_eq!(node.start_merge(), Some(Vec::from_iter(number + 1..=6)));
            for expected in [false, false, true] {
                node.context.now += second;
                assert_eq!(node.finish_cancelled_merge(), expected);
            }
            assert!(!node.publishers.is_outpaced());
        }
        assert_eq!(node.start_merge(), Some(Vec::from_iter(number + 1..=4)));
        node.context.now += second;
        assert!(node.finish_merge(Ok(OUTPUT)));
    }
    assert_eq!(node.publish_version(), Some(vec![5, 6]));
}

#[test]
fn pushes_whose_merge_is_no_longer_than_that_of_a_retraction_are_deferred_only_once() {
    let (mut node, second) = (Node::new(&[1, 2, 3]), Duration::from_secs(1));
    (4..=5).for_each(|number| node.push_payload(number));
    node.retract_payload(1);
    // Every merge takes 5 s, and the retractions are 9 s apart.
    assert_eq!(node.start_merge(), Some(vec![2, 3]));
    node.context.now += 5 * second;
    assert!(node.finish_merge(Ok(OUTPUT)));
    assert_eq!(node.start_merge(), Some(vec![2, 3, 4, 5]));
    node.context.now += 4 * second;
    node.retract_payload(2);
    assert!(node.finish_cancelled_merge());
    assert_eq!(node.start_merge(), Some(vec![3, 4, 5]));
    for _ in 0..5 {
        node.context.now += second;
        assert!(!node.finish_cancelled_merge());
    }
    assert!(node.finish_merge(Ok(OUTPUT)));
}
