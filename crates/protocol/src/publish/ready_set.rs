//! The contributions that the next merge of a pool includes.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_types::{Contribution, ContributionSet, Hash, PayloadId, SetDifference};

#[derive(Default)]
pub(super) struct ReadySet {
    /// The set of the last job.
    merged: ContributionSet,
    /// How the ready set differs from `merged`, by contribution id.
    changes: BTreeMap<Hash, Option<Contribution>>,
    /// The ids in `merged` that were retracted, lost or found invalid, so it must not be published.
    removed_ids: BTreeSet<Hash>,
    /// Payloads that match their hash but not the base. Every node leaves out the same ones.
    invalid_payloads: BTreeSet<PayloadId>,
    /// Payloads that left the set, with the first job that does not include them.
    retired_payloads: BTreeMap<PayloadId, u64>,
}

impl ReadySet {
    /// Returns the set of the last job.
    pub fn get_merged(&self) -> &ContributionSet {
        &self.merged
    }

    pub fn contains_id(&self, id: &Hash) -> bool {
        self.changes.get(id).map_or_else(|| self.merged.contains_id(id), Option::is_some)
    }

    fn find_entry(&self, id: &Hash) -> Option<Contribution> {
        self.changes.get(id).copied().unwrap_or_else(|| self.merged.find_contribution(id).copied())
    }

    /// Lists the ids whose entries in the ready set are not those in `other`.
    pub fn list_differing_ids(&self, other: &ContributionSet) -> BTreeSet<Hash> {
        let SetDifference { added, removed } = other.compute_difference(&self.merged);
        let ids = added.iter().chain(&removed).map(|entry| entry.contribution_id);
        let ids = ids.chain(self.changes.keys().copied());
        ids.filter(|id| self.find_entry(id).as_ref() != other.find_contribution(id)).collect()
    }

    pub fn is_excluded(&self, payload_id: &PayloadId) -> bool {
        self.invalid_payloads.contains(payload_id)
    }

    pub fn count_changes(&self) -> usize {
        self.changes.len()
    }

    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    /// Returns whether the set of the last job must not be published.
    pub fn has_removal(&self) -> bool {
        !self.removed_ids.is_empty()
    }

    /// Inserts, updates or drops the entry of `id`. The set of the last job stays valid.
    pub fn set_entry(&mut self, id: Hash, contribution: Option<Contribution>) {
        let contribution =
            contribution.filter(|entry| !self.invalid_payloads.contains(&entry.get_payload_id()));
        if self.merged.find_contribution(&id) == contribution.as_ref() {
            self.changes.remove(&id);
        } else {
            self.changes.insert(id, contribution);
        }
        if contribution.is_some() {
            self.removed_ids.remove(&id);
        }
    }

    /// Drops an entry that must not be published. Returns whether the set of the last job has it.
    pub fn remove_entry(&mut self, id: Hash) -> bool {
        self.set_entry(id, None);
        let is_merged = self.merged.contains_id(&id);
        self.removed_ids.extend(is_merged.then_some(id));
        is_merged
    }

    /// Leaves the payload out for good. Returns whether it was included until now.
    pub fn exclude_payload(&mut self, payload_id: PayloadId) -> bool {
        if !self.invalid_payloads.insert(payload_id) {
            return false;
        }
        let invalid = self.merged.iter().find(|entry| entry.get_payload_id() == payload_id);
        if let Some(id) = invalid.map(|entry| entry.contribution_id) {
            self.remove_entry(id);
        }
        true
    }

    /// Makes the ready set that of job `job_number`, except that the job has `entries` instead of the
    /// ready set's. The ready set keeps its own for the next job.
    pub fn apply_changes(
        &mut self,
        job_number: u64,
        entries: &BTreeMap<Hash, Option<Contribution>>,
    ) {
        let deferred = Vec::from_iter(entries.keys().map(|id| (*id, self.find_entry(id))));
        entries.iter().for_each(|(id, entry)| self.set_entry(*id, *entry));
        let changes = std::mem::take(&mut self.changes);
        self.removed_ids.clear();
        for previous in changes.keys().filter_map(|id| self.merged.find_contribution(id)) {
            self.retired_payloads.insert(previous.get_payload_id(), job_number);
        }
        self.merged.apply_changes(changes.keys().copied(), changes.values().flatten().copied());
        deferred.into_iter().for_each(|(id, entry)| self.set_entry(id, entry));
    }

    /// Forgets the payloads that had left the set when job `job_number` started.
    pub fn drop_retired_payloads(&mut self, job_number: u64) {
        self.retired_payloads.retain(|_, first_job| *first_job > job_number);
    }

    /// Returns whether a merge may have to subtract the payload, which has left the set or changed.
    pub fn may_subtract_payload(&self, payload_id: &PayloadId) -> bool {
        let mut leaving = self.changes.keys().filter_map(|id| self.merged.find_contribution(id));
        self.retired_payloads.contains_key(payload_id)
            || leaving.any(|entry| entry.get_payload_id() == *payload_id)
    }
}
