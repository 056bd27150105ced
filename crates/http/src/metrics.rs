//! Prometheus metrics.

use std::{
    fmt,
    sync::{OnceLock, atomic::AtomicU64},
    time::{Duration, Instant},
};

use axum::{
    http::{Method, StatusCode, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use mergemesh_api::ErrorCode;
use mergemesh_node::{LATENCY_BOUNDS, LatencyHistogram, Node};
use mergemesh_types::Hash;
use prometheus_client::{
    encoding::{EncodeLabelSet, EncodeMetric, MetricEncoder, NoLabelSet, text::encode},
    metrics::{
        MetricType,
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::{ConstGauge, Gauge},
        histogram::{Histogram, exponential_buckets},
        info::Info,
    },
    registry::{Registry, Unit},
};
use tokio::sync::watch;

use crate::ReloadState;

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct RequestLabels {
    method: &'static str,
    route: String,
    status: u16,
}

pub(crate) struct Metrics {
    reload_state: watch::Receiver<ReloadState>,
    first_scrape_time: OnceLock<Instant>,
    request_durations: Family<RequestLabels, Histogram>,
    writes: Family<[(&'static str, &'static str); 1], Counter>,
}

const WRITE_OUTCOMES: [&str; 7] = [
    "acknowledged",
    "rejected",
    "refused",
    "outcome_unknown",
    "catching_up",
    "overloaded",
    "disk_full",
];

#[derive(Debug)]
struct ConstHistogram(LatencyHistogram);

impl EncodeMetric for ConstHistogram {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let LatencyHistogram { counts, sum } = self.0;
        let buckets: Vec<_> = LATENCY_BOUNDS.into_iter().zip(counts).collect();
        encoder.encode_histogram::<NoLabelSet>(
            sum.as_secs_f64(),
            counts.iter().sum(),
            &buckets,
            None,
        )
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

/// Bounds the series of one pool after a large loss.
const MAX_PROBLEM_SERIES_COUNT: usize = 32;

/// As a label, each hash would add a series on every node. 48 bits are exact in an f64.
fn convert_hash_to_gauge(hash: Hash) -> f64 {
    (u64::from_be_bytes(hash.0.as_chunks().0[0]) >> 16) as f64
}

fn register_pool_metrics(registry: &mut Registry, node: &Node) {
    let [lags, digests, stops] = [(); 3].map(|()| Family::<_, Gauge<f64, AtomicU64>>::default());
    let (unavailable, base_retractions) =
        (Family::<_, Gauge>::default(), Family::<_, Gauge>::default());
    for pool in node.get_pool_metrics() {
        let labels = [("pool", pool.address.clone())];
        let mut is_stopped = false;
        let alarms = pool.problems.iter().filter(|problem| problem.raises_alarm());
        for problem in alarms.take(MAX_PROBLEM_SERIES_COUNT) {
            is_stopped |= problem.stops_publication();
            if let Some(hash) = problem.get_unavailable_id() {
                let labels = [("pool", pool.address.clone()), ("payload_hash", hash.to_string())];
                unavailable.get_or_create(&labels).set(1);
            }
        }
        if pool.problems.iter().any(|problem| problem.is_base_retraction()) {
            base_retractions.get_or_create(&labels).set(1);
        }
        stops.get_or_create(&labels).set(f64::from(is_stopped));
        lags.get_or_create(&labels).set(pool.publish_lag.as_secs_f64());
        if let Some(digest) = pool.set_digest {
            digests.get_or_create(&labels).set(convert_hash_to_gauge(digest));
        }
    }
    let help = "1 if a retracted contribution is folded into the pool's base";
    registry.register("base_retracted", help, base_retractions);
    let help = "Age of the oldest stored write that the served version does not reflect";
    registry.register_with_unit("publish_lag", help, Unit::Seconds, lags);
    registry.register("served_digest", "The first 12 hex digits of the served set digest", digests);
    registry.register("pool_stopped", "1 while this node cannot publish the pool", stops);
    let help = "1 for a payload that no reachable node supplies";
    registry.register("unavailable_payload", help, unavailable);
}

fn register_key_metrics(registry: &mut Registry, node: &Node, reload_state: &ReloadState) {
    let keys = node.describe_keys();
    let fleet_info = Info::new([("fleet", keys.cluster_keys[0].clone())]);
    registry.register("fleet", "The fingerprint of the cluster key in use", fleet_info);
    let cluster_keys = Family::<_, Gauge>::default();
    for (index, fingerprint) in keys.cluster_keys.into_iter().enumerate() {
        cluster_keys.get_or_create(&[("fingerprint", fingerprint)]).set((index == 0).into());
    }
    let help = "1 for the cluster key in use, and 0 for one that is only accepted";
    registry.register("cluster_key_in_use", help, cluster_keys);
    let has_failed = ConstGauge::new(u64::from(reload_state.has_failed));
    registry.register(
        "reload_failed",
        "1 if the files of the last SIGHUP were refused",
        has_failed,
    );
    if let Some(certificate) = &reload_state.certificate {
        let time = ConstGauge::new(certificate.expires_at_ms / 1000);
        let help = "The Unix time at which the HTTPS certificate expires";
        registry.register_with_unit("certificate_expiry_timestamp", help, Unit::Seconds, time);
    }
}

fn create_registry(is_ready: bool) -> Registry {
    let mut registry = Registry::with_prefix("mergemesh");
    registry.register("ready", "1 while the node is ready", ConstGauge::new(u64::from(is_ready)));
    registry
}

fn encode_registry(registry: &Registry) -> String {
    let mut text = String::new();
    encode(&mut text, registry).expect("writing to a String cannot fail");
    text
}

/// Returns the public metrics of a node that has not caught up.
pub(crate) fn encode_starting_metrics() -> String {
    encode_registry(&create_registry(false))
}

pub(crate) fn create_metrics_response(text: String) -> Response {
    ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
        .into_response()
}

impl Metrics {
    pub fn new(reload_state: watch::Receiver<ReloadState>) -> Self {
        let create_histogram = || Histogram::new(exponential_buckets(0.001, 4.0, 10));
        // A series that starts at 1 has no increase, so its first event would raise no alert.
        let writes = Family::default();
        WRITE_OUTCOMES.iter().for_each(|name| drop(writes.get_or_create(&[("outcome", *name)])));
        Self {
            reload_state,
            first_scrape_time: OnceLock::new(),
            request_durations: Family::new_with_constructor(create_histogram),
            writes,
        }
    }

    pub fn record_write(&self, error_code: Option<ErrorCode>) {
        let outcome = match error_code {
            None => "acknowledged",
            Some(ErrorCode::Internal) => "outcome_unknown",
            Some(code) if WRITE_OUTCOMES.contains(&code.into()) => code.into(),
            Some(_) => "rejected",
        };
        self.writes.get_or_create(&[("outcome", outcome)]).inc();
    }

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
    pub async fn encode_text(&self, node: &Node) -> String {
        let (status, internals) = (node.get_status().await, node.get_metrics());
        let mut registry = create_registry(status.ready);
        register_key_metrics(&mut registry, node, &self.reload_state.borrow());
        let release_info = Info::new([("release", status.release.clone().unwrap_or_default())]);
        registry.register("release", "The version of the node's binary", release_info);
        // `increase` misses what a counter has counted before that scrape, so the alerts need its age.
        let age = self.first_scrape_time.get_or_init(Instant::now).elapsed().as_secs_f64();
        let help = "Time since this process first exported its counters";
        registry.register_with_unit("first_scrape_age", help, Unit::Seconds, ConstGauge::new(age));
        registry.register_with_unit(
            "http_request_duration",
            "Time until the response's headers",
            Unit::Seconds,
            self.request_durations.clone(),
        );
        for (name, help, value) in [
            ("members", "Members that are considered up", status.member_count),
            (
                "down_members",
                "Members that are down and not removed",
                internals.down_member_count as u64,
            ),
            (
                "foreign_fleets",
                "Other fleets with this cluster key that were recently refused",
                status.foreign_fleets.len() as u64,
            ),
            ("ephemeral", "1 if the node counts as no replica", status.ephemeral.into()),
            (
                "ephemeral_members",
                "Those of the members that are ephemeral",
                internals.ephemeral_member_count as u64,
            ),
            ("records", "Stored records", status.record_count),
            (
                "finalized",
                "1 once the node has stored its fleet's finalization",
                status.finalized.into(),
            ),
            (
                "outdated_peers",
                "Peers recently refused for their release",
                status.outdated_peers.len() as u64,
            ),
            ("links", "Links to other nodes", internals.link_count as u64),
            ("payloads", "Verified bases and deltas on disk", internals.held_blob_count as u64),
            ("transfers", "Payloads being fetched", internals.transfer_count as u64),
            (
                "throttled_teams",
                "Teams that push faster than the fleet transfers",
                internals.throttled_team_count as u64,
            ),
            ("retained_bytes", "Removed payloads that can be evicted", internals.retained_size),
            ("disk_headroom_bytes", "Disk space that eviction keeps free", internals.headroom_size),
            (
                "model_memory_bytes",
                "Models and their patches in memory",
                internals.model_memory_size as u64,
            ),
            ("accumulator_bytes", "Accumulators in memory", internals.accumulator_size as u64),
            (
                "accumulator_limit_bytes",
                "The part of --merge-memory that models leave",
                internals.accumulator_limit as u64,
            ),
            (
                "max_lag_exceeded",
                "1 while the node lags behind most of its peers by more than --max-lag",
                u64::from(internals.exceeds_max_lag),
            ),
            (
                "withdrawn_pools",
                "Pools not served because peers contradict the model",
                internals.withdrawn_pool_count as u64,
            ),
            (
                "single_region_records",
                "Stored records that no other region is known to hold",
                internals.single_region.record_count,
            ),
            (
                "single_region_payloads",
                "Needed payloads and files that no other region is known to hold",
                internals.single_region.payload_count,
            ),
            (
                "single_region_age_seconds",
                "How long the oldest such record or payload has been unconfirmed",
                internals.single_region.max_age.as_secs(),
            ),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }
        let (counters, merge_counters) = (internals.counters, internals.merge_counters);
        let merge_seconds = ConstCounter::new(merge_counters.merge_time.as_secs_f64());
        registry.register_with_unit("merge", "Time spent in merges", Unit::Seconds, merge_seconds);
        for (name, help, value) in [
            ("published_versions", "Versions published, in all pools", counters.published_versions),
            (
                "backup_imports",
                "Stripes fetched in place of a late importer",
                counters.backup_imports,
            ),
            ("sync_sessions", "Record reconciliations", counters.sync_sessions),
            ("refreshes", "Waits for the records of all linked peers", counters.refreshes),
            ("hedged_replicas", "Replicas added to a slow write", counters.hedged_replicas),
            ("hedged_chunks", "Chunks requested from a second source", counters.hedged_chunks),
            ("corrupt_files", "Stored files that failed verification", counters.corrupt_files),
            (
                "binding_conflicts",
                "Results of decodings that contradicted a binding",
                counters.binding_conflicts,
            ),
            ("evicted_payloads", "Retained payloads that were deleted", counters.evicted_blobs),
            ("rebased_payloads", "Payloads stored again without a link", counters.rebased_files),
            ("link_alarms", "Retracted links that were not deleted in time", counters.link_alarms),
            ("scrubbed_bytes", "Bytes verified in the background", counters.scrubbed_bytes),
            ("discarded_merges", "Merges that were not published", counters.discarded_merges),
            (
                "divergence_alarms",
                "Model hashes that a peer contradicted",
                counters.divergence_alarms,
            ),
            (
                "removal_alarms",
                "Removals of this node from the fleet while it served",
                counters.removal_alarms,
            ),
            ("rebuilds", "Models merged again from verified payloads", counters.rebuilds),
            ("merges", "Finished merges", merge_counters.merges),
            ("merged_deltas", "Deltas that merges read", merge_counters.merged_deltas),
            ("checkpoints", "Snapshots written", merge_counters.snapshots),
            ("checkpoint_reads", "Merges that read a snapshot", merge_counters.snapshot_reads),
            ("patch_encodings", "Patches encoded for clients", internals.patch_encoding_count),
            ("cancelled_merges", "Merges that were cancelled", merge_counters.cancelled_merges),
            (
                "late_owners",
                "Members that were late in a shared merge",
                merge_counters.late_members,
            ),
            (
                "outvoted_owners",
                "Members of shared merges whose bytes were wrong",
                merge_counters.outvoted_members,
            ),
        ] {
            registry.register(name, help, ConstCounter::new(value));
        }
        let delays = Family::<_, Counter<f64, AtomicU64>>::default();
        for (direction, seconds) in
            ["sent", "received"].iter().zip(internals.bandwidth_delay_seconds)
        {
            delays.get_or_create(&[("direction", *direction)]).inc_by(seconds);
        }
        let help = "Time for which transfers waited for --max-bandwidth";
        registry.register_with_unit("bandwidth_limited", help, Unit::Seconds, delays);
        let verified = Family::<_, Counter>::default();
        for (method, count) in
            [("decoding", counters.decoded_payloads), ("binding", counters.bound_payloads)]
        {
            verified.get_or_create(&[("method", method)]).inc_by(count);
        }
        registry.register(
            "verified_payloads",
            "Encoded payloads, by how they were verified",
            verified,
        );
        let merged = Family::<_, Counter>::default();
        for (source, size) in [
            ("computed", merge_counters.computed_size),
            ("received", merge_counters.received_size),
            ("fallback", merge_counters.fallback_size),
        ] {
            merged.get_or_create(&[("source", source)]).inc_by(size);
        }
        registry.register_with_unit(
            "merged",
            "Bytes of models, by who computed them",
            Unit::Bytes,
            merged,
        );

        registry.register("writes", "Writes that this node coordinated", self.writes.clone());
        registry.register_with_unit(
            "publish_latency",
            "Time from storing a push or retraction until serving it",
            Unit::Seconds,
            ConstHistogram(counters.publish_latency),
        );
        registry.register_with_unit(
            "lock_hold",
            "Time for which an event or a request has held the state's lock, which every other one needs",
            Unit::Seconds,
            ConstHistogram(node.get_lock_hold_times()),
        );
        register_pool_metrics(&mut registry, node);
        let retractions = Family::<_, Gauge<u64, AtomicU64>>::default();
        for warning in status.channel_warnings {
            let labels = [("pool", warning.pool), ("channel", warning.channel)];
            retractions.get_or_create(&labels).set(warning.retracted_count);
        }
        let help = "Contributions of a channel's version that were retracted after its promotion";
        registry.register("channel_retractions", help, retractions);
        let missing_payloads = Family::<_, Gauge<u64, AtomicU64>>::default();
        for (pool, channel, count) in node.count_missing_channel_payloads() {
            missing_payloads.get_or_create(&[("pool", pool), ("channel", channel)]).set(count);
        }
        let help = "Payloads that this node lacks for a rollback to a channel's current version";
        registry.register("channel_missing_payloads", help, missing_payloads);
        if let Some(root) = node.compute_settled_root() {
            let help =
                "The first 12 hex digits of the root of the records older than 2 to 5 minutes";
            registry.register("settled_root", help, ConstGauge::new(convert_hash_to_gauge(root)));
        }
        if let Ok((available_size, size)) = node.get_disk_space() {
            for (name, help, value) in [
                ("disk_available", "Free space for the data directory", available_size),
                ("disk_size", "Size of the data directory's file system", size),
            ] {
                registry.register_with_unit(name, help, Unit::Bytes, ConstGauge::new(value));
            }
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

        let cross_region = Family::<_, Counter>::default();
        for (direction, count) in
            ["sent", "received"].into_iter().zip(node.get_cross_region_bytes())
        {
            cross_region.get_or_create(&[("direction", direction)]).inc_by(count);
        }
        let help = "Payload traffic with other regions";
        registry.register_with_unit("cross_region_payload", help, Unit::Bytes, cross_region);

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
        encode_registry(&registry)
    }
}
