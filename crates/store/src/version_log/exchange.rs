//! Copies selected versions from one node's log into another's.

use std::{collections::HashSet, io, time::SystemTime};

use mergemesh_types::{ContributionSet, SetDifference, VersionSlots};

use super::{
    EntrySlots, Frame, MAX_SEGMENT_COUNT, Publication, VersionLog, decode_frame, encode_frame,
};

impl VersionLog {
    pub fn list_segments(&self) -> Vec<u64> {
        self.segments.keys().copied().collect()
    }

    /// Returns whether every read of `segment` has stopped at an unreadable block, so that
    /// [`Self::list_prefixes`] may omit entries.
    pub fn is_segment_unread(&self, segment: u64) -> bool {
        self.segments.get(&segment).is_some_and(Option::is_none)
    }

    /// Returns the prefix of each set digest in `segment`, in the order of its entries.
    pub fn list_prefixes(&mut self, segment: u64) -> io::Result<Vec<u64>> {
        if self.is_segment_unread(segment) {
            let frames = self.read_segment(segment)?.0;
            return Ok(frames
                .iter()
                .map(|it| it.entry.publication.set_digest.get_prefix())
                .collect());
        }
        Ok(self.segments.get(&segment).cloned().flatten().unwrap_or_default())
    }

    /// Returns when the latest version in `segment` was published.
    pub fn read_latest_time_ms(&mut self, segment: u64) -> io::Result<u64> {
        if self.is_segment_unread(segment) {
            let frames = self.read_segment(segment)?.0;
            return Ok(frames.iter().map(|it| it.entry.publication.unix_ms).max().unwrap_or(0));
        }
        Ok(self.latest_times_ms.get(&segment).copied().unwrap_or(0))
    }

    /// Returns the latest time and the number of the segment whose versions were published first. The
    /// last segment may still grow, and does not count. One with an unread block comes after the others.
    fn find_oldest_segment(&mut self) -> io::Result<Option<(u64, u64)>> {
        let segments = self.list_segments().into_iter().rev().skip(1);
        let keys = segments.map(|segment| {
            let time_ms = self.read_latest_time_ms(segment)?;
            Ok((self.segments[&segment].is_none(), (time_ms, segment)))
        });
        Ok(keys.collect::<io::Result<Vec<_>>>()?.into_iter().min().map(|(_, key)| key))
    }

    /// Returns the earliest publication time that an import accepts. In a full log, an earlier
    /// version would only displace later ones.
    pub fn read_min_import_time_ms(&mut self) -> io::Result<u64> {
        if self.segments.len() < MAX_SEGMENT_COUNT {
            return Ok(0);
        }
        Ok(self.find_oldest_segment()?.map_or(0, |(time_ms, _)| time_ms))
    }

    /// Encodes the entries of `segment` whose index is selected, each as its difference from the
    /// previous selected one. It omits those from the first damaged or unreadable block on.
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
                let current = self.amend_slots(slots.clone(), &frames, index);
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
    /// Imports arrive in any order, so a full log deletes segments by their publication times.
    /// Returns how many versions `bytes` has.
    pub fn import_versions(
        &mut self,
        mut bytes: &[u8],
        known_prefixes: &mut HashSet<u64>,
    ) -> io::Result<usize> {
        let (mut set, mut slots) = (ContributionSet::default(), VersionSlots::default());
        let mut version_count = 0;
        let min_time_ms = self.read_min_import_time_ms()?;
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        while let Some(Frame { entry, removed, added, slots: changes }) = decode_frame(&mut bytes) {
            version_count += 1;
            changes.apply_to_slots(&mut slots);
            set.apply_changes(removed, added);
            // A time from a clock that is ahead would keep its segment forever.
            let (unix_ms, sequence) =
                (entry.publication.unix_ms.min(now_ms), self.last_sequence + 1);
            if entry.publication.unix_ms < min_time_ms
                || !known_prefixes.insert(entry.publication.set_digest.get_prefix())
            {
                continue;
            }
            let publication = Publication { sequence, unix_ms, ..entry.publication };
            let entry_slots = EntrySlots { previous: None, current: slots.clone() };
            self.write_version(publication, set.clone(), entry_slots, |_, write| write())?;
            self.add_written_version(sequence);
            while self.segments.len() > MAX_SEGMENT_COUNT
                && let Some((_, oldest)) = self.find_oldest_segment()?
            {
                self.remove_segment(oldest)?;
            }
        }
        Ok(version_count)
    }
}
