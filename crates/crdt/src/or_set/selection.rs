//! Which of the set's contributions the slots select, and the status of the others.

use std::{
    cell::LazyCell,
    cmp::Reverse,
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use mergemesh_types::{Hash, Weight, defects::Defect};

use super::OrSet;
use crate::{
    AppliedWrite, BatchKey, BatchPrefix, Operation, Record, Selection, SlotAction, SlotKey,
    SlotName, SlotOrder, slots::get_rank, sorted_set::ShortId,
};

/// The variants are in ascending precedence: a contribution has the highest of its slots' statuses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Status {
    /// A write that had observed it selected another contribution.
    Replaced {
        replaced_at_ms: u64,
    },
    /// Staged, deactivated or, with `is_conflict`, beaten or cancelled by a write that had not observed it.
    Inactive {
        is_conflict: bool,
    },
    Live,
    Retracted,
}

/// A contribution's relation to one of its slots.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Membership {
    pub slot: SlotKey,
    pub status: Status,
    /// The weight of the slot's last write to the contribution, or of its add.
    pub weight: Weight,
    /// The order of that write. `None` if the contribution was only staged.
    pub order: Option<SlotOrder>,
}

const INACTIVE: Status = Status::Inactive { is_conflict: false };

impl Status {
    /// Returns whether every node holds the payload of a contribution with this status.
    pub fn is_required(self) -> bool {
        matches!(self, Self::Live | Self::Inactive { .. })
    }
}

impl Membership {
    pub fn is_live(&self) -> bool {
        self.status == Status::Live
    }

    /// Orders a contribution's slots by how well they describe it.
    fn get_precedence(&self) -> impl Ord + use<> {
        (self.status, self.slot.get_name().is_some(), self.order)
    }

    /// Returns whether a push without a slot selects the contribution.
    pub fn is_plain(&self) -> bool {
        self.is_live() && self.order == Some(SlotOrder::default())
    }

    /// Returns the head that the slot had after its last write to the contribution.
    pub fn compute_own_head(&self) -> Hash {
        let order = self.order.filter(|order| *order != SlotOrder::default());
        order.map_or_else(|| self.slot.compute_initial_head(), |order| order.id)
    }

    fn get_selection(&self, contribution_id: Hash) -> Option<Selection> {
        let order = self.order.filter(|_| self.is_live())?;
        Some(Selection { contribution_id, weight: self.weight, order })
    }
}

/// Returns the weight of the highest-ordered live membership, or of the first of equal ones.
pub(super) fn find_live_weight(memberships: &[Membership]) -> Option<Weight> {
    let live = memberships.iter().filter(|membership| membership.is_live());
    live.rev().max_by_key(|membership| membership.order).map(|membership| membership.weight)
}

impl OrSet {
    /// Lists the slots of the contribution's adds, the prevailing one's first, as if no slot had a write.
    fn list_added_memberships(&self, contribution_id: &Hash) -> Vec<Membership> {
        let mut memberships = Vec::<Membership>::new();
        for record in self.get_tag(contribution_id).into_iter().flat_map(|tag| &tag.add_records) {
            let (add, name, status, order) = match record.decode_operation() {
                Some(Operation::Add(add)) => {
                    let name = SlotName::Implicit(*contribution_id);
                    (add, name, Status::Live, Some(SlotOrder::default()))
                }
                Some(Operation::Stage(stage)) => (stage.add, stage.slot, INACTIVE, None),
                _ => continue,
            };
            let slot = SlotKey { team: add.team, name };
            memberships.push(Membership { slot, status, weight: add.weight, order });
        }
        if memberships.len() > 1 {
            // Each slot keeps the first of its adds with the highest status.
            let mut entries = Vec::from_iter(memberships.drain(..).enumerate());
            entries.sort_by(|(_, left), (_, right)| {
                left.slot.cmp(&right.slot).then(right.status.cmp(&left.status))
            });
            entries.dedup_by(|(_, later), (_, earlier)| later.slot == earlier.slot);
            entries.sort_by_key(|(index, _)| *index);
            memberships.extend(entries.into_iter().map(|(_, membership)| membership));
        }
        memberships
    }

