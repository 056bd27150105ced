//! Gives [`select_value`] its inputs, and caches its decision for each slot of one pool.
//!
//! A slot is **settled** if the last version has its winner, or is empty because of a retraction or a
//! deactivation. Only the other slots have an entry here, and an event reevaluates only those that it
//! concerns. So the cost follows the writes in progress, and not the pool's size or history.

mod earlier_writes;
mod older;
#[cfg(test)]
mod tests;
mod ties;
mod view;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_crdt::{AppliedWrite, OrSet, Selection, SlotChange, SlotKey, SlotOrder};
use mergemesh_types::{Contribution, ContributionSet, Hash, PayloadId, defects::Defect};

pub(super) use self::view::PoolView;
use self::{
    earlier_writes::EarlierWrites,
    older::OlderValues,
    view::{Payloads, Value},
};
use super::selection::{
    Blocker, ContributionState, LastVersion, SlotInput, SlotValue, blocks_rollback,
    list_fetched_predecessors, select_value,
};
use super::write_groups::DeferredWrites;
use crate::{
    publish::tuning::MAX_DEFERRED_PAYLOADS,
    rotation::{MONITORED_PAGE_LENGTH, list_next_page},
    transfer::SlotBacklog,
};

#[derive(Clone, Default)]
pub(super) struct Slots {
    /// The last published set. Until `is_serving`, it is from before the start or the deletion.
    last_version: Option<ContributionSet>,
    is_serving: bool,
    /// See [`SlotValue::is_required`].
    required: ContributionSet,
    /// Until the first version, these are required too: a rollback had selected them at the start,
    /// and their adds had not arrived.
    awaited_ids: BTreeSet<Hash>,
    unsettled: BTreeMap<SlotKey, UnsettledSlot>,
    /// The last slot that [`Self::check_timeouts`] has visited.
    timeout_cursor: Option<SlotKey>,
    /// The slots that fetch another contribution than their winner.
    replaced_fetchers: BTreeSet<SlotKey>,
    /// The slots that fetch a payload which the disk refuses.
    refused_keys: BTreeSet<SlotKey>,
    /// See [`SlotInput::emptied_order`]. A slot that was never served empty has no entry.
    emptied_orders: BTreeMap<SlotKey, SlotOrder>,
    /// The slots that permit no version, each with the payload if the disk refuses one.
    blockers: BTreeMap<SlotKey, (Blocker, Option<PayloadId>)>,
    rollback_blockers: BTreeSet<SlotKey>,
    earlier_writes: EarlierWrites,
    /// When the last rollback arrived, or a record while it lacked earlier ones. Records that are stored together have one time.
    rollback_time: Option<Duration>,
    /// The slots whose next value is not the published one.
    changed: BTreeSet<SlotKey>,
    /// Those slots' values in the last job, until it is published.
    job_values: BTreeMap<SlotKey, Value>,
    /// The unavailable winners without which the last job has applied the rollbacks.
    job_omissions: Vec<(SlotKey, SlotOrder)>,
    /// The contributions whose entries in the ready set may be outdated.
    affected_ids: BTreeSet<Hash>,
}

#[derive(Clone, Default)]
struct UnsettledSlot {
    published: Value,
    /// The greatest order that a version has covered, other than `published`. A retraction can return the slot to
    /// an earlier value, which does not make a published rollback pending again.
    max_previous_order: SlotOrder,
    next: Value,
    /// The value that the slot was settled with, if the last version lacked it and no job has started
    /// since. A plain push and the winners of a first version settle before their publication, so the
    /// running job may have it without an entry in `job_values`.
    unpublished_winner: Option<Value>,
    /// The winner's order when the pool started, if the slot had an entry then.
    initial_order: Option<SlotOrder>,
    /// A plain push that a write has replaced, although its move to the slot has not arrived.
    predecessor: Option<Value>,
    /// When the winner's timeout started. An earlier alarm does not count, since the write has just
    /// leased the payload.
    start_time: Duration,
    /// Whether the winner's payload has been missing since a rollback arrived. A rollback has no
    /// write for a slot that already selects its target's contribution, and must wait for that too.
    precedes_rollback: bool,
    /// Whether the decision depends on [`Slots::is_served_by`], which any publication can change.
    depends_on_publication: bool,
    /// The contributions that the node fetches for the slot, even if they have been replaced.
    missing: Vec<MissingContribution>,
    /// See [`SlotBacklog::is_outpaced`].
    is_outpaced: bool,
    /// `None` until the slot may have to go back past its recent writes.
    older_values: Option<Box<OlderValues>>,
}

