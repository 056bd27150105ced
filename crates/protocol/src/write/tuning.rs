//! The tuning constants of writes.

use std::time::Duration;

// Phases

/// Replicas report changes unasked. Polls repair lost messages, and show a silent replica well
/// before a refusal is due.
pub const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A slow disk's rate, which extends the timeouts of a large write.
pub const NOMINAL_DISK_BYTES_PER_SECOND: f64 = 100e6;
/// Past the quorum timeout, a replica that fails in phase one must be replaced within this time.
/// The refusal is then still within 5 s.
pub const REPLACEMENT_TIMEOUT: Duration = Duration::from_millis(750);
/// The write fails after this long, plus disk time, in which no replica made progress. It ends a
/// write whose replicas answer but are stuck.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
/// A replica that waits for its merge, its decode queue or its other transfers makes progress, unless
/// it makes none of its own for this long.
pub const MAX_QUEUE_TIME: Duration = Duration::from_secs(600);
/// A prepared write waits this long for its node to store the records that it has not observed. It
/// covers several fsyncs of a slow disk, and the client then tries another node.
pub const UNOBSERVED_RECORD_TIMEOUT: Duration = Duration::from_secs(10);

// Refusals

/// A write fails after this long without three nodes that answer. That leaves a second of the 5 s
/// in which a refusal is due.
pub const QUORUM_TIMEOUT: Duration = Duration::from_secs(4);
/// A stall of this node that ends after this age of a write has made any refusal late.
pub const REFUSAL_DEADLINE: Duration = Duration::from_millis(4500);
/// A write whose quorum was lost during its upload still looks for replicas this long. It covers a
/// dial and a poll.
pub const MIN_ATTEMPT_TIME: Duration = Duration::from_millis(750);
/// A longer gap between two checks means that this node did not run, and polled no replica.
pub const STALL_THRESHOLD: Duration = Duration::from_millis(750);
/// After a stall that has made any answer late, links may reopen and replicas answer for this long.
/// It covers a dial, a probe and a poll.
pub const RECOVERY_TIME: Duration = Duration::from_secs(2);

// Replica selection

/// A replica without progress for this long, plus time for its round trips and disk, is hedged. A
/// usual fsync takes less, and a hedge costs one more copy.
pub const HEDGE_DELAY: Duration = Duration::from_millis(300);
/// A replica that is decoding gets this long for its payloads before a faster peer makes it a straggler.
/// It is a quarter of the rate of one core. One that is still receiving gets a quarter of the time.
pub const NOMINAL_DECODING_BYTES_PER_SECOND: f64 = 400e6;
/// Bounds that time, since nodes for larger models have more cores.
pub const MAX_DECODING_ALLOWANCE: Duration = Duration::from_secs(3);
/// A complete quorum in one region looks this long for a replica in another. It covers a dial and a
/// poll over a long path.
pub const SECOND_REGION_TIMEOUT: Duration = Duration::from_millis(1500);
/// It waits for such a replica until its link is silent for this long, or its record is not stored in
/// this time. That is two missed heartbeats, and the time in which a node finds its region isolated.
pub const REMOTE_REPLICA_TIMEOUT: Duration = Duration::from_secs(5);
/// The same for a replica whose transfers receive nothing. It outlasts the silence after which other
/// nodes import a payload, and their delays.
pub const IMPORT_TIMEOUT: Duration = Duration::from_secs(15);
/// A dial and its first probe take about this long between regions.
pub const DIAL_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds the polls of one write when every replica is slow.
pub const MAX_REPLICAS: usize = 24;
/// Round trips within this many milliseconds count as equal, so that the load spreads.
pub const ROUND_TRIP_RESOLUTION_MS: u128 = 10;

// Leases

/// A lease ends this long after the coordinator's last message. It outlasts a link's timeout, so
/// only a stalled coordinator loses one.
pub const LEASE_TIMEOUT: Duration = Duration::from_secs(15);
/// An unpin waits this long for the pool's base on 3 replicas, and then needs it on one.
/// Full replicas must answer again before [`QUORUM_TIMEOUT`].
pub const EXEMPTION_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the memory for other nodes' writes. Beyond it, they use other replicas.
pub const MAX_LEASES: usize = 8192;
/// A blob that was verified this recently is not read back for a duplicate. The upload that has
/// just been hashed is thus not read twice.
pub const VERIFICATION_VALIDITY: Duration = Duration::from_millis(100);
/// A `Prepare` that arrives later after the end of an upload may be that of a retry, so read-backs
/// during that upload do not count for it. It covers the write's refresh.
pub const MAX_PREPARE_DELAY: Duration = Duration::from_secs(2);

// Reservations

/// An arbiter forgets a request this long after its last poll. The records of a write that has crashed in
/// phase two have reached it by gossip until then.
pub const RESERVATION_TIMEOUT: Duration = Duration::from_secs(4);
/// A write relies on a grant for this long after its poll, so that its release arrives before that timeout.
pub const GRANT_VALIDITY: Duration = Duration::from_secs(2);
/// An arbiter is unreachable after 2 s of polls, which covers a dial between regions.
pub const MAX_UNANSWERED_POLL_COUNT: u32 = 8;

// Pauses of retractions

/// After 6 hops, the diameter of an overlay of 1,000 nodes, a pause still outlasts a lost renewal.
pub const RETRACTION_PAUSE_DURATION: Duration = Duration::from_millis(1500);
/// Each hop subtracts this from a pause, so that it cannot circulate forever.
pub const PAUSE_HOP_COST: Duration = Duration::from_millis(100);
/// A node forwards at most one pause of a pool in this time, however many nodes ask for one.
pub const MIN_PAUSE_EXTENSION: Duration = Duration::from_millis(250);
/// The longest time for which pauses delay one retraction. It is below [`PROGRESS_TIMEOUT`].
pub const MAX_RETRACTION_DELAY: Duration = Duration::from_secs(20);

// Plans

/// Each write carries this many of the latest deletions of its pool's name, about 45 bytes each. A
/// survivor that lacks an older one can still address both pools by their recipe hashes.
pub const MAX_SAME_NAME_DELETIONS: usize = 64;
/// The records of a deletion or a restore must fit in one message, with those that they depend on.
pub const MAX_BULK_RECORD_SIZE: usize = 3 << 20;
/// Each pin keeps one model file on every node.
pub const MAX_PINS_PER_POOL: usize = 1000;
/// Each channel keeps three, so this many channels take about as much space as a pool's pins may.
pub const UNRESERVED_CHANNEL_COUNT: usize = 300;
/// No command deletes a channel, so the rest of these is reserved for admins, and for each team's
/// first [`RESERVED_CHANNELS_PER_TEAM`].
pub const MAX_CHANNELS_PER_POOL: usize = 600;
pub const RESERVED_CHANNELS_PER_TEAM: usize = 5;
/// Longer than the refusal of a write without a quorum, so that a partition is not reported as a
/// loss, and than the time after which a transfer looks beyond the node's neighbors.
pub const GONE_TIMEOUT: Duration = Duration::from_secs(7);
/// A `Prepare` lists each blob in at most 39 bytes, and must fit in one message.
pub const MAX_RECALLED_BLOBS: usize = 100_000;
/// The blobs and the guard of a `Prepare`, without its other fields.
pub const MAX_PREPARE_SIZE: usize = crate::MAX_MESSAGE_SIZE - 256;
/// Keeps the error for a large pool readable.
pub const MAX_NAMED_OWNERS: usize = 20;
/// Bounds the records that decide one version's annotations, which every annotation of it decodes.
pub const MAX_KEYS_PER_VERSION: usize = 1024;
