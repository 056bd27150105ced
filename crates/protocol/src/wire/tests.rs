use super::{
    member::Member,
    message::{Message, ReplicaStatus},
};
use crate::test_support::create_identity;

#[test]
fn keeps_the_position_of_each_message_in_the_encoding() {
    let cases = [
        (Message::Probe { number: 300 }, vec![1, 0xac, 2]),
        (Message::Release { write_id: 5 }, vec![11, 5]),
        (
            Message::ReplicaStatus {
                write_id: 5,
                poll_ms: 6,
                status: ReplicaStatus::DiskFull,
                unobserved_records: Vec::new(),
            },
            vec![12, 5, 6, 4, 0],
        ),
        (Message::SyncRejected { step: 7 }, vec![21, 7]),
    ];
    for (message, expected) in cases {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        assert_eq!(bytes, expected);
        assert_eq!(Message::decode(&bytes), Ok(message));
        assert!(Message::decode(&bytes[..bytes.len() - 1]).is_err());
    }
}

#[test]
fn a_mark_outranks_its_incarnation_and_a_refutation_outranks_the_mark() {
    let member = Member::new(create_identity(1), 4);
    let mark = Member { down_at_ms: Some(0), ..member.clone() };
    let refutation = Member::new(create_identity(1), 5);
    assert!(
        [member, mark, refutation]
            .is_sorted_by(|left, right| left.get_precedence() < right.get_precedence())
    );
}
