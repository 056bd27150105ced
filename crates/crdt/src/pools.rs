mod ancestry;
mod dry_run;
mod pinned;
mod push_rate;
mod storage;

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_types::{BlobRef, Hash};

pub(crate) use self::storage::Uncompared;
use self::{ancestry::Ancestries, storage::Storage};
pub use self::{
    ancestry::{BaseContents, BaseRetraction, FoldUse, Origin, Overlap, UnknownRun},
    storage::PoolsSnapshot,
};
use crate::{
    AnnotationSet, ChannelSet, ContributionChange, Lifecycle, Operation, OrSet, PinElement, PinSet,
    PolicyRegister, PoolDefinition, PoolFiles, Record, Stage,
};

/// The state that a set of records describes.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Pools {
    pools: BTreeMap<Hash, Pool>,
    /// The highest generation of each name and recipe hash, and its pool id.
    newest_generations: BTreeMap<(String, Hash), (u32, Hash)>,
    ancestries: Ancestries,
    storage: Uncompared<Storage>,
}

/// The records of one pool id, which may arrive before the pool's definition.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Pool {
    creation: Option<(Record, PoolDefinition)>,
    /// The id prefixes of all creations. Each side of a partition may have acknowledged its own.
    pub(crate) creation_prefixes: BTreeSet<[u8; 8]>,
    /// The earliest record of each distinct bundle, in ascending sort key order.
    files: Vec<(Record, PoolFiles)>,
    has_unknown_record: bool,
    /// While a purge is in effect, the payload of any one write that it has not observed.
    pub(crate) unpurged_payload: Uncompared<Option<Hash>>,
    /// Whether it has not observed a pin, a channel or config files.
    pub(crate) has_unpurged_files: bool,
    pub(crate) has_unpurged_creation: bool,
    pub lifecycle: Lifecycle,
    pub contributions: OrSet,
    pub pins: PinSet,
    pub channels: ChannelSet,
    pub policy: PolicyRegister,
    pub annotations: AnnotationSet,
    pub(crate) recent_pushes: crate::pools::push_rate::RecentPushes,
}

/// What a record changed. `Files`, `Contributions` and `Pin` concern only pools that exist.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// The pool was created or restored.
    PoolCreated(Hash),
    /// An existing pool was deleted or purged. The use of any of its blobs may have changed.
    PoolDeleted(Hash),
    /// A deleted pool was purged. This follows `PoolDeleted` if the pool existed.
    PoolPurged(Hash),
    /// A record may have changed the use of the pool's blobs: any of a deleted pool that is not purged, or a fold of it.
    BlobUse(Hash),
    /// The pool got its first record of an unknown kind.
    UpgradeRequired(Hash),
    Files(Hash),
    /// One of the pool's channels got a promotion.
    Channel(Hash),
    Contributions(Hash, ContributionChange),
    Pin {
        before: Option<[BlobRef; 2]>,
        after: Option<[BlobRef; 2]>,
    },
}

impl Pool {
    /// Returns the creation record and its content, also if the pool is deleted.
    pub fn get_any_creation(&self) -> Option<(&Record, &PoolDefinition)> {
        self.creation.as_ref().map(|(record, definition)| (record, definition))
    }

    /// Returns the creation record and its content, unless the pool is unknown or deleted.
    pub fn get_creation(&self) -> Option<(&Record, &PoolDefinition)> {
        self.get_any_creation().filter(|_| !self.is_deleted())
    }

    pub fn get_definition(&self) -> Option<&PoolDefinition> {
        self.get_creation().map(|(_, definition)| definition)
    }

    /// Returns the prevailing record of the config and tokenizer files, and its content.
    pub fn get_files(&self) -> Option<(&Record, &PoolFiles)> {
        self.iter_files().next()
    }

    /// Iterates over the prevailing files, and then over those that were stored concurrently.
    pub fn iter_files(&self) -> impl Iterator<Item = (&Record, &PoolFiles)> {
        self.files.iter().map(|(record, files)| (record, files))
    }

