//! Returns free heap memory to the system after a burst. glibc keeps what lies between live blocks.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use mergemesh_types::set_memory_limit;
use rustix::process::{Resource, getrlimit};

use crate::{config::NodeConfig, threads::run_and_wait, transport::Transport};

const CHECK_INTERVAL: Duration = Duration::from_secs(4);
/// An interval with less traffic between nodes than this is quiet.
const MAX_QUIET_SIZE: u64 = 64 * 1024;
/// Less traffic than this since the last release leaves too little garbage for another one.
const MIN_BURST_SIZE: u64 = 4 << 20;
/// The address space that glibc maps for an arena, however little of it is used.
const ARENA_SIZE: u64 = 64 << 20;
/// The budgets of merges, models and downloads assume that the rest of the address space is usable.
const ARENA_ADDRESS_SPACE_DIVISOR: u64 = 8;
/// By default glibc maps only blocks above this size, and each arena keeps its freed smaller ones.
#[cfg(target_env = "gnu")]
const MAX_MAPPING_THRESHOLD: usize = 32 << 20;
/// A freed block of this fraction of the memory limit returns to the system at once.
#[cfg(target_env = "gnu")]
const MAPPING_THRESHOLD_DIVISOR: usize = 128;

fn compute_arena_count(thread_count: usize, address_space_limit: Option<u64>) -> i32 {
    let max_size = address_space_limit.unwrap_or(u64::MAX) / ARENA_ADDRESS_SPACE_DIVISOR;
    // A count of 0 would select glibc's default.
    (max_size / ARENA_SIZE).min(thread_count as u64).max(1).try_into().unwrap_or(i32::MAX)
}

/// Applies the bytes of `memory_limit` to the caches of the process and to its allocator. Call it before
/// any thread starts.
///
/// glibc gets one arena for each thread that can be busy, instead of eight for each core. Every
/// short-lived thread of a burst would otherwise leave its own partly used pages behind.
pub fn limit_process_memory(config: &NodeConfig, memory_limit: usize) {
    set_memory_limit(memory_limit);
    set_arena_limit(config.io_threads.max(config.merge_threads));
    #[cfg(target_env = "gnu")]
    if let size @ ..MAX_MAPPING_THRESHOLD = memory_limit / MAPPING_THRESHOLD_DIVISOR {
        // SAFETY: the function has no precondition.
        unsafe {
            libc::mallopt(libc::M_MMAP_THRESHOLD, size as i32);
            libc::mallopt(libc::M_TRIM_THRESHOLD, 2 * size as i32);
        }
    }
}

/// Keeps the arenas of any command from filling a limited address space. Call it before any thread starts.
pub fn limit_arenas_by_address_space() {
    if getrlimit(Resource::As).current.is_some() {
        set_arena_limit(usize::MAX);
    }
}

fn set_arena_limit(thread_count: usize) {
    if std::env::var_os("MALLOC_ARENA_MAX").is_some() {
        return;
    }
    let _arena_count = compute_arena_count(thread_count, getrlimit(Resource::As).current);
    #[cfg(target_env = "gnu")]
    // SAFETY: the function has no precondition.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, _arena_count);
    }
}

pub(crate) fn release_free_memory() {
    #[cfg(target_env = "gnu")]
    // SAFETY: the function has no precondition, and is thread-safe.
    unsafe {
        libc::malloc_trim(0);
    }
}

pub(crate) async fn release_memory_after_bursts(transport: Arc<Transport>) {
    let (mut previous_total, mut released_total) = (0, 0);
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let lanes = [&transport.control_traffic, &transport.bulk_traffic];
        let counters = lanes.into_iter().flat_map(|lane| [&lane.sent, &lane.received]);
        let total: u64 = counters.map(|counter| counter.load(Ordering::Relaxed)).sum();
        if total - previous_total < MAX_QUIET_SIZE && total - released_total > MIN_BURST_SIZE {
            released_total = total;
            run_and_wait(release_free_memory).await;
        }
        previous_total = total;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arenas_map_at_most_an_eighth_of_a_limited_address_space() {
        let limits = [None, Some(64 << 30), Some(2 << 30), Some(256 << 20)];
        assert_eq!(limits.map(|limit| compute_arena_count(32, limit)), [32, 32, 4, 1]);
    }
}
