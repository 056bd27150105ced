//! The default of `--merge-memory`.

use std::{fs, path::Path};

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
    let membership = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let throttle_limit = read_throttle_limit(Path::new("/sys/fs/cgroup"), &membership);
    (size > 0).then_some(size.min(throttle_limit.unwrap_or(u64::MAX)))
}

/// Returns the lowest `memory.high` of the process's cgroup and its ancestors, above which the
/// kernel stalls the process. `membership` is the content of `/proc/self/cgroup`.
fn read_throttle_limit(cgroup_root: &Path, membership: &str) -> Option<u64> {
    let cgroup = membership.lines().find_map(|line| line.strip_prefix("0::/"))?;
    let read_limit = |cgroup: &Path| {
        fs::read_to_string(cgroup_root.join(cgroup).join("memory.high")).ok()?.trim().parse().ok()
    };
    Path::new(cgroup).ancestors().filter_map(read_limit).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_lowest_memory_high_of_the_cgroup_and_its_ancestors() {
        let root = tempfile::tempdir().unwrap();
        let write_limit = |cgroup: &str, limit: &str| {
            fs::create_dir_all(root.path().join(cgroup)).unwrap();
            fs::write(root.path().join(cgroup).join("memory.high"), limit).unwrap();
        };
        let read_limit = || read_throttle_limit(root.path(), "1:cpu:/other\n0::/slice/node\n");
        write_limit("other", "100\n");
        write_limit("slice/node", "max\n");
        assert_eq!(read_limit(), None);
        for (cgroup, limit) in [("slice/node", 900), ("slice", 800), ("", 700)] {
            write_limit(cgroup, &format!("{limit}\n"));
            assert_eq!(read_limit(), Some(limit));
        }
    }
}
