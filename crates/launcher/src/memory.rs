//! The defaults of `--memory-limit` and `--merge-memory`.

use std::{fs, path::Path};

use anyhow::{Result, ensure};
use rustix::process::{Resource, getrlimit};
use sysinfo::{MemoryRefreshKind, ProcessRefreshKind, ProcessesToUpdate, System};

/// The rest is for models, for the page cache of payloads, and for other programs on the machine.
const MERGE_MEMORY_DIVISOR: u32 = 3;
/// No node runs in less, so a lower value is in another unit.
const MIN_MEMORY_LIMIT: u32 = 128;
/// That of a small machine, for a sandbox without `/proc`.
const FALLBACK_MEMORY_SIZE: u64 = 2 << 30;

/// The MiB of `--memory-limit` and `--merge-memory`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemorySettings {
    pub memory_limit: u32,
    pub merge_memory: u32,
}

impl MemorySettings {
    /// Each setting has the other's share as its default, and `memory_limit` at most `available_size`.
    pub fn resolve_defaults(
        memory_limit: Option<u32>,
        merge_memory: Option<u32>,
        available_size: u32,
    ) -> Result<Self> {
        if let Some(limit) = memory_limit {
            ensure!(
                limit >= MIN_MEMORY_LIMIT,
                "--memory-limit must be at least {MIN_MEMORY_LIMIT} MiB, got {limit}"
            );
            let size = merge_memory.unwrap_or(0);
            ensure!(size <= limit, "--merge-memory {size} exceeds --memory-limit {limit}");
        }
        let implied_limit = merge_memory.map(|size| size.saturating_mul(MERGE_MEMORY_DIVISOR));
        let memory_limit = memory_limit.or(implied_limit).unwrap_or(u32::MAX).min(available_size);
        let merge_memory = merge_memory.unwrap_or(memory_limit / MERGE_MEMORY_DIVISOR);
        Ok(Self { memory_limit, merge_memory })
    }
}

/// Returns the default of `--merge-memory` for each of `node_count` nodes.
pub(crate) fn compute_merge_memory(node_count: usize) -> u32 {
    compute_available_memory(node_count) / MERGE_MEMORY_DIVISOR
}

/// Returns the MiB for each of `node_count` nodes that share this process's machine and cgroup.
pub fn compute_available_memory(node_count: usize) -> u32 {
    let shared_size =
        read_shared_memory_size().unwrap_or(FALLBACK_MEMORY_SIZE) / node_count.max(1) as u64;
    let process_limits = [Resource::Data, Resource::As].map(|resource| getrlimit(resource).current);
    let size = process_limits.into_iter().flatten().fold(shared_size, u64::min);
    u32::try_from(size >> 20).unwrap_or(u32::MAX)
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
    fn each_setting_gives_the_default_of_the_other() {
        let resolve = |memory_limit, merge_memory| {
            let settings = MemorySettings::resolve_defaults(memory_limit, merge_memory, 9000);
            settings.map(|it| (it.memory_limit, it.merge_memory)).map_err(|it| it.to_string())
        };
        assert_eq!(resolve(None, None), Ok((9000, 3000)));
        assert_eq!(resolve(Some(600), None), Ok((600, 200)));
        assert_eq!(resolve(Some(90_000), None), Ok((9000, 3000)));
        assert_eq!(resolve(None, Some(100)), Ok((300, 100)));
        assert_eq!(resolve(None, Some(5000)), Ok((9000, 5000)));
        assert_eq!(resolve(Some(600), Some(50)), Ok((600, 50)));
        assert!(resolve(Some(600), Some(700)).unwrap_err().contains("exceeds --memory-limit 600"));
        assert!(resolve(Some(16), None).unwrap_err().contains("at least 128 MiB, got 16"));
    }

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
