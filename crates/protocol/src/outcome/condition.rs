//! The writes that a client requires a node's version to reflect.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use mergemesh_crdt::{AppliedWrite, ChannelSet, OrSet, RecordSet, SlotAction, Status};
use mergemesh_types::{Hash, Weight};
use serde::{Deserialize, Serialize};

use super::{
    Lag, Loss, Outcome, ServedPool, WaitDetail, WaitTarget, Write, cutoff::Cutoff,
    target::compute_slot_prefix, writes::is_superseded,
};

/// No team has this result of [`compute_team_id`](crate::compute_team_id).
const NO_TEAM_ID: u64 = 0;

/// The fields are the parameters of a wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    pub includes: Option<Hash>,
    pub weight: Option<Weight>,
    pub excludes: Option<Hash>,
    pub write: WaitTarget,
    pub holds: Option<Hash>,
    /// Whether `includes` must be served with its live weight.
    pub needs_live_weight: bool,
    /// A fleet question has this field beside the condition.
    #[serde(skip)]
    pub channels: bool,
}

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a state is serializable")
}

/// Returns the number that stands for `status` in a state hash.
fn encode_status(status: Status) -> u8 {
    match status {
        Status::Live => 1,
        Status::Inactive { .. } => 2,
        Status::Replaced { .. } => 3,
        Status::Retracted => 4,
    }
}

/// Returns whether only pushes without a slot select the contribution, and with another weight.
fn has_lost_weight(set: &OrSet, id: &Hash, weight: Weight) -> bool {
    set.get_live_weight(id).is_some_and(|live_weight| live_weight != weight)
        && set.list_memberships(id).iter().all(|own| own.is_plain() || !own.is_live())
}

/// Lists the last write to the contribution in each of its slots. Its retraction may arrive before them.
fn list_last_write_ids(set: &OrSet, id: &Hash) -> Vec<Hash> {
    set.list_memberships(id).iter().filter_map(|own| Some(own.order?.id)).collect()
}

impl Condition {
    /// Returns the condition that only requires this node's records of the pool up to `unix_ms`.
    pub fn for_records(records: &RecordSet, pool_id: &Hash, unix_ms: u64) -> Self {
        let cutoff = Some(Cutoff::new(records, pool_id, unix_ms, Some(NO_TEAM_ID)));
        Self { write: WaitTarget { cutoff, ..WaitTarget::default() }, ..Self::default() }
    }

    pub fn has_batch(&self) -> bool {
        self.write.batch_id.is_some()
    }

    /// Iterates over the slot writes of `write`, in the stored batch of each of its attempts.
    fn iter_slot_writes(&self, set: &OrSet) -> impl Iterator<Item = Arc<AppliedWrite>> {
        let WaitTarget { batch_id, contribution_prefix, slot_prefix, .. } = self.write;
        let batches = batch_id.into_iter().flat_map(|id| set.iter_batches(id));
        batches.flat_map(|batch| set.iter_batch_writes(batch)).filter(move |applied| {
            contribution_prefix.is_none_or(|it| it == applied.write.contribution_id.get_prefix())
                && slot_prefix.is_none_or(|it| it == compute_slot_prefix(&applied.write.slot))
        })
    }

    /// `includes` names a contribution, whichever write has selected it.
    fn get_inclusion_outcome(&self, pool: &ServedPool, id: Hash) -> Outcome {
        let set = pool.set;
        let live_weight = set.get_live_weight(&id).filter(|_| self.needs_live_weight);
        let is_served =
            pool.get_served_weight(&id).is_some_and(|it| live_weight.is_none_or(|live| live == it));
        match (set.get_status(&id), self.weight.filter(|it| has_lost_weight(set, &id, *it))) {
            (None, _) => Outcome::Pending(Lag::UnknownContribution(id)),
            (Some(Status::Retracted), _) => Outcome::Lost(Loss::Retracted(id)),
            (_, Some(weight)) => Outcome::Lost(Loss::ConcurrentWeight(id, weight)),
            _ if is_served => Outcome::Served,
            (Some(Status::Inactive { .. }), _) => Outcome::Lost(Loss::NotLive(id, "inactive")),
            (Some(Status::Replaced { .. }), _) => Outcome::Lost(Loss::NotLive(id, "replaced")),
            (Some(Status::Live), _) => Outcome::Pending(Lag::Selection(id)),
        }
    }

