mod assignment;
mod cancellation;
mod deactivations;
mod defects;
mod descent;
mod differences;
mod index;
mod listing;
mod planning;
mod replay;
mod restrictions;
mod rollback_prerequisites;
mod rollback_slot;
mod selection;
mod spared;
mod staging;
mod weight_conflicts;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    sync::Arc,
};

use foldhash::fast::RandomState;
use mergemesh_types::{BlobRef, Contribution, Hash, derive_contribution_id};
use serde::{Deserialize, Serialize};

pub use self::{
    assignment::{Assignment, AssignmentError},
    deactivations::{clear_deactivation_digest, is_same_head},
    index::{ContributionCounts, TeamSummary},
    rollback_prerequisites::RollbackPrerequisite,
    selection::{Membership, Status},
    staging::Staging,
};
use self::{
    deactivations::Deactivations,
    index::{Index, IndexEntry},
    restrictions::Restrictions,
};
use crate::{
    Add, AddDetails, AppliedWrite, Record, Selection, SlotAction, SlotBatchPart, SlotKey, SlotName,
    SlotOrder, SlotWrite, lazy_map::LazyMap, slots::Slots, sorted_set::get_short_id,
};

/// Bounds the work for a record with an arbitrary revision.
const SUPERSEDED_REVISION_COUNT: u32 = 64;

/// One pool's observed-remove set. The element is a payload hash, and its tags are its revisions.
/// A contribution that is not retracted is **saved**, and one that a slot also selects is **live**.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OrSet {
    tags: LazyMap<Tag>,
    /// By payload hash. Most payloads have only an unretracted revision 0, and so need no entry.
    elements: LazyMap<Element>,
    /// For each payload, the restriction of resubmission with the highest revision.
    restrictions: HashMap<Hash, Option<(u32, Record)>>,
    /// By payload hash.
    activation_restrictions: BTreeMap<Hash, Restrictions>,
    deactivations: Deactivations,
    /// The contribution ids of the [`SUPERSEDED_REVISION_COUNT`] revisions before each resubmission.
    superseded_ids: BTreeSet<Hash>,
    /// By hash, the payloads that have a spared push.
    spared_payloads: BTreeMap<Hash, BlobRef>,
    slots: Slots,
    index: Index,
    /// During [`Pools::apply_batch`](crate::Pools::apply_batch), the contributions that `index` omits.
    #[serde(skip)]
    unindexed_ids: Option<HashSet<Hash, RandomState>>,
}

/// What one record did to the contributions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ContributionChange {
    /// The contributions whose status or weight may have changed.
    pub contribution_ids: BTreeSet<Hash>,
    /// The slots that have a new head. All heads belong to one batch.
    pub slots: Vec<SlotChange>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlotChange {
    pub previous_selection: Option<Selection>,
    pub previous_order: SlotOrder,
    pub head: Arc<AppliedWrite>,
}

