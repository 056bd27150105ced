//! Where the slowest node's time went, from its samples. Their interval is the resolution.

use serde::Serialize;

use super::{Outcome, WriteTiming};
use crate::{
    clock::{convert_seconds_to_micros, to_seconds},
    history::History,
};

/// Consecutive durations that add up to a write's time to fleet.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Stages {
    /// Until the node's first payload byte: the client reads, hashes and starts to encode.
    pub client: f64,
    /// Until its last payload byte. The client's encoding and upload overlap with this.
    pub transfer: f64,
    /// Until it has the write's record and lacks no payload: verification and commit.
    pub verification: f64,
    /// Until it serves the write.
    pub merge: f64,
    /// The payload bytes that the node received.
    pub received_size: u64,
}

/// Returns `None` if another of `writes` overlaps `write`, since counters do not tell them apart.
pub fn measure_stages(
    history: &History,
    writes: &[WriteTiming],
    write: &WriteTiming,
) -> Option<Stages> {
    let overlaps = |other: &&WriteTiming| {
        other.start_seconds < write.start_seconds + write.slowest.seconds
            && write.start_seconds < other.start_seconds + other.slowest.seconds
    };
    if write.slowest.outcome != Outcome::Served || writes.iter().filter(overlaps).count() > 1 {
        return None;
    }
    let start = history.load_start? + convert_seconds_to_micros(write.start_seconds);
    let end = start + convert_seconds_to_micros(write.slowest.seconds);
    let samples = &history.nodes[write.slowest.node].samples;
    let [first_index, end_index] =
        [start, end].map(|time| samples.partition_point(|sample| sample.time <= time));
    let (before, during) = (samples[..first_index].last()?, &samples[first_index..end_index]);
    let total_size = during.last()?.payload_bytes_received;
    let mut arrivals =
        during.iter().filter(|s| s.payload_bytes_received > before.payload_bytes_received);
    let first_byte = arrivals.clone().next().map_or(start, |sample| sample.time);
    let last_byte =
        arrivals.find(|s| s.payload_bytes_received == total_size).map_or(start, |s| s.time);
    let ready = during.iter().find(|sample| {
        sample.time >= last_byte
            && sample.record_count > before.record_count
            && sample.pending_count == 0
    });
    let ready = ready.map_or(end, |sample| sample.time);
    Some(Stages {
        client: to_seconds(first_byte - start),
        transfer: to_seconds(last_byte - first_byte),
        verification: to_seconds(ready - last_byte),
        merge: to_seconds(end - ready),
        received_size: total_size.saturating_sub(before.payload_bytes_received),
    })
}
