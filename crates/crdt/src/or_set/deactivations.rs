//! The deactivations that a slot's head does not cover: those of a contribution that was not live
//! there. A delayed push or rollback must not undo one that its client has not observed.

use std::collections::{BTreeSet, HashSet};

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

use super::OrSet;
use crate::{SlotAction, SlotKey, SlotWrite};

/// A client's head has [`Deactivations::digest`] from this byte on.
const DIGEST_OFFSET: usize = 24;

/// Marks a rollback plan that lists deactivations. The plan of an earlier release lists none.
const DEACTIVATION_LIST_MARKER: Hash = Hash([0xff; 32]);

/// The requests that have deactivated any contribution of the pool.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Deactivations {
    write_id_prefixes: HashSet<u64>,
    /// The XOR of `write_id_prefixes`.
    digest: u64,
}

impl Deactivations {
    pub fn insert_request(&mut self, write_id_prefix: u64) {
        if self.write_id_prefixes.insert(write_id_prefix) {
            self.digest ^= write_id_prefix;
        }
    }
}

/// Returns `head` without the digest of the pool's deactivations.
pub fn clear_deactivation_digest(mut head: Hash) -> Hash {
    head.0[DIGEST_OFFSET..].fill(0);
    head
}

/// Returns whether two heads differ at most in the pool's deactivations and rollbacks.
pub fn is_same_head(left: &Hash, right: &Hash) -> bool {
    clear_deactivation_digest(*left) == clear_deactivation_digest(*right)
}

impl OrSet {
    /// Returns `head` as a client gets it. A push reads that before its tensors are known, so it
    /// covers every deactivation of the pool. It also covers the last rollback.
    pub fn create_client_head(&self, mut head: Hash) -> Hash {
        if self.deactivations.digest != 0 {
            head.0[DIGEST_OFFSET..].copy_from_slice(&self.deactivations.digest.to_le_bytes());
        }
        self.add_rollback_head(head)
    }

    /// Returns a hash of the contribution's deactivations that write to no slot, if it has any.
    pub fn hash_deactivations(&self, contribution_id: &Hash) -> Option<Hash> {
        let write_ids = self.list_deactivation_ids(contribution_id);
        let restriction_count = self.get_restriction_sequence(contribution_id).div_ceil(2);
        (!write_ids.is_empty() || restriction_count > 0).then(|| {
            let state = postcard::to_stdvec(&(contribution_id, write_ids, restriction_count));
            Hash::hash_bytes(&state.expect("integers are serializable"))
        })
    }

    /// Returns whether a push to `slots` may undo a deactivation that `client_head` does not cover.
    pub fn may_undo_deactivation(&self, id: &Hash, slots: &[SlotKey], client_head: Hash) -> bool {
        let mut written = self.slots.get_history(id).into_iter().flat_map(|it| &it.slots);
        self.create_client_head(client_head) != client_head
            && (self.hash_deactivations(id).is_some()
                || written.any(|(slot, last_write)| {
                    last_write.as_ref().is_some_and(|it| it.action == SlotAction::Deselect)
                        && !slots.contains(slot)
                }))
    }

    /// Lists hashes of the contribution's removals, also those in slots that a rollback leaves empty,
    /// each with whether it is a deactivation and not another rollback's.
    fn list_removals(&self, id: &Hash) -> Vec<(Hash, bool)> {
        let written = self.slots.get_history(id).into_iter().flat_map(|it| &it.slots);
        let deselections = (written.filter_map(|(_, last_write)| last_write.as_ref()))
            .filter(|write| write.action == SlotAction::Deselect)
            .map(|write| {
                (
                    Hash::hash_parts(&[&id.0, &write.order.id.0]),
                    !self.is_rollback(write.get_batch()),
                )
            });
        deselections.chain(self.hash_deactivations(id).map(|hash| (hash, true))).collect()
    }

    /// Returns the action of a rollback's `write` if the removals that `heads` lacks follow that
    /// rollback, or `None` if the records do not decide it.
    ///
    /// A removal's record does not show its author, on whom the slots that it covers depend. Only
    /// the deactivation of a contribution with one owner certainly covers the slot of `write`.
    pub fn order_removals_after(
        &self,
        write: &SlotWrite,
        heads: &BTreeSet<Hash>,
    ) -> Option<SlotAction> {
        let SlotWrite { action, contribution_id, slot, .. } = write;
        let mut unobserved = self.list_removals(contribution_id);
        unobserved.retain(|(hash, _)| *action == SlotAction::Select && !heads.contains(hash));
        if unobserved.is_empty() {
            return Some(*action);
        }
        let is_deactivated = heads.contains(&DEACTIVATION_LIST_MARKER)
            && unobserved.iter().any(|(_, is_deactivation)| *is_deactivation)
            && self.is_sole_owner(contribution_id, &slot.team);
        is_deactivated.then_some(SlotAction::Deselect)
    }

    /// Lists what a rollback's client names: the heads that `writes` follow, the deactivations
    /// that they undo, and the last rollback.
    pub fn list_rollback_heads(&self, writes: &[SlotWrite]) -> Vec<Hash> {
        let selections = writes.iter().filter(|write| write.action == SlotAction::Select);
        let marker = selections.clone().next().map(|_| DEACTIVATION_LIST_MARKER);
        let deactivations = selections
            .flat_map(|it| self.list_removals(&it.contribution_id))
            .map(|(hash, _)| hash)
            .chain(marker)
            .chain([self.get_rollback_head()]);
        writes.iter().map(|write| write.observed_head).chain(deactivations).collect()
    }
}
