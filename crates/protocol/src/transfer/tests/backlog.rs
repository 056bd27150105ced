//! The periodic checks of more transfers than one of them may visit.

use super::*;
use crate::{
    rotation::MONITORED_PAGE_LENGTH, test_support::create_add_record,
    transfer::tuning::MAX_ACTIVE_TRANSFERS,
};

const PAGE_COUNT: usize = 5;
const CHECK_INTERVAL_MS: u64 = 400;

/// Returns the transfers of [`PAGE_COUNT`] pages of payloads, and the records that need those.
fn start_backlog(context: &mut Context, view: TransferView) -> (Transfers, Vec<BlobRef>, Records) {
    let create_blob =
        |number: usize| BlobRef { hash: Hash::hash_bytes(&number.to_le_bytes()), size: 2048 };
    let payloads = Vec::from_iter((0..PAGE_COUNT * MONITORED_PAGE_LENGTH).map(create_blob));
    let (pool_id, creation) = create_pool_record(create_payload(0));
    let adds = payloads.iter().map(|payload| create_add_record(pool_id, *payload));
    let records = create_records(&Vec::from_iter(adds.chain([creation])));
    let mut transfers = Transfers::default();
    payloads.iter().for_each(|payload| transfers.fetch_blob(context, view, *payload));
    transfers.schedule_transfers(context, view, |_| false);
    take_effects(context);
    (transfers, payloads, records)
}

/// Runs one round of the periodic checks, and returns its messages.
fn run_checks(
    transfers: &mut Transfers,
    context: &mut Context,
    view: TransferView,
    records: &Records,
) -> Vec<Message> {
    advance_time(context, CHECK_INTERVAL_MS);
    transfers.rotate_monitored_transfers(context.now);
    transfers.report_unavailable_blobs(context.now, view.blobs, records.get_pools());
    transfers.retry_idle_transfers(context);
    transfers.schedule_transfers(context, view, |_| false);
    take_messages(context).into_iter().map(|(_, message)| message).collect()
}

#[test]
fn a_check_visits_one_page_of_a_backlog_and_each_payload_times_out() {
    let (context, peers, blobs) = (&mut create_context(), create_peers(&[1]), create_blobs());
    let view = create_view(&peers, &blobs);
    let (mut transfers, payloads, records) = start_backlog(context, view);
    let mut requested_ids = BTreeSet::new();
    let rotation_time = Duration::from_millis(CHECK_INTERVAL_MS) * PAGE_COUNT as u32;
    while context.now <= UNAVAILABLE_TIMEOUT + rotation_time {
        let mut request_count = 0;
        for message in run_checks(&mut transfers, context, view, &records) {
            let Message::Want(payload_ids) = message else { continue };
            request_count += payload_ids.len();
            requested_ids.extend(payload_ids);
        }
        assert!(
            request_count <= MONITORED_PAGE_LENGTH + MAX_SEARCHED_BLOBS,
            "a check asks for {request_count} payloads"
        );
    }
    assert_eq!(requested_ids.len(), payloads.len());
    assert_eq!(transfers.iter_timed_out_ids().count(), payloads.len());
}

#[test]
fn a_dormant_transfer_gets_its_whole_timeout_after_the_loss_of_its_holder() {
    let (context, peers, blobs) = (&mut create_context(), create_peers(&[1]), create_blobs());
    let view = create_view(&peers, &blobs);
    let (mut transfers, payloads, records) = start_backlog(context, view);
    let entries = payloads.iter().map(|it| (StoredBlob::for_payload(*it), Availability::Complete));
    transfers.handle_have(context, view, LinkId(1), entries.collect());
    while context.now < 2 * UNAVAILABLE_TIMEOUT {
        run_checks(&mut transfers, context, view, &records);
        let monitored_count = transfers.iter_monitored_ids().count();
        assert!(
            monitored_count <= MONITORED_PAGE_LENGTH + MAX_ACTIVE_TRANSFERS,
            "a check visits {monitored_count} transfers"
        );
    }
    transfers.remove_link(LinkId(1), context.now);
    let end_time = context.now + UNAVAILABLE_TIMEOUT;
    while context.now < end_time {
        run_checks(&mut transfers, context, view, &records);
        assert_eq!(transfers.iter_timed_out_ids().count(), 0, "at {:?}", context.now);
    }
}
