//! How the set evicts its tags and elements, and derives them again.

use mergemesh_types::{Hash, derive_contribution_id};

use super::{Element, OrSet, Tag};
use crate::{
    Operation, Record, SharedArchive,
    lazy_map::{Cache, DerivedValue, Group},
};

/// Returns the payload hash and the revision of an add or a retraction, and whether it is an add.
fn decode_target(record: &Record) -> Option<(Hash, u32, bool)> {
    match record.decode_operation()? {
        Operation::Retract { payload_hash, revision, .. } => Some((payload_hash, revision, false)),
        operation => operation.into_add().map(|add| (add.payload.hash, add.revision, true)),
    }
}

impl DerivedValue for Tag {
    fn replay_record(record: &Record, group: &mut Group<Self>) {
        let Some((payload_hash, revision, is_add)) = decode_target(record) else { return };
        let id = derive_contribution_id(&payload_hash, revision);
        let tag = group.get_or_insert(id, || Self::new(payload_hash, revision));
        tag.into_iter().filter(|_| is_add).for_each(|tag| tag.apply_add(record));
    }
}

impl DerivedValue for Element {
    fn replay_record(record: &Record, group: &mut Group<Self>) {
        let Some((payload_hash, revision, is_add)) = decode_target(record) else { return };
        match group.get_or_insert(payload_hash, Self::default) {
            Some(element) if is_add => element.apply_resubmission(revision),
            Some(element) => element.apply_retraction(record, revision),
            None => {}
        }
    }
}

impl OrSet {
    fn list_caches(&mut self) -> [&mut dyn Cache; 4] {
        let [histories, batches] = self.slots.list_caches();
        [&mut self.tags, &mut self.elements, histories, batches]
    }

    pub(crate) fn set_archive(&mut self, archive: &SharedArchive) {
        self.list_caches().into_iter().for_each(|cache| cache.set_archive(archive));
    }

    pub(crate) fn count_cached_entries(&mut self) -> usize {
        self.list_caches().into_iter().map(|cache| cache.count_new_groups()).sum()
    }

    /// Keeps the entries of the live and the inactive contributions, which every version reads.
    pub(crate) fn evict_entries(&mut self) {
        let required_ids = std::mem::take(&mut self.index.required_ids);
        for cache in self.list_caches() {
            cache.evict_values(&|key| required_ids.contains(key));
        }
        self.index.required_ids = required_ids;
    }
}