    /// Returns whether the pool is deleted, reversibly or not.
    pub fn is_deleted(&self) -> bool {
        self.lifecycle.is_deleted()
    }

    /// Returns whether the pool has a record that only a newer release can apply.
    pub fn requires_upgrade(&self) -> bool {
        self.has_unknown_record
    }

    /// Returns whether `record`, which has only advanced heads, is concurrent with a write that it may have beaten.
    pub fn has_concurrent_write(&self, record: &Record) -> bool {
        match record.decode_operation() {
            Some(Operation::WriteSlots(part)) => {
                part.writes.iter().any(|write| self.contributions.has_concurrent_write(write))
            }
            Some(Operation::Pin(pin)) => (self.pins.get_element(&pin.name, pin.set_digest))
                .is_some_and(|element| element.has_concurrent_unpin(record, &pin)),
            Some(Operation::RestorePool { revision, .. }) => self.lifecycle.has_deletion(revision),
            _ => false,
        }
    }

    fn apply_creation(&mut self, record: &Record, definition: PoolDefinition) {
        self.creation_prefixes.insert(record.get_id_prefix());
        let current = self.get_any_creation();
        if current.is_none_or(|(current, _)| record.get_sort_key() < current.get_sort_key()) {
            self.creation = Some((record.clone(), definition));
        }
    }

    fn apply_files(&mut self, record: &Record, files: PoolFiles) -> Option<Change> {
        let (pool_id, bundle) = (files.pool_id, files.bundle);
        let is_same_bundle = |(_, other): &(Record, PoolFiles)| other.bundle == bundle;
        let current = self.files.iter().find(|entry| is_same_bundle(entry));
        if current.is_some_and(|(current, _)| current.get_sort_key() <= record.get_sort_key()) {
            return None;
        }
        self.files.retain(|entry| !is_same_bundle(entry));
        self.files.push((record.clone(), files));
        self.files.sort_by_key(|(record, _)| record.get_sort_key());
        Some(Change::Files(pool_id))
    }

    fn update_pin(
        &mut self,
        key: (String, Hash),
        update: impl FnOnce(&mut PinElement),
    ) -> Option<Change> {
        let [before, after] = self.pins.update_element(key, update);
        (before != after).then_some(Change::Pin { before, after })
    }

    /// Returns the change of the pool's content, if there is one.
    fn apply_operation(&mut self, record: &Record, operation: Operation) -> Option<Change> {
        match operation {
            Operation::CreatePool(definition) => {
                self.contributions.apply_prerequisites(record);
                self.apply_creation(record, definition)
            }
            Operation::PurgePool { .. } => self.lifecycle.apply_purge(record),
            Operation::PurgeObserved(purge) | Operation::PurgeObservedCreations(purge, _) => {
                self.lifecycle.apply_observed_purge(record, purge)
            }
            Operation::SoftDeletePool(deletion) => self.lifecycle.apply_deletion(record, deletion),
            Operation::RestorePool { revision, .. } => {
                self.lifecycle.apply_restore(record, revision)
            }
            Operation::RepeatCreation { sequence, .. } => {
                self.lifecycle.apply_repeated_creation(record, sequence)
            }
            Operation::RestrictResubmission { payload_hash, revision, .. } => {
                self.contributions.apply_restriction(record, payload_hash, revision)
            }
            Operation::RestrictActivation { pool_id, payload_hash, sequence } => {
                self.contributions.apply_prerequisites(record);
                let change =
                    self.contributions.apply_activation_restriction(record, payload_hash, sequence);
                return Some(Change::Contributions(pool_id, change));
            }
            Operation::Revoke(_)
            | Operation::Fleet { .. }
            | Operation::Attributed { .. }
            | Operation::AttributedDuplicate { .. }
            | Operation::SetAncestry(_)
            | Operation::SetTransitiveAncestry(_) => {}
            Operation::Annotate(annotation) => {
                self.annotations.apply_annotation(record, annotation.set_digest)
            }
            Operation::SetPolicy(write) | Operation::SetExtendedPolicy(write, _) => {
                self.policy.apply_write(record, write)
            }
            Operation::Promote(promotion) => {
                let pool_id = promotion.pool_id;
                self.channels.apply_promotion(record, promotion);
                return Some(Change::Channel(pool_id));
            }
            Operation::SetFiles(files) => return self.apply_files(record, files),
            Operation::Pin(pin) | Operation::RepeatPin(pin, _) => {
                let key = (pin.name.clone(), pin.set_digest);
                return self.update_pin(key, |element| element.apply_pin(record, pin));
            }
            Operation::Unpin { name, set_digest, revision, .. } => {
                return self.update_pin((name, set_digest), |element| {
                    element.apply_unpin(record, revision)
                });
            }
            Operation::WriteSlots(part) | Operation::WriteUnleasedSlots(part) => {
                let change = self.contributions.apply_batch_part(record, &part);
                return Some(Change::Contributions(part.pool_id, change));
            }
            Operation::Keep(keep) => {
                let change = self.contributions.apply_keep(record, keep.contribution_id);
                return Some(Change::Contributions(keep.pool_id, change));
            }
            Operation::Add(add) | Operation::Stage(Stage { add, .. }) => {
                self.count_push(record, &add);
                let change = self.contributions.apply_add(record, &add);
                return Some(Change::Contributions(add.pool_id, change));
            }
            Operation::Retract { pool_id, payload_hash, revision, .. } => {
                self.contributions.apply_prerequisites(record);
                let change = self.contributions.apply_retraction(record, payload_hash, revision);
                return Some(Change::Contributions(pool_id, change));
            }
        }
        None
    }
}

