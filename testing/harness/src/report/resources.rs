//! Each node's traffic, CPU time, memory and disk I/O during the load.

use serde::Serialize;

use crate::{
    clock::{Micros, to_seconds},
    history::History,
    record::Sample,
};

#[derive(Debug, Serialize)]
pub struct NodeResources {
    pub node: usize,
    pub region: String,
    /// The time between the samples from which the other fields come.
    pub seconds: f64,
    pub control_bytes_sent: u64,
    pub payload_bytes_sent: u64,
    pub payload_bytes_received: u64,
    pub cpu_seconds: Option<f64>,
    pub peak_private_bytes: Option<u64>,
    /// Since the start of the process, so it includes the preload.
    pub peak_resident_bytes: Option<u64>,
    pub disk_read_bytes: Option<u64>,
    /// Without the bytes that were deleted before they reached the device.
    pub disk_written_bytes: Option<u64>,
    /// The model bytes that the node computed, received, and computed because no peer supplied them.
    pub merged_bytes: Option<[u64; 3]>,
    /// The size of the data directory at the end of the run.
    pub stored_size: Option<u64>,
}

/// Uses each node's samples from the last one before `start` to the first one after `end`.
pub fn measure_resources(history: &History, start: Micros, end: Micros) -> Vec<NodeResources> {
    let nodes = history.nodes.iter().enumerate().filter_map(|(node, node_history)| {
        let samples = &node_history.samples;
        let first_index = samples.partition_point(|sample| sample.time <= start).saturating_sub(1);
        let end_index = samples.partition_point(|sample| sample.time < end) + 1;
        let samples = samples.get(first_index..end_index.min(samples.len()))?;
        let seconds = to_seconds(samples.last()?.time - samples[0].time);
        // A counter that falls was reset by a restart.
        let sum_increases = |get: &dyn Fn(&Sample) -> Option<u64>| -> u64 {
            let values: Vec<u64> = samples.iter().filter_map(|sample| get(sample)).collect();
            values.windows(2).map(|pair| pair[1].checked_sub(pair[0]).unwrap_or(pair[1])).sum()
        };
        let peak_private_bytes =
            samples.iter().filter_map(|s| Some(s.usage?.private_kibibytes << 10)).max();
        let cpu_milliseconds = sum_increases(&|sample| Some(sample.usage?.cpu_milliseconds));
        let [read_bytes, written_bytes, canceled_bytes] = [
            sum_increases(&|sample| Some(sample.usage?.disk_read_bytes)),
            sum_increases(&|sample| Some(sample.usage?.disk_written_bytes)),
            sum_increases(&|sample| Some(sample.usage?.disk_canceled_bytes)),
        ];
        let merged_bytes =
            [0, 1, 2].map(|source| sum_increases(&|s| Some(s.merged_bytes?[source])));
        (seconds > 0.0).then(|| NodeResources {
            node,
            region: history.run.regions[node].clone(),
            seconds,
            control_bytes_sent: sum_increases(&|sample| Some(sample.control_bytes_sent)),
            payload_bytes_sent: sum_increases(&|sample| Some(sample.payload_bytes_sent)),
            payload_bytes_received: sum_increases(&|sample| Some(sample.payload_bytes_received)),
            cpu_seconds: peak_private_bytes.map(|_| cpu_milliseconds as f64 / 1000.0),
            peak_private_bytes,
            peak_resident_bytes: (samples.iter().filter_map(|sample| sample.usage))
                .map(|usage| usage.peak_resident_kibibytes << 10)
                .max(),
            disk_read_bytes: peak_private_bytes.and(Some(read_bytes)),
            disk_written_bytes: peak_private_bytes
                .and(Some(written_bytes.saturating_sub(canceled_bytes))),
            merged_bytes: samples.last().and_then(|s| s.merged_bytes).and(Some(merged_bytes)),
            stored_size: node_history.samples.iter().rev().find_map(|sample| sample.stored_size),
        })
    });
    nodes.collect()
}
