use std::{collections::BTreeSet, time::Duration};

use mergemesh_types::{BlobFile, BlobRef, Hash, StoredBlob, StoredForm};

use super::{
    WriteView,
    coordinator::{Coordinator, FinishedWrite, WriteOutput},
    error::WriteError,
    replica::{CommitOutcome, Leases},
    request::{Requester, WriteRequest},
};
use crate::{
    LinkId, Message, Now, REPLICA_COUNT, RequestId, Summary,
    blobs::Blobs,
    context::Context,
    peers::{Link, Peers},
    records::Records,
    test_support::{
        FIRST_REMOTE_INDEX, advance_time, create_add_record, create_blobs, create_context,
        create_file, create_identity, create_payload, create_peers, create_pool_record,
        create_records, take_messages,
    },
    transfer::{TransferView, Transfers},
    wire::{LeasedBlob, ReplicaStatus},
};

use super::select_intended_replicas;

mod exemptions;
mod guards;
mod regions;

const WRITE_ID: RequestId = 7;

/// What a write reads, on a node that knows one pool.
struct Node {
    peers: Peers,
    records: Records,
    blobs: Blobs,
    transfers: Transfers,
    pool_id: Hash,
}

impl Node {
    fn new(peer_indexes: &[u64]) -> Self {
        let (pool_id, creation) = create_pool_record(create_payload(1));
        let (peers, records) = (create_peers(peer_indexes), create_records(&[creation]));
        Self { peers, records, blobs: create_blobs(), transfers: Transfers::default(), pool_id }
    }

    fn get_view(&self) -> WriteView<'_> {
        let Self { peers, records, blobs, transfers, .. } = self;
        WriteView { peers, links: peers.get_links(), records, blobs, transfers, is_caught_up: true }
    }

    fn start_push(&self, context: &mut Context) -> Coordinator {
        self.start_push_of(context, create_payload(2))
    }

    fn start_push_of(&self, context: &mut Context, payload: BlobRef) -> Coordinator {
        let request = WriteRequest::Push {
            pool_id: self.pool_id,
            payload,
            revision: Some(0),
            weight: None,
            label: None,
            details: Default::default(),
            requester: Requester { team: "t".into(), is_admin: false },
        };
        let mut coordinator = Coordinator::default();
        let output =
            coordinator.start_write(context, self.get_view(), WRITE_ID, request, Duration::ZERO);
        assert!(matches!(output, WriteOutput::Planned { .. }), "{output:?}");
        assert!(
            self.advance_write(&mut coordinator, context, &[], ReplicaStatus::Failed).is_none()
        );
        coordinator
    }

    /// Delivers `status` from each of `links`, and returns the write's end if that follows.
    fn advance_write(
        &self,
        coordinator: &mut Coordinator,
        context: &mut Context,
        links: &[u64],
        status: ReplicaStatus,
    ) -> Option<FinishedWrite> {
        for &link in links {
            let poll_ms = context.now.as_millis() as u64;
            assert!(coordinator.record_status(
                context.now,
                LinkId(link),
                WRITE_ID,
                poll_ms,
                status
            ));
        }
        if let Some(WriteOutput::Finished(finished)) =
            coordinator.advance_write(context, self.get_view(), WRITE_ID)
        {
            return Some(finished);
        }
        coordinator.poll_replicas(context, self.get_view(), WRITE_ID);
        None
    }
}

fn take_prepared_links(context: &mut Context) -> BTreeSet<u64> {
    let messages = take_messages(context).into_iter();
    messages
        .filter(|(_, message)| matches!(message, Message::Prepare { .. }))
        .map(|(link, _)| link)
        .collect()
}

#[test]
fn commits_after_three_nodes_are_prepared_and_acknowledges_after_three_commits() {
    let (context, node) = (&mut create_context(), Node::new(&[1, 2]));
    let coordinator = &mut node.start_push(context);
    assert_eq!(take_prepared_links(context), [1, 2].into());
    assert!(node.advance_write(coordinator, context, &[0, 1], ReplicaStatus::Prepared).is_none());
    assert_eq!(take_messages(context), []);
    assert!(node.advance_write(coordinator, context, &[2], ReplicaStatus::Prepared).is_none());
    assert!(matches!(
        take_messages(context)[..],
        [(_, Message::Commit { .. }), (_, Message::Commit { .. })]
    ));
    assert!(node.advance_write(coordinator, context, &[0, 1], ReplicaStatus::Committed).is_none());
    let finished =
        node.advance_write(coordinator, context, &[2], ReplicaStatus::Committed).unwrap();
    let expected = BTreeSet::from([0, 1, 2].map(|index| create_identity(index).node_id));
    assert_eq!(BTreeSet::from(finished.result.unwrap().replicas), expected);
}

