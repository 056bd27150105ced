use std::{collections::BTreeSet, time::Duration};

use mergemesh_types::{BlobFile, BlobRef, Hash, StoredBlob, StoredForm, UploadKey};

use super::{
    TransferView, Transfers,
    files::TransferOutput,
    tuning::{
        MAX_RETRY_DELAY, MAX_SEARCHED_BLOBS, MIN_REQUEST_TIMEOUT, SUBSCRIBED_CHUNK_COUNT,
        SUSPENSION, UNAVAILABLE_TIMEOUT,
    },
};
use crate::{
    ChunkSet, Effect, LinkId, Message,
    blobs::Blobs,
    context::Context,
    peers::{MemberFilter, Peers},
    records::Records,
    test_support::{
        FIRST_REMOTE_INDEX, advance_time, create_blobs, create_context, create_file,
        create_identity, create_payload, create_peers, create_pool_record, create_records,
        take_effects, take_messages,
    },
    wire::{Availability, Offer, OfferState},
};

mod backlog;
mod slow_nodes;
mod slow_paths;

fn create_view<'a>(peers: &'a Peers, blobs: &'a Blobs) -> TransferView<'a> {
    TransferView { peers, links: peers.get_links(), blobs, is_caught_up: true }
}

/// Creates the file of the only transfer, and returns it.
fn create_partial_file(
    transfers: &mut Transfers,
    context: &mut Context,
    view: TransferView,
) -> BlobFile {
    transfers.schedule_transfers(context, view, |_| false);
    let Some(Effect::CreateFile(file)) = take_effects(context).pop() else {
        panic!("no file was created")
    };
    transfers.handle_file_created(context, file);
    file
}

fn start_fetch(
    context: &mut Context,
    view: TransferView,
    blob: BlobRef,
    holders: &[u64],
) -> (Transfers, BlobFile) {
    let mut transfers = Transfers::default();
    transfers.fetch_blob(context, view, blob);
    for &link in holders {
        transfers.handle_have(
            context,
            view,
            LinkId(link),
            vec![(StoredBlob::for_payload(blob), Availability::Complete)],
        );
    }
    let file = create_partial_file(&mut transfers, context, view);
    (transfers, file)
}

/// Returns (link number, chunk index) of each request of one scheduling pass.
fn take_requests(
    transfers: &mut Transfers,
    context: &mut Context,
    view: TransferView,
) -> Vec<(u64, u32)> {
    transfers.schedule_transfers(context, view, |_| false);
    let mut requests = Vec::new();
    for (link, message) in take_messages(context) {
        if let Message::RequestChunks { indexes, .. } = message {
            requests.extend(indexes.into_iter().map(|index| (link, index)));
        }
    }
    requests.sort_unstable();
    requests
}

#[test]
fn requests_chunks_within_the_region_and_checks_the_file_after_the_last() {
    let (context, peers, blobs) =
        (&mut create_context(), create_peers(&[1, FIRST_REMOTE_INDEX]), create_blobs());
    let view = create_view(&peers, &blobs);
    let (mut transfers, file) =
        start_fetch(context, view, create_file(1, 2).blob.get_payload(), &[1, FIRST_REMOTE_INDEX]);
    assert_eq!(take_requests(&mut transfers, context, view), [(1, 0), (1, 1)]);
    for index in [1, 0] {
        assert_eq!(transfers.get_chunk_target(&file.blob.get_name(), index), Some(file));
        transfers.handle_chunk_stored(context, view, LinkId(1), file, index);
        assert_eq!(transfers.get_chunk_target(&file.blob.get_name(), index), None);
    }
    assert_effects!(context, [Effect::CheckFile(_)]);
    assert_eq!(
        transfers.handle_file_checked(context, file, true),
        Some(TransferOutput::Complete(file))
    );
}

#[test]
fn a_late_or_corrupt_chunk_is_requested_from_another_holder() {
    for is_corrupt in [false, true] {
        let (context, peers, blobs) =
            (&mut create_context(), create_peers(&[1, 2]), create_blobs());
        let view = create_view(&peers, &blobs);
        let (mut transfers, file) = start_fetch(context, view, create_payload(1), &[1, 2]);
        assert_eq!(take_requests(&mut transfers, context, view), [(1, 0)]);
        if is_corrupt {
            transfers.handle_chunk_corrupt(context, view, LinkId(1), file, 0);
        } else {
            context.now += 2 * MIN_REQUEST_TIMEOUT;
            transfers.handle_tick(context, view);
        }
        assert_eq!(take_requests(&mut transfers, context, view), [(2, 0)]);
    }
}

