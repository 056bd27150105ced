//! Whether a pool in the ledger is deleted.

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Lifecycle {
    /// Whether it has a purge of an earlier release, which spares nothing.
    pub is_purged: bool,
    /// The highest revision and sequence of the other purges, which are deletions too.
    pub last_purge: Option<(u32, u32)>,
    /// The highest revision of a reversible deletion.
    pub deleted_revision: Option<u32>,
    /// The highest revision of a deletion's record that lists observed writes. Its first lists none.
    pub observing_revision: Option<u32>,
    /// The highest revision of a restore, which undoes the deletions up to that revision.
    pub restored_revision: Option<u32>,
    /// The highest sequence of a repeated creation.
    pub repetition_sequence: Option<u32>,
    /// Whether the same name and recipe have a later generation, which implies a deletion.
    pub is_superseded: bool,
    pub has_unknown_record: bool,
}

impl Lifecycle {
    pub fn is_deleted(&self) -> bool {
        let is_implied = self.is_superseded && self.restored_revision.is_none();
        self.is_purged || is_implied || self.deleted_revision > self.restored_revision
    }

    /// Returns how often the current revision was purged.
    pub fn get_purge_count(&self) -> u32 {
        let purge = self.last_purge.filter(|(revision, _)| *revision == self.get_revision());
        purge.map_or(0, |(_, sequence)| sequence.saturating_add(1))
    }

    /// Returns how often the pool was restored.
    pub fn get_revision(&self) -> u32 {
        let after_restore = self.restored_revision.map(|revision| revision.saturating_add(1));
        after_restore.max(self.deleted_revision).unwrap_or(0)
    }
}