/// One contribution id and the records that added it.
#[derive(Clone, Debug, PartialEq)]
pub struct Tag {
    pub payload_hash: Hash,
    pub revision: u32,
    /// In ascending sort key order, so the first decides the weight. Empty while only the
    /// retraction has arrived.
    add_records: Box<[Record]>,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Element {
    /// The highest added revision, or 0 if no resubmission has arrived.
    resubmitted_revision: u32,
    /// The retraction with the highest revision, which covers all others.
    retraction: Option<(u32, Record)>,
    /// The retractions that name the adds that they have observed, in ascending sort key order.
    observing_retractions: Box<[Record]>,
    /// The highest revision of the other retractions, which spare nothing.
    unsparing_revision: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LiveContribution {
    pub contribution: Contribution,
    pub payload_size: u64,
}

impl LiveContribution {
    pub fn get_payload(&self) -> BlobRef {
        BlobRef { hash: self.contribution.payload_hash, size: self.payload_size }
    }
}

impl Tag {
    fn new(payload_hash: Hash, revision: u32) -> Self {
        Self { payload_hash, revision, add_records: Box::default() }
    }

    fn apply_add(&mut self, record: &Record) {
        insert_sorted_record(&mut self.add_records, record);
    }

    /// Iterates over the adds of this tag, the prevailing one first.
    pub fn decode_adds(&self) -> impl Iterator<Item = (&Record, Add)> {
        self.add_records
            .iter()
            .filter_map(|record| Some((record, record.decode_operation()?.into_add()?)))
    }

    /// Returns false while only the retraction has arrived.
    pub fn has_add(&self) -> bool {
        !self.add_records.is_empty()
    }

    /// Returns the first norm and the first parent that its adds have.
    pub fn decode_details(&self) -> AddDetails {
        let details = || self.add_records.iter().map(Record::decode_details);
        AddDetails {
            norm: details().find_map(|it| it.norm),
            parent: details().find_map(|it| it.parent),
            staging_id: None,
        }
    }
}

fn insert_sorted_record(records: &mut Box<[Record]>, record: &Record) {
    if !records.contains(record) {
        *records = records.iter().chain([record]).cloned().collect();
        records.sort_by_key(Record::get_sort_key);
    }
}

impl Element {
    fn apply_resubmission(&mut self, revision: u32) {
        self.resubmitted_revision = self.resubmitted_revision.max(revision);
    }

    fn apply_retraction(&mut self, record: &Record, revision: u32) {
        if record.decode_retraction_details().is_some() {
            insert_sorted_record(&mut self.observing_retractions, record);
        } else {
            self.unsparing_revision = self.unsparing_revision.max(Some(revision));
        }
        record.replace_if_prevailing(revision, &mut self.retraction);
    }

    fn is_removed(&self, revision: u32) -> bool {
        // A higher revision is only added after its writer observed the retraction of this one.
        self.resubmitted_revision > revision
            || self.retraction.as_ref().is_some_and(|(retracted, _)| *retracted >= revision)
    }
}

impl OrSet {
    pub(crate) fn apply_add(&mut self, record: &Record, add: &Add) -> ContributionChange {
        let mut change = self.update_payload(add.payload.hash, add.revision, |set, id| {
            defects::drop_earlier_retraction(set, record, add.payload.hash);
            let create_tag = || Tag::new(add.payload.hash, add.revision);
            set.tags.get_or_insert(id, record, create_tag).apply_add(record);
            set.index.insert_add(record, &add.team, id);
            if add.revision > 0 {
                let element =
                    set.elements.get_or_insert(add.payload.hash, record, Element::default);
                element.apply_resubmission(add.revision);
            }
        });
        for revision in add.revision.saturating_sub(SUPERSEDED_REVISION_COUNT)..add.revision {
            let id = derive_contribution_id(&add.payload.hash, revision);
            if self.superseded_ids.insert(id) && self.get_tag(&id).is_none() {
                change.contribution_ids.insert(id);
            }
        }
        change
    }

    pub(crate) fn apply_retraction(
        &mut self,
        record: &Record,
        payload_hash: Hash,
        revision: u32,
    ) -> ContributionChange {
        if defects::is_retraction_ignored(self, record, payload_hash, revision) {
            return ContributionChange::default();
        }
        self.update_payload(payload_hash, revision, |set, id| {
            set.tags.get_or_insert(id, record, || Tag::new(payload_hash, revision));
            set.index.insert_retraction(record, id);
            let element = set.elements.get_or_insert(payload_hash, record, Element::default);
            element.apply_retraction(record, revision);
        })
    }

    pub(crate) fn apply_keep(
        &mut self,
        record: &Record,
        contribution_id: Hash,
    ) -> ContributionChange {
        if let Some(prefix) = record.decode_deactivation_id() {
            self.deactivations.insert_request(prefix);
        }
        self.update_contributions([contribution_id].into(), |set| {
            set.slots.apply_keep(record, contribution_id)
        })
    }

    pub(crate) fn apply_batch_part(
        &mut self,
        record: &Record,
        part: &SlotBatchPart,
    ) -> ContributionChange {
        if part.writes.iter().any(|write| write.action == SlotAction::Deselect) {
            self.deactivations.insert_request(part.write_id.get_prefix());
        }
        let writes = self.slots.batches.insert_part(record, part);
        let (mut contribution_ids, mut previous_values) = (BTreeSet::new(), BTreeMap::new());
        for write in writes.iter().map(|(applied, _)| &applied.write) {
            let head = self.slots.get_head(&write.slot);
            contribution_ids.extend([write.contribution_id].into_iter().chain(write.previous_id));
            contribution_ids.extend(head.map(|head| head.write.contribution_id));
            if let SlotName::Implicit(id) = write.slot.name {
                contribution_ids.insert(id);
            }
            let order = head.map_or_else(SlotOrder::default, |head| head.order);
            if self.unindexed_ids.is_none() {
                previous_values.insert(
                    &write.slot,
                    (self.get_previous_selection(write, &part.write_id), order),
                );
            }
        }
        let mut change = self.update_contributions(contribution_ids, |set| {
            writes.iter().for_each(|(write, record)| set.slots.apply_write(write, record));
        });
        for (slot, (previous_selection, previous_order)) in previous_values {
            let head =
                self.slots.get_head(slot).filter(|head| head.order != previous_order).cloned();
            change.slots.extend(head.map(|head| SlotChange {
                previous_selection,
                previous_order,
                head,
            }));
        }
        change
    }

    /// If the write that moved the predecessor to the slot is late, its implicit slot stands in.
    fn get_previous_selection(&self, write: &SlotWrite, write_id: &Hash) -> Option<Selection> {
        self.get_selection_before(&write.slot, write_id).or_else(|| {
            let implicit_slot = SlotKey::for_implicit(write.slot.team.clone(), write.previous_id?);
            self.get_selection_before(&implicit_slot, write_id)
                .filter(|first| first.order == SlotOrder::default())
        })
    }

    pub(crate) fn apply_restriction(&mut self, record: &Record, payload_hash: Hash, revision: u32) {
        record.replace_if_prevailing(revision, self.restrictions.entry(payload_hash).or_default());
    }

    /// Of a payload's tags, only the highest added one can be saved, so no other changes its status.
    /// `update` gets the contribution id of `revision`.
    fn update_payload(
        &mut self,
        payload_hash: Hash,
        revision: u32,
        update: impl FnOnce(&mut Self, Hash),
    ) -> ContributionChange {
        let id = derive_contribution_id(&payload_hash, revision);
        let is_first_revision = revision == 0 && self.elements.get(&payload_hash).is_none();
        let ids = [if is_first_revision { id } else { self.derive_last_id(&payload_hash) }, id];
        let change = self.update_contributions(ids.into(), |set| update(set, id));
        if self.elements.get(&payload_hash).is_none() {
            return change;
        }
        for id in &change.contribution_ids {
            if self.get_tag(id).is_some() && self.is_retracted(id) {
                self.index.retracted_ids.insert(get_short_id(id));
            }
        }
        self.update_spared_payload(payload_hash);
        change
    }

    /// Returns the id of the payload's highest added revision, or else that of its revision 0.
    pub fn derive_last_id(&self, payload_hash: &Hash) -> Hash {
        let element = self.elements.get(payload_hash);
        derive_contribution_id(payload_hash, element.map_or(0, |it| it.resubmitted_revision))
    }

    /// `update` must change the status of no other contribution than `contribution_ids`.
    fn update_contributions(
        &mut self,
        contribution_ids: BTreeSet<Hash>,
        update: impl FnOnce(&mut Self),
    ) -> ContributionChange {
        for id in &contribution_ids {
            if self.unindexed_ids.as_mut().is_none_or(|ids| ids.insert(*id)) {
                self.create_index_entry(*id).into_iter().for_each(|it| self.index.remove_entry(it));
            }
        }
        update(self);
        if self.unindexed_ids.is_none() {
            self.index_contributions(&contribution_ids);
        }
        ContributionChange { contribution_ids, slots: Vec::new() }
    }

    fn create_index_entry(&self, id: Hash) -> Option<IndexEntry> {
        let add = self.get_tag(&id)?.decode_adds().next().map(|(_, add)| add);
        let (status, mut live_slots) = (self.get_status(&id)?, Vec::new());
        if status == Status::Live {
            let live = self.list_memberships(&id).into_iter().filter(Membership::is_live);
            live_slots.extend(live.map(|membership| membership.slot));
        }
        Some(IndexEntry { id, status, add, live_slots })
    }

    fn index_contributions<'a>(&mut self, ids: impl IntoIterator<Item = &'a Hash>) {
        for id in ids {
            self.create_index_entry(*id).into_iter().for_each(|it| self.index.insert_entry(it));
        }
    }

    /// Until [`Self::finish_batch`], the index is incomplete, and no change lists slots.
    pub(crate) fn start_batch(&mut self) {
        self.unindexed_ids.get_or_insert_default();
    }

    pub(crate) fn finish_batch(&mut self) {
        let ids = self.unindexed_ids.take();
        self.index_contributions(ids.iter().flatten());
    }

    pub fn get_tag(&self, contribution_id: &Hash) -> Option<&Tag> {
        self.tags.get(contribution_id)
    }

    /// Returns a known contribution whose id has this [`Hash::get_prefix`].
    pub fn find_id_by_prefix(&self, prefix: u64) -> Option<Hash> {
        let mut start = Hash::default();
        start.0[..size_of::<u64>()].copy_from_slice(&prefix.to_le_bytes());
        self.tags
            .iter_group(get_short_id(&start))
            .map(|(id, _)| *id)
            .find(|id| id.get_prefix() == prefix)
    }

    pub fn is_removed(&self, payload_hash: &Hash, revision: u32) -> bool {
        self.elements.get(payload_hash).is_some_and(|element| element.is_removed(revision))
    }

    /// Returns a record that retracts `revision` of the payload.
    pub fn get_retraction(&self, payload_hash: &Hash, revision: u32) -> Option<&Record> {
        let (retracted_revision, record) = self.elements.get(payload_hash)?.retraction.as_ref()?;
        (*retracted_revision >= revision).then_some(record)
    }

    /// Returns a record which shows that an admin retracted `revision` of the payload.
    pub fn get_restriction(&self, payload_hash: &Hash, revision: u32) -> Option<&Record> {
        let (restricted_revision, record) = self.restrictions.get(payload_hash)?.as_ref()?;
        (*restricted_revision >= revision).then_some(record)
    }

    /// Returns whether an admin's write has kept the payload live despite a concurrent restriction.
    pub fn has_overridden_deactivation(&self, payload_hash: &Hash) -> bool {
        self.is_activation_restricted(payload_hash)
            && self.get_payload_status(payload_hash) == Some(Status::Live)
    }

    /// Returns the lowest revision of the payload that has not been removed.
    pub fn get_open_revision(&self, payload_hash: &Hash) -> u32 {
        self.elements.get(payload_hash).map_or(0, |element| {
            let retracted_revision = element.retraction.as_ref().map(|(revision, _)| *revision);
            let after_retraction = retracted_revision.map(|revision| revision.saturating_add(1));
            element.resubmitted_revision.max(after_retraction.unwrap_or(0))
        })
    }

    /// Returns the payload's contribution that is not retracted, with the weight of its prevailing add.
    pub fn get_saved(&self, payload_hash: &Hash) -> Option<LiveContribution> {
        self.get_saved_by_id(&self.derive_last_id(payload_hash))
    }

    /// Returns the contribution unless it is retracted, with the weight of its prevailing add.
    pub fn get_saved_by_id(&self, contribution_id: &Hash) -> Option<LiveContribution> {
        let tag = self
            .get_tag(contribution_id)
            .filter(|tag| !self.is_removed(&tag.payload_hash, tag.revision))?;
        let (_, Add { payload, weight, .. }) = tag.decode_adds().next()?;
        let contribution =
            Contribution { contribution_id: *contribution_id, payload_hash: payload.hash, weight };
        Some(LiveContribution { contribution, payload_size: payload.size })
    }

    pub fn get_payload_status(&self, payload_hash: &Hash) -> Option<Status> {
        let id = self.derive_last_id(payload_hash);
        self.get_tag(&id).filter(|tag| !tag.add_records.is_empty())?;
        self.get_status(&id)
    }

    /// Returns whether the payload belongs to a live or an inactive contribution.
    pub fn is_required(&self, payload_hash: &Hash) -> bool {
        self.index.required_ids.contains(&self.derive_last_id(payload_hash))
    }

    pub fn is_payload_live(&self, payload_hash: &Hash) -> bool {
        self.index.live_ids.contains(&self.derive_last_id(payload_hash))
    }

    pub fn is_payload_inactive(&self, payload_hash: &Hash) -> bool {
        let id = self.derive_last_id(payload_hash);
        !self.index.live_ids.contains(&id) && self.index.required_ids.contains(&id)
    }

    pub fn get_live(&self, payload_hash: &Hash) -> Option<LiveContribution> {
        let mut live = self.get_saved(payload_hash)?;
        live.contribution.weight =
            self.select_weight(live.contribution.contribution_id, |_| None)?;
        Some(live)
    }

    pub fn iter_live_ids(&self) -> impl Iterator<Item = &Hash> {
        self.index.live_ids.iter()
    }

    /// Iterates in contribution id order.
    pub fn iter_live(&self) -> impl Iterator<Item = LiveContribution> {
        self.index.live_ids.iter().filter_map(|id| self.get_live(&self.get_tag(id)?.payload_hash))
    }

    /// Iterates in id order over the live and the inactive contributions, as `get_saved` gives them.
    pub fn iter_required(&self) -> impl Iterator<Item = LiveContribution> {
        self.index.required_ids.iter().filter_map(|id| self.get_saved_by_id(id))
    }

    /// Iterates in name order over the teams that have pushed a contribution first.
    pub fn iter_teams(&self) -> impl Iterator<Item = (&String, &TeamSummary)> {
        self.index.teams.iter()
    }

    /// Returns how many of the team's slots have a live contribution.
    pub fn count_live_slots(&self, team: &str) -> usize {
        self.index.live_slot_counts.get(team).copied().unwrap_or(0)
    }

    /// Iterates over the contributions that are live in a slot of `team`.
    pub fn iter_team_live_ids(&self, team: &str) -> impl Iterator<Item = &Hash> {
        self.index.team_live_ids.get(team).into_iter().flatten()
    }

    /// Returns whether the slot selects a contribution that is not retracted.
    pub fn is_slot_live(&self, slot: &SlotKey) -> bool {
        self.get_selection(slot).is_some_and(|it| self.index.live_ids.contains(&it.contribution_id))
    }

    /// Iterates over the contribution ids of the last few adds, the latest first.
    pub fn iter_recent_ids(&self) -> impl Iterator<Item = &Hash> {
        self.index.recent_adds.values().rev()
    }

    /// Returns the records of each write that has added the contribution or set its status.
    pub fn iter_own_records(&self, saved: LiveContribution) -> impl Iterator<Item = &Record> {
        let id = saved.contribution.contribution_id;
        let add_records = self.get_tag(&id).into_iter().flat_map(|tag| &tag.add_records);
        add_records.chain(self.iter_own_slot_records(&id))
    }

    pub fn count_tags(&self) -> usize {
        self.tags.count_keys()
    }

    pub fn get_live_count(&self) -> usize {
        self.index.counts.live
    }

    pub fn get_counts(&self) -> ContributionCounts {
        self.index.counts
    }
}
