//! What the slot records say about one contribution.

use std::{cmp::Ordering, sync::Arc};

use mergemesh_types::{Hash, Weight};

use super::{AppliedWrite, BatchKey, batches::decode_position};
use crate::{
    Operation, Record, SlotAction, SlotKey, SlotOrder, derive_rollback_id,
    lazy_map::{DerivedValue, Group},
};

/// Bounds the records of a write, however often clients have repeated a deactivation or a staging.
const RECENT_KEEP_COUNT: usize = 64;

/// Every list is sorted.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct History {
    /// Each slot with a write that names the contribution, and its last write to the contribution.
    pub slots: Box<[(Arc<SlotKey>, Option<LastWrite>)]>,
    /// Every write to the contribution, by slot and order.
    pub writes: Box<[Arc<AppliedWrite>]>,
    /// The heads that another contribution has replaced, each with the time of that write.
    replaced_heads: Box<[(Hash, u64)]>,
    /// Few histories have any, so the others store only a null pointer.
    deselections: Option<Box<Deselections>>,
    pub keep_records: Box<[Record]>,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Deselections {
    /// The head that each `Deselect` has observed, after the write's id if it has leased no payload.
    heads: Box<[(Option<Hash>, Hash)]>,
    unleased: Box<[(Arc<SlotKey>, UnleasedRemovals)]>,
}

/// The deselections of one slot whose records are [`Record::is_unleased`].
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct UnleasedRemovals {
    pub orders: Box<[SlotOrder]>,
    /// The last of the slot's other writes to the contribution.
    pub last_other_write: Option<LastWrite>,
}

/// The part of a write that decides its contribution's status in the slot.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct LastWrite {
    pub order: SlotOrder,
    pub action: SlotAction,
    pub weight: Weight,
    pub record: Record,
}

impl LastWrite {
    pub fn get_batch(&self) -> BatchKey {
        decode_position(&self.record).0
    }

    /// Several attempts of a request may share a write, so their batches and records break the tie.
    fn replace_if_higher(&self, current: &mut Option<Self>) {
        let get_attempt = |write: &Self| (write.get_batch(), write.record.get_sort_key());
        let compare = |other: &Self| {
            self.order.cmp(&other.order).then_with(|| get_attempt(self).cmp(&get_attempt(other)))
        };
        if current.as_ref().is_none_or(|other| compare(other).is_gt()) {
            *current = Some(self.clone());
        }
    }
}

/// Returns the entry of a sorted list for which `compare` is equal, and creates it if there is none.
fn get_or_insert<T>(
    list: &mut Box<[T]>,
    compare: impl FnMut(&T) -> Ordering,
    create_entry: impl FnOnce() -> T,
) -> &mut T {
    let index = list.binary_search_by(compare).unwrap_or_else(|index| {
        let mut entries = std::mem::take(list).into_vec();
        entries.reserve_exact(1);
        entries.insert(index, create_entry());
        *list = entries.into();
        index
    });
    &mut list[index]
}

impl DerivedValue for History {
    fn replay_record(record: &Record, group: &mut Group<Self>) {
        let writes = match record.decode_operation() {
            Some(Operation::WriteSlots(part)) => part.writes,
            Some(Operation::Keep(keep)) => {
                let history = group.get_or_insert(keep.contribution_id, Self::default);
                return history.into_iter().for_each(|history| history.apply_keep(record));
            }
            _ => return,
        };
        let (batch, _) = decode_position(record);
        for write in writes {
            let previous = write.previous_id.and_then(|id| group.get_or_insert(id, Self::default));
            if let Some(history) = previous {
                let slot = Arc::new(write.slot.clone());
                history.apply_replacement(&slot, write.observed_head, record.get_timestamp_ms());
            }
            if let Some(history) = group.get_or_insert(write.contribution_id, Self::default) {
                let (slot, order) =
                    (Arc::new(write.slot.clone()), write.compute_order(&batch.write_id));
                history.apply_write(&slot, &Arc::new(AppliedWrite { order, batch, write }), record);
            }
        }
    }
}

impl History {
    fn insert_slot(&mut self, slot: &Arc<SlotKey>) -> &mut Option<LastWrite> {
        &mut get_or_insert(&mut self.slots, |entry| entry.0.cmp(slot), || (slot.clone(), None)).1
    }

