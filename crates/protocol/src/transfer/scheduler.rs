//! The queue of transfers, and the chunk requests in flight on each link. A late request is withdrawn,
//! so that another holder can be asked.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_types::{PayloadId, StoredBlob, get_chunk_range};

use super::{
    TransferView, Transfers,
    space::Shortage,
    state::Transfer,
    tuning::{
        FAILED_SOURCE_TIMEOUT_COUNT, MAX_SILENCE, MAX_TIMEOUT_DOUBLINGS, MIN_REQUEST_COST,
        MIN_REQUEST_TIMEOUT,
    },
};
use crate::{LinkId, context::Context};

#[derive(Default)]
pub(super) struct Scheduler {
    /// The transfers that may have a useful holder, most urgent first.
    pub queue: BTreeSet<(Duration, PayloadId)>,
    pub sources: BTreeMap<LinkId, Source>,
    /// Blobs to ask the neighbors about.
    pub new_wants: Vec<PayloadId>,
    /// Blobs that have lost chunks which peers may have been told of.
    pub damaged_blobs: Vec<PayloadId>,
    pub is_dirty: bool,
    pub shortage: Shortage,
    /// The start of the oldest transfer that has received a chunk since the last check for alarms.
    pub oldest_served: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Source {
    requests: BTreeMap<(PayloadId, u32), Request>,
    pub bytes_in_flight: u64,
    /// The smoothed time from a request to its chunk.
    pub latency: Duration,
    /// How often its requests have timed out since it last answered one in time.
    pub timeout_count: u32,
    pub last_delivery: Duration,
    pub avoided_until: Duration,
}

struct Request {
    sent_at: Duration,
    cost: u64,
}

impl Source {
    pub fn has_failed(&self) -> bool {
        self.timeout_count >= FAILED_SOURCE_TIMEOUT_COUNT
    }

    fn get_timeout(&self, round_trip: Duration) -> Duration {
        let timeout = (4 * self.latency).max(MIN_REQUEST_TIMEOUT + 4 * round_trip);
        timeout * (1 << self.timeout_count.min(MAX_TIMEOUT_DOUBLINGS))
    }

    pub fn add_request(&mut self, transfer: &mut Transfer, index: u32, now: Duration) -> u64 {
        let range = get_chunk_range(transfer.blob.size, index);
        let cost = (range.end - range.start).max(MIN_REQUEST_COST);
        self.bytes_in_flight += cost;
        self.requests
            .insert((transfer.blob.get_payload_id(), index), Request { sent_at: now, cost });
        transfer.requested.insert(index);
        cost
    }

    fn remove_request(&mut self, key: &(PayloadId, u32)) -> Option<Request> {
        self.requests.remove(key).inspect(|request| self.bytes_in_flight -= request.cost)
    }
}

impl Scheduler {
    pub fn is_busy(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn record_delivery(&mut self, transfer_start: Duration) {
        self.oldest_served = self.oldest_served.into_iter().chain([transfer_start]).min();
    }

    pub fn enqueue_transfer(&mut self, transfer: &Transfer) {
        self.queue.insert((transfer.deadline, transfer.blob.get_payload_id()));
        self.is_dirty = true;
    }

    pub fn is_queued(&self, transfer: &Transfer) -> bool {
        self.queue.contains(&(transfer.deadline, transfer.blob.get_payload_id()))
    }

    pub fn set_deadline(&mut self, transfer: &mut Transfer, deadline: Duration) {
        self.queue.remove(&(transfer.deadline, transfer.blob.get_payload_id()));
        transfer.deadline = deadline;
        self.enqueue_transfer(transfer);
    }

    pub fn rename_transfer(&mut self, transfer: &mut Transfer, blob: StoredBlob) {
        let (provisional_id, payload_id) = (transfer.blob.get_payload_id(), blob.get_payload_id());
        self.queue.remove(&(transfer.deadline, provisional_id));
        transfer.seal_upload(blob);
        self.enqueue_transfer(transfer);
        for source in self.sources.values_mut() {
            let requests: Vec<_> = source
                .requests
                .extract_if((provisional_id, 0)..=(provisional_id, u32::MAX), |_, _| true)
                .collect();
            source.requests.extend(
                requests.into_iter().map(|((_, index), request)| ((payload_id, index), request)),
            );
        }
    }

    pub fn remove_transfer(&mut self, transfer: &Transfer) {
        self.queue.remove(&(transfer.deadline, transfer.blob.get_payload_id()));
        for source in self.sources.values_mut() {
            for index in &transfer.requested {
                source.remove_request(&(transfer.blob.get_payload_id(), index));
            }
        }
        self.is_dirty = true;
    }
}

impl Transfers {
    pub fn remove_link(&mut self, link: LinkId, now: Duration) {
        let source = self.scheduler.sources.remove(&link).unwrap_or_default();
        for (payload_id, index) in source.requests.into_keys() {
            self.reopen_chunk(&payload_id, index);
        }
        for transfer in self.transfers.values_mut() {
            // The next holder gets the whole timeout, unless the disk is what has failed.
            if transfer.holders.remove(&link).is_some()
                && transfer.holders.is_empty()
                && transfer.refused_at.is_none()
                && now >= transfer.suspended_until
            {
                transfer.failed_since = None;
            }
            for stripe in &mut transfer.route.stripes {
                stripe.upstream.take_if(|upstream| *upstream == link);
            }
        }
    }

    fn reopen_chunk(&mut self, payload_id: &PayloadId, index: u32) -> Option<&mut Transfer> {
        let transfer = self.transfers.get_mut(payload_id)?;
        transfer.requested.remove(index);
        self.scheduler.enqueue_transfer(transfer);
        Some(transfer)
    }
    pub(super) fn finish_chunk_request(
        &mut self,
        context: &Context,
        view: TransferView,
        link: LinkId,
        payload_id: PayloadId,
        index: u32,
    ) {
        if !view.links.is_open(link) {
            return;
        }
        let source = self.scheduler.sources.entry(link).or_default();
        source.last_delivery = context.now;
        if let Some(request) = source.remove_request(&(payload_id, index)) {
            let sample = context.now - request.sent_at;
            source.latency = sample.max((source.latency * 7 + sample) / 8);
            source.timeout_count = 0;
            self.reopen_chunk(&payload_id, index);
        }
    }

    pub(super) fn hedge_chunk_requests(&mut self, context: &mut Context, view: TransferView) {
        let mut late_requests = Vec::new();
        for (link, source) in &mut self.scheduler.sources {
            let mut timeout = source.get_timeout(view.links.get_round_trip(*link));
            if context.now > source.last_delivery + MAX_SILENCE {
                timeout = timeout.min(MAX_SILENCE);
            }
            if source.requests.values().any(|request| context.now > request.sent_at + timeout) {
                late_requests.extend(std::mem::take(&mut source.requests).into_keys());
                source.bytes_in_flight = 0;
                source.timeout_count += 1;
                source.avoided_until = context.now + MIN_REQUEST_TIMEOUT;
            }
        }
        for (payload_id, index) in late_requests {
            context.counters.hedged_chunks += 1;
            if let Some(transfer) = self.reopen_chunk(&payload_id, index) {
                transfer.record_failure(context.now);
            }
        }
        self.scheduler.is_dirty = true;
    }
}
