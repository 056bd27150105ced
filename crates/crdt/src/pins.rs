use std::collections::BTreeMap;

use mergemesh_types::{BlobRef, Hash};
use serde::{Deserialize, Serialize};

use crate::Record;

/// Keeps the bytes of one version on every node, under a name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    pub pool_id: Hash,
    pub name: String,
    pub set_digest: Hash,
    /// How often this name and digest were unpinned before.
    pub revision: u32,
    pub model: BlobRef,
    pub manifest: BlobRef,
    pub team: String,
}

impl Pin {
    pub fn get_blobs(&self) -> [BlobRef; 2] {
        [self.manifest, self.model]
    }
}

/// One pool's pins, as an observed-remove set whose element is (name, set digest) and whose tags
/// are revisions. So pins of one name that were made concurrently all keep their bytes.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PinSet {
    elements: BTreeMap<(String, Hash), PinElement>,
    /// How many live pins use each blob.
    reference_counts: BTreeMap<Hash, usize>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct PinElement {
    /// The earliest record of the highest revision.
    pub pin: Option<(Record, Pin)>,
    /// The highest revision that was unpinned, which covers all others.
    pub unpin: Option<(u32, Record)>,
}

impl PinElement {
    pub fn get_live(&self) -> Option<&Pin> {
        let (_, pin) = self.pin.as_ref()?;
        self.unpin.as_ref().is_none_or(|(revision, _)| *revision < pin.revision).then_some(pin)
    }

    /// Returns the lowest revision that has not been removed.
    pub fn get_open_revision(&self) -> u32 {
        let after_unpin = self.unpin.as_ref().map(|(revision, _)| revision.saturating_add(1));
        self.pin.as_ref().map(|(_, pin)| pin.revision).max(after_unpin).unwrap_or(0)
    }

    pub(crate) fn apply_pin(&mut self, record: &Record, pin: Pin) {
        let prevails = self.pin.as_ref().is_none_or(|(current_record, current)| {
            (pin.revision, current_record.get_sort_key())
                > (current.revision, record.get_sort_key())
        });
        if prevails {
            self.pin = Some((record.clone(), pin));
        }
    }
}

impl PinSet {
    /// Returns the blobs that the element needed before and after `update`.
    pub(crate) fn update_element(
        &mut self,
        key: (String, Hash),
        update: impl FnOnce(&mut PinElement),
    ) -> [Option<[BlobRef; 2]>; 2] {
        let element = self.elements.entry(key).or_default();
        let before = element.get_live().map(Pin::get_blobs);
        update(element);
        let after = element.get_live().map(Pin::get_blobs);
        for blob in after.iter().flatten() {
            *self.reference_counts.entry(blob.hash).or_default() += 1;
        }
        for blob in before.iter().flatten() {
            match self.reference_counts.get_mut(&blob.hash) {
                Some(count @ 2..) => *count -= 1,
                _ => drop(self.reference_counts.remove(&blob.hash)),
            }
        }
        [before, after]
    }

    pub fn get_element(&self, name: &str, set_digest: Hash) -> Option<&PinElement> {
        self.elements.get(&(name.to_owned(), set_digest))
    }

    /// Iterates over the elements of one name, live or not.
    pub fn iter_named(&self, name: &str) -> impl Iterator<Item = &PinElement> + use<'_> {
        let range = (name.to_owned(), Hash([0; 32]))..=(name.to_owned(), Hash([255; 32]));
        self.elements.range(range).map(|(_, element)| element)
    }

    /// Iterates in (name, set digest) order.
    pub fn iter_elements(&self) -> impl Iterator<Item = &PinElement> {
        self.elements.values()
    }

    pub fn iter_live(&self) -> impl Iterator<Item = &Pin> {
        self.iter_elements().filter_map(PinElement::get_live)
    }

    pub(crate) fn iter_live_records(&self) -> impl Iterator<Item = (&Record, &Pin)> {
        self.iter_elements()
            .filter_map(|element| Some((&element.pin.as_ref()?.0, element.get_live()?)))
    }

    pub fn is_referenced(&self, blob_hash: &Hash) -> bool {
        self.reference_counts.contains_key(blob_hash)
    }
}
