//! The tuning constants of links, membership and the overlay.

use std::{ops::RangeInclusive, time::Duration};

// Links

/// Sets the idle traffic, and how soon anti-entropy notices a lost broadcast.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
/// Three missed heartbeats, and a second for a slow path.
pub const LINK_TIMEOUT: Duration = Duration::from_secs(7);
/// The most accepted links from this node's region, and again from all other regions unless this one is
/// much smaller. It bounds the connections of a seed in a mass join, and is several times the overlay's degree.
pub const MAX_INBOUND_LINKS: usize = 48;
/// How long a link outside the overlay stays open after its last use. It spans the gaps between the
/// polls of a write or the steps of a session.
pub const LINK_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// After this long without a message from another region, random members there are dialed. That is
/// two missed heartbeats.
pub const REMOTE_SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
/// Two, so that one dead member does not make its region look unreachable.
pub const REMOTE_PROBE_COUNT: usize = 2;
/// The region counts as isolated if none of those dials succeeds in this time. It covers a
/// handshake over a 200 ms round trip.
pub const REMOTE_PROBE_TIMEOUT: Duration = Duration::from_secs(1);

// Membership

/// Keeps a message near 100 KB, far below the size limit.
pub const MAX_MEMBERS_PER_MESSAGE: usize = 1024;
/// Bounds the traffic of a seed. Peers on further links rely on other peers and on repairs.
pub const MAX_FLOOD_LINKS: usize = 14;
/// The members that a rejected node is told of: as many as it may dial at once.
pub const MEMBER_SAMPLE_SIZE: usize = 32;
/// A member that is marked down stays in the overlay this long, so that it can refute the mark.
pub const SUSPICION_TIMEOUT: Duration = Duration::from_secs(3);
/// The changes of a mass join share messages, and each hop adds little delay.
pub const MEMBER_FLUSH_INTERVAL: Duration = Duration::from_millis(100);
/// Several refutations fit in the suspicion timeout.
pub const REFUTATION_INTERVAL: Duration = Duration::from_millis(500);
/// Roots differ on every link while a change is flooded, and one repair is enough for all.
pub const REPAIR_INTERVAL: Duration = Duration::from_secs(1);
/// A difference that a repair has left unchanged is retried rarely, since it may be permanent.
pub const REPEATED_REPAIR_INTERVAL: Duration = Duration::from_secs(20);
/// Each save rewrites the whole list, which only the next start reads.
pub const MEMBER_SAVE_INTERVAL: Duration = Duration::from_secs(5);
/// Far above the time of a flood, so a larger difference comes from a wrong clock.
pub const MAX_MARK_SKEW_MS: u64 = 60_000;
/// A repair costs 512 bytes of hashes, and 1/64 of the members for each difference. It is part of
/// the wire protocol.
pub const BUCKET_COUNT: usize = 64;

// The overlay

/// Gives about 6 links in the region: a low diameter, and few copies of each broadcast.
pub const RING_COUNT: u64 = 3;
/// In a region of up to this size, all members link with each other. Rings would give one 3 neighbors and
/// another 6, and the share of a busy uplink that a node gets grows with its connections.
pub const MAX_MESH_SIZE: u64 = 7;
/// Two, so that a write still spans regions when one remote peer is slow.
pub const MIN_REMOTE_LINKS: usize = 2;
/// A small region dials this many links to each other one in all, and at most half of them from one
/// node. Linux's default send buffer holds a connection near 20 MB/s over a 200 ms round trip.
pub const MIN_LINKS_BETWEEN_REGIONS: usize = 8;
/// Bounds the links of a fleet with many regions, which then connect through each other.
pub const MAX_REMOTE_REGIONS: usize = 8;
/// Dials in progress and links to former neighbors included. It is about three times the most
/// neighbors, which leaves room for probes.
pub const MAX_OUTBOUND_LINKS: usize = 32;
/// A node with this few links keeps them all until its neighbors answer. After the loss of most
/// members, they may be its only links to the survivors.
pub const MIN_KEPT_LINKS: usize = 4;
/// Selecting neighbors visits every member, so the changes of a mass join share one pass.
pub const OVERLAY_UPDATE_INTERVAL: Duration = Duration::from_millis(200);
/// Bounds the time from the end of a partition to the first link across it.
pub const DOWN_MEMBER_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// A seed that has lost its disk knows no member, so the fleet must reach it within the cold
/// start's delay: this interval, a dial that was pending (3 s) and a handshake. The interval grows
/// with the fleet, to limit the dials that a seed gets when it returns.
pub const SEED_PROBE_INTERVALS: RangeInclusive<Duration> =
    Duration::from_secs(1)..=Duration::from_secs(2);
/// Holds the dials that a returning seed gets near 150 a second, up to the longest interval.
pub const SEED_PROBE_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(8);
/// Two seeds for each of four regions. Silent ones must leave outbound links to the overlay.
pub const MAX_SEED_PROBES: usize = 8;
/// How many random members that are down the whole fleet probes in each interval. The limit keeps a
/// returning member from being flooded with dials.
pub const MAX_FLEET_PROBES: u32 = 32;
/// The same for removed members. One that was only cut off dials the fleet itself, unless its side has
/// removed the fleet too.
pub const MAX_REMOVED_MEMBER_PROBES: usize = 4;
/// How many further members a node without a quorum probes in each interval. With one
/// probe, it needs about 20 s to find 2 reachable members among 40.
pub const QUORUM_PROBE_COUNT: usize = 8;
/// Those probes stop at this many pending dials of any kind. That leaves outbound links to the seeds and
/// the overlay, whose own failing dials would stop the probes at a lower limit.
pub const MAX_QUORUM_PROBE_DIALS: usize = 24;
/// These rounds outlast a short stall of the network, in which every node lacks a quorum.
pub const NARROW_QUORUM_ROUND_COUNT: u32 = 3;
/// Later rounds multiply the probes and both limits of dials by this, and cover 300 members in about 10 s.
pub const WIDE_QUORUM_SEARCH_FACTOR: usize = 8;
/// Short, since a first failure is often a node that is still starting.
pub const MIN_BACKOFF: Duration = Duration::from_millis(100);
/// Bounds how long a member that has returned waits for a dial.
pub const MAX_BACKOFF: Duration = Duration::from_secs(4);
/// How long a member that this node cannot reach is not marked down again after it has refuted a
/// mark. Each mark and refutation is flooded to the whole fleet.
pub const FIRST_MARK_DELAY: Duration = Duration::from_secs(30);
/// A refutation adds 1 to the incarnation, and a start sets it to the clock's milliseconds. A step of at
/// least this size between two failed dials is therefore a restart, which does not delay a mark.
pub const MIN_RESTART_INCARNATION_STEP: u64 = 100;
/// After further refutations the delay grows with the fleet, to about one such mark a second in
/// all.
pub const MIN_REPEATED_MARK_DELAY: Duration = Duration::from_secs(240);
/// Keeps the whole fleet at about one repeated mark a second.
pub const MARK_DELAY_PER_MEMBER: Duration = Duration::from_secs(1);
/// The end of an accepted link of this age causes a dial to its peer. Temporary links, such as the one
/// from that dial, end sooner.
pub const MIN_LOST_LINK_AGE: Duration = Duration::from_secs(10);
/// Covers the two failed dials of a mark, also after those to other lost peers.
pub const LOST_PEER_TIMEOUT: Duration = Duration::from_secs(20);
/// Lost peers are dialed only below this many pending dials, since a partition ends many links at once.
pub const MAX_LOST_PEER_DIALS: usize = 8;