/// A peer does not announce its evictions, so each of its blobs costs a request.
#[test]
fn a_peer_that_has_evicted_many_announced_blobs_is_asked_for_all_without_a_timeout() {
    let (context, peers, blobs) = (&mut create_context(), create_peers(&[1]), create_blobs());
    let (view, mut transfers) = (create_view(&peers, &blobs), Transfers::default());
    let evicted = Vec::from_iter((1..=20).map(|number| create_file(number, 3).blob));
    for blob in &evicted {
        transfers.fetch_blob(context, view, blob.get_payload());
        transfers.handle_have(context, view, LinkId(1), vec![(*blob, Availability::Complete)]);
    }
    for _ in 0..=evicted.len() {
        transfers.schedule_transfers(context, view, |_| false);
        for effect in take_effects(context) {
            match effect {
                Effect::CreateFile(file) => transfers.handle_file_created(context, file),
                Effect::Send { link, message: Message::RequestChunks { blob, .. } } => {
                    let refusal = (blob, Availability::Partial(ChunkSet::new()));
                    transfers.handle_have(context, view, link, vec![refusal]);
                }
                _ => {}
            }
        }
    }
    assert!(!evicted.iter().any(|blob| transfers.has_holder(&blob.get_payload_id())));
    context.now += 2 * MIN_REQUEST_TIMEOUT;
    transfers.handle_tick(context, view);
    assert_eq!(context.counters.hedged_chunks, 0);
}

#[test]
fn a_repair_fetches_only_the_damaged_chunks() {
    let (context, peers, blobs) = (&mut create_context(), create_peers(&[1]), create_blobs());
    let (view, mut transfers, file) =
        (create_view(&peers, &blobs), Transfers::default(), create_file(1, 3));
    transfers.start_repair(context.now, file);
    assert_eq!(transfers.handle_file_scanned(context, file, Some([0, 2].into()), false), None);
    transfers.handle_have(context, view, LinkId(1), vec![(file.blob, Availability::Complete)]);
    assert_eq!(take_requests(&mut transfers, context, view), [(1, 1)]);
    assert_eq!(context.counters.corrupt_files, 1);
}

#[test]
fn an_offered_upload_is_checked_under_its_hash_once_sealed_and_released_if_withdrawn() {
    let (context, peers, blobs) = (&mut create_context(), create_peers(&[1]), create_blobs());
    let (view, mut transfers, blob) =
        (create_view(&peers, &blobs), Transfers::default(), create_payload(1));
    let create_offer = |sequence, state| Offer {
        key: UploadKey(Hash([9; 32])),
        size: blob.size,
        is_growing: false,
        fingerprint: 0,
        team_id: 0,
        region: create_identity(1).region,
        replica_keys: [None; 3],
        sequence,
        state,
    };
    transfers.handle_offer(context, view, LinkId(1), create_offer(0, OfferState::Uploading));
    let unsealed_file = create_partial_file(&mut transfers, context, view);
    transfers.handle_chunk_stored(context, view, LinkId(1), unsealed_file, 0);
    assert!(!take_effects(context).iter().any(|effect| matches!(effect, Effect::CheckFile(_))));

    transfers.handle_offer(
        context,
        view,
        LinkId(1),
        create_offer(1, OfferState::Sealed(StoredBlob::for_payload(blob))),
    );
    assert_effects!(context, [Effect::CheckFile(file)] if file == BlobFile { blob: StoredBlob::for_payload(blob), ..unsealed_file });
    assert_eq!(
        transfers.handle_offer(context, view, LinkId(1), create_offer(1, OfferState::Withdrawn)),
        None
    );
    assert_eq!(
        transfers.handle_offer(context, view, LinkId(1), create_offer(2, OfferState::Withdrawn)),
        Some(blob.get_payload_id())
    );
}

#[test]
fn the_entry_node_tells_only_one_neighbor_of_each_chunk() {
    let (context, peers, mut blobs, file) =
        (&mut create_context(), create_peers(&[1, 2]), create_blobs(), create_file(1, 4));
    blobs.restore_file(file);
    Transfers::default().offer_blob(
        context,
        create_view(&peers, &blobs),
        file.get_payload_id(),
        0,
        |_| [None; 3],
    );
    let mut messages = take_messages(context);
    messages.retain(|(_, message)| !matches!(message, Message::Offer(_)));
    let create_message = |indexes| Message::HaveChunks { blob: file.blob, indexes, is_seed: true };
    assert_eq!(messages, [(1, create_message(vec![0, 2])), (2, create_message(vec![1, 3]))]);
}

