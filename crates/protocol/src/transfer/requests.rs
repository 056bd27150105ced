//! The chunk requests in flight on each link. A late request is withdrawn, so that another holder can
//! be asked. Its chunk may still arrive, so between regions a request is not late merely because the
//! path is slow.

use std::{collections::BTreeMap, time::Duration};

use mergemesh_types::{PayloadId, get_chunk_range};

use super::{
    saturation::has_stalled,
    state::Transfer,
    tuning::{
        FAILED_SOURCE_TIMEOUT_COUNT, LOCAL_WINDOW, MAX_LOCAL_QUEUE_TIME, MAX_LOCAL_WINDOW,
        MAX_SILENCE, MAX_TIMEOUT_DOUBLINGS, MIN_LOCAL_WINDOW, MIN_REQUEST_COST,
        MIN_REQUEST_TIMEOUT, OUTPACED_LINK_FACTOR, SLOW_LINK_BYTES_PER_SECOND,
        SLOW_NODE_QUEUE_TIME,
    },
};
use crate::{LinkId, peers::Links};

/// A payload and the index of one of its chunks.
pub(super) type ChunkKey = (PayloadId, u32);

#[derive(Default)]
pub(super) struct Requests {
    sources: BTreeMap<LinkId, Source>,
    /// When a chunk last arrived for a blob that the node has learned of from its record.
    pub last_backlog_delivery: Duration,
    /// When the node last stored a chunk that it lacked, of any blob.
    pub last_new_chunk: Duration,
    /// By how many chunks the region's window differs from [`LOCAL_WINDOW`]. It is negative if this node's
    /// link is slow, and positive if the node is slow although its link is not.
    window_change: i64,
    /// The time that the last chunk from this region took, also if its request was withdrawn.
    last_local_latency: Duration,
}

/// A peer from which this node requests chunks.
#[derive(Default)]
pub(super) struct Source {
    requests: BTreeMap<ChunkKey, Request>,
    pub bytes_in_flight: u64,
    /// The smoothed time from a request to its chunk.
    pub latency: Duration,
    /// How often its requests have timed out since it last answered one in time.
    pub timeout_count: u32,
    pub last_delivery: Duration,
    pub avoided_until: Duration,
    /// The smoothed time that it takes for each requested chunk.
    chunk_duration: Option<Duration>,
    /// When the latest request that it has answered was sent. Chunks arrive in that order.
    last_answered_request: Duration,
    /// When the first of the requests was sent that were withdrawn since its last timely answer.
    first_withdrawn_request: Option<Duration>,
}

struct Request {
    sent_at: Duration,
    cost: u64,
}

impl Source {
    pub fn has_failed(&self) -> bool {
        self.timeout_count >= FAILED_SOURCE_TIMEOUT_COUNT
    }

    /// `queue_time` is what this node's own link may add to any request.
    fn get_timeout(&self, now: Duration, round_trip: Duration, queue_time: Duration) -> Duration {
        let timeout = (4 * self.latency).max(MIN_REQUEST_TIMEOUT + 4 * round_trip);
        let timeout = timeout * (1 << self.timeout_count.min(MAX_TIMEOUT_DOUBLINGS));
        let timeout = timeout.max(4 * queue_time);
        if now > self.last_delivery + MAX_SILENCE { timeout.min(MAX_SILENCE) } else { timeout }
    }

    /// Returns whether the chunks that were requested since `sent_at` are probably queued on a slow path.
    /// `idle_chunk_duration` is the `chunk_duration` of a link that could be asked instead.
    fn is_path_slow(
        &self,
        now: Duration,
        sent_at: Duration,
        idle_chunk_duration: Option<Duration>,
    ) -> bool {
        let silence = now - self.last_delivery.max(sent_at);
        let slow_duration =
            Duration::from_secs_f64(self.bytes_in_flight as f64 / SLOW_LINK_BYTES_PER_SECOND);
        let is_skipped = self.last_answered_request > sent_at;
        let is_outpaced = idle_chunk_duration.is_some_and(|duration| {
            silence.max(self.chunk_duration.unwrap_or_default()) > duration * OUTPACED_LINK_FACTOR
        });
        silence < slow_duration.min(MAX_SILENCE) && !is_skipped && !is_outpaced
    }

    /// Returns what the request counts against a window.
    pub fn add_request(&mut self, transfer: &mut Transfer, index: u32, now: Duration) -> u64 {
        let range = get_chunk_range(transfer.blob.size, index);
        let cost = (range.end - range.start).max(MIN_REQUEST_COST);
        self.bytes_in_flight += cost;
        self.requests.insert((transfer.get_payload_id(), index), Request { sent_at: now, cost });
        transfer.requested.insert(index);
        cost
    }

    fn remove_request(&mut self, key: &ChunkKey) -> Option<Request> {
        self.requests.remove(key).inspect(|request| self.bytes_in_flight -= request.cost)
    }
}

impl Requests {
    pub fn find_source(&self, link: LinkId) -> Option<&Source> {
        self.sources.get(&link)
    }

    /// Returns when a chunk last arrived on any open link, needed or not.
    pub fn get_last_delivery(&self) -> Duration {
        self.sources.values().map(|source| source.last_delivery).max().unwrap_or_default()
    }

    pub fn get_source(&mut self, link: LinkId) -> &mut Source {
        self.sources.entry(link).or_default()
    }

    /// Returns how many chunks may be in flight from this node's region.
    pub fn get_local_window(&self) -> u64 {
        LOCAL_WINDOW.saturating_add_signed(self.window_change)
    }

