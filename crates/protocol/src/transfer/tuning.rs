//! The tuning constants of transfers.

use std::time::Duration;

// Retries and priorities

/// Holders announce chunks unasked, so a repeated `Want` only repairs a lost message.
pub const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Bounds how long a blob that a neighbor has regained stays missing.
pub const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);
/// Replaces that delay once a complete search has found no holder of any missing blob. Every neighbor answers
/// each request with its partial copies. A lost announcement is still repaired within the 60 s to converge.
pub const ABSENT_RETRY_DELAY: Duration = Duration::from_secs(32);
/// How many long-missing blobs a node asks about in each [`MAX_RETRY_DELAY`]. With the answers,
/// which describe each encoded form, that costs at most about 60 B/s on each link.
pub const MAX_SEARCHED_BLOBS: usize = 6;
/// How long a transfer pauses after the disk refused it. Without it, a failing disk would be
/// retried at every event.
pub const SUSPENSION: Duration = Duration::from_secs(1);
/// A slot's lack of space continues if its next payload finds the disk full within this time. It covers
/// the search for a holder and a few times [`SUSPENSION`].
pub const MAX_SHORTAGE_GAP: Duration = Duration::from_secs(5);
/// After this long without progress, a transfer looks for holders beyond the node's neighbors.
/// Backup imports and hedged requests take less.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A transfer without a holder changes to another stored form after this long. Every neighbor has
/// answered by then, and the first repeated `Want` has not been sent yet.
pub const FORM_TIMEOUT: Duration = Duration::from_millis(800);
/// A blob that no node has supplied for this long is unavailable, once a search has found no holder.
/// It outlasts the restart of a holder and the repair of the overlay, and leaves 40 s of the 60 s to
/// converge.
pub const UNAVAILABLE_TIMEOUT: Duration = Duration::from_secs(20);
/// How often a node reports the blobs that are queued. A report takes at most this long for each hop,
/// so it crosses the overlay well within [`UNAVAILABLE_TIMEOUT`].
pub const QUEUE_REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// A report that returns over a cycle of links seems newer by their latency. It is passed on only if
/// it is newer by more than this.
pub const MIN_REPORTED_ADVANCE: Duration = Duration::from_secs(1);
/// How many ended transfers are remembered for their late chunks. It is four times the active ones.
pub const ENDED_TRANSFER_COUNT: usize = 4 * MAX_ACTIVE_TRANSFERS;
/// Converts a blob's size into a delay of its deadline, so that small blobs overtake large ones.
pub const NOMINAL_BYTES_PER_SECOND: f64 = 100e6;
/// Each doubling of a blob's size above 1 MB adds this, so that small blobs also overtake on slow links.
pub const DELAY_PER_DOUBLING: Duration = Duration::from_millis(500);
/// Stands for the size of an encoding until its upload ends. Its bound may be a hundred times too large.
pub const NOMINAL_GROWING_SIZE: u64 = 32_000_000;
/// A blob that a write waits for is this much more urgent than others. It overtakes blobs of about 10
/// times its size, which are not starved either.
pub const LEASE_PRIORITY: Duration = Duration::from_secs(2);
/// A replica waits at most this many backup delays before it imports a chunk itself. A write must
/// not wait for a chain of dead importers.
pub const MAX_REPLICA_DISTANCE: u32 = 3;
/// A stored chunk shows for this long that the node's transfers advance. It spans several polls of a write.
pub const QUEUE_ADVANCE_VALIDITY: Duration = Duration::from_secs(1);
/// The decode queue is hung if no decoding ends in this time, plus that of its largest payload. It
/// covers the pause for a retraction's merge, and the decodings of this node's own uploads.
pub const DECODING_TIMEOUT: Duration = Duration::from_secs(30);
/// A tenth of the rate of one core, which leaves room for a node whose processor is overloaded.
pub const SLOW_DECODING_BYTES_PER_SECOND: f64 = 10e6;

// Fleet-wide searches for holders

