//! The stored writes that the served version lacks at one moment.

use mergemesh_crdt::{Membership, SlotKey, Status};
use mergemesh_types::{Hash, PayloadId};

use super::{Lag, Outcome, PlainPush, ServedPool, Write};
use crate::PoolProblem;

pub struct UnservedWrites(Vec<Write>);

/// The payloads that no reachable node holds, for which a version need not wait.
struct UnavailablePayloads<'a> {
    pool: &'a ServedPool<'a>,
    problems: &'a [PoolProblem],
}

impl UnavailablePayloads<'_> {
    fn contains_id(&self, id: &Hash) -> bool {
        let payload_id = self.pool.set.get_tag(id).map(|tag| PayloadId(tag.payload_hash));
        payload_id.is_some_and(|it| self.problems.contains(&PoolProblem::PayloadUnavailable(it)))
    }

    fn contains_winner(&self, slot: &SlotKey) -> bool {
        self.pool.set.get_selection(slot).is_some_and(|it| self.contains_id(&it.contribution_id))
    }

    /// Returns whether the version has the contribution in place of an unavailable one.
    fn is_predecessor(&self, id: &Hash) -> bool {
        let is_replaced = |own: &Membership| {
            matches!(own.status, Status::Replaced { .. } | Status::Inactive { is_conflict: true })
                && self.contains_winner(&own.slot)
        };
        self.pool.served.contains_id(id)
            && !self.pool.set.is_retracted(id)
            && self.pool.set.list_memberships(id).iter().any(is_replaced)
    }

    /// Returns whether `write` is pending only for such a payload.
    fn explains_delay(&self, write: &Write) -> bool {
        match write {
            Write::Slot(applied) => {
                let write = &applied.write;
                let mut ids = write.previous_id.iter().chain([&write.contribution_id]);
                self.contains_winner(&write.slot)
                    || self.pool.node.is_write_published(applied)
                        && ids.any(|id| self.is_predecessor(id))
            }
            Write::Push(PlainPush { contribution_id: id, .. }) => {
                self.contains_id(id)
                    || self.pool.set.list_slots(id).iter().any(|it| self.contains_winner(it))
            }
            Write::Removal(id) | Write::Staging(id) => self.is_predecessor(id),
        }
    }
}

impl UnservedWrites {
    pub fn new(pool: &ServedPool) -> Self {
        let (set, mut writes) = (pool.set, Vec::new());
        let mut slots = pool.node.list_unsettled_slots();
        for id in set.list_differing_ids(pool.served) {
            let Some(weight) = set.get_live_weight(&id) else {
                writes.push(Write::Removal(id));
                continue;
            };
            for own in set.list_memberships(&id).into_iter().filter(Membership::is_live) {
                match own.is_plain() {
                    true => writes.push(Write::Push(PlainPush::new(&own.slot, id, weight))),
                    false => slots.push(own.slot),
                }
            }
        }
        writes.extend(
            slots.iter().filter_map(|slot| set.get_head_write(slot).cloned()).map(Write::Slot),
        );
        // A selection without its add is not stored yet.
        writes.retain(|write| {
            matches!(pool.get_outcome(write), Outcome::Pending(lag) if !matches!(lag, Lag::UnknownContribution(_)))
        });
        Self(writes)
    }

    /// Returns whether a version has had each write or one that descends from it, apart from those whose
    /// payloads `problems` reports as unavailable. Once a write is lost, it awaits those that prevail.
    pub fn are_served(&mut self, pool: &ServedPool, problems: &[PoolProblem]) -> bool {
        let (unavailable, mut index) = (UnavailablePayloads { pool, problems }, 0);
        while let Some(write) = self.0.get(index) {
            match pool.get_outcome(write) {
                Outcome::Served | Outcome::Superseded => _ = self.0.swap_remove(index),
                Outcome::Lost(_) => (*self, index) = (Self::new(pool), 0),
                Outcome::Pending(_) if unavailable.explains_delay(write) => index += 1,
                Outcome::Pending(_) => return false,
            }
        }
        true
    }
}
