//! The slots of each version in the log.

use std::io;

use mergemesh_types::{Hash, SlotAssignment, VersionSlots};
use serde::{Deserialize, Serialize};

use super::{Frame, VersionLog};

/// The slots that a new entry records.
#[derive(Clone, Default)]
pub struct EntrySlots {
    /// The last slots of the previous entry's version, which may have changed while it was served.
    /// `None` if this process has not served it.
    pub previous: Option<VersionSlots>,
    pub current: VersionSlots,
}

/// Results of [`VersionSlots::list_changes`], which apply in this order.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct SlotChanges {
    pub previous: Vec<SlotAssignment>,
    pub current: Vec<SlotAssignment>,
}

impl EntrySlots {
    pub(super) fn compute_changes(&self, logged: &VersionSlots) -> SlotChanges {
        let previous = self.previous.as_ref().unwrap_or(logged);
        SlotChanges {
            previous: logged.list_changes(previous),
            current: previous.list_changes(&self.current),
        }
    }
}

impl SlotChanges {
    pub fn apply_to_slots(&self, slots: &mut VersionSlots) {
        slots.apply_changes(&self.previous);
        slots.apply_changes(&self.current);
    }
}

pub(super) fn replay_slots(frames: &[Frame]) -> VersionSlots {
    let mut slots = VersionSlots::default();
    frames.iter().for_each(|frame| frame.slots.apply_to_slots(&mut slots));
    slots
}

impl VersionLog {
    /// Makes this the log of served versions. A write can change their slots without a new entry.
    pub fn with_mutable_slots(self) -> Self {
        Self { has_mutable_slots: true, ..self }
    }

    /// A restart loses the changes of the last version's slots. Only the logged slots that the next
    /// version has too stay known.
    pub(super) fn resolve_previous_slots(&self, mut slots: EntrySlots) -> EntrySlots {
        if self.has_mutable_slots && slots.previous.is_none() {
            slots.previous = Some(self.last_slots.select_unchanged(&slots.current));
        }
        slots
    }

    /// Returns the last slots of the version that `frames[index]` has logged with `slots`.
    pub(super) fn amend_slots(
        &self,
        mut slots: VersionSlots,
        frames: &[Frame],
        index: usize,
    ) -> VersionSlots {
        let is_last = frames[index].entry.publication.sequence == self.last_sequence;
        if self.has_mutable_slots && is_last {
            return VersionSlots::default();
        }
        slots.apply_changes(frames.get(index + 1).map_or(&[], |frame| &frame.slots.previous));
        slots
    }

    /// Returns the known slots of the digest's latest entry, unless that was logged without any.
    pub fn read_slots(&mut self, set_digest: &Hash) -> io::Result<Option<VersionSlots>> {
        let Some(segment) = self.find_segment(set_digest)? else { return Ok(None) };
        let (frames, _) = self.read_segment(segment)?;
        let index = frames.iter().rposition(|it| it.entry.publication.set_digest == *set_digest);
        let Some(index) = index else { return Ok(None) };
        let logged = replay_slots(&frames[..=index]);
        let slots = self.amend_slots(logged.clone(), &frames, index);
        Ok((!logged.is_empty() || !slots.is_empty()).then_some(slots))
    }
}