#[test]
fn a_blob_that_no_neighbor_has_is_sought_elsewhere_and_unavailable_after_a_search() {
    let (context, peers, blobs) = (&mut create_context(), create_peers(&[1]), create_blobs());
    let (mut transfers, base) = (Transfers::default(), create_payload(1));
    let (pool_id, creation) = create_pool_record(base);
    let records = create_records(&[creation]);
    let pools = records.get_pools();
    transfers.fetch_pool_blobs(
        context,
        create_view(&peers, &blobs),
        pools.get_pool(&pool_id).unwrap(),
    );
    context.now = UNAVAILABLE_TIMEOUT;
    assert_eq!(transfers.retry_idle_transfers(context), Some(MemberFilter::Live));
    transfers.report_absence(context.now, &base.get_payload_id());
    for expected in [false, true] {
        transfers.report_unavailable_blobs(context.now, &blobs, pools);
        assert_eq!(transfers.is_unavailable(&blobs, &base.get_payload_id()), expected);
        advance_time(context, 1);
    }
}

#[test]
fn the_time_before_the_catch_up_does_not_make_a_blob_unavailable() {
    let (context, peers, mut blobs) = (&mut create_context(), create_peers(&[1]), create_blobs());
    let (mut transfers, payload) = (Transfers::default(), create_payload(1));
    transfers.fetch_blob(context, create_view(&peers, &blobs), payload);
    blobs.start_recovery(2 * UNAVAILABLE_TIMEOUT, create_records(&[]).get_pools(), [].into_iter());
    let is_idle = |factor| {
        let now = factor * UNAVAILABLE_TIMEOUT;
        transfers.is_idle(&blobs, now, &payload.get_payload_id(), UNAVAILABLE_TIMEOUT)
    };
    assert_eq!([3, 4].map(is_idle), [false, true]);
}

#[test]
fn long_missing_blobs_take_turns_and_a_new_peer_is_asked_about_all() {
    let (context, peers, blobs) = (&mut create_context(), create_peers(&[1]), create_blobs());
    let (mut transfers, view) = (Transfers::default(), create_view(&peers, &blobs));
    let list_requested_ids = |context: &mut Context| -> Vec<_> {
        let messages = take_messages(context).into_iter();
        messages
            .flat_map(
                |(_, message)| if let Message::Want(ids) = message { ids } else { Vec::new() },
            )
            .collect()
    };
    (0..160).for_each(|number| transfers.fetch_blob(context, view, create_payload(number)));
    transfers.schedule_transfers(context, view, |_| false);
    assert_eq!(list_requested_ids(context).len(), 160);
    let mut searched = BTreeSet::new();
    for round in 1..=160_usize.div_ceil(MAX_SEARCHED_BLOBS) {
        context.now = UNAVAILABLE_TIMEOUT + MAX_RETRY_DELAY * round as u32;
        for expected_count in [MAX_SEARCHED_BLOBS, 0] {
            transfers.retry_idle_transfers(context);
            transfers.schedule_transfers(context, view, |_| false);
            let requested_ids = list_requested_ids(context);
            assert_eq!(requested_ids.len(), expected_count);
            searched.extend(requested_ids);
            advance_time(context, 1000);
        }
    }
    assert_eq!(searched.len(), 160);
    transfers.send_wants(context, view, LinkId(1));
    assert_eq!(list_requested_ids(context).len(), 160);
}

#[test]
fn blobs_without_any_holder_are_requested_at_half_the_rate() {
    for (absent_count, expected_count) in [(1, 4), (2, 2)] {
        let (context, peers, blobs) = (&mut create_context(), create_peers(&[1]), create_blobs());
        let (mut transfers, view) = (Transfers::default(), create_view(&peers, &blobs));
        (0..2).for_each(|number| transfers.fetch_blob(context, view, create_payload(number)));
        transfers.schedule_transfers(context, view, |_| false);
        take_effects(context);
        context.now = 2 * UNAVAILABLE_TIMEOUT;
        for number in 0..absent_count {
            transfers.report_absence(context.now, &create_payload(number).get_payload_id());
        }
        for _ in 0..4 * MAX_RETRY_DELAY.as_secs() {
            transfers.retry_idle_transfers(context);
            transfers.schedule_transfers(context, view, |_| false);
            advance_time(context, 1000);
        }
        let messages = take_messages(context).into_iter();
        assert_eq!(messages.filter(|it| matches!(it.1, Message::Want(_))).count(), expected_count);
    }
}

