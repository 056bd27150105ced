//! Records one node's published versions, counters and resource usage.

use std::{os::unix::fs::MetadataExt, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use clap::{Args, builder::ArgPredicate};
use futures::TryStreamExt;
use mergemesh_types::Hash;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use reqwest::Method;
use serde::Deserialize;
use sse_stream::SseByteStream;
use tokio::{
    sync::{Notify, mpsc},
    time::{sleep, timeout},
};
use walkdir::WalkDir;

use crate::{
    clock::get_time,
    config::parse_defaults,
    fleet::{Fleet, send_request},
    record::{
        MERGE_SOURCES, PayloadProbe, ProbeReason, ProcessUsage, Progress, Record, Sample, Version,
    },
    recorder::Recorder,
};

/// It bounds how late the first version after a restart is timed.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
/// Fewer bytes between two polls are the handshake of a new link, not a payload.
pub(crate) const MIN_TRANSFER_SIZE: u64 = 16 << 10;
const FINAL_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Args, Clone, Debug)]
pub struct ObserverOptions {
    /// Share of published versions for which a new payload is checked with HEAD. Each check
    /// downloads the manifest.
    #[arg(long, default_value_t = 0.1)]
    pub payload_probe_fraction: f64,
    /// Time between samples of a node's status, CPU time and memory.
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    pub sample_interval: Duration,
    /// Poll a node's progress this often, to report the stages of each write, and add its merge
    /// metrics to the samples. In `run`, --benchmark sets it to 50ms.
    #[arg(long, value_parser = humantime::parse_duration)]
    #[arg(default_value_if("benchmark", ArgPredicate::IsPresent, "50ms"))]
    pub trace_interval: Option<Duration>,
    /// Run `mergemesh pull --follow` beside each of the first N nodes, and time its updates.
    #[arg(long, default_value_t = 0)]
    pub follower_count: usize,
}

impl Default for ObserverOptions {
    fn default() -> Self {
        parse_defaults()
    }
}

#[derive(Deserialize)]
struct Event {
    set_digest: Hash,
    model_hash: Hash,
    sequence: u64,
    added: Vec<Hash>,
    removed: Vec<Hash>,
}

/// Returns the node's current process id, if it runs on this machine.
pub type PidSource = Box<dyn Fn() -> Option<u32> + Send + Sync>;

pub struct Observer {
    fleet: Arc<Fleet>,
    recorder: Recorder,
    node: usize,
    options: ObserverOptions,
    get_pid: PidSource,
    state: Mutex<Result<(Hash, Hash), String>>,
    /// Triggers a sample.
    connected: Notify,
}

impl Observer {
    pub fn new(
        fleet: Arc<Fleet>,
        recorder: Recorder,
        node: usize,
        options: ObserverOptions,
        get_pid: PidSource,
    ) -> Self {
        let state = Mutex::new(Err("no event has arrived".to_owned()));
        Self { fleet, recorder, node, options, get_pid, state, connected: Notify::new() }
    }

    /// Returns the served set digest and model hash, or why the event stream is not connected.
    pub fn get_served_version(&self) -> Result<(Hash, Hash), String> {
        self.state.lock().clone()
    }

    /// Observes the node until the future is dropped.
    pub async fn observe_node(&self) {
        // A probe must not delay the next event's timestamp. While one runs, others are skipped.
        let (probe_sender, mut probe_receiver) = mpsc::channel(1);
        let follow = async {
            loop {
                let error = match self.follow_events(&probe_sender).await {
                    Ok(()) => "the event stream ended".to_owned(),
                    Err(error) => format!("{error:#}"),
                };
                if std::mem::replace(&mut *self.state.lock(), Err(error)).is_ok() {
                    self.recorder.append(Record::Disconnect(self.node));
                }
                sleep(RECONNECT_INTERVAL).await;
            }
        };
        let probe = async {
            while let Some(contribution_id) = probe_receiver.recv().await {
                // An unreachable node gives no evidence either way.
                let _ = self.probe_payload(contribution_id).await;
            }
        };
        let sample = async {
            loop {
                let _ = self.record_sample().await;
                let _ = timeout(self.options.sample_interval, self.connected.notified()).await;
            }
        };
        let trace = async {
            let Some(interval) = self.options.trace_interval else { return };
            loop {
                let _ = self.trace_progress(interval).await;
                sleep(RECONNECT_INTERVAL).await;
            }
        };
        tokio::join!(follow, probe, sample, trace);
    }

    /// Records each change of the node's progress, until a request fails. An idle node gets one
    /// request in each `interval`.
    async fn trace_progress(&self, interval: Duration) -> Result<()> {
        let (mut last, mut last_size) = (Progress::default(), u64::MAX);
        loop {
            let status = self.fleet.get_status(self.node).await?;
            let size = status.bytes_received.payload;
            let is_receiving = size.saturating_sub(last_size) >= MIN_TRANSFER_SIZE;
            let mut progress = Progress { is_receiving, record_count: status.record_count, ..last };
            if progress.record_count != last.record_count || last.pending_count > 0 {
                let counts = self.fleet.get_pool_counts(self.node).await?;
                progress.contribution_count = counts.live_count
                    + counts.pending_count
                    + counts.inactive_count
                    + counts.replaced_count
                    + counts.retracted_count;
                progress.pending_count = counts.pending_count;
                progress.retracted_count = counts.retracted_count;
            }
            if progress != last {
                self.recorder.append(Record::Progress(self.node, progress));
            }
            (last, last_size) = (progress, size);
            sleep(interval).await;
        }
    }

