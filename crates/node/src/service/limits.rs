//! The memory, disk space and lock time that clients' requests may hold.

use std::sync::Arc;

use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_quota::{FairLimit, FairQueue, SpaceLimit};
use mergemesh_types::MemoryShare;
use tokio::sync::Semaphore;

use super::bulk_reads::BulkReads;
use crate::blob::SEGMENT_SIZE;

/// Each archive of config files is held in memory while it is stored.
const MAX_ARCHIVE_COUNT: usize = 2;
/// Each holds a thread, and a few copies of a pinned set.
const MAX_MANIFEST_READ_COUNT: usize = 4;
/// A download without a segment reads its chunks itself, so no team can block another.
const MAX_SEGMENT_MEMORY: usize = 256 << 20;
/// One upload's batches, its writer's buffers, and the read buffers of its four connections.
pub(super) const MAX_UPLOAD_MEMORY: usize = 5 << 20;

/// Fails if `size` bytes of `subject` exceed `share`. A node with more memory may accept them.
pub(super) fn check_memory_share(
    share: MemoryShare,
    size: usize,
    subject: &str,
) -> Result<(), ApiError> {
    let max_size = share.get_size();
    (size <= max_size).then_some(()).ok_or_else(|| {
        let message = format!(
            "{subject} exceeds the {max_size} bytes that this node's --memory-limit allows for it"
        );
        ApiError::new(ErrorCode::Overloaded, message)
    })
}

pub(crate) struct ServiceLimits {
    pub header_memory: FairLimit,
    pub upload_memory: FairLimit,
    pub variant_memory: FairLimit,
    pub upload_space: SpaceLimit,
    pub archives: FairQueue,
    pub manifest_reads: FairQueue,
    pub bulk_reads: BulkReads,
    pub segments: Arc<Semaphore>,
}

impl ServiceLimits {
    /// One team's uploads get as much memory as all downloads.
    pub fn new(download_memory: usize) -> Self {
        let segment_count = download_memory.min(MAX_SEGMENT_MEMORY) / SEGMENT_SIZE as usize;
        let upload_memory = download_memory.max(MemoryShare::UPLOADS.get_size());
        Self {
            header_memory: FairLimit::new(
                MemoryShare::HEADERS.get_size(),
                "bytes of safetensors headers in uploads",
            ),
            upload_memory: FairLimit::new(upload_memory, "bytes of upload buffers"),
            variant_memory: FairLimit::new(
                MemoryShare::VARIANTS.get_size(),
                "bytes of variants' sets",
            ),
            upload_space: SpaceLimit::default(),
            archives: FairQueue::new(MAX_ARCHIVE_COUNT),
            manifest_reads: FairQueue::new(MAX_MANIFEST_READ_COUNT),
            bulk_reads: BulkReads::default(),
            segments: Arc::new(Semaphore::new(segment_count)),
        }
    }
}