impl Pools {
    pub fn apply(&mut self, record: &Record) -> Vec<Change> {
        let operation = record.decode_operation();
        self.count_record(record, operation.as_ref());
        let Some(operation) = operation else {
            return record.decode_envelope().map_or_else(Vec::new, |id| self.require_upgrade(id));
        };
        let Some(pool_id) = operation.get_pool_id() else { return Vec::new() };
        let mut fold_change = None;
        if let Some(ancestry) = operation.get_ancestry() {
            let is_transitive = matches!(operation, Operation::SetTransitiveAncestry(_));
            self.ancestries.apply_ancestry(record, ancestry, is_transitive, &self.pools);
            fold_change = Some(Change::BlobUse(ancestry.source_id));
        }
        // A resubmission implies the retraction of the earlier revisions.
        let removed_hash = match &operation {
            Operation::Retract { payload_hash, .. }
            | Operation::RestrictResubmission { payload_hash, .. } => Some(*payload_hash),
            Operation::Add(add) | Operation::Stage(Stage { add, .. }) if add.revision > 0 => {
                Some(add.payload.hash)
            }
            _ => None,
        };
        let superseded_id = match &operation {
            Operation::CreatePool(definition) => self.insert_generation(pool_id, definition),
            _ => None,
        };
        let mut changes = superseded_id.map_or_else(Vec::new, |superseded_id| {
            self.update_pool(superseded_id, |pool| {
                pool.lifecycle.is_superseded = true;
                None
            })
        });
        changes.extend(self.update_pool(pool_id, |pool| pool.apply_operation(record, operation)));
        changes.extend(fold_change);
        if let Some(payload_hash) = removed_hash {
            self.ancestries.update_payload(pool_id, self.pools.get(&pool_id), payload_hash);
        }
        changes
    }

    fn require_upgrade(&mut self, pool_id: Hash) -> Vec<Change> {
        let mut is_first = false;
        let mut changes = self.update_pool(pool_id, |pool| {
            is_first = !std::mem::replace(&mut pool.has_unknown_record, true);
            None
        });
        changes.extend(is_first.then_some(Change::UpgradeRequired(pool_id)));
        changes
    }

    /// Returns the id of the older pool, if this one or the newest so far is now superseded.
    fn insert_generation(&mut self, pool_id: Hash, definition: &PoolDefinition) -> Option<Hash> {
        let key = (definition.name.clone(), definition.compute_recipe_hash());
        let inserted = (definition.generation, pool_id);
        let newest = self.newest_generations.entry(key).or_insert(inserted);
        let (_, older_id) = inserted.min(*newest);
        *newest = inserted.max(*newest);
        (older_id != newest.1).then_some(older_id)
    }

