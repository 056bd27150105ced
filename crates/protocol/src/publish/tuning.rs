//! The tuning constants of merging and publishing.

use std::{ops::Range, time::Duration};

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
/// A version is withdrawn if this long plus [`OUTPACED_MERGE_COUNT`] merges have neither stored a late retraction
/// nor published it. A busy file system may block every write, those of a merge included, for 12 s.
pub const MIN_LATE_RETRACTION_TIME: Duration = Duration::from_secs(15);
/// A version is withdrawn if a job is still invalidated this long plus [`OUTPACED_MERGE_COUNT`] merges
/// after the retraction of one of its contributions. So a short burst of retractions ends no event stream.
pub const MIN_OUTPACED_TIME: Duration = Duration::from_secs(3);
pub const OUTPACED_MERGE_COUNT: u32 = 2;
/// After a discarded job, a node asks for a pause of retractions once one has waited this long plus a merge.
pub const MIN_PAUSE_REQUEST_DELAY: Duration = MIN_OUTPACED_TIME.saturating_sub(PAUSE_ONSET_TIME);
/// Covers a pause's flood, and the retractions that were committed before it. No version is withdrawn for a
/// job that is invalidated within this time after the first discarded one.
pub const PAUSE_ONSET_TIME: Duration = Duration::from_secs(2);
/// It asks at once if one merge for each waiting retraction would take longer than this, so that the next job
/// ends within [`MAX_RETRACTION_DELAY`](crate::write::MAX_RETRACTION_DELAY).
pub const MAX_RETRACTION_BACKLOG: Duration = Duration::from_secs(10);
/// A retraction's job adds at most this many contributions that are not tied to it, which costs about
/// as much as the retraction.
pub const MAX_ADDITIONS_WITH_RETRACTION: usize = 1;
/// After a version that deferred writes for a retraction, a job with those writes must run this many
/// times as long before the next such version. So they get two thirds of the time.
pub const DEFERRAL_GAP_FACTOR: u32 = 2;
/// After a start, retracted payloads are kept at most this long for a snapshot that may need them.
/// Subtracting them is cheaper than a rebuild, but they must not stay for good.
pub const SNAPSHOT_LOAD_TIMEOUT: Duration = Duration::from_secs(120);
/// A saturated node keeps a slot's deferred transfers while fewer than this many writes follow them.
pub const MAX_DEFERRED_PAYLOADS: usize = 32;

// Cuts

/// The proposer and its substitutes. If none answers, a member goes on alone.
pub const PROPOSER_CANDIDATE_COUNT: usize = 3;
/// A round trip of 200 ms, with full queues in both directions and one retransmission.
pub const PROPOSER_TIMEOUT: Duration = Duration::from_secs(1);
/// How often a member with work repeats its report, which replaces lost messages.
pub const REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// A member that has missed this many reports is down or paused, and delays no cut.
pub const REPORT_LIFETIME: Duration = REPORT_INTERVAL.saturating_mul(3);
/// A poll visits every report, so other events than reports cause at most one in this time.
pub const PROPOSER_POLL_INTERVAL: Duration = Duration::from_millis(40);
/// Once half of the members have finished a cut, the next one waits this long for the others.
pub const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(1);
/// Every running member has reported a write this long after the first one.
pub const RECORD_SPREAD_TIME: Duration = Duration::from_millis(600);
/// Once nearly all members hold a write's payload, its cut waits this long for the others. The fleet
/// serves it no sooner without them, and other members would compute their stripes without sums.
pub const LATE_PAYLOAD_TIMEOUT: Duration = MAX_PACING_INTERVAL;
/// A member that has missed that timeout delays no write for this long, so a slow one rarely does.
pub const LATE_MEMBER_LIFETIME: Duration = Duration::from_secs(60);
/// A ready write waits for a cut as long as a local merge takes, which is the cost of going on alone,
/// but within these limits. While its proposer answers, the owners are busy or lack its own payload.
pub const CUT_TIMEOUTS: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(30);
/// From the end of a job to the arrival of the next cut.
pub const CUT_ROUND_TRIP: Duration = Duration::from_millis(500);
/// Bounds the pause between two versions while payloads arrive.
pub const MAX_PACING_INTERVAL: Duration = Duration::from_millis(1500);
/// A node that has handled no event for this long, four idle ticks, was paused.
pub const MIN_PROCESS_PAUSE: Duration = Duration::from_secs(2);
/// The pause is as long as the shortest of this many merges, since the others waited for owners.
pub const MERGE_TIME_SAMPLE_COUNT: usize = 7;
/// A transfer with progress this recently competes with patches.
pub const RECEPTION_WINDOW: Duration = Duration::from_secs(1);
/// A cut has at most this many writes, or half of a larger backlog. That bounds the work that a
/// retraction waits for to about a second.
pub const MIN_CUT_WRITE_LIMIT: usize = 8;
/// How long the writes of a cut are remembered for members that are behind.
pub const APPROVAL_LIFETIME: Duration = Duration::from_secs(60);
/// A member with more unpublished writes is catching up, and follows no cut. It bounds a report too.
pub const MAX_REPORTED_WRITE_COUNT: usize = 256;

// The lag behind peers

/// The time within which a healthy fleet converges.
pub const DEFAULT_MAX_LAG: Duration = Duration::from_secs(60);
/// Three heartbeats and a second, as for a link.
pub const LAG_REPORT_VALIDITY: Duration = Duration::from_secs(7);
/// Keeps a request and its report under 3 KB.
pub const MAX_COMPARED_POOLS: usize = 64;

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
/// A job and its publication visit each unsettled slot. So for each full page of those, jobs start this much
/// further apart, unless a retraction waits. A backlog of 50,000 gives about 1 s.
pub const JOB_INTERVAL_PER_PAGE: Duration = Duration::from_millis(40);