    /// Any other slot of a team absorbs a contribution's implicit one, until that has a write of its own.
    fn is_absorbed(&self, contribution_id: &Hash, slot: &SlotKey) -> bool {
        let history = self.slots.get_history(contribution_id);
        slot.name == SlotName::Implicit(*contribution_id)
            && history.is_some_and(|history| {
                history.iter_team_slots(&slot.team).any(|other| other != slot)
            })
    }

    /// Returns the contribution's status in a slot whose last write to it is a `Deselect`, or `None` if it
    /// has moved out.
    ///
    /// A node may have evicted the payload before an unleased removal arrives, and no other need hold
    /// it. So the slot's other writes decide whether it is kept, until a `Keep` names that removal.
    fn find_removal_status(&self, contribution_id: &Hash, slot: &SlotKey) -> Option<Status> {
        let history = self.slots.get_history(contribution_id)?;
        let mut write = history.get_last_write(slot);
        if let Some(removals) = history.get_unleased_removals(slot) {
            write = removals.last_other_write.as_ref();
            let is_later = |order: &&SlotOrder| write.is_none_or(|write| write.order < **order);
            if removals.orders.iter().filter(is_later).any(|order| history.is_kept(&order.id)) {
                return Some(INACTIVE);
            }
        }
        let get_time_ms =
            |head| history.get_replacement_time_ms(&head).filter(|_| !history.is_kept(&head));
        let time_ms = match write.map(|write| (write.action, write)) {
            Some((SlotAction::Select, write)) => get_time_ms(write.order.id),
            Some((SlotAction::Deselect, write)) => {
                history.find_concurrent_replacement_time_ms(write)
            }
            Some((SlotAction::Vacate, _)) => return None,
            None if self.is_absorbed(contribution_id, slot) => return None,
            None => get_time_ms(slot.compute_initial_head()),
        };
        Some(time_ms.map_or(INACTIVE, |replaced_at_ms| Status::Replaced { replaced_at_ms }))
    }

    /// Lists the slots that the contribution belongs to, whether or not it is retracted.
    pub fn list_memberships(&self, contribution_id: &Hash) -> Vec<Membership> {
        let mut memberships = self.list_added_memberships(contribution_id);
        let history = self.slots.get_history(contribution_id);
        let written_slots = history.map_or(&[][..], |history| &history.slots);
        memberships.retain(|Membership { slot, .. }| {
            !self.is_absorbed(contribution_id, slot)
                && history.is_none_or(|history| history.get_last_write(slot).is_none())
        });
        for (slot, last_write) in written_slots {
            let Some(write) = last_write else { continue };
            let status = match write.action {
                SlotAction::Select => Some(Status::Live),
                SlotAction::Deselect => self.find_removal_status(contribution_id, slot),
                SlotAction::Vacate => None,
            };
            let Some(status) = status else { continue };
            let (slot, weight, order) = (SlotKey::clone(slot), write.weight, Some(write.order));
            memberships.push(Membership { slot, status, weight, order });
        }
        let kept_heads = LazyCell::new(|| {
            BTreeSet::from_iter(history.into_iter().flat_map(|it| it.iter_kept_heads()))
        });
        for membership in memberships.iter_mut().filter(|membership| membership.is_live()) {
            let head = self.slots.get_head(&membership.slot);
            if head.is_none_or(|head| Some(head.order) == membership.order)
                && !self.is_cancelled(contribution_id, &membership.slot)
                || Defect::KeepReplacedLive.is_active()
            {
                continue;
            }
            let own_head = membership.compute_own_head();
            let time_ms = history.and_then(|history| history.get_replacement_time_ms(&own_head));
            membership.status = match time_ms {
                _ if kept_heads.contains(&own_head) => INACTIVE,
                Some(replaced_at_ms) => Status::Replaced { replaced_at_ms },
                None if Defect::EvictConflictLoser.is_active() => {
                    Status::Replaced { replaced_at_ms: 0 }
                }
                None => Status::Inactive { is_conflict: true },
            };
        }
        memberships
    }

    /// Returns `None` while neither an add nor a retraction of the contribution has arrived.
    pub fn get_status(&self, contribution_id: &Hash) -> Option<Status> {
        let tag = self.get_tag(contribution_id)?;
        if self.is_removed(&tag.payload_hash, tag.revision) {
            return Some(Status::Retracted);
        }
        let memberships = self.list_memberships(contribution_id);
        Some(memberships.iter().map(|membership| membership.status).max().unwrap_or(INACTIVE))
    }

