//! A node's part in a write that some node coordinates.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_crdt::Record;
use mergemesh_types::Hash;

use crate::{
    Core, LinkId, Message, RequestId,
    message::{LeasedBlob, ReplicaStatus},
};

/// A lease ends this long after the coordinator's last message.
const LEASE_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_LEASES: usize = 8192;
/// A blob that was verified this recently is not read back for a duplicate.
const VERIFICATION_VALIDITY: Duration = Duration::from_millis(100);

type LeaseKey = (LinkId, RequestId);

pub(crate) struct Lease {
    blobs: BTreeMap<Hash, LeasedBlob>,
    /// The blobs that were not verified and durable at their last check.
    unsecured_hashes: BTreeSet<Hash>,
    verified_after: Duration,
    expiry: Duration,
    poll_ms: u64,
    is_prepared: bool,
    /// The records of phase two, once it has started.
    records: Option<Vec<Record>>,
}

impl Lease {
    fn includes_blob(&self, hash: &Hash) -> bool {
        self.blobs.contains_key(hash)
    }

    /// Every blob is verified at least once since the start: a power loss can undo a repair.
    fn get_verification_time(&self, hash: &Hash) -> Duration {
        let must_reverify = self.blobs.get(hash).is_some_and(|leased| leased.must_reverify);
        if must_reverify { self.verified_after } else { Duration::ZERO }
    }
}

impl Core {
    pub(crate) fn is_leased(&self, hash: &Hash) -> bool {
        let mut uploads =
            self.writes.values().flat_map(|write| write.request.list_uploaded_blobs());
        uploads.any(|blob| blob.hash == *hash)
            || self.leases.values().any(|lease| lease.includes_blob(hash))
    }

    pub(crate) fn iter_leased_hashes(&self) -> impl Iterator<Item = Hash> {
        self.leases.values().flat_map(|lease| lease.blobs.keys().copied())
    }

    /// Iterates over the records of each lease in phase two.
    pub(crate) fn iter_commits(&self) -> impl Iterator<Item = &[Record]> {
        self.leases.values().filter_map(|lease| lease.records.as_deref())
    }

    fn send_status(&mut self, (link, write_id): LeaseKey, status: ReplicaStatus) {
        let poll_ms = self.leases.get(&(link, write_id)).map_or(0, |lease| lease.poll_ms);
        self.send(link, Message::ReplicaStatus { write_id, poll_ms, status });
    }

    fn end_lease(&mut self, key: LeaseKey, status: ReplicaStatus) {
        self.send_status(key, status);
        self.release_lease(key);
    }

    pub(crate) fn handle_prepare(
        &mut self,
        link: LinkId,
        write_id: RequestId,
        poll_ms: u64,
        blobs: Vec<LeasedBlob>,
    ) {
        let key = (link, write_id);
        if !self.is_caught_up() || self.leases.len() >= MAX_LEASES {
            return self.end_lease(key, ReplicaStatus::Failed);
        }
        // An upload's record would not fit, and failing in phase two leaves the outcome unknown.
        if self.backlog.lacks_space() && blobs.iter().any(|leased| leased.must_reverify) {
            return self.end_lease(key, ReplicaStatus::DiskFull);
        }
        self.links.retain_link(link, self.now);
        for leased in &blobs {
            self.fetch_blob(leased.blob, true);
            self.retry_allocation(&leased.blob.hash);
        }
        let verified_after = self.now.saturating_sub(VERIFICATION_VALIDITY);
        let expiry = self.now + LEASE_TIMEOUT;
        let lease = self.leases.entry(key).or_insert_with(|| Lease {
            // An upload that equals the base comes after it, so it is still verified again.
            blobs: blobs.iter().map(|leased| (leased.blob.hash, *leased)).collect(),
            unsecured_hashes: BTreeSet::new(),
            verified_after,
            expiry,
            poll_ms,
            is_prepared: false,
            records: None,
        });
        (lease.expiry, lease.poll_ms) = (expiry, poll_ms);
        self.advance_lease(key, true);
    }

    pub(crate) fn handle_commit(
        &mut self,
        link: LinkId,
        write_id: RequestId,
        poll_ms: u64,
        records: Vec<Record>,
    ) {
        let key = (link, write_id);
        let Some(lease) = self.leases.get_mut(&key).filter(|lease| lease.is_prepared) else {
            return self.end_lease(key, ReplicaStatus::Failed);
        };
        (lease.expiry, lease.poll_ms) = (self.now + LEASE_TIMEOUT, poll_ms);
        let is_repeated = lease.records.is_some();
        if !is_repeated {
            lease.records = Some(records.clone());
            self.commit_records(link, &records);
        }
        self.links.retain_link(link, self.now);
        self.advance_lease(key, is_repeated);
    }

