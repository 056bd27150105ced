//! Bounds on what slow or excess clients can hold.

use std::{sync::Arc, time::Duration};

use mergemesh_api::{ApiError, ErrorCode};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Further connections get `overloaded`.
    pub max_connections: usize,
    /// Concurrent pushes, retractions and pool changes.
    pub max_writes: usize,
    /// Concurrent responses with a model or a payload.
    pub max_downloads: usize,
    /// Concurrent JSON responses that can be large, such as manifests and listings.
    pub max_listings: usize,
    pub max_download_threads: usize,
    pub max_event_streams: usize,
    /// For the TLS handshake, for a request's headers, and for an idle connection.
    pub header_timeout: Duration,
    /// The longest that a body, in either direction, may wait for the client.
    pub transfer_timeout: Duration,
    /// In bytes per second. A transfer that is `transfer_timeout` behind this rate is aborted.
    pub min_transfer_rate: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_connections: 2048,
            max_writes: 128,
            max_downloads: 128,
            max_listings: 128,
            max_download_threads: 1,
            max_event_streams: 1024,
            header_timeout: Duration::from_secs(30),
            transfer_timeout: Duration::from_secs(60),
            min_transfer_rate: 16 * 1024,
        }
    }
}

/// Refuses instead of queueing, so that a client can fail over at once.
pub(crate) struct ConcurrencyLimit {
    semaphore: Arc<Semaphore>,
    max_count: usize,
    resource_name: &'static str,
}

impl ConcurrencyLimit {
    pub fn new(max_count: usize, resource_name: &'static str) -> Self {
        Self { semaphore: Arc::new(Semaphore::new(max_count)), max_count, resource_name }
    }

    pub fn acquire_permit(&self) -> Result<OwnedSemaphorePermit, ApiError> {
        self.semaphore.clone().try_acquire_owned().map_err(|_| {
            let Self { max_count, resource_name, .. } = self;
            let message = format!("this node is at its limit of {max_count} {resource_name}");
            ApiError::new(ErrorCode::Overloaded, message)
        })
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
