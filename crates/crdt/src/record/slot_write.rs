//! The content of the records that concern slots.

use mergemesh_types::{Hash, SlotPrefix, Weight};
use serde::{Deserialize, Serialize};

use crate::{Add, MAX_RECORD_SIZE};

/// Leaves room for a part's timestamp, ids and counts, which take at most 125 bytes.
const MAX_PART_SIZE: usize = MAX_RECORD_SIZE - 256;

/// A **repetition** selects what its slot has already. Among the writes that follow one head, a deactivation
/// raises `minor` by 1, a repetition by 2, and a rollback or a team's removal to the next multiple of this.
const MINOR_STEP: u64 = 1 << 20;
/// A repetition also sets this bit. A lower `minor` is a count of writes, as before wire version 7.
const REPETITION_FLAG: u64 = MINOR_STEP / 2;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SlotName {
    Named(String),
    /// The slot that a push without one has. It carries that contribution's id.
    Implicit(Hash),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SlotKey {
    pub team: String,
    pub name: SlotName,
}

/// Adds a contribution without selecting it. An activation selects it in `slot` of `add.team`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stage {
    pub add: Add,
    pub slot: SlotName,
}

/// Makes a contribution inactive in the slots where it was replaced, or lost a conflict. It also
/// ends the report of the weight conflicts of `heads`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keep {
    pub pool_id: Hash,
    pub contribution_id: Hash,
    /// The former heads that selected it. A later selection and replacement is not affected.
    pub heads: Vec<Hash>,
}

impl Keep {
    /// This many heads fit in [`MAX_RECORD_SIZE`].
    pub const MAX_HEAD_COUNT: usize = 2000;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SlotAction {
    Select,
    /// Empties the slot, and keeps the contribution as inactive.
    Deselect,
    /// Empties an implicit slot whose contribution has moved to another slot.
    Vacate,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotWrite {
    pub slot: SlotKey,
    pub observed_head: Hash,
    /// The contribution of `observed_head`, unless it has none or the same one.
    pub previous_id: Option<Hash>,
    /// Raised by a push or an activation, so that they beat a write that raises only `minor`.
    pub major: u64,
    /// See `MINOR_STEP`.
    pub minor: u64,
    pub action: SlotAction,
    pub contribution_id: Hash,
    pub weight: Weight,
}

/// The total order of a slot's writes. The default precedes every write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SlotOrder {
    pub major: u64,
    pub minor: u64,
    /// What clients name as the slot's head. Every attempt of a request gives the same id.
    pub id: Hash,
}

/// One record of a batch of writes, which takes effect once every part has arrived.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotBatchPart {
    pub pool_id: Hash,
    /// Identifies the client's request.
    pub write_id: Hash,
    /// The hash of all the batch's writes.
    pub batch_id: Hash,
    pub part_index: u32,
    pub part_count: u32,
    pub writes: Vec<SlotWrite>,
}

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::with_capacity(256)).expect("slot records are serializable")
}

impl SlotKey {
    pub fn for_implicit(team: String, contribution_id: Hash) -> Self {
        Self { team, name: SlotName::Implicit(contribution_id) }
    }

    /// Returns the head that the slot has before its first write.
    pub fn compute_initial_head(&self) -> Hash {
        Hash::hash_parts(&[b"mergemesh slot v1\0", &encode_value(self)])
    }

    /// Returns the value by which a version names the slot.
    pub fn compute_prefix(&self) -> SlotPrefix {
        self.compute_initial_head().get_prefix().to_le_bytes()
    }

    pub fn get_name(&self) -> Option<&str> {
        match &self.name {
            SlotName::Named(name) => Some(name),
            SlotName::Implicit(_) => None,
        }
    }
}

/// Converts a count of writes to a multiple of [`MINOR_STEP`].
fn scale_minor(minor: u64) -> u64 {
    if minor < REPETITION_FLAG { minor * MINOR_STEP } else { minor }
}

fn round_up_minor(minor: u64) -> u64 {
    minor.div_ceil(MINOR_STEP).saturating_mul(MINOR_STEP)
}

impl SlotOrder {
    /// Returns a small number that every change of `minor` raises, except a repetition's.
    pub fn compute_minor_rank(&self) -> u64 {
        let minor = self.minor;
        if minor < REPETITION_FLAG { minor } else { minor / MINOR_STEP * 2 + minor % 2 }
    }

    /// Returns the `minor` of a write that follows this order, and is no repetition.
    pub(crate) fn compute_next_minor(&self, action: SlotAction) -> u64 {
        let minor = self.minor.saturating_add(1);
        // Only a removal may be odd, since the rank counts one in each step.
        let is_first_removal = action != SlotAction::Select && minor % 2 == 1;
        if self.minor < REPETITION_FLAG || is_first_removal { minor } else { round_up_minor(minor) }
    }

    /// Returns the `minor` of a repetition that follows this order.
    pub(crate) fn compute_repetition_minor(&self) -> u64 {
        scale_minor(self.minor).saturating_add(2) | REPETITION_FLAG
    }
}

impl SlotWrite {
    pub fn is_repetition(&self) -> bool {
        self.action == SlotAction::Select && self.minor & REPETITION_FLAG != 0
    }

    /// Orders this write after every repetition that follows its observed head.
    pub fn order_after_repetitions(self) -> Self {
        Self { minor: round_up_minor(scale_minor(self.minor)), ..self }
    }

    pub fn compute_order(&self, write_id: &Hash) -> SlotOrder {
        let id =
            Hash::hash_parts(&[b"mergemesh slot write v1\0", &write_id.0, &encode_value(self)]);
        SlotOrder { major: self.major, minor: self.minor, id }
    }
}

/// Divides `writes` into the parts that each fit in one record.
pub fn split_batch(pool_id: Hash, write_id: Hash, writes: Vec<SlotWrite>) -> Vec<SlotBatchPart> {
    split_batch_with_details(pool_id, write_id, writes, 0)
}

/// Like [`split_batch`], but leaves room for `details_size` trailing bytes in each record.
pub(crate) fn split_batch_with_details(
    pool_id: Hash,
    write_id: Hash,
    writes: Vec<SlotWrite>,
    details_size: usize,
) -> Vec<SlotBatchPart> {
    let batch_id = Hash::hash_bytes(&encode_value(&writes));
    let (mut groups, mut size) = (Vec::<Vec<_>>::new(), 0);
    for write in writes {
        let write_size = encode_value(&write).len();
        size += write_size;
        match groups.last_mut() {
            Some(group) if size + details_size <= MAX_PART_SIZE => group.push(write),
            _ => {
                groups.push(vec![write]);
                size = write_size;
            }
        }
    }
    let part_count = groups.len() as u32;
    let create_part = |(part_index, writes)| SlotBatchPart {
        pool_id,
        write_id,
        batch_id,
        part_index,
        part_count,
        writes,
    };
    (0..).zip(groups).map(create_part).collect()
}

/// The start of a write id, by which another record names that request's batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BatchPrefix(pub(crate) [u8; 8]);

impl BatchPrefix {
    pub fn from_write_id(write_id: &Hash) -> Self {
        Self(write_id.get_prefix().to_le_bytes())
    }
}

/// Ends the write id of a rollback, whose records could otherwise be those of a deactivation.
const ROLLBACK_TAG: &[u8; 8] = b"rollback";

/// Returns the write id of the rollback whose request has `request_hash`.
pub fn derive_rollback_id(mut request_hash: Hash) -> Hash {
    *request_hash.0.last_chunk_mut().expect("a hash has 32 bytes") = *ROLLBACK_TAG;
    request_hash
}