#[derive(Clone)]
struct MissingContribution {
    id: Hash,
    order: SlotOrder,
    /// `None` until its add arrives.
    payload_id: Option<PayloadId>,
    is_winner: bool,
    /// Whether it is fetched only because the winner is unavailable.
    is_predecessor: bool,
    state: ContributionState,
}

impl UnsettledSlot {
    fn iter_known_values(&self) -> impl Iterator<Item = Value> + use<> {
        self.predecessor.into_iter().chain([self.published])
    }
}

/// The events that change a slot's inputs.
impl Slots {
    /// Starts the pool. `last_version` is the set that the node had published before, if it knows it.
    pub fn new(view: PoolView<impl Payloads>, last_version: Option<ContributionSet>) -> Self {
        let required: ContributionSet =
            view.set.iter_live().map(|live| live.contribution).collect();
        let mut slots = Self { required: required.clone(), last_version, ..Self::default() };
        slots.affected_ids.extend(required.iter().map(|entry| entry.contribution_id));
        let previous = slots.last_version.clone().unwrap_or_default();
        for entry in previous.iter().chain(required.iter()) {
            let is_previous = previous.contains(entry);
            for key in view.set.list_slots(&entry.contribution_id) {
                slots.restore_slot(view, key, entry, is_previous);
            }
        }
        // A rollback or a fork is not whole until the add of each of its contributions has arrived.
        for key in view.set.iter_incomplete_rollback_slots() {
            let slot = UnsettledSlot { start_time: view.now, ..UnsettledSlot::default() };
            slots.unsettled.entry(key.clone()).or_insert(slot);
            slots.awaited_ids.extend(view.get_winner(key).get_id());
        }
        for (key, slot) in &mut slots.unsettled {
            slot.initial_order = Some(view.get_winner(key).order);
        }
        // The last version does not say when a slot was last empty. That may have been just now if it
        // lacks the slot, and otherwise at any earlier write whose payload the node does not hold.
        let restored = slots.unsettled.iter().filter(|_| slots.last_version.is_some());
        let emptied_values = Vec::from_iter(restored.filter_map(|(key, slot)| {
            let may_have_been_empty = |value: &Value| {
                let is_held = |id| view.get_state(&id, None) == ContributionState::Held;
                slot.published.selection.is_none()
                    || value.order < slot.published.order && !value.get_id().is_some_and(is_held)
            };
            let values = view.list_values(key, slot.iter_known_values(), || {
                let older = view.iter_older_values(key, slot.published.order);
                older.filter(|(value, _)| may_have_been_empty(value)).take(1).collect()
            });
            let value = values.into_iter().map(|(value, _)| value).find(may_have_been_empty)?;
            Some((key.clone(), Value { selection: None, ..value }))
        }));
        emptied_values.iter().for_each(|(key, value)| slots.record_empty_value(key, *value));
        for batch in view.set.list_head_batches().into_iter().filter(|it| view.set.is_rollback(*it))
        {
            slots.earlier_writes.insert_rollback(view.now, view.set, batch);
        }
        slots.earlier_writes.update_waits(view.sync_time, view.set);
        slots.update_slots(view, slots.unsettled.keys().cloned().collect());
        slots
    }

