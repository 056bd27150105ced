//! The totals that components report as metrics.

use std::time::Duration;

/// Totals since the start, for metrics.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    pub sync_sessions: u64,
    pub refreshes: u64,
    pub hedged_replicas: u64,
    pub hedged_chunks: u64,
    pub backup_imports: u64,
    pub corrupt_files: u64,
    /// Encoded payloads that this node has decoded and hashed, and those that it took on a binding instead.
    pub decoded_payloads: u64,
    pub bound_payloads: u64,
    /// Summaries or decodings that contradicted a binding.
    pub binding_conflicts: u64,
    pub scrubbed_bytes: u64,
    pub evicted_blobs: u64,
    pub rebased_files: u64,
    /// Counts each period for which a retracted or purged link could not be deleted.
    pub link_alarms: u64,
    pub discarded_merges: u64,
    pub divergence_alarms: u64,
    /// Removals of this node from the fleet that it learned of while it served.
    pub removal_alarms: u64,
    pub rebuilds: u64,
    pub published_versions: u64,
    /// From storing a push or a retraction until publishing a version that reflects it.
    pub publish_latency: LatencyHistogram,
}

/// The upper bounds of a [`LatencyHistogram`]'s buckets, in seconds.
pub const LATENCY_BOUNDS: [f64; 12] =
    [0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 15.0, 60.0, f64::INFINITY];

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LatencyHistogram {
    /// Not cumulative.
    pub counts: [u64; LATENCY_BOUNDS.len()],
    pub sum: Duration,
}

impl LatencyHistogram {
    pub fn add_sample(&mut self, latency: Duration) {
        self.sum += latency;
        self.counts[LATENCY_BOUNDS.partition_point(|bound| *bound < latency.as_secs_f64())] += 1;
    }
}
