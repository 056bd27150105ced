//! The restrictions of a payload's activation: an observed-remove set of admins' deactivations.
//!
//! Its **sequence** is twice the count of restrictions, minus 1 if one is not lifted. It only grows. So
//! once all records have arrived, it shows whether a selection has observed every restriction.

use std::collections::BTreeSet;

use mergemesh_types::{Hash, derive_contribution_id};
use serde::{Deserialize, Serialize};

use super::{ContributionChange, OrSet, SUPERSEDED_REVISION_COUNT};
use crate::{Record, RestrictionId};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Restrictions {
    active_ids: BTreeSet<RestrictionId>,
    lifted_ids: BTreeSet<RestrictionId>,
    /// In ascending order of their sequences and sort keys.
    records: Vec<(u32, Record)>,
}

impl Restrictions {
    fn apply_record(&mut self, record: &Record, sequence: u32) {
        let get_order = |(sequence, record): &(u32, Record)| (*sequence, record.get_sort_key());
        let entry = (sequence, record.clone());
        let Err(index) = self.records.binary_search_by_key(&get_order(&entry), get_order) else {
            return;
        };
        self.records.insert(index, entry);
        for id in record.decode_restriction_ids() {
            if sequence.is_multiple_of(2) {
                self.active_ids.remove(&id);
                self.lifted_ids.insert(id);
            } else if !self.lifted_ids.contains(&id) {
                self.active_ids.insert(id);
            }
        }
    }

    fn get_sequence(&self) -> u32 {
        let count = (self.active_ids.len() + self.lifted_ids.len()) as u32;
        2 * count - u32::from(!self.active_ids.is_empty())
    }

    /// Returns whether a selection with this [`Record::decode_observed_sequence`] has missed a restriction.
    pub fn has_unobserved(&self, observed_sequence: Option<u32>) -> bool {
        match observed_sequence {
            Some(observed) => observed.div_ceil(2) < self.get_sequence().div_ceil(2),
            // An earlier build receives no record of this one, and its own restrictions cancelled nothing.
            None => [&self.active_ids, &self.lifted_ids]
                .iter()
                .any(|ids| matches!(ids.last(), Some(RestrictionId::Request(_)))),
        }
    }
}

impl OrSet {
    pub(crate) fn apply_activation_restriction(
        &mut self,
        record: &Record,
        payload_hash: Hash,
        sequence: u32,
    ) -> ContributionChange {
        for id in record.decode_restriction_ids() {
            if let RestrictionId::Request(prefix) = id {
                self.deactivations.insert_request(prefix);
            }
        }
        self.update_contributions([self.derive_last_id(&payload_hash)].into(), |set| {
            let restrictions = set.activation_restrictions.entry(payload_hash).or_default();
            restrictions.apply_record(record, sequence);
        })
    }

    pub(super) fn get_restrictions(&self, contribution_id: &Hash) -> Option<&Restrictions> {
        self.activation_restrictions.get(&self.get_tag(contribution_id)?.payload_hash)
    }

    /// Iterates over the payload's `RestrictActivation` records, the highest sequence first.
    pub fn iter_restriction_records(
        &self,
        payload_hash: &Hash,
    ) -> impl Iterator<Item = &Record> + use<'_> {
        let restrictions = self.activation_restrictions.get(payload_hash).into_iter();
        restrictions.flat_map(|it| it.records.iter().rev().map(|(_, record)| record))
    }

    /// Lists the ids of the latest revisions of each payload that has a `RestrictActivation` record.
    pub fn list_restricted_ids(&self) -> BTreeSet<Hash> {
        let ids = self.activation_restrictions.keys().flat_map(|payload_hash| {
            let last = self.get_open_revision(payload_hash);
            (last.saturating_sub(SUPERSEDED_REVISION_COUNT)..=last)
                .map(|revision| derive_contribution_id(payload_hash, revision))
        });
        ids.filter(|id| self.get_tag(id).is_some()).collect()
    }

    /// Lists the payload's restrictions that are not lifted.
    pub fn list_active_restrictions(&self, payload_hash: &Hash) -> Vec<RestrictionId> {
        let restrictions = self.activation_restrictions.get(payload_hash).into_iter();
        restrictions.flat_map(|it| &it.active_ids).copied().collect()
    }

    /// Returns whether the payload has the restriction `id`, lifted or not.
    pub fn has_restriction(&self, payload_hash: &Hash, id: RestrictionId) -> bool {
        (self.activation_restrictions.get(payload_hash))
            .is_some_and(|it| it.active_ids.contains(&id) || it.lifted_ids.contains(&id))
    }

    /// Returns the sequence of the payload's restrictions, or 0 without any.
    pub fn get_activation_sequence(&self, payload_hash: &Hash) -> u32 {
        self.activation_restrictions.get(payload_hash).map_or(0, Restrictions::get_sequence)
    }

    /// Returns that sequence for the contribution's payload.
    pub fn get_restriction_sequence(&self, contribution_id: &Hash) -> u32 {
        self.get_restrictions(contribution_id).map_or(0, Restrictions::get_sequence)
    }

    /// Returns whether an admin has deactivated the payload, and none has observed that and made it live.
    pub fn is_activation_restricted(&self, payload_hash: &Hash) -> bool {
        self.get_activation_sequence(payload_hash) % 2 == 1
    }
}
