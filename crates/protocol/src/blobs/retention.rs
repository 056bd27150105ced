//! The blobs that users have removed but may want back: their ages, and their eviction order.
//!
//! Nodes need not agree on what they retain: a write that brings a blob back leases it first.
//! Every replacement adds a blob, so no routine check visits more blobs than it evicts or skips.
//!
//! An age is the time for which this node has run since it stored the removal. No wall clock
//! enters it, so a wrong one evicts nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound::{Excluded, Unbounded},
    time::Duration,
};

use mergemesh_types::PayloadId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RetentionConfig {
    /// How long the blobs of a deleted pool are retained.
    pub deleted_pool_period: Duration,
    /// How long the payload of a replaced contribution is retained.
    pub replaced_period: Duration,
    /// The most bytes of retained blobs, apart from the payloads of pins and channels.
    pub max_size: u64,
}

/// Retains everything without limit.
impl Default for RetentionConfig {
    fn default() -> Self {
        Self {
            deleted_pool_period: Duration::MAX,
            replaced_period: Duration::MAX,
            max_size: u64::MAX,
        }
    }
}

/// What a restart needs in order to continue a blob's period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionAge {
    pub payload_id: PayloadId,
    /// The age applies only while the blob's `BlobUse` has this id.
    pub removal_id: u64,
    pub age: Duration,
}

/// The variants are in eviction order. Within one, the oldest blob goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    /// Only a read has brought it. It takes no other blob's share.
    ReadCopy,
    Ordinary,
    /// The base or the config files of a deleted pool, without which no payload is of use.
    DeletedBase,
    /// A file or a payload of a deleted pool's pin or channel.
    DeletedPin,
    /// A payload of a pin or a channel. It is never evicted.
    Pin,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct RetainedBlob {
    pub size: u64,
    pub rank: Rank,
    pub removal_id: u64,
    pub period: Duration,
}

/// Nanoseconds since the start of the process. A removal from before it has a negative time.
type Time = i128;

fn convert_duration(duration: Duration) -> Time {
    duration.as_nanos() as Time
}

#[derive(Default)]
pub(super) struct Retention {
    /// Each blob, with the time of its removal.
    entries: BTreeMap<PayloadId, (RetainedBlob, Time)>,
    eviction_order: BTreeSet<(Rank, Time, PayloadId)>,
    /// The blobs below [`Rank::Pin`].
    expiry_order: BTreeSet<(Time, PayloadId)>,
    size: u64,
    /// The part of `size` below [`Rank::Pin`].
    unpinned_size: u64,
    /// The removal id and time that the previous process or a peer has reported, until the blob is
    /// inserted.
    restored_ages: BTreeMap<PayloadId, (u64, Time)>,
}

impl Retention {
    pub fn new(restored_ages: Vec<RetentionAge>) -> Self {
        let mut retention = Self::default();
        restored_ages.into_iter().for_each(|age| retention.restore_age(Duration::ZERO, age));
        retention
    }

    /// Lets the blob continue a period that had lasted `age` at `now`.
    pub fn restore_age(&mut self, now: Duration, age: RetentionAge) {
        let time = convert_duration(now) - convert_duration(age.age);
        self.restored_ages.insert(age.payload_id, (age.removal_id, time));
    }

    pub fn clear_restored_ages(&mut self) {
        self.restored_ages.clear();
    }

    /// Keeps the age of a blob whose `removal_id` has not changed.
    pub fn insert_blob(&mut self, now: Duration, payload_id: PayloadId, blob: RetainedBlob) {
        let restored = self.restored_ages.remove(&payload_id);
        let previous = self.entries.get(&payload_id).map(|(old, time)| (old.removal_id, *time));
        let time = match previous.or(restored) {
            Some((removal_id, time)) if removal_id == blob.removal_id => time,
            _ => convert_duration(now),
        };
        self.remove_blob(&payload_id);
        self.entries.insert(payload_id, (blob, time));
        self.eviction_order.insert((blob.rank, time, payload_id));
        self.size += blob.size;
        if blob.rank < Rank::Pin {
            self.expiry_order.insert((time + convert_duration(blob.period), payload_id));
            self.unpinned_size += blob.size;
        }
    }

    pub fn remove_blob(&mut self, payload_id: &PayloadId) {
        let Some((blob, time)) = self.entries.remove(payload_id) else { return };
        self.eviction_order.remove(&(blob.rank, time, *payload_id));
        self.size -= blob.size;
        if self.expiry_order.remove(&(time + convert_duration(blob.period), *payload_id)) {
            self.unpinned_size -= blob.size;
        }
    }

    pub fn get_blob(&self, payload_id: &PayloadId) -> Option<RetainedBlob> {
        self.entries.get(payload_id).map(|(blob, _)| *blob)
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub fn get_unpinned_size(&self) -> u64 {
        self.unpinned_size
    }

    /// Returns whether the blob's period has ended, and also `min_period`. Returns false for a blob that
    /// has not been inserted, since its period has not begun.
    pub fn has_expired(&self, now: Duration, payload_id: &PayloadId, min_period: Duration) -> bool {
        self.entries.get(payload_id).is_some_and(|(blob, time)| {
            time + convert_duration(blob.period.max(min_period)) <= convert_duration(now)
        })
    }

    pub fn list_expired(&self, now: Duration) -> Vec<PayloadId> {
        let expired = self.expiry_order.iter().take_while(|(end, _)| *end <= convert_duration(now));
        expired.map(|(_, payload_id)| *payload_id).collect()
    }

    pub fn iter_in_eviction_order(
        &self,
    ) -> impl Iterator<Item = (PayloadId, RetainedBlob)> + Clone {
        self.eviction_order.iter().map(|(.., payload_id)| (*payload_id, self.entries[payload_id].0))
    }

    /// Iterates in the order of ids, over those after `cursor`.
    pub fn iter_ages(
        &self,
        now: Duration,
        cursor: Option<PayloadId>,
    ) -> impl Iterator<Item = RetentionAge> {
        let describe_age =
            move |(payload_id, (blob, time)): (&PayloadId, &(RetainedBlob, Time))| {
                let age_ms = (convert_duration(now) - time) / 1_000_000;
                let age = Duration::from_millis(age_ms as u64);
                RetentionAge { payload_id: *payload_id, removal_id: blob.removal_id, age }
            };
        self.entries.range((cursor.map_or(Unbounded, Excluded), Unbounded)).map(describe_age)
    }
}
