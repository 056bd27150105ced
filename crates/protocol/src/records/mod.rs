//! The replicated records, and the pools that follow from them.
//!
//! [`Records`] takes each record to the disk and applies it. [`AntiEntropy`] fetches those that a
//! broadcast has missed, and [`CatchUp`] and [`Refreshes`] wait for it.

mod anti_entropy;
mod backlog;
mod catch_up;
mod cold_start;
mod gossip;
mod new_pools;
mod reconciliation;
mod refresh;
mod replay;
mod response;
mod slow_stores;
#[cfg(test)]
mod tests;
mod tuning;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use mergemesh_crdt::{
    Change, FleetFact, FleetFacts, MemoryArchive, Operation, Pools, Record, RecordRoot, RecordSet,
    Revocations, SharedArchive,
};
use mergemesh_types::Hash;
use roaring::RoaringBitmap;

pub(crate) use self::{
    anti_entropy::{AntiEntropy, SessionStatus},
    backlog::{IsPresent, Urgency},
    catch_up::{CatchUp, CatchUpOutput},
    gossip::{Gossip, decode_removal},
    new_pools::NewPools,
    refresh::{RefreshPurpose, Refreshes},
};
use self::{backlog::Backlog, slow_stores::SlowStores, tuning::RECENT_ROOT_COUNT};
pub use self::{
    refresh::RefreshOutcome,
    replay::{RecordSnapshot, ReplayedRecords},
    tuning::SLOW_STORE_TIMEOUT,
};
use crate::{LinkId, Message, context::Context, peers::Links, wire::FleetIdentity};

pub(crate) struct Records {
    stored: RecordSet,
    /// The records that this process has fsynced for a replica. One that was read at the start may be
    /// in the page cache only, left by a failed fsync, so a replica writes it again.
    synced_indexes: RoaringBitmap,
    pools: Pools,
    fleet_facts: FleetFacts,
    fleet_identity: FleetIdentity,
    revocations: Revocations,
    /// Also has those that are not stored yet, so that a disk that fails or hangs keeps no token valid.
    received_revocations: Revocations,
    /// Prefixes of this node's latest roots. A peer with one of them has nothing to offer.
    recent_roots: VecDeque<u64>,
    gossip: Gossip,
    backlog: Backlog,
    slow_stores: SlowStores,
}

impl Default for Records {
    fn default() -> Self {
        Self::new(Arc::new(MemoryArchive::default()))
    }
}

/// What other components may read.
impl Records {
    pub fn get_stored(&self) -> &RecordSet {
        &self.stored
    }

    /// Returns the id of the record that this process has stored after `index` others.
    pub fn get_id_by_index(&self, index: u32) -> Option<Hash> {
        self.stored.get_id_by_index(index)
    }

    /// Returns how many records were stored when their root was `root`, if that was recently.
    pub fn find_count_at_root(&self, root: RecordRoot) -> Option<usize> {
        let later_count =
            self.recent_roots.iter().position(|prefix| *prefix == root.get_prefix())?;
        Some(self.stored.get_count() - later_count)
    }

    pub fn get_pools(&self) -> &Pools {
        &self.pools
    }

    pub fn get_fleet_facts(&self) -> &FleetFacts {
        &self.fleet_facts
    }

    pub fn get_fleet_identity(&self) -> &FleetIdentity {
        &self.fleet_identity
    }

    /// Returns whether `id` is part of this node's identity, or is the id of one of its records.
    pub fn has_fleet_id(&self, id: &Hash) -> bool {
        self.fleet_identity.contains_id(id) || self.has_received_record(id)
    }

    /// Returns whether `record` is new, and belongs to a history that began apart from the stored one. That is
    /// a second finalization of a version, or the record that names a fleet which was never finalized.
    pub fn is_from_other_history(&self, record: &Record) -> bool {
        let is_second_finalization = !record.is_frequent_kind()
            && matches!(
                record.decode_operation(),
                Some(Operation::Fleet { pool_id, fact: FleetFact::Finalized { wire_version } })
                    if pool_id == Hash::default() && self.fleet_facts.is_finalized(wire_version)
            );
        let is_named =
            self.fleet_identity.is_identified() && self.fleet_identity.contains_id(record.get_id());
        (is_second_finalization || is_named) && !self.stored.has_record(record.get_id())
    }

    pub fn get_revocations(&self) -> &Revocations {
        &self.revocations
    }

    pub fn get_received_revocations(&self) -> &Revocations {
        &self.received_revocations
    }

    /// Returns the state of the records that are on their way to the disk.
    pub fn get_gossip(&self) -> &Gossip {
        &self.gossip
    }

    pub fn get_backlog(&self) -> &Backlog {
        &self.backlog
    }

    /// Iterates in no fixed order over the records that are being stored, or are in the backlog.
    pub fn iter_unstored(&self) -> impl Iterator<Item = &Record> {
        self.gossip.iter_unstored().chain(self.backlog.iter_records())
    }

    pub fn get_slow_stores(&self) -> &SlowStores {
        &self.slow_stores
    }
}

impl Records {
    fn new(archive: SharedArchive) -> Self {
        Self {
            stored: RecordSet::new(archive.clone()),
            synced_indexes: RoaringBitmap::new(),
            pools: Pools::new(archive),
            fleet_facts: FleetFacts::default(),
            fleet_identity: FleetIdentity::default(),
            revocations: Revocations::default(),
            received_revocations: Revocations::default(),
            recent_roots: VecDeque::new(),
            gossip: Gossip::default(),
            backlog: Backlog::default(),
            slow_stores: SlowStores::default(),
        }
    }