#[test]
fn peers_learn_at_once_which_chunks_a_damaged_file_has_lost() {
    let (context, peers, blobs) = (&mut create_context(), create_peers(&[1]), create_blobs());
    let (mut transfers, file) = (Transfers::default(), create_file(1, 1));
    transfers.start_repair(context.now, file);
    assert_eq!(transfers.handle_file_scanned(context, file, Some(ChunkSet::new()), false), None);
    transfers.schedule_transfers(context, create_view(&peers, &blobs), |_| false);
    let entry = (file.blob, Availability::Partial(ChunkSet::new()));
    assert!(take_messages(context).contains(&(1, Message::Have(vec![entry]))));
}

#[test]
fn a_full_disk_pauses_a_transfer_unless_a_write_waits_for_it() {
    let (context, peers, blobs) = (&mut create_context(), create_peers(&[1]), create_blobs());
    let view = create_view(&peers, &blobs);
    let (mut transfers, file) = start_fetch(context, view, create_payload(1), &[1]);
    assert_eq!(
        transfers.handle_no_space_for_file(context, file, true),
        Some(file.get_payload_id())
    );
    transfers.schedule_transfers(context, view, |_| false);
    assert_effects!(
        context,
        [Effect::DeleteFile(_), Effect::Send { message: Message::Want(_), .. }]
    );
    transfers.fetch_leased_blob(context, view, file.blob.get_payload());
    transfers.schedule_transfers(context, view, |_| true);
    assert_effects!(context, [Effect::CreateFile(_)]);
}

/// A node that fetches its pool's base and other blobs from neighbor 1. Neighbor 2 has no blob.
struct Backlog {
    context: Context,
    peers: Peers,
    blobs: Blobs,
    records: Records,
    transfers: Transfers,
    base: BlobRef,
}

impl Backlog {
    fn new(base_chunk_count: u64) -> Self {
        let base = create_file(1, base_chunk_count).blob.get_payload();
        Self {
            context: create_context(),
            peers: create_peers(&[1, 2]),
            blobs: create_blobs(),
            records: create_records(&[create_pool_record(base).1]),
            transfers: Transfers::default(),
            base,
        }
    }

    /// Starts the transfer of a payload that the neighbor has.
    fn start_transfer(&mut self, payload: BlobRef) -> BlobFile {
        let (context, view) = (&mut self.context, create_view(&self.peers, &self.blobs));
        self.transfers.fetch_blob(context, view, payload);
        let entries = vec![(StoredBlob::for_payload(payload), Availability::Complete)];
        self.transfers.handle_have(context, view, LinkId(1), entries);
        self.transfers.schedule_transfers(context, view, |_| false);
        let file = self.transfers.get_partial_file(&payload.get_payload_id()).unwrap();
        self.transfers.handle_file_created(context, file);
        self.transfers.schedule_transfers(context, view, |_| false);
        file
    }

    /// Drains the effects, and returns the ages in the reports about the base to neighbor 2.
    fn take_reported_ages(&mut self) -> Vec<u32> {
        let messages = take_messages(&mut self.context).into_iter();
        let entries = messages.flat_map(|message| match message {
            (2, Message::Queued(entries)) => entries,
            _ => Vec::new(),
        });
        entries.filter(|(id, _)| *id == self.base.get_payload_id()).map(|(_, age)| age).collect()
    }

    /// Advances by a second, in which `chunk` arrives. Returns whether the base has then timed out.
    fn advance_second(&mut self, chunk: Option<(BlobFile, u32)>) -> bool {
        let (context, view) = (&mut self.context, create_view(&self.peers, &self.blobs));
        advance_time(context, 1000);
        self.transfers.handle_tick(context, view);
        if let Some((file, index)) = chunk {
            self.transfers.handle_chunk_stored(context, view, LinkId(1), file, index);
        }
        self.transfers.report_unavailable_blobs(context.now, &self.blobs, self.records.get_pools());
        self.transfers.send_queue_reports(context, view);
        self.transfers.retry_idle_transfers(context);
        self.transfers.schedule_transfers(context, view, |_| false);
        self.transfers.has_timed_out(&self.base.get_payload_id())
    }
}