    /// Finds the value by which the slot had `entry` in the last version, if it `is_previous`.
    fn restore_slot(
        &mut self,
        view: PoolView<impl Payloads>,
        key: SlotKey,
        entry: &Contribution,
        is_previous: bool,
    ) {
        let Contribution { contribution_id, weight, .. } = *entry;
        // Most slots of a large pool have one push, which the node holds. They need no entry.
        let is_settled = view.set.get_head_write(&key).is_none()
            && view.get_state(&contribution_id, None) == ContributionState::Held;
        if is_settled || !is_previous && view.get_winner(&key).get_id() != Some(contribution_id) {
            return;
        }
        let create_slot = || UnsettledSlot { start_time: view.now, ..UnsettledSlot::default() };
        let slot = self.unsettled.entry(key.clone()).or_insert_with(create_slot);
        if !is_previous {
            return;
        }
        let values = view
            .list_values(&key, slot.iter_known_values(), || {
                Vec::from_iter(view.find_last_value(&key, contribution_id))
            })
            .into_iter()
            .map(|(value, _)| value);
        let selecting = values.filter(|value| value.get_id() == Some(contribution_id));
        let recent = selecting.max_by_key(|value| {
            (value.selection.is_some_and(|selection| selection.weight == weight), value.order)
        });
        let value = recent.or_else(|| {
            let memberships = view.set.list_memberships(&contribution_id);
            let order = memberships.iter().find(|membership| membership.slot == key)?.order?;
            Some(Value { order, selection: Some(Selection { contribution_id, weight, order }) })
        });
        if let Some(value) = value.filter(|value| value.order >= slot.published.order) {
            (slot.published, slot.next) = (value, value);
        }
    }

    /// Applies a record. It must be called after the transfers of the record's payloads have started.
    pub fn apply_change(
        &mut self,
        view: PoolView<impl Payloads>,
        heads: Vec<SlotChange>,
        ids: &BTreeSet<Hash>,
    ) {
        let mut keys = BTreeSet::new();
        if self.earlier_writes.get_start_time().is_some() {
            self.rollback_time = Some(view.now);
        }
        let batch = heads.first().map(|change| change.head.batch);
        if let Some(batch) = batch.filter(|batch| view.set.is_rollback(*batch)) {
            self.earlier_writes.insert_rollback(view.now, view.set, batch);
            self.rollback_time = Some(view.now);
            self.unsettled.values_mut().for_each(|slot| slot.precedes_rollback = true);
            keys.extend(self.unsettled.keys().cloned());
        }
        let precedes_rollback = self.rollback_time == Some(view.now);
        for SlotChange { previous_selection, previous_order, head } in heads {
            let key = head.write.slot.clone();
            let previous = Value { order: previous_order, selection: previous_selection };
            let slot = self.unsettle_slot(view.now, &key, previous);
            (slot.start_time, slot.precedes_rollback) = (view.now, precedes_rollback);
            let is_absorbed = previous_selection.is_some_and(|plain| {
                plain.order == SlotOrder::default()
                    && view.set.get_initial_selection(&key) != Some(plain)
            });
            // Its missing move follows the previous head, and every write concurrent with that.
            let order = SlotOrder { id: Hash([u8::MAX; 32]), ..previous_order };
            if is_absorbed && order < head.order {
                slot.predecessor = Some(Value { order, ..previous });
            }
            keys.insert(key);
        }
        ids.iter().for_each(|id| keys.extend(self.unsettle_contribution(view, id)));
        keys.extend(self.update_earlier_writes(view));
        self.update_slots(view, keys);
    }

    /// Notes that the node has gained or lost the contribution's payload.
    pub fn update_contribution(&mut self, view: PoolView<impl Payloads>, id: &Hash) {
        let keys = self.unsettle_contribution(view, id);
        self.update_slots(view, keys);
    }

    /// Reevaluates the slots of the next page with a missing payload whose timeout has passed or started again.
    pub fn check_timeouts(&mut self, view: PoolView<impl Payloads>) {
        let page = list_next_page(&self.unsettled, &mut self.timeout_cursor);
        let outdated = page.into_iter().filter(|(_, slot)| {
            slot.missing.iter().any(|missing| {
                let start_time = missing.is_winner.then_some(slot.start_time);
                view.get_payload_state(missing.payload_id, start_time) != missing.state
            })
        });
        let mut keys = BTreeSet::from_iter(outdated.map(|(key, _)| key.clone()));
        keys.extend(self.update_earlier_writes(view));
        self.update_slots(view, keys);
    }

    /// Returns every unsettled slot if the rollbacks no longer wait for records.
    fn update_earlier_writes(&mut self, view: PoolView<impl Payloads>) -> Vec<SlotKey> {
        let was_waiting = self.earlier_writes.get_start_time().is_some();
        self.earlier_writes.update_waits(view.sync_time, view.set);
        let has_ended = was_waiting && self.earlier_writes.get_start_time().is_none();
        self.unsettled.keys().take_while(|_| has_ended).cloned().collect()
    }

