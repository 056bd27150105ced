//! What the `write_id` of a response stands for.
//!
//! Usually it is the id of one batch of slot writes. A rollback, a team's removal and a repeated
//! request also rely on records of other requests, or on only a part of a batch. Their ids encode
//! that, so that every node can check them without a stored record of the request. The id of a push
//! without a slot names its contribution, implicit slot and weight. That of a request that changes
//! nothing also names the state that it has found.

use std::num::NonZeroU64;

use mergemesh_crdt::{OrSet, Record, RecordSet, SlotKey};
use mergemesh_types::{Hash, SlotPrefix, Weight};
use serde::{Deserialize, Serialize};

use super::{Condition, ServedPool, Write, cutoff::Cutoff};
use crate::{SlotAck, compute_team_id};

// The last 8 bytes of an id that is not that of a batch.
const CONTRIBUTION_TAG: u64 = u64::from_be_bytes(*b"wait-one");
const POOL_TAG: u64 = u64::from_be_bytes(*b"wait-all");
const TEAM_TAG: u64 = u64::from_be_bytes(*b"waitteam");
const PUSH_TAG: u64 = u64::from_be_bytes(*b"waitpush");
const PRESENCE_TAG: u64 = u64::from_be_bytes(*b"waitlive");
const ABSENCE_TAG: u64 = u64::from_be_bytes(*b"wait-off");
const TEAM_ABSENCE_TAG: u64 = u64::from_be_bytes(*b"team-off");
/// Without a batch, its prefix is replaced by that of a record's id, or by this in a pool without one.
const NO_BATCH: u64 = 0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaitTarget {
    /// The write id of the batch.
    pub(super) batch_id: Option<Hash>,
    /// Restricts the batch to the writes of the contribution whose id has this prefix.
    pub(super) contribution_prefix: Option<u64>,
    /// Restricts those further, to the slot with this result of [`compute_slot_prefix`].
    pub(super) slot_prefix: Option<NonZeroU64>,
    pub(super) cutoff: Option<Cutoff>,
    /// Whether the batch has left its deselected contributions live in no other slot. An id with a
    /// team implies it. A rollback may keep them in slots that it does not write.
    pub(super) is_removal: bool,
    /// Wire 6 lacks this field, so a fleet question has it beside the condition.
    #[serde(skip)]
    pub detail: Option<WaitDetail>,
}

/// What a request asserts apart from its slot writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WaitDetail {
    Push(PlainPush),
    /// This contribution is live with this weight.
    Presence(Hash, Weight),
    /// This contribution is not live.
    Absence(Hash),
    /// No write activates a contribution of the cutoff's team that the batch has left unchanged.
    TeamAbsence,
}

impl WaitDetail {
    pub(super) fn get_write(self) -> Option<Write> {
        match self {
            Self::Push(push) => Some(Write::Push(push)),
            Self::Presence(id, weight) => Some(Write::Presence(id, weight)),
            Self::Absence(id) => Some(Write::Absence(id)),
            Self::TeamAbsence => None,
        }
    }

    /// Returns the contribution whose status the request has only asserted.
    pub(super) fn get_asserted_id(self) -> Option<Hash> {
        match self {
            Self::Presence(id, _) | Self::Absence(id) => Some(id),
            Self::Push(_) | Self::TeamAbsence => None,
        }
    }
}

/// A push without a slot, which is the first write of its implicit slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlainPush {
    pub(super) contribution_id: Hash,
    pub(super) slot_prefix: SlotPrefix,
    pub(super) weight: Weight,
}

impl PlainPush {
    pub(super) fn new(slot: &SlotKey, contribution_id: Hash, weight: Weight) -> Self {
        Self { contribution_id, slot_prefix: slot.compute_prefix(), weight }
    }
}

fn join_words(words: [u64; 4]) -> Hash {
    Hash(std::array::from_fn(|index| words[index / 8].to_be_bytes()[index % 8]))
}

fn split_words(id: Hash) -> [u64; 4] {
    std::array::from_fn(|index| u64::from_be_bytes(id.0.as_chunks().0[index]))
}

fn decode_weight(bits: u64) -> Option<Weight> {
    f32::from_bits(bits.try_into().ok()?).try_into().ok()
}

/// Returns 63 bits, so that one word of an id has them and [`WaitTarget::is_removal`].
pub(super) fn compute_slot_prefix(slot: &SlotKey) -> NonZeroU64 {
    NonZeroU64::MIN | (u64::from_le_bytes(slot.compute_prefix()) >> 1)
}

