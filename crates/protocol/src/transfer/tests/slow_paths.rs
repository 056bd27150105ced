//! A slow path, a long queue and a hung decoder.

use super::*;
use crate::transfer::{SlotBacklog, tuning::MAX_SILENCE};

const REMOTE: u64 = FIRST_REMOTE_INDEX;

/// Runs the ticks of `duration_ms`, and returns their requests.
fn run_ticks(
    transfers: &mut Transfers,
    context: &mut Context,
    view: TransferView,
    duration_ms: u64,
) -> Vec<(u64, u32)> {
    let run_tick = |_| {
        advance_time(context, 50);
        transfers.handle_tick(context, view);
        take_requests(transfers, context, view)
    };
    (0..duration_ms / 50).flat_map(run_tick).collect()
}

/// Starts the import of an upload whose chunks its upstream peer has announced.
fn start_import(
    context: &mut Context,
    view: TransferView,
    chunk_count: u64,
) -> (Transfers, BlobFile) {
    let (mut transfers, link) = (Transfers::default(), LinkId(REMOTE));
    transfers.handle_offer(context, view, link, create_upload_offer(chunk_count, REMOTE));
    let file = create_partial_file(&mut transfers, context, view);
    transfers.handle_have(context, view, link, vec![(file.blob, Availability::Complete)]);
    assert_eq!(take_requests(&mut transfers, context, view).len() as u64, chunk_count);
    (transfers, file)
}

#[test]
fn an_import_over_a_slow_path_requests_no_chunk_twice() {
    let (context, peers, blobs) = (&mut create_context(), create_peers(&[REMOTE]), create_blobs());
    let view = create_view(&peers, &blobs);
    let (mut transfers, file) = start_import(context, view, 24);
    for index in 0..24 {
        assert_eq!(run_ticks(&mut transfers, context, view, 3000), []);
        transfers.handle_chunk_stored(context, view, LinkId(REMOTE), file, index);
    }
}

#[test]
fn a_replica_leaves_other_stripes_to_their_importers_after_the_record_has_arrived() {
    let (context, mut peers, blobs) =
        (&mut create_context(), create_peers(&[1, REMOTE]), create_blobs());
    let member = crate::Member::new(create_identity(1), 1);
    peers.merge_members(context, LinkId::LOCAL, vec![member.into()]);
    peers.update_overlay(context, Duration::ZERO);
    let (view, link, mut transfers) =
        (create_view(&peers, &blobs), LinkId(REMOTE), Transfers::default());
    let blob = create_file(1, 32).blob;
    let offer = Offer { state: OfferState::Sealed(blob), ..create_upload_offer(32, REMOTE) };
    transfers.handle_offer(context, view, link, offer);
    create_partial_file(&mut transfers, context, view);
    transfers.handle_have(context, view, link, vec![(blob, Availability::Complete)]);
    assert_eq!(take_requests(&mut transfers, context, view).len(), 16);
    transfers.end_offer_protection(context.now, &blob.get_payload_id());
    transfers.fetch_leased_blob(context, view, blob.get_payload());
    assert_eq!(run_ticks(&mut transfers, context, view, 3000), []);
}

#[test]
fn a_straggler_or_a_silent_import_is_requested_again() {
    for (stored_count, duration_ms) in [(23, 1000), (0, 7000)] {
        let (context, peers, blobs) =
            (&mut create_context(), create_peers(&[REMOTE]), create_blobs());
        let view = create_view(&peers, &blobs);
        let (mut transfers, file) = start_import(context, view, 24);
        assert_eq!(run_ticks(&mut transfers, context, view, 200), []);
        for index in 0..stored_count {
            transfers.handle_chunk_stored(context, view, LinkId(REMOTE), file, index);
        }
        let requests = run_ticks(&mut transfers, context, view, duration_ms);
        assert_eq!(requests, Vec::from_iter((stored_count..24).map(|index| (REMOTE, index))));
    }
}

#[test]
fn the_deferred_chunks_of_an_upload_may_wait_behind_later_uploads() {
    let (context, peers, blobs) = (&mut create_context(), create_peers(&[REMOTE]), create_blobs());
    let view = create_view(&peers, &blobs);
    let (mut transfers, file) = start_import(context, view, 160);
    run_ticks(&mut transfers, context, view, 200);
    for index in 0..SUBSCRIBED_CHUNK_COUNT {
        transfers.handle_chunk_stored(context, view, LinkId(REMOTE), file, index);
    }
    for _ in 0..20 {
        assert_eq!(run_ticks(&mut transfers, context, view, 1000), []);
        transfers.requests.last_new_chunk = context.now;
    }
}

