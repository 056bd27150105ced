use std::time::Duration;

use mergemesh_crdt::{Change, Record};
use mergemesh_types::{Contribution, Hash};

use super::{
    Records,
    anti_entropy::{AntiEntropy, SessionStatus},
    backlog::Urgency,
    catch_up::{CatchUp, CatchUpOutput},
    refresh::{RefreshPurpose, Refreshes},
    tuning::{MAX_REFRESH_TIMEOUT, REFRESH_TIMEOUT, SILENT_PEER_TIMEOUT},
};
use crate::{
    Effect, LinkId, Message, NotReady, Summary,
    peers::MemberFilter,
    test_support::{
        create_add_record, create_context, create_identity, create_payload, create_peers,
        create_pool_record, create_records, create_retraction_record, take_messages,
    },
};

fn create_adds(count: u8) -> Vec<Record> {
    (0..count).map(|number| create_add_record(Hash::default(), create_payload(number))).collect()
}

fn create_summary(records: &Records, probe_number: u64) -> Summary {
    let record_root = records.get_stored().get_root();
    Summary { probe_number, record_root, is_caught_up: true, ..Summary::default() }
}

#[test]
fn forwards_a_record_once_and_applies_it_only_after_it_is_stored() {
    let (context, peers) = (&mut create_context(), create_peers(&[1, 2]));
    let (mut records, (pool_id, record)) =
        (create_records(&[]), create_pool_record(create_payload(1)));
    for source in [1, 2] {
        let new = records.forward_broadcast(
            context,
            peers.get_links(),
            LinkId(source),
            vec![record.clone()],
        );
        records.store_records(context, new);
    }
    assert_effects!(context, [Effect::Send { link: LinkId(2), .. }, Effect::StoreRecords(_)]);
    assert!(records.get_pools().get_pool(&pool_id).is_none());
    assert!(
        matches!(records.apply_record(&record)[..], [Change::PoolCreated(id)] if id == pool_id)
    );
    assert!(records.apply_record(&record).is_empty());
}

#[test]
fn a_replica_syncs_a_record_again_that_it_read_at_the_start() {
    let adds = create_adds(1);
    let mut records = create_records(&adds);
    assert_eq!(records.list_unsynced(&adds), adds);
    records.apply_record(&adds[0]);
    assert_eq!(records.list_unsynced(&adds), []);
}

#[test]
fn an_unstored_retraction_blocks_its_pool_only_where_the_contribution_is_present() {
    let (payload, (pool_id, creation)) = (create_payload(2), create_pool_record(create_payload(1)));
    let mut records = create_records(&[creation, create_add_record(pool_id, payload)]);
    let retractions = [create_retraction_record(pool_id, payload)];
    records.add_to_backlog(&retractions, true);
    let backlog = records.get_backlog();
    assert_eq!(backlog.check_readiness(), Err(NotReady::NoSpaceForRecords { record_count: 1 }));
    for is_present in [false, true] {
        let urgency = Urgency {
            pools: records.get_pools(),
            is_present: |_: &Hash, _: &Contribution| is_present,
        };
        let blocking_ids = backlog.list_blocking_records(&urgency);
        assert_eq!(blocking_ids.iter().any(|(id, _)| *id == pool_id), is_present);
    }
    assert!(records.remove_from_backlog(&retractions));
    assert_eq!(records.get_backlog().check_readiness(), Ok(()));
}

/// Runs one session of `own` against `other`. Returns how many requests it took.
fn run_session(own: &mut Records, other: &mut Records) -> usize {
    let (context, peers, link) = (&mut create_context(), create_peers(&[1]), LinkId(1));
    let (links, mut initiator, mut responder) =
        (peers.get_links(), AntiEntropy::default(), AntiEntropy::default());
    initiator.compare_record_roots(context, own, link, &create_summary(other, 1));
    initiator.start_next_session(context, links, own, false);
    let mut request_count = 0;
    while initiator.advance_session(context, links, own, link) == SessionStatus::Running {
        request_count += 1;
        let response = match take_messages(context).remove(0).1 {
            Message::TailRequest { step, newest_key, root } => {
                other.answer_tail_request(step, newest_key, root)
            }
            Message::SyncRequest { step, query, record_ids } => {
                other.answer_sync_request(step, &query, &record_ids).unwrap()
            }
            message => panic!("unexpected request {message:?}"),
        };
        responder.send_response(context, links, link, response);
        let received = match take_messages(context).remove(0).1 {
            Message::TailResponse { step, records, is_complete } => {
                assert!(initiator.handle_tail_response(own, link, step, &records, is_complete));
                records
            }
            Message::SyncResponse { step, answer, records } => {
                assert!(
                    initiator.handle_sync_response(context, own, link, step, &answer, &records)
                );
                records
            }
            message => panic!("unexpected response {message:?}"),
        };
        own.restore_records(&received);
    }
    assert_eq!(initiator.get_coverage(link).probe_number, 1);
    request_count
}