    /// Returns a contribution that the batch has removed from the live set, and that a write to another
    /// slot has made live. Nothing shows that such a write has observed the batch.
    fn find_reselected_id(&self, set: &OrSet) -> Option<Hash> {
        let mut is_removed_by_id = BTreeMap::new();
        for applied in self.iter_slot_writes(set).take_while(|_| self.write.is_removal) {
            let (id, action) = (applied.write.contribution_id, applied.write.action);
            if set.get_live_weight(&id).is_some() {
                *is_removed_by_id.entry(id).or_insert(true) &=
                    action == SlotAction::Deselect && is_superseded(set, &applied) == Some(false);
            }
        }
        is_removed_by_id.into_iter().find_map(|(id, is_removed)| is_removed.then_some(id))
    }

    /// Returns a contribution that a team's deactivation has left unchanged, and that another write has
    /// activated. Nothing shows that such a write has observed the deactivation.
    pub(super) fn find_activated_id(&self, set: &OrSet) -> Option<Hash> {
        let cutoff =
            self.write.cutoff.filter(|_| self.write.detail == Some(WaitDetail::TeamAbsence));
        let written_ids = LazyCell::new(|| {
            BTreeSet::from_iter(self.iter_slot_writes(set).map(|it| it.write.contribution_id))
        });
        cutoff?.iter_activated_ids(set).find(|id| !written_ids.contains(id))
    }

    /// A retraction's update of a channel has lost if the channel's current version has one of its contributions.
    fn list_channel_outcomes(&self, pool: &ServedPool) -> Vec<Outcome> {
        let mut ids = Vec::from_iter(self.excludes.filter(|id| pool.set.is_retracted(id)));
        if let Some(cutoff) = self.write.cutoff.filter(|it| it.team_id.is_some()) {
            let is_removed =
                |id: &Hash| pool.set.is_retracted(id) && cutoff.is_team_contribution(pool.set, id);
            ids.extend(pool.node.list_pinned_ids().into_iter().filter(is_removed));
        }
        let matches = pool.node.match_manifests(&ids);
        let outcomes = pool.channels.iter_channels().map(|(name, channel)| {
            let current = channel.get_head().1.current;
            match matches.get(&current.version.manifest.get_payload_id()) {
                Some(true) => Outcome::Lost(Loss::Channel(name.to_owned())),
                is_match => Outcome::from_version(
                    is_match.is_some() && pool.node.get_served_channel(name) == Some(current),
                    Lag::Channel(name.to_owned()),
                ),
            }
        });
        outcomes.collect()
    }

    /// Iterates over the outcomes of all parts of the condition that can be lost.
    fn iter_outcomes(&self, pool: &ServedPool) -> impl Iterator<Item = Outcome> {
        let set = pool.set;
        let writes = (self.excludes.map(Write::Removal).into_iter())
            .chain(self.holds.map(Write::Staging))
            .chain(self.write.detail.and_then(WaitDetail::get_write))
            .chain(self.iter_slot_writes(set).map(Write::Slot));
        let reselection = std::iter::once_with(|| self.find_reselected_id(set)).flatten();
        let activation = std::iter::once_with(|| self.find_activated_id(set)).flatten();
        let channels = self.channels.then_some(pool).into_iter();
        (self.includes.map(|id| self.get_inclusion_outcome(pool, id)).into_iter())
            .chain(writes.map(|write| pool.get_outcome(&write)))
            .chain(reselection.map(|id| Outcome::Lost(Loss::Reselected(id))))
            .chain(activation.map(|id| Outcome::Lost(Loss::ChangedState(id))))
            .chain(channels.flat_map(|pool| self.list_channel_outcomes(pool)))
    }

    /// Iterates over the reasons why only records that `pool` lacks can satisfy the condition.
    pub fn iter_losses(&self, pool: &ServedPool) -> impl Iterator<Item = Loss> {
        self.iter_outcomes(pool).filter_map(|outcome| match outcome {
            Outcome::Lost(loss) => Some(loss),
            _ => None,
        })
    }