#[test]
fn a_slow_remote_link_keeps_its_requests_until_it_is_silent() {
    let (context, peers, blobs) = (&mut create_context(), create_peers(&[REMOTE]), create_blobs());
    let view = create_view(&peers, &blobs);
    let (mut transfers, file) =
        start_fetch(context, view, create_file(1, 24).blob.get_payload(), &[REMOTE]);
    assert_eq!(take_requests(&mut transfers, context, view).len(), 24);
    for index in 0..20 {
        assert_eq!(run_ticks(&mut transfers, context, view, 3000), []);
        transfers.handle_chunk_stored(context, view, LinkId(REMOTE), file, index);
    }
    assert_eq!(run_ticks(&mut transfers, context, view, 9000).len(), 4);
}

#[test]
fn a_remote_link_loses_its_requests_to_a_much_faster_one() {
    let (context, peers, blobs) =
        (&mut create_context(), create_peers(&[REMOTE, REMOTE + 1]), create_blobs());
    let view = create_view(&peers, &blobs);
    let (mut transfers, file) =
        start_fetch(context, view, create_file(1, 40).blob.get_payload(), &[REMOTE, REMOTE + 1]);
    let requests = take_requests(&mut transfers, context, view);
    advance_time(context, 50);
    for &(link, index) in requests.iter().filter(|(link, _)| *link == REMOTE) {
        transfers.handle_chunk_stored(context, view, LinkId(link), file, index);
    }
    let repeated = run_ticks(&mut transfers, context, view, 400);
    assert!(
        repeated.len() == 8 && repeated.iter().all(|(link, _)| *link == REMOTE),
        "{repeated:?}"
    );
}

#[test]
fn a_transfer_is_behind_others_only_while_they_advance() {
    let (context, peers, blobs) = (&mut create_context(), create_peers(&[REMOTE]), create_blobs());
    let (view, link) = (create_view(&peers, &blobs), LinkId(REMOTE));
    let (mut transfers, first) =
        start_fetch(context, view, create_file(1, 8).blob.get_payload(), &[REMOTE]);
    let second = create_file(2, 8).blob;
    transfers.fetch_blob(context, view, second.get_payload());
    transfers.handle_have(context, view, link, vec![(second, Availability::Complete)]);
    advance_time(context, 100);
    transfers.handle_chunk_stored(context, view, link, first, 0);
    let is_behind =
        |now, blob: StoredBlob| transfers.is_behind_other_transfers(now, &blob.get_payload_id());
    assert!(is_behind(context.now, second) && !is_behind(context.now, first.blob));
    assert!(!is_behind(context.now + Duration::from_secs(2), second));
}

#[test]
fn a_decoding_that_does_not_end_stops_counting_as_progress() {
    let (context, peers, blobs) = (&mut create_context(), create_peers(&[1]), create_blobs());
    let (view, payload, mut transfers) =
        (create_view(&peers, &blobs), create_payload(1), Transfers::default());
    let blob = StoredBlob {
        hash: Hash([9; 32]),
        size: 9,
        form: StoredForm::Encoded { payload, base: None },
    };
    transfers.fetch_blob(context, view, payload);
    transfers.handle_have(context, view, LinkId(1), vec![(blob, Availability::Complete)]);
    let file = create_partial_file(&mut transfers, context, view);
    transfers.handle_chunk_stored(context, view, LinkId(1), file, 0);
    assert_eq!(
        transfers.handle_file_checked(context, file, true),
        Some(TransferOutput::NeedsDecoding(file))
    );
    assert_eq!(transfers.start_verification(context.now, file), None);
    transfers.start_decoding(context, file);
    let is_advancing = |seconds| {
        transfers.is_decoding_advancing(
            &blobs,
            Duration::from_secs(seconds),
            &payload.get_payload_id(),
        )
    };
    assert!(is_advancing(29) && !is_advancing(31));
}

