//! Checks of what nodes keep: inactive contributions always, and replaced ones for a period.

use std::collections::{BTreeMap, HashMap};

use super::{
    Check, Checker,
    registers::{Register, get_observation},
    slots::SlotRegisters,
};
use crate::{
    clock::{FOREVER, Micros, to_micros},
    record::{ShortHash, WriteKind},
    slots::{GuardedAction, ListedState},
};

/// Returns the start of the first write that may have observed `id` in its slot, and replaced it.
fn find_replacement_time(register: &Register, id: ShortHash) -> Micros {
    let selections: Vec<_> = register.writes.iter().filter(|w| w.value == Some(id)).collect();
    let replacements = register.writes.iter().filter(|write| {
        let (_, _, end) = get_observation(write.get_first());
        write.value.is_some_and(|other| other != id)
            && selections.iter().any(|own| own.get_first().time <= end && !own.shares_head(write))
    });
    replacements.map(|write| write.get_first().time).min().unwrap_or(FOREVER)
}

impl Checker<'_> {
    /// Returns the earliest time at which each contribution of a slot may have become `replaced`.
    pub(super) fn index_replacements(
        &self,
        registers: &SlotRegisters,
    ) -> HashMap<ShortHash, Micros> {
        let find_time = |&id: &ShortHash| {
            Some((id, find_replacement_time(&registers[&self.slots.get_slot(id)?], id)))
        };
        self.contributions.keys().filter_map(find_time).collect()
    }

    /// Returns true if the retention period of `id` may have ended by `time`, or `node` has needed
    /// space since the replacement.
    pub(super) fn may_be_evicted(&self, id: ShortHash, node: usize, time: Micros) -> bool {
        let start = self.replacement_times.get(&id).copied().unwrap_or(FOREVER) - self.tolerance;
        let period = to_micros(self.history.run.workload.replaced_retention);
        start <= time && self.faults.has_full_disk(node, start, time) || start + period <= time
    }

    /// Returns true if evictions may have left no replica that can supply `id` to `node`.
    pub(super) fn may_be_evicted_by_replicas(
        &self,
        id: ShortHash,
        node: usize,
        time: Micros,
    ) -> bool {
        let may_evict = |holder| self.may_be_evicted(id, holder, time);
        (0..self.history.nodes.len()).any(may_evict)
            && self.list_suppliers(id, node, time).all(may_evict)
    }

    /// Lists the replicas of `id` that have kept their disks, and that `node` reaches at `time`.
    pub(super) fn list_suppliers(
        &self,
        id: ShortHash,
        node: usize,
        time: Micros,
    ) -> impl Iterator<Item = usize> {
        let acknowledgements = self.get_push_acknowledgements(id).iter();
        let earlier = acknowledgements.filter(move |(_, end)| *end <= time);
        earlier.flat_map(move |(response, end)| {
            self.list_replica_nodes(response)
                .filter(move |&replica| self.can_supply(replica, node, *end, time))
        })
    }

    pub(super) fn check_listings(&self) {
        let mut pushes: BTreeMap<ShortHash, Vec<_>> = BTreeMap::new();
        for write in &self.history.guarded_writes {
            if let GuardedAction::Push(delta, _) | GuardedAction::Stage(delta, _) = write.action {
                pushes.entry(delta.get_contribution_id().into()).or_default().push(write);
            }
        }
        let mut first_entries = HashMap::new();
        for node in self.list_survivors().filter(|_| self.history.run.workload.has_mixed_writes) {
            let listing = self.history.listings.iter().rfind(|listing| listing.node == node);
            self.require(Check::CompleteHistory, listing.is_some(), || {
                format!("node {node} is not down, but has no listing")
            });
            let Some(listing) = listing else { continue };
            let entries: HashMap<_, _> =
                listing.contributions.iter().map(|entry| (entry.contribution_id, entry)).collect();
            for (&id, attempts) in &pushes {
                let (entry, is_saved) = (entries.get(&id), self.is_saved(attempts));
                let describe = || format!("node {node} lists {id:?} as {entry:?}");
                let summary = entry.map(|entry| (entry.state, entry.is_conflict));
                let (first_node, first) = *first_entries.entry(id).or_insert((node, summary));
                let state = summary.map(|(state, _)| state);
                let is_served = self.timelines[node].final_set.contains(&id);
                let is_consistent =
                    summary == first && is_served == (state == Some(ListedState::Live));
                self.require(Check::Convergence, is_consistent, || {
                    format!("{}, node {first_node} as {first:?}; served: {is_served}", describe())
                });
                if is_saved {
                    let is_retracted = self.was_requested(WriteKind::Retraction, id, listing.time);
                    let is_kept =
                        state.is_some_and(|s| s != ListedState::Retracted || is_retracted);
                    self.require(Check::NoLostWrite, is_kept, describe);
                }
                let may_be_replaced = self.replacement_times[&id] < FOREVER;
                match entry.map(|entry| (entry.state, entry.has_payload)) {
                    Some((ListedState::Replaced, _)) => {
                        self.require(Check::InactiveIsKept, may_be_replaced, describe);
                    }
                    Some((ListedState::Inactive, Some(has_payload))) if is_saved => {
                        self.require(Check::InactiveIsKept, has_payload, describe);
                    }
                    _ => {}
                }
            }
        }
    }
}