    /// Returns the slot that gives the contribution its status, with the weight that it has in the model.
    pub fn get_deciding_membership(&self, contribution_id: &Hash) -> Option<Membership> {
        let memberships = self.list_memberships(contribution_id);
        let weight = find_live_weight(&memberships);
        let status = memberships.iter().map(|membership| membership.status).max()?;
        let deciding = self.select_membership(contribution_id, memberships)?;
        Some(Membership { status, weight: weight.unwrap_or(deciding.weight), ..deciding })
    }

    /// Returns the slot that an activation by `team` uses: its own, or else the first pusher's.
    pub fn select_activated_membership(&self, id: &Hash, team: &str) -> Option<Membership> {
        let memberships = self.list_memberships(id);
        let owner = self.get_tag(id)?.decode_adds().next()?.1.team;
        [team, &owner].into_iter().find_map(|team| {
            let own = memberships.iter().filter(|membership| membership.slot.team == team);
            self.select_membership(id, own.cloned().collect())
        })
    }

    /// Returns the one of `memberships` that an activation uses: a live one, or else that of a
    /// team's last staging unless its slot has had the contribution since.
    pub fn select_membership(
        &self,
        contribution_id: &Hash,
        memberships: Vec<Membership>,
    ) -> Option<Membership> {
        let last_added_names = LazyCell::new(|| {
            let slots = self.list_added_memberships(contribution_id).into_iter().map(|it| it.slot);
            HashMap::<_, _>::from_iter(slots.map(|slot| (slot.team, slot.name)))
        });
        let stagings = self.list_last_stagings(contribution_id);
        // After a staging's activation, the slots of earlier stagings count least.
        let rank_by_staging = |Membership { slot, order, .. }: &Membership| match stagings
            .get(&slot.team)
        {
            Some(pending) => (pending.as_ref().is_some_and(|it| it.slot == *slot), order.is_some()),
            None => (order.is_none() && last_added_names.get(&slot.team) == Some(&slot.name), true),
        };
        memberships.into_iter().rev().max_by_key(|membership| {
            (membership.is_live(), rank_by_staging(membership), membership.get_precedence())
        })
    }

    /// Returns whether a staging of the contribution with this id has taken effect.
    pub fn has_staging(&self, contribution_id: &Hash, staging_id: u64) -> bool {
        let adds = self.get_tag(contribution_id).into_iter().flat_map(|tag| &tag.add_records);
        let keeps =
            self.slots.get_history(contribution_id).into_iter().flat_map(|it| &it.keep_records);
        adds.chain(keeps).any(|record| record.decode_details().staging_id == Some(staging_id))
    }

    /// Returns whether `slot` has a write to the contribution, or one that has replaced it.
    pub fn has_slot_write(&self, contribution_id: &Hash, slot: &SlotKey) -> bool {
        let history = self.slots.get_history(contribution_id);
        history.is_some_and(|history| history.has_slot(slot))
    }

    /// Returns the weight of the highest-ordered write that selects the contribution, ignoring
    /// retractions. `get_override` may return what a slot selects instead of its head.
    pub fn select_weight(
        &self,
        contribution_id: Hash,
        get_override: impl Fn(&SlotKey) -> Option<Option<Selection>>,
    ) -> Option<Weight> {
        let memberships = self.list_memberships(&contribution_id);
        let history = self.slots.get_history(&contribution_id);
        let written_slots = history.into_iter().flat_map(|history| &history.slots);
        (memberships.iter())
            .map(|membership| (&membership.slot, membership.get_selection(contribution_id)))
            .chain(written_slots.map(|(slot, _)| (&**slot, None)))
            .filter_map(|(slot, selection)| get_override(slot).unwrap_or(selection))
            .filter(|selection| selection.contribution_id == contribution_id)
            // Of plain pushes, whose orders are equal, the prevailing add decides.
            .rev()
            .max_by_key(|selection| selection.order)
            .map(|selection| selection.weight)
    }

    /// Returns the slot's highest-ordered write.
    pub fn get_head_write(&self, slot: &SlotKey) -> Option<&Arc<AppliedWrite>> {
        self.slots.get_head(slot)
    }

