//! Slots: registers that select which contributions of the observed-remove set are live.
//!
//! A slot's **head** is its highest-ordered write. A write is ordered directly after the head that
//! it observed, so the order respects causality without a clock, even if records are missing.

mod batches;
mod history;
mod older;

use std::{collections::BTreeMap, sync::Arc};

use mergemesh_types::{Hash, Weight};
use serde::{Deserialize, Serialize};

pub use self::batches::BatchKey;
pub(crate) use self::older::get_rank;
use self::{batches::Batches, history::History, older::OlderSelections};
use crate::{
    Record, SlotAction, SlotKey, SlotOrder, SlotWrite,
    lazy_map::{Cache, LazyMap},
    sorted_set::ShortId,
};

/// How many of a slot's highest-ordered writes are indexed. A node that lacks the head's payload
/// looks among them first for one that it holds.
pub(crate) const RECENT_WRITE_COUNT: usize = 64;

/// A write whose batch is complete.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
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

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Slots {
    /// In descending order: each slot's [`RECENT_WRITE_COUNT`] highest writes, of which the first is
    /// the head, and the highest one that emptied the slot.
    recent_writes: BTreeMap<Arc<SlotKey>, Vec<Arc<AppliedWrite>>>,
    older_selections: BTreeMap<Arc<SlotKey>, OlderSelections>,
    /// By contribution id. A contribution that only a plain push has selected has no entry.
    histories: LazyMap<History>,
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
    // Most writes are the highest, and each other comparison is a cache miss.
    let index = match applied.is_higher_than(writes.first()) {
        true => 0,
        false => writes.partition_point(|other| other.is_higher_than(Some(applied))),
    };
    if applied.is_higher_than(writes.get(index)) {
        writes.reserve_exact(1);
        writes.insert(index, applied.clone());
    }
    let is_emptying = |write: &Arc<AppliedWrite>| write.get_selection().is_none();
    let older_index = (RECENT_WRITE_COUNT..writes.len())
        .find(|index| !is_emptying(&writes[*index]) || writes[..*index].iter().any(is_emptying))?;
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
        if let Some(older) = older.filter(|older| older.get_selection().is_some()) {
            self.older_selections.entry(slot.clone()).or_default().insert_selection(&older);
        }
        let history = self.histories.get_or_insert(write.contribution_id, record, History::default);
        history.apply_write(&slot, applied, record);
        if let Some(previous_id) = write.previous_id {
            let history = self.histories.get_or_insert(previous_id, record, History::default);
            history.apply_replacement(&slot, write.observed_head, record.get_timestamp_ms());
        }
    }

    pub fn apply_keep(&mut self, record: &Record, contribution_id: Hash) {
        self.histories.get_or_insert(contribution_id, record, History::default).apply_keep(record);
    }

    pub fn list_caches(&mut self) -> [&mut dyn Cache; 2] {
        [&mut self.histories, self.batches.get_cache()]
    }

    pub fn get_head(&self, slot: &SlotKey) -> Option<&Arc<AppliedWrite>> {
        self.list_recent_writes(slot).first()
    }

    pub fn list_recent_writes(&self, slot: &SlotKey) -> &[Arc<AppliedWrite>] {
        self.recent_writes.get(slot).map_or(&[], Vec::as_slice)
    }

    pub fn get_older_selections(&self, slot: &SlotKey) -> Option<&OlderSelections> {
        self.older_selections.get(slot)
    }

    pub fn iter_heads(&self) -> impl Iterator<Item = &Arc<AppliedWrite>> {
        self.recent_writes.values().filter_map(|writes| writes.first())
    }

    pub fn iter_history_ids(&self, short_id: ShortId) -> impl Iterator<Item = &Hash> {
        self.histories.iter_group(short_id).map(|(id, _)| id)
    }

    pub fn get_history(&self, contribution_id: &Hash) -> Option<&History> {
        self.histories.get(contribution_id)
    }
}
