//! A node's part in the writes that it or other nodes coordinate: one lease for each.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_crdt::{BlobUse, Pools, Record};
use mergemesh_types::PayloadId;

use super::{
    WriteView,
    tuning::{
        LEASE_TIMEOUT, MAX_BULK_RECORD_SIZE, MAX_LEASES, MAX_PREPARE_DELAY, VERIFICATION_VALIDITY,
    },
};
use crate::{
    LinkId, Message, RequestId,
    blobs::{Blobs, VerificationTimes},
    context::Context,
    peers::Links,
    records::Records,
    transfer::Transfers,
    wire::{Guard, LeasedBlob, ReplicaStatus},
};

/// The coordinator's link, and its id for the write.
pub(crate) type LeaseKey = (LinkId, RequestId);

#[derive(Default)]
pub(crate) struct Leases {
    leases: BTreeMap<LeaseKey, Lease>,
}

struct Lease {
    blobs: BTreeMap<PayloadId, LeasedBlob>,
    /// The blobs that it protects from eviction, without waiting for them.
    retained_ids: BTreeSet<PayloadId>,
    /// The blobs that were not verified and durable at their last check.
    pending_payload_ids: BTreeSet<PayloadId>,
    start_time: Duration,
    verified_after: Duration,
    /// The uploads that the records had before this write.
    duplicate_ids: BTreeSet<PayloadId>,
    expiry: Duration,
    poll_ms: u64,
    is_prepared: bool,
    guard: Guard,
    /// The records of phase two, once it has started.
    records: Option<Vec<Record>>,
}

impl Lease {
    fn includes_blob(&self, payload_id: &PayloadId) -> bool {
        self.blobs.contains_key(payload_id)
    }

    /// Every file is verified at least once since the start: a power loss can undo a repair. An upload is
    /// read back with its links. A duplicate needs no decoding, so its base is read back too.
    fn get_verification_times(&self, payload_id: &PayloadId) -> VerificationTimes {
        let must_reverify = self.blobs.get(payload_id).is_some_and(|leased| leased.must_reverify);
        let select_time = |is_read| if is_read { self.verified_after } else { Duration::ZERO };
        VerificationTimes {
            chain: select_time(must_reverify),
            base: select_time(self.duplicate_ids.contains(payload_id)),
        }
    }

    fn update_status(&mut self, now: Duration, view: WriteView) -> ReplicaStatus {
        let is_pending = |payload_id: &PayloadId| {
            !view.blobs.is_verified_and_durable(payload_id, self.get_verification_times(payload_id))
                || view.blobs.get_undecoded_file(payload_id).is_some()
        };
        self.pending_payload_ids = self.blobs.keys().copied().filter(is_pending).collect();
        self.is_prepared = self.pending_payload_ids.is_empty();
        match &self.records {
            Some(records) if self.is_prepared => get_commit_status(view.records, records),
            Some(_) => ReplicaStatus::Failed,
            None if self.is_prepared => ReplicaStatus::Prepared,
            None if self
                .pending_payload_ids
                .iter()
                .any(|id| view.transfers.is_decoding_advancing(view.blobs, now, id)) =>
            {
                ReplicaStatus::Decoding
            }
            None => {
                let chunk_counts = self
                    .blobs
                    .values()
                    .map(|leased| view.transfers.count_present_chunks(&leased.blob));
                let durable_count = (self.blobs.len() - self.pending_payload_ids.len()) as u64;
                let progress = chunk_counts.sum::<u64>() + durable_count;
                let is_backlogged = |id| view.transfers.is_behind_other_transfers(now, id);
                if self.pending_payload_ids.iter().any(is_backlogged) {
                    ReplicaStatus::Backlogged { progress }
                } else {
                    ReplicaStatus::Preparing { progress }
                }
            }
        }
    }
}

/// Returns from when on a read-back counts for a write of `blobs`. That is the start of a new payload's
/// upload if it has just ended, so the read-back of its links overlaps it.
fn find_write_start(
    now: Duration,
    pools: &Pools,
    transfers: &Transfers,
    blobs: &[LeasedBlob],
) -> Duration {
    let find_upload_start = |leased: &LeasedBlob| {
        let payload_id = leased.blob.get_payload_id();
        let is_new = pools.get_blob_use(&payload_id) == BlobUse::Unused;
        let interval = transfers.get_upload_interval(&payload_id);
        interval.filter(|it| is_new && now <= it.end + MAX_PREPARE_DELAY).map_or(now, |it| it.start)
    };
    let upload_start = blobs.iter().filter(|it| it.must_reverify).map(find_upload_start).max();
    upload_start.unwrap_or(now).min(now.saturating_sub(VERIFICATION_VALIDITY))
}

