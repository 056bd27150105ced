//! The tuning constants of gossip, anti-entropy and the catch-up.

use std::time::Duration;

// Storing

/// Broadcast records are dropped while this many wait for the disk. That bounds the memory behind a
/// slow disk, and anti-entropy fetches them later.
pub const MAX_UNSTORED_RECORDS: usize = 16_384;
/// Each attempt costs an fsync, or the rewrite of a failed log.
pub const BACKLOG_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// Small enough for the space that a few retractions free.
pub const BACKLOG_RETRY_RECORD_COUNT: usize = 256;
/// Once the disk has neither stored nor refused a record for this long, versions reflect the received
/// retractions. Any other such removal stops its pool as a refusal does, which takes under 2 s in total.
pub const SLOW_STORE_TIMEOUT: Duration = Duration::from_secs(1);
/// After this long the node is not ready. A busy disk takes a few seconds for an fsync.
pub const STALLED_STORE_TIMEOUT: Duration = Duration::from_secs(5);

// Anti-entropy

/// Bounds a negentropy message, so that a reconciliation does not delay the link's other messages.
pub const FRAME_SIZE_LIMIT: usize = 64 * 1024;
/// A step is stored and applied at once, so this bounds the time of one event.
pub const MAX_RECORDS_PER_STEP: usize = 1024;
/// Keeps a response with large records well below the message size limit.
pub const MAX_RECORD_BYTES_PER_STEP: usize = 1 << 20;
/// Under load a peer's root is many records old when it arrives, and must not start a session.
pub const RECENT_ROOT_COUNT: usize = 256;
/// A heartbeat's root is compared this much later, when broadcasts in flight have arrived.
pub const COMPARISON_DELAY: Duration = Duration::from_millis(300);
/// A session that has waited this long for its peer no longer keeps others from starting. It
/// exceeds a few round trips between regions.
pub const SESSION_HEDGE_DELAY: Duration = Duration::from_millis(700);
/// Lets a full response cross a slow link before the session is retried.
pub const STEP_TIMEOUT: Duration = Duration::from_secs(5);
/// Parallel sessions fetch the same records. Three give a write its quorum despite one silent peer.
pub const MAX_SESSIONS: usize = 3;
/// A response of more bytes than this needs one of the [`MAX_BULK_READERS`] slots. The repair of a
/// lost broadcast stays below it.
pub const BULK_RESPONSE_SIZE: usize = 32 * 1024;
/// The most peers from this node's region, and again from all others, that get bulk responses at a
/// time. Others are rejected and try elsewhere, so that a mass join does not load only the seed.
pub const MAX_BULK_READERS: usize = 3;
/// How long a slot stays reserved after a bulk response. It covers the reader's fsync and its next
/// request.
pub const BULK_SLOT_TIMEOUT: Duration = Duration::from_secs(1);
/// A session takes one round trip per step, so a peer in this region is preferred by this much.
pub const REMOTE_SESSION_PENALTY: Duration = Duration::from_secs(1);

// The catch-up and refreshes

/// How long a catch-up waits for members that do not answer, once enough others have. They may hold
/// the latest records, but may also be gone.
pub const SILENT_PEER_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a node waits for a running fleet to dial the seeds, before it relies on peers that have
/// not caught up. No disk can show that there is no such fleet: it may be a backup from before the
/// other nodes joined. See `SEED_PROBE_INTERVALS` in `peers` for the time that the fleet needs.
pub const COLD_START_DELAY: Duration = Duration::from_secs(6);
/// In a start of the whole fleet, how long a node without records waits to learn of other members.
/// A few floods of members fit in it.
pub const NEW_FLEET_DELAY: Duration = Duration::from_millis(500);
/// An older report of a node that has caught up is ignored, since that node may be gone.
pub const MAX_CAUGHT_UP_AGE: Duration = Duration::from_secs(10);
/// Each hop adds this to the age of a report, so that it cannot circulate forever.
pub const REPORT_HOP_AGE: Duration = Duration::from_millis(500);
/// Heartbeats renew a report of a record count across the overlay of 1,000 nodes in this time.
pub const MAX_RECORD_COUNT_AGE: Duration = Duration::from_secs(20);
/// A changed report crosses that overlay well within [`COLD_START_DELAY`].
pub const START_REPORT_INTERVAL: Duration = Duration::from_millis(400);
/// A silent peer delays a client this long. It covers a short session between regions.
pub const REFRESH_TIMEOUT: Duration = Duration::from_millis(1500);
/// For a write that lacks a quorum of answers. Its refusal is still due within 5 s.
pub const MAX_REFRESH_TIMEOUT: Duration = Duration::from_millis(3500);
/// A refresh without a quorum of answers dials other members after this, which exceeds any round
/// trip. A partition can cut all of a node's links, which close only seconds later.
pub const REFRESH_DIAL_DELAY: Duration = Duration::from_millis(500);
/// Four dials miss a side with half of the members once in 16 times. At one round a second, those
/// that hang until their timeout leave most of the outbound links to the overlay.
pub const REFRESH_DIAL_COUNT: usize = 4;
pub const REFRESH_DIAL_INTERVAL: Duration = Duration::from_secs(1);
