//! What a driver gives to [`Core`](crate::Core) at a start.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use mergemesh_crdt::Record;
use mergemesh_types::{BlobFile, ContributionSet, Hash};

use crate::{Identity, Member, RetentionAge, RetentionConfig};

#[derive(Clone, Debug)]
pub struct Config {
    pub identity: Identity,
    pub seeds: Vec<Arc<str>>,
    /// Must differ between starts, since file ids are drawn from it.
    pub random_seed: u64,
    /// The shortest time between two scrubs of one file.
    pub scrub_interval: Duration,
    pub retention: RetentionConfig,
}

/// What the data directory held at the start.
#[derive(Clone, Debug, Default)]
pub struct RestoredState {
    pub records: Vec<Record>,
    /// Whether the disk may have further records, in blocks that it cannot read now.
    pub has_unread_records: bool,
    pub members: Vec<Arc<Member>>,
    /// The addresses of earlier processes that held the same lock on the data directory, and so have ended.
    pub former_addresses: Vec<Arc<str>>,
    /// Whether `members` has ever listed a node of the previous release, this one included.
    pub has_seen_previous_release: bool,
    pub retention_ages: Vec<RetentionAge>,
    /// Files that were verified and fsynced.
    pub durable_files: Vec<BlobFile>,
    /// Those of `durable_files` whose size or chunk hashes are wrong.
    pub damaged_files: Vec<BlobFile>,
    /// The ids of the files whose [`StoredBinding`](crate::StoredBinding) has `is_decoded`.
    pub decoded_file_ids: BTreeSet<u64>,
    /// Whether the disk lacks the mark of [`Effect::MarkRebasesVerified`](crate::Effect::MarkRebasesVerified).
    pub has_unverified_rebases: bool,
    /// Whether a read error has kept a file out of these lists. Its blob is unknown.
    pub has_unidentified_files: bool,
    /// Files of interrupted transfers, with unknown content.
    pub partial_files: Vec<BlobFile>,
    /// By pool id, the set of the last published version that the disk has recorded.
    pub last_versions: BTreeMap<Hash, ContributionSet>,
}
