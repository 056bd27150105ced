//! The slots of each version in the log.

use std::io;

use mergemesh_types::{Hash, SlotAssignment, VersionSlots};
use serde::{Deserialize, Serialize};

use super::{Frame, VersionLog};

/// The slots that a new entry records.
#[derive(Clone, Default)]
pub struct EntrySlots {
    /// The last slots of the previous entry's version, which may have changed while it was served.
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

/// Returns the last slots of the version before `next_frame`, which was logged with `slots`.
pub(super) fn amend_slots(mut slots: VersionSlots, next_frame: Option<&Frame>) -> VersionSlots {
    slots.apply_changes(next_frame.map_or(&[], |frame| &frame.slots.previous));
    slots
}

impl VersionLog {
    /// Returns the slots of the digest's latest entry, unless that has none.
    pub fn read_slots(&mut self, set_digest: &Hash) -> io::Result<Option<VersionSlots>> {
        let Some(segment) = self.find_segment(set_digest)? else { return Ok(None) };
        let (frames, _) = self.read_segment(segment)?;
        let index = frames.iter().rposition(|it| it.entry.publication.set_digest == *set_digest);
        let slots =
            index.map(|index| amend_slots(replay_slots(&frames[..=index]), frames.get(index + 1)));
        Ok(slots.filter(|slots| !slots.is_empty()))
    }
}