#[test]
fn a_session_fetches_new_records_in_one_request_and_finds_older_ones_too() {
    let mut adds = create_adds(100);
    adds.sort_by_key(Record::get_sort_key);
    // Older records take a tail request, two negentropy rounds and a fetch.
    for (own_adds, expected_count) in [(&adds[..], 0), (&adds[..60], 1), (&adds[40..], 4)] {
        let (mut own, mut other) = (create_records(own_adds), create_records(&adds));
        assert_eq!(run_session(&mut own, &mut other), expected_count);
        assert_eq!(own.get_stored().get_root(), other.get_stored().get_root());
    }
}

#[test]
fn the_catch_up_needs_two_other_nodes_and_asks_for_a_link_to_a_further_one() {
    let (context, records) = (&create_context(), create_records(&[]));
    let (mut catch_up, mut anti_entropy) = (CatchUp::default(), AntiEntropy::default());
    anti_entropy.compare_record_roots(context, &records, LinkId(1), &create_summary(&records, 1));
    let known_ids = [0, 1].map(|index| create_identity(index).node_id).into();
    let output = catch_up.handle_tick(Duration::ZERO, &create_peers(&[1]), &anti_entropy, 0);
    assert_eq!(output, Some(CatchUpOutput::Dial(MemberFilter::PersistentExceptNodeIds(known_ids))));

    let peers = create_peers(&[1, 2, 3]);
    anti_entropy.compare_record_roots(context, &records, LinkId(2), &create_summary(&records, 2));
    assert_eq!(catch_up.handle_tick(Duration::ZERO, &peers, &anti_entropy, 0), None);
    assert_eq!(
        catch_up.handle_tick(SILENT_PEER_TIMEOUT, &peers, &anti_entropy, 0),
        Some(CatchUpOutput::Completed)
    );
}

#[test]
fn a_refresh_counts_only_later_answers_and_a_write_waits_longer_for_a_quorum() {
    let (context, records, peers) = (&create_context(), create_records(&[]), create_peers(&[1, 2]));
    let (links, mut refreshes, mut anti_entropy) =
        (peers.get_links(), Refreshes::default(), AntiEntropy::default());
    refreshes.start_refresh(Duration::ZERO, links, 1, RefreshPurpose::Read);
    refreshes.start_refresh(Duration::ZERO, links, 2, RefreshPurpose::Write);
    let previous_number = links.get_last_probe_number();
    for (link, probe_number) in [(1, previous_number), (2, previous_number + 1)] {
        anti_entropy.compare_record_roots(
            context,
            &records,
            LinkId(link),
            &create_summary(&records, probe_number),
        );
    }
    let mut take_finished = |now| {
        let finished = refreshes.take_finished(now, &peers, &anti_entropy);
        Vec::from_iter(finished.iter().map(|refresh| (refresh.request_id, refresh.available_count)))
    };
    assert_eq!(take_finished(Duration::ZERO), []);
    assert_eq!(take_finished(REFRESH_TIMEOUT), [(1, 2)]);
    assert_eq!(take_finished(MAX_REFRESH_TIMEOUT), [(2, 2)]);
}

#[test]
fn the_refresh_of_a_write_without_links_lasts_until_it_has_dialed() {
    let (peers, mut refreshes) = (create_peers(&[]), Refreshes::default());
    let (links, anti_entropy) = (peers.get_links(), &AntiEntropy::default());
    refreshes.start_refresh(Duration::ZERO, links, 1, RefreshPurpose::Write);
    assert_eq!(refreshes.take_finished(REFRESH_TIMEOUT, &peers, anti_entropy), []);
    assert_eq!(refreshes.take_dial_count(REFRESH_TIMEOUT, &peers, anti_entropy), 4);
    assert_eq!(refreshes.take_finished(MAX_REFRESH_TIMEOUT, &peers, anti_entropy).len(), 1);
}

#[test]
fn a_refresh_whose_peers_are_silent_dials_other_members() {
    let (peers, mut refreshes) = (create_peers(&[1, 2]), Refreshes::default());
    refreshes.start_refresh(Duration::ZERO, peers.get_links(), 1, RefreshPurpose::Read);
    let dial_counts = [0, 500, 1000, 1500].map(|time_ms| {
        let now = Duration::from_millis(time_ms);
        refreshes.take_dial_count(now, &peers, &AntiEntropy::default())
    });
    assert_eq!(dial_counts, [0, 4, 0, 4]);
}

#[test]
fn the_sync_time_needs_the_records_of_two_peers_and_of_every_other_responsive_one() {
    let (context, own, ahead) =
        (&mut create_context(), create_records(&[]), create_records(&create_adds(1)));
    let mut anti_entropy = AntiEntropy::default();
    context.now = Duration::from_secs(1);
    for (link, records) in [(1, &own), (2, &own), (3, &ahead)] {
        anti_entropy.compare_record_roots(context, &own, LinkId(link), &create_summary(records, 1));
    }
    let sync_times = [&[1][..], &[1, 2], &[1, 2, 3]]
        .map(|indexes| anti_entropy.get_sync_time(create_peers(indexes).get_links(), context.now));
    assert_eq!(sync_times, [None, Some(context.now), Some(Duration::ZERO)]);
}