#[test]
fn a_blob_whose_late_request_is_behind_other_chunks_is_not_unavailable() {
    let mut node = Backlog::new(1);
    node.start_transfer(node.base);
    let other = node.start_transfer(create_file(2, 100).blob.get_payload());
    assert!((0..60).all(|index| !node.advance_second(Some((other, index)))));
    assert!(node.context.counters.hedged_chunks > 0);
    let seconds = (1..60).find(|_| node.advance_second(None));
    assert_eq!(seconds, Some(UNAVAILABLE_TIMEOUT.as_secs() + 1));
}

#[test]
fn a_queued_blob_is_unavailable_only_a_whole_timeout_after_its_holder_has_left() {
    let mut node = Backlog::new(200);
    let other = node.start_transfer(create_file(2, 100).blob.get_payload());
    node.start_transfer(node.base);
    assert!((0..60).all(|index| !node.advance_second(Some((other, index)))));
    node.transfers.remove_link(LinkId(1), node.context.now);
    let seconds = (1..60).find(|_| node.advance_second(None));
    assert_eq!(seconds, Some(UNAVAILABLE_TIMEOUT.as_secs() + 1));
}

#[test]
fn later_writes_do_not_postpone_the_alarm_for_a_blob_that_its_holder_never_supplies() {
    let mut node = Backlog::new(1);
    node.start_transfer(node.base);
    let seconds = (1..60).find(|number| {
        let file = node.start_transfer(create_payload(number + 1));
        node.advance_second(Some((file, 0)))
    });
    assert!(matches!(seconds, Some(21..=25)), "{seconds:?}");
}

#[test]
fn a_blob_whose_late_request_is_behind_duplicates_is_not_unavailable() {
    let mut node = Backlog::new(1);
    let other = node.start_transfer(create_payload(2));
    node.start_transfer(node.base);
    node.transfers.cancel_transfer(&other.get_payload_id());
    for _ in 0..60 {
        let (view, name) = (create_view(&node.peers, &node.blobs), other.blob.get_name());
        node.transfers.handle_chunk_discarded(&node.context, view, LinkId(1), name, 0);
        assert!(!node.advance_second(None));
    }
    assert_eq!((1..60).find(|_| node.advance_second(None)), Some(21));
}

#[test]
fn a_blob_that_is_queued_at_a_neighbor_is_not_unavailable() {
    let (mut neighbor, mut node) = (Backlog::new(200), Backlog::new(200));
    let other = neighbor.start_transfer(create_file(2, 100).blob.get_payload());
    neighbor.start_transfer(neighbor.base);
    node.transfers.fetch_blob(&node.context, create_view(&node.peers, &node.blobs), node.base);
    let payload_id = node.base.get_payload_id();
    for index in 0..60 {
        neighbor.advance_second(Some((other, index)));
        assert!(!node.advance_second(None), "{index}");
        for age_ms in neighbor.take_reported_ages() {
            node.transfers.handle_queue_report(node.context.now, &[(payload_id, age_ms)]);
        }
    }
    let relayed_ages = node.take_reported_ages();
    assert!(relayed_ages.len() > 20 && relayed_ages.iter().all(|age_ms| *age_ms > 0));

    // A report that returns from a neighbor postpones nothing.
    let seconds = (1..60).find(|_| {
        for age_ms in node.take_reported_ages() {
            node.transfers.handle_queue_report(node.context.now, &[(payload_id, age_ms)]);
        }
        node.advance_second(None)
    });
    assert!(matches!(seconds, Some(20..=21)), "{seconds:?}");
}

#[test]
fn a_blob_with_a_chunk_that_no_neighbor_has_is_not_reported_as_queued() {
    let mut node = Backlog::new(100);
    let file = node.start_transfer(node.base);
    let entries = vec![(file.blob, Availability::Partial((0..99).collect()))];
    let view = create_view(&node.peers, &node.blobs);
    node.transfers.handle_have(&mut node.context, view, LinkId(1), entries);
    assert!((0..60).all(|index| !node.advance_second(Some((file, index)))));
    assert_eq!(node.take_reported_ages(), [0; 0]);
}

#[test]
fn the_time_in_which_the_process_is_stalled_does_not_make_a_blob_unavailable() {
    let mut node = Backlog::new(1);
    node.start_transfer(node.base);
    assert!((0..5).all(|_| !node.advance_second(None)));
    let stall = Duration::from_secs(60);
    node.context.now += stall;
    node.transfers.discount_stall(stall, node.context.now);
    assert_eq!((1..60).find(|_| node.advance_second(None)), Some(16));
}

