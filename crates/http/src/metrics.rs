//! Prometheus metrics.

use std::{sync::atomic::AtomicU64, time::Duration};

use axum::http::{Method, StatusCode};
use mergemesh_node::Node;
use prometheus_client::{
    encoding::{EncodeLabelSet, text::encode},
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::{ConstGauge, Gauge},
        histogram::{Histogram, exponential_buckets},
    },
    registry::{Registry, Unit},
};

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct RequestLabels {
    method: &'static str,
    route: String,
    status: u16,
}

pub(crate) struct Metrics {
    request_durations: Family<RequestLabels, Histogram>,
}

impl Default for Metrics {
    fn default() -> Self {
        let create_histogram = || Histogram::new(exponential_buckets(0.001, 4.0, 10));
        Self { request_durations: Family::new_with_constructor(create_histogram) }
    }
}

impl Metrics {
    pub fn record_request(
        &self,
        method: &Method,
        route: &str,
        status: StatusCode,
        duration: Duration,
    ) {
        // A client chooses the method, and must not be able to add series.
        let method = ["GET", "HEAD", "PUT", "POST", "DELETE"]
            .into_iter()
            .find(|name| *name == method.as_str())
            .unwrap_or("other");
        let labels = RequestLabels { method, route: route.to_owned(), status: status.as_u16() };
        self.request_durations.get_or_create(&labels).observe(duration.as_secs_f64());
    }

    /// Returns the request metrics and the node's current values as OpenMetrics text.
    pub fn encode_text(&self, node: &Node) -> String {
        let (status, internals) = (node.get_status(), node.get_metrics());
        let mut registry = Registry::with_prefix("mergemesh");
        registry.register_with_unit(
            "http_request_duration",
            "Time until the response's headers",
            Unit::Seconds,
            self.request_durations.clone(),
        );
        for (name, help, value) in [
            ("ready", "1 once the node has caught up", status.ready.into()),
            ("members", "Members that are considered up", status.member_count),
            ("records", "Stored records", status.record_count),
            ("links", "Links to other nodes", internals.link_count as u64),
            ("payloads", "Verified bases and deltas on disk", internals.held_blob_count as u64),
            ("transfers", "Payloads being fetched", internals.transfer_count as u64),
            ("accumulator_bytes", "Accumulators in memory", internals.accumulator_size as u64),
            (
                "withdrawn_pools",
                "Pools not served because peers contradict the model",
                internals.withdrawn_pool_count as u64,
            ),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }
        let (counters, merge_counters) = (internals.counters, internals.merge_counters);
        let merge_seconds = ConstCounter::new(merge_counters.merge_time.as_secs_f64());
        registry.register_with_unit("merge", "Time spent in merges", Unit::Seconds, merge_seconds);
        for (name, help, value) in [
            ("sync_sessions", "Record reconciliations", counters.sync_sessions),
            ("hedged_replicas", "Replicas added to a slow write", counters.hedged_replicas),
            ("hedged_chunks", "Chunks requested from a second source", counters.hedged_chunks),
            ("corrupt_files", "Stored files that failed verification", counters.corrupt_files),
            ("scrubbed_bytes", "Bytes verified in the background", counters.scrubbed_bytes),
            ("discarded_merges", "Merges that were not published", counters.discarded_merges),
            (
                "divergence_alarms",
                "Model hashes that a peer contradicted",
                counters.divergence_alarms,
            ),
            ("rebuilds", "Models merged again from verified payloads", counters.rebuilds),
            ("merges", "Finished merges", merge_counters.merges),
            ("merged_deltas", "Deltas that merges read", merge_counters.merged_deltas),
            ("checkpoints", "Checkpoints written", merge_counters.checkpoints),
            ("checkpoint_reads", "Merges that read a checkpoint", merge_counters.checkpoint_reads),
        ] {
            registry.register(name, help, ConstCounter::new(value));
        }

        let traffic = Family::<_, Counter>::default();
        for (direction, counts) in
            [("sent", status.bytes_sent), ("received", status.bytes_received)]
        {
            for (class, byte_count) in [("control", counts.control), ("payload", counts.payload)] {
                let labels = [("direction", direction), ("class", class)];
                traffic.get_or_create(&labels).inc_by(byte_count);
            }
        }
        registry.register_with_unit("peer_traffic", "Traffic between nodes", Unit::Bytes, traffic);

        let contributions = Family::<_, Gauge<u64, AtomicU64>>::default();
        for pool in node.list_pools() {
            for (state, count) in [
                ("live", pool.live_count),
                ("pending", pool.pending_count),
                ("retracted", pool.retracted_count),
            ] {
                let labels = [("pool", pool.pool.clone()), ("state", state.to_owned())];
                contributions.get_or_create(&labels).inc_by(count);
            }
        }
        registry.register("contributions", "Contributions that this node knows of", contributions);

        let mut text = String::new();
        encode(&mut text, &registry).expect("writing to a String cannot fail");
        text
    }
}
