//! A retraction does not wait for the merge of other writes.

use std::time::Duration;

use super::{Node, OUTPUT};
use crate::MergeFailure;

impl Node {
    fn retract_payload(&mut self, number: u8) {
        self.apply_record(&self.create_retraction(number));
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
    node.write_slots(&[("b", 3), ("c", 4), ("d", 5)]);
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
fn a_stream_of_retractions_defers_pushes_for_a_bounded_time() {
    let mut node = Node::new(&[1, 2, 3]);
    (4..=5).for_each(|number| node.push_payload(number));
    for (number, expected) in [(1, vec![2, 3]), (2, vec![3]), (3, vec![4, 5])] {
        node.retract_payload(number);
        assert_eq!(node.start_merge(), Some(expected));
        node.context.now += Duration::from_secs(1);
        assert!(node.finish_merge(Ok(OUTPUT)));
    }
    (6..=7).for_each(|number| node.push_payload(number));
    node.retract_payload(4);
    assert_eq!(node.publish_version(), Some(vec![5]));
}
