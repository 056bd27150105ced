//! What a set of records means, implemented independently of `mergemesh-crdt`'s fold.

mod pins;

use std::collections::{BTreeMap, BTreeSet, HashSet};

use mergemesh_crdt::{Operation, Record, RevokedTokens};
use mergemesh_types::{BlobRef, Contribution, Hash, Weight, derive_contribution_id};

use self::pins::PinLedger;
pub(crate) use self::pins::PinTag;

#[derive(Clone, Default)]
pub(crate) struct Ledger {
    record_ids: HashSet<u64>,
    pools: BTreeMap<Hash, PoolEntry>,
    pub pins: PinLedger,
    /// The results of [`hash_tokens`].
    pub revocations: BTreeSet<Hash>,
}

#[derive(Clone, Default)]
struct PoolEntry {
    base: Option<BlobRef>,
    is_deleted: bool,
    elements: BTreeMap<Hash, Element>,
    /// The hashes of the bundles of config files, by their records' sort keys.
    bundles: BTreeMap<(u64, Hash), Hash>,
}

#[derive(Clone, Default)]
struct Element {
    /// The prevailing add of the highest revision.
    add: Option<AddEntry>,
    retracted_revision: Option<u32>,
}

#[derive(Clone, Copy)]
struct AddEntry {
    revision: u32,
    sort_key: (u64, Hash),
    contribution_id: Hash,
    weight: Weight,
}

/// One revision of a payload in a pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Tag {
    pub pool_id: Hash,
    pub payload_hash: Hash,
    pub revision: u32,
}

pub(super) fn hash_tokens(tokens: &RevokedTokens) -> Hash {
    Hash::hash_bytes(format!("{tokens:?}").as_bytes())
}

impl Ledger {
    /// Returns whether the record is new.
    pub fn apply_record(&mut self, record: &Record) -> bool {
        if !self.record_ids.insert(record.get_id().get_prefix()) {
            return false;
        }
        match record.decode_operation() {
            Some(Operation::CreatePool(definition)) => {
                self.pools.entry(definition.compute_pool_id()).or_default().base =
                    Some(definition.base);
            }
            Some(Operation::PurgePool { pool_id }) => {
                self.pools.entry(pool_id).or_default().is_deleted = true;
            }
            Some(Operation::Add(add)) => {
                let (revision, sort_key) = (add.revision, record.get_sort_key());
                let element = self.get_element_mut(add.pool_id, add.payload.hash);
                let prevails = element.add.is_none_or(|known| {
                    revision > known.revision
                        || revision == known.revision && sort_key < known.sort_key
                });
                if prevails {
                    let contribution_id = derive_contribution_id(&add.payload.hash, revision);
                    element.add =
                        Some(AddEntry { revision, sort_key, contribution_id, weight: add.weight });
                }
            }
            Some(Operation::Retract { pool_id, payload_hash, revision, .. }) => {
                let element = self.get_element_mut(pool_id, payload_hash);
                element.retracted_revision = element.retracted_revision.max(Some(revision));
            }
            Some(Operation::SetFiles(files)) => {
                let bundles = &mut self.pools.entry(files.pool_id).or_default().bundles;
                bundles.insert(record.get_sort_key(), files.bundle.hash);
            }
            Some(Operation::Revoke(revocation)) => {
                self.revocations.insert(hash_tokens(&revocation.tokens));
            }
            Some(Operation::Pin(pin)) => self.pins.apply_pin(&pin),
            Some(Operation::Unpin { pool_id, name, set_digest, revision }) => {
                self.pins.apply_unpin(PinTag::new(pool_id, &name, set_digest, revision));
            }
            _ => {}
        }
        true
    }

    fn get_element_mut(&mut self, pool_id: Hash, payload_hash: Hash) -> &mut Element {
        self.pools.entry(pool_id).or_default().elements.entry(payload_hash).or_default()
    }

    fn get_element(&self, tag: &Tag) -> Option<&Element> {
        self.pools.get(&tag.pool_id)?.elements.get(&tag.payload_hash)
    }

    pub fn has_same_records(&self, other: &Self) -> bool {
        self.record_ids == other.record_ids
    }

    pub fn is_pool_deleted(&self, pool_id: &Hash) -> bool {
        self.pools.get(pool_id).is_some_and(|pool| pool.is_deleted)
    }

    /// Returns `None` if the pool is unknown or deleted.
    pub fn get_base(&self, pool_id: &Hash) -> Option<BlobRef> {
        self.pools.get(pool_id).filter(|pool| !pool.is_deleted)?.base
    }

    /// Iterates over the id and the base of each pool that exists.
    pub fn iter_pools(&self) -> impl Iterator<Item = (Hash, BlobRef)> {
        self.pools.keys().filter_map(|pool_id| Some((*pool_id, self.get_base(pool_id)?)))
    }

    /// Iterates over the hashes of the pool's bundles of files, the prevailing one first.
    pub fn iter_bundles(&self, pool_id: &Hash) -> impl Iterator<Item = Hash> + use<'_> {
        self.pools.get(pool_id).into_iter().flat_map(|pool| pool.bundles.values().copied())
    }

    pub fn get_bundle(&self, pool_id: &Hash) -> Option<Hash> {
        self.iter_bundles(pool_id).next()
    }

    /// Iterates over the hashes of the pool's bundle, and of its pins' manifests and models.
    pub fn iter_attached_blobs(&self, pool_id: Hash) -> impl Iterator<Item = Hash> {
        self.pins.iter_live(pool_id).flat_map(|(_, blobs)| blobs).chain(self.get_bundle(&pool_id))
    }

    pub fn is_retracted(&self, tag: &Tag) -> bool {
        self.get_element(tag)
            .is_some_and(|element| element.retracted_revision >= Some(tag.revision))
    }

    /// Returns whether the tag is retracted, or superseded by a resubmission.
    pub fn is_removed(&self, tag: &Tag) -> bool {
        self.is_retracted(tag) || self.get_added_revision(tag) > Some(tag.revision)
    }

    pub fn is_live(&self, tag: &Tag) -> bool {
        self.get_added_revision(tag) == Some(tag.revision) && !self.is_retracted(tag)
    }

    fn get_added_revision(&self, tag: &Tag) -> Option<u32> {
        Some(self.get_element(tag)?.add?.revision)
    }

    /// Iterates over the pool's live contributions, in payload hash order.
    pub fn iter_live(&self, pool_id: Hash) -> impl Iterator<Item = (Tag, Contribution)> {
        let elements = self.pools.get(&pool_id).into_iter().flat_map(|pool| &pool.elements);
        elements.filter_map(move |(&payload_hash, element)| {
            let add = element.add.filter(|add| element.retracted_revision < Some(add.revision))?;
            let AddEntry { revision, contribution_id, weight, .. } = add;
            let contribution = Contribution { contribution_id, payload_hash, weight };
            Some((Tag { pool_id, payload_hash, revision }, contribution))
        })
    }
}
