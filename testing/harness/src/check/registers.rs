//! The order of the writes to one slot or channel, as far as clients can know it.
//!
//! The product orders concurrent writes as it likes. A write is known to precede another one only
//! if the node that supplied the later write's head had to know the earlier write.

use std::collections::HashMap;

use super::{Checker, RECOVERY_MARGIN};
use crate::{
    clock::{FOREVER, Micros},
    history::Timed,
    record::{Response, ShortHash},
    slots::{GuardedAction, GuardedWrite},
};

/// A request, with all its attempts that may have taken effect.
pub(super) struct RegisterWrite<'a> {
    /// A contribution id, or a channel's set digest.
    pub value: Option<ShortHash>,
    pub attempts: Vec<&'a Timed<GuardedWrite>>,
    /// By index in [`Register::writes`].
    predecessors: Vec<bool>,
}

impl<'a> RegisterWrite<'a> {
    pub fn get_first(&self) -> &'a Timed<GuardedWrite> {
        self.attempts[0]
    }

    pub fn is_push(&self) -> bool {
        matches!(self.get_first().action, GuardedAction::Push(..))
    }

    pub fn is_rollback(&self) -> bool {
        matches!(self.get_first().action, GuardedAction::Rollback(_))
    }

    /// Returns true if both writes name one head, so that neither has observed the other.
    pub fn shares_head(&self, other: &Self) -> bool {
        let reads = self.get_first().head_read.as_ref().zip(other.get_first().head_read.as_ref());
        // The rest of a head covers deactivations, which do not order the slot's writes.
        reads.is_some_and(|(own, other)| {
            let has_prefix = |prefix| other.heads.iter().any(|head| head.get_prefix() == prefix);
            own.heads.iter().map(|head| head.get_prefix()).any(has_prefix)
        })
    }
}

/// Returns the node that supplied the head of `write`, and the start and end of that.
pub(super) fn get_observation(write: &Timed<GuardedWrite>) -> (usize, Micros, Micros) {
    let start = write.get_command_start();
    match &write.head_read {
        Some(read) => (read.node, start, start + read.duration),
        None if write.response.is_acknowledged() => (write.node, start, write.get_end()),
        None => (write.node, start, write.get_end() + RECOVERY_MARGIN),
    }
}

pub(super) struct Register<'a> {
    /// Ordered by the start of their observations.
    pub writes: Vec<RegisterWrite<'a>>,
}

impl Register<'_> {
    pub fn precedes(&self, earlier: usize, later: usize) -> bool {
        self.writes[later].predecessors.get(earlier) == Some(&true)
    }

    /// Returns true if a write that started by `time` may be concurrent with one that `is_selected`.
    pub fn is_contested(&self, is_selected: impl Fn(&RegisterWrite) -> bool, time: Micros) -> bool {
        let iter_writes = || self.writes.iter().enumerate();
        iter_writes().filter(|(_, write)| is_selected(write)).any(|(own, _)| {
            iter_writes().any(|(other, write)| {
                let is_ordered = self.precedes(own, other) || self.precedes(other, own);
                other != own && write.get_first().time <= time && !is_ordered
            })
        })
    }

    /// A deactivation of another contribution does not write the slot.
    pub fn supersedes(&self, later: usize, earlier: usize) -> bool {
        self.precedes(earlier, later)
            && match &self.writes[later].get_first().action {
                GuardedAction::Deactivate(delta) => {
                    self.writes[earlier].value == Some(delta.get_contribution_id().into())
                }
                _ => true,
            }
    }

    /// Returns true if write `index` may be the same as, or ordered after, one of `current`.
    pub fn may_follow(&self, index: usize, current: Option<&[usize]>) -> bool {
        current.is_none_or(|current| current.iter().any(|&other| !self.precedes(index, other)))
    }
}

impl<'a> Checker<'a> {
    /// Returns true if `node` is or can ask one of the replicas that `response` names, which were
    /// acknowledged at `time`, in all of `start..=end`.
    pub(super) fn can_reach_replica(
        &self,
        (response, time): (&Response, Micros),
        (node, start, end): (usize, Micros, Micros),
    ) -> bool {
        let since = start - RECOVERY_MARGIN;
        let is_healthy = |node| self.faults.get_degradations(node, since, end).next().is_none();
        let is_linked = |replica| {
            self.faults.get_reachable_until(node, replica, since) > end
                && !self.faults.is_down(node, since, end)
                && is_healthy(node)
                && is_healthy(replica)
        };
        time + self.tolerance <= start
            && self.list_replica_nodes(response).any(|replica| {
                !self.faults.has_lost_disk(replica, time, end)
                    && (replica == node || is_linked(replica))
            })
    }

