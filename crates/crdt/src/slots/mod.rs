//! Slots: registers that select which contributions of the observed-remove set are live.
//!
//! A slot's **head** is its highest-ordered write. A write is ordered directly after the head that
//! it observed, so the order respects causality without a clock, even if records are missing.

mod write;

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use mergemesh_types::{Hash, Weight};
pub use write::{
    Keep, SlotAction, SlotBatchPart, SlotKey, SlotName, SlotOrder, SlotWrite, Stage, split_batch,
};

use crate::{Operation, Record};

/// Identifies the writes that take effect together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchKey {
    pub write_id: Hash,
    batch_id: Hash,
    part_count: u32,
}

/// A write whose batch is complete.
#[derive(Debug, PartialEq, Eq)]
pub struct AppliedWrite {
    pub order: SlotOrder,
    pub batch: BatchKey,
    pub write: SlotWrite,
}

/// What a slot selects. A plain push has the lowest order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Selection {
    pub contribution_id: Hash,
    pub weight: Weight,
    pub order: SlotOrder,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Slots {
    heads: BTreeMap<SlotKey, Arc<AppliedWrite>>,
    /// By contribution id. A contribution that only a plain push has selected has no entry.
    histories: HashMap<Hash, History>,
    /// The part index and the record of each part that has arrived, in ascending order.
    batches: BTreeMap<BatchKey, Vec<(u32, Record)>>,
}

/// What the slot records say about one contribution. Every list is sorted.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct History {
    /// Each slot with a write that names the contribution, and its last write to the contribution.
    pub slots: Vec<(SlotKey, Option<Arc<AppliedWrite>>)>,
    /// The heads that another contribution has replaced, each with the time of that write.
    replaced_heads: Vec<(Hash, u64)>,
    pub keep_records: Vec<Record>,
}

impl AppliedWrite {
    pub fn get_selection(&self) -> Option<Selection> {
        let SlotWrite { action, contribution_id, weight, .. } = self.write;
        let selection = Selection { contribution_id, weight, order: self.order };
        (action == SlotAction::Select).then_some(selection)
    }

    /// Two attempts of a rollback may share a write, so the batch breaks the tie.
    fn is_higher_than(&self, other: Option<&Arc<Self>>) -> bool {
        other.is_none_or(|other| (self.order, self.batch) > (other.order, other.batch))
    }
}

/// Returns the value of `key` in a sorted list, which grows by one entry at a time to save memory.
fn get_or_insert<'a, K: Clone + Ord, V: Default>(list: &'a mut Vec<(K, V)>, key: &K) -> &'a mut V {
    let index = list.binary_search_by(|entry| entry.0.cmp(key)).unwrap_or_else(|index| {
        list.reserve_exact(1);
        list.insert(index, (key.clone(), V::default()));
        index
    });
    &mut list[index].1
}

impl History {
    pub fn get_replacement_time_ms(&self, head: &Hash) -> Option<u64> {
        let index = self.replaced_heads.binary_search_by(|entry| entry.0.cmp(head)).ok()?;
        Some(self.replaced_heads[index].1)
    }

    pub fn is_kept(&self, head: &Hash) -> bool {
        self.keep_records.iter().any(|record| {
            matches!(record.decode_operation(), Some(Operation::Keep(keep)) if keep.heads.contains(head))
        })
    }
}

fn iter_distinct_parts(parts: &[(u32, Record)]) -> impl Iterator<Item = &Record> {
    parts.chunk_by(|left, right| left.0 == right.0).map(|attempts| &attempts[0].1)
}

fn is_complete(key: &BatchKey, parts: &[(u32, Record)]) -> bool {
    iter_distinct_parts(parts).count() == key.part_count as usize
}