    /// Lists the slot's highest-ordered writes in descending order, and the highest that emptied it.
    pub fn list_recent_writes(&self, slot: &SlotKey) -> &[Arc<AppliedWrite>] {
        self.slots.list_recent_writes(slot)
    }

    /// Returns whether a write outside [`Self::list_recent_writes`] has selected a contribution.
    pub fn has_older_selections(&self, slot: &SlotKey) -> bool {
        self.slots.get_older_selections(slot).is_some()
    }

    fn iter_last_selections(
        &self,
        short_id: ShortId,
        slot: &SlotKey,
    ) -> impl Iterator<Item = (Selection, BatchKey)> {
        self.tags.iter_group(short_id).filter_map(move |(id, _)| self.get_last_selection(*id, slot))
    }

    /// Iterates in descending order, from `max_order` on, over the last selections of known contributions
    /// that are outside [`Self::list_recent_writes`], each with its batch. It derives each from the archive.
    pub fn iter_older_selections(
        &self,
        slot: &SlotKey,
        max_order: SlotOrder,
    ) -> impl Iterator<Item = (Selection, BatchKey)> {
        let older = self.slots.get_older_selections(slot).into_iter();
        let ranks = older.flat_map(move |older| older.iter_ranks(get_rank(max_order.major)));
        ranks.flat_map(move |(rank, short_ids)| {
            let mut selections = Vec::from_iter(
                short_ids.into_iter().flat_map(|id| self.iter_last_selections(id, slot)),
            );
            selections.retain(|(it, _)| get_rank(it.order.major) == rank && it.order <= max_order);
            selections.sort_by_key(|(selection, _)| Reverse(selection.order));
            selections
        })
    }

    /// Iterates over those of [`Self::iter_older_selections`] that a rollback wrote, in no useful order.
    pub fn iter_older_rollbacks(
        &self,
        slot: &SlotKey,
    ) -> impl Iterator<Item = (Selection, BatchKey)> {
        let older = self.slots.get_older_selections(slot).into_iter();
        (older.flat_map(|older| older.iter_rollback_ids()))
            .flat_map(move |short_id| self.iter_last_selections(short_id, slot))
            .filter(|(_, batch)| self.is_rollback(*batch))
    }

    /// Returns the last write of `slot` to the contribution and its batch, if that is a selection.
    pub fn get_last_selection(
        &self,
        contribution_id: Hash,
        slot: &SlotKey,
    ) -> Option<(Selection, BatchKey)> {
        let write = self.slots.get_history(&contribution_id)?.get_last_write(slot)?;
        let selection = Selection { contribution_id, weight: write.weight, order: write.order };
        (write.action == SlotAction::Select).then(|| (selection, write.get_batch()))
    }

    /// Lists the ids of the writes that have deselected the contribution without a lease. A concurrent
    /// replacement overrides each, until a `Keep` names it.
    pub fn list_unkept_rollback_writes(&self, contribution_id: &Hash) -> Vec<Hash> {
        let Some(history) = self.slots.get_history(contribution_id) else { return Vec::new() };
        let writes = history.slots.iter().filter_map(|(_, last_write)| last_write.as_ref());
        let removals = writes.filter(|write| history.find_rolled_back_head(write).is_some());
        removals.map(|write| write.order.id).filter(|id| !history.is_kept(id)).collect()
    }

    /// Returns whether the contribution was made inactive after it had left `slot`.
    pub fn is_kept_in_slot(&self, contribution_id: &Hash, slot: &SlotKey) -> bool {
        let history = self.slots.get_history(contribution_id);
        history.filter(|history| !history.keep_records.is_empty()).is_some_and(|history| {
            let own_head = history.get_last_write(slot).map(|write| write.order.id);
            let own_head = own_head.unwrap_or_else(|| slot.compute_initial_head());
            history.is_kept(&own_head) && self.get_slot_head(slot) != own_head
        })
    }

    /// Returns whether the contribution is retracted. A resubmission of its payload shows that too,
    /// even if no record of the contribution itself has arrived.
    pub fn is_retracted(&self, contribution_id: &Hash) -> bool {
        match self.get_tag(contribution_id) {
            Some(tag) => self.is_removed(&tag.payload_hash, tag.revision),
            None => self.superseded_ids.contains(contribution_id),
        }
    }

