//! The tuning constants of the handover and of the check for a second region.

use std::time::Duration;

/// The most records, and again the most blobs, of one request. It is then below 300 KB.
pub const MAX_PAGE_LENGTH: usize = 4096;
/// The same after a request that has confirmed nothing, so that a lasting gap causes constant traffic.
pub const RETRY_PAGE_LENGTH: usize = 8;

/// The time between two requests about other regions, and the age at which an item is included. By
/// then a summary has usually confirmed a record, and a blob has had its background fsync.
pub const REGION_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// A stopping node asks a peer again this long after an answer that has confirmed nothing.
pub const HANDOVER_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// It repeats an unanswered request after this time.
pub const HANDOVER_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// While fewer than 3 peers accept copies, it dials one more member at this period.
pub const HANDOVER_DIAL_INTERVAL: Duration = Duration::from_millis(100);
/// A member that has not answered a dial after this time may be cut off. One that has exited refuses at once.
pub const HANDOVER_DIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// The node ends that search after this time, which is thus the delay of a whole fleet's stop.
pub const HANDOVER_SEARCH_TIMEOUT: Duration = Duration::from_secs(2);

/// Until this long after the signal, peers fetch as they always do. By then the other replicas have
/// usually confirmed their copies.
pub const FIRST_COPY_DELAY: Duration = Duration::from_millis(500);
/// A link has in flight what it has delivered in this time, and at least one chunk. It spans several
/// reports, so the window grows until the link is full.
pub const FIRST_COPY_WINDOW_DURATION: Duration = Duration::from_secs(1);
/// A link that delivers less in that time is reset. A faster one empties a socket of 4 MiB within 8 s.
pub const SLOW_WINDOW_SIZE: u64 = 512 << 10;
/// Half of a link's queue, which drops further chunks.
pub const MAX_FIRST_COPIES_PER_LINK: usize = 512;
/// An unconfirmed chunk may be sent again after this time, in which 256 kbit/s deliver it.
pub const FIRST_COPY_TIMEOUT: Duration = Duration::from_secs(8);