#[test]
fn a_lost_quorum_is_a_refusal_in_phase_one_and_an_unknown_outcome_in_phase_two() {
    let cases: [(&[u64], _); 2] = [
        (&[0, 1], WriteError::Refused { available_count: 2 }),
        (&[0, 1, 2], WriteError::OutcomeUnknown { committed_count: 0 }),
    ];
    for (prepared_links, expected) in cases {
        let (context, node) = (&mut create_context(), Node::new(&[1, 2]));
        let coordinator = &mut node.start_push(context);
        node.advance_write(coordinator, context, prepared_links, ReplicaStatus::Prepared);
        let finished = (0..100).find_map(|_| {
            advance_time(context, 50);
            node.advance_write(coordinator, context, &[], ReplicaStatus::Failed)
        });
        let FinishedWrite { result, is_refused, .. } = finished.unwrap();
        assert_eq!((result, is_refused), (Err(expected), prepared_links.len() < REPLICA_COUNT));
    }
}

#[test]
fn a_write_waits_for_a_decode_queue_but_not_for_a_stuck_or_hung_replica() {
    let cases = [(ReplicaStatus::Preparing { progress: 1 }, 30), (ReplicaStatus::Decoding, 630)];
    for (status, expected_seconds) in cases {
        let (context, node) = (&mut create_context(), Node::new(&[1, 2]));
        let coordinator = &mut node.start_push(context);
        let finished = (0..10_000).find_map(|_| {
            advance_time(context, 250);
            node.advance_write(coordinator, context, &[0, 1], ReplicaStatus::Prepared)
                .or_else(|| node.advance_write(coordinator, context, &[2], status))
        });
        assert!(finished.unwrap().is_refused);
        assert!(context.now.as_secs().abs_diff(expected_seconds) <= 1, "{:?}", context.now);
    }
}

#[test]
fn a_replica_is_hedged_later_if_the_hedge_must_decode_the_upload() {
    let (payload, receiving) = (
        BlobRef { size: 1_000_000_000, ..create_payload(2) },
        ReplicaStatus::Preparing { progress: 1 },
    );
    let canonical = StoredBlob::for_payload(payload);
    let encoded = StoredBlob { form: StoredForm::Encoded { payload, base: None }, ..canonical };
    for (blob, status, expected_ms) in [
        (canonical, receiving, 350),
        (encoded, receiving, 950),
        (encoded, ReplicaStatus::Decoding, 2850),
    ] {
        let (context, mut node) = (&mut create_context(), Node::new(&[1, 2, 3]));
        node.blobs.hold_file(context, BlobFile { blob, file_id: 1 }, true);
        let coordinator = &mut node.start_push_of(context, payload);
        let links = Vec::from_iter(take_prepared_links(context));
        while take_prepared_links(context).iter().all(|link| links.contains(link)) {
            node.advance_write(coordinator, context, &[0, links[0]], ReplicaStatus::Prepared);
            advance_time(context, 50);
            node.advance_write(coordinator, context, &[links[1]], status);
        }
        assert_eq!(context.now.as_millis(), expected_ms);
    }
}

#[test]
fn a_stuck_replica_does_not_prolong_a_write_by_repeating_its_progress_over_new_links() {
    let (context, mut node) = (&mut create_context(), Node::new(&[1, 2]));
    let coordinator = &mut node.start_push(context);
    let mut link = 2;
    let finished = (0..10_000).find_map(|tick| {
        advance_time(context, 250);
        // Node 2 fails and reconnects every 10 s, and then fetches one chunk again.
        if tick > 0 && tick % 40 == 0 {
            coordinator.record_status(
                context.now,
                LinkId(link),
                WRITE_ID,
                0,
                ReplicaStatus::Failed,
            );
            node.peers.remove_link(context, LinkId(link));
            link += 1;
            assert!(node.peers.open_link(context, LinkId(link), create_identity(2), None));
            let summary = Summary { is_caught_up: true, ..Summary::default() };
            node.peers.record_summary(LinkId(link), &summary, context.now);
        }
        let status = ReplicaStatus::Preparing { progress: u64::from(tick % 40 > 0) };
        node.advance_write(coordinator, context, &[0, 1], ReplicaStatus::Prepared)
            .or_else(|| node.advance_write(coordinator, context, &[link], status))
    });
    assert!(finished.unwrap().is_refused);
    assert_eq!(context.now.as_secs(), 40);
}

