//! The stored writes that the served version lacks at one moment.

use mergemesh_crdt::{Membership, SlotKey, Status};
use mergemesh_types::{Hash, PayloadId};

use super::{Lag, Outcome, PlainPush, ServedPool, Write};
use crate::PoolProblem;

pub struct UnservedWrites {
    writes: Vec<Write>,
    /// Whether a write was lost, so that the writes which prevail must be listed too.
    has_loss: bool,
}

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
                    || self.pool.has_reached_order(applied) && ids.any(|id| self.is_predecessor(id))
            }
            Write::Push(PlainPush { contribution_id: id, .. }) => {
                self.contains_id(id)
                    || self.pool.set.list_slots(id).iter().any(|it| self.contains_winner(it))
            }
            Write::Removal(id)
            | Write::Staging(id)
            | Write::Presence(id, _)
            | Write::Absence(id) => self.is_predecessor(id),
        }
    }
}

/// A slot's head may have lost its weight or its contribution, and still decides the version's slots.
fn get_outcome(pool: &ServedPool, write: &Write) -> Outcome {
    match (pool.get_outcome(write), write) {
        (Outcome::Lost(_), Write::Slot(applied))
            if pool.set.get_slot_head(&applied.write.slot) == applied.order.id =>
        {
            let lag = Lag::Selection(applied.write.contribution_id);
            Outcome::from_version(pool.has_reached_order(applied), lag)
        }
        (outcome, _) => outcome,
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
            matches!(get_outcome(pool, write), Outcome::Pending(lag) if !matches!(lag, Lag::UnknownContribution(_)))
        });
        Self { writes, has_loss: false }
    }

    /// Returns whether a version has had each write or one that descends from it, apart from those whose
    /// payloads `problems` reports as unavailable. Once a write is lost, it awaits those that prevail.
    pub fn are_served(&mut self, pool: &ServedPool, problems: &[PoolProblem]) -> bool {
        let (unavailable, mut index) = (UnavailablePayloads { pool, problems }, 0);
        while let Some(write) = self.writes.get(index) {
            match get_outcome(pool, write) {
                Outcome::Served | Outcome::Superseded => _ = self.writes.swap_remove(index),
                Outcome::Lost(_) => {
                    // `Self::new` would omit a head whose add has not arrived.
                    if let Write::Slot(applied) = self.writes.swap_remove(index) {
                        let head = pool.set.get_head_write(&applied.write.slot);
                        self.writes.extend(head.cloned().map(Write::Slot));
                    }
                    self.has_loss = true;
                }
                Outcome::Pending(_) if unavailable.explains_delay(write) => index += 1,
                Outcome::Pending(_) => return false,
            }
        }
        if self.has_loss {
            *self = Self::new(pool);
            return self.are_served(pool, problems);
        }
        true
    }
}
