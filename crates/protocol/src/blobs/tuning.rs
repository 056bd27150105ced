//! The tuning constants of fsyncs, the scrub and garbage collection.

use std::time::Duration;

// Fsyncs and restored files

/// A blob that no write waits for is fsynced this much later, off the path to publication.
pub const SYNC_DELAY: Duration = Duration::from_secs(1);
/// Each node adds its own share of this, so that nodes on one disk do not all fsync a blob at once.
pub const MAX_SYNC_OFFSET_MS: u64 = 4000;
/// A node that is receiving payloads postpones such an fsync at most this long, which covers a burst.
pub const MAX_SYNC_POSTPONEMENT: Duration = Duration::from_secs(10);
/// The file system can batch this many, and a write's fsync does not queue behind more.
pub const MAX_BACKGROUND_SYNCS: usize = 4;
/// The limit for tiny blobs while a recovery waits for more than [`MIN_BATCHED_BACKLOG`] fsyncs.
pub const MAX_BATCHED_SYNCS: usize = 256;
/// A shorter backlog takes at most a few seconds with [`MAX_BACKGROUND_SYNCS`].
pub const MIN_BATCHED_BACKLOG: usize = 1024;
/// A driver packs blobs of up to this size into one file, so one fsync covers all that are waiting.
pub const MAX_BATCHED_BLOB_SIZE: u64 = 4000;
/// A blob without a record at the start is kept this long, in case its record is recovered.
pub const ORPHAN_RETENTION: Duration = Duration::from_secs(60);

// Garbage collection

/// A released blob is often needed again at once, by the record or the lease that follows it.
pub const COLLECTION_DELAY: Duration = Duration::from_millis(200);
/// The end of a merge releases no blob, so one that is in use is checked at this period.
pub const RECHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The headroom is this multiple of the bases and the live and pinned payloads. That covers a
/// replacement in every slot and a follower's models, also for a few nodes on one file system.
pub const HEADROOM_PER_KEPT_BYTE: u64 = 4;
/// The headroom is at most the file system's size divided by this.
pub const HEADROOM_DISK_DIVISOR: u64 = 4;

/// A restart forgets at most this share of a retention period, which the blob then stays longer.
pub const AGE_SAVES_PER_PERIOD: u32 = 64;
/// The shortest and the longest time between two saves of the retained blobs' ages.
pub const AGE_SAVE_INTERVALS: (Duration, Duration) =
    (Duration::from_secs(1), Duration::from_secs(600));

// Fetching retained blobs

/// Leaves most of the link to the payloads that publishing waits for.
pub const MAX_ACTIVE_PREFETCHES: u64 = 4;
/// A blob of the second size counts as one prefetch, and a smaller one in proportion, down to the first.
pub const PREFETCH_UNIT_SIZES: (u64, u64) = (256 << 10, 16 << 20);
/// A prefetch without progress for this long no longer counts as active.
pub const PREFETCH_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// The entries of one `RetentionPage`, of at most 200 bytes each.
pub const RETENTION_PAGE_LENGTH: usize = 2048;
/// The blobs of one query of a backfill's search.
pub const BACKFILL_SEARCH_LENGTH: usize = 1024;
/// A `RetentionRequest` without an answer is repeated after this time.
pub const RETENTION_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// Deferred copies are checked at this period, and a failed one is attempted again no sooner.
pub const DEFERRED_COPY_INTERVAL: Duration = Duration::from_secs(5);
/// A backfill waits this long for peers that are catching up. In a cold start, the only survivor may
/// do so a moment after the empty nodes.
pub const PEER_CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);

// The scrub

/// Leaves most of a disk's bandwidth to merges and transfers, and covers 1 TB in under 5 hours.
pub const SCRUB_BYTES_PER_SECOND: f64 = 64e6;
/// What opening a file costs, in bytes of reading. It bounds the rate of small files.
pub const SCRUB_FILE_OVERHEAD: u64 = 64 * 1024;
/// Unused rate carries over this long, since the timer is coarse.
pub const MAX_SCRUB_BURST: Duration = Duration::from_secs(1);
/// A retained blob that a read has requested is fetched and kept this long, which covers a client's
/// pause between two attempts. Each attempt renews the request.
pub const REQUEST_LIFETIME: Duration = Duration::from_secs(30);

// Chains

/// A payload that the records need is rebased at this many links. Each adds to the cost of a read.
pub const REBASE_LINK_COUNT: usize = 8;
/// It is also rebased when its chain is this many times the size of its largest file.
pub const CHAIN_SIZE_FACTOR: u64 = 4;
/// Such a rebase waits this long, since a new form restarts the transfers of slower nodes.
pub const LONG_CHAIN_DELAY: Duration = Duration::from_secs(15);
/// A small shortage of space causes no rebase for this long, since a push against the base may end it.
pub const SHORTAGE_DELAY: Duration = Duration::from_secs(60);
/// A shortage is large above the exceeded limit divided by this.
pub const LARGE_SHORTAGE_DIVISOR: u64 = 2;
/// A payload is dense if its encoding against the base has at least its canonical size divided by this,
/// which is 1 bit for each element. A chained successor then saves a node at least 1 MB on its link for each
/// 0.1 s of a rebase's CPU time.
pub const DENSE_SIZE_DIVISOR: u64 = 32;
/// A smaller payload crosses even a slow link in about a second.
pub const MIN_DENSE_SIZE: u64 = 32_000_000;
/// A burst has ended when no file has arrived for this long.
pub const BURST_GAP: Duration = Duration::from_secs(5);
/// The rebase for a small shortage waits at most this long for the end of a burst.
pub const MAX_BURST_POSTPONEMENT: Duration = Duration::from_secs(20);
/// A running rebase pauses for transfers and merges until it is this old, which covers a sweep of pushes.
pub const MAX_REBASE_PAUSE: Duration = Duration::from_secs(30);
/// The most links of a pushed payload. Pushes that outpace the rebases then start a new chain.
pub const MAX_PUSHED_LINK_COUNT: usize = 16;
/// The most links of a held file, which the codec's limit must cover. A longer chain waits for a rebase.
pub const MAX_HELD_LINK_COUNT: usize = 64;
/// The first and the longest delay after a failed rebase.
pub const REBASE_RETRY_DELAYS: (Duration, Duration) =
    (Duration::from_secs(2), Duration::from_secs(60));
/// A retracted or purged link that is still stored after this time raises the alarm.
pub const LINK_DELETION_TIMEOUT: Duration = Duration::from_secs(300);
/// The searches for a blob that a member cannot read have intervals that double up to this one.
pub const MAX_UNREADABLE_SEARCH_INTERVAL: Duration = Duration::from_secs(300);