fn get_commit_status(records: &Records, committed: &[Record]) -> ReplicaStatus {
    let gossip = records.get_gossip();
    let mut unsynced =
        committed.iter().map(Record::get_id).filter(|id| !records.is_synced(id)).peekable();
    if unsynced.peek().is_none() {
        ReplicaStatus::Committed
    } else if !unsynced.all(|id| gossip.is_storing(id)) {
        ReplicaStatus::Failed
    } else {
        ReplicaStatus::Prepared
    }
}

/// The blobs of a lease that has ended. The caller must release them.
#[derive(Default)]
#[must_use]
pub(crate) struct ReleasedBlobs(BTreeMap<PayloadId, LeasedBlob>);

impl ReleasedBlobs {
    pub fn into_payload_ids(self) -> impl Iterator<Item = PayloadId> {
        self.0.into_keys()
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum CommitOutcome {
    /// The records must be stored.
    Started,
    Repeated,
    NotPrepared,
}

/// What other components may read.
impl Leases {
    pub fn count_leases(&self) -> usize {
        self.leases.len()
    }

    pub fn is_in_lease(&self, key: LeaseKey, payload_id: &PayloadId) -> bool {
        self.leases.get(&key).is_some_and(|lease| lease.includes_blob(payload_id))
    }

    pub fn includes_blob(&self, payload_id: &PayloadId) -> bool {
        self.leases.values().any(|lease| lease.includes_blob(payload_id))
    }

    pub fn retains_blob(&self, payload_id: &PayloadId) -> bool {
        self.leases.values().any(|lease| lease.retained_ids.contains(payload_id))
    }

    pub fn iter_payload_ids(&self) -> impl Iterator<Item = PayloadId> {
        self.leases.values().flat_map(|lease| lease.blobs.keys().copied())
    }

    /// Iterates over the records of each lease in phase two.
    pub fn iter_commits(&self) -> impl Iterator<Item = &[Record]> {
        self.leases.values().filter_map(|lease| lease.records.as_deref())
    }

    /// Iterates over the blobs that the lease needs durable, each with the times after which it must
    /// have been verified.
    pub fn iter_required_blobs(
        &self,
        key: LeaseKey,
    ) -> impl Iterator<Item = (&PayloadId, VerificationTimes)> {
        let lease = self.leases.get(&key).into_iter();
        lease.flat_map(|lease| {
            lease
                .blobs
                .keys()
                .map(|payload_id| (payload_id, lease.get_verification_times(payload_id)))
        })
    }

    pub fn get_verification_times(
        &self,
        key: LeaseKey,
        payload_id: &PayloadId,
    ) -> Option<VerificationTimes> {
        self.leases.get(&key).map(|lease| lease.get_verification_times(payload_id))
    }

    fn list_keys(&self, filter: impl Fn(&LeaseKey, &Lease) -> bool) -> Vec<LeaseKey> {
        self.leases.iter().filter(|(key, lease)| filter(key, lease)).map(|(key, _)| *key).collect()
    }

    pub fn list_with_blob(&self, payload_id: &PayloadId) -> Vec<LeaseKey> {
        self.list_keys(|_, lease| lease.includes_blob(payload_id))
    }

    pub fn list_committing(&self) -> Vec<LeaseKey> {
        self.list_keys(|_, lease| lease.records.is_some())
    }

    /// Lists the leases that end with `link`. One in phase two stays: its records will be stored,
    /// and then need its blobs.
    pub fn list_preparing(&self, link: LinkId) -> Vec<LeaseKey> {
        self.list_keys(|key, lease| key.0 == link && lease.records.is_none())
    }

    pub fn list_expired(&self, now: Duration) -> Vec<LeaseKey> {
        self.list_keys(|_, lease| now > lease.expiry)
    }

    /// Lists the leases that have waited at least `timeout` for the blob.
    pub fn list_timed_out(
        &self,
        now: Duration,
        payload_id: &PayloadId,
        timeout: Duration,
    ) -> Vec<LeaseKey> {
        self.list_keys(|_, lease| {
            lease.includes_blob(payload_id) && now >= lease.start_time + timeout
        })
    }
}

impl Leases {
    /// Returns the status with which this node declines a `Prepare` of `blobs`.
    pub fn check_prepare(
        &self,
        view: WriteView,
        blobs: &[LeasedBlob],
    ) -> Result<(), ReplicaStatus> {
        if !view.is_caught_up || self.leases.len() >= MAX_LEASES {
            return Err(ReplicaStatus::Failed);
        }
        // An upload's record would not fit, and failing in phase two leaves the outcome unknown.
        if view.records.get_backlog().lacks_space()
            && blobs.iter().any(|leased| leased.must_reverify)
        {
            return Err(ReplicaStatus::DiskFull);
        }
        Ok(())
    }

    /// Creates or renews the lease.
    pub fn handle_prepare(
        &mut self,
        context: &mut Context,
        pools: &Pools,
        transfers: &Transfers,
        key: LeaseKey,
        poll_ms: u64,
        blobs: &[LeasedBlob],
    ) {
        context.retain_link(key.0);
        let expiry = context.now + LEASE_TIMEOUT;
        let select_blobs = |is_awaited| blobs.iter().filter(move |it| it.is_awaited == is_awaited);
        let lease = self.leases.entry(key).or_insert_with(|| Lease {
            // An upload that equals the base comes after it, so it is still verified again.
            blobs: select_blobs(true)
                .map(|leased| (leased.blob.get_payload_id(), *leased))
                .collect(),
            retained_ids: select_blobs(false).map(|leased| leased.blob.get_payload_id()).collect(),
            pending_payload_ids: BTreeSet::new(),
            start_time: context.now,
            verified_after: find_write_start(context.now, pools, transfers, blobs),
            duplicate_ids: (blobs.iter().filter(|leased| leased.must_reverify))
                .map(|leased| leased.blob.get_payload_id())
                .filter(|payload_id| pools.get_blob_use(payload_id) != BlobUse::Unused)
                .collect(),
            expiry,
            poll_ms,
            is_prepared: false,
            guard: Guard::default(),
            records: None,
        });
        (lease.expiry, lease.poll_ms) = (expiry, poll_ms);
    }

    pub fn set_guard(&mut self, key: LeaseKey, guard: Guard) {
        if let Some(lease) = self.leases.get_mut(&key) {
            lease.guard = guard;
        }
    }

    pub fn handle_commit(
        &mut self,
        context: &mut Context,
        key: LeaseKey,
        poll_ms: u64,
        records: &[Record],
    ) -> CommitOutcome {
        let Some(lease) = self.leases.get_mut(&key).filter(|lease| lease.is_prepared) else {
            return CommitOutcome::NotPrepared;
        };
        context.retain_link(key.0);
        (lease.expiry, lease.poll_ms) = (context.now + LEASE_TIMEOUT, poll_ms);
        if lease.records.is_some() {
            return CommitOutcome::Repeated;
        }
        lease.records = Some(records.to_vec());
        CommitOutcome::Started
    }

    /// Notes a change of one blob, and returns whether the lease's status may have changed. A
    /// restore leases thousands of blobs, so only the last one checks all of them again.
    pub fn update_blob(&mut self, blobs: &Blobs, key: LeaseKey, payload_id: &PayloadId) -> bool {
        let Some(lease) = self.leases.get_mut(&key) else { return false };
        if blobs.is_verified_and_durable(payload_id, lease.get_verification_times(payload_id)) {
            lease.pending_payload_ids.remove(payload_id);
        }
        lease.pending_payload_ids.is_empty() || lease.records.is_some()
    }

    /// Reports a change of the lease's status, or its status in any case if `is_polled`.
    pub fn report_status(
        &mut self,
        context: &mut Context,
        view: WriteView,
        key: LeaseKey,
        is_polled: bool,
    ) -> ReleasedBlobs {
        let Some(lease) = self.leases.get_mut(&key) else { return ReleasedBlobs::default() };
        let was_prepared = lease.is_prepared;
        let status = lease.update_status(context.now, view);
        if matches!(status, ReplicaStatus::Committed | ReplicaStatus::Failed) {
            return self.end_lease(context, view.links, key, status);
        } else if !is_polled && was_prepared == lease.is_prepared {
            return ReleasedBlobs::default();
        }
        // The coordinator reads its own node's records itself.
        let is_guarded = lease.is_prepared && lease.records.is_none() && key.0 != LinkId::LOCAL;
        let unobserved = is_guarded.then(|| lease.guard.list_unobserved_records(view.records));
        let unobserved = unobserved.unwrap_or_default();
        if unobserved.iter().map(|it| it.as_bytes().len()).sum::<usize>() > MAX_BULK_RECORD_SIZE {
            return self.end_lease(context, view.links, key, ReplicaStatus::Failed);
        }
        self.send_status(context, view.links, key, status, unobserved);
        ReleasedBlobs::default()
    }

    fn send_status(
        &self,
        context: &mut Context,
        links: &Links,
        key: LeaseKey,
        status: ReplicaStatus,
        unobserved_records: Vec<Record>,
    ) {
        let poll_ms = self.leases.get(&key).map_or(0, |lease| lease.poll_ms);
        links.send_message(
            context,
            key.0,
            Message::ReplicaStatus { write_id: key.1, poll_ms, status, unobserved_records },
        );
    }

    /// Sends a final `status`, also if there is no lease.
    pub fn end_lease(
        &mut self,
        context: &mut Context,
        links: &Links,
        key: LeaseKey,
        status: ReplicaStatus,
    ) -> ReleasedBlobs {
        self.send_status(context, links, key, status, Vec::new());
        self.remove_lease(key)
    }

    pub fn remove_lease(&mut self, key: LeaseKey) -> ReleasedBlobs {
        ReleasedBlobs(self.leases.remove(&key).map(|lease| lease.blobs).unwrap_or_default())
    }
}