    /// Applies the last of the records that the disk held at the start.
    pub fn restore_records(&mut self, records: &[Record]) {
        self.replay_records(records);
        self.record_own_root();
    }

    fn record_own_root(&mut self) {
        self.recent_roots.truncate(RECENT_ROOT_COUNT - 1);
        self.recent_roots.push_front(self.stored.get_root().get_prefix());
    }

    fn has_had_root(&self, root: RecordRoot) -> bool {
        self.recent_roots.contains(&root.get_prefix())
    }

    fn has_received_record(&self, id: &Hash) -> bool {
        self.stored.has_record(id) || self.gossip.is_storing(id) || self.backlog.contains(id)
    }

    /// Forwards the new records of a broadcast, and returns them for storing.
    pub fn forward_broadcast(
        &self,
        context: &mut Context,
        links: &Links,
        source: LinkId,
        mut records: Vec<Record>,
    ) -> Vec<Record> {
        if self.gossip.is_full() {
            return Vec::new();
        }
        records.retain(|record| !self.has_received_record(record.get_id()));
        if !records.is_empty() {
            links.broadcast_message(context, source, &Message::Records(records.clone()));
        }
        records
    }

    /// Returns the new records that anti-entropy fetched, for storing. After a catch-up they are
    /// also forwarded, since the peers probably lack them too, as after a partition.
    pub fn forward_fetched(
        &self,
        context: &mut Context,
        links: &Links,
        source: LinkId,
        mut records: Vec<Record>,
        is_caught_up: bool,
    ) -> Vec<Record> {
        records.retain(|record| !self.has_received_record(record.get_id()));
        if is_caught_up && !records.is_empty() {
            links.broadcast_message(context, source, &Message::Records(records.clone()));
        }
        records
    }

    fn find_index(&self, id: &Hash) -> Option<u32> {
        self.stored.get_record(id)?.get_index()
    }

    pub fn is_synced(&self, id: &Hash) -> bool {
        self.find_index(id).is_some_and(|index| self.synced_indexes.contains(index))
    }

    /// Returns those of `records` that this process must fsync before it confirms them as a replica.
    pub fn list_unsynced(&self, records: &[Record]) -> Vec<Record> {
        records.iter().filter(|record| !self.is_synced(record.get_id())).cloned().collect()
    }

    /// Makes an empty node a member of the fleet with `identity`, whose records precede all others.
    pub fn adopt_fleet(&mut self, context: &mut Context, identity: &FleetIdentity) {
        self.fleet_identity = identity.clone();
        self.store_records(context, identity.list_records());
    }

    /// Sends `records` to the disk.
    pub fn store_records(&mut self, context: &mut Context, records: Vec<Record>) {
        records.iter().for_each(|record| self.observe_record(record));
        self.slow_stores.start_stores(context.now, &self.gossip, &records);
        self.gossip.store_records(context, records);
    }

    /// Updates the state that does not wait for the disk. It is idempotent.
    fn observe_record(&mut self, record: &Record) {
        self.received_revocations.apply(record);
        self.fleet_identity.apply(record);
    }

    /// Updates the state outside the pools. A record from the disk has not been received by this process.
    fn apply_to_fleet(&mut self, record: &Record) {
        self.observe_record(record);
        self.revocations.apply(record);
        self.fleet_facts.apply(record);
    }

    /// Applies a record that the disk has stored, and returns what it changes.
    pub fn apply_record(&mut self, record: &Record) -> Vec<Change> {
        self.gossip.finish_storing(record.get_id());
        let inserted = self.stored.insert(record);
        self.synced_indexes.extend(self.find_index(record.get_id()));
        let Some(record) = &inserted else { return Vec::new() };
        self.record_own_root();
        self.apply_to_fleet(record);
        self.pools.apply(record)
    }

    /// Applies records that the disk has stored before the catch-up is complete.
    pub fn apply_fetched_records(&mut self, records: &[Record]) {
        let mut indexed = Vec::new();
        for record in records {
            self.gossip.finish_storing(record.get_id());
            indexed.extend(self.stored.insert(record).inspect(|_| self.record_own_root()));
        }
        self.apply_batch(&indexed);
    }

    /// Keeps records that the disk has refused.
    pub fn add_to_backlog(&mut self, records: &[Record], is_disk_full: bool) {
        let unstored = records.iter().filter(|record| !self.stored.has_record(record.get_id()));
        self.backlog.insert_records(unstored, is_disk_full);
        records.iter().for_each(|record| self.gossip.finish_storing(record.get_id()));
    }

    /// Returns whether the backlog had any of `records`, so that the disk works again.
    pub fn remove_from_backlog(&mut self, records: &[Record]) -> bool {
        self.backlog.remove_records(records)
    }

    pub fn limit_cache(&mut self) {
        self.pools.limit_cache();
    }

    pub fn check_slow_stores(&mut self, now: Duration) {
        self.slow_stores.handle_tick(now, &self.gossip);
    }

    pub fn schedule_backlog_retry(&mut self, now: Duration) {
        self.backlog.schedule_retry(now);
    }
}