    /// Notes that a job has the next values of all slots but those of `deferred`.
    pub fn record_job(&mut self, view: PoolView<impl Payloads>, deferred: &DeferredWrites) {
        // A slot whose job was discarded is in the new one too, with the value that it has now.
        let keys = self.changed.iter().chain(self.job_values.keys());
        let (deferred_keys, keys): (BTreeSet<_>, BTreeSet<_>) =
            keys.cloned().partition(|key| deferred.slot_keys.contains(key));
        self.job_values = keys.iter().map(|key| (key.clone(), self.unsettled[key].next)).collect();
        self.unsettled.values_mut().for_each(|slot| slot.unpublished_winner = None);
        let has_rollbacks = deferred.is_empty() && !self.is_rollback_blocked();
        let applied = self.unsettled.iter().take_while(|_| has_rollbacks);
        let omissions = applied.filter_map(|(key, slot)| {
            let winner = slot.missing.first().filter(|missing| missing.is_winner)?;
            (winner.state == ContributionState::Unavailable).then(|| (key.clone(), winner.order))
        });
        self.job_omissions = omissions.collect();
        // Only the discarded job may have kept these slots unsettled.
        self.update_slots(view, deferred_keys);
    }

    /// Notes that `set`, that of the last job, is published.
    pub fn record_publication(&mut self, view: PoolView<impl Payloads>, set: &ContributionSet) {
        (self.last_version, self.required, self.is_serving) =
            (Some(set.clone()), set.clone(), true);
        self.awaited_ids.clear();
        let mut job_values = std::mem::take(&mut self.job_values);
        for (key, slot) in &mut self.unsettled {
            let is_in_set = |value: &Value| value.get_id().is_some_and(|id| set.contains_id(&id));
            if let Some(value) = slot.unpublished_winner.take().filter(is_in_set) {
                job_values.entry(key.clone()).or_insert(value);
            }
            // A job can apply a cancellation before the slot has an entry.
            let is_cancelled = |id| !set.contains_id(&id) && view.set.is_cancelled(&id, key);
            if slot.published.get_id().is_some_and(is_cancelled) {
                job_values
                    .entry(key.clone())
                    .or_insert(Value { selection: None, ..slot.published });
            }
        }
        for (key, value) in &job_values {
            self.unsettled.entry(key.clone()).and_modify(|slot| {
                slot.max_previous_order = slot.max_previous_order.max(slot.published.order);
                slot.published = *value;
            });
            // A predecessor that stands in for an unavailable winner stays when that begins to arrive.
            let emptied_order = self.emptied_orders.get_mut(key);
            if let Some(order) = emptied_order.filter(|_| value.selection.is_some()) {
                *order = value.order.min(*order);
            }
            self.record_empty_value(key, *value);
        }
        // Their rollbacks are published, so each of them enters its slot as soon as it arrives.
        let mut omissions = std::mem::take(&mut self.job_omissions);
        omissions.retain(|(key, order)| {
            let slot = self.unsettled.get_mut(key).filter(|slot| slot.max_previous_order < *order);
            slot.map(|slot| slot.max_previous_order = *order).is_some()
        });
        // A blocker that only a first version has ends here.
        let keys = job_values.into_keys().chain(self.blockers.keys().cloned());
        let keys = keys.chain(omissions.into_iter().map(|(key, _)| key));
        let dependent = self.unsettled.iter().filter(|(_, slot)| slot.depends_on_publication);
        let keys = keys.chain(dependent.map(|(key, _)| key.clone()));
        self.update_slots(view, keys.collect());
    }
}

/// The evaluation.
impl Slots {
    fn record_empty_value(&mut self, key: &SlotKey, value: Value) {
        if value.selection.is_none() && value.order != SlotOrder::default() {
            let emptied_order = self.emptied_orders.entry(key.clone()).or_default();
            *emptied_order = value.order.max(*emptied_order);
        }
    }

    /// Returns the slot's entry. If it is settled, `winner` is the value that it was settled with.
    fn unsettle_slot(&mut self, now: Duration, key: &SlotKey, winner: Value) -> &mut UnsettledSlot {
        if !self.unsettled.contains_key(key) {
            let is_published = |selection: &Selection| {
                let last_version = self.last_version.as_ref();
                last_version.is_some_and(|set| set.contains_id(&selection.contribution_id))
            };
            let published = Value { selection: winner.selection.filter(is_published), ..winner };
            self.record_empty_value(key, published);
            let precedes_rollback = self.rollback_time == Some(now);
            let slot = UnsettledSlot {
                published,
                next: winner,
                unpublished_winner: (published != winner).then_some(winner),
                start_time: now,
                precedes_rollback,
                ..Default::default()
            };
            self.unsettled.insert(key.clone(), slot);
        }
        self.unsettled.get_mut(key).expect("the slot has an entry")
    }

