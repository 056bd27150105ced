//! Bounds on what slow or excess clients can hold.

use std::time::Duration;

use mergemesh_types::MemoryShare;

/// The buffers of a connection whose request has the largest headers. It gives at most 2,048 connections.
const CONNECTION_MEMORY_SIZE: usize = 128 << 10;

/// The limits on requests are one team's largest share. All teams together get 1.5 times that.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Of all teams together. A further connection replaces an idle one.
    pub max_connections: usize,
    /// Concurrent pushes, pins and pool creations.
    pub max_writes: usize,
    /// Concurrent retractions, revocations, unpins and pool deletions.
    pub max_removals: usize,
    /// Concurrent responses with a model or a payload.
    pub max_downloads: usize,
    /// Concurrent JSON responses that can be large, such as manifests and listings.
    pub max_listings: usize,
    pub max_download_threads: usize,
    pub max_event_streams: usize,
    pub max_waits: usize,
    /// For the TLS handshake, for a request's headers, and for an idle connection.
    pub header_timeout: Duration,
    /// The longest that a body, in either direction, may wait for the client.
    pub transfer_timeout: Duration,
    /// In bytes per second. A transfer that is `transfer_timeout` behind this rate is aborted.
    pub min_transfer_rate: u64,
    /// In bytes. Hub clients get a larger model as shards, since they refuse a file of over 50 GB.
    pub max_hub_file_size: u64,
}

impl Default for Limits {
    fn default() -> Self {
        let max_connections = MemoryShare::CONNECTIONS.get_size() / CONNECTION_MEMORY_SIZE;
        Self {
            max_connections,
            max_writes: 128,
            max_removals: 128,
            max_downloads: 128,
            max_listings: 128,
            max_download_threads: 1,
            // Each leaves a part of the team's requests for its downloads.
            max_event_streams: max_connections / 2,
            max_waits: max_connections / 2,
            header_timeout: Duration::from_secs(30),
            transfer_timeout: Duration::from_secs(60),
            min_transfer_rate: 16 * 1024,
            max_hub_file_size: 46 << 30,
        }
    }
}

impl Limits {
    /// Returns one team's largest share of the requests in progress. All teams together then occupy
    /// at most 7/8 of the connections, which leaves the rest for those that have sent no request yet.
    pub(crate) fn get_max_requests(&self) -> usize {
        self.max_connections * 7 / 12
    }
}

/// A token bucket of time: waiting for the client drains it and transferred bytes refill it. It
/// enforces both the idle timeout and the minimum rate, and ignores time that the node spends.
pub(crate) struct TransferBudget {
    remaining: Duration,
    capacity: Duration,
    min_rate: u64,
}

impl TransferBudget {
    pub fn new(limits: &Limits) -> Self {
        let capacity = limits.transfer_timeout;
        Self { remaining: capacity, capacity, min_rate: limits.min_transfer_rate.max(1) }
    }

    pub fn get_remaining(&self) -> Duration {
        self.remaining
    }

    pub fn record_transfer(&mut self, wait_duration: Duration, byte_count: usize) {
        let refill = Duration::from_secs_f64(byte_count as f64 / self.min_rate as f64);
        self.remaining = self.capacity.min(self.remaining.saturating_sub(wait_duration) + refill);
    }
}
