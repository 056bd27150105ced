use std::{collections::BTreeSet, sync::Arc, time::Duration};

use mergemesh_crdt::Record;
use mergemesh_types::{BlobFile, BlobName, BlobRef, Hash, PayloadId, StoredBlob, UploadKey};

use crate::{
    BindingRequest, ChunkSet, CutMessage, Identity, LinkId, Message, QueryId, QueryRequest,
    Release, RequestId, StoredBinding, SummaryBytes, WriteRequest,
};

/// An input to [`Core::handle_event`](crate::Core::handle_event).
#[derive(Debug)]
pub enum Event {
    /// The time of [`Core::poll_timeout`](crate::Core::poll_timeout) has come.
    Timeout,

    /// `dialed_address` is the address of the `Dial`, or `None` for an accepted link.
    LinkOpened {
        link: LinkId,
        peer: Identity,
        release: Release,
        dialed_address: Option<Arc<str>>,
    },
    DialFailed {
        address: Arc<str>,
    },
    /// The peer that advertises `address` speaks only versions below this node's. It follows the
    /// `DialFailed`, if this node dialed.
    PeerOutdated {
        address: Arc<str>,
    },
    LinkClosed {
        link: LinkId,
    },
    Message {
        link: LinkId,
        message: Message,
    },

    /// A chunk matched the hash that came with it, and was written to the file that
    /// [`Core::get_chunk_target`](crate::Core::get_chunk_target) gave.
    ChunkStored {
        link: LinkId,
        file: BlobFile,
        index: u32,
    },
    /// A chunk has arrived that no file lacks, such as the answer to a withdrawn request.
    ChunkDiscarded {
        link: LinkId,
        name: BlobName,
        index: u32,
    },
    /// A chunk did not match its hash, and was dropped.
    ChunkCorrupt {
        link: LinkId,
        file: BlobFile,
        index: u32,
    },

    RecordsStored(Vec<Record>),
    RecordsNotStored(Vec<Record>),
    /// Replaces `RecordsNotStored` on a full disk.
    NoSpaceForRecords(Vec<Record>),
    MembersSaved {
        is_durable: bool,
    },
    /// Ends [`RestoredState::has_unread_records`](crate::RestoredState::has_unread_records).
    AllRecordsRead,

    FileCreated(BlobFile),
    /// Creating the file found the disk full.
    NoSpaceForFile(BlobFile),
    /// Creating the file failed for another reason, or writing a chunk failed.
    FileUnwritable(BlobFile),
    /// A read failed, or its bytes did not match their hash.
    FileUnreadable(BlobFile),
    FileChecked {
        file: BlobFile,
        is_valid: bool,
    },
    /// This node has decoded `blob`, and matched the hash of its payload. It precedes the `FileDecoded`
    /// or the `FileUploaded`.
    SummaryComputed {
        blob: StoredBlob,
        summary: SummaryBytes,
    },
    BindingLoaded {
        stored: StoredBinding,
        requester: Option<(LinkId, BindingRequest)>,
    },
    FileDecoded {
        file: BlobFile,
        result: Result<(), DecodeFailure>,
    },
    /// `valid_chunks` is `None` if the file is missing. It lists every chunk only if the whole blob
    /// matches its hash. With `has_io_error`, the other chunks may be valid too.
    FileScanned {
        file: BlobFile,
        valid_chunks: Option<ChunkSet>,
        has_io_error: bool,
    },
    /// A partial or packed file that a read error kept out of the restored state.
    FileFound(BlobFile),
    /// Ends [`RestoredState::has_unidentified_files`](crate::RestoredState::has_unidentified_files).
    AllFilesIdentified,
    FileSynced {
        file: BlobFile,
        is_durable: bool,
    },
    /// A write lacks `size` bytes after every eviction that it is allowed.
    SpaceRefused {
        size: u64,
    },
    /// `new_file` is `None` after a failure. The state machine owns it from now on.
    FileRebased {
        payload_id: PayloadId,
        cause: crate::RebaseCause,
        new_file: Option<BlobFile>,
    },
    /// A client's upload has written its first chunk, of which `fingerprint` is a hash. The blob in
    /// `file` has the upload's key as its hash, and may be growing.
    /// The driver owns the file until `FileUploaded`.
    UploadStarted {
        file: BlobFile,
        fingerprint: u64,
        team_id: u64,
    },
    UploadProgress {
        upload_key: UploadKey,
        indexes: Vec<u32>,
    },
    /// This node has started to decode an arriving file that is chained to the held `reference_id`.
    ReferenceOpened {
        reference_id: PayloadId,
    },
    UploadAborted {
        upload_key: UploadKey,
    },
    /// A client's upload is complete and verified, and [`crate::Core::check_dependencies`]
    /// accepts it. If the node already has a file of this payload, the upload must be durable,
    /// because it may replace that file. A `Write` must follow at once, or the file is deleted as
    /// unreferenced.
    FileUploaded {
        file: BlobFile,
        is_durable: bool,
        /// The key of its `UploadStarted`, if there was one.
        upload_key: Option<UploadKey>,
    },

