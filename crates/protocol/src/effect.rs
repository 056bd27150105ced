use std::{collections::BTreeSet, sync::Arc, time::Duration};

use mergemesh_crdt::{ChannelVersion, PoolDefinition, Record};
use mergemesh_types::{BlobFile, BlobName, ContributionSet, Hash, PayloadId, VersionSlots};

use crate::{
    BindingRequest, CutMessage, LinkId, Member, Message, QueryId, QueryResult, RebaseCause,
    RequestId, RetentionAge, StoredBinding, WriteAck, WriteError,
};

/// Work for the driver. Each effect names the [`Event`](crate::Event) that reports its result.
#[derive(Debug)]
pub enum Effect {
    /// Open a link: `LinkOpened` or `DialFailed`, within a few seconds.
    Dial {
        address: Arc<str>,
    },
    /// Send the queued messages, then close the link. No `LinkClosed` is needed.
    CloseLink {
        link: LinkId,
    },
    Send {
        link: LinkId,
        message: Message,
    },
    /// Read a chunk and its stored hash, and send them on the bulk connection. `FileUnreadable` if
    /// the read fails.
    SendChunk {
        link: LinkId,
        file: BlobFile,
        index: u32,
        /// The name under which the peer knows the blob. It may be that of an upload.
        requested_name: BlobName,
        /// A link sends its queued chunks in ascending order of this time, and queues none twice.
        deadline: Duration,
    },
    /// Remove the chunks of these files from the queue of every link.
    CancelQueuedChunks {
        file_ids: BTreeSet<u64>,
    },

    /// Append and fsync: `RecordsStored` or `RecordsNotStored`.
    StoreRecords(Vec<Record>),
    /// Replace the stored member list, which the next start reads.
    /// The first member is this node. The result is `MembersSaved`.
    SaveMembers(Vec<Arc<Member>>),
    /// Replace the stored ages, which the next start reads. A failure only prolongs retention.
    SaveRetentionAges(Vec<RetentionAge>),
    /// Notes on the disk that it has no wrong rebase of an earlier release. A failure only repeats the decodings.
    MarkRebasesVerified,

    /// Create an empty partial file: `FileCreated` or `FileUnwritable`.
    CreateFile(BlobFile),
    /// Check that the stored chunk hashes combine into the blob's hash, and label the file with
    /// that hash, so that the next start finds it: `FileChecked`.
    CheckFile(BlobFile),
    /// Decode an intact, encoded file with its held base, and match the hash of its payload:
    /// `FileDecoded`.
    DecodeFile(BlobFile),
    /// Store the binding until the deletion of `file`, without an fsync. Every later merge uses its summary.
    SaveBinding {
        file: BlobFile,
        stored: StoredBinding,
    },
    /// Read the stored binding: `BindingLoaded` with the same `requester`, or nothing if there is none.
    LoadBinding {
        file: BlobFile,
        requester: Option<(LinkId, BindingRequest)>,
    },
    /// Read and verify every chunk: `FileScanned`.
    ScanFile(BlobFile),
    /// The same, from the disk instead of the page cache: `FileScanned`.
    ScrubFile(BlobFile),
    /// Fsync the file and its directory: `FileSynced`. After a failure, reads must not return pages
    /// that a second fsync would leave unwritten.
    SyncFile(BlobFile),
    DeleteFile(BlobFile),
    /// Write the payload of a held file into a new file without a reference, then verify and fsync that:
    /// `FileRebased`. For [`RebaseCause::PurgedBase`] the new file is canonical.
    RebaseFile {
        file: BlobFile,
        cause: RebaseCause,
        /// How much of the reserve the new file may take. The end of the rebase frees as much.
        max_loan_size: u64,
    },
    /// Read the held manifest of a pinned version: `ManifestRead`.
    ReadManifest(PayloadId),

    /// Merge without publishing: `MergeFinished`. At most one job per pool runs at a time. When it
    /// succeeds, every payload of its set survives a kill of the process.
    Merge(MergeJob),
    /// The pool's running job will not be published. It still ends with `MergeFinished`.
    CancelMerge {
        pool_id: Hash,
    },
    /// Send the message on the connection of shared merges, which is dialed if necessary. It may be lost.
    SendCutMessage {
        address: Arc<str>,
        pool_id: Hash,
        message: CutMessage,
    },
    /// Serve the result of the pool's last merge, before any later effect is executed.
    Publish {
        pool_id: Hash,
    },
    /// Stop serving the pool until the next `Publish`.
    Withdraw {
        pool_id: Hash,
    },
    /// Readers of the channel now get this version, whose files the node holds.
    ServeChannel {
        pool_id: Hash,
        name: String,
        version: ChannelVersion,
    },
    /// The pool was deleted: drop its versions and caches.
    RemovePool {
        pool_id: Hash,
    },

    /// Compute this node's answer to a query: `QueryAnswered`.
    AnswerQuery {
        query_id: QueryId,
        question: Vec<u8>,
    },
    QueryFinished {
        request_id: RequestId,
        result: QueryResult,
    },

    WriteFinished {
        request_id: RequestId,
        result: Result<WriteAck, WriteError>,
    },
    RefreshFinished {
        request_id: RequestId,
    },
}

#[derive(Clone, Debug)]
pub struct MergeJob {
    pub pool_id: Hash,
    /// Counts the jobs of all pools, so that a restored pool never reuses a number.
    pub number: u64,
    pub definition: PoolDefinition,
    /// [`Core::get_file`](crate::Core::get_file) locates the payloads.
    pub contributions: ContributionSet,
    pub slots: VersionSlots,
    /// The slots that the published version has by now. A write may change only those.
    pub published_slots: Option<VersionSlots>,
    /// Discard all cached results and merge from verified payloads.
    pub must_rebuild: bool,
    /// Whether a contribution has left the set since the previous job.
    pub has_removal: bool,
    /// Whether ready writes are left to a later job.
    pub is_partial: bool,
    /// Whether that is for a retraction, so that a cancelled job may have begun to merge them. Another
    /// job always follows.
    pub is_deferring: bool,
    /// The unstored retractions that the set reflects. The job must write them where the next start reads them,
    /// or fail, so that no contribution returns after a kill. They need no fsync.
    pub late_retractions: Vec<Record>,
    /// How long the job's writes have already waited for peers, in earlier jobs or beyond a cut's timeout.
    pub discarded_time: Duration,
}
