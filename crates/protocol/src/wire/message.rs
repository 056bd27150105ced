//! The messages of a link's control connection. The encoding (postcard) is positional, and the previous
//! release reads it: append variants, and change none. A link with that release drops the appended ones.

use std::sync::Arc;

use mergemesh_crdt::{Record, RecordRoot};
use mergemesh_types::{Hash, PayloadId, StoredBlob};
use serde::{Deserialize, Serialize};

use super::{
    binding::{Binding, BindingRequest},
    blob::{Availability, LeasedBlob, Offer, StripeSet},
    guard::Guard,
    hello::FleetHello,
    holdings::{HoldingReport, HoldingRequest},
    lag::LagReport,
    member::Member,
    query::{QueryId, QueryRequest, QueryResult},
    reservation::ReservationMessage,
};
use crate::{RequestId, RetentionAge};

/// A description of a node's state, of constant size in a running fleet. It doubles as the heartbeat.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// The [`Message::Probe`] that this answers, or 0.
    pub probe_number: u64,
    pub record_root: RecordRoot,
    pub member_root: u64,
    pub is_caught_up: bool,
    /// Milliseconds since the sender last heard, directly or not, of a node that has caught up.
    pub caught_up_age_ms: Option<u32>,
    /// The latest versions of a few pools.
    pub versions: Vec<VersionReport>,
    /// If the sender is slow, the member key of the neighbor that imports its stripes.
    pub delegate_key: Option<u64>,
    /// Present while the sender or one of its peers has not caught up.
    pub start_report: Option<Box<StartReport>>,
}

/// What a node that is catching up needs to know of the nodes beyond its links.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StartReport {
    /// Prefixes of the node ids that the sender has heard from, directly or not.
    pub running_ids: Vec<u64>,
    /// The highest record count that the sender has heard of, and the age of that report.
    pub max_record_count: u64,
    pub count_age_ms: u32,
    /// Those of `running_ids` whose disks list other members. The set only grows, so a later process
    /// withdraws its id by adding a hash of the id and its incarnation. Two further such hashes report
    /// that a process has unread records, and that it has read them.
    pub remembering_ids: Vec<u64>,
    /// The keys of the addresses that have answered a new node with an outdated wire version.
    pub outdated_keys: Vec<u64>,
}

/// A version that a node has merged, by the prefixes of its hashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionReport {
    pub set_digest: u64,
    pub model_hash: u64,
    /// Whether the node's peers computed a part of the model.
    pub is_copy: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaStatus {
    /// `progress` grows while the replica receives payload chunks.
    Preparing {
        progress: u64,
    },
    Prepared,
    Committed,
    /// The replica holds no lease for the write, or cannot store it.
    Failed,
    /// The same as `Failed`, with its cause.
    DiskFull,
    /// The replica has every chunk of an encoded payload, which is in its decode queue.
    Decoding,
    /// The same as `Preparing`, while the replica's transfers advance with other payloads.
    Backlogged {
        progress: u64,
    },
}

