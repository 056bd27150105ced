//! The merged history of a run, with all times on one clock.

use std::{
    collections::{HashMap, HashSet},
    ops::{Deref, Range},
    path::PathBuf,
};

use anyhow::{Context, Result, bail, ensure};
use walkdir::WalkDir;

use crate::{
    activity::Activity,
    clock::{FOREVER, Micros},
    faults::{DownCause, Fault, FaultIndex, FaultKind},
    governance::{FinalPool, GovernedWrite},
    post_load::{FollowMeasurement, PromotionMeasurement, TorrentComparison},
    probe::{LinkMeasurement, MachineRates},
    record::{
        CommandUsage, Download, PayloadProbe, Progress, Record, RunInfo, Sample, SequenceProbe,
        ShortHash, Version, Write,
    },
    recorder::{FILE_EXTENSION, read_records},
    slots::{GuardedWrite, Listing, LostConflict},
    slow_members::Slowdown,
    training::load::StartDelay,
    versions::{PinWrite, Pull},
};

/// A value with the start time of its request, or the arrival time of its event.
#[derive(Clone, Debug)]
pub struct Timed<T> {
    pub time: Micros,
    pub value: T,
}

impl<T> Deref for Timed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl Timed<Write> {
    pub fn get_end(&self) -> Micros {
        self.time + self.duration
    }
}

#[derive(Clone, Debug, Default)]
pub struct NodeHistory {
    /// The ids that clients saw. Each sample has one too.
    pub discovered_ids: Vec<ShortHash>,
    pub versions: Vec<Timed<Version>>,
    pub disconnects: Vec<Micros>,
    pub samples: Vec<Timed<Sample>>,
    pub progress: Vec<Timed<Progress>>,
    pub activity: Vec<Timed<Activity>>,
    /// The set digests that the node's follower had in its output.
    pub follower_updates: Vec<Timed<ShortHash>>,
    pub is_slowed: bool,
    pub slowdowns: Vec<Timed<Slowdown>>,
    pub failed_downloads: Vec<Timed<String>>,
    pub unexpected_exits: Vec<String>,
}

impl NodeHistory {
    /// Returns when the node began to serve its last version. A reconnection repeats a version.
    pub fn get_last_change_time(&self) -> Micros {
        let mut runs = self
            .versions
            .chunk_by(|a, b| (a.set_digest, a.model_hash) == (b.set_digest, b.model_hash));
        runs.next_back().map_or(0, |run| run[0].time)
    }

    /// Returns the node's first slowdown that overlaps `interval`.
    pub fn find_slowdown(&self, interval: &Range<Micros>) -> Option<&Timed<Slowdown>> {
        let mut slowdowns = self.slowdowns.iter();
        slowdowns.find(|s| s.time < interval.end && interval.start < s.time + s.duration)
    }

    /// Returns true if the node's event stream was open at the end of the run.
    pub fn is_connected(&self) -> bool {
        self.versions
            .last()
            .is_some_and(|last| self.disconnects.iter().all(|&time| time < last.time))
    }

    /// Returns the last time at which the node is known to have been observed.
    pub fn get_observation_end(&self) -> Micros {
        let last_sample = self.samples.last().map(|sample| sample.time);
        last_sample.max(self.versions.last().map(|version| version.time)).unwrap_or(0)
    }
}

