use std::collections::BTreeMap;

use mergemesh_types::{BlobRef, Hash};

use crate::{
    LiveContribution, Operation, OrSet, PinElement, PinSet, PoolDefinition, PoolFiles, Record,
};

/// The state that a set of records describes.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Pools(BTreeMap<Hash, Pool>);

/// The records of one pool id, which may arrive before the pool's definition.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Pool {
    creation: Option<(Record, PoolDefinition)>,
    files: Option<(Record, PoolFiles)>,
    is_deleted: bool,
    pub contributions: OrSet,
    pub pins: PinSet,
}

/// What a record changed in a pool that exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    PoolCreated(Hash),
    PoolDeleted(Hash),
    Files { pool_id: Hash, replaced_bundle: Option<Hash> },
    Element { pool_id: Hash, before: Option<LiveContribution>, after: Option<LiveContribution> },
    Pin { before: Option<[BlobRef; 2]>, after: Option<[BlobRef; 2]> },
}

impl Pool {
    /// Returns the creation record and its content, unless the pool is unknown or deleted.
    pub fn get_creation(&self) -> Option<(&Record, &PoolDefinition)> {
        let (record, definition) = self.creation.as_ref().filter(|_| !self.is_deleted)?;
        Some((record, definition))
    }

    pub fn get_definition(&self) -> Option<&PoolDefinition> {
        self.get_creation().map(|(_, definition)| definition)
    }

    /// Returns the prevailing record of the config and tokenizer files, and its content.
    pub fn get_files(&self) -> Option<(&Record, &PoolFiles)> {
        self.files.as_ref().map(|(record, files)| (record, files))
    }

    pub fn is_deleted(&self) -> bool {
        self.is_deleted
    }
}

impl Pools {
    pub fn apply(&mut self, record: &Record) -> Option<Change> {
        match record.decode_operation()? {
            Operation::CreatePool(definition) => {
                let pool_id = definition.compute_pool_id();
                let pool = self.0.entry(pool_id).or_default();
                let current_key = pool.creation.as_ref().map(|(current, _)| current.get_sort_key());
                if current_key.is_none_or(|key| record.get_sort_key() < key) {
                    pool.creation = Some((record.clone(), definition));
                }
                (current_key.is_none() && !pool.is_deleted).then_some(Change::PoolCreated(pool_id))
            }
            Operation::SetFiles(files) => {
                let pool_id = files.pool_id;
                let pool = self.0.entry(pool_id).or_default();
                let current_key = pool.files.as_ref().map(|(current, _)| current.get_sort_key());
                if current_key.is_some_and(|key| key <= record.get_sort_key()) {
                    return None;
                }
                let replaced = pool.files.replace((record.clone(), files));
                let replaced_bundle = replaced.map(|(_, files)| files.bundle.hash);
                pool.get_definition().map(|_| Change::Files { pool_id, replaced_bundle })
            }
            Operation::Revoke(_) => None,
            Operation::DeletePool { pool_id } => {
                let pool = self.0.entry(pool_id).or_default();
                let existed = pool.get_definition().is_some();
                pool.is_deleted = true;
                existed.then_some(Change::PoolDeleted(pool_id))
            }
            Operation::Pin(pin) => {
                let key = (pin.name.clone(), pin.set_digest);
                self.update_pin(pin.pool_id, key, |element| element.apply_pin(record, pin))
            }
            Operation::Unpin { pool_id, name, set_digest, revision } => {
                self.update_pin(pool_id, (name, set_digest), |element| {
                    element.apply_unpin(record, revision)
                })
            }
            Operation::Add(add) => self
                .update_element(add.pool_id, &add.payload.hash, |set| set.apply_add(record, &add)),
            Operation::Retract { pool_id, payload_hash, revision, .. } => {
                self.update_element(pool_id, &payload_hash, |set| {
                    set.apply_retraction(record, payload_hash, revision);
                })
            }
        }
    }

    fn update_element(
        &mut self,
        pool_id: Hash,
        payload_hash: &Hash,
        update: impl FnOnce(&mut OrSet),
    ) -> Option<Change> {
        let pool = self.0.entry(pool_id).or_default();
        let before = pool.contributions.get_live(payload_hash);
        update(&mut pool.contributions);
        let after = pool.contributions.get_live(payload_hash);
        let is_visible = before != after && pool.get_definition().is_some();
        is_visible.then_some(Change::Element { pool_id, before, after })
    }

    fn update_pin(
        &mut self,
        pool_id: Hash,
        key: (String, Hash),
        update: impl FnOnce(&mut PinElement),
    ) -> Option<Change> {
        let pool = self.0.entry(pool_id).or_default();
        let [before, after] = pool.pins.update_element(key, update);
        let is_visible = before != after && pool.get_definition().is_some();
        is_visible.then_some(Change::Pin { before, after })
    }

    /// Returns the records of `pool_id`, whether or not the pool exists.
    pub fn get_pool(&self, pool_id: &Hash) -> Option<&Pool> {
        self.0.get(pool_id)
    }

    /// Iterates over the pools that were created and not deleted.
    pub fn iter_existing(&self) -> impl Iterator<Item = (&Hash, &PoolDefinition, &Pool)> {
        self.0.iter().filter_map(|(pool_id, pool)| Some((pool_id, pool.get_definition()?, pool)))
    }

    /// Returns whether `blob_hash` is a base, a bundle of files, a live payload or part of a pin.
    pub fn is_referenced(&self, blob_hash: &Hash) -> bool {
        self.iter_existing().any(|(_, definition, pool)| {
            definition.base.hash == *blob_hash
                || pool.get_files().is_some_and(|(_, files)| files.bundle.hash == *blob_hash)
                || pool.contributions.get_live(blob_hash).is_some()
                || pool.pins.is_referenced(blob_hash)
        })
    }
}