    /// Notes a write of `record` whose contribution is this one.
    pub(super) fn apply_write(
        &mut self,
        slot: &Arc<SlotKey>,
        applied: &Arc<AppliedWrite>,
        record: &Record,
    ) {
        let key = (&**slot, applied.order, applied.batch);
        let compare = |it: &Arc<AppliedWrite>| (&it.write.slot, it.order, it.batch).cmp(&key);
        get_or_insert(&mut self.writes, compare, || applied.clone());
        let (action, weight) = (applied.write.action, applied.write.weight);
        let write = LastWrite { order: applied.order, action, weight, record: record.clone() };
        let is_unleased = action == SlotAction::Deselect && record.is_unleased();
        if action == SlotAction::Deselect {
            let is_rollback = derive_rollback_id(applied.batch.write_id) == applied.batch.write_id;
            let id = (is_rollback || is_unleased).then_some(applied.order.id);
            let entry = (id, applied.write.observed_head);
            let heads = &mut self.deselections.get_or_insert_default().heads;
            get_or_insert(heads, |other| other.cmp(&entry), || entry);
        }
        if is_unleased || self.get_unleased_removals(slot).is_some() {
            let last_other_write = self.get_last_write(slot).cloned();
            let removals = UnleasedRemovals { orders: Box::default(), last_other_write };
            let list = &mut self.deselections.get_or_insert_default().unleased;
            let (_, removals) =
                get_or_insert(list, |it| it.0.cmp(slot), || (slot.clone(), removals));
            if is_unleased {
                get_or_insert(&mut removals.orders, |it| it.cmp(&write.order), || write.order);
            } else {
                write.replace_if_higher(&mut removals.last_other_write);
            }
        }
        write.replace_if_higher(self.insert_slot(slot));
    }

    /// Notes that a write at `time_ms` has replaced `head`, which had this contribution.
    pub(super) fn apply_replacement(&mut self, slot: &Arc<SlotKey>, head: Hash, time_ms: u64) {
        self.insert_slot(slot);
        let entry =
            get_or_insert(&mut self.replaced_heads, |entry| entry.0.cmp(&head), || (head, 0));
        entry.1 = entry.1.max(time_ms);
    }

    pub(super) fn apply_keep(&mut self, record: &Record) {
        let compare = |other: &Record| other.get_sort_key().cmp(&record.get_sort_key());
        get_or_insert(&mut self.keep_records, compare, || record.clone());
    }

    pub fn has_slot(&self, slot: &SlotKey) -> bool {
        self.slots.binary_search_by(|entry| (*entry.0).cmp(slot)).is_ok()
    }

    pub fn iter_team_slots(&self, team: &str) -> impl Iterator<Item = &SlotKey> {
        let start = self.slots.partition_point(|(slot, _)| *slot.team < *team);
        self.slots[start..]
            .iter()
            .map(|(slot, _)| &**slot)
            .take_while(move |slot| slot.team == team)
    }

    pub fn get_last_write(&self, slot: &SlotKey) -> Option<&LastWrite> {
        let index = self.slots.binary_search_by(|entry| (*entry.0).cmp(slot)).ok()?;
        self.slots[index].1.as_ref()
    }

    pub fn get_unleased_removals(&self, slot: &SlotKey) -> Option<&UnleasedRemovals> {
        let list = &self.deselections.as_ref()?.unleased;
        Some(&list[list.binary_search_by(|entry| (*entry.0).cmp(slot)).ok()?].1)
    }

    pub fn get_replacement_time_ms(&self, head: &Hash) -> Option<u64> {
        let index = self.replaced_heads.binary_search_by(|entry| entry.0.cmp(head)).ok()?;
        Some(self.replaced_heads[index].1)
    }

    /// Returns the head that `write` has observed, if it is a `Deselect` without a lease, and none with
    /// a lease has observed that head too.
    pub fn find_rolled_back_head(&self, write: &LastWrite) -> Option<Hash> {
        let heads = &self.deselections.as_ref()?.heads;
        let index = heads.binary_search_by(|entry| entry.0.cmp(&Some(write.order.id))).ok()?;
        Some(heads[index].1).filter(|head| heads.binary_search(&(None, *head)).is_err())
    }

    /// Returns the time of a write that has replaced the contribution concurrently with the rollback
    /// of `write`. A rollback leases no payload that it removes, and that write permits an eviction.
    pub fn find_concurrent_replacement_time_ms(&self, write: &LastWrite) -> Option<u64> {
        let head = self.find_rolled_back_head(write)?;
        let time_ms = self.get_replacement_time_ms(&head)?;
        // A `Keep` names only the rollback that it has observed, so it counts for all of that head.
        let is_rollback_kept = (self.deselections.as_ref()?.heads.iter())
            .any(|(id, other)| *other == head && id.is_some_and(|id| self.is_kept(&id)));
        // An earlier release's rollback has no details, and what it has removed stays inactive.
        (!self.is_kept(&head) && !is_rollback_kept && !write.record.get_details().is_empty())
            .then_some(time_ms)
    }

    pub fn iter_kept_heads(&self) -> impl Iterator<Item = Hash> {
        self.keep_records.iter().flat_map(|record| match record.decode_operation() {
            Some(Operation::Keep(keep)) => keep.heads,
            _ => Vec::new(),
        })
    }

    /// Omits the older `Keep` records without heads, which only name their requests.
    pub fn iter_deciding_keeps(&self) -> impl Iterator<Item = &Record> {
        let older_count = self.keep_records.len().saturating_sub(RECENT_KEEP_COUNT);
        let (older, recent) = self.keep_records.split_at(older_count);
        let has_heads = |record: &&Record| matches!(record.decode_operation(), Some(Operation::Keep(keep)) if !keep.heads.is_empty());
        older.iter().filter(has_heads).chain(recent)
    }

    pub fn is_kept(&self, head: &Hash) -> bool {
        self.iter_kept_heads().any(|other| other == *head)
    }
}
