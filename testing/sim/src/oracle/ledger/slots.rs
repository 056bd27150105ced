//! The slots of one pool in the ledger: registers whose highest-ordered write selects a contribution.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use mergemesh_crdt::{
    Add, Keep, Record, RestrictionId, SlotAction, SlotBatchPart, SlotKey, SlotName, SlotWrite,
    derive_rollback_id,
};
use mergemesh_types::{Hash, Weight};

/// A request's write id, and the hash of the writes of one of its attempts.
pub(crate) type BatchId = (Hash, Hash);

/// The major number, the minor number and the id of a write.
pub(crate) type Order = (u64, u64, Hash);

type StoredValue = (Option<Hash>, Option<Arc<Write>>);

#[derive(Clone, Default)]
pub(crate) struct SlotLedger {
    parts: BTreeMap<BatchId, BTreeMap<u32, Vec<SlotWrite>>>,
    complete_batches: BTreeMap<BatchId, Vec<Arc<Write>>>,
    heads: BTreeMap<SlotKey, Arc<Write>>,
    /// For each slot with a head, what it has selected and by which write.
    values: BTreeMap<SlotKey, BTreeMap<Order, StoredValue>>,
    /// By contribution id, the writes that name it as their own or as the previous one.
    writes: BTreeMap<Hash, Vec<Arc<Write>>>,
    /// By contribution id, in ascending sort key order.
    pushes: BTreeMap<Hash, Vec<Arc<Push>>>,
    /// The contribution id and the former head of each deactivation after a replacement.
    kept_heads: BTreeSet<(Hash, Hash)>,
    /// By contribution id, the records that repeat a complete batch or a `Keep`, as a retry on another node does.
    repeat_counts: BTreeMap<Hash, usize>,
    /// The batches of which no record has leased the payloads that it deselects.
    unleased_batches: BTreeSet<BatchId>,
    /// The selections that were cancelled before a later write of their slot arrived.
    cancelled_winners: BTreeSet<(SlotKey, Hash)>,
    /// By payload hash, whether each restriction is lifted.
    pub(super) restrictions: BTreeMap<Hash, BTreeMap<RestrictionId, bool>>,
}

#[derive(Debug)]
pub(crate) struct Write {
    pub id: Hash,
    pub batch_id: BatchId,
    pub content: SlotWrite,
    observed_sequence: u32,
}

struct Push {
    sort_key: (u64, Hash),
    slot: SlotKey,
    weight: Weight,
    is_staged: bool,
    payload_hash: Hash,
    observed_sequence: u32,
}

/// A value that a slot's records give it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SlotValue<'a> {
    pub order: Order,
    pub selected_id: Option<Hash>,
    /// `None` for the initial value, and for a value that only the next write names.
    pub write: Option<&'a Write>,
}

impl Write {
    pub fn get_order(&self) -> Order {
        (self.content.major, self.content.minor, self.id)
    }

    pub fn is_rollback(&self) -> bool {
        derive_rollback_id(self.batch_id.0) == self.batch_id.0
    }

    pub fn get_selected_id(&self) -> Option<Hash> {
        (self.content.action == SlotAction::Select).then_some(self.content.contribution_id)
    }
}

impl SlotLedger {
    /// `staged_slot` is `None` for a push without a slot.
    pub(super) fn apply_push(
        &mut self,
        id: Hash,
        record: &Record,
        add: &Add,
        staged_slot: Option<SlotName>,
    ) {
        let is_staged = staged_slot.is_some();
        let name = staged_slot.unwrap_or(SlotName::Implicit(id));
        let slot = SlotKey { team: add.team.clone(), name };
        if let Some(values) = self.values.get_mut(&slot).filter(|_| !is_staged) {
            values.insert(Order::default(), (Some(id), None));
        }
        let pushes = self.pushes.entry(id).or_default();
        let (sort_key, observed_sequence) =
            (record.get_sort_key(), record.decode_observed_sequence().unwrap_or(0));
        let (weight, payload_hash) = (add.weight, add.payload.hash);
        pushes.push(
            Push { sort_key, slot, weight, is_staged, payload_hash, observed_sequence }.into(),
        );
        pushes.sort_by_key(|push| push.sort_key);
    }

