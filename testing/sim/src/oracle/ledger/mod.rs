//! What a set of records means, implemented independently of `mergemesh-crdt`'s fold.

pub(super) mod annotations;
mod channels;
mod lifecycle;
mod pins;
mod policies;
mod pushes;
mod slots;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    sync::Arc,
};

use self::policies::PolicyLedger;
use mergemesh_crdt::{
    Add, BatchPrefix, FleetFact, Keep, Operation, Pin, PoolDefinition, PoolFiles, Promotion, Purge,
    Record, RevokedTokens, SlotBatchPart, SlotName, Stage,
};
use mergemesh_types::{BlobRef, Contribution, Hash, Weight, derive_contribution_id};

pub(crate) use self::{
    channels::{ChannelLedger, PINNED_COUNT, iter_versions},
    pins::{PinLedger, PinTag},
    slots::{BatchId, Order, SlotLedger, SlotValue, Write},
};
use self::{lifecycle::Lifecycle, pushes::PushLedger};
use crate::workload::is_recipe_supported;

#[derive(Clone, Default)]
pub(crate) struct Ledger {
    record_ids: HashSet<u64>,
    pools: BTreeMap<Hash, PoolEntry>,
    pub pins: PinLedger,
    /// The results of [`hash_tokens`].
    pub revocations: BTreeSet<Hash>,
    /// The results of [`hash_fleet_fact`].
    pub fleet_facts: BTreeSet<Hash>,
    pub annotations: annotations::AnnotationLedger,
}

#[derive(Clone, Default)]
struct PoolEntry {
    definition: Option<Arc<PoolDefinition>>,
    lifecycle: Lifecycle,
    /// How many records of contributions, slots, pins, channels and files the pool has.
    content_record_count: usize,
    /// The id prefixes that its deletions and purges list.
    observed_prefixes: Arc<BTreeSet<[u8; 8]>>,
    creation_prefixes: BTreeSet<[u8; 8]>,
    /// The revision of each purge's record, and the creations that it lists, if its kind has that list.
    purged_creations: BTreeSet<(u32, Option<Vec<[u8; 8]>>)>,
    elements: BTreeMap<Hash, Element>,
    slots: Arc<SlotLedger>,
    /// By the results of [`hash_name`].
    channels: BTreeMap<Hash, ChannelLedger>,
    /// The hashes of the bundles of config files, by their records' sort keys.
    bundles: BTreeMap<(u64, Hash), Hash>,
    policies: PolicyLedger,
    /// The pools of which it is a fork.
    source_ids: BTreeSet<Hash>,
}

#[derive(Clone, Default)]
struct Element {
    /// The prevailing add of the highest revision.
    add: Option<AddEntry>,
    retracted_revision: Option<u32>,
    /// The highest revision that an admin has retracted.
    restricted_revision: Option<u32>,
    pushes: Arc<PushLedger>,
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

/// The state of a contribution that is not retracted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Status {
    Live,
    Inactive,
    Replaced,
}

impl Tag {
    pub fn get_contribution_id(&self) -> Hash {
        derive_contribution_id(&self.payload_hash, self.revision)
    }
}

pub(super) fn hash_name(name: &str) -> Hash {
    Hash::hash_bytes(name.as_bytes())
}