fn decode_writes(
    batch: BatchKey,
    record: &Record,
) -> impl Iterator<Item = (Arc<AppliedWrite>, u64)> {
    let writes = match record.decode_operation() {
        Some(Operation::WriteSlots(part)) => part.writes,
        _ => Vec::new(),
    };
    writes.into_iter().map(move |write| {
        let order = write.compute_order(&batch.write_id);
        (Arc::new(AppliedWrite { order, batch, write }), record.get_timestamp_ms())
    })
}

impl Slots {
    /// Returns the writes that take effect with `record`, each with its timestamp.
    pub fn insert_part(
        &mut self,
        record: &Record,
        part: &SlotBatchPart,
    ) -> Vec<(Arc<AppliedWrite>, u64)> {
        let SlotBatchPart { write_id, batch_id, part_index, part_count, .. } = *part;
        if part_index >= part_count {
            return Vec::new();
        }
        let key = BatchKey { write_id, batch_id, part_count };
        let parts = self.batches.entry(key).or_default();
        let was_complete = is_complete(&key, parts);
        let sort_key = (part_index, record.get_sort_key());
        let Err(index) =
            parts.binary_search_by_key(&sort_key, |part| (part.0, part.1.get_sort_key()))
        else {
            return Vec::new();
        };
        parts.reserve_exact(1);
        parts.insert(index, (part_index, record.clone()));
        if was_complete {
            decode_writes(key, record).collect()
        } else if is_complete(&key, parts) {
            parts.iter().flat_map(|(_, record)| decode_writes(key, record)).collect()
        } else {
            Vec::new()
        }
    }

    pub fn apply_write(&mut self, applied: &Arc<AppliedWrite>, timestamp_ms: u64) {
        let write = &applied.write;
        if applied.is_higher_than(self.heads.get(&write.slot)) {
            self.heads.insert(write.slot.clone(), applied.clone());
        }
        let history = self.histories.entry(write.contribution_id).or_default();
        let last_write = get_or_insert(&mut history.slots, &write.slot);
        if applied.is_higher_than(last_write.as_ref()) {
            *last_write = Some(applied.clone());
        }
        if let Some(previous_id) = write.previous_id {
            let history = self.histories.entry(previous_id).or_default();
            get_or_insert(&mut history.slots, &write.slot);
            let time_ms = get_or_insert(&mut history.replaced_heads, &write.observed_head);
            *time_ms = timestamp_ms.max(*time_ms);
        }
    }

    pub fn apply_keep(&mut self, record: &Record, contribution_id: Hash) {
        let records = &mut self.histories.entry(contribution_id).or_default().keep_records;
        if let Err(index) =
            records.binary_search_by_key(&record.get_sort_key(), Record::get_sort_key)
        {
            records.insert(index, record.clone());
        }
    }

    pub fn get_head(&self, slot: &SlotKey) -> Option<&Arc<AppliedWrite>> {
        self.heads.get(slot)
    }

    pub fn iter_heads(&self) -> impl Iterator<Item = &Arc<AppliedWrite>> {
        self.heads.values()
    }

    pub fn get_history(&self, contribution_id: &Hash) -> Option<&History> {
        self.histories.get(contribution_id)
    }

    /// Iterates over one record of each part.
    pub fn iter_batch_records(&self, key: BatchKey) -> impl Iterator<Item = &Record> {
        self.batches.get(&key).into_iter().flat_map(|parts| iter_distinct_parts(parts))
    }

    /// Iterates over the complete batches of a request. Only a rollback's attempts may differ.
    pub fn iter_batches(&self, write_id: Hash) -> impl Iterator<Item = BatchKey> {
        let batches = self.batches.range(BatchKey { write_id, ..BatchKey::default() }..);
        (batches.take_while(move |(key, _)| key.write_id == write_id))
            .filter(|(key, parts)| is_complete(key, parts))
            .map(|(key, _)| *key)
    }

    pub fn iter_batch_writes(&self, key: BatchKey) -> impl Iterator<Item = Arc<AppliedWrite>> {
        let records = self.iter_batch_records(key);
        records.flat_map(move |record| decode_writes(key, record)).map(|(write, _)| write)
    }
}