    pub(super) fn apply_keep(&mut self, keep: Keep) {
        // Without heads, it stands for a repeated push, which a deletion may not have observed.
        if keep.heads.is_empty() {
            *self.repeat_counts.entry(keep.contribution_id).or_default() += 1;
        }
        for head in keep.heads {
            if !self.kept_heads.insert((keep.contribution_id, head)) {
                *self.repeat_counts.entry(keep.contribution_id).or_default() += 1;
            }
        }
    }

    pub(super) fn apply_batch_record(&mut self, record: &Record, part: SlotBatchPart) {
        let batch_id = (part.write_id, part.batch_id);
        if !record.is_unleased() {
            self.unleased_batches.remove(&batch_id);
        } else if !self.complete_batches.contains_key(&batch_id) {
            self.unleased_batches.insert(batch_id);
        }
        self.apply_part(part, record.decode_observed_sequence().unwrap_or(0));
    }

    pub fn apply_part(&mut self, part: SlotBatchPart, observed_sequence: u32) {
        let batch_id = (part.write_id, part.batch_id);
        if self.complete_batches.contains_key(&batch_id) {
            let ids = part
                .writes
                .iter()
                .flat_map(|it| it.previous_id.into_iter().chain([it.contribution_id]));
            return ids.for_each(|id| *self.repeat_counts.entry(id).or_default() += 1);
        }
        let parts = self.parts.entry(batch_id).or_default();
        parts.insert(part.part_index, part.writes);
        if parts.len() != part.part_count as usize {
            return;
        }
        let create_write = |content: SlotWrite| {
            Arc::new(Write {
                id: content.compute_order(&part.write_id).id,
                batch_id,
                content,
                observed_sequence,
            })
        };
        let parts = self.parts.remove(&batch_id).unwrap_or_default();
        let writes: Vec<_> = parts.into_values().flatten().map(create_write).collect();
        let is_head = |write: &&Arc<Write>| {
            self.get_head(&write.content.slot)
                .is_none_or(|head| head.get_order() < write.get_order())
        };
        let heads = writes
            .iter()
            .filter(is_head)
            .map(|head| (head.clone(), self.find_plain_predecessor(&head.content)));
        for (head, plain_id) in heads.collect::<Vec<_>>() {
            let slot = &head.content.slot;
            let previous_id = self.get_head(slot).and_then(Write::get_selected_id).or(plain_id);
            let cancelled_id = previous_id.filter(|id| self.is_cancelled(slot, *id));
            self.cancelled_winners.extend(cancelled_id.map(|id| (slot.clone(), id)));
            let values = self.values.entry(head.content.slot.clone()).or_default();
            let previous = self.heads.insert(head.content.slot.clone(), head.clone());
            // The plain push follows the previous head and every write that is concurrent with it.
            let order = previous.map_or_else(Order::default, |previous| {
                (previous.content.major, previous.content.minor, Hash([255; 32]))
            });
            if values.is_empty() || plain_id.is_some() && order < head.get_order() {
                values.insert(order, (plain_id, None));
            }
        }
        for write in &writes {
            let values = self.values.entry(write.content.slot.clone()).or_default();
            // Two attempts of a request can share a write. It belongs to the batch that came first.
            (values.entry(write.get_order()))
                .or_insert_with(|| (write.get_selected_id(), Some(write.clone())));
            let SlotWrite { contribution_id, previous_id, .. } = &write.content;
            for id in previous_id.iter().chain([contribution_id]) {
                self.writes.entry(*id).or_default().push(write.clone());
            }
        }
        self.complete_batches.insert(batch_id, writes);
    }

    /// Returns the plain push that `write` follows: that of its own implicit slot or, if the slot is
    /// empty, one whose move to the slot has not arrived.
    fn find_plain_predecessor(&self, write: &SlotWrite) -> Option<Hash> {
        let head = self.get_head(&write.slot);
        let own_id = match write.slot.name {
            SlotName::Implicit(id) if head.is_none() => Some(id),
            _ => None,
        };
        // The write has observed that push, even if another slot has absorbed it concurrently.
        let is_pushed = |id: &Hash| {
            let mut pushes = self.pushes.get(id).into_iter().flatten();
            pushes.any(|push| !push.is_staged && push.slot == write.slot)
        };
        let is_empty = head.is_none_or(|head| self.get_winner_id(head).is_none());
        own_id.filter(is_pushed).or(write.previous_id.filter(|id| {
            is_empty && self.iter_plain_pushes(*id).any(|push| push.slot.team == write.slot.team)
        }))
    }

