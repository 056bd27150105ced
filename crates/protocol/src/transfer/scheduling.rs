//! Routes between the queue of transfers and the requests in flight.

use std::time::Duration;

use mergemesh_crdt::Pools;
use mergemesh_types::PayloadId;

use super::{
    TransferView, Transfers,
    lookahead::Lookahead,
    requests::ChunkKey,
    selection::Pass,
    state::Transfer,
    tuning::{MAX_ACTIVE_TRANSFERS, UNAVAILABLE_TIMEOUT},
};
use crate::{LinkId, blobs::Blobs, context::Context, peers::MemberFilter};

impl Transfers {
    /// `ignores_shortage` returns whether a blob tries to get space although another has just failed.
    pub fn schedule_transfers(
        &mut self,
        context: &mut Context,
        view: TransferView,
        ignores_shortage: impl Fn(&PayloadId) -> bool,
    ) {
        self.announcer.flush_wants(context, view.links, &self.table);
        if !std::mem::take(&mut self.queue.is_dirty)
            || self.queue.is_empty() && self.seedings.is_empty()
        {
            return;
        }
        let (now, has_ticked) = (context.now, std::mem::take(&mut self.queue.has_ticked));
        let (is_saturated, has_eviction_failed) = (self.is_saturated(), self.has_eviction_failed());
        let lookahead = Lookahead::new(self.backpressure.get_peak_rate().unwrap_or(0.0));
        let mut pass = Pass::new(context, view, &mut self.requests, lookahead, has_ticked);
        pass.is_saturated = is_saturated;
        let (mut previous, mut previous_deadline, mut active_count) = (None, Duration::ZERO, 0);
        while active_count < MAX_ACTIVE_TRANSFERS
            && let Some((key @ (deadline, payload_id), is_changed)) =
                self.queue.visit_next(previous)
        {
            previous = Some(key);
            let deadlines = std::mem::replace(&mut previous_deadline, deadline)..deadline;
            self.seedings.claim_lookahead(deadlines, &mut pass.lookahead, now);
            // A dependency may evict what its dependents may.
            let may_evict =
                !has_eviction_failed && self.table.iter_dependents(payload_id).next().is_some();
            let is_active = self.table.get_mut(&payload_id).is_some_and(|transfer| {
                if !is_changed && pass.skip_transfer(transfer) {
                    return true;
                }
                if self.shortage.affects_transfer(transfer, now)
                    && !may_evict
                    && !ignores_shortage(&payload_id)
                {
                    transfer.record_full_disk(now);
                }
                let is_offered = self.offers.get_offered_blob(&payload_id) == Some(transfer.blob);
                pass.advance_transfer(transfer, is_offered)
            });
            if is_active {
                if let Some(transfer) = self.table.get_mut(&payload_id) {
                    pass.lookahead.subtract_transfer(transfer, now);
                }
                active_count += 1;
            } else {
                self.queue.remove_key(&key);
            }
        }
        self.seedings.claim_lookahead(previous_deadline..Duration::MAX, &mut pass.lookahead, now);
    }

    pub fn handle_tick(&mut self, context: &mut Context, view: TransferView) {
        let is_saturated = self.is_saturated();
        for key in self.requests.withdraw_late_requests(view.links, context.now, is_saturated) {
            context.counters.hedged_chunks += 1;
            if let Some(transfer) = self.reopen_chunk(key) {
                transfer.supply.record_failure(context.now);
            }
        }
        (self.queue.is_dirty, self.queue.has_ticked) = (true, true);
        self.announcer.flush_announcements(context, view, &mut self.table);
        self.seedings.handle_tick(context, view, &self.table);
        for transfer in self.table.iter_monitored_mut().filter(|it| !it.holders.is_empty()) {
            self.pace.check_lateness(context.now, view.links, transfer);
        }
        self.postpone_queued_payloads(context.now);
        self.sample_backlogs(context.now, view.links);
        self.subscriptions.update_upstreams(
            context,
            view.peers,
            view.is_caught_up && !is_saturated,
        );
    }

    pub fn remove_link(&mut self, link: LinkId, now: Duration) {
        for key in self.requests.remove_link(link) {
            self.reopen_chunk(key);
        }
        self.subscriptions.remove_link(link);
        self.table.update_all(|transfer| transfer.remove_link(link, now));
    }

    pub(super) fn finish_chunk_request(
        &mut self,
        context: &Context,
        view: TransferView,
        link: LinkId,
        key: ChunkKey,
    ) {
        if view.links.is_open(link) && !view.links.is_remote_region(link) {
            self.requests.record_local_latency(link, &key, context.now, view.peers.is_delegating());
        }
        if view.links.is_open(link) && self.requests.finish_request(link, key, context.now) {
            self.reopen_chunk(key);
        }
    }

    /// Notes that the chunk is no longer requested from any peer.
    pub(super) fn reopen_chunk(&mut self, (payload_id, index): ChunkKey) -> Option<&mut Transfer> {
        let transfer = self.table.get_mut(&payload_id)?;
        transfer.requested.remove(index);
        self.queue.insert(transfer);
        Some(transfer)
    }

    /// Must be called before each round of the periodic checks.
    pub fn rotate_monitored_transfers(&mut self, now: Duration) {
        self.table.rotate_monitored(now);
    }

    /// Returns whom to dial if the neighbors lack a blob.
    pub fn retry_idle_transfers(&mut self, context: &mut Context) -> Option<MemberFilter> {
        let Self { search, table, queue, announcer, .. } = self;
        search.retry_idle_transfers(context, table, queue, announcer).then_some(MemberFilter::Live)
    }

    /// Must be called before the timeouts are checked, after the process was paused or starved.
    pub fn discount_stall(&mut self, tick_delay: Duration, now: Duration) {
        if !tick_delay.is_zero() {
            self.table.update_all(|transfer| transfer.supply.postpone_timeout(tick_delay, now));
        }
    }

    pub fn send_queue_reports(&mut self, context: &mut Context, view: TransferView) {
        self.queue_monitor.send_reports(context, view.links, &mut self.table);
    }

    pub fn handle_queue_report(&mut self, now: Duration, entries: &[(PayloadId, u32)]) {
        for &(payload_id, age_ms) in entries {
            if let Some(transfer) = self.table.get_mut(&self.offers.resolve_id(payload_id)) {
                transfer
                    .supply
                    .record_advance(now.saturating_sub(Duration::from_millis(age_ms.into())));
            }
        }
    }

    /// Must be called only after the catch-up.
    pub fn report_unavailable_blobs(&mut self, now: Duration, blobs: &Blobs, pools: &Pools) {
        self.queue_monitor.update_transfers(now, &mut self.table, &self.queue);
        self.confirm_absences(now, blobs, pools);
        let candidates =
            self.table.iter_monitored().filter(|transfer| !transfer.supply.has_timed_out);
        let payload_ids = candidates.map(Transfer::get_payload_id).filter(|payload_id| {
            self.is_idle(blobs, now, payload_id, UNAVAILABLE_TIMEOUT)
                && pools.is_referenced(payload_id)
        });
        for payload_id in payload_ids.collect::<Vec<_>>() {
            if let Some(transfer) = self.table.get_mut(&payload_id) {
                transfer.supply.has_timed_out = true;
            }
        }
    }
}