    /// Returns the plain push that an implicit slot selects, or had selected before its first write.
    pub fn get_initial_selection(&self, slot: &SlotKey) -> Option<Selection> {
        let SlotName::Implicit(id) = &slot.name else { return None };
        if self.slots.get_head(slot).is_none() {
            return self.get_selection(slot);
        }
        let memberships = self.list_added_memberships(id);
        memberships.iter().find(|membership| membership.slot == *slot)?.get_selection(*id)
    }

    /// Lists every slot that an add of the contribution names, or in which a write names it.
    pub fn list_slots(&self, contribution_id: &Hash) -> BTreeSet<SlotKey> {
        let added = self.list_added_memberships(contribution_id).into_iter();
        let history = self.slots.get_history(contribution_id);
        let written = history.into_iter().flat_map(|history| &history.slots);
        added
            .map(|membership| membership.slot)
            .chain(written.map(|(slot, _)| SlotKey::clone(slot)))
            .collect()
    }

    /// Returns the contribution of the slot's head and its weight, also if it is inactive or retracted.
    pub fn get_head_contribution(&self, slot: &SlotKey) -> Option<(Hash, Weight)> {
        match self.slots.get_head(slot).map(|head| &head.write) {
            Some(write) if write.action == SlotAction::Vacate => None,
            Some(write) => Some((write.contribution_id, write.weight)),
            None => {
                self.get_written_selection(slot).map(|first| (first.contribution_id, first.weight))
            }
        }
    }

    /// Returns what the slot selects, ignoring retractions.
    pub fn get_selection(&self, slot: &SlotKey) -> Option<Selection> {
        self.get_written_selection(slot).filter(|it| !self.is_cancelled(&it.contribution_id, slot))
    }

    /// Returns what the slot selects, ignoring retractions and cancellations.
    pub(super) fn get_written_selection(&self, slot: &SlotKey) -> Option<Selection> {
        match (self.slots.get_head(slot), &slot.name) {
            (Some(head), _) => head.get_selection(),
            (None, SlotName::Named(_)) => None,
            (None, SlotName::Implicit(id)) if self.is_absorbed(id, slot) => None,
            (None, SlotName::Implicit(id)) => {
                let memberships = self.list_added_memberships(id);
                memberships.iter().find(|membership| membership.slot == *slot)?.get_selection(*id)
            }
        }
    }

    /// Returns the head that a write to `slot` names.
    pub fn get_slot_head(&self, slot: &SlotKey) -> Hash {
        self.slots.get_head(slot).map_or_else(|| slot.compute_initial_head(), |head| head.order.id)
    }

    /// Lists the contribution's results of [`Record::decode_deactivation_id`].
    pub fn list_deactivation_ids(&self, contribution_id: &Hash) -> BTreeSet<u64> {
        let history = self.slots.get_history(contribution_id).into_iter();
        history.flat_map(|it| &it.keep_records).filter_map(Record::decode_deactivation_id).collect()
    }

    /// Returns the head that a write to a contribution names. Its prefix covers only the slots, and
    /// the rest also the deactivations that have written to no slot.
    pub fn get_contribution_head(&self, contribution_id: &Hash) -> Hash {
        let mut head = self.combine_slot_heads(contribution_id);
        if let Some(deactivations) = self.hash_deactivations(contribution_id) {
            let hash = Hash::hash_parts(&[&head.0, &deactivations.0]);
            head.0[size_of::<u64>()..].copy_from_slice(&hash.0[size_of::<u64>()..]);
        }
        head
    }

    /// Covers all the contribution's slots, and those that its activation would take.
    fn combine_slot_heads(&self, contribution_id: &Hash) -> Hash {
        let stagings = self.list_pending_stagings(contribution_id).into_iter();
        let slots = (self.list_memberships(contribution_id).into_iter().map(|own| own.slot))
            .chain(stagings.flat_map(|staging| self.list_staged_slots(staging)));
        let heads: BTreeSet<_> = slots.map(|slot| self.get_slot_head(&slot)).collect();
        match heads.first() {
            Some(head) if heads.len() == 1 => *head,
            _ => Hash::hash_parts(&Vec::from_iter(heads.iter().map(|head| &head.0[..]))),
        }
    }

    /// Returns the first of [`Self::iter_batches`].
    pub fn find_batch(&self, write_id: Hash) -> Option<BatchKey> {
        self.iter_batches(write_id).next()
    }

