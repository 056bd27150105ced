//! An error needs a cause that concerns the write's nodes, its files and its time.

use std::{collections::BTreeSet, time::Duration};

use mergemesh_crdt::{SlotKey, SlotName};
use mergemesh_protocol::{REPLICA_COUNT, SlotError, SlotPush, WriteError, WriteRequest};
use mergemesh_types::Hash;

use super::{governance::get_limited_requester, versions::RECOVERY_TIME};
use crate::{clients::Attempt, world::World};

/// Bounds the time in which the announcement of a new copy is on its way.
const ANNOUNCEMENT_TIME: Duration = Duration::from_secs(1);
/// The offset in a guard's head from which its bytes are those of the last rollback's write id.
const ROLLBACK_OFFSET: usize = 28;

impl World {
    /// Returns whether the node can supply the blob, and had completed its copy by `time`.
    pub(super) fn can_supply_since(&self, node: usize, hash: Hash, time: Duration) -> bool {
        let process = self.hosts[node].process.as_ref();
        self.can_supply(node, hash)
            && process.is_some_and(|it| it.observation.arrival_times.get(&hash) <= Some(&time))
    }

    /// Returns whether a write that `node` started at `start_time` must have found the blob.
    pub(super) fn has_known_holder(&self, node: usize, hash: Hash, start_time: Duration) -> bool {
        let is_fault_free = self.is_fault_free_since(start_time);
        let arrival_time = start_time.max(self.now.saturating_sub(ANNOUNCEMENT_TIME));
        self.list_nodes().any(|other| {
            is_fault_free && self.hosts[other].disk.has_intact_copy(hash)
                || self.can_supply_since(other, hash, arrival_time)
                    && self.is_reachable_since(node, other, start_time)
        })
    }

    /// Returns whether a fault has destroyed every copy of the blob, or has kept every holder from `node`
    /// at some time after `start_time`.
    pub(super) fn is_blob_out_of_reach(
        &self,
        node: usize,
        hash: Hash,
        start_time: Duration,
    ) -> bool {
        let is_holder = |other: &usize| self.hosts[*other].disk.has_intact_copy(hash);
        let holders = Vec::from_iter(self.list_nodes().filter(is_holder));
        (!holders.is_empty() || self.oracle.durability.destroyed_blobs.contains(&hash))
            && !holders.iter().any(|holder| self.is_reachable_since(node, *holder, start_time))
    }

    /// A node that has lost its directory in a partition learns of the others only from a seed.
    pub(super) fn knows_address(&self, node: usize, other: usize) -> bool {
        let time = self.now.saturating_sub(RECOVERY_TIME);
        let mut members = self.hosts[node].process.iter().flat_map(|it| it.core.iter_members());
        members.any(|(identity, _)| self.find_node(&identity.address) == Some(other))
            || (0..self.scenario.seed_count).any(|seed| self.is_reachable_since(node, seed, time))
    }

    /// Returns whether `node` and 3 persistent node ids, perhaps its own among them, had recovered from their faults by `time`, and
    /// have reached each other since. Clones count as one node, which is full if any of them is.
    pub(super) fn has_healthy_quorum_since(
        &self,
        node: usize,
        time: Duration,
        full_node_ids: &BTreeSet<Hash>,
    ) -> bool {
        let Some(time) = time.checked_sub(RECOVERY_TIME) else { return false };
        let is_working = |other: &usize| {
            let process = self.hosts[*other].process.as_ref();
            process.and_then(|it| it.observation.catch_up_time).is_some_and(|it| it <= time)
                && self.is_reachable_since(node, *other, time)
                && self.knows_address(node, *other)
                && !self.has_link_fault_since(*other, time)
                && !full_node_ids.contains(&self.hosts[*other].disk.node_id)
        };
        let nodes = self.list_persistent_nodes().filter(is_working);
        let node_ids = BTreeSet::from_iter(nodes.map(|other| self.hosts[other].disk.node_id));
        is_working(&node) && node_ids.len() >= REPLICA_COUNT
    }