    /// Returns the slots whose decision may depend on the contribution.
    fn unsettle_contribution(
        &mut self,
        view: PoolView<impl Payloads>,
        id: &Hash,
    ) -> BTreeSet<SlotKey> {
        self.affected_ids.insert(*id);
        let mut keys = view.set.list_slots(id);
        for key in &keys {
            let winner = view.get_winner(key);
            if winner.get_id() == Some(*id) {
                self.unsettle_slot(view.now, key, winner);
            }
        }
        keys.retain(|key| self.unsettled.contains_key(key));
        for key in &keys {
            if let Some(older) = self.unsettled.get_mut(key).and_then(|it| it.older_values.as_mut())
            {
                older.update_contribution(view, key, *id);
            }
        }
        keys
    }

    fn is_required(&self, id: &Hash) -> bool {
        self.required.contains_id(id) || self.awaited_ids.contains(id)
    }

    /// Returns whether the last version has the contribution through the slot `key`, or only through
    /// an implicit slot out of which the unpublished write with `order` has moved it.
    fn is_served_by(&self, set: &OrSet, key: &SlotKey, id: Hash, order: SlotOrder) -> bool {
        let has_published = |key: &SlotKey| {
            let slot = self.unsettled.get(key);
            let selection =
                slot.map_or_else(|| set.get_selection(key), |it| it.published.selection);
            selection.is_some_and(|selection| selection.contribution_id == id)
        };
        has_published(key)
            || self.unsettled[key].published.order < order
                && self.last_version.as_ref().is_some_and(|version| version.contains_id(&id))
                && !set.list_memberships(&id).iter().any(|other| has_published(&other.slot))
    }

    fn get_last_version(&self, slot: &UnsettledSlot) -> LastVersion {
        if self.is_serving {
            LastVersion::Served
        } else if self.last_version.is_some() && slot.published.selection.is_none() {
            LastVersion::LacksSlot
        } else {
            LastVersion::MayHaveSlot
        }
    }

    fn is_rollback_blocked(&self) -> bool {
        !self.rollback_blockers.is_empty() || self.earlier_writes.get_start_time().is_some()
    }

    /// Reevaluates `keys`, and every slot if that blocks or unblocks the pending rollbacks.
    fn update_slots(&mut self, view: PoolView<impl Payloads>, mut keys: BTreeSet<SlotKey>) {
        loop {
            let is_rollback_blocked = self.is_rollback_blocked();
            keys.iter().for_each(|key| self.update_slot(view, key, is_rollback_blocked));
            if is_rollback_blocked == self.is_rollback_blocked() {
                break;
            }
            keys = self.unsettled.keys().cloned().collect();
        }
        for key in keys {
            let slot = &self.unsettled[&key];
            // A plain push has no write that a client could wait for.
            let is_published =
                !self.changed.contains(&key) || view.set.get_head_write(&key).is_none();
            if is_published
                && slot.missing.is_empty()
                && slot.next.order == view.get_winner(&key).order
                && !self.job_values.contains_key(&key)
            {
                self.changed.remove(&key);
                self.unsettled.remove(&key);
            }
        }
    }

