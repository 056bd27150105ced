//! The parts of `--memory-limit` for the caches and buffers whose size an input or a request selects.

use std::sync::atomic::{AtomicUsize, Ordering};

/// The limit belongs to the process, as do the caches of its decoders and engines.
static MEMORY_LIMIT: AtomicUsize = AtomicUsize::new(usize::MAX);

/// Must precede the first use of any [`MemoryShare`]. Without it, each has its largest size.
pub fn set_memory_limit(size: usize) {
    MEMORY_LIMIT.store(size, Ordering::Relaxed);
}

/// A fraction of the memory limit, up to a size beyond which more has no use.
#[derive(Clone, Copy, Debug)]
pub struct MemoryShare {
    divisor: usize,
    max_mib: usize,
}

impl MemoryShare {
    /// At most the largest right factor, or those of 128 adapters of rank 64 with 2,048 columns.
    pub const RIGHT_FACTORS: Self = Self { divisor: 8, max_mib: 96 };
    /// At most the current frame of 256 reads.
    pub const LEFT_FACTORS: Self = Self { divisor: 64, max_mib: 16 };
    /// The sums of a merge's batches of tiles, over all its threads.
    pub const BATCH_SUMS: Self = Self { divisor: 12, max_mib: 128 };
    /// At most the scan results of 64 GB of deltas.
    pub const SCAN_RESULTS: Self = Self { divisor: 32, max_mib: 64 };
    /// At most the metadata of about 400 encoded deltas of 2 GB.
    pub const CONTAINERS: Self = Self { divisor: 16, max_mib: 128 };
    /// One team's unsent JSON responses.
    pub const RESPONSES: Self = Self { divisor: 16, max_mib: 128 };

    /// One team's JSON requests.
    pub const REQUEST_BODIES: Self = Self { divisor: 16, max_mib: 128 };
    /// The text of the safetensors headers in one team's uploads, whose pushes take 25 to 50 times that.
    pub const HEADERS: Self = Self { divisor: 64, max_mib: 64 };
    /// The least that one team's uploads get.
    pub const UPLOADS: Self = Self { divisor: 6, max_mib: 40 };
    /// The sets of one team's requests for variants.
    pub const VARIANTS: Self = Self { divisor: 16, max_mib: 1024 };
    /// One archive of config and tokenizer files.
    pub const ARCHIVE: Self = Self { divisor: 6, max_mib: 128 };
    /// The buffers of all clients' connections.
    pub const CONNECTIONS: Self = Self { divisor: 2, max_mib: 256 };

    pub fn get_size(self) -> usize {
        (MEMORY_LIMIT.load(Ordering::Relaxed) / self.divisor).min(self.max_mib << 20)
    }
}
