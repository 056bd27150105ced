//! Searches of node 0, whose members answer as each test prescribes.

use std::sync::Arc;

use mergemesh_types::{StoredBlob, StoredForm};

use super::*;
use crate::{
    GONE_TIMEOUT, LinkId, Member, UNAVAILABLE_TIMEOUT,
    blobs::Blobs,
    peers::Peers,
    test_support::{
        advance_time, create_blobs, create_context, create_identity, create_payload, create_peers,
        create_records,
    },
    wire::hash_address,
};

const PAYLOAD_ID: PayloadId = PayloadId(Hash([1; 32]));

/// A node that fetches one payload.
struct Node {
    context: Context,
    peers: Peers,
    blobs: Blobs,
    transfers: Transfers,
}

macro_rules! get_view {
    ($node:ident) => {
        TransferView {
            peers: &$node.peers,
            links: $node.peers.get_links(),
            blobs: &$node.blobs,
            is_caught_up: true,
        }
    };
}

/// Returns the row of the member `index`, which has caught up.
fn create_row(index: u64, is_holder: bool) -> QueryRow {
    create_row_of_member(index, is_holder, true)
}

fn create_row_of_member(index: u64, is_holder: bool, is_caught_up: bool) -> QueryRow {
    let identity = create_identity(index);
    let answer = SearchAnswer {
        member_key: hash_address(&identity.address),
        is_caught_up,
        held_indexes: is_holder.then_some(0).into_iter().collect(),
    };
    QueryRow { node_id: identity.node_id, value: postcard::to_stdvec(&answer).unwrap() }
}

fn create_rows(member_count: u64) -> Vec<QueryRow> {
    (0..member_count).map(|index| create_row(index, false)).collect()
}

impl Node {
    /// `down_count` further members are marked down.
    fn new(member_count: u64, down_count: u64) -> Self {
        let (context, peers, blobs) = (create_context(), create_peers(&[]), create_blobs());
        let mut node = Self { context, peers, blobs, transfers: Transfers::default() };
        let create_member = |index| {
            let down_at_ms = (index >= member_count).then_some(0);
            Arc::new(Member { down_at_ms, ..Member::new(create_identity(index), 0) })
        };
        let members = (1..member_count + down_count).map(create_member).collect();
        node.peers.merge_members(&node.context, LinkId(1), members);
        node.transfers.fetch_blob(&node.context, get_view!(node), create_payload(1));
        node
    }

    /// Answers each search with `rows` until `end_time`, and returns the actions that result.
    fn run_until(
        &mut self,
        end_time: Duration,
        is_recalled: bool,
        rows: &[QueryRow],
    ) -> Vec<SearchAction> {
        let (records, mut results) = (create_records(&[]), Vec::new());
        while self.context.now <= end_time {
            advance_time(&mut self.context, 400);
            let (context, view) = (&mut self.context, get_view!(self));
            for action in self.transfers.start_due_searches(
                context,
                view,
                is_recalled.then_some(&PAYLOAD_ID).into_iter(),
            ) {
                match action {
                    SearchAction::StartQuery { query_id, .. } => {
                        results.extend(self.transfers.finish_search(context, view, query_id, rows))
                    }
                    dial => results.push(dial),
                }
            }
            self.transfers.report_unavailable_blobs(context.now, &self.blobs, records.get_pools());
        }
        results
    }

    fn is_gone(&self) -> bool {
        self.transfers.is_gone(&self.blobs, self.context.now, &PAYLOAD_ID, GONE_TIMEOUT)
    }
}

fn create_dial(excluded_indexes: impl Iterator<Item = u64>) -> SearchAction {
    let node_ids = excluded_indexes.map(|index| create_identity(index).node_id).collect();
    SearchAction::Dial(MemberFilter::LiveExceptNodeIds(node_ids))
}

#[test]
fn a_payload_is_gone_after_the_timeout_if_every_member_that_is_up_lacks_it() {
    let mut node = Node::new(5, 20);
    node.run_until(GONE_TIMEOUT - Duration::from_secs(1), true, &create_rows(5));
    assert!(!node.is_gone());
    node.run_until(GONE_TIMEOUT, true, &create_rows(5));
    assert!(node.is_gone());
    // A later request needs a later search.
    node.context.now += GONE_TIMEOUT;
    assert!(!node.is_gone());
}