    fn update_slot(
        &mut self,
        view: PoolView<impl Payloads>,
        key: &SlotKey,
        is_rollback_blocked: bool,
    ) {
        let slot = self.unsettled.get_mut(key).expect("the slot has an entry");
        let winner_id = view.get_winner(key).get_id();
        let is_winner_unavailable = winner_id.is_some_and(|id| {
            view.get_state(&id, Some(slot.start_time)) == ContributionState::Unavailable
        });
        let mut history = view.list_values(key, slot.iter_known_values(), || {
            let older = slot.older_values.get_or_insert_with(|| OlderValues::new(view, key).into());
            let tracked_orders = slot.missing.iter().map(|it| it.order).chain(slot.initial_order);
            older.list_values(view, key, tracked_orders, is_winner_unavailable)
        });
        // The states of the earlier values would be derived from old records.
        let emptied_order = self.emptied_orders.get(key).copied().unwrap_or_default();
        let bound_index = history
            .iter()
            .position(|it| it.0.order >= emptied_order && view.is_lower_bound(key, *it));
        history.truncate(bound_index.map_or(usize::MAX, |index| index + 1));
        let slot = &self.unsettled[key];
        // A deactivation after a replacement keeps a payload, so it ends no wait for the successor.
        let mut depends_on_publication = false;
        let mut get_state = |id, order, start_time| {
            let is_served = || self.is_served_by(view.set, key, id, order);
            let is_deactivated = view.is_deactivated_in_slot(key, &id);
            depends_on_publication |= is_deactivated;
            if is_deactivated && (is_winner_unavailable || !is_served()) {
                return ContributionState::Retracted;
            }
            view.get_state(&id, start_time)
        };
        let values =
            Vec::from_iter(history.iter().enumerate().map(|(index, (value, is_rollback))| {
                let start_time = (index == 0).then_some(slot.start_time);
                let is_initial = !self.is_serving && slot.initial_order == Some(value.order);
                SlotValue {
                    order: value.order,
                    state: value.get_id().map(|id| get_state(id, value.order, start_time)),
                    is_required: value.get_id().map_or(is_initial, |id| self.is_required(&id))
                        && !Defect::DropBeforeFetch.is_active(),
                    is_pending_rollback: *is_rollback
                        && value.order > slot.published.order.max(slot.max_previous_order),
                }
            }));
        let input = SlotInput {
            values: &values,
            emptied_order,
            last_version: self.get_last_version(slot),
            is_rollback_blocked,
        };
        let mut decision = select_value(input);
        let skipped = history.iter().zip(&values).take(decision.index.unwrap_or(values.len()));
        for ((value, _), _) in skipped.filter(|(_, it)| it.is_pending_rollback && self.is_serving) {
            if let Some(id) = value.get_id().filter(|id| lacks_move(view, key, &history, *id)) {
                depends_on_publication = true;
                if slot.published.get_id() != Some(id)
                    && self.is_served_by(view.set, key, id, value.order)
                {
                    decision.blocker.get_or_insert(Blocker::Rollback);
                }
            }
        }
        let reached = decision.index.map_or(slot.published, |index| history[index].0);
        // An empty slot does not return to the order of an earlier deactivation, or the
        // contributions after that could appear once it has been served empty.
        let empty = Value { order: reached.order.max(slot.published.order), selection: None };
        let next = if decision.is_included { reached } else { empty };

        let get_id = |index: usize| history[index].0.get_id();
        let awaited_index = match decision.blocker {
            Some(Blocker::PendingPayload(index) | Blocker::RefusedPayload(index)) => Some(index),
            _ => None,
        };
        // If a team replaces payloads faster than they arrive, fetching only the winner would never
        // advance the slot. So the oldest one that is arriving is completed too.
        let end_index = decision.index.unwrap_or(values.len());
        let pending_indexes = (0..end_index).filter(|index| {
            values[*index].state == Some(ContributionState::Pending)
                && values[*index].order > slot.published.order
        });
        let oldest_index = (pending_indexes.clone())
            .rfind(|index| get_id(*index).is_some_and(|id| view.is_arriving(&id)));
        // A saturated node requests only one of these, and may change to that of its neighbors.
        let candidate_indexes = pending_indexes.filter(|index| {
            let payload_id = get_id(*index).and_then(|id| view.get_payload_id(&id));
            let deferral = payload_id.and_then(|id| view.node.get_deferral(&id));
            deferral.is_some_and(|is_deferred| !is_deferred || *index < MAX_DEFERRED_PAYLOADS)
        });
        let predecessor_indexes =
            BTreeSet::from_iter(list_fetched_predecessors(&values, end_index));
        let mut indexes = predecessor_indexes.clone();
        indexes.extend([0].into_iter().chain(awaited_index).chain(oldest_index));
        indexes.extend(candidate_indexes);
        let missing = indexes.into_iter().filter_map(|index| {
            let (state, id) = (values.get(index)?.state?, get_id(index)?);
            let (payload_id, is_winner) = (view.get_payload_id(&id), index == 0);
            let is_predecessor = predecessor_indexes.contains(&index) && !values[index].is_required;
            (!matches!(state, ContributionState::Held | ContributionState::Retracted)).then_some(
                MissingContribution {
                    id,
                    order: values[index].order,
                    payload_id,
                    is_winner,
                    is_predecessor,
                    state,
                },
            )
        });

        if let Some(blocker) = decision.blocker {
            let payload_id = awaited_index.and_then(get_id).and_then(|id| view.get_payload_id(&id));
            self.blockers.insert(key.clone(), (blocker, payload_id));
        } else {
            self.blockers.remove(key);
        }
        let missing = Vec::from_iter(missing);
        let missing_winner = missing.iter().find(|it| it.is_winner && slot.precedes_rollback);
        let is_awaited =
            missing_winner.is_some_and(|it| it.state != ContributionState::Unavailable);
        let precedes_rollback = missing_winner.is_some();
        set_membership(&mut self.rollback_blockers, key, is_awaited || blocks_rollback(input));
        set_membership(&mut self.changed, key, next != slot.published);
        let is_refused = missing.iter().any(|it| it.state == ContributionState::RefusedByDisk);
        set_membership(&mut self.refused_keys, key, is_refused);
        set_membership(&mut self.replaced_fetchers, key, missing.iter().any(|it| !it.is_winner));
        self.affected_ids.extend(slot.next.get_id().into_iter().chain(next.get_id()));
        let slot = self.unsettled.get_mut(key).expect("the slot has an entry");
        (slot.next, slot.missing, slot.precedes_rollback) = (next, missing, precedes_rollback);
        slot.depends_on_publication = depends_on_publication;
        slot.is_outpaced = oldest_index.is_some_and(|index| index >= 2);
    }
}