impl WaitTarget {
    /// Returns the writes that the acknowledged request to `contribution_id` relies on.
    pub(super) fn from_ack(
        pool: &ServedPool,
        contribution_id: Hash,
        ack: &SlotAck,
    ) -> Option<Self> {
        let (batch_id, membership) = (ack.write_id?, ack.membership.as_ref());
        let is_removal = membership.is_some_and(|own| !own.is_live());
        let write = Self {
            batch_id: Some(batch_id),
            contribution_prefix: Some(contribution_id.get_prefix()),
            is_removal,
            ..Self::default()
        };
        // Another request's write may have lost in a slot that does not decide this request's result.
        let has_lost_write = ack.is_foreign_batch
            && Condition { write, ..Condition::default() }.iter_losses(pool).next().is_some();
        let slot_prefix =
            membership.filter(|_| has_lost_write).map(|own| compute_slot_prefix(&own.slot));
        let is_partial = is_removal
            || has_lost_write
            || has_other_contribution(pool.set, batch_id, contribution_id);
        let contribution_prefix = write.contribution_prefix.filter(|_| is_partial);
        Some(Self { contribution_prefix, slot_prefix, ..write })
    }

    /// Without a batch, `record_id` names a record that a node must have to answer.
    fn encode_id(&self, record_id: Option<Hash>) -> Hash {
        let batch_prefix = self.batch_id.or(record_id).map_or(NO_BATCH, |id| id.get_prefix());
        let words = match (self.contribution_prefix, self.cutoff) {
            (Some(prefix), _) => {
                let detail =
                    (self.slot_prefix.map_or(0, NonZeroU64::get) << 1) | u64::from(self.is_removal);
                [batch_prefix, prefix, detail, CONTRIBUTION_TAG]
            }
            (_, Some(Cutoff { time_ms, team_id: None })) => [batch_prefix, time_ms, 0, POOL_TAG],
            (_, Some(Cutoff { time_ms, team_id: Some(id) })) => {
                [batch_prefix, time_ms, id, TEAM_TAG]
            }
            (None, None) => return self.batch_id.unwrap_or_default(),
        };
        join_words(words)
    }

    /// Returns `None` if `find_batch_id` knows neither a batch nor a record with the prefix.
    fn decode_id(id: Hash, find_batch_id: impl Fn(u64) -> Option<Option<Hash>>) -> Option<Self> {
        let [batch_prefix, value, detail, tag] = split_words(id);
        let (contribution_prefix, cutoff) = match tag {
            CONTRIBUTION_TAG | PRESENCE_TAG | ABSENCE_TAG => (Some(value), None),
            POOL_TAG => (None, Some(Cutoff { time_ms: value, team_id: None })),
            TEAM_TAG | TEAM_ABSENCE_TAG => {
                (None, Some(Cutoff { time_ms: value, team_id: Some(detail) }))
            }
            _ => return Some(Self { batch_id: Some(id), ..Self::default() }),
        };
        let batch_id = if batch_prefix == NO_BATCH { None } else { find_batch_id(batch_prefix)? };
        // That word has the weight.
        let detail = if tag == PRESENCE_TAG { 0 } else { detail };
        let is_removal = [TEAM_TAG, TEAM_ABSENCE_TAG].contains(&tag) || detail & 1 == 1;
        let slot_prefix = contribution_prefix.and(NonZeroU64::new(detail >> 1));
        Some(Self { batch_id, contribution_prefix, slot_prefix, cutoff, is_removal, detail: None })
    }

    /// Returns `None` until the batch or the record of an encoded `write_id` is stored.
    pub fn resolve_id(records: &RecordSet, set: &OrSet, write_id: Hash) -> Option<Self> {
        if let [id_prefix, slot_prefix, weight_bits, PUSH_TAG] = split_words(write_id) {
            let push = PlainPush {
                contribution_id: set.find_id_by_prefix(id_prefix)?,
                slot_prefix: slot_prefix.to_le_bytes(),
                weight: decode_weight(weight_bits)?,
            };
            return Some(Self { detail: Some(WaitDetail::Push(push)), ..Self::default() });
        }
        let detail = match split_words(write_id) {
            [_, id_prefix, weight_bits, PRESENCE_TAG] => Some(WaitDetail::Presence(
                set.find_id_by_prefix(id_prefix)?,
                decode_weight(weight_bits)?,
            )),
            [_, id_prefix, _, ABSENCE_TAG] => {
                Some(WaitDetail::Absence(set.find_id_by_prefix(id_prefix)?))
            }
            [.., TEAM_ABSENCE_TAG] => Some(WaitDetail::TeamAbsence),
            _ => None,
        };
        let target = Self::decode_id(write_id, |prefix| {
            let batch_id = set.find_batch_by_prefix(prefix).map(|batch| batch.write_id);
            (batch_id.is_some() || records.has_id_prefix(prefix)).then_some(batch_id)
        });
        target.map(|target| Self { detail, ..target })
    }