#[test]
fn a_blob_that_waits_for_its_upstream_peer_behind_later_writes_is_not_unavailable() {
    let mut node = Backlog::new(1);
    node.start_transfer(node.base);
    let transfer = node.transfers.table.get_mut(&node.base.get_payload_id()).unwrap();
    transfer.route.stripes[0].upstream = Some(LinkId(1));
    for number in 2..60 {
        let file = node.start_transfer(create_payload(number));
        assert!(!node.advance_second(Some((file, 0))), "{number}");
    }
    assert_eq!(node.context.counters.backup_imports, 0);
    assert!((1..=25).any(|_| node.advance_second(None)));
}

#[test]
fn the_duration_of_an_upload_does_not_make_its_blob_unavailable() {
    let mut node = Backlog::new(4);
    let offer = create_upload_offer(4, 1);
    let view = create_view(&node.peers, &node.blobs);
    node.transfers.handle_offer(&mut node.context, view, LinkId(1), offer.clone());
    create_partial_file(&mut node.transfers, &mut node.context, view);
    (0..60).for_each(|_| _ = node.advance_second(None));
    let state = OfferState::Sealed(StoredBlob::for_payload(node.base));
    let view = create_view(&node.peers, &node.blobs);
    node.transfers.handle_offer(
        &mut node.context,
        view,
        LinkId(1),
        Offer { sequence: 1, state, ..offer },
    );
    assert_eq!((1..60).find(|_| node.advance_second(None)), Some(21));
}

#[test]
fn every_holder_is_asked_if_the_first_ones_supply_nothing() {
    let holders = [1, 2, 3, FIRST_REMOTE_INDEX];
    let (context, peers, blobs) = (&mut create_context(), create_peers(&holders), create_blobs());
    let view = create_view(&peers, &blobs);
    let (mut transfers, _) = start_fetch(context, view, create_payload(1), &holders);
    let mut asked = BTreeSet::new();
    while context.now < UNAVAILABLE_TIMEOUT {
        asked.extend(take_requests(&mut transfers, context, view).iter().map(|(link, _)| *link));
        advance_time(context, 50);
        transfers.handle_tick(context, view);
    }
    assert_eq!(asked, holders.into());
}

fn create_upload_offer(chunk_count: u64, entry_index: u64) -> Offer {
    Offer {
        key: UploadKey(Hash([9; 32])),
        size: create_file(1, chunk_count).blob.size,
        is_growing: false,
        fingerprint: 0,
        team_id: 0,
        region: create_identity(entry_index).region,
        replica_keys: [None; 3],
        sequence: 0,
        state: OfferState::Uploading,
    }
}

#[test]
fn a_growing_file_that_a_full_disk_cannot_seal_is_not_corrupt() {
    let (context, peers, blobs) = (&mut create_context(), create_peers(&[1]), create_blobs());
    let (view, mut transfers) = (create_view(&peers, &blobs), Transfers::default());
    let offer = Offer { is_growing: true, ..create_upload_offer(4, 1) };
    transfers.handle_offer(context, view, LinkId(1), offer.clone());
    let file = create_partial_file(&mut transfers, context, view);
    transfers.handle_chunk_stored(context, view, LinkId(1), file, 0);
    let form = StoredForm::Encoded { payload: create_file(2, 4).blob.get_payload(), base: None };
    let file = BlobFile { blob: StoredBlob { form, ..create_file(1, 2).blob }, ..file };
    let offer = Offer { sequence: 1, state: OfferState::Sealed(file.blob), ..offer };
    transfers.handle_offer(context, view, LinkId(1), offer);
    transfers.handle_file_unreadable(context, file);
    take_effects(context);
    transfers.handle_file_scanned(context, file, None, false);
    assert_effects!(context, [Effect::DeleteFile(_)]);
    assert_eq!(context.counters.corrupt_files, 0);
}

#[test]
fn an_importer_subscribes_once_and_requests_only_the_chunks_beyond_its_subscription() {
    let (context, peers, blobs) =
        (&mut create_context(), create_peers(&[FIRST_REMOTE_INDEX]), create_blobs());
    let (view, mut transfers, link) =
        (create_view(&peers, &blobs), Transfers::default(), LinkId(FIRST_REMOTE_INDEX));
    (0..2).for_each(|_| transfers.handle_tick(context, view));
    assert_eq!(take_messages(context), [(link.0, Message::Subscribe { stripes: u32::MAX })]);

    let offer = create_upload_offer(u64::from(SUBSCRIBED_CHUNK_COUNT) + 1, link.0);
    let name = offer.get_upload().get_name();
    assert!(transfers.is_chunk_early(&blobs, link, &name));
    transfers.handle_offer(context, view, link, offer);
    assert!(transfers.is_chunk_early(&blobs, link, &name));
    create_partial_file(&mut transfers, context, view);
    assert!(!transfers.is_chunk_early(&blobs, link, &name));
    assert_eq!(take_requests(&mut transfers, context, view), [(link.0, SUBSCRIBED_CHUNK_COUNT)]);
}

