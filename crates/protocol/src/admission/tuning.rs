//! The tuning constants of the admission of links.

use std::time::Duration;

/// A hello is repeated at this interval, so an empty node soon decides again on a deferred one.
pub const HELLO_INTERVAL: Duration = Duration::from_millis(400);
/// Exceeds the first probe of the seeds and its dial timeout, which a deferred hello waits for.
pub const ADMISSION_TIMEOUT: Duration = Duration::from_secs(6);
/// A deferred hello delays the catch-up until its sender has repeated it or dialed again.
pub const DEFERRAL_TIMEOUT: Duration = Duration::from_secs(3);
/// Bounds the connections of a seed in a mass join. Most links are pending for half a round trip.
pub const MAX_ACCEPTED_PENDING_LINKS: usize = 16;
/// A fleet has an id for each founding member. Its own nodes recognize the lowest, so a hello has only these.
pub const HELLO_ID_COUNT: usize = 3;
/// An alarm ends this long after the last contact. It exceeds two scrape intervals.
pub const FOREIGN_FLEET_TIMEOUT: Duration = Duration::from_secs(150);
/// Bounds a node's status and its row of a fleet query.
pub const MAX_FOREIGN_FLEETS: usize = 16;

/// How many node ids each list has in the hello of a fleet without an id.
pub const HELLO_MEMBER_COUNT: usize = 8;
