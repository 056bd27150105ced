//! Deliberate defects of the set; see [`mergemesh_types::defects`].

use std::time::{Duration, UNIX_EPOCH};

use mergemesh_types::{Hash, defects::Defect, derive_contribution_id};

use super::{Element, OrSet};
use crate::Record;

/// Longer than gossip takes, and shorter than the outage in the scenario `old-disk`.
const TOMBSTONE_LIFETIME: Duration = Duration::from_secs(3);

pub fn drop_earlier_retraction(set: &mut OrSet, add_record: &Record, payload_hash: Hash) {
    if Defect::RandomTags.is_active() {
        // A record without an index prevents the eviction, after which the retraction would return.
        let record = Record::from_bytes(add_record.as_bytes());
        let element = set.elements.get_or_insert(payload_hash, &record, Element::default);
        element.retraction.take_if(|other| other.1.get_sort_key() < add_record.get_sort_key());
    }
}

pub fn is_retraction_ignored(
    set: &OrSet,
    record: &Record,
    payload_hash: Hash,
    revision: u32,
) -> bool {
    let has_later_add = || {
        let tag = set.get_tag(&derive_contribution_id(&payload_hash, revision));
        let mut adds = tag.into_iter().flat_map(|tag| &tag.add_records);
        adds.any(|add| add.get_sort_key() > record.get_sort_key())
    };
    let has_expired = || {
        let creation_time = UNIX_EPOCH + Duration::from_millis(record.get_sort_key().0);
        creation_time.elapsed().is_ok_and(|age| age > TOMBSTONE_LIFETIME)
    };
    Defect::RandomTags.is_active() && has_later_add()
        || Defect::DropTombstone.is_active() && has_expired()
}