#[test]
fn an_importer_requests_its_subscribed_chunks_after_its_file_has_failed() {
    for lacks_space in [true, false] {
        let (context, peers, blobs) =
            (&mut create_context(), create_peers(&[FIRST_REMOTE_INDEX]), create_blobs());
        let (view, mut transfers, link) =
            (create_view(&peers, &blobs), Transfers::default(), LinkId(FIRST_REMOTE_INDEX));
        transfers.handle_tick(context, view);
        transfers.handle_offer(context, view, link, create_upload_offer(2, link.0));
        transfers.schedule_transfers(context, view, |_| false);
        let Some(Effect::CreateFile(file)) = take_effects(context).pop() else {
            panic!("no file was created")
        };
        if lacks_space {
            transfers.handle_no_space_for_file(context, file, false);
        } else {
            transfers.handle_file_unwritable(context, file);
        }
        context.now += SUSPENSION;
        create_partial_file(&mut transfers, context, view);
        assert_eq!(take_requests(&mut transfers, context, view), [(link.0, 0), (link.0, 1)]);
    }
}

#[test]
fn a_subscriber_gets_the_chunks_of_its_stripes_unasked() {
    let (context, peers, blobs) =
        (&mut create_context(), create_peers(&[1, FIRST_REMOTE_INDEX]), create_blobs());
    let (view, mut transfers) = (create_view(&peers, &blobs), Transfers::default());
    transfers.handle_subscription(LinkId(FIRST_REMOTE_INDEX), 0b10);
    transfers.handle_offer(context, view, LinkId(1), create_upload_offer(40, 1));
    let file = create_partial_file(&mut transfers, context, view);
    (0..40).for_each(|index| transfers.handle_chunk_stored(context, view, LinkId(1), file, index));
    let sent = take_effects(context).into_iter().filter_map(|effect| match effect {
        Effect::SendChunk { link: LinkId(FIRST_REMOTE_INDEX), index, .. } => Some(index),
        _ => None,
    });
    assert_eq!(Vec::from_iter(sent), [1]);
}

#[test]
fn a_quiet_subscriber_gets_a_cancellation_after_the_offer_and_no_chunk() {
    for is_entry_node in [false, true] {
        let (context, peers, blobs) =
            (&mut create_context(), create_peers(&[1, FIRST_REMOTE_INDEX]), create_blobs());
        let (view, mut transfers) = (create_view(&peers, &blobs), Transfers::default());
        transfers.handle_subscription(LinkId(FIRST_REMOTE_INDEX), 0b10);
        advance_time(context, 4000);
        let offer = create_upload_offer(40, 1);
        if is_entry_node {
            let file = BlobFile { blob: offer.get_upload(), file_id: 1 };
            transfers.handle_upload_started(context, view, file, 0, 0, |_| [None; 3]);
        } else {
            transfers.handle_offer(context, view, LinkId(1), offer.clone());
        }
        let mut messages = take_messages(context);
        messages.retain(|(link, _)| *link == FIRST_REMOTE_INDEX);
        assert!(matches!(
            messages[..],
            [.., (_, Message::Offer(_)), (_, Message::CancelStripe { stripe_index: 1, .. })]
        ));
        if is_entry_node {
            transfers.handle_upload_progress(context, view, offer.key, &[1]);
        } else {
            let file = create_partial_file(&mut transfers, context, view);
            transfers.handle_chunk_stored(context, view, LinkId(1), file, 1);
        }
        assert!(!take_effects(context).iter().any(|it| matches!(it, Effect::SendChunk { .. })));
    }
}

#[test]
fn an_importer_requests_a_stripe_that_its_upstream_has_cancelled() {
    let (context, peers, blobs) =
        (&mut create_context(), create_peers(&[FIRST_REMOTE_INDEX]), create_blobs());
    let (view, mut transfers, link) =
        (create_view(&peers, &blobs), Transfers::default(), LinkId(FIRST_REMOTE_INDEX));
    transfers.handle_tick(context, view);
    transfers.handle_offer(context, view, link, create_upload_offer(40, link.0));
    let file = create_partial_file(&mut transfers, context, view);
    assert_eq!(
        take_requests(&mut transfers, context, view),
        Vec::from_iter((32..40).map(|index| (link.0, index)))
    );
    transfers.handle_cancel_stripe(link, file.get_payload_id(), 1);
    assert_eq!(take_requests(&mut transfers, context, view), [(link.0, 1), (link.0, 33)]);
}