#[test]
fn a_full_disk_is_not_the_cause_of_a_refusal_if_three_other_nodes_answer() {
    for (links, is_disk_full) in [(&[0, 1, 2][..], false), (&[0, 1], true)] {
        let (context, node) = (&mut create_context(), Node::new(&[1, 2, FIRST_REMOTE_INDEX]));
        let coordinator = &mut node.start_push(context);
        let stuck = ReplicaStatus::Preparing { progress: 1 };
        node.advance_write(coordinator, context, &[0, 1, 2], stuck);
        node.advance_write(coordinator, context, &[FIRST_REMOTE_INDEX], ReplicaStatus::DiskFull);
        let finished = (0..1000).find_map(|_| {
            advance_time(context, 250);
            node.advance_write(coordinator, context, links, stuck)
        });
        let error = finished.unwrap().result.unwrap_err();
        assert_eq!(matches!(error, WriteError::DiskFull { .. }), is_disk_full, "{error:?}");
    }
}

#[test]
fn commits_in_its_region_and_acknowledges_once_another_region_has_committed() {
    let (context, node) = (&mut create_context(), Node::new(&[1, 2, FIRST_REMOTE_INDEX]));
    let coordinator = &mut node.start_push(context);
    assert_eq!(take_prepared_links(context), [1, 2, FIRST_REMOTE_INDEX].into());
    let remote = &[FIRST_REMOTE_INDEX];
    node.advance_write(coordinator, context, remote, ReplicaStatus::Preparing { progress: 0 });
    node.advance_write(coordinator, context, &[0, 1, 2], ReplicaStatus::Prepared);
    assert!(matches!(
        take_messages(context)[..],
        [(_, Message::Commit { .. }), (_, Message::Commit { .. })]
    ));
    assert!(
        node.advance_write(coordinator, context, &[0, 1, 2], ReplicaStatus::Committed).is_none()
    );
    assert!(node.advance_write(coordinator, context, remote, ReplicaStatus::Prepared).is_none());
    assert!(matches!(take_messages(context)[..], [(FIRST_REMOTE_INDEX, Message::Commit { .. })]));
    let finished = node.advance_write(coordinator, context, remote, ReplicaStatus::Committed);
    let replicas = finished.unwrap().result.unwrap().replicas;
    assert!(replicas.contains(&create_identity(FIRST_REMOTE_INDEX).node_id));
}

#[test]
fn replaces_a_replica_that_fails() {
    let (context, node) = (&mut create_context(), Node::new(&[1, 2, 3, FIRST_REMOTE_INDEX]));
    let coordinator = &mut node.start_push(context);
    let [first, second, FIRST_REMOTE_INDEX] = Vec::from_iter(take_prepared_links(context))[..]
    else {
        panic!("expected two local replicas and a remote one")
    };
    node.advance_write(coordinator, context, &[first], ReplicaStatus::Failed);
    assert_eq!(take_prepared_links(context), [6 - first - second].into());
}

#[test]
fn a_write_prepares_the_replicas_that_its_offer_names() {
    for (random_seed, remote_count) in (0..20).zip([0, 7].into_iter().cycle()) {
        let context = &mut Context::new(random_seed, Now::default());
        let indexes =
            (1..12 - remote_count).chain(FIRST_REMOTE_INDEX..FIRST_REMOTE_INDEX + remote_count);
        let mut node = Node::new(&Vec::from_iter(indexes));
        node.blobs.restore_file(create_file(2, 1));
        let links = node.peers.get_links();
        let intended_keys = select_intended_replicas(context, links, &Default::default());
        let view =
            TransferView { peers: &node.peers, links, blobs: &node.blobs, is_caught_up: true };
        node.transfers
            .offer_blob(context, view, create_payload(2).get_payload_id(), 0, |_| intended_keys);
        node.start_push(context);
        let get_key = |link| links.get_link(LinkId(link)).map(Link::get_peer_key);
        let prepared_keys: BTreeSet<_> =
            take_prepared_links(context).into_iter().map(get_key).collect();
        let expected_keys = intended_keys.into_iter().filter(Option::is_some).collect();
        let expected_count = if remote_count == 0 { 2 } else { 3 };
        assert_eq!((prepared_keys.len(), prepared_keys), (expected_count, expected_keys));
    }
}