impl ReplicaStatus {
    /// Returns whether the replica waits only for its own processor.
    pub(crate) fn is_queued(self) -> bool {
        self == Self::Decoding
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    Summary(Summary),
    /// Asks for a [`Summary`] now.
    Probe {
        number: u64,
    },

    Members(Vec<Arc<Member>>),
    /// Asks for the members of the buckets whose hashes differ from these.
    MemberBuckets(Vec<u64>),

    /// New records, which the receiver forwards.
    Records(Vec<Record>),
    /// One step of a reconciliation: a negentropy query (unless empty), and records to return.
    SyncRequest {
        step: u64,
        #[serde(with = "serde_bytes")]
        query: Vec<u8>,
        record_ids: Vec<Hash>,
    },
    SyncResponse {
        step: u64,
        #[serde(with = "serde_bytes")]
        answer: Vec<u8>,
        records: Vec<Record>,
    },

    Query {
        query_id: QueryId,
        request: QueryRequest,
        hop_count: u8,
    },
    /// Rows for the sender's parent. The first and later empty ones show that it takes part.
    QueryAnswer {
        query_id: QueryId,
        result: QueryResult,
        is_final: bool,
    },

    /// Phase one: hold `blobs` durably. It is repeated to renew the lease and to poll.
    Prepare {
        write_id: RequestId,
        /// The coordinator's time, which only it interprets.
        poll_ms: u64,
        blobs: Vec<LeasedBlob>,
        guard: Guard,
    },
    /// Phase two: store `records` durably.
    Commit {
        write_id: RequestId,
        poll_ms: u64,
        records: Vec<Record>,
    },
    Release {
        write_id: RequestId,
    },
    ReplicaStatus {
        write_id: RequestId,
        /// That of the last `Prepare` or `Commit`, so that a delayed answer is not taken for a new one.
        poll_ms: u64,
        status: ReplicaStatus,
        /// In phase one, the replica's records on the guard's topics that the guard does not list.
        unobserved_records: Vec<Record>,
    },

    /// Asks for a [`Message::Have`] about these payloads. In this and the following messages, the id
    /// of an upload may be [provisional](mergemesh_types::UploadKey::get_provisional_id).
    Want(Vec<PayloadId>),
    /// Each entry names the form in which the sender stores the payload.
    Have(Vec<(StoredBlob, Availability)>),
    /// Adds to the last `Have`. With `is_seed`, no other peer has been told of these chunks.
    HaveChunks {
        blob: StoredBlob,
        indexes: Vec<u32>,
        is_seed: bool,
    },
    Offer(Box<Offer>),
    /// The chunks arrive on the link's bulk connection; with `may_wait`, whenever the peer has them.
    RequestChunks {
        blob: StoredBlob,
        indexes: Vec<u32>,
        may_wait: bool,
    },
    /// A chunk that the receiver of this message sent did not match its hash.
    CorruptChunk {
        payload_id: PayloadId,
    },

    /// Asks for the records after the sender's newest one, if the receiver's others have `root`.
    TailRequest {
        step: u64,
        newest_key: Option<(u64, Hash)>,
        root: RecordRoot,
    },
    /// `records` is empty, and not complete, if the older records differ.
    TailResponse {
        step: u64,
        records: Vec<Record>,
        is_complete: bool,
    },

    /// Answers a sync or tail request whose response is large, while other peers hold the slots.
    SyncRejected {
        step: u64,
    },

    /// Withdraws requests with `may_wait` for the chunks of one stripe. To a subscriber, it says that
    /// they will not arrive unasked.
    CancelStripe {
        payload_id: PayloadId,
        stripe_index: u8,
    },
    /// Asks for the first chunks of `stripes` of every upload in the receiver's region, from now on.
    Subscribe {
        stripes: StripeSet,
    },
    /// Payloads that the sender lacks and expects, each with the milliseconds since it last advanced in
    /// the queue of a node whose neighbors have it.
    Queued(Vec<(PayloadId, u32)>),

    /// Asks for the retained blobs that the receiver holds, in the order of their ids, after `cursor`.
    RetentionRequest {
        cursor: Option<PayloadId>,
    },
    /// The last page is the first that is not full.
    RetentionPage {
        cursor: Option<PayloadId>,
        entries: Vec<(StoredBlob, RetentionAge)>,
    },

    FleetHello(Box<FleetHello>),

    /// Members that have [`Member::is_superseded`].
    SupersededMembers(Vec<Arc<Member>>),

    /// Asks which of some records and blobs are durable.
    HoldingRequest(HoldingRequest),
    HoldingReport(HoldingReport),

    /// Members with their [`Member::remembered_count`].
    StoppedMembers(Vec<(Arc<Member>, u32)>),

    /// Asks how far the receiver's versions of these pools lag.
    LagRequest {
        pool_ids: Vec<Hash>,
    },
    LagReport(LagReport),

    /// With `is_flooded`, the receiver forwards what it has not forwarded yet.
    Binding {
        binding: Box<Binding>,
        is_flooded: bool,
    },
    BindingRequest(Box<BindingRequest>),

    /// Precedes the first hello on a link, if the sender's cold start lacks its majority.
    MajorityMissing,

    Reservation(Box<ReservationMessage>),

    /// Precedes a `RetentionPage` that may be incomplete, since the sender cannot identify one of its files.
    UnidentifiedFiles,

    /// Asks every node to commit no retraction in the pool for this long, so that a merge can finish.
    RetractionPause {
        pool_id: Hash,
        duration_ms: u32,
    },
}

impl Message {
    /// Appends the encoding to `buffer`.
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        postcard::to_io(self, buffer).expect("writing to a Vec cannot fail");
    }

    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        postcard::from_bytes(bytes)
    }
}