    /// Reports a change of the lease's status, or its status in any case if `is_polled`.
    fn advance_lease(&mut self, key: LeaseKey, is_polled: bool) {
        let Some(mut lease) = self.leases.remove(&key) else { return };
        lease.unsecured_hashes = (lease.blobs.keys().copied())
            .filter(|hash| !self.secure_blob(*hash, lease.get_verification_time(hash)))
            .collect();
        let is_secured = lease.unsecured_hashes.is_empty();
        let was_prepared = std::mem::replace(&mut lease.is_prepared, is_secured);
        let status = if let Some(records) = &lease.records {
            let mut unsynced = records
                .iter()
                .map(Record::get_id)
                .filter(|id| !self.gossip.is_synced(id))
                .peekable();
            if is_secured && unsynced.peek().is_none() {
                ReplicaStatus::Committed
            } else if is_secured && unsynced.all(|id| self.gossip.is_storing(id)) {
                let is_deferred =
                    records.iter().any(|record| self.gossip.is_deferred(record.get_id()));
                if is_deferred { ReplicaStatus::Deferred } else { ReplicaStatus::Prepared }
            } else {
                ReplicaStatus::Failed
            }
        } else if is_secured {
            ReplicaStatus::Prepared
        } else {
            let chunk_counts =
                lease.blobs.values().map(|leased| self.count_present_chunks(&leased.blob));
            let secured_count = (lease.blobs.len() - lease.unsecured_hashes.len()) as u64;
            ReplicaStatus::Preparing { progress: chunk_counts.sum::<u64>() + secured_count }
        };
        self.leases.insert(key, lease);
        if matches!(status, ReplicaStatus::Committed | ReplicaStatus::Failed) {
            self.end_lease(key, status);
        } else if is_polled || was_prepared != is_secured {
            self.send_status(key, status);
        }
    }

    fn list_leases(&self, filter: impl Fn(&LeaseKey, &Lease) -> bool) -> Vec<LeaseKey> {
        self.leases.iter().filter(|(key, lease)| filter(key, lease)).map(|(key, _)| *key).collect()
    }

    pub(crate) fn advance_blob_leases(&mut self, hash: &Hash) {
        for key in self.list_leases(|_, lease| lease.includes_blob(hash)) {
            // A restore leases thousands of blobs, so only the last one checks all of them again.
            let Some(lease) = self.leases.get(&key) else { continue };
            let is_secured = self.secure_blob(*hash, lease.get_verification_time(hash));
            let Some(lease) = self.leases.get_mut(&key) else { continue };
            if is_secured {
                lease.unsecured_hashes.remove(hash);
            }
            if lease.unsecured_hashes.is_empty() || lease.records.is_some() {
                self.advance_lease(key, false);
            }
        }
    }

    pub(crate) fn advance_committing_leases(&mut self) {
        for key in self.list_leases(|_, lease| lease.records.is_some()) {
            self.advance_lease(key, false);
        }
    }

    pub(crate) fn fail_blob_leases(&mut self, hash: &Hash) {
        for key in self.list_leases(|_, lease| lease.includes_blob(hash)) {
            self.end_lease(key, ReplicaStatus::Failed);
        }
    }

    /// Ends the leases that have waited `timeout` for the blob's disk space.
    pub(crate) fn fail_leases_without_space(&mut self, hash: &Hash, timeout: Duration) {
        let has_timed_out =
            |lease: &Lease| self.now >= lease.verified_after + VERIFICATION_VALIDITY + timeout;
        for key in self.list_leases(|_, lease| lease.includes_blob(hash) && has_timed_out(lease)) {
            self.end_lease(key, ReplicaStatus::DiskFull);
        }
    }

    pub(crate) fn release_lease(&mut self, key: LeaseKey) {
        for hash in self.leases.remove(&key).into_iter().flat_map(|lease| lease.blobs.into_keys()) {
            self.release_blob(hash);
        }
    }

    /// A lease in phase two stays: its records will be stored, and then need its blobs.
    pub(crate) fn release_link_leases(&mut self, link: LinkId) {
        for key in self.list_leases(|key, lease| key.0 == link && lease.records.is_none()) {
            self.release_lease(key);
        }
    }

    pub(crate) fn tick_leases(&mut self) {
        for key in self.list_leases(|_, lease| self.now > lease.expiry) {
            self.release_lease(key);
        }
    }
}
