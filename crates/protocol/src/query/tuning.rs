//! The tuning constants of fleet-wide queries.

use std::time::Duration;

use super::rate::Rate;

// Limits and timeouts

/// Bounds how long every node keeps the state of a query.
pub const MAX_QUERY_TIMEOUT: Duration = Duration::from_secs(10);
/// A question is copied to every link of the fleet.
pub const MAX_QUESTION_SIZE: usize = 1024;
/// A search names up to 1,024 payloads, so that few searches cover a large pool.
pub const MAX_SEARCH_QUESTION_SIZE: usize = 33 * 1024;
/// The most bytes of rows that a node passes on for one query. They must fit in one message.
pub const MAX_ANSWER_SIZE: usize = 3 << 20;
/// The encoded size of a row's node id and length, rounded up.
pub const ROW_OVERHEAD: usize = 40;
/// Far above the overlay's diameter. It ends a flood that a resumed node restarts.
pub const MAX_HOP_COUNT: u8 = 64;
/// Bounds the memory for one account. All accounts together may have 1.5 times as many.
pub const MAX_ACTIVE_QUERIES: usize = 256;
/// A node that is still collecting tells its parent so at this period. Several fit in the silence
/// timeout.
pub const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(250);
/// A link is no longer awaited after this long without a message for the query, plus two round
/// trips. A paused node delays an answer by this much.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// Outlasts every copy of a query that is still in flight, so that none starts a second flood.
pub const SEEN_ID_RETENTION: Duration = Duration::from_secs(60);
/// The floods that one node may start for one account. Each costs a message on every link of the
/// fleet.
pub(super) const ORIGIN_RATE: Rate = Rate { interval: Duration::from_millis(100), burst_count: 30 };
/// The queries that one node takes part in for one account, whatever their origin. It bounds a team
/// that asks through many nodes.
pub(super) const RELAY_RATE: Rate = Rate { interval: Duration::from_millis(20), burst_count: 200 };
/// An account is idle once its bucket has been full for this many intervals. A full bucket alone is
/// not enough, since that of a busy account also refills while the total bucket refuses it.
pub const IDLE_INTERVAL_COUNT: u32 = 8;