    /// Adapts the region's window to the latency of a chunk that has arrived from it.
    pub fn record_local_latency(
        &mut self,
        link: LinkId,
        key: &ChunkKey,
        now: Duration,
        is_node_slow: bool,
    ) {
        let source = self.get_source(link);
        let sent_at = source.requests.get(key).map(|request| request.sent_at);
        let Some(sent_at) = sent_at.or(source.first_withdrawn_request) else { return };
        self.last_local_latency = (now - sent_at).min(MAX_SILENCE);
        let target_window = match self.last_local_latency {
            latency if latency > MAX_LOCAL_QUEUE_TIME => MIN_LOCAL_WINDOW,
            latency if is_node_slow && latency < SLOW_NODE_QUEUE_TIME => MAX_LOCAL_WINDOW,
            _ => LOCAL_WINDOW,
        };
        self.window_change += target_window.cmp(&self.get_local_window()) as i64;
    }

    /// Notes that a chunk has arrived on the open `link`. Returns whether it was requested there.
    pub fn finish_request(&mut self, link: LinkId, key: ChunkKey, now: Duration) -> bool {
        let source = self.get_source(link);
        let previous_delivery = std::mem::replace(&mut source.last_delivery, now);
        let Some(request) = source.remove_request(&key) else { return false };
        let sample = now - request.sent_at;
        source.latency = sample.max((source.latency * 7 + sample) / 8);
        let duration = now - previous_delivery.max(request.sent_at);
        source.chunk_duration =
            Some(source.chunk_duration.map_or(duration, |known| (known * 7 + duration) / 8));
        source.last_answered_request = source.last_answered_request.max(request.sent_at);
        (source.timeout_count, source.first_withdrawn_request) = (0, None);
        true
    }

    /// Withdraws the requests on `link` for the payload's chunks that the peer has reported missing, and
    /// returns them. The peer has answered, so they count as no timeout.
    pub fn withdraw_refused_requests(
        &mut self,
        link: LinkId,
        payload_id: PayloadId,
        is_missing: impl Fn(u32) -> bool,
    ) -> Vec<ChunkKey> {
        let Some(source) = self.sources.get_mut(&link) else { return Vec::new() };
        let requests = source.requests.range((payload_id, 0)..=(payload_id, u32::MAX));
        let keys = Vec::from_iter(requests.map(|(key, _)| *key).filter(|key| is_missing(key.1)));
        keys.iter().for_each(|key| _ = source.remove_request(key));
        keys
    }

    /// Withdraws all requests of each link that has a late one, and returns their chunks. If the node
    /// `is_saturated`, a second request only lengthens its queue, so only a silent link is late.
    pub fn withdraw_late_requests(
        &mut self,
        links: &Links,
        now: Duration,
        is_saturated: bool,
    ) -> Vec<ChunkKey> {
        let last_delivery = self.get_last_delivery();
        let mut withdrawn = Vec::new();
        let idle_sources = self
            .sources
            .iter()
            .filter(|(link, source)| source.requests.is_empty() && links.is_remote_region(**link));
        let idle_samples = Vec::from_iter(idle_sources.filter_map(|(_, source)| {
            Some((source.last_answered_request, source.chunk_duration?))
        }));
        for (link, source) in &mut self.sources {
            let Some(sent_at) = source.requests.values().map(|request| request.sent_at).min()
            else {
                continue;
            };
            // An earlier sample may be from before the path became busy.
            let recent_samples = idle_samples.iter().filter(|(time, _)| *time >= sent_at);
            let idle_chunk_duration = recent_samples.map(|(_, duration)| *duration).min();
            let is_excused = if is_saturated {
                !has_stalled(now, source.last_delivery.max(sent_at), last_delivery)
            } else {
                links.is_remote_region(*link)
                    && source.is_path_slow(now, sent_at, idle_chunk_duration)
            };
            let is_local = !links.is_remote_region(*link);
            let queue_time =
                self.last_local_latency * u32::from(is_local && now < last_delivery + MAX_SILENCE);
            if now > sent_at + source.get_timeout(now, links.get_round_trip(*link), queue_time)
                && !is_excused
            {
                // If nothing arrives, this node's own link may be the cause, and requests would only fill it.
                if is_local && now > last_delivery + MIN_REQUEST_TIMEOUT {
                    self.window_change = MIN_LOCAL_WINDOW as i64 - LOCAL_WINDOW as i64;
                }
                source.first_withdrawn_request.get_or_insert(sent_at);
                withdrawn.extend(std::mem::take(&mut source.requests).into_keys());
                source.bytes_in_flight = 0;
                source.timeout_count += 1;
                source.avoided_until = now + MIN_REQUEST_TIMEOUT;
            }
        }
        withdrawn
    }

    /// Returns the chunks that were requested on the link.
    pub fn remove_link(&mut self, link: LinkId) -> impl Iterator<Item = ChunkKey> + use<> {
        self.sources.remove(&link).unwrap_or_default().requests.into_keys()
    }

    pub fn rename_transfer(&mut self, provisional_id: PayloadId, payload_id: PayloadId) {
        for source in self.sources.values_mut() {
            let range = (provisional_id, 0)..=(provisional_id, u32::MAX);
            let requests: Vec<_> = source.requests.extract_if(range, |_, _| true).collect();
            source.requests.extend(
                requests.into_iter().map(|((_, index), request)| ((payload_id, index), request)),
            );
        }
    }

    pub fn remove_transfer(&mut self, transfer: &Transfer) {
        for source in self.sources.values_mut() {
            for index in &transfer.requested {
                source.remove_request(&(transfer.get_payload_id(), index));
            }
        }
    }
}