pub(super) fn hash_fleet_fact(fact: &FleetFact) -> Hash {
    Hash::hash_bytes(format!("{fact:?}").as_bytes())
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
        let operation = record.decode_operation();
        if let Some(
            Operation::Add(Add { pool_id, .. })
            | Operation::Stage(Stage { add: Add { pool_id, .. }, .. })
            | Operation::WriteSlots(SlotBatchPart { pool_id, .. })
            | Operation::Keep(Keep { pool_id, .. })
            | Operation::Promote(Promotion { pool_id, .. })
            | Operation::Retract { pool_id, .. }
            | Operation::SetFiles(PoolFiles { pool_id, .. })
            | Operation::Pin(Pin { pool_id, .. })
            | Operation::Unpin { pool_id, .. },
        ) = &operation
        {
            self.pools.entry(*pool_id).or_default().content_record_count += 1;
        }
        match operation {
            Some(Operation::Stage(Stage { add, slot })) => self.apply_add(record, &add, Some(slot)),
            Some(Operation::WriteSlots(part) | Operation::WriteUnleasedSlots(part)) => {
                self.get_slots_mut(part.pool_id).apply_batch_record(record, part)
            }
            Some(Operation::Keep(keep)) => self.get_slots_mut(keep.pool_id).apply_keep(keep),
            Some(Operation::Promote(promotion)) => {
                let channels = &mut self.pools.entry(promotion.pool_id).or_default().channels;
                channels
                    .entry(hash_name(&promotion.name))
                    .or_default()
                    .apply_promotion(record.get_sort_key(), promotion);
            }
            Some(Operation::CreatePool(definition)) => {
                let pool = self.pools.entry(definition.compute_pool_id()).or_default();
                pool.creation_prefixes.insert(record.get_id_prefix());
                self.apply_creation(definition)
            }
            Some(Operation::PurgePool { pool_id }) => {
                self.get_lifecycle_mut(pool_id).is_purged = true
            }
            Some(Operation::SoftDeletePool(deletion)) => {
                self.add_observed_prefixes(&deletion);
                let lifecycle = self.get_lifecycle_mut(deletion.pool_id);
                lifecycle.deleted_revision =
                    lifecycle.deleted_revision.max(Some(deletion.revision));
                let revision =
                    (!deletion.observed_prefixes.is_empty()).then_some(deletion.revision);
                lifecycle.observing_revision = lifecycle.observing_revision.max(revision);
            }
            Some(
                Operation::PurgeObserved(Purge { deletion, sequence })
                | Operation::PurgeObservedCreations(Purge { deletion, sequence }, _),
            ) => {
                let pool = self.pools.entry(deletion.pool_id).or_default();
                pool.purged_creations.insert((deletion.revision, record.decode_purged_creations()));
                self.add_observed_prefixes(&deletion);
                let lifecycle = self.get_lifecycle_mut(deletion.pool_id);
                lifecycle.deleted_revision =
                    lifecycle.deleted_revision.max(Some(deletion.revision));
                lifecycle.last_purge =
                    lifecycle.last_purge.max(Some((deletion.revision, sequence)));
            }
            Some(Operation::RestorePool { pool_id, revision }) => {
                let lifecycle = self.get_lifecycle_mut(pool_id);
                lifecycle.restored_revision = lifecycle.restored_revision.max(Some(revision));
            }
            Some(Operation::Add(add)) => self.apply_add(record, &add, None),
            Some(Operation::RestrictResubmission { pool_id, payload_hash, revision }) => {
                let element = self.get_element_mut(pool_id, payload_hash);
                element.restricted_revision = element.restricted_revision.max(Some(revision));
            }
            Some(Operation::RestrictActivation { pool_id, payload_hash, sequence }) => {
                let restrictions = &mut self.get_slots_mut(pool_id).restrictions;
                let restrictions = restrictions.entry(payload_hash).or_default();
                for id in record.decode_restriction_ids() {
                    *restrictions.entry(id).or_default() |= sequence % 2 == 0;
                }
            }
            Some(Operation::Retract { pool_id, payload_hash, revision, .. }) => {
                let element = self.get_element_mut(pool_id, payload_hash);
                element.retracted_revision = element.retracted_revision.max(Some(revision));
                Arc::make_mut(&mut element.pushes).apply_retraction(record, revision);
            }
            Some(Operation::SetFiles(files)) => {
                let bundles = &mut self.pools.entry(files.pool_id).or_default().bundles;
                bundles.insert(record.get_sort_key(), files.bundle.hash);
            }
            Some(Operation::Fleet { fact, .. }) => {
                self.fleet_facts.insert(hash_fleet_fact(&fact));
            }
            Some(Operation::Revoke(revocation)) => {
                self.revocations.insert(hash_tokens(&revocation.tokens));
            }
            Some(Operation::SetPolicy(write) | Operation::SetExtendedPolicy(write, _)) => {
                let policies = &mut self.pools.entry(write.pool_id).or_default().policies;
                // Only the fuzzer, which ignores the oracle's verdict, sends records without details.
                policies.apply_write(write, record.decode_policy_details().unwrap_or_default());
            }
            Some(Operation::Pin(pin) | Operation::RepeatPin(pin, _)) => self.pins.apply_pin(&pin),
            Some(Operation::Unpin { pool_id, name, set_digest, revision }) => {
                let teams = record.decode_unpinned_teams().unwrap_or_default();
                self.pins.apply_unpin(PinTag::new(pool_id, &name, set_digest, revision), teams);
                for (team, earlier) in record.decode_earlier_unpinned_teams() {
                    let tag = PinTag::new(pool_id, &name, set_digest, earlier.min(revision));
                    self.pins.apply_unpin(tag, vec![team]);
                }
            }
            Some(Operation::Annotate(annotation)) => self.annotations.apply_annotation(annotation),
            // The workload forks no pool onto another base.
            Some(Operation::SetAncestry(it) | Operation::SetTransitiveAncestry(it)) => {
                self.pools.entry(it.pool_id).or_default().source_ids.insert(it.source_id);
            }
            Some(Operation::RepeatCreation { pool_id, sequence }) => {
                let lifecycle = self.get_lifecycle_mut(pool_id);
                lifecycle.repetition_sequence = lifecycle.repetition_sequence.max(Some(sequence));
            }
            Some(Operation::Attributed { .. } | Operation::AttributedDuplicate { .. }) => {}
            None => {
                // A timestamp, a kind and a pool id start every record of a newer release.
                if let Ok((_, _, pool_id)) =
                    postcard::from_bytes::<(u64, u32, Hash)>(record.as_bytes())
                {
                    self.get_lifecycle_mut(pool_id).has_unknown_record = true;
                }
            }
        }
        true
    }

    /// Lists the pools from which forks have led to `pool_id`.
    pub fn list_ancestor_ids(&self, pool_id: Hash) -> BTreeSet<Hash> {
        let (mut ancestor_ids, mut pending_ids) = (BTreeSet::new(), vec![pool_id]);
        while let Some(id) = pending_ids.pop() {
            let source_ids = self.pools.get(&id).into_iter().flat_map(|pool| &pool.source_ids);
            pending_ids.extend(source_ids.filter(|id| ancestor_ids.insert(**id)));
        }
        ancestor_ids
    }

    pub fn is_deactivated_by_admin(&self, pool_id: &Hash, payload_hash: &Hash) -> bool {
        self.get_activation_sequence(pool_id, payload_hash) % 2 == 1
    }

    pub fn get_activation_sequence(&self, pool_id: &Hash, payload_hash: &Hash) -> u32 {
        let pool = self.pools.get(pool_id);
        pool.map_or(0, |pool| pool.slots.get_activation_sequence(payload_hash))
    }

    fn apply_add(&mut self, record: &Record, add: &Add, staged_slot: Option<SlotName>) {
        let (revision, sort_key) = (add.revision, record.get_sort_key());
        let contribution_id = derive_contribution_id(&add.payload.hash, revision);
        self.get_slots_mut(add.pool_id).apply_push(contribution_id, record, add, staged_slot);
        let element = self.get_element_mut(add.pool_id, add.payload.hash);
        Arc::make_mut(&mut element.pushes).apply_add(record, add);
        let prevails = element.add.is_none_or(|known| {
            revision > known.revision || revision == known.revision && sort_key < known.sort_key
        });
        if prevails {
            element.add =
                Some(AddEntry { revision, sort_key, contribution_id, weight: add.weight });
        }
    }

    pub(super) fn get_slots_mut(&mut self, pool_id: Hash) -> &mut SlotLedger {
        Arc::make_mut(&mut self.pools.entry(pool_id).or_default().slots)
    }

    pub fn get_slots(&self, pool_id: &Hash) -> Option<&SlotLedger> {
        Some(&self.pools.get(pool_id)?.slots)
    }

    /// Returns whether the pool has a complete batch with `prefix`.
    pub fn has_batch(&self, pool_id: &Hash, prefix: BatchPrefix) -> bool {
        let mut write_ids =
            self.get_slots(pool_id).into_iter().flat_map(SlotLedger::iter_write_ids);
        write_ids.any(|write_id| BatchPrefix::from_write_id(write_id) == prefix)
    }

    pub fn get_policies(&self, pool_id: &Hash) -> Option<&PolicyLedger> {
        Some(&self.pools.get(pool_id)?.policies)
    }

    pub fn get_channel(&self, pool_id: &Hash, name_hash: &Hash) -> Option<&ChannelLedger> {
        self.pools.get(pool_id)?.channels.get(name_hash)
    }

    /// Iterates over the hash of each channel's name, and the channel.
    pub fn iter_channels(
        &self,
        pool_id: &Hash,
    ) -> impl Iterator<Item = (Hash, &ChannelLedger)> + use<'_> {
        let channels = self.pools.get(pool_id).into_iter().flat_map(|pool| &pool.channels);
        channels.map(|(name_hash, channel)| (*name_hash, channel))
    }

    fn apply_creation(&mut self, definition: PoolDefinition) {
        let (pool_id, mut is_superseded) = (definition.compute_pool_id(), false);
        for pool in self.pools.values_mut() {
            if let Some(other) = &pool.definition
                && (&other.name, &other.recipe) == (&definition.name, &definition.recipe)
            {
                pool.lifecycle.is_superseded |= other.generation < definition.generation;
                is_superseded |= other.generation > definition.generation;
            }
        }
        let pool = self.pools.entry(pool_id).or_default();
        (pool.definition, pool.lifecycle.is_superseded) = (Some(definition.into()), is_superseded);
    }

    fn get_lifecycle_mut(&mut self, pool_id: Hash) -> &mut Lifecycle {
        &mut self.pools.entry(pool_id).or_default().lifecycle
    }

    fn get_element_mut(&mut self, pool_id: Hash, payload_hash: Hash) -> &mut Element {
        self.pools.entry(pool_id).or_default().elements.entry(payload_hash).or_default()
    }

    fn get_element(&self, tag: &Tag) -> Option<&Element> {
        self.pools.get(&tag.pool_id)?.elements.get(&tag.payload_hash)
    }

    pub fn has_record(&self, record: &Record) -> bool {
        self.record_ids.contains(&record.get_id().get_prefix())
    }

    pub fn has_same_records(&self, other: &Self) -> bool {
        self.record_ids == other.record_ids
    }

    pub fn get_lifecycle(&self, pool_id: &Hash) -> Lifecycle {
        self.pools.get(pool_id).map(|pool| pool.lifecycle).unwrap_or_default()
    }

    /// Returns how often the pools of this name were deleted.
    pub fn count_deletions(&self, name: &str) -> u64 {
        let named = self.iter_definitions().filter(|(_, definition)| definition.name == name);
        let lifecycles = named.map(|(pool_id, _)| self.get_lifecycle(&pool_id));
        lifecycles.map(|it| u64::from(it.get_revision()) + u64::from(it.is_deleted())).sum()
    }

    pub fn is_pool_deleted(&self, pool_id: &Hash) -> bool {
        self.get_lifecycle(pool_id).is_deleted()
    }

    /// Returns whether the pool has a recipe or a record of a newer release.
    pub fn requires_upgrade(&self, pool_id: &Hash) -> bool {
        self.get_lifecycle(pool_id).has_unknown_record
            || !self.get_definition(pool_id).is_none_or(is_recipe_supported)
    }

    pub fn count_content_records(&self, pool_id: &Hash) -> usize {
        self.pools.get(pool_id).map_or(0, |pool| pool.content_record_count)
    }

    fn add_observed_prefixes(&mut self, deletion: &mergemesh_crdt::Deletion) {
        let prefixes = &mut self.pools.entry(deletion.pool_id).or_default().observed_prefixes;
        Arc::make_mut(prefixes).extend(&deletion.observed_prefixes);
    }

    /// Returns whether the pool's deletions and purges list each of `prefixes`.
    pub fn has_observed_prefixes(&self, pool_id: &Hash, prefixes: &BTreeSet<[u8; 8]>) -> bool {
        self.pools.get(pool_id).is_some_and(|pool| prefixes.is_subset(&pool.observed_prefixes))
    }

    /// Returns the id prefixes of the pool's creation records.
    pub fn list_creation_prefixes(&self, pool_id: &Hash) -> BTreeSet<[u8; 8]> {
        self.pools.get(pool_id).map(|pool| pool.creation_prefixes.clone()).unwrap_or_default()
    }

    /// Returns whether a purge of `revision` covers the creation with the id prefix `prefix`.
    pub fn is_creation_purged(&self, pool_id: &Hash, revision: u32, prefix: &[u8; 8]) -> bool {
        let purges = self.pools.get(pool_id).into_iter().flat_map(|pool| &pool.purged_creations);
        (purges.filter(|it| it.0 == revision))
            .any(|(_, list)| list.as_ref().is_none_or(|it| it.contains(prefix)))
    }

    /// Returns whether a purge is in effect, and none lists one of the pool's creations.
    pub fn has_unpurged_creation(&self, pool_id: &Hash) -> bool {
        self.pools.get(pool_id).filter(|pool| pool.lifecycle.get_purge_count() > 0).is_some_and(
            |pool| {
                let revision = pool.lifecycle.get_revision();
                pool.creation_prefixes
                    .iter()
                    .any(|it| !self.is_creation_purged(pool_id, revision, it))
            },
        )
    }

    /// Returns the definition also if the pool is deleted.
    pub fn get_definition(&self, pool_id: &Hash) -> Option<&PoolDefinition> {
        self.pools.get(pool_id)?.definition.as_deref()
    }

    pub fn iter_definitions(&self) -> impl Iterator<Item = (Hash, &PoolDefinition)> {
        self.pools
            .iter()
            .filter_map(|(pool_id, pool)| Some((*pool_id, pool.definition.as_deref()?)))
    }

    /// Returns `None` if the pool is unknown or deleted.
    pub fn get_base(&self, pool_id: &Hash) -> Option<BlobRef> {
        Some(self.get_definition(pool_id).filter(|_| !self.is_pool_deleted(pool_id))?.base)
    }

    /// Iterates over the pool ids that some record names, and none purges.
    pub fn iter_unpurged_pools(&self) -> impl Iterator<Item = Hash> {
        self.pools.iter().filter(|(_, pool)| !pool.lifecycle.is_purged).map(|(pool_id, _)| *pool_id)
    }

    /// Iterates over the id and the base of each pool that exists.
    pub fn iter_pools(&self) -> impl Iterator<Item = (Hash, BlobRef)> {
        self.pools.keys().filter_map(|pool_id| Some((*pool_id, self.get_base(pool_id)?)))
    }

    /// Iterates over the hashes of the pool's bundles of files, the prevailing one first.
    pub fn iter_bundles(&self, pool_id: &Hash) -> impl Iterator<Item = Hash> + use<'_> {
        self.pools.get(pool_id).into_iter().flat_map(|pool| pool.bundles.values().copied())
    }

    /// Iterates over the hashes of the pool's base, bundles, pinned files, and live and inactive payloads.
    pub fn iter_blobs(&self, pool_id: Hash) -> impl Iterator<Item = Hash> {
        let base = self.get_definition(&pool_id).map(|definition| definition.base.hash);
        let versions = self.iter_channels(&pool_id).flat_map(|(_, channel)| channel.iter_pinned());
        (base.into_iter().chain(self.iter_bundles(&pool_id)))
            .chain(versions.flat_map(|(.., version)| version.get_blobs()).map(|blob| blob.hash))
            .chain(self.pins.iter_live(pool_id).flat_map(|(_, blobs)| blobs))
            .chain(self.iter_required(pool_id).map(|tag| tag.payload_hash))
    }

    /// Returns whether the pool needs the blob only as a file of its channels' previous versions.
    pub fn is_only_previous_file(&self, pool_id: Hash, hash: Hash) -> bool {
        let versions = self.iter_channels(&pool_id).flat_map(|(_, channel)| channel.iter_pinned());
        let previous = versions.filter(|(_, index, _)| *index > 0);
        let blobs = previous.flat_map(|(.., version)| version.get_blobs());
        blobs.filter(|blob| blob.hash == hash).count()
            == self.iter_blobs(pool_id).filter(|other| *other == hash).count()
    }

    pub fn is_retracted(&self, tag: &Tag) -> bool {
        self.get_element(tag)
            .is_some_and(|element| element.retracted_revision >= Some(tag.revision))
    }

    /// Returns whether `retraction` names adds, and only those of `team`.
    pub fn observes_only_team(&self, tag: &Tag, retraction: &Record, team: &str) -> bool {
        let details = self.get_element(tag).zip(retraction.decode_retraction_details());
        details.is_some_and(|(element, details)| {
            details.observed_prefixes.iter().all(|it| element.pushes.get_team(it) == Some(team))
        })
    }

    pub fn is_retracted_by_admin(&self, tag: &Tag) -> bool {
        self.get_element(tag)
            .is_some_and(|element| element.restricted_revision >= Some(tag.revision))
    }

    /// Returns whether the tag is the highest revision that was pushed, retracted or not.
    pub fn has_add(&self, tag: &Tag) -> bool {
        self.get_added_revision(tag) == Some(tag.revision)
    }

    /// Returns whether the tag is retracted, or superseded by a resubmission.
    pub fn is_removed(&self, tag: &Tag) -> bool {
        self.is_retracted(tag) || self.get_added_revision(tag) > Some(tag.revision)
    }

    /// Iterates over the payloads with a push that their retractions have not observed.
    pub fn iter_spared_payloads(&self, pool_id: &Hash) -> impl Iterator<Item = Hash> + use<'_> {
        let elements = self.pools.get(pool_id).into_iter().flat_map(|pool| &pool.elements);
        elements.filter(|(_, element)| element.pushes.has_spared_push()).map(|(hash, _)| *hash)
    }

    /// Returns whether one of `others` has the add of each of the payload's spared pushes.
    pub fn are_spared_pushes_in(&self, others: &[Self], pool_id: Hash, payload_hash: Hash) -> bool {
        let tag = Tag { pool_id, payload_hash, revision: 0 };
        let mut spared =
            self.get_element(&tag).into_iter().flat_map(|it| it.pushes.iter_spared_prefixes());
        spared.all(|prefix| {
            let mut elements = others.iter().filter_map(|other| other.get_element(&tag));
            elements.any(|it| it.pushes.get_team(&prefix).is_some())
        })
    }

    /// Returns whether the tag is live, inactive or replaced.
    pub fn is_saved(&self, tag: &Tag) -> bool {
        self.has_add(tag) && !self.is_retracted(tag)
    }

    fn get_added_revision(&self, tag: &Tag) -> Option<u32> {
        Some(self.get_element(tag)?.add?.revision)
    }

    /// Iterates over the pool's contributions that are not retracted, in payload hash order.
    pub fn iter_saved(&self, pool_id: Hash) -> impl Iterator<Item = (Tag, Contribution, Status)> {
        self.pools.get(&pool_id).into_iter().flat_map(
            move |PoolEntry { elements, slots, .. }| {
                elements.iter().filter_map(move |(&payload_hash, element)| {
                    let add = element
                        .add
                        .filter(|add| element.retracted_revision < Some(add.revision))?;
                    let AddEntry { revision, contribution_id, .. } = add;
                    let (weight, status) = match slots.get_weight(contribution_id) {
                        Some(weight) => (weight, Status::Live),
                        None if slots.list_replacements(contribution_id).is_empty() => {
                            (add.weight, Status::Inactive)
                        }
                        None => (add.weight, Status::Replaced),
                    };
                    let contribution = Contribution { contribution_id, payload_hash, weight };
                    Some((Tag { pool_id, payload_hash, revision }, contribution, status))
                })
            },
        )
    }

    pub fn iter_live(&self, pool_id: Hash) -> impl Iterator<Item = (Tag, Contribution)> {
        let saved = self.iter_saved(pool_id);
        saved.filter_map(|(tag, entry, status)| (status == Status::Live).then_some((tag, entry)))
    }

    /// Iterates over the live and the inactive contributions, which every node holds.
    pub fn iter_required(&self, pool_id: Hash) -> impl Iterator<Item = Tag> {
        let saved = self.iter_saved(pool_id);
        saved.filter_map(|(tag, _, status)| (status != Status::Replaced).then_some(tag))
    }

    pub fn iter_replaced(&self, pool_id: Hash) -> impl Iterator<Item = Tag> {
        let saved = self.iter_saved(pool_id);
        saved.filter_map(|(tag, _, status)| (status == Status::Replaced).then_some(tag))
    }

    /// Returns the payload's contribution in the pool, unless it is retracted.
    pub fn find_saved(&self, pool_id: Hash, payload_hash: Hash) -> Option<Tag> {
        let tag = Tag { pool_id, payload_hash, revision: 0 };
        Some(Tag { revision: self.get_added_revision(&tag)?, ..tag })
            .filter(|tag| self.is_saved(tag))
    }
}