/// Searches and their results are checked at this period, which visits every transfer.
pub const SEARCH_CHECK_INTERVAL: Duration = Duration::from_millis(400);
/// The idle time before the search for a blob that a request or a slot waits for. Every neighbor has
/// answered by then.
pub const PROMPT_SEARCH_DELAY: Duration = Duration::from_secs(1);
/// The idle time before the search for any other blob. The result usually arrives within
/// [`UNAVAILABLE_TIMEOUT`].
pub const BACKGROUND_SEARCH_DELAY: Duration = Duration::from_secs(15);
/// The pause between two searches for a blob that a request waits for. It covers the dial of a holder.
pub const REQUEST_SEARCH_INTERVAL: Duration = Duration::from_millis(1500);
/// The pause after any node's search for another blob. It covers that search and its report.
pub const BACKGROUND_SEARCH_INTERVAL: Duration = Duration::from_secs(4);
/// How long a read counts as waiting for a blob. It exceeds the wait of one request.
pub const READ_SEARCH_DURATION: Duration = Duration::from_secs(10);
/// The probability that a node starts a background search grows by this factor with each check, from
/// one over the member count. So a few nodes ask for all, within 2 s at 1,000 nodes.
pub const SEARCH_PROBABILITY_FACTOR: u32 = 4;
/// Bounds the links that one search opens to holders.
pub const MAX_DIALED_HOLDERS: usize = 4;

// Announcements

/// Keeps a `Want` at 32 KB, and its `Have` small.
pub const MAX_HASHES_PER_MESSAGE: usize = 1024;
/// While more chunks are in flight, new ones are announced when this many wait, or at the next
/// tick. That saves messages, and delays no last chunk.
pub const ANNOUNCEMENT_BATCH_SIZE: usize = 4;
/// Peers in other regions only need to know of chunks when an import has failed, so they are told
/// at this interval instead of for each chunk.
pub const REMOTE_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(150);

// Offers

/// A smaller payload arrives within a round trip of its record anyway.
pub const MIN_OFFER_SIZE: u64 = 64 * 1024;
/// Each renewal is flooded, so only a slow upload should need one.
pub const OFFER_RENEWAL_INTERVAL: Duration = Duration::from_secs(4);
/// The write of an offer has probably ended if no renewal has arrived for this long.
pub const MAX_RENEWAL_GAP: Duration = Duration::from_millis(5500);
/// Three renewal intervals, so that one lost renewal deletes nothing.
pub const OFFER_TIMEOUT: Duration = Duration::from_secs(12);
/// Bounds the memory for other nodes' offers. A blob beyond it spreads after its record.
pub const MAX_OFFERS: usize = 8192;
/// Bounds the disk space that slow uploads occupy on every node.
pub const MAX_UNSEALED_OFFERS: usize = 16;
/// Covers the uploads between a failed push and its retry, in a list that is still quick to search.
pub const RECENT_FINGERPRINT_COUNT: usize = 1024;

// Seeding

/// How many chunks a neighbor may have been told of without confirming them. A faster neighbor thus
/// gets more chunks.
pub const MIN_SEEDING_WINDOW: u64 = 3;
/// A neighbor's window grows by one with this many of its chunks, so at the end of an upload its
/// unconfirmed chunks take a small part of the time so far.
pub const CHUNKS_PER_SEEDING_WINDOW: u64 = 8;
/// A confirmation takes about three trips. With two neighbors, a fixed window of 2 halved the rate.
pub const MAX_SEEDING_WINDOW: u64 = 16;
/// A late neighbor's chunks go to an idle one after this long. The whole region waits for those
/// chunks.
pub const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(400);
/// While no neighbor is idle, this node's uplink is the likely cause of a delay.
pub const BUSY_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);
/// With fewer chunks, the extra hop costs more than the copies on the uplink.
pub const MIN_SEEDED_CHUNK_COUNT: u32 = 3;

// Imports into a region

