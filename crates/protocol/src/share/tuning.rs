//! The tuning constants of shared merges.

use std::time::Duration;

// Cells and stripes

/// A cell has at least this many members, unless the fleet is smaller. Each member then keeps at most
/// an eighth of the sums.
pub const MIN_CELL_SIZE: usize = 16;
/// A large region has larger cells, so that a member owns at most this many bytes of the model. The sums
/// of `ties` are 8 times that.
pub const MAX_OWNED_SIZE: u64 = 500_000_000;
/// A cell of twice this size is divided for any model, so a member has at most 126 connections to owners.
pub const LARGE_CELL_SIZE: usize = 64;
/// The equal hashes that a stripe needs, and so the owners that compute it.
pub const OWNER_COUNT: usize = 2;
/// Gives each member of the largest cell several stripes, so that their shares are even.
pub const MIN_STRIPE_COUNT: u32 = 64;
/// 16 MiB. It bounds a patch, and the time for which one request occupies an owner.
pub const MAX_STRIPE_CHUNK_COUNT: u32 = 64;

// Requests

/// A member that has not accepted a session by then counts as unreachable. It covers a new
/// connection over a round trip of 200 ms.
pub const OPEN_TIMEOUT: Duration = Duration::from_secs(2);
/// A member is late once half of all requests are answered, and it has sent nothing for this long.
/// Its replacement computes each stripe from all deltas, which takes about 8 times as long, so a
/// shorter delay overloads the cell and makes further members late.
pub const MIN_LATE_DELAY: Duration = Duration::from_secs(4);
/// Once all but an eighth of the cell have answered, the others are late after half as long again, after
/// the time that their replacements need, and at least after this long. So few cannot overload a cell.
pub const MIN_STRAGGLER_DELAY: Duration = Duration::from_millis(500);
/// See [`count_max_stragglers`](super::count_max_stragglers).
pub const STRAGGLER_DIVISOR: usize = 8;
/// How often an owner tells the waiting sessions that it is busy, which keeps it from being late.
pub const BUSY_INTERVAL: Duration = Duration::from_secs(1);
/// A patch counts as lost if none has arrived for this long.
pub const FETCH_TIMEOUT: Duration = Duration::from_secs(1);
/// Its other owner has it ready, and is asked once no patch has arrived for the mean time of a
/// fetch, or at least for this long. That is shorter than TCP's retransmission of a last segment.
pub const MIN_HEDGE_DELAY: Duration = Duration::from_millis(150);
/// An eighth of a cell, or this many members of a smaller one, are replaced from the start of a merge.
/// Each adds its share to the others.
pub const MIN_SUSPECT_LIMIT: usize = 2;
/// How long a member stays a suspect after its last late merge, at its first failure and at each further one.
pub const SUSPECT_DURATIONS: [Duration; 3] =
    [Duration::ZERO, Duration::from_secs(120), Duration::from_secs(600)];
/// Exceeds those durations.
pub const SUSPECT_HISTORY_LIFETIME: Duration = Duration::from_secs(1200);
/// A member that finds itself slow computes no stripes for this long. Its replacements keep their sums
/// for longer, and its own keep the payloads that they must subtract.
pub const ABSTENTION_DURATION: Duration = Duration::from_secs(30);
/// After this many members were asked for a stripe, the node relies on its own result.
pub const MAX_ASKED_COUNT: usize = 4;
/// Without sums, this fraction of the stripes takes a node about as long as a whole shared merge.
pub const COLD_STRIPE_DIVISOR: usize = 32;
/// After this long without a hash or a patch from a peer, the node computes stripes itself.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The node waits this long for its peers even if a local merge is faster. It covers new connections,
/// the requests and the patches over a round trip of 200 ms.
pub const MIN_FALLBACK_DELAY: Duration = Duration::from_secs(2);
/// Patches that are in flight or wait for a thread may take this fraction of the model, so those of one
/// write need one round trip. Until a patch has arrived, each counts as this fraction of its stripe.
pub const PATCH_SIZE_DIVISOR: u64 = 16;
/// They may always take this many bytes.
pub const MIN_FETCH_LIMIT: u64 = 64 << 20;

// Owners

/// A set has a quorum once more than this fraction of the cell, and at least 2 members, wait for it.
pub const QUORUM_DIVISOR: usize = 3;
/// The cell's other requests for a set arrive within this time of the first. A stripe that is derived
/// before them leaves its sums a version behind.
pub const DERIVATION_DELAY: Duration = Duration::from_millis(250);
/// Beside the current set, a derivation runs for this fraction of each period.
pub const DERIVATION_SHARE_DIVISOR: u32 = 8;
pub const DERIVATION_PERIOD: Duration = Duration::from_millis(800);
/// An owner keeps the sums of one other stripe for this many of its own, so the own ones always fit.
pub const EXTRA_STRIPE_DIVISOR: usize = 2;
/// Shorter than the time for which sums keep a payload open.
pub const EXTRA_STRIPE_LIFETIME: Duration = Duration::from_secs(60);

// The choice between a local and a shared merge

/// A smaller model is merged in less time than the round trips of a shared merge take.
pub const MIN_SHARED_MODEL_SIZE: u64 = 64 << 20;
/// A change of the mode rebuilds or drops sums, so the other mode must be this much faster.
pub const SWITCH_FACTOR: f64 = 1.3;
/// The recent measurements that an estimate uses.
pub const SAMPLE_COUNT: usize = 7;
/// Times of shared merges are forgotten after this long, so that one bad period has no lasting effect.
pub const SHARED_SAMPLE_LIFETIME: Duration = Duration::from_secs(600);
/// The load is the share of this time that local merges took. One sweep of 8 writes adds little to it.
pub const LOAD_WINDOW: Duration = Duration::from_secs(30);
/// The load at which local merges are judged by their queue.
pub const MIN_HIGH_LOAD: f64 = 0.3;
/// That judgment outlasts the load by this long, since a return to local merges rebuilds the sums.
pub const HIGH_LOAD_LIFETIME: Duration = Duration::from_secs(120);
/// Bursts and slower hosts see about this multiple of the mean load.
pub const PEAK_LOAD_FACTOR: f64 = 2.0;
/// A job takes all waiting writes, so a write waits for few jobs however long the queue is.
pub const MIN_IDLE_SHARE: f64 = 0.25;
/// The bytes of work that a thread does in a second, until the node has measured that.
pub const DEFAULT_THREAD_RATE: f64 = 4e9;
/// The bytes of patches that a link carries in a second, until a shared merge was measured.
pub const DEFAULT_LINK_RATE: f64 = 100e6;
/// Two round trips of a cell that spans regions, until a shared merge was measured.
pub const DEFAULT_SHARED_LATENCY: f64 = 0.3;
/// The work of patching, hashing and writing a byte of the model.
pub const PATCH_WORK_FACTOR: f64 = 6.0;
