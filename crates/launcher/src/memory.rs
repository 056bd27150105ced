//! The default of `--merge-memory`.

use rustix::process::{Resource, getrlimit};
use sysinfo::{MemoryRefreshKind, ProcessRefreshKind, ProcessesToUpdate, System};

/// The rest is for the page cache of payloads and models, which a merge reads and writes, and for
/// other programs on the machine.
const MERGE_MEMORY_DIVISOR: u64 = 3;
/// That of a small machine, for a sandbox without `/proc`.
const FALLBACK_MEMORY_SIZE: u64 = 2 << 30;

/// Returns the MiB of accumulators for each of `node_count` nodes that share this process's
/// machine and cgroup.
pub fn compute_merge_memory(node_count: usize) -> u32 {
    let shared_size =
        read_shared_memory_size().unwrap_or(FALLBACK_MEMORY_SIZE) / node_count.max(1) as u64;
    let process_limits = [Resource::Data, Resource::As].map(|resource| getrlimit(resource).current);
    let size = process_limits.into_iter().flatten().fold(shared_size, u64::min);
    u32::try_from((size / MERGE_MEMORY_DIVISOR) >> 20).unwrap_or(u32::MAX)
}

fn read_shared_memory_size() -> Option<u64> {
    let mut system = System::new().ok()?;
    system.refresh_memory_specifics(MemoryRefreshKind::nothing().with_ram());
    // The cgroup of a service is below the root one, which is all that a container sees.
    let own_limits = sysinfo::get_current_pid().ok().and_then(|pid| {
        let details = ProcessRefreshKind::nothing().without_tasks();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, details);
        system.process(pid)?.cgroup_limits()
    });
    let limits = own_limits.or_else(|| system.cgroup_limits());
    let size = limits.map_or(u64::MAX, |limits| limits.total_memory).min(system.total_memory());
    (size > 0).then_some(size)
}
