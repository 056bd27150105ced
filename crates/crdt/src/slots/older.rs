//! The selections of a slot that are no longer among its recent writes. Every replacement adds one
//! for good, so each is only an integer here.

use serde::{Deserialize, Serialize};

use super::AppliedWrite;
use crate::{
    derive_rollback_id,
    sorted_set::{ShortId, SortedSet, get_short_id},
};

/// Descends as the `major` of a write ascends. Those from `u32::MAX` on share one.
pub(crate) fn get_rank(major: u64) -> u32 {
    u32::MAX - u32::try_from(major).unwrap_or(u32::MAX)
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct OlderSelections {
    /// The rank of each write, above its contribution's short id.
    entries: SortedSet<u64>,
    /// The contributions that a rollback has selected.
    rollback_ids: SortedSet<ShortId>,
}

impl OlderSelections {
    pub(super) fn insert_selection(&mut self, AppliedWrite { batch, write, .. }: &AppliedWrite) {
        let short_id = get_short_id(&write.contribution_id);
        self.entries.insert(u64::from(get_rank(write.major)) << 32 | u64::from(short_id));
        if write.minor > 0 && !write.is_repetition()
            || derive_rollback_id(batch.write_id) == batch.write_id
        {
            self.rollback_ids.insert(short_id);
        }
    }

    /// Iterates from `start_rank` on over each rank and the contributions that its writes have selected.
    pub fn iter_ranks(&self, start_rank: u32) -> impl Iterator<Item = (u32, Vec<ShortId>)> {
        let mut entries = self.entries.iter_from(u64::from(start_rank) << 32).peekable();
        std::iter::from_fn(move || {
            let rank = entries.peek()? >> 32;
            let equal = std::iter::from_fn(|| entries.next_if(|entry| entry >> 32 == rank));
            Some((rank as u32, equal.map(|entry| entry as ShortId).collect()))
        })
    }

    pub fn iter_rollback_ids(&self) -> impl Iterator<Item = ShortId> {
        self.rollback_ids.iter()
    }
}