/// Every list is in time order.
#[derive(Clone, Debug)]
pub struct History {
    pub run: RunInfo,
    /// The merge spec version of the pool, which depends on the release that created it.
    pub spec_version: u32,
    pub load_start: Option<Micros>,
    /// The start of the measurements that follow the load, or [`FOREVER`].
    pub load_end: Micros,
    pub follows: Vec<FollowMeasurement>,
    pub promotions: Vec<PromotionMeasurement>,
    pub torrent_comparisons: Vec<TorrentComparison>,
    pub writes: Vec<Timed<Write>>,
    pub guarded_writes: Vec<Timed<GuardedWrite>>,
    pub governed_writes: Vec<Timed<GovernedWrite>>,
    pub commands: Vec<Timed<CommandUsage>>,
    pub start_delays: Vec<Timed<StartDelay>>,
    pub final_pools: Vec<FinalPool>,
    pub listings: Vec<Timed<Listing>>,
    pub lost_conflicts: Vec<Timed<LostConflict>>,
    pub downloads: Vec<Timed<Download>>,
    pub pin_writes: Vec<Timed<PinWrite>>,
    pub pulls: Vec<Timed<Pull>>,
    pub payload_probes: Vec<Timed<PayloadProbe>>,
    pub sequence_probes: Vec<Timed<SequenceProbe>>,
    pub nodes: Vec<NodeHistory>,
    pub faults: Vec<Fault>,
    pub links: Vec<LinkMeasurement>,
    pub rates: Vec<MachineRates>,
    /// An upper bound on the error of a machine's corrected clock. Zero for one machine.
    pub clock_error: Micros,
}

impl History {
    pub fn new(run: RunInfo) -> Self {
        Self {
            nodes: vec![NodeHistory::default(); run.regions.len()],
            run,
            spec_version: mergemesh_merge::SPEC_VERSION,
            load_start: None,
            load_end: FOREVER,
            follows: Vec::new(),
            promotions: Vec::new(),
            torrent_comparisons: Vec::new(),
            writes: Vec::new(),
            guarded_writes: Vec::new(),
            governed_writes: Vec::new(),
            commands: Vec::new(),
            start_delays: Vec::new(),
            final_pools: Vec::new(),
            listings: Vec::new(),
            lost_conflicts: Vec::new(),
            downloads: Vec::new(),
            pin_writes: Vec::new(),
            pulls: Vec::new(),
            payload_probes: Vec::new(),
            sequence_probes: Vec::new(),
            faults: Vec::new(),
            links: Vec::new(),
            rates: Vec::new(),
            clock_error: 0,
        }
    }

    /// Merges history files, searching directories recursively. Times are converted to the clock
    /// of the machine that the most clock probes name as their server.
    pub fn load(paths: &[PathBuf]) -> Result<Self> {
        let files = read_files(paths)?;
        let clocks = estimate_clocks(&files);
        let mut records = Vec::new();
        let mut clock_error = 0;
        for (machine, file_records) in files {
            let Some(clock) = clocks.get(&machine) else {
                bail!(
                    "no clock probe connects machine {machine:?} to the others: run `probe` on it"
                );
            };
            clock_error = clock.error.max(clock_error);
            records.extend(file_records.into_iter().map(|(time, r)| (time - clock.offset, r)));
        }
        // Keeps the last record of each request.
        let mut request_ids = HashSet::new();
        records.reverse();
        records.retain(|(_, record)| match record {
            Record::Request(id, _) => request_ids.insert(*id),
            _ => true,
        });
        records.reverse();
        records.sort_by_key(|&(time, _)| time);
        let run = records.iter().find_map(|(_, record)| match record {
            Record::Run(run) => Some(RunInfo::clone(run)),
            _ => None,
        });
        let mut history = Self::new(run.context("no file of `run` or `drive` was given")?);
        history.clock_error = clock_error;
        let mut fault_indexes = HashMap::new();
        for (time, record) in records {
            history.insert_record(time, record, &mut fault_indexes)?;
        }
        Ok(history)
    }

