//! Asks again about blobs without a useful holder, with traffic that does not grow with their number.
//!
//! A blob returns without a search: a node asks each new peer about all its blobs, and one that
//! gets a blob announces it. Asking again only repairs a lost message, or finds a holder whose
//! neighbors cannot store the blob. So blobs that have long been missing take turns. Only the
//! fleet-wide search in `holders` shows that a blob has no holder.

use std::time::Duration;

use mergemesh_types::PayloadId;
use rand::RngExt;

use super::{
    announcer::Announcer,
    state::{FileOrigin, Phase},
    table::{TransferQueue, TransferTable},
    tuning::{ABSENT_RETRY_DELAY, MAX_RETRY_DELAY, MAX_SEARCHED_BLOBS, STALL_TIMEOUT},
};
use crate::context::Context;

#[derive(Default)]
pub(super) struct Search {
    next_round: Duration,
    /// The last blob of the previous round.
    cursor: Option<PayloadId>,
}

impl Search {
    /// Returns whether to dial another member, because the neighbors lack a blob.
    pub fn retry_idle_transfers(
        &mut self,
        context: &mut Context,
        table: &mut TransferTable,
        queue: &mut TransferQueue,
        announcer: &mut Announcer,
    ) -> bool {
        let (now, mut needs_new_peer) = (context.now, false);
        for transfer in
            table.iter_monitored_mut().filter(|transfer| transfer.phase != Phase::Uploading)
        {
            if transfer.supply.has_failed() && now >= transfer.suspension.end {
                queue.insert(transfer);
            }
            if queue.expects_progress(transfer) || !transfer.supply.poll_retry(now) {
                continue;
            }
            if !transfer.supply.is_long_missing(now) {
                announcer.queue_want(transfer.get_payload_id());
                needs_new_peer |= now > transfer.supply.last_progress + STALL_TIMEOUT
                    && transfer.holders.is_empty();
            }
            // The read error that ended its verification may have been transient.
            if transfer.has_origin(FileOrigin::Held) {
                transfer.start_scan(context);
            }
        }
        self.start_round(context, table, queue, announcer) || needs_new_peer
    }

    /// Asks about some long-missing blobs if that is due, and returns whether to ask a new peer too.
    fn start_round(
        &mut self,
        context: &mut Context,
        table: &TransferTable,
        queue: &TransferQueue,
        announcer: &mut Announcer,
    ) -> bool {
        let now = context.now;
        if now < self.next_round {
            return false;
        }
        let missing = Vec::from_iter(table.iter_rotated(self.cursor).filter(|transfer| {
            transfer.supply.is_long_missing(now)
                && transfer.phase != Phase::Uploading
                && !queue.expects_progress(transfer)
        }));
        let selected = &missing[..missing.len().min(MAX_SEARCHED_BLOBS)];
        let Some(last) = selected.last() else { return false };
        let are_absent = missing.len() == selected.len()
            && missing.iter().all(|transfer| transfer.supply.search.absence_time.is_some());
        let interval = if are_absent { ABSENT_RETRY_DELAY } else { MAX_RETRY_DELAY };
        *self = Self { next_round: now + interval, cursor: Some(last.get_payload_id()) };
        selected.iter().for_each(|transfer| announcer.queue_want(transfer.get_payload_id()));
        // A new link costs a `Want` of every blob, so on average one opens in each full rotation.
        missing.iter().any(|transfer| !transfer.are_missing_chunks_announced())
            && context.rng.random_range(0..missing.len()) < selected.len()
    }
}
