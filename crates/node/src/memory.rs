//! Returns free heap memory to the system after a burst. glibc keeps what lies between live blocks.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use crate::{config::NodeConfig, threads::run_and_wait, transport::Transport};

const CHECK_INTERVAL: Duration = Duration::from_secs(4);
/// An interval with less traffic between nodes than this is quiet.
const MAX_QUIET_SIZE: u64 = 64 * 1024;
/// Less traffic than this since the last release leaves too little garbage for another one.
const MIN_BURST_SIZE: u64 = 4 << 20;

/// Limits glibc to one arena for each thread that can be busy, instead of eight for each core. Every
/// short-lived thread of a burst would otherwise leave its own partly used pages behind. Call it
/// before any thread starts.
pub fn limit_allocator_arenas(config: &NodeConfig) {
    // An arena maps 64 MiB, so a limit on address space may need fewer.
    if std::env::var_os("MALLOC_ARENA_MAX").is_some() {
        return;
    }
    let _arena_count = config.io_threads.max(config.merge_threads).try_into().unwrap_or(i32::MAX);
    #[cfg(target_env = "gnu")]
    // SAFETY: the function has no precondition.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, _arena_count);
    }
}

fn release_free_memory() {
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
