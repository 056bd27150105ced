//! The lag is the age of the oldest stored write that the version does not reflect.

use super::Node;
use crate::test_support::advance_time;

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