    pub fn get_head(&self, slot: &SlotKey) -> Option<&Write> {
        self.heads.get(slot).map(Arc::as_ref)
    }

    pub fn get_head_id(&self, slot: &SlotKey) -> Hash {
        self.get_head(slot).map_or_else(|| slot.compute_initial_head(), |head| head.id)
    }

    /// Iterates over the write ids of the complete batches.
    pub fn iter_write_ids(&self) -> impl Iterator<Item = &Hash> {
        self.complete_batches.keys().map(|(write_id, _)| write_id)
    }

    pub fn iter_heads(&self) -> impl Iterator<Item = &Write> {
        self.heads.values().map(Arc::as_ref)
    }

    pub fn is_head(&self, write: &Write) -> bool {
        self.get_head(&write.content.slot).is_some_and(|head| head.id == write.id)
    }

    pub fn iter_batch(&self, batch_id: &BatchId) -> impl Iterator<Item = &Write> + use<'_> {
        self.complete_batches.get(batch_id).into_iter().flatten().map(Arc::as_ref)
    }

    /// Iterates over the writes of every complete attempt of a request.
    pub fn iter_request_writes(&self, write_id: Hash) -> impl Iterator<Item = &Write> {
        let range = (write_id, Hash([0; 32]))..=(write_id, Hash([255; 32]));
        self.complete_batches.range(range).flat_map(|(_, writes)| writes).map(Arc::as_ref)
    }

    /// Iterates over the writes that name the contribution as their own or as the previous one.
    pub fn iter_writes(&self, id: &Hash) -> impl Iterator<Item = &Write> + Clone + use<'_> {
        self.writes.get(id).into_iter().flatten().map(Arc::as_ref)
    }

    /// Counts the contribution's pushes, the writes that name it, and its deactivations.
    pub fn count_records(&self, id: Hash) -> usize {
        let kept_heads = self.kept_heads.range((id, Hash([0; 32]))..=(id, Hash([255; 32])));
        self.pushes.get(&id).map_or(0, Vec::len)
            + self.iter_writes(&id).count()
            + kept_heads.count()
    }

    /// Returns whether each push, write and kept head of contribution `id` is in one of `others`.
    pub fn are_records_in(&self, others: &[&Self], id: Hash) -> bool {
        let has_push = |push: &Arc<Push>| {
            let mut pushes = others.iter().filter_map(|other| other.pushes.get(&id)).flatten();
            pushes.any(|it| it.sort_key == push.sort_key)
        };
        let has_write = |write_id: Hash| {
            others.iter().any(|other| other.iter_writes(&id).any(|it| it.id == write_id))
        };
        let mut heads = self.kept_heads.range((id, Hash([0; 32]))..=(id, Hash([255; 32])));
        self.pushes.get(&id).into_iter().flatten().all(has_push)
            && self.iter_writes(&id).all(|write| has_write(write.id))
            && heads.all(|head| others.iter().any(|other| other.kept_heads.contains(head)))
    }

    pub fn get_repeat_counts(&self) -> &BTreeMap<Hash, usize> {
        &self.repeat_counts
    }

    /// Lists the slots with a write that names the contribution.
    pub fn list_slots(&self, id: &Hash) -> BTreeSet<&SlotKey> {
        self.iter_writes(id).map(|write| &write.content.slot).collect()
    }

    /// Iterates over the contribution's pushes, except those to an implicit slot that another slot
    /// of the team has absorbed.
    fn iter_pushes(&self, id: Hash) -> impl Iterator<Item = &Push> {
        let implicit_name = SlotName::Implicit(id);
        let pushes = self.pushes.get(&id).into_iter().flatten().map(Arc::as_ref);
        pushes.filter(move |push| {
            let mut slots = self.iter_writes(&id).map(|write| &write.content.slot);
            push.slot.name != implicit_name
                || !slots.any(|slot| slot.team == push.slot.team && slot.name != implicit_name)
        })
    }

    /// Iterates over the pushes that select the contribution in a slot without writes.
    fn iter_plain_pushes(&self, id: Hash) -> impl Iterator<Item = &Push> {
        self.iter_pushes(id).filter(move |push| {
            !push.is_staged
                && !self.heads.contains_key(&push.slot)
                && !self.is_restricted_after(id, push.observed_sequence)
        })
    }

    /// Returns whether an admin has deactivated the contribution's payload since `observed_sequence`.
    fn is_restricted_after(&self, id: Hash, observed_sequence: u32) -> bool {
        let push = self.pushes.get(&id).and_then(|pushes| pushes.first());
        push.is_some_and(|push| {
            self.get_activation_sequence(&push.payload_hash) > observed_sequence
        })
    }

    /// Returns twice the count of the payload's restrictions, minus 1 if one is not lifted.
    pub(super) fn get_activation_sequence(&self, payload_hash: &Hash) -> u32 {
        self.restrictions.get(payload_hash).map_or(0, |restrictions| {
            let is_restricted = restrictions.values().any(|is_lifted| !is_lifted);
            2 * restrictions.len() as u32 - u32::from(is_restricted)
        })
    }

    /// Returns what `head` selects, unless an admin's deactivation has cancelled that.
    pub fn get_winner_id(&self, head: &Write) -> Option<Hash> {
        head.get_selected_id().filter(|id| !self.is_restricted_after(*id, head.observed_sequence))
    }

    /// Returns whether the cancellation of `id` had emptied the slot when a later write arrived.
    pub fn was_cancelled_as_winner(&self, slot: &SlotKey, id: Hash) -> bool {
        self.cancelled_winners.contains(&(slot.clone(), id))
    }

    fn find_last_write(&self, slot: &SlotKey, id: Hash) -> Option<&Write> {
        let writes = self.iter_writes(&id);
        let own = writes.filter(|it| it.content.slot == *slot && it.content.contribution_id == id);
        own.max_by_key(|write| write.get_order())
    }

    /// Returns whether an admin's deactivation has cancelled the slot's last selection of `id`.
    pub fn is_cancelled(&self, slot: &SlotKey, id: Hash) -> bool {
        let pushes = self.pushes.get(&id).into_iter().flatten();
        let plain = pushes.filter(|push| !push.is_staged && push.slot == *slot);
        let sequence = match self.find_last_write(slot, id) {
            Some(write) => write.get_selected_id().map(|_| write.observed_sequence),
            None => plain.map(|push| push.observed_sequence).max(),
        };
        sequence.is_some_and(|sequence| self.is_restricted_after(id, sequence))
    }

    /// Lists the teams that have pushed the contribution, or have a write that names it as its own.
    pub fn list_teams(&self, id: Hash) -> BTreeSet<&str> {
        let pushes = self.pushes.get(&id).into_iter().flatten().map(|push| &push.slot);
        let writes = self.iter_writes(&id).map(|write| &write.content);
        let slots = writes
            .filter(|write| write.contribution_id == id && write.action != SlotAction::Vacate);
        pushes.chain(slots.map(|write| &write.slot)).map(|slot| slot.team.as_str()).collect()
    }

    /// Lists the slots that select the contribution.
    pub fn list_selecting_slots(&self, id: Hash) -> BTreeSet<&SlotKey> {
        let heads = self.iter_selecting_heads(id).map(|head| &head.content.slot);
        heads.chain(self.iter_plain_pushes(id).map(|push| &push.slot)).collect()
    }

    /// Returns whether a plain push selects the contribution in `slot` with `weight`.
    pub fn has_plain_push(&self, slot: &SlotKey, id: Hash, weight: Weight) -> bool {
        self.iter_plain_pushes(id).any(|push| push.slot == *slot && push.weight == weight)
    }

    pub fn get_plain_weight(&self, id: Hash) -> Option<Weight> {
        self.iter_plain_pushes(id).next().map(|push| push.weight)
    }

    /// Iterates over the heads of the slots that a push or a write of the contribution names.
    pub fn iter_own_heads(&self, id: Hash) -> impl Iterator<Item = &Write> {
        let slots = self.iter_pushes(id).map(|push| &push.slot).chain(self.list_slots(&id));
        slots.filter_map(|slot| self.get_head(slot))
    }

    pub fn iter_selecting_heads(&self, id: Hash) -> impl Iterator<Item = &Write> {
        let writes = self.iter_writes(&id);
        writes.filter(move |write| self.is_head(write) && self.get_winner_id(write) == Some(id))
    }

    /// Returns the weight of the highest-ordered write that selects the contribution, if one does.
    pub fn get_weight(&self, id: Hash) -> Option<Weight> {
        let head = self.iter_selecting_heads(id).max_by_key(|head| head.get_order());
        head.map(|head| head.content.weight).or_else(|| self.get_plain_weight(id))
    }

    /// Lists one write for each of the contribution's slots, which had observed its selection and
    /// replaced it. The list is empty if it is live, staged, deactivated or a loser in any slot.
    pub fn list_replacements(&self, id: Hash) -> Vec<&Write> {
        let writes = self.iter_writes(&id);
        if writes.clone().next().is_none() {
            return Vec::new();
        }
        let mut own_writes: Vec<_> =
            writes.clone().filter(|write| write.content.contribution_id == id).collect();
        own_writes.sort_by_key(|write| write.get_order());
        // By slot, the head that has last selected the contribution, or `None` if it is inactive.
        let mut selections = BTreeMap::new();
        for push in self.iter_pushes(id) {
            let selection = selections.entry(&push.slot).or_insert(None);
            *selection = selection.or((!push.is_staged).then(|| push.slot.compute_initial_head()));
        }
        let is_unleased = |write: &Write| self.unleased_batches.contains(&write.batch_id);
        let is_kept = |write: &Write| self.kept_heads.contains(&(id, write.id));
        let is_deactivated = |head: Hash| {
            own_writes.iter().any(|write| {
                (write.content.action, write.content.observed_head) == (SlotAction::Deselect, head)
                    && (!write.is_rollback() && !is_unleased(write) || is_kept(write))
            })
        };
        for write in &own_writes {
            match write.content.action {
                SlotAction::Deselect if is_unleased(write) && !is_kept(write) => {
                    if write.content.slot.name != SlotName::Implicit(id) {
                        selections.entry(&write.content.slot).or_insert(None);
                    }
                    continue;
                }
                // A rollback's removal yields to a concurrent replacement of the same head.
                SlotAction::Deselect if !is_deactivated(write.content.observed_head) => {
                    selections.insert(&write.content.slot, Some(write.content.observed_head))
                }
                SlotAction::Select => selections.insert(&write.content.slot, Some(write.id)),
                SlotAction::Deselect => selections.insert(&write.content.slot, None),
                SlotAction::Vacate => selections.remove(&write.content.slot),
            };
        }
        let find_replacement = |selection: Option<Hash>| {
            let head = selection.filter(|head| !self.kept_heads.contains(&(id, *head)))?;
            writes.clone().find(|write| {
                (write.content.observed_head, write.content.previous_id) == (head, Some(id))
            })
        };
        selections.into_values().map(find_replacement).collect::<Option<_>>().unwrap_or_default()
    }

    /// Returns whether a `Keep` names the contribution of `write` and the head that it has observed.
    pub fn has_keep(&self, write: &SlotWrite) -> bool {
        self.kept_heads.contains(&(write.contribution_id, write.observed_head))
    }

    /// Returns whether the contribution was deactivated after the slot's last write to it had been
    /// superseded, or concurrently.
    pub fn is_kept(&self, slot: &SlotKey, id: Hash) -> bool {
        let last = self.find_last_write(slot, id);
        let head = last.map_or_else(|| slot.compute_initial_head(), |write| write.id);
        head != self.get_head_id(slot)
            && (self.kept_heads.contains(&(id, head)) || self.is_cancelled(slot, id))
    }

    /// Lists what the records let the slot show instead of its head's selection, the latest first.
    pub fn list_predecessors(&self, slot: &SlotKey) -> Vec<(Order, Hash, Weight)> {
        let values = self.list_values(slot).into_iter().rev();
        let selections = values.map_while(|value| Some((value, value.selected_id?))).skip(1);
        let get_weight = |value: SlotValue, id: Hash| match value.write {
            Some(write) => Some(write.content.weight),
            None => {
                let mut pushes = self.pushes.get(&id).into_iter().flatten();
                Some(pushes.find(|push| !push.is_staged && push.slot == *slot)?.weight)
            }
        };
        (selections.filter(|(_, id)| !self.is_kept(slot, *id)))
            .filter_map(|(value, id)| Some((value.order, id, get_weight(value, id)?)))
            .collect()
    }

    /// Lists the values that the slot has had, in ascending order.
    pub fn list_values(&self, slot: &SlotKey) -> Vec<SlotValue<'_>> {
        let values = self.values.get(slot).into_iter().flatten();
        values
            .map(|(order, (selected_id, write))| SlotValue {
                order: *order,
                selected_id: write
                    .as_deref()
                    .filter(|it| self.is_head(it))
                    .map_or(*selected_id, |head| self.get_winner_id(head)),
                write: write.as_deref(),
            })
            .collect()
    }
}