    fn insert_record(
        &mut self,
        time: Micros,
        record: Record,
        fault_indexes: &mut HashMap<u32, usize>,
    ) -> Result<()> {
        match record {
            Record::Machine(_) => {}
            Record::Run(run) => ensure!(
                *run == self.run,
                "the files belong to different runs: {:?} and {:?}",
                self.run.workload,
                run.workload
            ),
            Record::Request(_, record) => self.insert_record(time, *record, fault_indexes)?,
            Record::SpecVersion(version) => self.spec_version = version,
            Record::LoadStart => self.load_start = self.load_start.or(Some(time)),
            Record::LoadEnd => self.load_end = self.load_end.min(time),
            Record::Follow(measurement) => self.follows.push(measurement),
            Record::Promotion(measurement) => self.promotions.push(measurement),
            Record::TorrentComparison(comparison) => self.torrent_comparisons.push(comparison),
            Record::Progress(node, value) => {
                self.get_node(node)?.progress.push(Timed { time, value })
            }
            Record::Activity(node, value) => {
                self.get_node(node)?.activity.push(Timed { time, value })
            }
            Record::Write(value) => self.writes.push(Timed { time, value }),
            Record::GuardedWrite(value) => self.guarded_writes.push(Timed { time, value }),
            Record::GovernedWrite(value) => self.governed_writes.push(Timed { time, value }),
            Record::CommandUsage(value) => self.commands.push(Timed { time, value }),
            Record::StartDelay(value) => self.start_delays.push(Timed { time, value }),
            Record::FollowerUpdate(node, value) => {
                self.get_node(node)?.follower_updates.push(Timed { time, value })
            }
            Record::SlowNode(node) => self.get_node(node)?.is_slowed = true,
            Record::Slowdown(node, value) => {
                self.get_node(node)?.slowdowns.push(Timed { time, value })
            }
            Record::FinalPool(value) => self.final_pools.push(value),
            Record::Listing(value) => self.listings.push(Timed { time, value }),
            Record::LostConflict(value) => self.lost_conflicts.push(Timed { time, value }),
            Record::Download(value) => self.downloads.push(Timed { time, value }),
            Record::PinWrite(value) => self.pin_writes.push(Timed { time, value }),
            Record::Pull(value) => self.pulls.push(Timed { time, value }),
            Record::FailedDownload(node, value) => {
                self.get_node(node)?.failed_downloads.push(Timed { time, value })
            }
            Record::PayloadProbe(value) => self.payload_probes.push(Timed { time, value }),
            Record::SequenceProbe(value) => self.sequence_probes.push(Timed { time, value }),
            Record::Version(node, value) => {
                self.get_node(node)?.versions.push(Timed { time, value })
            }
            Record::Disconnect(node) => self.get_node(node)?.disconnects.push(time),
            Record::Sample(node, value) => self.get_node(node)?.samples.push(Timed { time, value }),
            Record::UnexpectedExit(node, text) => self.get_node(node)?.unexpected_exits.push(text),
            Record::FaultStart(id, kind) => {
                fault_indexes.insert(id, self.faults.len());
                self.faults.push(Fault { start: time, end: FOREVER, kind });
            }
            Record::FaultEnd(id) => {
                let index = fault_indexes.get(&id).context("a fault ends before it starts")?;
                self.faults[*index].end = time;
            }
            Record::NodeIds(ids) => {
                for (node, id) in ids {
                    self.get_node(node)?.discovered_ids.push(id);
                }
            }
            Record::Link(link) => self.links.push(link),
            Record::Rates(rates) => self.rates.push(rates),
        }
        Ok(())
    }

    fn get_node(&mut self, node: usize) -> Result<&mut NodeHistory> {
        let node_count = self.nodes.len();
        self.nodes
            .get_mut(node)
            .with_context(|| format!("node {node} is not among {node_count} nodes"))
    }

    pub fn build_fault_index(&self) -> FaultIndex {
        FaultIndex::new(&self.faults, self.nodes.len())
    }

    /// Returns true if `node` is down at the end of the run, and its observer's file is missing.
    pub fn is_machine_lost(&self, node: usize) -> bool {
        let is_final_outage = |fault: &Fault| {
            (fault.end, &fault.kind) == (FOREVER, &FaultKind::Down(node, DownCause::DiskLost))
        };
        self.nodes[node].get_observation_end() == 0 && self.faults.iter().any(is_final_outage)
    }

    /// Returns the time from which no write is in flight and no fault ends.
    pub fn get_quiet_start(&self) -> Micros {
        let fault_ends = self.faults.iter().map(|fault| fault.end).filter(|&end| end < FOREVER);
        let guarded_ends = self.guarded_writes.iter().map(|write| write.get_end());
        self.writes
            .iter()
            .map(|write| write.get_end())
            .chain(guarded_ends)
            .chain(fault_ends)
            .max()
            .unwrap_or(0)
    }
}

/// A file's machine and records.
type HistoryFile = (String, Vec<(Micros, Record)>);