    async fn follow_events(&self, probe_sender: &mpsc::Sender<Hash>) -> Result<()> {
        let path = self.fleet.format_pool_path("/events");
        let request = self.fleet.build_request(Method::GET, self.node, &path, None);
        let mut events = SseByteStream::new(send_request(request).await?.bytes_stream());
        let mut is_snapshot = true;
        while let Some(event) = events.try_next().await? {
            let time = get_time();
            let Some(data) = event.data else { continue };
            let event: Event = serde_json::from_str(&data).context("an event is malformed")?;
            let version = Version {
                set_digest: event.set_digest.into(),
                model_hash: event.model_hash.into(),
                sequence: event.sequence,
                is_snapshot,
                added: event.added.iter().map(|&id| id.into()).collect(),
                removed: event.removed.iter().map(|&id| id.into()).collect(),
            };
            self.recorder.append_at(time, Record::Version(self.node, version));
            *self.state.lock() = Ok((event.set_digest, event.model_hash));
            let is_sampled = rand::random::<f64>() < self.options.payload_probe_fraction;
            if let Some(&id) = event.added.choose(&mut rand::rng())
                && (is_sampled || is_snapshot)
            {
                let _ = probe_sender.try_send(id);
            }
            if std::mem::take(&mut is_snapshot) {
                // A node that restarts with an empty disk has a new node id.
                self.connected.notify_one();
            }
        }
        Ok(())
    }

    async fn probe_payload(&self, contribution_id: Hash) -> Result<()> {
        let manifest = self.fleet.get_manifest(self.node).await?;
        let entry = manifest.contributions.iter().find(|c| c.contribution_id == contribution_id);
        let Some(entry) = entry else { return Ok(()) };
        let start = get_time();
        let is_present = self.fleet.has_payload(self.node, entry.payload_hash).await?;
        let probe = PayloadProbe {
            node: self.node,
            contribution_id: contribution_id.into(),
            reason: ProbeReason::Published,
            duration: get_time() - start,
            is_present,
        };
        self.recorder.append_at(start, Record::PayloadProbe(probe));
        Ok(())
    }

    pub async fn record_sample(&self) -> Result<()> {
        self.record_sample_with(None).await
    }

    async fn record_sample_with(&self, stored_size: Option<u64>) -> Result<()> {
        let status = self.fleet.get_status(self.node).await?;
        let metrics = match self.options.trace_interval {
            Some(_) => self.fleet.get_metrics(self.node).await?,
            None => String::new(),
        };
        let sample = Sample {
            merged_bytes: parse_merged_bytes(&metrics),
            stored_size,
            node_id: status.node_id.into(),
            control_bytes_sent: status.bytes_sent.control,
            payload_bytes_sent: status.bytes_sent.payload,
            payload_bytes_received: status.bytes_received.payload,
            usage: (self.get_pid)().and_then(read_process_usage),
        };
        self.recorder.append(Record::Sample(self.node, sample));
        Ok(())
    }

    /// Downloads and hashes the served model. The checker requires this of every surviving node.
    pub async fn record_final_download(&self) -> Result<()> {
        self.record_sample_with((self.get_pid)().and_then(measure_stored_size)).await?;
        let start = get_time();
        let download = self.fleet.download_model(self.node, FINAL_DOWNLOAD_TIMEOUT).await?;
        self.recorder.append_at(start, Record::Download(download));
        Ok(())
    }
}

/// Returns the allocated bytes under the directory that the process has as `--data-dir`.
fn measure_stored_size(pid: u32) -> Option<u64> {
    let arguments = procfs::process::Process::new(pid as i32).ok()?.cmdline().ok()?;
    let directory = arguments.into_iter().skip_while(|argument| argument != "--data-dir").nth(1)?;
    let files = WalkDir::new(directory).into_iter().filter_map(|entry| entry.ok()?.metadata().ok());
    Some(files.map(|metadata| 512 * metadata.blocks()).sum())
}

pub(crate) fn read_cpu_milliseconds(process: &procfs::process::Process) -> Option<u64> {
    process.stat().ok().map(|stat| (stat.utime + stat.stime) * 1000 / procfs::ticks_per_second())
}

fn read_process_usage(pid: u32) -> Option<ProcessUsage> {
    let process = procfs::process::Process::new(pid as i32).ok()?;
    // Some kernels have no I/O accounting.
    let (status, io) = (process.status().ok()?, process.io().ok());
    Some(ProcessUsage {
        cpu_milliseconds: read_cpu_milliseconds(&process)?,
        private_kibibytes: status.rssanon? + status.rssshmem?,
        peak_resident_kibibytes: status.vmhwm.unwrap_or(0),
        disk_read_bytes: io.map_or(0, |io| io.read_bytes),
        disk_written_bytes: io.map_or(0, |io| io.write_bytes),
        disk_canceled_bytes: io.map_or(0, |io| io.cancelled_write_bytes),
    })
}

/// Sums the series of `mergemesh_merged_bytes_total` by source. Returns `None` without any.
fn parse_merged_bytes(metrics: &str) -> Option<[u64; 3]> {
    let series = || metrics.lines().filter(|line| line.starts_with("mergemesh_merged_bytes_total"));
    series().next()?;
    Some(MERGE_SOURCES.map(|source| {
        let lines = series().filter(|line| line.contains(&format!("source=\"{source}\"")));
        lines.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum::<f64>() as u64
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_the_merged_bytes_of_each_source_if_the_node_has_the_metric() {
        let metrics = "# TYPE mergemesh_merged_bytes_total counter\n\
            mergemesh_merged_bytes_total{source=\"received\"} 2e9\n\
            mergemesh_merged_bytes_total{source=\"computed\"} 7\n";
        assert_eq!(parse_merged_bytes(metrics), Some([7, 2_000_000_000, 0]));
        assert_eq!(parse_merged_bytes("mergemesh_merges_total 3\n"), None);
    }
}