    /// Returns true if the node of `observation` had to know `write`.
    pub(super) fn must_observe(
        &self,
        write: &RegisterWrite,
        observation: (usize, Micros, Micros),
    ) -> bool {
        let (node, ..) = observation;
        let was_served = || {
            let changes = write.value.map_or(&[][..], |id| self.timelines[node].get_changes(id));
            changes.iter().any(|change| self.has_kept_records(change.time, observation))
        };
        // Each attempt without a head may be a write of its own, so a version identifies none.
        write.is_push() && write.get_first().head_read.is_some() && was_served()
            || write.attempts.iter().any(|attempt| {
                self.can_reach_replica((&attempt.response, attempt.get_end()), observation)
            })
    }

    /// Returns true if a replica of `write` keeps its disk until the end of the run.
    pub(super) fn is_saved(&self, attempts: &[&Timed<GuardedWrite>]) -> bool {
        attempts.iter().any(|attempt| {
            self.list_replica_nodes(&attempt.response).any(|node| {
                self.faults.is_survivor(node)
                    && !self.faults.has_lost_disk(node, attempt.get_end(), FOREVER)
            })
        })
    }

    /// `get_effect` returns the value that an action writes, or `None` for another register's.
    pub(super) fn build_register(
        &self,
        get_effect: impl Fn(&GuardedAction) -> Option<Option<ShortHash>>,
    ) -> Register<'a> {
        let mut writes: Vec<RegisterWrite> = Vec::new();
        let mut indexes: HashMap<u64, Vec<usize>> = HashMap::new();
        for attempt in self.history.guarded_writes.iter().filter(|w| w.response.may_take_effect()) {
            let Some(value) = get_effect(&attempt.action) else { continue };
            let indexes = indexes.entry(attempt.request_id).or_default();
            // A repeated push without a head is a new write only on a node that lacks the first.
            let is_repeated = |&&index: &&usize| {
                attempt.head_read.is_some()
                    || self.must_observe(&writes[index], get_observation(attempt))
            };
            match indexes.iter().find(is_repeated) {
                Some(&index) if attempt.head_read.is_some() => writes[index].attempts.push(attempt),
                Some(_) => {}
                None => {
                    indexes.push(writes.len());
                    let (attempts, predecessors) = (vec![attempt], Vec::new());
                    writes.push(RegisterWrite { value, attempts, predecessors });
                }
            }
        }
        writes.sort_by_key(|write| write.get_first().get_command_start());
        for later in 0..writes.len() {
            let first = writes[later].get_first();
            let mut predecessors = vec![false; later];
            // Without a head, a duplicate stands for an earlier attempt, and has observed nothing.
            let has_observed = first.head_read.is_some()
                || !matches!(first.response, Response::Acknowledged { is_duplicate: true, .. });
            for (index, earlier) in writes[..later].iter().enumerate().rev() {
                if has_observed
                    && !predecessors[index]
                    && self.must_observe(earlier, get_observation(first))
                {
                    predecessors[index] = true;
                    // Another kind of write may have changed nothing, and then left no record.
                    let inherited = earlier.predecessors.iter().take_while(|_| earlier.is_push());
                    predecessors.iter_mut().zip(inherited).for_each(|(own, other)| *own |= other);
                }
            }
            writes[later].predecessors = predecessors;
        }
        Register { writes }
    }

    /// Lists the writes that no saved write is known to have superseded.
    pub(super) fn list_possible_winners(&self, register: &Register) -> Vec<usize> {
        let indexes = || 0..register.writes.len();
        let saved: Vec<_> =
            indexes().rev().filter(|&i| self.is_saved(&register.writes[i].attempts)).collect();
        let is_superseded = |index| saved.iter().any(|&later| register.supersedes(later, index));
        indexes().filter(|&index| !is_superseded(index)).collect()
    }

    /// Returns true if the register may be without any write at the end of the run.
    pub(super) fn may_be_unwritten(&self, register: &Register) -> bool {
        !register.writes.iter().any(|write| write.value.is_some() && self.is_saved(&write.attempts))
    }
}