/// A connection that has been idle sends only its initial congestion window in the first round
/// trip, so a stripe should be short.
pub const STRIPE_COUNT: usize = 32;
/// How long the first backup waits, in addition to one and a half round trips. A shorter delay
/// imports chunks twice on a busy path.
pub const BACKUP_DELAY: Duration = Duration::from_millis(300);
/// The delay grows linearly up to this distance, and logarithmically beyond it. A large region thus
/// still imports soon after many of its members fail.
pub const FAR_BACKUP_DISTANCE: u32 = 4;
/// A stripe is a straggler after this many times the duration of half of its blob, plus one for each
/// backup delay. A whole blob takes twice that duration, and connections share a path unevenly.
pub const STRAGGLER_FACTOR: u32 = 2;
/// The chunks of later uploads explain the lack of a blob's deferred chunks for at most this long.
pub const MAX_DEFERRED_SILENCE: Duration = Duration::from_secs(30);
/// A path between regions with this rate, 8 Mbit/s, still delivers its first chunks in time.
pub const SLOW_PATH_BYTES_PER_SECOND: f64 = 1e6;
/// One connection's share of such a path.
pub const SLOW_LINK_BYTES_PER_SECOND: f64 = SLOW_PATH_BYTES_PER_SECOND / 16.0;
/// A remote link that delivers chunks loses its requests if an idle one was this many times faster.
/// Connections that share a bottleneck differ less.
pub const OUTPACED_LINK_FACTOR: u32 = 8;

/// A subscriber gets this many chunks of an upload unasked, one of each stripe. At 30 MB/s, it has
/// requested the next ones before those have arrived.
pub const SUBSCRIBED_CHUNK_COUNT: u32 = STRIPE_COUNT as u32;
/// In a larger region, the copies for three others add under a fifth to the uplinks' load, which costs
/// less than the hop through a relay.
pub const MAX_RELAYED_REGION_SIZE: usize = 12;
/// On a link, a chunk of a payload that waits for its team's turn is passed by payloads up to this much later.
pub const WAITING_EXPORT_DELAY: Duration = Duration::from_secs(5);
/// How long a chunk that was sent unasked waits for its offer and its file. It delays the link's
/// other chunks meanwhile.
pub const EARLY_CHUNK_TIMEOUT: Duration = Duration::from_millis(100);

// The lookahead

/// Covers a request's round trip between regions, and the hops within them.
pub const LOOKAHEAD_DURATION: Duration = Duration::from_millis(500);
/// In chunks. It applies until the node has measured its link.
pub const MIN_LOOKAHEAD: u64 = 48;
/// A transfer keeps the whole lookahead at two thirds of the peak rate, so one that shares the link
/// equally with another regains it.
pub const CLAIM_PER_CHUNK: f64 = 1.5;

// Slow nodes

/// A smaller payload fits in one window, so its progress shows latency and not a rate.
pub const MIN_COMPARED_CHUNK_COUNT: u64 = 16;
/// A node is slow after two payloads of which it lacked a quarter when most neighbors were complete,
/// or one of which it lacked most.
pub const LAGGING_SCORE: u32 = 2;
/// A slow node recovers after keeping up with at most three payloads.
pub const MAX_LAG_SCORE: u32 = 4;

/// A node or a region is slow if a payload takes this many times as long as for most neighbors.
pub const LATE_FACTOR: u32 = 3;
/// A node is also slow if most neighbors have this many times its chunks, and at least this fraction of all.
pub const FAR_BEHIND_FACTOR: u64 = 4;
/// A shorter delay may be a lost packet or a busy disk.
pub const MIN_LATENESS: Duration = Duration::from_millis(600);
/// The source region is ahead of the others by up to a second.
pub const MIN_REGION_LATENESS: Duration = Duration::from_secs(2);
/// Peers try such a node again after this long without a late payload.
pub const SLOWNESS_DURATION: Duration = Duration::from_secs(60);

// Back-pressure

/// Spans several ticks and chunks, so that one batch of chunks is not taken for a rate.
pub const RATE_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// The peak rate follows a link that has become slower after this many samples.
pub const RATE_SAMPLE_COUNT: usize = 60;
/// A longer backlog is a queue, since the latency between regions explains less than a second.
pub const CONGESTED_BACKLOG: Duration = Duration::from_secs(2);
/// A team is throttled after this much congestion, so a burst of up to 10 s is admitted whole.
pub const BURST_DURATION: Duration = Duration::from_secs(11);
/// The excess over [`BURST_DURATION`] keeps a team throttled across the gaps between its retries.
pub const MAX_CONGESTION_TIME: Duration = Duration::from_secs(20);
/// A throttled team's next push is admitted at this backlog, which keeps the links busy until it spreads.
pub const THROTTLED_BACKLOG: Duration = Duration::from_millis(500);
/// A team may have this many writes that wait for their second region, for any time.
pub const MAX_SECOND_REGION_WAITS: usize = 4;
/// A backlog is an estimate, so a client asks again after this time at most.
pub const MAX_RETRY_AFTER: Duration = Duration::from_secs(30);

