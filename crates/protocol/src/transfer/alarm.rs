//! Decides when a blob is unavailable: for [`UNAVAILABLE_TIMEOUT`], no peer has had one of its missing
//! chunks, or supplied it when asked. Time in this node's own queues does not count.

use std::time::Duration;

use super::{
    state::{FileOrigin, Phase},
    table::{TransferQueue, TransferTable},
    tuning::UNAVAILABLE_TIMEOUT,
};

#[derive(Default)]
pub(super) struct QueueMonitor {
    /// The start of the oldest transfer that has received a chunk since the last update.
    oldest_served: Option<Duration>,
}

impl QueueMonitor {
    pub fn record_delivery(&mut self, transfer_start: Duration) {
        self.oldest_served = self.oldest_served.into_iter().chain([transfer_start]).min();
    }

    /// Restarts the timeout of each transfer that waits only for this node.
    pub fn update_transfers(
        &mut self,
        now: Duration,
        table: &mut TransferTable,
        queue: &TransferQueue,
    ) {
        let oldest_served = self.oldest_served.take();
        for transfer in table.iter_mut() {
            transfer.suspension.refused_at.take_if(|time| now > *time + UNAVAILABLE_TIMEOUT);
            // A late chunk is probably behind those of earlier transfers. Transfers that start later
            // explain no delay, so a stream of new writes cannot postpone the alarm forever.
            let is_behind_others = transfer.supply.failed_since.is_none_or(|failure_time| {
                oldest_served.is_some_and(|start| start <= failure_time.max(transfer.deadline))
            });
            let is_being_decoded = transfer.phase == Phase::Verifying
                && !transfer.has_origin(FileOrigin::Held)
                && transfer.has_all_chunks();
            if is_behind_others && queue.contains(transfer) && transfer.has_holder()
                || is_being_decoded
            {
                transfer.supply.last_queued = now;
            }
        }
    }
}
