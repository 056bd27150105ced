//! Samples how busy a node's cores, link and disk are, ten times a second.

use std::{collections::HashMap, time::Duration};

use anyhow::{Context, Result};
use procfs::{CpuTime, CurrentSI, KernelStats, net::DeviceStatus, process::Process};
use rustix::{process::Pid, thread::sched_getaffinity};
use serde::{Deserialize, Serialize};

use crate::{
    clock::{Micros, get_time, to_seconds},
    observer::PidSource,
    record::Record,
    recorder::Recorder,
};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// The use of a node's resources from the record's time until `duration` later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Activity {
    pub duration: Micros,
    /// The share of the cores' time in which they ran.
    pub busy_share: f32,
    /// The share of the cores' time that the hypervisor withheld.
    pub stolen_share: f32,
    /// The share of the time in which the busiest disk had a request in flight.
    pub disk_share: f32,
    /// On the busiest interface. A sum would count the bytes of a tunnel twice.
    pub received_size: u64,
    pub sent_size: u64,
}

pub enum ActivitySource {
    /// The node is the only one on this machine.
    Machine,
    /// The node's process, the cores of its affinity mask, and its network namespace.
    Process(PidSource),
}

#[derive(Default)]
struct Counters {
    time: Micros,
    core_count: usize,
    busy_ticks: u64,
    stolen_ticks: u64,
    /// The received and the sent bytes of each interface except loopback.
    interfaces: HashMap<String, [u64; 2]>,
    /// The milliseconds in which each disk had a request in flight.
    disks: HashMap<String, [u64; 1]>,
    /// Whether a thread is in uninterruptible sleep. A process has no counter of its disk time.
    is_blocked: bool,
}

fn select_interfaces(devices: HashMap<String, DeviceStatus>) -> HashMap<String, [u64; 2]> {
    let devices = devices.into_iter().filter(|(name, _)| name != "lo");
    devices.map(|(name, device)| (name, [device.recv_bytes, device.sent_bytes])).collect()
}

fn read_machine_counters() -> Result<Counters> {
    let KernelStats { total, cpu_time, .. } = KernelStats::current()?;
    let CpuTime { user, nice, system, irq, softirq, steal, .. } = total;
    let disks = procfs::diskstats()?.into_iter();
    Ok(Counters {
        time: get_time(),
        core_count: cpu_time.len(),
        busy_ticks: user + nice + system + irq.unwrap_or(0) + softirq.unwrap_or(0),
        stolen_ticks: steal.unwrap_or(0),
        interfaces: select_interfaces(procfs::net::dev_status()?),
        disks: disks.map(|disk| (disk.name, [disk.time_in_progress])).collect(),
        is_blocked: false,
    })
}

fn read_process_counters(pid: u32) -> Result<Counters> {
    let process = Process::new(pid as i32)?;
    let (statistics, affinity) = (process.stat()?, sched_getaffinity(Pid::from_raw(process.pid))?);
    let cores = KernelStats::current()?.cpu_time.into_iter().enumerate();
    let own_cores = cores.filter(|&(index, _)| affinity.is_set(index));
    let mut threads = process.tasks()?.flatten().filter_map(|task| task.stat().ok());
    Ok(Counters {
        time: get_time(),
        core_count: affinity.count() as usize,
        busy_ticks: statistics.utime + statistics.stime,
        stolen_ticks: own_cores.filter_map(|(_, core)| core.steal).sum(),
        interfaces: select_interfaces(process.dev_status()?),
        disks: HashMap::new(),
        is_blocked: threads.any(|thread| thread.state == 'D'),
    })
}

/// Returns the largest increase of counter `index` on any device.
fn find_largest_increase<const N: usize>(
    [old, new]: [&HashMap<String, [u64; N]>; 2],
    index: usize,
) -> u64 {
    let increases = new.iter().filter_map(|(name, n)| n[index].checked_sub(old.get(name)?[index]));
    increases.max().unwrap_or(0)
}

fn compute_activity(old: &Counters, new: &Counters) -> Activity {
    let duration = (new.time - old.time).max(1);
    let seconds = to_seconds(duration) as f32;
    let total_ticks = seconds * procfs::ticks_per_second() as f32 * new.core_count as f32;
    let disk_seconds = find_largest_increase([&old.disks, &new.disks], 0) as f32 / 1e3;
    let [received_size, sent_size] =
        [0, 1].map(|index| find_largest_increase([&old.interfaces, &new.interfaces], index));
    Activity {
        duration,
        // A restart of the process resets its ticks.
        busy_share: new.busy_ticks.saturating_sub(old.busy_ticks) as f32 / total_ticks,
        stolen_share: new.stolen_ticks.saturating_sub(old.stolen_ticks) as f32 / total_ticks,
        disk_share: if new.is_blocked { 1.0 } else { disk_seconds / seconds },
        received_size,
        sent_size,
    }
}

impl ActivitySource {
    fn read_counters(&self) -> Result<Counters> {
        match self {
            Self::Machine => read_machine_counters(),
            Self::Process(get_pid) => read_process_counters(get_pid().context("no process runs")?),
        }
    }

    /// Records the activity of `node` until the future is dropped. A stopped node leaves a gap.
    pub async fn record_activity(self, recorder: Recorder, node: usize) {
        let mut previous: Option<Counters> = None;
        loop {
            let current = self.read_counters().ok();
            if let Some((old, new)) = previous.as_ref().zip(current.as_ref()) {
                recorder.append_at(old.time, Record::Activity(node, compute_activity(old, new)));
            }
            previous = current;
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::SECOND;

    #[test]
    fn computes_shares_of_all_cores_and_selects_the_busiest_interface_and_disk() {
        let ticks = procfs::ticks_per_second();
        let build_counters = |factor: u64| Counters {
            time: factor as Micros * SECOND,
            core_count: 4,
            busy_ticks: factor * 2 * ticks,
            stolen_ticks: factor * ticks,
            interfaces: [("eth0", [110 * factor, 7 * factor]), ("tunnel", [100 * factor, factor])]
                .map(|(name, sizes)| (name.to_owned(), sizes))
                .into(),
            disks: [("idle".to_owned(), [9000]), ("busy".to_owned(), [750 * factor])].into(),
            is_blocked: false,
        };
        let expected = Activity {
            duration: 2 * SECOND,
            busy_share: 0.5,
            stolen_share: 0.25,
            disk_share: 0.75,
            received_size: 220,
            sent_size: 14,
        };
        assert_eq!(compute_activity(&build_counters(1), &build_counters(3)), expected);
    }

    #[test]
    fn reads_the_counters_of_this_machine_and_of_this_process() {
        let process = ActivitySource::Process(Box::new(|| Some(std::process::id())));
        let [machine, process] =
            [ActivitySource::Machine, process].map(|source| source.read_counters().unwrap());
        assert!((1..=machine.core_count).contains(&process.core_count));
        assert!(machine.busy_ticks > process.busy_ticks);
        assert!(!machine.interfaces.contains_key("lo"));
    }
}