/// Returns whether `id` is a plain push that has left its implicit slot only through rollbacks of the
/// slot `key`. While those wait, no slot can show it, and its move to the slot has not arrived.
fn lacks_move(
    view: PoolView<impl Payloads>,
    key: &SlotKey,
    history: &[(Value, bool)],
    id: Hash,
) -> bool {
    let (set, implicit_key) = (view.set, SlotKey::for_implicit(key.team.clone(), id));
    *key != implicit_key
        && !view.is_retracted(&id)
        && set.get_head_write(&implicit_key).is_none()
        && set.list_slots(&id) == BTreeSet::from([implicit_key, key.clone()])
        && set
            .list_recent_writes(key)
            .iter()
            .all(|applied| set.is_rollback(applied.batch) || applied.write.previous_id != Some(id))
        && history.iter().all(|(value, is_rollback)| *is_rollback || value.get_id() != Some(id))
}

fn set_membership(keys: &mut BTreeSet<SlotKey>, key: &SlotKey, is_member: bool) {
    if is_member {
        keys.insert(key.clone());
    } else {
        keys.remove(key);
    }
}

/// The decisions.
impl Slots {
    /// Returns the set that the node has published since it started the pool.
    pub fn get_published(&self) -> Option<&ContributionSet> {
        self.last_version.as_ref().filter(|_| self.is_serving)
    }

    pub fn into_last_version(self) -> Option<ContributionSet> {
        self.last_version
    }

    /// Returns the contributions for which [`Self::get_next_entry`] may have changed since the last call.
    pub fn take_affected_ids(&mut self) -> BTreeSet<Hash> {
        std::mem::take(&mut self.affected_ids)
    }

    /// Returns the contribution with its weight, if the next version has it.
    pub fn get_next_entry(&self, set: &OrSet, id: &Hash) -> Option<Contribution> {
        let saved = set.get_saved_by_id(id)?;
        let get_selection = |key: &SlotKey| Some(self.unsettled.get(key)?.next.selection);
        Some(Contribution { weight: set.select_weight(*id, get_selection)?, ..saved.contribution })
    }

    /// Returns whether a slot permits no version now.
    pub fn is_blocked(&self) -> bool {
        self.blockers.values().any(|(blocker, _)| {
            *blocker != Blocker::InitialRollback || self.find_refused_rollback_payload().is_none()
        })
    }

