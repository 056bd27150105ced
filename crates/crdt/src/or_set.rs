mod defects;

use std::{
    collections::{BTreeMap, HashMap},
    ops::Bound,
};

use mergemesh_types::{BlobRef, Contribution, Hash, derive_contribution_id};

use crate::{Add, Operation, Record};

/// One pool's observed-remove set. The element is a payload hash, and its tags are its revisions.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct OrSet {
    tags: BTreeMap<Hash, Tag>,
    elements: HashMap<Hash, Element>,
    /// For each payload, the restriction of resubmission with the highest revision.
    restrictions: HashMap<Hash, Option<(u32, Record)>>,
    live_count: usize,
}

/// One contribution id and the records that added it.
#[derive(Clone, Debug, PartialEq)]
pub struct Tag {
    pub payload_hash: Hash,
    pub revision: u32,
    /// In ascending sort key order, so the first decides the weight. Empty while only the
    /// retraction has arrived.
    add_records: Box<[Record]>,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Element {
    highest_added_revision: Option<u32>,
    /// The retraction with the highest revision, which covers all others.
    retraction: Option<(u32, Record)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LiveContribution {
    pub contribution: Contribution,
    pub payload_size: u64,
}

impl LiveContribution {
    pub fn get_payload(&self) -> BlobRef {
        BlobRef { hash: self.contribution.payload_hash, size: self.payload_size }
    }
}

impl Tag {
    /// Iterates over the adds of this tag, the prevailing one first.
    pub fn decode_adds(&self) -> impl Iterator<Item = (&Record, Add)> {
        self.add_records.iter().filter_map(|record| match record.decode_operation()? {
            Operation::Add(add) => Some((record, add)),
            _ => None,
        })
    }
}

impl Element {
    fn is_removed(&self, revision: u32) -> bool {
        // A higher revision is only added after its writer observed the retraction of this one.
        self.highest_added_revision > Some(revision)
            || self.retraction.as_ref().is_some_and(|(retracted, _)| *retracted >= revision)
    }

    fn get_live_revision(&self) -> Option<u32> {
        self.highest_added_revision.filter(|revision| !self.is_removed(*revision))
    }
}

impl OrSet {
    pub(crate) fn apply_add(&mut self, record: &Record, add: &Add) {
        defects::drop_earlier_retraction(self, record, add.payload.hash);
        let tag = self.insert_tag(add.payload.hash, add.revision);
        if !tag.add_records.contains(record) {
            tag.add_records = tag.add_records.iter().chain([record]).cloned().collect();
            tag.add_records.sort_by_key(Record::get_sort_key);
        }
        self.update_element(add.payload.hash, |element| {
            element.highest_added_revision = element.highest_added_revision.max(Some(add.revision));
        });
    }

    pub(crate) fn apply_retraction(&mut self, record: &Record, payload_hash: Hash, revision: u32) {
        if defects::is_retraction_ignored(self, record, payload_hash, revision) {
            return;
        }
        self.insert_tag(payload_hash, revision);
        self.update_element(payload_hash, |element| {
            record.replace_if_prevailing(revision, &mut element.retraction);
        });
    }

    pub(crate) fn apply_restriction(&mut self, record: &Record, payload_hash: Hash, revision: u32) {
        record.replace_if_prevailing(revision, self.restrictions.entry(payload_hash).or_default());
    }

    fn insert_tag(&mut self, payload_hash: Hash, revision: u32) -> &mut Tag {
        let contribution_id = derive_contribution_id(&payload_hash, revision);
        let create_tag = || Tag { payload_hash, revision, add_records: Box::default() };
        self.tags.entry(contribution_id).or_insert_with(create_tag)
    }

    fn update_element(&mut self, payload_hash: Hash, update: impl FnOnce(&mut Element)) {
        let element = self.elements.entry(payload_hash).or_default();
        self.live_count -= usize::from(element.get_live_revision().is_some());
        update(element);
        self.live_count += usize::from(element.get_live_revision().is_some());
    }

    pub fn get_tag(&self, contribution_id: &Hash) -> Option<&Tag> {
        self.tags.get(contribution_id)
    }

    /// Iterates in contribution id order over the tags whose id is greater than `cursor`.
    pub fn iter_tags(&self, cursor: Option<Hash>) -> impl Iterator<Item = (&Hash, &Tag)> {
        self.tags.range((cursor.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded))
    }

    pub fn is_removed(&self, payload_hash: &Hash, revision: u32) -> bool {
        self.elements.get(payload_hash).is_some_and(|element| element.is_removed(revision))
    }

    /// Returns a record that retracts `revision` of the payload.
    pub fn get_retraction(&self, payload_hash: &Hash, revision: u32) -> Option<&Record> {
        let (retracted_revision, record) = self.elements.get(payload_hash)?.retraction.as_ref()?;
        (*retracted_revision >= revision).then_some(record)
    }

    /// Returns a record which shows that an admin retracted `revision` of the payload.
    pub fn get_restriction(&self, payload_hash: &Hash, revision: u32) -> Option<&Record> {
        let (restricted_revision, record) = self.restrictions.get(payload_hash)?.as_ref()?;
        (*restricted_revision >= revision).then_some(record)
    }

    /// Returns the lowest revision of the payload that has not been removed.
    pub fn get_open_revision(&self, payload_hash: &Hash) -> u32 {
        self.elements.get(payload_hash).map_or(0, |element| {
            let retracted_revision = element.retraction.as_ref().map(|(revision, _)| *revision);
            let after_retraction = retracted_revision.map(|revision| revision.saturating_add(1));
            element.highest_added_revision.max(after_retraction).unwrap_or(0)
        })
    }

    pub fn get_live(&self, payload_hash: &Hash) -> Option<LiveContribution> {
        let revision = self.elements.get(payload_hash)?.get_live_revision()?;
        let contribution_id = derive_contribution_id(payload_hash, revision);
        let (_, add) = self.tags.get(&contribution_id)?.decode_adds().next()?;
        let contribution =
            Contribution { contribution_id, payload_hash: *payload_hash, weight: add.weight };
        Some(LiveContribution { contribution, payload_size: add.payload.size })
    }

    /// Iterates in contribution id order.
    pub fn iter_live(&self) -> impl Iterator<Item = LiveContribution> {
        let tags = self.tags.values();
        tags.filter(|tag| !self.is_removed(&tag.payload_hash, tag.revision))
            .filter_map(|tag| self.get_live(&tag.payload_hash))
    }

    /// Returns the records that added the payload's live revision.
    pub(crate) fn get_live_records(&self, payload_hash: &Hash) -> &[Record] {
        let revision = self.elements.get(payload_hash).and_then(Element::get_live_revision);
        let tag =
            revision.and_then(|live| self.get_tag(&derive_contribution_id(payload_hash, live)));
        tag.map_or(&[], |tag| &tag.add_records)
    }

    pub(crate) fn iter_live_records(&self) -> impl Iterator<Item = &Record> {
        let tags =
            self.tags.values().filter(|tag| !self.is_removed(&tag.payload_hash, tag.revision));
        tags.flat_map(|tag| &tag.add_records)
    }

    pub fn count_tags(&self) -> usize {
        self.tags.len()
    }

    pub fn get_live_count(&self) -> usize {
        self.live_count
    }
}