    /// Returns whether a write that started at `time` may have met a fault of its own files or its
    /// pool's. Damage outlasts its fault, since only a read finds it.
    pub(super) fn may_need_faulty_blob(&self, attempt: &Attempt, time: Duration) -> bool {
        if self.oracle.last_disturbance.is_none() {
            return false;
        }
        let ledger = &self.oracle.ledger;
        let mut hashes = BTreeSet::from_iter(attempt.get_upload().map(|blob| blob.hash));
        match &attempt.request {
            WriteRequest::Pin { pin, .. } => hashes.extend(pin.get_blobs().map(|it| it.hash)),
            WriteRequest::Promote(request) => {
                hashes.extend(request.version.get_blobs().map(|it| it.hash));
                // A retraction during the write removes a payload from the pool, but not from its leases.
                hashes.extend(request.contributions.iter().map(|it| it.payload_hash));
            }
            _ => {}
        }
        if let Some(pool_id) = attempt.request.get_pool_id() {
            hashes.extend(ledger.iter_blobs(pool_id));
            hashes.extend(ledger.iter_replaced(pool_id).map(|tag| tag.payload_hash));
        }
        let repair_start = time.saturating_sub(RECOVERY_TIME);
        hashes.iter().any(|hash| self.is_withheld_since(hash, repair_start))
            || self.iter_processes().any(|(node, process)| {
                hashes.iter().any(|hash| {
                    let was_unreadable = process.observation.unreadable_blobs.contains(hash);
                    let loss = process.observation.losses.get(hash).filter(|_| was_unreadable);
                    let was_lost =
                        was_unreadable || self.oracle.durability.destroyed_blobs.contains(hash);
                    loss.is_some_and(|loss| loss.time >= repair_start)
                        || was_lost && !self.can_supply_since(node, *hash, time)
                        || self.has_damaged_chain(node, *hash)
                })
            })
    }

    /// Returns whether `request` pushes, activates, pins or promotes the payload `payload_hash`.
    fn is_payload_in_request(&self, request: &WriteRequest, payload_hash: Hash) -> bool {
        let contributions = match request {
            WriteRequest::Push { payload, .. }
            | WriteRequest::SlotPush(SlotPush { payload, .. }) => {
                return payload.hash == payload_hash;
            }
            WriteRequest::Activate { pool_id, contribution_id, .. } => {
                let tag = self.oracle.get_tag(*pool_id, contribution_id);
                return tag.is_some_and(|tag| tag.payload_hash == payload_hash);
            }
            WriteRequest::Pin { contributions, .. } => contributions,
            WriteRequest::Promote(promotion) => &promotion.contributions,
            _ => return false,
        };
        contributions.iter().any(|entry| entry.payload_hash == payload_hash)
    }

    /// Returns whether the request is a team's and has the payload of `error`, which an ancestor restricts.
    pub(super) fn is_ancestor_error_true(
        &self,
        node: usize,
        request: &WriteRequest,
        error: &WriteError,
    ) -> bool {
        let (Some(process), Some(pool_id)) = (&self.hosts[node].process, request.get_pool_id())
        else {
            return false;
        };
        let ledger = &process.observation.ledger;
        let has_restriction = |ancestor_id: Hash| match error {
            WriteError::RetractedInAncestor { contribution_id, .. } => {
                (self.oracle).get_tag(ancestor_id, contribution_id).is_some_and(|tag| {
                    ledger.is_retracted_by_admin(&tag)
                        && self.is_payload_in_request(request, tag.payload_hash)
                })
            }
            WriteError::DeactivatedInAncestor { payload_hash, .. } => {
                ledger.is_deactivated_by_admin(&ancestor_id, payload_hash)
                    && self.is_payload_in_request(request, *payload_hash)
            }
            _ => false,
        };
        get_limited_requester(request).is_some()
            && ledger.list_ancestor_ids(pool_id).into_iter().any(has_restriction)
    }