    /// Returns the `write_id` of an acknowledged request to `contribution_id`.
    ///
    /// A request that stores no batch confirms that of its contribution's last write. If that has other
    /// contributions too, the id must not depend on them. The id also says whether the request has
    /// left its contribution out of the live set.
    pub fn encode_contribution_write(
        pool: &ServedPool,
        contribution_id: Hash,
        ack: &SlotAck,
    ) -> Option<Hash> {
        if let Some(own) = ack.membership.as_ref().filter(|_| ack.is_assertion) {
            // The id has no room for a slot prefix, so it omits a batch that needs one.
            let target = Self::from_ack(pool, contribution_id, ack);
            let batch_id = target.filter(|it| it.slot_prefix.is_none()).and_then(|it| it.batch_id);
            let batch_prefix = batch_id.map_or(NO_BATCH, |id| id.get_prefix());
            let (detail, tag) = match own.is_live() {
                true => (own.weight.to_f32().to_bits().into(), PRESENCE_TAG),
                false => (1, ABSENCE_TAG),
            };
            return Some(join_words([batch_prefix, contribution_id.get_prefix(), detail, tag]));
        }
        if let Some((slot_prefix, own)) = ack.implicit_slot_prefix.zip(ack.membership.as_ref()) {
            let (id_prefix, weight_bits) =
                (contribution_id.get_prefix(), own.weight.to_f32().to_bits().into());
            return Some(join_words([
                id_prefix,
                u64::from_le_bytes(slot_prefix),
                weight_bits,
                PUSH_TAG,
            ]));
        }
        Self::from_ack(pool, contribution_id, ack).map(|target| target.encode_id(None))
    }

    /// Returns the `write_id` that covers the batch `batch_id` and the pool's writes so far. With
    /// `team`, it covers only the removals of that team's contributions among those. Without a batch,
    /// a node must have one of the `retractions`, or else the pool's latest record.
    pub fn encode_pool_write<'a>(
        records: &RecordSet,
        pool_id: &Hash,
        unix_ms: u64,
        batch_id: Option<Hash>,
        team: Option<&str>,
        retractions: impl Iterator<Item = &'a Record>,
    ) -> Hash {
        let sort_key = retractions.map(Record::get_sort_key).max();
        let sort_key = sort_key.or(records.get_max_pool_sort_key(pool_id));
        let cutoff = Some(Cutoff::new(records, pool_id, unix_ms, team.map(compute_team_id)));
        Self { batch_id, cutoff, is_removal: team.is_some(), ..Self::default() }
            .encode_id(sort_key.map(|(_, record_id)| record_id))
    }

    /// Extends the `write_id` of a team's deactivation by [`WaitDetail::TeamAbsence`], unless that is
    /// false already. A request may name only some of the team's contributions.
    pub fn encode_team_absence(records: &RecordSet, set: &OrSet, write_id: Hash) -> Hash {
        let [batch_prefix, time_ms, team_id, _] = split_words(write_id);
        let extended_id = join_words([batch_prefix, time_ms, team_id, TEAM_ABSENCE_TAG]);
        let is_satisfied = Self::resolve_id(records, set, extended_id).is_some_and(|write| {
            Condition { write, ..Condition::default() }.find_activated_id(set).is_none()
        });
        if is_satisfied { extended_id } else { write_id }
    }
}

fn has_other_contribution(set: &OrSet, batch_id: Hash, contribution_id: Hash) -> bool {
    let mut writes = set.find_batch(batch_id).into_iter().flat_map(|it| set.iter_batch_writes(it));
    writes.any(|applied| applied.write.contribution_id != contribution_id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_each_kind_of_id_once_its_batch_is_known() {
        let id = Hash::hash_bytes(b"batch");
        let create_cutoff = |team_id| Some(Cutoff { time_ms: 5, team_id });
        let last_prefix = NonZeroU64::new(u64::MAX >> 1);
        for (batch_id, contribution_prefix, slot_prefix, cutoff, is_removal, needs_batch) in [
            (Some(id), None, None, None, false, false),
            (Some(id), Some(7), None, None, false, true),
            (Some(id), Some(7), None, None, true, true),
            (Some(id), Some(7), last_prefix, None, false, true),
            (Some(id), Some(7), last_prefix, None, true, true),
            (Some(id), None, None, create_cutoff(None), false, true),
            (None, None, None, create_cutoff(Some(9)), true, false),
        ] {
            let target = WaitTarget {
                batch_id,
                contribution_prefix,
                slot_prefix,
                cutoff,
                is_removal,
                detail: None,
            };
            let find_batch_id = |prefix| (prefix == id.get_prefix()).then_some(Some(id));
            assert_eq!(WaitTarget::decode_id(target.encode_id(None), find_batch_id), Some(target));
            assert_eq!(
                WaitTarget::decode_id(target.encode_id(None), |_| None).is_none(),
                needs_batch
            );
            assert_eq!(
                WaitTarget::decode_id(target.encode_id(Some(id)), |_| None).is_none(),
                needs_batch || cutoff.is_some()
            );
        }
    }
}
