//! Decides when a transfer has timed out: for [`UNAVAILABLE_TIMEOUT`], no node has had one of its
//! missing chunks, or supplied it when asked. The alarm also needs the result of a search.
//!
//! Time in a queue does not count, whether that queue is on this node or on a node between it and a
//! holder. A node sees only its neighbors' chunks, so the nodes at which a blob is queued report that
//! to their neighbors, which pass the report on.

use std::{collections::VecDeque, time::Duration};

use mergemesh_types::PayloadId;

use super::{
    state::{FileOrigin, Phase, Transfer},
    table::{TransferQueue, TransferTable},
    tuning::{
        ENDED_TRANSFER_COUNT, MAX_HASHES_PER_MESSAGE, QUEUE_REPORT_INTERVAL, UNAVAILABLE_TIMEOUT,
    },
};
use crate::{Message, context::Context, peers::Links, wire::Availability};

#[derive(Default)]
pub(super) struct QueueMonitor {
    /// The start of the oldest transfer that has received a chunk since the last update.
    oldest_served: Option<Duration>,
    /// The payload id and the start of the last transfers that have ended, the latest first.
    ended_transfers: VecDeque<(PayloadId, Duration)>,
    last_update: Duration,
    next_report: Duration,
}

/// Returns whether the transfer has no request only because of a window or of a stripe's importer.
fn is_request_deferred(transfer: &Transfer) -> bool {
    transfer.requested.is_empty()
        && (!transfer.limited_links.is_empty()
            || transfer.route.stripes.iter().any(|stripe| stripe.blocked_since.is_some()))
}

impl QueueMonitor {
    pub fn record_delivery(&mut self, transfer_start: Duration) {
        self.oldest_served = self.oldest_served.into_iter().chain([transfer_start]).min();
    }

    /// Notes a chunk of a transfer that has ended. Peers still answer its withdrawn requests.
    pub fn record_late_delivery(&mut self, payload_id: &PayloadId) {
        if let Some(start) = self.find_start_time(payload_id) {
            self.record_delivery(start);
        }
    }

    /// Returns when the payload's transfer began, if it has ended recently.
    pub fn find_start_time(&self, payload_id: &PayloadId) -> Option<Duration> {
        self.ended_transfers.iter().find(|(id, _)| id == payload_id).map(|(_, start)| *start)
    }

    pub fn record_end(&mut self, transfer: &Transfer) {
        self.ended_transfers.truncate(ENDED_TRANSFER_COUNT - 1);
        self.ended_transfers.push_front((transfer.get_payload_id(), transfer.selected_at));
    }

    /// Restarts or postpones the timeout of each transfer that is queued on this node.
    pub fn update_transfers(
        &mut self,
        now: Duration,
        table: &mut TransferTable,
        queue: &TransferQueue,
    ) {
        let oldest_served = self.oldest_served.take();
        let last_update = std::mem::replace(&mut self.last_update, now);
        // Transfers that start later explain no delay, so a stream of new writes cannot postpone the
        // alarm forever.
        let is_serving_before = |time| oldest_served.is_some_and(|start| start <= time);
        for transfer in table.iter_monitored_mut() {
            transfer.suspension.refused_at.take_if(|time| now > *time + UNAVAILABLE_TIMEOUT);
            let is_queued = queue.contains(transfer) && transfer.has_holder();
            // A late chunk is probably behind those of earlier transfers.
            let is_behind_others = (transfer.supply.failed_since)
                .is_none_or(|failure_time| is_serving_before(failure_time.max(transfer.deadline)));
            let is_being_decoded = transfer.phase == Phase::Verifying
                && !transfer.has_origin(FileOrigin::Held)
                && transfer.has_all_chunks();
            if is_queued && is_behind_others || is_being_decoded {
                transfer.supply.last_queued = now;
                // A holder that has not been asked yet proves nothing to other nodes. Each node of a
                // large fleet would otherwise postpone the alarm of all, when it first finds one.
                let is_advancing = is_being_decoded
                    || transfer.supply.last_progress > last_update && !transfer.present.is_empty()
                    || is_serving_before(transfer.deadline);
                if is_advancing && transfer.are_missing_chunks_announced() {
                    transfer.supply.record_advance(now);
                }
            } else if is_queued && oldest_served.is_some() && is_request_deferred(transfer) {
                transfer.supply.postpone_timeout(now - last_update, now);
            }
        }
    }

    /// Tells the neighbors that lack a blob when it last advanced in a queue, if a report is due.
    pub fn send_reports(
        &mut self,
        context: &mut Context,
        links: &Links,
        table: &mut TransferTable,
    ) {
        let now = context.now;
        if now < self.next_report {
            return;
        }
        self.next_report = now + QUEUE_REPORT_INTERVAL;
        let reports = Vec::from_iter(table.iter_monitored_mut().filter_map(|transfer| {
            let age = transfer.supply.poll_report(now)?;
            Some((&*transfer, age.as_millis() as u32))
        }));
        for (link, _) in links.iter() {
            let useful = (reports.iter()).filter(|(transfer, _)| {
                transfer.holders.get(link) != Some(&Availability::Complete)
            });
            let entries: Vec<(PayloadId, u32)> =
                useful.map(|(transfer, age_ms)| (transfer.get_payload_id(), *age_ms)).collect();
            for batch in entries.chunks(MAX_HASHES_PER_MESSAGE) {
                links.send_message(context, *link, Message::Queued(batch.to_vec()));
            }
        }
    }
}
