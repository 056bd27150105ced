//! Prepares the page cache for the next payloads while no payload is in transit.

use std::{sync::Arc, time::Duration};

use tokio::{runtime::Handle, sync::oneshot};

use crate::{disk::Disk, threads::spawn_thread, transport::Transport};

/// The node counts as idle after this long without a chunk.
const IDLE_TIME: Duration = Duration::from_millis(500);
/// The prefaulted pages take at most this fraction of the size of the merge memory, beside it.
const MERGE_MEMORY_DIVISOR: u64 = 4;
const MAX_TOTAL_SIZE: u64 = 1 << 30;
const PREFAULT_NICENESS: i32 = 19;
/// The disk may be full, or its file system may have no unnamed files.
const RETRY_DELAY: Duration = Duration::from_secs(60);

/// Without free memory, new pages replace cached ones. Those cause no fault, and may be needed.
fn has_free_memory(size: u64) -> bool {
    let information = rustix::system::sysinfo();
    information.freeram as u64 * u64::from(information.mem_unit) > 2 * size
}

pub(crate) async fn prefault_while_idle(
    disk: Arc<Disk>,
    transport: Arc<Transport>,
    merge_memory: u64,
) {
    let max_size = (merge_memory / MERGE_MEMORY_DIVISOR).min(MAX_TOTAL_SIZE);
    loop {
        let bulk_size = transport.count_bulk_bytes();
        tokio::time::sleep(IDLE_TIME).await;
        if transport.count_bulk_bytes() != bulk_size
            || !disk.blobs.prefaulted.needs_pages(max_size)
            || !has_free_memory(max_size)
        {
            continue;
        }
        let (disk, transport, (sender, result)) =
            (disk.clone(), transport.clone(), oneshot::channel());
        spawn_thread(&Handle::current(), "prefault", PREFAULT_NICENESS, move || {
            let is_idle = || transport.count_bulk_bytes() == bulk_size && !sender.is_closed();
            let result = disk.blobs.prefaulted.prefault_pages(max_size, is_idle);
            let _ = sender.send(result);
        });
        if let Ok(Err(error)) = result.await {
            tracing::debug!(%error, "cannot prefault pages for payloads");
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
