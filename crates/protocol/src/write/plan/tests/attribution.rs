//! Attribution changes nothing but what the audit shows.

use mergemesh_crdt::{Author, MAX_ATTRIBUTION_SIZE, MAX_RECORD_SIZE};

use super::*;
use crate::{MAX_MESSAGE_SIZE, Message, write::attribution::attribute_records};

/// Returns an author whose texts have the API's greatest lengths.
fn create_author() -> Author {
    let (subject, message) = (Some("s".repeat(256)), Some("m".repeat(1024)));
    Author { team: "t".repeat(64), is_admin: true, subject, message }
}

fn attribute_plan(
    node: &Node,
    request: &WriteRequest,
    author: &Author,
) -> Result<Vec<Record>, WriteError> {
    let mut records = node.plan_write(request)?.records;
    attribute_records(&mut records, &[], &node.records, request, author).map(|()| records)
}

fn find_message(record: &Record) -> Option<String> {
    record.decode_attribution()??.author.message
}

#[test]
fn one_record_of_a_write_has_its_author_and_a_retry_adds_none() {
    let (mut node, pool_id) = create_finalized_node();
    let contribution_id = mergemesh_types::derive_contribution_id(&BLOB.hash, 0);
    let deactivation = WriteRequest::Deactivate {
        pool_id,
        contribution_id,
        requester: create_requester("admin"),
        guard: SlotGuard { head: None, request_id: Some(BLOB.hash) },
    };
    for request in [
        create_push(pool_id, 0, "vision"),
        WriteRequest::Promote(create_promotion(&node, pool_id, 2, "serving").into()),
        deactivation,
        create_retraction(pool_id, contribution_id, "admin"),
        WriteRequest::SoftDeletePool { pool_id, revision: 0, head: None },
    ] {
        let plain = node.plan_write(&request).unwrap().records;
        let records = attribute_plan(&node, &request, &create_author()).unwrap();
        let new_records = records.iter().zip(&plain).filter(|(record, plain)| record != plain);
        assert_eq!(new_records.filter_map(|(record, _)| find_message(record)).count(), 1);
        let decode_record = |record: &Record| {
            let details = (record.decode_retraction_details(), record.decode_observed_sequence());
            (record.get_timestamp_ms(), record.decode_operation(), details)
        };
        assert!(records.iter().map(decode_record).eq(plain.iter().map(decode_record)));
        node.records.restore_records(&records);
        node.unix_ms += 1;
        let record_count = node.records.get_stored().get_count();
        let retry = attribute_plan(&node, &request, &Author::default()).unwrap();
        node.records.restore_records(&retry);
        assert_eq!(node.records.get_stored().get_count(), record_count, "{request:?}");
    }
}

#[test]
fn an_unfinalized_fleet_gets_plain_records_and_refuses_a_message() {
    let mut node = create_node(&[]);
    let request = create_push(create_pool(&mut node, 0).0, 0, "vision");
    let records = attribute_plan(&node, &request, &Author { message: None, ..create_author() });
    assert_eq!(records.unwrap(), node.plan_write(&request).unwrap().records);
    let error = attribute_plan(&node, &request, &create_author()).unwrap_err();
    assert!(error.to_string().contains("fleet finalize"), "{error}");
}

#[test]
fn the_largest_writes_still_fit_in_a_message() {
    let (node, pool_id) = create_finalized_node();
    let request = create_push(pool_id, 0, "vision");
    for (record_count, size, has_every_message) in
        [(63, MAX_RECORD_SIZE, false), (5000, 200, false), (1, MAX_RECORD_SIZE, true)]
    {
        let create_record = |revision| {
            let (payload_hash, team) = (BLOB.hash, "t".repeat(size - 72));
            Record::new(1, &Operation::Retract { pool_id, payload_hash, revision, team })
        };
        let mut records = Vec::from_iter((0..record_count).map(create_record));
        super::super::sizes::check_record_sizes(&records).unwrap();
        attribute_records(&mut records, &[], &node.records, &request, &create_author()).unwrap();
        assert!(records.iter().all(|it| it.decode_attribution().flatten().is_some()));
        assert!(records[0].as_bytes().len() <= size + MAX_ATTRIBUTION_SIZE);
        assert!(find_message(&records[0]).is_some());
        assert_eq!(records.iter().all(|it| find_message(it).is_some()), has_every_message);
        super::super::sizes::check_record_sizes(&records).unwrap();
        let mut bytes = Vec::new();
        Message::Records(records).encode(&mut bytes);
        assert!(bytes.len() <= MAX_MESSAGE_SIZE && Message::decode(&bytes).is_ok());
    }
}