    /// Iterates over the pending payloads without which no version is permitted, each with when its
    /// slot's timeout started. `None` stands for a missing record. It visits only the first page of slots, which
    /// the later ones enter as payloads arrive.
    pub fn iter_blocking_payloads(&self) -> impl Iterator<Item = (Option<PayloadId>, Duration)> {
        let has_rollback = (self.blockers.values().take(MONITORED_PAGE_LENGTH))
            .any(|(blocker, _)| matches!(blocker, Blocker::Rollback | Blocker::InitialRollback));
        let rollback_keys = self.rollback_blockers.iter().filter(move |_| has_rollback);
        let keys = self.blockers.keys().chain(rollback_keys).take(MONITORED_PAGE_LENGTH);
        let payloads = keys.flat_map(|key| {
            let slot = &self.unsettled[key];
            let pending = slot.missing.iter().filter(|it| it.state == ContributionState::Pending);
            pending.map(|missing| (missing.payload_id, slot.start_time))
        });
        let records_time = self.earlier_writes.get_start_time().filter(|_| has_rollback);
        payloads.chain(records_time.map(|time| (None, time)))
    }

    fn find_refused_rollback_payload(&self) -> Option<PayloadId> {
        (self.refused_keys.iter().filter(|key| self.rollback_blockers.contains(key)))
            .flat_map(|key| &self.unsettled[key].missing)
            .find(|missing| missing.state == ContributionState::RefusedByDisk)?
            .payload_id
    }

    /// Returns a payload without which no version is permitted, and that the node's disk refuses.
    pub fn find_refused_payload(&self) -> Option<PayloadId> {
        self.refused_keys.first()?;
        self.blockers.values().find_map(|(blocker, payload_id)| match blocker {
            Blocker::PendingPayload(_) | Blocker::InitialRollback => None,
            Blocker::RefusedPayload(_) => *payload_id,
            Blocker::Rollback => self.find_refused_rollback_payload(),
        })
    }

    /// Returns whether the node fetches the contribution's payload for a slot.
    pub fn is_fetching(&self, set: &OrSet, id: &Hash) -> bool {
        !self.unsettled.is_empty()
            && (set.list_slots(id).iter().filter_map(|key| self.unsettled.get(key)))
                .any(|slot| slot.missing.iter().any(|missing| missing.id == *id))
    }

    /// Iterates over the contributions other than winners that the node fetches, each with whether
    /// that is only because its slot's winner is unavailable.
    pub fn iter_fetched_replaced_ids(&self) -> impl Iterator<Item = (Hash, bool)> {
        let missing = self.replaced_fetchers.iter().flat_map(|key| &self.unsettled[key].missing);
        missing.filter(|it| !it.is_winner).map(|it| (it.id, it.is_predecessor))
    }

    /// Iterates over the slots that fetch several payloads although their winner may still arrive.
    pub fn iter_backlogs(&self) -> impl Iterator<Item = SlotBacklog> {
        let slots = self.replaced_fetchers.iter().map(|key| &self.unsettled[key]);
        slots.filter(|slot| slot.missing.len() > 1).map(|slot| {
            let pending = (slot.missing.iter())
                .filter(|it| it.state == ContributionState::Pending && !it.is_predecessor);
            let payload_ids = pending.filter_map(|missing| missing.payload_id).collect();
            SlotBacklog { payload_ids, is_outpaced: slot.is_outpaced }
        })
    }

    /// Returns whether the next value of a slot is not the published one.
    pub fn has_unpublished_values(&self) -> bool {
        !self.changed.is_empty() || !self.job_values.is_empty()
    }

    /// Returns the write up to which the published version has the slot.
    pub fn get_published_write<'a>(
        &self,
        set: &'a OrSet,
        key: &SlotKey,
    ) -> Option<&'a AppliedWrite> {
        let write = match self.unsettled.get(key).map(|slot| slot.published) {
            Some(value) => set.find_slot_write(key, value.order, value.get_id()),
            None => set.get_head_write(key),
        };
        write.map(|write| &**write).filter(|_| self.is_serving)
    }

    /// Lists the slots whose heads the published version may lack.
    pub fn list_unsettled_keys(&self) -> Vec<SlotKey> {
        self.unsettled.keys().cloned().collect()
    }

    /// Returns whether the published version reflects `write`, which must have been applied, or a
    /// later write of its slot.
    pub fn is_write_published(&self, write: &AppliedWrite) -> bool {
        let slot = self.unsettled.get(&write.write.slot);
        self.is_serving && slot.is_none_or(|slot| slot.published.order >= write.order)
    }
}
