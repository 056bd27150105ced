//! The slot to which every rollback writes.
//!
//! A rollback asserts the value of every slot, also of those that it leaves unchanged or that do not
//! exist yet. So each head that a client reads covers the head of this slot, which selects nothing.

use mergemesh_types::{Hash, Weight};

use super::OrSet;
use crate::{SlotAction, SlotKey, SlotWrite};

/// A client's head has the end of the rollback slot's head from this byte on.
const ROLLBACK_OFFSET: usize = 28;

impl SlotKey {
    /// Returns the rollback slot. No team has an empty name.
    pub fn for_rollbacks() -> Self {
        Self::for_implicit(String::new(), Hash::default())
    }

    pub fn is_rollback_slot(&self) -> bool {
        *self == Self::for_rollbacks()
    }
}

impl OrSet {
    /// Returns the write that accompanies the rollback `write_id`. That id stands for its contribution,
    /// so that no contribution's history grows with the rollbacks.
    pub fn create_rollback_write(&self, write_id: Hash) -> SlotWrite {
        self.create_minor_write(SlotKey::for_rollbacks(), SlotAction::Vacate, write_id, Weight::ONE)
    }

    /// Returns the head that the plan of a rollback or of a team's deactivation names.
    pub fn get_rollback_head(&self) -> Hash {
        self.get_slot_head(&SlotKey::for_rollbacks())
    }

    fn find_last_rollback_id(&self) -> Option<Hash> {
        self.get_head_write(&SlotKey::for_rollbacks()).map(|head| head.order.id)
    }

    pub(super) fn add_rollback_head(&self, mut head: Hash) -> Hash {
        if let Some(id) = self.find_last_rollback_id() {
            head.0[ROLLBACK_OFFSET..].copy_from_slice(&id.0[ROLLBACK_OFFSET..]);
        }
        head
    }

    /// Returns whether the client of `client_head` has read it after the last rollback.
    pub fn is_rollback_in_head(&self, client_head: Hash) -> bool {
        self.add_rollback_head(client_head) == client_head
    }

    /// Returns whether the client of a plan has read it after the last rollback.
    pub fn is_rollback_in_plan(&self, is_named: impl Fn(&Hash) -> bool) -> bool {
        self.find_last_rollback_id().is_none_or(|id| is_named(&id))
    }
}