/// No other node of the region fetches the retained blobs that a new node copies.
#[test]
fn a_node_that_fetches_alone_waits_for_the_importers_once() {
    let (context, mut peers, blobs) =
        (&mut create_context(), create_peers(&[1, 2, 3, 4, 5, REMOTE]), create_blobs());
    let members = (1..=5).map(|index| crate::Member::new(create_identity(index), 1).into());
    peers.merge_members(context, LinkId::LOCAL, members.collect());
    peers.update_overlay(context, Duration::ZERO);
    let (view, link, mut transfers) =
        (create_view(&peers, &blobs), LinkId(REMOTE), Transfers::default());
    for number in 1..=8 {
        let blob = create_file(number, 5 * u64::from(number)).blob;
        transfers.fetch_blob(context, view, blob.get_payload());
        transfers.handle_have(context, view, link, vec![(blob, Availability::Complete)]);
    }
    let (end_time, mut complete_count) = (context.now + 2 * MAX_SILENCE, 0);
    while context.now < end_time {
        advance_time(context, 50);
        transfers.handle_tick(context, view);
        transfers.schedule_transfers(context, view, |_| false);
        for effect in take_effects(context) {
            match effect {
                Effect::CreateFile(file) => transfers.handle_file_created(context, file),
                Effect::CheckFile(_) | Effect::ScanFile(_) => complete_count += 1,
                Effect::Send { message: Message::RequestChunks { blob, indexes, .. }, .. } => {
                    for index in indexes {
                        let file = transfers.get_chunk_target(&blob.get_name(), index).unwrap();
                        transfers.handle_chunk_stored(context, view, link, file, index);
                    }
                }
                _ => {}
            }
        }
    }
    assert_eq!(complete_count, 8);
}

#[test]
fn two_slots_with_the_same_payloads_do_not_defer_both() {
    let (context, peers, blobs) = (&mut create_context(), create_peers(&[1]), create_blobs());
    let (view, mut transfers) = (create_view(&peers, &blobs), Transfers::default());
    let [first, second] = [1, 2].map(|seed| {
        let blob = create_file(seed, 4).blob;
        transfers.fetch_blob(context, view, blob.get_payload());
        transfers.handle_have(context, view, LinkId(1), vec![(blob, Availability::Complete)]);
        blob.get_payload_id()
    });
    let backlogs = [vec![first, second], vec![second, first]]
        .map(|payload_ids| SlotBacklog { payload_ids, is_outpaced: true });
    advance_time(context, 3000);
    transfers.update_saturation(context.now, view, &Default::default(), &backlogs, |_| false);
    assert!(transfers.is_saturated());
    assert!(!transfers.is_deferred(&first) || !transfers.is_deferred(&second));
}

#[test]
fn an_importer_stops_waiting_for_an_upstream_peer_that_has_no_transfer() {
    let (context, peers, blobs) = (&mut create_context(), create_peers(&[REMOTE]), create_blobs());
    let (view, link) = (create_view(&peers, &blobs), LinkId(REMOTE));
    let (mut importer, file) = start_import(context, view, 4);
    Transfers::default().handle_chunk_request(context, view, link, file.blob, &[2], true);
    let [(_, Message::CancelStripe { payload_id, stripe_index }), ..] = take_messages(context)[..]
    else {
        panic!("the request was dropped silently")
    };
    importer.handle_cancel_stripe(link, payload_id, stripe_index);
    assert_eq!(take_requests(&mut importer, context, view), [(REMOTE, 2)]);
}

#[test]
fn a_payload_overtakes_one_of_eight_times_its_size_from_a_second_earlier() {
    let [small, large] = [24, 192].map(|chunk_count| create_file(1, chunk_count).blob);
    let [small_deadline, large_deadline] = [(small, 1), (large, 0)].map(|(blob, seconds)| {
        crate::transfer::state::compute_initial_deadline(&blob, Duration::from_secs(seconds))
    });
    assert!(small_deadline < large_deadline);
}

/// Half of the blob has taken 4 s, as behind the other payloads of a burst.
#[test]
fn a_straggler_is_requested_again_soon_after_the_path_becomes_idle() {
    for is_path_busy in [false, true] {
        let (context, peers, blobs) =
            (&mut create_context(), create_peers(&[REMOTE]), create_blobs());
        let view = create_view(&peers, &blobs);
        let (mut transfers, file) = start_import(context, view, 288);
        for index in 0..287 {
            if index < 160 && index % 8 == 0 {
                assert_eq!(run_ticks(&mut transfers, context, view, 200), []);
            }
            transfers.handle_chunk_stored(context, view, LinkId(REMOTE), file, index);
        }
        let mut requests = Vec::new();
        for _ in 0..10 {
            requests.extend(run_ticks(&mut transfers, context, view, 250));
            if is_path_busy {
                transfers.requests.last_new_chunk = context.now;
            }
        }
        assert_eq!(requests.first(), (!is_path_busy).then_some(&(REMOTE, 287)));
    }
}