    /// Iterates over the complete batches of the attempts of the request `write_id`.
    pub fn iter_batches(&self, write_id: Hash) -> impl Iterator<Item = BatchKey> {
        self.slots.batches.iter_batches(write_id)
    }

    /// Returns a complete batch whose write id has this [`Hash::get_prefix`].
    pub fn find_batch_by_prefix(&self, prefix: u64) -> Option<BatchKey> {
        self.slots.batches.find_batch_by_prefix(prefix)
    }

    pub(crate) fn apply_prerequisites(&mut self, record: &Record) {
        for prefix in record.decode_prerequisites() {
            self.slots.batches.insert_prerequisite(prefix);
        }
    }

    /// Returns the incomplete batches that [`Record::decode_prerequisites`] lists for any record.
    pub fn get_missing_prerequisites(&self) -> &BTreeSet<BatchPrefix> {
        self.slots.batches.get_missing_prerequisites()
    }

    /// Returns whether the request with this prefix has a complete batch.
    pub fn has_batch(&self, prefix: BatchPrefix) -> bool {
        self.slots.batches.has_batch(prefix)
    }

    /// Returns whether a rollback or a fork has written the batch.
    pub fn is_rollback(&self, batch: BatchKey) -> bool {
        self.slots.batches.is_rollback(batch)
    }

    pub fn iter_batch_writes(&self, batch: BatchKey) -> impl Iterator<Item = Arc<AppliedWrite>> {
        self.slots.batches.iter_writes(batch)
    }

    pub fn iter_batch_records(&self, batch: BatchKey) -> impl Iterator<Item = &Record> {
        self.slots.batches.iter_records(batch)
    }

    /// Iterates over the contributions that the team's written slots have, live or not.
    pub fn iter_slot_contributions(&self, team: &str) -> impl Iterator<Item = Hash> {
        let writes = self.slots.iter_heads().map(|head| &head.write);
        writes.filter(move |write| write.slot.team == team).map(|write| write.contribution_id)
    }

    /// Returns the batches that have a slot's head.
    pub fn list_head_batches(&self) -> BTreeSet<BatchKey> {
        self.slots.iter_heads().map(|head| head.batch).collect()
    }

    /// Iterates over the slots whose head is a rollback to a contribution without any record yet.
    pub fn iter_incomplete_rollback_slots(&self) -> impl Iterator<Item = &SlotKey> {
        let heads = self.slots.iter_heads().filter(|head| {
            self.is_rollback(head.batch)
                && head
                    .get_selection()
                    .is_some_and(|it| self.get_tag(&it.contribution_id).is_none())
        });
        heads.map(|head| &head.write.slot)
    }

    /// Lists the slot records from which another node derives the contribution's status.
    pub fn list_deciding_records(&self, contribution_id: &Hash) -> Vec<&Record> {
        self.list_further_deciding_records(contribution_id, &mut BTreeSet::new())
    }

    /// Like [`Self::list_deciding_records`], but omits those of `listed_batches`, and adds the others' batches to it.
    pub fn list_further_deciding_records(
        &self,
        contribution_id: &Hash,
        listed_batches: &mut BTreeSet<BatchKey>,
    ) -> Vec<&Record> {
        let Some(history) = self.slots.get_history(contribution_id) else { return Vec::new() };
        let batches = history.slots.iter().flat_map(|(slot, last_write)| {
            [
                self.slots.get_head(slot).map(|head| head.batch),
                last_write.as_ref().map(|write| write.get_batch()),
            ]
        });
        let batches: BTreeSet<_> =
            batches.flatten().filter(|it| listed_batches.insert(*it)).collect();
        let records = batches.into_iter().flat_map(|batch| self.iter_batch_records(batch));
        records.chain(history.iter_deciding_keeps()).collect()
    }

    /// Iterates over one record of each write that has brought the contribution to its status.
    pub(crate) fn iter_own_slot_records(
        &self,
        id: &Hash,
    ) -> impl Iterator<Item = &Record> + use<'_> {
        self.slots.get_history(id).into_iter().flat_map(|history| {
            let writes = history.slots.iter().filter_map(|(_, last_write)| last_write.as_ref());
            let records =
                writes.filter_map(|write| self.iter_batch_records(write.get_batch()).next());
            records.chain(&history.keep_records)
        })
    }
}
