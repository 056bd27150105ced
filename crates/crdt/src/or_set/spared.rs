//! The pushes that a retraction of their contribution has not observed.
//!
//! Equal tensors have one contribution id, which must never return after its retraction. So such a
//! push is retracted too, but it is **spared**: it keeps its payload, until its team resubmits that
//! or a later retraction observes it.

use std::collections::BTreeSet;

use mergemesh_types::{BlobRef, Hash, derive_contribution_id};

use super::{OrSet, Tag};
use crate::{Add, Operation, Record, RetractionDetails};

/// Bounds the work for a record with an arbitrary revision.
const MAX_SPARED_REVISIONS: u32 = 64;
/// This many prefixes fit in a record with any team name. Further adds are spared.
const MAX_OBSERVED_COUNT: usize = 4000;

impl RetractionDetails {
    pub fn from_adds<'a>(add_records: impl Iterator<Item = &'a Record>) -> Self {
        let prefixes = add_records.map(Record::get_id_prefix);
        Self {
            observed_prefixes: prefixes.take(MAX_OBSERVED_COUNT).collect(),
            prerequisites: Vec::new(),
        }
    }
}

impl OrSet {
    /// Lists every retraction of the payload that names the adds that it has observed.
    fn get_observing_retractions(&self, payload_hash: &Hash) -> &[Record] {
        self.elements.get(payload_hash).map_or(&[], |element| &element.observing_retractions)
    }

    /// Lists the records from which another node derives the retraction of `tag`, and what it spares.
    pub fn list_retractions(&self, tag: &Tag) -> Vec<&Record> {
        let has_revision = |record: &&Record| matches!(record.decode_operation(), Some(Operation::Retract { revision, .. }) if revision == tag.revision);
        let own = self.get_observing_retractions(&tag.payload_hash).iter().filter(has_revision);
        let mut records = Vec::from_iter(own);
        let prevailing = self.get_retraction(&tag.payload_hash, tag.revision);
        records.extend(prevailing.filter(|record| !records.contains(record)));
        records
    }

    fn find_spared_pushes(&self, payload_hash: &Hash) -> Vec<(&Record, Add)> {
        let Some(element) = self.elements.get(payload_hash) else { return Vec::new() };
        let details = element.observing_retractions.iter().map(Record::decode_retraction_details);
        let observed: BTreeSet<_> = details.flatten().flat_map(|it| it.observed_prefixes).collect();
        let last_revision = element.resubmitted_revision;
        let revisions = (last_revision.saturating_sub(MAX_SPARED_REVISIONS)..=last_revision).rev();
        let (mut spared, mut resubmitting_teams) = (Vec::new(), BTreeSet::new());
        for revision in revisions.take_while(|it| Some(*it) > element.unsparing_revision) {
            let tag = self.get_tag(&derive_contribution_id(payload_hash, revision));
            let adds = Vec::from_iter(tag.into_iter().flat_map(Tag::decode_adds));
            let is_spared = |(record, add): &&(&Record, Add)| {
                element.is_removed(revision)
                    && !observed.contains(&record.get_id_prefix())
                    && !resubmitting_teams.contains(&add.team)
            };
            spared.extend(adds.iter().filter(is_spared).cloned());
            resubmitting_teams.extend(adds.into_iter().map(|(_, add)| add.team));
        }
        spared
    }

    pub(super) fn update_spared_payload(&mut self, payload_hash: Hash) {
        match self.find_spared_pushes(&payload_hash).first().map(|(_, add)| add.payload) {
            Some(payload) => self.spared_payloads.insert(payload_hash, payload),
            None => self.spared_payloads.remove(&payload_hash),
        };
    }

    pub fn has_spared_push(&self, payload_hash: &Hash) -> bool {
        self.spared_payloads.contains_key(payload_hash)
    }

    /// Lists the spared pushes of the payload, those of its highest revision first.
    pub fn list_spared_pushes(&self, payload_hash: &Hash) -> Vec<(&Record, Add)> {
        match self.has_spared_push(payload_hash) {
            true => self.find_spared_pushes(payload_hash),
            false => Vec::new(),
        }
    }

    /// Lists the spared pushes of one contribution, the earliest first.
    pub fn list_tag_spared_pushes(&self, tag: &Tag) -> Vec<(&Record, Add)> {
        let mut spared = self.list_spared_pushes(&tag.payload_hash);
        spared.retain(|(_, add)| add.revision == tag.revision);
        spared
    }

    /// Returns the team of the contribution's earliest spared push.
    pub fn get_spared_team(&self, contribution_id: &Hash) -> Option<String> {
        let pushes = self.list_tag_spared_pushes(self.get_tag(contribution_id)?);
        Some(pushes.into_iter().next()?.1.team)
    }

    pub fn iter_spared_payloads(&self) -> impl Iterator<Item = BlobRef> {
        self.spared_payloads.values().copied()
    }
}