#[test]
fn a_link_sends_ordinary_chunks_first_and_then_imports_by_the_age_of_their_payloads() {
    let (context, peers, blobs) =
        (&mut create_context(), create_peers(&[1, FIRST_REMOTE_INDEX]), create_blobs());
    let (view, mut transfers) = (create_view(&peers, &blobs), Transfers::default());
    let [older, newer] = [1, 2].map(|key| {
        advance_time(context, 100);
        let offer = Offer { key: UploadKey(Hash([key; 32])), ..create_upload_offer(4, 1) };
        transfers.handle_offer(context, view, LinkId(1), offer);
        let file = create_partial_file(&mut transfers, context, view);
        transfers.handle_chunk_stored(context, view, LinkId(1), file, 0);
        file.blob
    });
    let deadlines = [(newer, true), (older, true), (newer, false)].map(|(blob, may_wait)| {
        advance_time(context, 500);
        transfers.handle_chunk_request(
            context,
            view,
            LinkId(FIRST_REMOTE_INDEX),
            blob,
            &[0],
            may_wait,
        );
        let Some(Effect::SendChunk { deadline, .. }) = take_effects(context).pop() else {
            panic!("no chunk was sent")
        };
        deadline
    });
    assert!(deadlines.is_sorted_by(|a, b| a > b), "{deadlines:?}");
}

#[test]
fn a_node_is_slow_if_most_neighbors_are_complete_long_before_it() {
    for (present_count, complete_count, expected) in [(2, 2, true), (2, 1, false), (30, 2, false)] {
        let (context, peers, blobs) =
            (&mut create_context(), create_peers(&[1, 2, 3]), create_blobs());
        let (view, mut transfers) = (create_view(&peers, &blobs), Transfers::default());
        transfers.handle_offer(context, view, LinkId(1), create_upload_offer(32, 1));
        let file = create_partial_file(&mut transfers, context, view);
        (0..present_count)
            .for_each(|index| transfers.handle_chunk_stored(context, view, LinkId(1), file, index));
        for link in 1..=complete_count {
            transfers.handle_have(
                context,
                view,
                LinkId(link),
                vec![(file.blob, Availability::Complete)],
            );
        }
        assert_eq!(
            transfers.get_slowness(context.now).is_some(),
            expected,
            "{present_count}, {complete_count}"
        );
    }
}

#[test]
fn an_alternate_copy_makes_the_node_verify_the_held_form_and_is_then_deleted() {
    let (context, peers, mut blobs) = (&mut create_context(), create_peers(&[]), create_blobs());
    let (mut transfers, held) = (Transfers::default(), create_file(1, 1));
    let copy = BlobFile { file_id: 2, ..held };
    blobs.restore_file(held);
    transfers.add_alternate_copy(context.now, copy);
    let unverified = transfers.maintain_alternate_copies(context, create_view(&peers, &blobs));
    assert!(matches!(unverified[..], [(payload_id, _)] if payload_id == held.get_payload_id()));
    advance_time(context, 1);
    let _ = blobs.handle_file_scanned(context, held, true);
    assert_eq!(transfers.maintain_alternate_copies(context, create_view(&peers, &blobs)), []);
    assert_effects!(context, [Effect::DeleteFile(file)] if file == copy);
}

#[test]
fn an_alternate_copy_is_scanned_again_after_a_read_error() {
    let (context, file) = (&mut create_context(), create_file(1, 2));
    let mut transfers = Transfers::default();
    transfers.start_repair(context.now, file);
    let form = StoredForm::Encoded { payload: file.blob.get_payload(), base: None };
    transfers.select_form(context, StoredBlob { hash: Hash([9; 32]), size: 9, form }, None);
    transfers.select_form(context, file.blob, None);
    assert_effects!(context, [Effect::ScanFile(_)]);
    assert_eq!(transfers.handle_file_scanned(context, file, Some(ChunkSet::new()), true), None);
    let (peers, blobs) = (create_peers(&[1]), create_blobs());
    transfers.schedule_transfers(context, create_view(&peers, &blobs), |_| false);
    take_effects(context);
    context.now += MAX_RETRY_DELAY;
    transfers.retry_idle_transfers(context);
    assert_effects!(context, [Effect::ScanFile(_)]);
}
