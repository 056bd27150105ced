//! What a purge frees, and the writes that it spares because it has not observed them.

use mergemesh_types::Hash;

use crate::{Change, PinnedVersion, Pool, Purge, Record};

/// More than one write can name.
const MAX_REPLACED_RECORD_COUNT: usize = 1 << 19;
/// As many as fit in a record beside the observed writes. The next purge lists the others.
const MAX_CREATION_COUNT: usize = 128;
/// A search evicts what it has derived after this many contributions.
const SEARCH_PAGE_LENGTH: usize = 8192;

impl Pool {
    /// Lists the records of the writes for which the pool needs or retains the payload.
    fn list_payload_records(&self, payload_hash: &Hash) -> Vec<&Record> {
        let set = &self.contributions;
        let saved = set.get_saved(payload_hash);
        let spared = set.list_spared_pushes(payload_hash).into_iter().map(|(record, _)| record);
        saved.into_iter().flat_map(|saved| set.iter_own_records(saved)).chain(spared).collect()
    }

    fn iter_payload_hashes(&self) -> impl Iterator<Item = Hash> {
        let set = &self.contributions;
        let required = set.iter_required().map(|saved| saved.contribution.payload_hash);
        required.chain(set.iter_spared_payloads().map(|payload| payload.hash))
    }

    fn iter_replaced_hashes(&self) -> impl Iterator<Item = Hash> {
        let set = &self.contributions;
        let saved = set.iter_tags(None).filter_map(|(id, _)| set.get_saved_by_id(id));
        saved.map(|saved| saved.contribution.payload_hash).filter(|hash| !set.is_required(hash))
    }

    /// Returns the purges that together observe every write that this pool has now.
    pub fn create_purges(&self, pool_id: Hash) -> Vec<Purge> {
        let payload_records =
            self.iter_payload_hashes().flat_map(|hash| self.list_payload_records(&hash));
        let replaced_records = (self.iter_replaced_hashes())
            .flat_map(|hash| self.list_payload_records(&hash))
            .filter(|record| !self.lifecycle.has_purged(record))
            .take(MAX_REPLACED_RECORD_COUNT);
        let records = payload_records.chain(self.iter_file_records());
        let deletions = self.lifecycle.create_deletions(pool_id, records).into_iter();
        // These come last, since a write that is too large omits its last records. The next purge
        // then starts with those.
        let replaced =
            self.lifecycle.create_deletions(pool_id, replaced_records).into_iter().skip(1);
        let (deletions, sequence) = (deletions.chain(replaced), self.lifecycle.get_purge_count());
        deletions.map(|deletion| Purge { deletion, sequence }).collect()
    }

    /// Lists the id prefixes of the creations that the next purge must name.
    pub fn list_unpurged_creations(&self) -> Vec<[u8; 8]> {
        let prefixes = self.creation_prefixes.iter().copied();
        prefixes
            .filter(|it| !self.lifecycle.has_purged_creation(it))
            .take(MAX_CREATION_COUNT)
            .collect()
    }

    /// Iterates over the versions of the pins and the channels, except those that a purge has freed.
    pub fn iter_unpurged_versions(&self) -> impl Iterator<Item = PinnedVersion> {
        (self.iter_pinned())
            .filter(|(record, ..)| self.requires_upgrade() || !self.lifecycle.has_purged(record))
            .map(|(.., version)| version)
    }

    /// Returns whether a purge that has spared other writes frees this blob of the pool.
    pub(crate) fn is_blob_purged(&self, blob_hash: &Hash) -> bool {
        let set = &self.contributions;
        let mut pins = self.iter_pinned().filter(|(.., version)| version.has_blob(blob_hash));
        self.lifecycle.get_purge_count() > 0
            && !self.requires_upgrade()
            && (self.has_blob(blob_hash)
                || set.has_spared_push(blob_hash)
                || set.get_saved(blob_hash).is_some())
            && !self.is_base_or_bundle(blob_hash)
            && !self.has_unpurged_write(blob_hash)
            && pins.all(|(record, ..)| self.lifecycle.has_purged(record))
    }

    fn has_unpurged_write(&self, payload_hash: &Hash) -> bool {
        self.list_payload_records(payload_hash).iter().any(|it| !self.lifecycle.has_purged(it))
    }

    /// It reads every contribution that a purge has observed, in the worst case.
    fn find_unpurged_payload(&mut self) -> Option<Hash> {
        let mut cursor = None;
        loop {
            let mut count = 0;
            for (id, tag) in self.contributions.iter_tags(cursor).take(SEARCH_PAGE_LENGTH) {
                if self.has_unpurged_write(&tag.payload_hash) {
                    return Some(tag.payload_hash);
                }
                (cursor, count) = (Some(*id), count + 1);
            }
            if count < SEARCH_PAGE_LENGTH {
                return None;
            }
            self.contributions.evict_entries();
        }
    }

    /// Must follow every record. It searches the pool only after a purge, or if the known unpurged
    /// payload is one no longer.
    pub(crate) fn update_spared_writes(&mut self, change: Option<&Change>, has_new_purge: bool) {
        if self.lifecycle.get_purge_count() == 0 {
            self.unpurged_payload.0 = None;
            (self.has_unpurged_files, self.has_unpurged_creation) = (false, false);
            self.lifecycle.has_spared_writes = false;
            return;
        }
        self.unpurged_payload.0 = match (self.unpurged_payload.0, change) {
            (Some(hash), _) if self.has_unpurged_write(&hash) => Some(hash),
            (known, _) if known.is_some() || has_new_purge => self.find_unpurged_payload(),
            (_, Some(Change::Contributions(_, change))) => (change.contribution_ids.iter())
                .filter_map(|id| Some(self.contributions.get_tag(id)?.payload_hash))
                .find(|hash| self.has_unpurged_write(hash)),
            _ => None,
        };
        if !matches!(change, Some(Change::Contributions(..))) {
            let is_purged = self.iter_file_records().all(|it| self.lifecycle.has_purged(it));
            self.has_unpurged_files = !is_purged;
            self.has_unpurged_creation = !self.list_unpurged_creations().is_empty();
        }
        self.lifecycle.has_spared_writes = self.has_unpurged_files
            || self.has_unpurged_creation
            || self.unpurged_payload.0.is_some();
    }
}