    /// Returns whether the records and the request show what `error` states.
    pub(super) fn is_slot_error_true(
        &self,
        node: usize,
        request: &WriteRequest,
        error: &SlotError,
    ) -> bool {
        let (Some(process), Some(pool_id)) = (&self.hosts[node].process, request.get_pool_id())
        else {
            return false;
        };
        let ledger = &process.observation.ledger;
        let slots = ledger.get_slots(&pool_id);
        let list_version_slots = |id: &Hash| {
            let (contributions, slots) = match request {
                WriteRequest::Rollback { contributions, slots, .. } => (contributions, slots),
                WriteRequest::Fork(fork) => (&fork.contributions, &fork.slots),
                _ => return None,
            };
            contributions.contains_id(id).then(|| slots.list_slots(id))
        };
        match error {
            SlotError::DeactivatedByAdmin { payload_hash } => {
                get_limited_requester(request).is_some()
                    && ledger.is_deactivated_by_admin(&pool_id, payload_hash)
            }
            SlotError::ImplicitSlotTaken { contribution_id: id } => slots.is_some_and(|slots| {
                slots.iter_heads().any(|head| head.content.slot.name == SlotName::Implicit(*id))
            }),
            SlotError::RetractedSinceAttempt { contribution_id: id } => {
                self.oracle.is_removed(ledger, pool_id, id)
                    && slots.is_some_and(|slots| slots.iter_writes(id).next().is_some())
            }
            SlotError::SlotNotObserved { contribution_id: id } => {
                let known = slots.into_iter().flat_map(|slots| {
                    slots.list_slots(id).into_iter().chain(slots.list_selecting_slots(*id))
                });
                let prefixes = BTreeSet::from_iter(known.map(|slot| slot.compute_prefix()));
                list_version_slots(id)
                    .is_some_and(|all| all.iter().any(|it| !prefixes.contains(it)))
            }
            SlotError::AmbiguousSlot { contribution_id: id } => {
                list_version_slots(id).is_some_and(|prefixes| prefixes.is_empty())
            }
            SlotError::UnobservedRepetition { contribution_id } => {
                let heads = match request {
                    WriteRequest::Rollback { heads, .. } => heads,
                    WriteRequest::DeactivateTeam(team) => &team.heads,
                    _ => return false,
                };
                let mut writes = slots.into_iter().flat_map(|it| it.iter_writes(contribution_id));
                writes.any(|it| {
                    it.content.is_repetition() && heads.contains(&it.content.observed_head)
                })
            }
            SlotError::UnobservedActivation { contribution_id: id } => {
                let WriteRequest::DeactivateTeam(removal) = request else { return false };
                let has_unobserved_head = slots.is_some_and(|slots| {
                    slots.list_selecting_slots(*id).into_iter().any(|slot| {
                        let head_id = slots.get_head(slot).map(|write| write.id);
                        let head_id = head_id.unwrap_or_else(|| slot.compute_initial_head());
                        slot.team == removal.team && !removal.heads.contains(&head_id)
                    })
                });
                removal.requester.is_admin
                    && removal.contribution_ids.contains(id)
                    && has_unobserved_head
            }
            SlotError::UnobservedRollback => {
                let slot = SlotKey::for_rollbacks();
                let last_id = slots.and_then(|slots| slots.get_head(&slot)).map(|write| write.id);
                match request {
                    // Its client may also have read a rollback that the node lacks.
                    WriteRequest::Rollback { heads, .. } => {
                        !heads.contains(&last_id.unwrap_or_else(|| slot.compute_initial_head()))
                    }
                    WriteRequest::DeactivateTeam(team) => {
                        last_id.is_some_and(|id| !team.heads.contains(&id))
                    }
                    WriteRequest::SlotPush(SlotPush { guard, .. })
                    | WriteRequest::Activate { guard, .. }
                    | WriteRequest::Deactivate { guard, .. } => (last_id.zip(guard.head))
                        .is_some_and(|(id, head)| {
                            id.0[ROLLBACK_OFFSET..] != head.0[ROLLBACK_OFFSET..]
                        }),
                    _ => false,
                }
            }
            _ => true,
        }
    }
}

#[cfg(test)]
pub(super) mod tests;
