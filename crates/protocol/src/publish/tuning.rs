//! The tuning constants of merging and publishing.

use std::time::Duration;

// Jobs and waits

/// Lets a scan or a deletion end before a failed merge is repeated.
pub const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Fewer consecutive failures are usually a shortage of space that deletions are about to end.
pub const MAX_FAILURE_COUNT: u32 = 3;
/// How often the timeouts of missing payloads are checked, which visits each of them.
pub const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// A pause of merges without progress raises an alarm after this long. With 2 responsive peers, a
/// search or anti-entropy has ended it by then.
pub const PAUSE_ALARM_DELAY: Duration = Duration::from_secs(30);
/// A version with a retracted contribution is withdrawn if merges are blocked this long after the
/// retraction. That allows the repair of a few chunks, which then ends no event stream.
pub const MAX_BLOCKED_RETRACTION_TIME: Duration = Duration::from_secs(1);
/// A pool is withdrawn once one of its removals has not been stored for this long. That allows a
/// retry after a single failed fsync, which then ends no event stream.
pub const MAX_UNSTORED_REMOVAL_TIME: Duration = Duration::from_millis(750);
/// A version is withdrawn if a job is still discarded this long plus [`OUTPACED_MERGE_COUNT`] merges
/// after the retraction of one of its contributions. So a short burst of retractions ends no event stream.
pub const MIN_OUTPACED_TIME: Duration = Duration::from_secs(3);
pub const OUTPACED_MERGE_COUNT: u32 = 2;
/// A retraction's job adds at most this many contributions of other slots, which costs about as much as
/// the retraction.
pub const MAX_ADDITIONS_WITH_RETRACTION: usize = 1;
/// Once jobs have deferred writes this long in total, those writes are merged for this long plus one
/// merge before each further such job, so that they cannot starve.
pub const MAX_DEFERRAL_TIME: Duration = Duration::from_secs(2);
/// After a start, retracted payloads are kept at most this long for a snapshot that may need them.
/// Subtracting them is cheaper than a rebuild, but they must not stay for good.
pub const SNAPSHOT_LOAD_TIMEOUT: Duration = Duration::from_secs(120);
/// A saturated node keeps a slot's deferred transfers while fewer than this many writes follow them.
pub const MAX_DEFERRED_PAYLOADS: usize = 32;

// Divergence

/// Under load a peer's report is many versions old when it arrives.
pub const RECENT_VERSION_COUNT: usize = 32;
/// Keeps the size of a heartbeat independent of the number of pools.
pub const POOLS_PER_SUMMARY: usize = 4;
/// How long a confirmation of any version outweighs a single contradiction. That is five
/// heartbeats.
pub const CONFIRMATION_VALIDITY: Duration = Duration::from_secs(10);
/// Gives the peers two heartbeats to vote on a rebuilt model.
pub const MIN_REBUILD_INTERVAL: Duration = Duration::from_secs(5);
/// A machine that keeps miscomputing spends little time on rebuilds, and still recovers.
pub const MAX_REBUILD_INTERVAL: Duration = Duration::from_secs(300);