    fn update_pool(
        &mut self,
        pool_id: Hash,
        update: impl FnOnce(&mut Pool) -> Option<Change>,
    ) -> Vec<Change> {
        let pool = self.get_or_create_pool(pool_id);
        let (existed, was_purged) = (pool.get_definition().is_some(), pool.lifecycle.is_purged());
        let was_deleted = pool.is_deleted();
        let purge_record_count = pool.lifecycle.get_purges().len();
        let revision = pool.lifecycle.get_revision();
        let content_change = update(pool);
        let has_new_purge = pool.lifecycle.get_purges().len() != purge_record_count
            || pool.lifecycle.get_revision() != revision;
        pool.update_spared_writes(content_change.as_ref(), has_new_purge);
        let change = match (existed, pool.get_definition().is_some()) {
            (true, true) => content_change,
            (false, true) => Some(Change::PoolCreated(pool_id)),
            (true, false) => Some(Change::PoolDeleted(pool_id)),
            (false, false) => ((was_deleted || pool.is_deleted()) && !pool.lifecycle.is_purged())
                .then_some(Change::BlobUse(pool_id)),
        };
        let is_newly_purged = pool.lifecycle.is_purged() && !was_purged;
        change.into_iter().chain(is_newly_purged.then_some(Change::PoolPurged(pool_id))).collect()
    }

    /// Returns the definition of the pool with this name and recipe, or else of its next generation.
    pub fn select_definition(
        &self,
        name: &str,
        recipe: &[u8],
        base: BlobRef,
    ) -> Option<PoolDefinition> {
        let generations = || {
            self.iter_created().filter(|(_, other, _)| other.name == name && other.recipe == recipe)
        };
        if let Some((_, definition, _)) = generations().find(|(.., pool)| !pool.is_deleted()) {
            return Some(definition.clone());
        }
        let generation = generations()
            .map(|(_, other, _)| other.generation.saturating_add(1))
            .max()
            .unwrap_or(0);
        let mut definition =
            PoolDefinition { name: name.to_owned(), recipe: recipe.to_vec(), base, generation };
        // A deletion may arrive before its pool's creation.
        while self.get_pool(&definition.compute_pool_id()).is_some_and(Pool::is_deleted) {
            definition.generation = definition.generation.checked_add(1)?;
        }
        Some(definition)
    }

    /// Returns for each name how often its pools were deleted. No record lowers a count.
    pub fn count_deletions(&self) -> BTreeMap<&str, u64> {
        let mut counts = BTreeMap::new();
        for (_, definition, pool) in self.iter_created() {
            let count = u64::from(pool.lifecycle.get_revision()) + u64::from(pool.is_deleted());
            *counts.entry(definition.name.as_str()).or_default() += count;
        }
        counts
    }

    /// Returns the records of `pool_id`, whether or not the pool exists.
    pub fn get_pool(&self, pool_id: &Hash) -> Option<&Pool> {
        self.pools.get(pool_id)
    }

    pub fn is_purged(&self, pool_id: &Hash) -> bool {
        self.get_pool(pool_id).is_some_and(|pool| pool.lifecycle.is_purged())
    }

    /// Iterates over every pool id that a record names.
    pub fn iter_all(&self) -> impl Iterator<Item = (&Hash, &Pool)> {
        self.pools.iter()
    }

    /// Iterates over the pools that were created, deleted or not.
    pub fn iter_created(&self) -> impl Iterator<Item = (&Hash, &PoolDefinition, &Pool)> {
        self.iter_all().filter_map(|(id, pool)| Some((id, pool.get_any_creation()?.1, pool)))
    }

    /// Iterates over the pools that were created and are not deleted.
    pub fn iter_existing(&self) -> impl Iterator<Item = (&Hash, &PoolDefinition, &Pool)> {
        self.iter_created().filter(|(.., pool)| !pool.is_deleted())
    }
}
