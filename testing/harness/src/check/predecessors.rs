//! Which earlier value a slot may show while its winner is unavailable.

use super::{Checker, registers::Register};
use crate::{clock::Micros, slots::GuardedAction};

/// A slot of one node at one time, whose write `winner` may be unavailable.
pub(super) struct Fallback<'a> {
    pub checker: &'a Checker<'a>,
    pub register: &'a Register<'a>,
    pub node: usize,
    pub time: Micros,
    pub winner: usize,
}

impl Fallback<'_> {
    /// Iterates over the writes between `start` and the winner that the node has to know.
    fn iter_later_writes(&self, start: Option<usize>) -> impl Iterator<Item = usize> {
        let Self { checker, register, node, time, winner } = *self;
        (0..winner).filter(move |&index| {
            start.is_none_or(|start| register.precedes(start, index))
                && register.precedes(index, winner)
                && checker.must_observe(&register.writes[index], (node, time, time))
        })
    }

    /// Returns true if the write has certainly emptied the slot: it directly follows a push of what it
    /// removes. Otherwise it may have changed nothing, or only have kept a replaced contribution.
    fn is_deactivation(&self, index: usize) -> bool {
        let Self { checker, register, time, .. } = *self;
        let is_removed = |&push: &usize| {
            let write = &register.writes[push];
            write.is_push()
                && register.supersedes(index, push)
                && !checker.may_be_masked(write, time)
        };
        register.writes[index].value.is_none()
            && (0..index).filter(is_removed).any(|push| {
                (0..register.writes.len()).all(|other| {
                    [push, index].contains(&other)
                        || register.precedes(other, push)
                        || register.precedes(index, other)
                })
            })
    }

    /// Returns true if the write is a push whose contribution the node can get, and may show.
    fn is_usable(&self, index: usize) -> bool {
        let Self { checker, register, node, time, .. } = *self;
        let write = &register.writes[index];
        let is_deactivated = register.writes.iter().any(|other| {
            matches!(&other.get_first().action, GuardedAction::Deactivate(delta)
                if write.value == Some(delta.get_contribution_id().into()))
        });
        write.is_push()
            && write.value != register.writes[self.winner].value
            && write.value.is_some_and(|id| !checker.may_be_evicted_by_replicas(id, node, time))
            && !is_deactivated
            && !checker.may_be_masked(write, time)
            && !checker.may_be_unavailable(write, node, time)
    }

    /// Returns true if the slot may show the value of write `index`, or be empty for `None`. Unless
    /// `is_settled`, the node may still be fetching a later predecessor.
    pub fn may_show(&self, index: Option<usize>, is_settled: bool) -> bool {
        let value = index.and_then(|index| self.register.writes[index].value);
        index.is_none_or(|index| !self.register.precedes(self.winner, index))
            && !self.iter_later_writes(index).any(|later| {
                value.is_some() && self.is_deactivation(later)
                    || is_settled && self.is_usable(later)
            })
    }
}
