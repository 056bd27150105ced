//! Copies selected versions from one node's log into another's.

use std::{collections::HashSet, io};

use mergemesh_types::{ContributionSet, SetDifference, VersionSlots};

use super::{
    EntrySlots, Frame, Publication, VersionLog, decode_frame, encode_frame, slots::amend_slots,
};

impl VersionLog {
    pub fn list_segments(&self) -> Vec<u64> {
        self.segments.keys().copied().collect()
    }

    /// Returns the prefix of each set digest in `segment`, in the order of its entries.
    pub fn list_prefixes(&mut self, segment: u64) -> io::Result<Vec<u64>> {
        if self.segments.get(&segment).is_some_and(Option::is_none) {
            self.read_segment(segment)?;
        }
        Ok(self.segments.get(&segment).cloned().flatten().unwrap_or_default())
    }

    /// Encodes the entries of `segment` whose index is selected, each as its difference from the
    /// previous selected one.
    pub fn export_versions(
        &mut self,
        segment: u64,
        is_selected: impl Fn(usize) -> bool,
    ) -> io::Result<Vec<u8>> {
        if !self.segments.contains_key(&segment) {
            return Ok(Vec::new());
        }
        let (mut set, mut exported_set) = (ContributionSet::default(), ContributionSet::default());
        let mut bytes = Vec::new();
        let (mut slots, mut exported_slots) = (VersionSlots::default(), VersionSlots::default());
        let frames = self.read_segment(segment)?.0;
        for (index, frame) in frames.iter().enumerate() {
            set.apply_changes(frame.removed.iter().copied(), frame.added.iter().copied());
            frame.slots.apply_to_slots(&mut slots);
            if is_selected(index) {
                let SetDifference { added, removed } = exported_set.compute_difference(&set);
                let removed = removed.iter().map(|entry| entry.contribution_id).collect();
                let current = amend_slots(slots.clone(), frames.get(index + 1));
                let last_slots = EntrySlots { previous: None, current };
                let slots = last_slots.compute_changes(&exported_slots);
                bytes.extend(encode_frame(&Frame { entry: frame.entry, removed, added, slots }));
                (exported_set, exported_slots) = (set.clone(), last_slots.current);
            }
        }
        Ok(bytes)
    }

    /// Appends the versions in a result of [`Self::export_versions`], under this log's sequence
    /// numbers. It skips those whose prefix is in `known_prefixes`, and adds the others' to it.
    pub fn import_versions(
        &mut self,
        mut bytes: &[u8],
        known_prefixes: &mut HashSet<u64>,
    ) -> io::Result<()> {
        let (mut set, mut slots) = (ContributionSet::default(), VersionSlots::default());
        while let Some(Frame { entry, removed, added, slots: changes }) = decode_frame(&mut bytes) {
            changes.apply_to_slots(&mut slots);
            set.apply_changes(removed, added);
            if known_prefixes.insert(entry.publication.set_digest.get_prefix()) {
                let publication =
                    Publication { sequence: self.last_sequence + 1, ..entry.publication };
                self.append(publication, set.clone(), slots.clone())?;
            }
        }
        Ok(())
    }
}
