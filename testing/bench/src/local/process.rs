//! CPU time and CPU affinity of processes and their threads.

use std::io;

use anyhow::{Result, ensure};
use procfs::process::{Process, Task};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

/// Returns the standard output of a command that succeeds.
/// Includes threads that have exited. `/proc/PID/stat` would round to 10 ms.
pub fn read_cpu_seconds(pid: u32) -> Result<f64> {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: both pointers refer to initialized local variables.
    let is_read = unsafe {
        libc::clock_getcpuclockid(pid as i32, &mut clock) == 0
            && libc::clock_gettime(clock, &mut time) == 0
    };
    ensure!(is_read, "cannot read the CPU time of process {pid}");
    Ok(time.tv_sec as f64 + time.tv_nsec as f64 / 1e9)
}

pub fn sum_cpu_seconds(pids: &[u32]) -> Result<f64> {
    pids.iter().map(|pid| read_cpu_seconds(*pid)).sum()
}

pub fn list_threads(pid: u32) -> Result<Vec<Task>> {
    Ok(Process::new(pid as i32)?.tasks()?.flatten().collect())
}

pub fn is_merge_thread(thread: &Task) -> bool {
    thread.stat().is_ok_and(|stat| stat.comm.starts_with("merge") || stat.comm == "snapshot")
}

/// The cores of the system under test, and all other cores.
#[derive(Clone)]
pub struct CoreSplit {
    pub measured: CpuSet,
    pub others: CpuSet,
}

impl CoreSplit {
    pub fn new(measured_count: usize) -> Result<Self> {
        Self::split_cores(sched_getaffinity(None)?, measured_count)
    }

    fn split_cores(mut others: CpuSet, measured_count: usize) -> Result<Self> {
        let mut measured = CpuSet::new();
        let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|core| others.is_set(*core)).collect();
        ensure!(
            (1..cores.len()).contains(&measured_count),
            "--cores must be at least 1 and below the {} unassigned cores, got {measured_count}",
            cores.len()
        );
        for &core in &cores[..measured_count] {
            measured.set(core);
            others.unset(core);
        }
        Ok(Self { measured, others })
    }

    /// Returns the split of the other cores into as many as are measured here, and the rest.
    pub fn split_others(&self) -> Result<Self> {
        Self::split_cores(self.others, self.measured.count() as usize)
    }

    /// Returns a split that measures only one of the measured cores, chosen round-robin by `index`.
    pub fn select_core(&self, index: usize) -> Self {
        let cores = (0..CpuSet::MAX_CPU).filter(|core| self.measured.is_set(*core));
        let mut measured = CpuSet::new();
        cores.cycle().nth(index).into_iter().for_each(|core| measured.set(core));
        Self { measured, others: self.others }
    }

    /// Moves the threads for which `is_measured` holds to the measured cores, and the rest off them.
    pub fn assign_threads(&self, pid: u32, is_measured: impl Fn(&Task) -> bool) -> Result<()> {
        list_threads(pid)?
            .iter()
            .try_for_each(|thread| self.assign_thread(thread, is_measured(thread)))
    }

    pub fn assign_thread(&self, thread: &Task, is_measured: bool) -> Result<()> {
        let cores = if is_measured { &self.measured } else { &self.others };
        match sched_setaffinity(Pid::from_raw(thread.tid), cores) {
            Ok(()) | Err(rustix::io::Errno::SRCH) => Ok(()),
            Err(error) => Err(io::Error::from(error).into()),
        }
    }

    /// Runs `work` on the measured cores. Processes that it starts inherit them.
    pub fn run_on_measured_cores<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let previous = sched_getaffinity(None)?;
        sched_setaffinity(None, &self.measured)?;
        let result = work();
        sched_setaffinity(None, &previous)?;
        result
    }
}