    MergeFinished {
        pool_id: Hash,
        result: Result<MergeOutput, MergeFailure>,
    },
    /// Another member's `SendCutMessage`. `sender` is the address that it advertises.
    CutMessage {
        sender: Arc<str>,
        pool_id: Hash,
        message: CutMessage,
    },
    /// The merge no longer needs payloads that left the set before job `job_number` started.
    SnapshotUpdated {
        pool_id: Hash,
        job_number: u64,
    },
    /// The disk lacks `size` bytes for a planned or saved write, a record or a model.
    SpaceNeeded {
        size: u64,
        /// Whether the file has [`EvictionScope::Unclassified`](crate::EvictionScope).
        is_for_manifest: bool,
    },
    /// No deletion was running during this measurement. The node evicts to restore its headroom.
    DiskMeasured(crate::DiskUsage),
    /// Since the last measurement, the machine's cores ran for `busy_time`, and waited for its hypervisor
    /// for `steal_time`.
    ProcessorMeasured {
        busy_time: std::time::Duration,
        steal_time: std::time::Duration,
    },
    /// The file system has grown. This replaces [`RetentionConfig::max_size`](crate::RetentionConfig).
    RetentionLimitChanged {
        max_size: u64,
    },
    /// No payload of `payload_ids` expires or is evicted until `OperationFinished`.
    OperationStarted {
        request_id: RequestId,
        payload_ids: BTreeSet<PayloadId>,
    },
    OperationFinished {
        request_id: RequestId,
    },
    /// A read needs replaced payloads that this node lacks. They are fetched if a peer retains them.
    RetainedBlobsNeeded(Vec<BlobRef>),
    ManifestRead {
        manifest_id: PayloadId,
        /// `None` if the read failed. A file that is no manifest has no contributions.
        contribution_ids: Option<Vec<Hash>>,
    },
    /// Starts the fsyncs of held blobs without their usual delay.
    SyncAllBlobs,
    /// The pool's running shared merge computes most stripes itself, since its owners have refused them.
    MergeRefused {
        pool_id: Hash,
    },
    /// The served model file failed verification.
    ModelCorrupt {
        pool_id: Hash,
    },

    /// Asks the fleet. Answered by `QueryFinished`.
    Query {
        request_id: RequestId,
        request: QueryRequest,
    },
    /// `value` is `None` if this node has no row for the query.
    QueryAnswered {
        query_id: QueryId,
        value: Option<Vec<u8>>,
    },

    /// Answered by `WriteFinished`.
    Write {
        request_id: RequestId,
        request: WriteRequest,
        /// How long the client has been sending the request's body.
        upload_time: Duration,
        token: Option<Box<crate::WriteToken>>,
    },
    /// Asks the peers for records that this node lacks. Answered by `RefreshFinished`.
    Refresh {
        request_id: RequestId,
    },
    /// The node will stop, once [`Core::is_handover_finished`](crate::Core::is_handover_finished) or at a timeout.
    HandoverStarted,
    /// The node has stopped answering clients, and its process will exit.
    ShutdownStarted,
    /// The last event of a clean shutdown.
    ShutdownFinished,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecodeFailure {
    /// The local file of this blob is missing or corrupt: the decoded one, or one of a base or a link.
    UnreadableBlob(PayloadId),
    /// The file matches its own hash, but does not decode to its payload.
    Malformed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MergeOutput {
    pub set_digest: Hash,
    pub model_hash: Hash,
    /// Whether peers computed a part of the model, in a shared merge.
    pub is_copy: bool,
    /// The estimated duration of a local merge, if the merge was shared.
    pub local_time: Option<Duration>,
    /// The model's size, which selects the cell, if the node expects to share its next merge too.
    pub shared_model_size: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MergeFailure {
    /// The local file of this blob is missing or corrupt.
    UnreadableBlob(PayloadId),
    /// This payload matches its hash, but is not a valid delta for the pool.
    InvalidPayload(PayloadId),
    /// The job stopped after `CancelMerge`.
    Cancelled,
    /// This release cannot interpret the recipe, so the job is not retried.
    UnsupportedRecipe,
    /// The model's file could not be allocated. The job is retried later.
    DiskFull,
    /// Any other error. The job is retried later.
    Other,
}