// Saturation

/// A node is saturated once a payload that was replaced twice has been arriving for this long. A burst
/// of small pushes has ended by then.
pub const SATURATION_DELAY: Duration = Duration::from_secs(2);
/// It stays saturated this long afterwards, which spans the start of the slot's next payload.
pub const SATURATION_DURATION: Duration = Duration::from_secs(10);
/// A skipped payload stays deferred this long, which exceeds the time until its collection.
pub const SKIPPED_TRANSFER_DELAY: Duration = Duration::from_secs(3);
/// At a saturated node, the arrival of other chunks explains a missing one for at most this long.
pub const MAX_QUEUEING_TIME: Duration = Duration::from_secs(20);
/// A saturated backup waits this long for each backup delay, since the importers have queues too.
pub const SATURATED_BACKUP_DELAY: Duration = Duration::from_secs(6);

// Request windows

/// Bounds the work of one scheduling pass, and the files being created at once.
pub const MAX_ACTIVE_TRANSFERS: usize = 64;
/// The bytes in flight from the whole region, in chunks. It keeps the link busy, and an urgent blob
/// queues behind 6 MiB at most.
pub const LOCAL_WINDOW: u64 = 24;
/// That window shrinks while chunks take longer than this, so a slow link has no queue of many seconds.
pub const MAX_LOCAL_QUEUE_TIME: Duration = Duration::from_secs(1);
/// A node that is short of CPU time receives one window each time that it runs, so a slow node's grows up to this.
pub const MAX_LOCAL_WINDOW: u64 = 128;
/// It grows while chunks take less than this, which an urgent blob then also waits on that node.
pub const SLOW_NODE_QUEUE_TIME: Duration = Duration::from_millis(400);
/// One chunk is requested while the other arrives.
pub const MIN_LOCAL_WINDOW: u64 = 2;
/// In chunks. A neighbor's reading, sending and this node's writing can then overlap.
pub const MIN_LOCAL_LINK_WINDOW: u64 = 4;
/// A busy link gets a request only when this many chunks fit its window, which saves messages.
pub const MIN_REFILL_COUNT: u64 = 3;
/// In chunks. 8 MiB in flight gives about 40 MB/s over a 200 ms round trip.
pub const REMOTE_LINK_WINDOW: u64 = 32;
/// A backup importer requests little at once, since it stops when it sees the importer's chunks.
pub const BACKUP_LINK_WINDOW: u64 = 4;
/// How many chunks of a stripe may be requested from its upstream peer at once. The stripes
/// together fill a long path.
pub const UPSTREAM_WINDOW: u32 = 16;
/// How many of a holder's first useful chunks are compared. It bounds the time to rank the chunks
/// of a large blob.
pub const CANDIDATE_COUNT: usize = 48;

// Request timeouts

/// What a request for a tiny chunk counts against a window. It bounds the requests in flight for
/// small blobs.
pub const MIN_REQUEST_COST: u64 = 32 * 1024;
/// Exceeds the usual scheduling and disk delays of a holder, which should cause no duplicate.
pub const MIN_REQUEST_TIMEOUT: Duration = Duration::from_millis(250);
/// Reaches 16 s, in which a very slow link still delivers its window.
pub const MAX_TIMEOUT_DOUBLINGS: u32 = 6;
/// After this many timeouts in a row, about 4 s, a neighbor's chunks may be imported instead.
pub const FAILED_SOURCE_TIMEOUT_COUNT: u32 = 4;
/// Bounds the timeout of a link that delivers nothing, since a partition inflates its latency.
pub const MAX_SILENCE: Duration = Duration::from_secs(8);

// A full disk

/// Covers a short merge, which borrows space.
pub const MIN_SPACE_WAIT: Duration = Duration::from_millis(500);
/// Covers the failure of a lower-ranked write and the deletion of its file, and still leaves time
/// to answer within 5 s.
pub const MAX_SPACE_WAIT: Duration = Duration::from_secs(3);