fn read_files(paths: &[PathBuf]) -> Result<Vec<HistoryFile>> {
    let mut files = Vec::new();
    for entry in paths.iter().flat_map(|path| WalkDir::new(path).sort_by_file_name()) {
        let entry = entry?;
        let has_extension = entry.path().extension().is_some_and(|name| name == FILE_EXTENSION);
        if !entry.file_type().is_dir() && (has_extension || entry.depth() == 0) {
            let records = read_records(entry.path())
                .with_context(|| format!("cannot read the history {}", entry.path().display()))?;
            if let Some((_, Record::Machine(machine))) = records.first() {
                files.push((machine.clone(), records));
            }
        }
    }
    Ok(files)
}

#[derive(Clone, Copy, Default)]
struct Clock {
    /// This clock minus the reference clock.
    offset: Micros,
    error: Micros,
}

/// Chains the probes' offsets along the paths with the shortest round trips, since half a round
/// trip bounds the error of each.
fn estimate_clocks(files: &[HistoryFile]) -> HashMap<String, Clock> {
    let mut edges = Vec::new();
    let mut probe_counts: HashMap<&String, usize> = files.iter().map(|file| (&file.0, 0)).collect();
    for (client, records) in files {
        for (_, record) in records {
            if let Record::Link(link) = record {
                *probe_counts.entry(&link.server_machine).or_default() += 1;
                edges.push((client, &link.server_machine, link.clock_offset, link.round_trip / 2));
                edges.push((&link.server_machine, client, -link.clock_offset, link.round_trip / 2));
            }
        }
    }
    let reference = probe_counts.into_iter().max_by_key(|&(machine, count)| (count, machine));
    let mut clocks: HashMap<String, Clock> =
        reference.map(|(machine, _)| (machine.clone(), Clock::default())).into_iter().collect();
    let mut has_changed = true;
    while std::mem::take(&mut has_changed) {
        for &(from, to, offset, error) in &edges {
            let Some(known) = clocks.get(from) else { continue };
            let candidate = Clock { offset: known.offset + offset, error: known.error + error };
            if clocks.get(to).is_none_or(|clock| candidate.error < clock.error) {
                clocks.insert(to.clone(), candidate);
                has_changed = true;
            }
        }
    }
    clocks
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{clock::SECOND, config::Workload, recorder::Recorder};

    fn build_link(server_machine: &str, clock_offset: Micros, round_trip: Micros) -> Record {
        Record::Link(LinkMeasurement {
            server_machine: server_machine.into(),
            regions: Default::default(),
            round_trip,
            clock_offset,
            bytes_per_second: None,
        })
    }

    #[test]
    fn merges_files_onto_one_clock_and_ignores_a_truncated_last_record() {
        let directory = tempfile::tempdir().unwrap();
        let paths = [directory.path().to_owned()];
        let create = |machine| Recorder::create(directory.path(), machine, machine).unwrap();
        let (driver, relay, observer) = (create("driver"), create("relay"), create("observer"));
        let regions = vec!["east".to_owned()];
        let run = RunInfo { workload: Workload::default(), regions, nodes_per_machine: 1 };
        driver.append(Record::Run(Box::new(run)));
        observer.append_at(100 * SECOND, Record::Version(0, Version::default()));
        assert!(History::load(&paths).unwrap_err().to_string().contains("no clock probe"));

        // The relay is 3 s behind the driver, and the observer is 5 s ahead of the relay.
        relay.append(build_link("driver", 3 * SECOND, 2000));
        observer.append(build_link("relay", -5 * SECOND, 1000));
        observer.append(build_link("driver", -2 * SECOND + 40_000, 200_000));
        observer.append(Record::Version(0, Version::default()));
        let file = std::fs::File::options().write(true).open(observer.finish().unwrap()).unwrap();
        file.set_len(file.metadata().unwrap().len() - 3).unwrap();

        let history = History::load(&paths).unwrap();
        let times: Vec<Micros> = history.nodes[0].versions.iter().map(|v| v.time).collect();
        assert_eq!(times, [98 * SECOND]);
        assert_eq!(history.clock_error, 1500);
    }
}
