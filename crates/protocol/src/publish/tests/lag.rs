//! The lag is the age of the oldest stored write that the version does not reflect.

use mergemesh_types::Hash;

use super::{Node, OUTPUT};
use crate::test_support::{
    advance_time, create_add_record, create_payload, create_retraction_record,
};

#[test]
fn a_push_counts_until_it_or_a_later_one_of_its_slot_is_published() {
    let get_lag = |node: &Node| node.publishers.get_lag(node.context.now, &node.pool_id).as_secs();
    let mut node = Node::new(&[]);
    for number in 1..=4 {
        node.write_slots(&[("a", number)]);
        advance_time(&mut node.context, 1000);
    }
    assert_eq!(get_lag(&node), 4);
    for (number, expected_lag) in [(1, 3), (4, 0)] {
        node.hold_payload(number);
        assert_eq!(node.publish_version(), Some(vec![number]));
        assert_eq!(get_lag(&node), expected_lag);
    }
}

#[test]
fn a_long_backlog_spaces_the_jobs_of_pushes_but_not_that_of_a_retraction() {
    use crate::{publish::tuning::JOB_INTERVAL_PER_PAGE, rotation::MONITORED_PAGE_LENGTH};

    let mut node = Node::new(&[1]);
    for number in 0..2 * MONITORED_PAGE_LENGTH {
        let payload =
            mergemesh_types::BlobRef { hash: Hash::hash_bytes(&number.to_le_bytes()), size: 1 };
        node.apply_record(&create_add_record(node.pool_id, payload));
    }
    node.push_payload(2);
    assert_eq!(node.start_merge(), None);
    node.context.now += 2 * JOB_INTERVAL_PER_PAGE;
    assert_eq!(node.start_merge(), Some(vec![1, 2]));
    assert!(node.finish_merge(Ok(OUTPUT)));
    node.apply_record(&create_retraction_record(node.pool_id, create_payload(1)));
    assert_eq!(node.start_merge(), Some(vec![2]));
}