    /// Returns the first outcome of its writes that is not complete, or else `Served`.
    pub fn get_outcome(&self, pool: &ServedPool) -> Outcome {
        if let Some(outcome) = self.iter_outcomes(pool).find(|it| !it.is_complete()) {
            return outcome;
        } else if let Some(id) = self.write.batch_id.filter(|id| pool.set.find_batch(*id).is_none())
        {
            return Outcome::Pending(Lag::UnknownWrite(id));
        }
        // A rollback also relies on the earlier writes to the slots that it leaves unchanged.
        let first_write = self.iter_slot_writes(pool.set).next();
        let unpublished = first_write
            .filter(|it| !pool.node.is_write_published(it) && pool.set.is_rollback(it.batch));
        (unpublished.map(|it| it.write.contribution_id))
            .or_else(|| {
                self.write
                    .cutoff?
                    .find_unserved_id(pool, self.write.detail == Some(WaitDetail::TeamAbsence))
            })
            .map_or(Outcome::Served, |id| Outcome::Pending(Lag::EarlierWrite(id)))
    }

    /// Returns whether the outcome may be complete only because `set` lacks a record of the write, or
    /// one that the write has observed.
    pub fn needs_evidence(&self, set: &OrSet) -> bool {
        self.channels
            || self.write.cutoff.is_some()
            || matches!(self.write.detail, Some(WaitDetail::Absence(_))) && !self.has_batch()
            || self.excludes.is_some_and(|id| {
                !set.is_retracted(&id) || list_last_write_ids(set, &id).is_empty()
            })
            || self
                .holds
                .is_some_and(|id| matches!(set.get_status(&id), Some(Status::Replaced { .. })))
            || self.iter_slot_writes(set).any(|applied| {
                let write = &applied.write;
                let removed_id = match write.action {
                    SlotAction::Deselect => Some(write.contribution_id),
                    _ => write.previous_id,
                };
                removed_id.is_some_and(|id| set.get_live_weight(&id).is_some())
                    || set
                        .get_head_write(&write.slot)
                        .is_some_and(|it| set.is_distant(it, &applied))
            })
    }

    /// Hashes what the records say about the contributions of the condition. A node checks its version
    /// against its own records, so a wait for the fleet also requires the same hash on every node.
    /// The previous release computes the same one. `is_finalized` refers to wire version 6.
    pub fn compute_state_hash(
        &self,
        records: &RecordSet,
        pool_id: &Hash,
        (set, channels): (&OrSet, &ChannelSet),
        is_finalized: bool,
    ) -> Hash {
        // A slot that is written continuously would never have the same state on all nodes.
        let batch = self.write.batch_id.and_then(|id| set.find_batch(id));
        let writes = self.iter_slot_writes(set).take_while(|it| Some(it.batch) == batch);
        let writes = writes.filter(|it| is_superseded(set, it) != Some(true));
        let written_ids =
            writes.flat_map(|it| [Some(it.write.contribution_id), it.write.previous_id]);
        let ids = [self.includes, self.excludes].into_iter().chain(written_ids).flatten();
        let states = Vec::from_iter(ids.map(|id| {
            let status = set.get_status(&id);
            let is_conflict = status == Some(Status::Inactive { is_conflict: true });
            (status.map(encode_status), is_conflict, set.get_live_weight(&id))
        }));
        let record_root = self.write.cutoff.map(|it| it.compute_record_root(records, pool_id));
        let mut bytes = encode_value(&(states, record_root));
        if let Some(id) = self.excludes.filter(|_| is_finalized) {
            bytes.extend(encode_value(&list_last_write_ids(set, &id)));
        }
        if let Some(id) = self.write.detail.and_then(WaitDetail::get_asserted_id) {
            let state = (set.get_live_weight(&id), list_last_write_ids(set, &id));
            bytes.extend(encode_value(&state));
        } else if let Some(WaitDetail::Push(push)) = self.write.detail {
            // A node that lacks a concurrent add takes the writes that follow it for descendants of the push.
            let tag = set.get_tag(&push.contribution_id);
            bytes.extend(encode_value(&tag.map(|tag| tag.decode_adds().count())));
        }
        let hash = Hash::hash_bytes(&bytes);
        if !self.channels {
            return hash;
        }
        // A node that lacks a promotion takes the channel's old version for the current one.
        let head_ids = channels.iter_channels().map(|(_, channel)| channel.get_head_id());
        Hash::hash_bytes(&encode_value(&(hash, Vec::from_iter(head_ids))))
    }
}
