//! A retraction waits for the merge of few other writes, and starves none.

use std::time::Duration;

use super::{Node, OUTPUT};
use crate::{Effect, MergeFailure, test_support::take_effects};

impl Node {
    fn retract_payload(&mut self, number: u8) {
        self.apply_record(&self.create_retraction(number));
    }

    /// Pushes the payloads at distinct times, which gives them an order.
    pub(super) fn push_payloads(&mut self, numbers: impl IntoIterator<Item = u8>) {
        for number in numbers {
            self.context.now += Duration::from_millis(1);
            self.push_payload(number);
        }
    }

    fn replace_payload(&mut self, slot_name: &str, number: u8) {
        self.context.now += Duration::from_millis(1);
        self.hold_payload(number);
        self.write_slots(&[(slot_name, number)]);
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
fn a_retraction_is_published_with_only_the_oldest_push_of_the_job_that_it_cancels() {
    let mut node = Node::new(&[1, 2]);
    node.push_payloads([4, 3]);
    assert_eq!(node.start_merge(), Some(vec![1, 2, 3, 4]));
    node.push_payloads([5]);
    node.retract_payload(1);
    assert!(!node.finish_merge(Err(MergeFailure::Cancelled)));
    assert_eq!(node.publish_version(), Some(vec![2, 4]));
    assert_eq!(node.publishers.count_unpublished_contributions(&node.pool_id), 2);
    assert_eq!(node.publish_version(), Some(vec![2, 3, 4, 5]));
    assert_eq!(node.start_merge(), None);
}

#[test]
fn the_job_of_a_retraction_keeps_replaced_contributions_until_they_are_retracted() {
    let mut node = Node::with_slots();
    node.push_payloads([4, 5]);
    node.replace_payload("b", 3);
    node.retract_payload(1);
    assert_eq!(node.start_merge(), Some(vec![2, 4]));
    node.retract_payload(2);
    assert!(!node.finish_merge(Ok(OUTPUT)));
    // Slot `b` has a successor, so no version may have it empty.
    assert_eq!(node.publish_version(), Some(vec![3, 4]));
    assert_eq!(node.publish_version(), Some(vec![3, 4, 5]));
    assert_eq!(node.start_merge(), None);
}

#[test]
fn the_job_of_a_retraction_advances_every_slot_of_the_successor_and_no_burst() {
    let mut node = Node::with_slots();
    node.push_payloads(4..=6);
    node.replace_payload("a", 3);
    node.replace_payload("b", 3);
    node.retract_payload(1);
    assert_eq!(node.publish_version(), Some(vec![3, 4]));
    assert_eq!(node.publish_version(), Some(vec![3, 4, 5, 6]));
}

#[test]
fn the_job_of_a_retraction_splits_no_rollback() {
    for (retracted_number, expected) in [(3, &[1, 2, 6, 7][..]), (5, &[3, 4, 6])] {
        let mut node = Node::with_slots();
        node.replace_payload("a", 3);
        node.replace_payload("b", 4);
        node.push_payload(5);
        assert_eq!(node.publish_version(), Some(vec![3, 4, 5]));
        node.roll_back(if retracted_number == 5 { &[1, 2, 5] } else { &[1, 2] });
        node.push_payloads(6..=7);
        node.retract_payload(retracted_number);
        assert_eq!(node.publish_version().as_deref(), Some(expected));
    }
}

#[test]
fn a_job_follows_that_of_a_retraction_even_if_the_deferred_pushes_are_retracted() {
    let mut node = Node::new(&[1, 2]);
    node.push_payloads(3..=4);
    node.retract_payload(1);
    assert_eq!(node.publish_version(), Some(vec![2, 3]));
    node.retract_payload(4);
    assert_eq!(node.publish_version(), Some(vec![2, 3]));
    assert_eq!(node.start_merge(), None);
}

#[test]
fn under_a_stream_of_retractions_each_version_has_pushes_and_the_fourth_has_all() {
    let mut node = Node::new(&[1, 2, 3, 4, 5]);
    node.push_payloads(11..=50);
    for (number, last_number) in [(1, 15), (2, 23), (3, 36), (4, 50)] {
        node.retract_payload(number);
        let expected = Vec::from_iter((number + 1..=5).chain(11..=last_number));
        assert_eq!(node.publish_version(), Some(expected));
    }
    node.push_payloads(51..=52);
    node.retract_payload(5);
    assert_eq!(node.publish_version(), Some(Vec::from_iter(11..=51)));
}

#[test]
fn a_retraction_cancels_a_burst_that_has_the_successor() {
    let mut node = Node::with_slots();
    node.replace_payload("a", 3);
    node.push_payloads(4..=6);
    assert_eq!(node.start_merge(), Some(vec![2, 3, 4, 5, 6]));
    node.context.now += Duration::from_secs(60);
    node.retract_payload(1);
    assert!(node.finish_cancelled_merge());
    assert_eq!(node.publish_version(), Some(vec![2, 3, 4]));
    assert_eq!(node.publish_version(), Some(vec![2, 3, 4, 5, 6]));
}

#[test]
fn a_retraction_cancels_no_short_job_that_has_the_successor() {
    let mut node = Node::with_slots();
    node.replace_payload("a", 3);
    node.push_payloads([4]);
    assert_eq!(node.start_merge(), Some(vec![2, 3, 4]));
    node.push_payloads(5..=6);
    node.retract_payload(1);
    assert!(!node.finish_cancelled_merge());
    assert!(node.finish_merge(Ok(OUTPUT)));
}

#[test]
fn spaced_retractions_during_a_long_burst_withdraw_no_version() {
    // Each push takes 1 s to merge, and a retraction cancels each job of all pushes after 3 s.
    let (mut node, second) = (Node::new(&[1, 2, 3, 4]), Duration::from_secs(1));
    node.push_payloads(11..=22);
    for (number, push_count, last_number) in [(1, 1, 11), (2, 2, 13), (3, 4, 17), (4, 5, 22)] {
        assert_eq!(node.start_merge(), Some(Vec::from_iter((number..=4).chain(11..=22))));
        node.context.now += 3 * second;
        node.retract_payload(number);
        assert!(node.finish_cancelled_merge());
        let expected = Vec::from_iter((number + 1..=4).chain(11..=last_number));
        assert_eq!(node.start_merge(), Some(expected));
        node.context.now += push_count * second;
        assert!(node.finish_merge(Ok(OUTPUT)));
        assert!(!node.publishers.is_outpaced());
    }
    assert_eq!(node.start_merge(), None);
}