#[test]
fn the_only_holder_among_600_members_is_dialed() {
    let (mut node, mut rows) = (Node::new(600, 0), create_rows(600));
    rows[417] = create_row(417, true);
    let actions = node.run_until(Duration::from_secs(2), true, &rows);
    assert_eq!(actions, [create_dial((0..600).filter(|index| *index != 417))]);
    node.run_until(3 * UNAVAILABLE_TIMEOUT, true, &rows);
    assert!(!node.is_gone() && !node.transfers.is_absent(&PAYLOAD_ID));
}

#[test]
fn a_silent_member_is_dialed_and_prevents_every_conclusion() {
    for is_recalled in [true, false] {
        let mut node = Node::new(5, 0);
        let actions = node.run_until(3 * UNAVAILABLE_TIMEOUT, is_recalled, &create_rows(4));
        assert_eq!(actions.first(), Some(&create_dial(0..4)));
        assert!(!node.is_gone() && !node.transfers.is_absent(&PAYLOAD_ID));
    }
}

#[test]
fn a_search_needs_two_other_nodes_that_have_caught_up() {
    let catching_up =
        vec![create_row(0, false), create_row(1, false), create_row_of_member(2, false, false)];
    let mut cloned = create_rows(3);
    cloned[2].node_id = cloned[1].node_id;
    for (rows, expected) in [
        (create_rows(1), false),
        (create_rows(2), false),
        (catching_up, false),
        (cloned, false),
        (create_rows(3), true),
    ] {
        let mut node = Node::new(rows.len() as u64, 3);
        node.run_until(3 * UNAVAILABLE_TIMEOUT, false, &rows);
        assert_eq!(node.transfers.is_absent(&PAYLOAD_ID), expected, "{rows:?}");
    }
}

#[test]
fn one_background_search_informs_the_other_nodes_and_is_not_repeated() {
    let (mut origin, mut other, rows) = (Node::new(600, 0), Node::new(600, 0), create_rows(600));
    let actions = origin.run_until(10 * UNAVAILABLE_TIMEOUT, false, &rows);
    let [SearchAction::StartQuery { question, .. }] = &actions[..] else {
        panic!("expected one report, but got {actions:?}")
    };
    other.context.now = UNAVAILABLE_TIMEOUT;
    assert_eq!(other.transfers.answer_search(other.context.now, get_view!(other), question), None);
    assert!(!other.transfers.is_absent(&PAYLOAD_ID));
    other.run_until(UNAVAILABLE_TIMEOUT, false, &[]);
    assert!(other.transfers.is_absent(&PAYLOAD_ID));
}

#[test]
fn a_predecessor_is_skipped_without_a_timeout() {
    let mut node = Node::new(4, 0);
    node.transfers.fetch_predecessor(&node.context, get_view!(node), create_payload(1));
    node.run_until(Duration::from_secs(2), false, &create_rows(4));
    assert!(node.transfers.is_absent(&PAYLOAD_ID));
}

#[test]
fn only_a_background_search_postpones_that_of_another_node() {
    for is_background in [false, true] {
        let mut node = Node::new(4, 0);
        let question = SearchQuestion::ListHolders { payload_ids: vec![PAYLOAD_ID], is_background };
        let (now, question) = (Duration::from_secs(100), postcard::to_stdvec(&question).unwrap());
        node.transfers.answer_search(now, get_view!(node), &question).unwrap();
        let search = &node.transfers.table.get(&PAYLOAD_ID).unwrap().supply.search;
        assert_eq!(search.next_background_search > now, is_background);
    }
}

#[test]
fn a_holder_of_a_malformed_form_is_no_holder() {
    let form = StoredForm::Encoded { payload: create_payload(1), base: None };
    let blob = StoredBlob { hash: Hash([9; 32]), size: 9, form };
    let mut rows = create_rows(3);
    rows[1] = create_row(1, true);
    for failure_count in [1, 2] {
        let mut node = Node::new(3, 0);
        let forms = &mut node.transfers.table.get_mut(&PAYLOAD_ID).unwrap().malformed_forms;
        (0..failure_count).for_each(|_| forms.record_failed_decoding(&blob));
        forms.record_holder(create_identity(1).node_id, &blob);
        node.run_until(GONE_TIMEOUT, true, &rows);
        assert_eq!(node.is_gone(), failure_count == 2);
    }
}