#[test]
fn overlapping_uploads_have_distinct_replicas() {
    let indexes = Vec::from_iter((1..9).chain(FIRST_REMOTE_INDEX..FIRST_REMOTE_INDEX + 4));
    let (context, mut node) = (&mut create_context(), Node::new(&indexes));
    let mut member_keys = BTreeSet::new();
    for number in 2..6 {
        let file = create_file(number, 1);
        node.blobs.restore_file(file);
        let links = node.peers.get_links();
        let loads = node.transfers.count_peer_verifications(links);
        let intended_keys = select_intended_replicas(context, links, &loads);
        member_keys.extend(intended_keys.into_iter().flatten());
        let view =
            TransferView { peers: &node.peers, links, blobs: &node.blobs, is_caught_up: true };
        node.transfers.offer_blob(context, view, file.get_payload_id(), 0, |_| intended_keys);
    }
    assert_eq!(member_keys.len(), indexes.len());
}

#[test]
fn a_replica_confirms_each_phase_only_after_its_fsync() {
    let (context, mut node, mut leases) =
        (&mut create_context(), Node::new(&[1]), Leases::default());
    let (key, file) = ((LinkId(1), WRITE_ID), create_file(2, 1));
    let records = [create_add_record(node.pool_id, file.blob.get_payload())];
    let poll_status = |leases: &mut Leases, context: &mut Context, node: &Node| {
        let released = leases.report_status(context, node.get_view(), key, true);
        let [(1, Message::ReplicaStatus { status, .. })] = take_messages(context)[..] else {
            panic!("expected one status")
        };
        (status, released.into_payload_ids().count())
    };
    node.blobs.hold_file(context, file, false);
    leases.handle_prepare(
        context,
        node.records.get_pools(),
        &node.transfers,
        key,
        0,
        &[LeasedBlob { blob: file.blob.get_payload(), must_reverify: true, is_awaited: true }],
    );
    assert_eq!(
        poll_status(&mut leases, context, &node),
        (ReplicaStatus::Preparing { progress: 1 }, 0)
    );
    assert_eq!(leases.handle_commit(context, key, 0, &records), CommitOutcome::NotPrepared);

    node.blobs.verify_and_sync_blob(context, &file.get_payload_id(), Default::default());
    node.blobs.handle_file_synced(context, file, true);
    assert_eq!(poll_status(&mut leases, context, &node), (ReplicaStatus::Prepared, 0));
    assert_eq!(leases.list_preparing(LinkId(1)), [key]);

    assert_eq!(leases.handle_commit(context, key, 0, &records), CommitOutcome::Started);
    assert_eq!(leases.list_preparing(LinkId(1)), []);
    node.records.store_records(context, records.to_vec());
    assert_eq!(poll_status(&mut leases, context, &node), (ReplicaStatus::Prepared, 0));
    node.records.apply_record(&records[0]);
    assert_eq!(poll_status(&mut leases, context, &node), (ReplicaStatus::Committed, 1));
}

#[test]
fn a_replica_declines_before_its_catch_up_and_declines_uploads_on_a_full_disk() {
    let (mut node, leases, blob) = (Node::new(&[1]), Leases::default(), create_payload(2));
    assert_eq!(
        leases.check_prepare(WriteView { is_caught_up: false, ..node.get_view() }, &[]),
        Err(ReplicaStatus::Failed)
    );
    node.records.add_to_backlog(&[create_add_record(node.pool_id, blob)], true);
    for (must_reverify, expected) in [(true, Err(ReplicaStatus::DiskFull)), (false, Ok(()))] {
        assert_eq!(
            leases.check_prepare(
                node.get_view(),
                &[LeasedBlob { blob, must_reverify, is_awaited: true }]
            ),
            expected
        );
    }
}

#[test]
fn a_write_at_the_start_of_a_partition_finds_its_quorum_in_its_own_region() {
    let indexes =
        Vec::from_iter([1, 2].into_iter().chain(FIRST_REMOTE_INDEX..FIRST_REMOTE_INDEX + 12));
    let (context, node) = (&mut create_context(), Node::new(&indexes));
    let coordinator = &mut node.start_push(context);
    let mut local_links = BTreeSet::from([0]);
    for _ in 0..20 {
        local_links.extend(take_prepared_links(context).range(..FIRST_REMOTE_INDEX));
        advance_time(context, 50);
        let links = Vec::from_iter(local_links.iter().copied());
        assert!(
            node.advance_write(coordinator, context, &links, ReplicaStatus::Prepared).is_none()
        );
    }
    assert_eq!(local_links, [0, 1, 2].into());
}
