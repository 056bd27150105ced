//! The memory, disk space and lock time that clients' requests may hold.

use std::sync::Arc;

use mergemesh_quota::{FairLimit, FairQueue, SpaceLimit};
use tokio::sync::Semaphore;

use super::bulk_reads::BulkReads;
use crate::blob::SEGMENT_SIZE;

/// Four headers of the largest size.
const HEADER_BUDGET: usize = 64 << 20;
/// Each archive of config files is held in memory, with up to 128 MiB, while it is stored.
const MAX_ARCHIVE_COUNT: usize = 2;
/// A download without a segment reads its chunks itself, so no team can block another.
const MAX_SEGMENT_MEMORY: usize = 256 << 20;

pub(crate) struct ServiceLimits {
    pub header_memory: FairLimit,
    pub upload_space: SpaceLimit,
    pub archives: FairQueue,
    pub bulk_reads: BulkReads,
    pub segments: Arc<Semaphore>,
}

impl ServiceLimits {
    pub fn new(download_memory: usize) -> Self {
        let segment_count = download_memory.min(MAX_SEGMENT_MEMORY) / SEGMENT_SIZE as usize;
        Self {
            header_memory: FairLimit::new(HEADER_BUDGET, "bytes of safetensors headers in uploads"),
            upload_space: SpaceLimit::default(),
            archives: FairQueue::new(MAX_ARCHIVE_COUNT),
            bulk_reads: BulkReads::default(),
            segments: Arc::new(Semaphore::new(segment_count)),
        }
    }
}
