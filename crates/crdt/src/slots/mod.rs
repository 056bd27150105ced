//! Slots: registers that select which contributions of the observed-remove set are live.
//!
//! A slot's **head** is its highest-ordered write. A write is ordered directly after the head that
//! it observed, so the order respects causality without a clock, even if records are missing.

mod batches;
mod history;
mod write;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::RangeInclusive,
    sync::Arc,
};

use mergemesh_types::{Hash, Weight};
pub use write::{
    Keep, SlotAction, SlotBatchPart, SlotKey, SlotName, SlotOrder, SlotWrite, Stage, split_batch,
};

pub use self::batches::{BatchKey, BatchPrefix, derive_rollback_id};
pub(crate) use self::write::split_batch_with_details;
use self::{batches::Batches, history::History};
use crate::Record;

/// How many of a slot's highest-ordered writes are indexed. A node that lacks the head's payload
/// looks among them first for one that it holds.
const RECENT_WRITE_COUNT: usize = 64;

type IdPrefix = [u8; 8];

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
    /// In descending order: each slot's [`RECENT_WRITE_COUNT`] highest writes, of which the first is
    /// the head, and the highest one that emptied the slot.
    recent_writes: BTreeMap<Arc<SlotKey>, Vec<Arc<AppliedWrite>>>,
    /// The contributions that each slot's other writes have selected. Every replacement adds one for
    /// good, so only the prefixes of their ids are stored.
    older_id_prefixes: BTreeMap<Arc<SlotKey>, BTreeSet<IdPrefix>>,
    /// By contribution id. A contribution that only a plain push has selected has no entry.
    /// A history is boxed, since up to half of the table is empty.
    histories: HashMap<Hash, Box<History>>,
    pub batches: Batches,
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

/// Returns the write that is no longer among `writes`, or has not become one of them.
fn insert_recent_write(
    writes: &mut Vec<Arc<AppliedWrite>>,
    applied: &Arc<AppliedWrite>,
) -> Option<Arc<AppliedWrite>> {
    let index = writes.partition_point(|other| other.is_higher_than(Some(applied)));
    if applied.is_higher_than(writes.get(index)) {
        writes.reserve_exact(1);
        writes.insert(index, applied.clone());
    }
    let emptying_index = writes.iter().position(|write| write.get_selection().is_none());
    let older_index = (RECENT_WRITE_COUNT..writes.len()).find(|it| Some(*it) != emptying_index)?;
    Some(writes.remove(older_index))
}

impl Slots {
    /// Applies a write of `record`, whose batch must be complete.
    pub fn apply_write(&mut self, applied: &Arc<AppliedWrite>, record: &Record) {
        let write = &applied.write;
        let slot = (self.recent_writes.get_key_value(&write.slot))
            .map_or_else(|| Arc::new(write.slot.clone()), |(slot, _)| slot.clone());
        let older =
            insert_recent_write(self.recent_writes.entry(slot.clone()).or_default(), applied);
        if let Some(selection) = older.and_then(|older| older.get_selection()) {
            let prefix = *selection.contribution_id.0.first_chunk().expect("a hash has 32 bytes");
            self.older_id_prefixes.entry(slot.clone()).or_default().insert(prefix);
        }
        self.histories
            .entry(write.contribution_id)
            .or_default()
            .apply_write(&slot, applied, record);
        if let Some(previous_id) = write.previous_id {
            let history = self.histories.entry(previous_id).or_default();
            history.apply_replacement(&slot, write.observed_head, record.get_timestamp_ms());
        }
    }

    pub fn apply_keep(&mut self, record: &Record, contribution_id: Hash) {
        self.histories.entry(contribution_id).or_default().apply_keep(record);
    }

    pub fn get_head(&self, slot: &SlotKey) -> Option<&Arc<AppliedWrite>> {
        self.list_recent_writes(slot).first()
    }

    pub fn list_recent_writes(&self, slot: &SlotKey) -> &[Arc<AppliedWrite>] {
        self.recent_writes.get(slot).map_or(&[], Vec::as_slice)
    }

    /// Iterates over ranges that contain the ids which the slot's older writes have selected.
    pub fn iter_older_id_ranges(
        &self,
        slot: &SlotKey,
    ) -> impl Iterator<Item = RangeInclusive<Hash>> {
        let extend_prefix = |prefix: &IdPrefix, byte| {
            Hash(std::array::from_fn(|index| prefix.get(index).copied().unwrap_or(byte)))
        };
        let prefixes = self.older_id_prefixes.get(slot).into_iter().flatten();
        prefixes.map(move |prefix| extend_prefix(prefix, 0)..=extend_prefix(prefix, u8::MAX))
    }

    pub fn iter_heads(&self) -> impl Iterator<Item = &Arc<AppliedWrite>> {
        self.recent_writes.values().filter_map(|writes| writes.first())
    }

    pub fn get_history(&self, contribution_id: &Hash) -> Option<&History> {
        self.histories.get(contribution_id).map(Box::as_ref)
    }
}
