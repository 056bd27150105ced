//! The set that a tile's sums describe, and the changes from one such set to another.

use std::{cmp::Ordering, sync::Arc};

use mergemesh_types::Contribution;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(super) struct Snapshot {
    /// In contribution id order.
    pub contributions: Vec<Contribution>,
    /// The contribution count for which the i64 sums leave room.
    pub capacity: usize,
}

#[derive(Clone, Copy)]
pub(super) struct Change {
    pub contribution: Contribution,
    pub is_removal: bool,
}

impl Snapshot {
    pub fn list_additions(&self) -> Vec<Change> {
        let contributions = self.contributions.iter();
        contributions.map(|&contribution| Change { contribution, is_removal: false }).collect()
    }

    /// Returns what turns this snapshot's sums into those of `target`.
    pub fn list_changes(&self, target: &Self) -> Vec<Change> {
        let (mut old, mut new, mut changes) =
            (&*self.contributions, &*target.contributions, Vec::new());
        loop {
            let order = match (old.first(), new.first()) {
                (None, None) => return changes,
                (Some(old_first), Some(new_first)) if old_first == new_first => Ordering::Equal,
                (Some(old_first), Some(new_first)) => {
                    // A changed weight is a removal and an addition.
                    old_first.contribution_id.cmp(&new_first.contribution_id).then(Ordering::Less)
                }
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
            };
            match order {
                Ordering::Less => changes.push(Change { contribution: old[0], is_removal: true }),
                Ordering::Greater => {
                    changes.push(Change { contribution: new[0], is_removal: false })
                }
                Ordering::Equal => {}
            }
            old = &old[usize::from(order.is_le())..];
            new = &new[usize::from(order.is_ge())..];
        }
    }
}

/// Returns the index of `snapshot` in `snapshots`, where it is appended if it is absent.
pub(super) fn intern_snapshot(
    snapshots: &mut Vec<Arc<Snapshot>>,
    snapshot: &Arc<Snapshot>,
) -> usize {
    snapshots.iter().position(|other| Arc::ptr_eq(other, snapshot)).unwrap_or_else(|| {
        snapshots.push(snapshot.clone());
        snapshots.len() - 1
    })
}
