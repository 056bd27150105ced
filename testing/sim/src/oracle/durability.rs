//! P1: three disks hold a write when it is acknowledged, and each keeps it until it is damaged.

#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, time::Duration};

use mergemesh_protocol::{REPLICA_COUNT, WriteAck};
use mergemesh_types::Hash;

use super::{
    Ledger,
    ledger::{PinTag, Tag},
};
use crate::{
    Check,
    disk::{Disk, File},
    world::World,
};

/// A replica cannot notice bits that flip during a write, or this long before it, when its
/// verification may already have been running.
const VERIFICATION_TIME: Duration = Duration::from_secs(5);

/// What an acknowledgement says is saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Subject {
    Pool(Hash),
    /// The pool's record without its base.
    Definition(Hash),
    Deletion {
        pool_id: Hash,
        revision: u32,
    },
    Restore {
        pool_id: Hash,
        revision: u32,
    },
    Purge {
        pool_id: Hash,
        revision: u32,
        sequence: u32,
    },
    Push(Tag),
    Retraction(Tag),
    Batch {
        pool_id: Hash,
        write_id: Hash,
    },
    /// The record of promotion `id`, and the files of its version `index`, from the current one.
    Promotion {
        pool_id: Hash,
        name_hash: Hash,
        id: Hash,
        index: Option<usize>,
    },
    Files {
        pool_id: Hash,
        bundle_hash: Hash,
    },
    Policy {
        pool_id: Hash,
        id: Hash,
    },
    Pin(PinTag),
    Unpin(PinTag),
    Revocation(Hash),
    FleetFact(Hash),
    Annotation(Hash),
}

#[derive(Default)]
pub(super) struct Durability {
    pub saved_writes: Vec<SavedWrite>,
    /// The blobs that were damaged everywhere or evicted, and that no write has saved again.
    pub destroyed_blobs: BTreeSet<Hash>,
    snapshots: Vec<Snapshot>,
}

/// A disk as it was just before a fault damaged it, or before the repair of such damage began.
struct Snapshot {
    node: usize,
    time: Duration,
    is_before_fault: bool,
    disk: Disk,
}

pub(super) struct SavedWrite {
    pub subject: Subject,
    pub time: Duration,
    /// The named replicas whose copies no fault has damaged.
    replicas: Vec<usize>,
    /// Whether one of its blobs has since been evicted, or damaged everywhere.
    pub is_excused: bool,
}

impl Subject {
    /// Lists the writes that make up the pool now, whether or not it is deleted.
    pub fn list_content(ledger: &Ledger, pool_id: Hash) -> Vec<Self> {
        let bundles = ledger.iter_bundles(&pool_id);
        let promotions = ledger.iter_channels(&pool_id).flat_map(|(name_hash, channel)| {
            (channel.iter_pinned()).map(move |(id, index, _)| Self::Promotion {
                pool_id,
                name_hash,
                id,
                index: Some(index),
            })
        });
        [Self::Pool(pool_id)]
            .into_iter()
            .chain(bundles.map(|bundle_hash| Self::Files { pool_id, bundle_hash }))
            .chain(ledger.pins.iter_live(pool_id).map(|(tag, _)| Self::Pin(tag)))
            .chain(promotions)
            .chain(ledger.iter_required(pool_id).map(Self::Push))
            .collect()
    }

    pub fn get_pool_id(&self) -> Option<Hash> {
        match *self {
            Self::Revocation(_) | Self::FleetFact(_) | Self::Annotation(_) => None,
            Self::Pool(pool_id)
            | Self::Definition(pool_id)
            | Self::Deletion { pool_id, .. }
            | Self::Restore { pool_id, .. }
            | Self::Purge { pool_id, .. }
            | Self::Files { pool_id, .. }
            | Self::Batch { pool_id, .. }
            | Self::Policy { pool_id, .. }
            | Self::Promotion { pool_id, .. }
            | Self::Push(Tag { pool_id, .. })
            | Self::Retraction(Tag { pool_id, .. })
            | Self::Pin(PinTag { pool_id, .. })
            | Self::Unpin(PinTag { pool_id, .. }) => Some(pool_id),
        }
    }

    pub fn needs_blob(&self, ledger: &Ledger, hash: Hash) -> bool {
        self.list_blobs(ledger).is_ok_and(|blobs| blobs.contains(&Some(hash)))
    }

    /// Returns the base and the uploaded blobs that the subject needs beside the records of `ledger`,
    /// or the name of the record that is missing.
    pub fn list_blobs(&self, ledger: &Ledger) -> Result<[Option<Hash>; 3], &'static str> {
        let Some(pool_id) = self.get_pool_id() else {
            let is_known = matches!(self, Self::Revocation(hash) if ledger.revocations.contains(hash))
                || matches!(self, Self::FleetFact(hash) if ledger.fleet_facts.contains(hash))
                || matches!(self, Self::Annotation(hash) if ledger.annotations.hashes.contains(hash));
            return is_known.then_some([None; 3]).ok_or("the record");
        };
        let lifecycle = ledger.get_lifecycle(&pool_id);
        if lifecycle.is_purged {
            return Ok([None; 3]);
        }
        let base_hash = Some(ledger.get_definition(&pool_id).ok_or("the pool's record")?.base.hash);
        let [first, second] = match *self {
            Self::Deletion { revision, .. } if lifecycle.deleted_revision >= Some(revision) => {
                return Ok([None; 3]);
            }
            Self::Purge { revision, sequence, .. }
                if lifecycle.last_purge >= Some((revision, sequence)) =>
            {
                return Ok([None; 3]);
            }
            // A restore that has overtaken its deletion makes that record irrelevant.
            Self::Deletion { revision, .. }
            | Self::Purge { revision, .. }
            | Self::Restore { revision, .. }
                if lifecycle.get_revision() > revision =>
            {
                return Ok([None; 3]);
            }
            Self::Pool(_) => [None; 2],
            Self::Definition(_) => return Ok([None; 3]),
            Self::Push(tag) if ledger.is_removed(&tag) => [None; 2],
            Self::Push(tag) if ledger.is_saved(&tag) => [Some(tag.payload_hash), None],
            Self::Retraction(tag) if ledger.is_retracted(&tag) => return Ok([None; 3]),
            Self::Files { bundle_hash, .. }
                if ledger.iter_bundles(&pool_id).any(|hash| hash == bundle_hash) =>
            {
                [Some(bundle_hash), None]
            }
            Self::Batch { write_id, .. } => {
                let slots = ledger.get_slots(&pool_id);
                slots.and_then(|it| it.iter_request_writes(write_id).next()).ok_or("the record")?;
                // A write that needs the base also has the subject `Pool` or `Push`.
                return Ok([None; 3]);
            }
            Self::Promotion { name_hash, id, index, .. } => {
                let channel = ledger.get_channel(&pool_id, &name_hash);
                let channel =
                    channel.filter(|it| it.find_promotion(id).is_some()).ok_or("the record")?;
                let version = index.and_then(|index| channel.get_pinned(id, index));
                version.map_or([None; 2], |version| version.get_blobs().map(|blob| Some(blob.hash)))
            }
            Self::Policy { id, .. }
                if ledger.get_policies(&pool_id).is_some_and(|it| it.has_write(&id)) =>
            {
                return Ok([None; 3]);
            }
            Self::Unpin(tag) if ledger.pins.is_removed(tag) => return Ok([None; 3]),
            Self::Pin(tag) if ledger.pins.is_removed(tag) => [None; 2],
            Self::Pin(tag) => ledger.pins.get_blobs(tag).ok_or("the record")?.map(Some),
            _ => return Err("the record"),
        };
        Ok([base_hash, first, second])
    }

    /// Fails with the name of the part that a power loss would leave `disk` without. Unless
    /// `may_be_corrupt`, flipped bits are allowed only in the parts that the write did not upload.
    fn check_disk(&self, disk: &Disk, may_be_corrupt: bool) -> Result<(), &'static str> {
        let [base_hash, upload_hashes @ ..] = self.list_blobs(&disk.log.ledger)?;
        let is_durable = |hash: Hash, is_upload: bool| {
            // A write reads its upload back, but not the base of an encoded one.
            let is_read = |file: &File| is_upload && file.content_hash == Some(hash);
            disk.has_copy(hash, &|file| {
                file.is_durable() && (may_be_corrupt || !is_read(file) || file.is_intact())
            })
        };
        if !base_hash.is_none_or(|hash| is_durable(hash, matches!(self, Self::Pool(_)))) {
            return Err("the base");
        }
        let has_uploads = upload_hashes.into_iter().flatten().all(|hash| is_durable(hash, true));
        has_uploads.then_some(()).ok_or("the payload")
    }

    /// Fails if `disk` has one of the blobs by a binding alone.
    fn check_decodings(&self, disk: &Disk) -> Result<(), &'static str> {
        let mut hashes = self.list_blobs(&disk.log.ledger)?.into_iter().flatten();
        let is_decoded =
            hashes.all(|hash| disk.iter_copies(hash).any(|file| disk.is_decoded(file)));
        is_decoded.then_some(()).ok_or("a decoding")
    }

    /// Returns whether `disk` alone could restore the subject.
    fn is_intact_on(&self, disk: &Disk) -> bool {
        self.is_intact_except(disk, &BTreeSet::new())
    }

    fn is_intact_except(&self, disk: &Disk, ignored_blobs: &BTreeSet<Hash>) -> bool {
        // A fault has damaged the file that replaces this one, and its repair may be unsynced.
        let has_damaged_replacement = |file: &File| {
            let mut copies = file.content_hash.into_iter().flat_map(|hash| disk.iter_copies(hash));
            file.is_being_deleted && copies.any(|copy| copy.was_damaged && !copy.is_being_deleted)
        };
        let is_saved =
            |file: &File| file.is_durable() && file.is_intact() && !has_damaged_replacement(file);
        // A duplicate upload with flipped bits is about to replace the intact file.
        let is_intact = |hash| {
            ignored_blobs.contains(&hash)
                || disk.has_copy(hash, &is_saved)
                    && disk.iter_copies(hash).all(|file| !file.has_flipped_bits())
        };
        let blobs = self.list_blobs(&disk.log.ledger);
        !disk.log.has_corrupt_frame
            && blobs.is_ok_and(|blobs| blobs.into_iter().flatten().all(is_intact))
    }
}

impl World {
    /// Iterates over the disks of `node_id`, now and just before recent faults.
    pub(super) fn iter_recent_disks(
        &self,
        node_id: Hash,
        start_time: Duration,
    ) -> impl Iterator<Item = &Disk> {
        let snapshots = self.oracle.durability.snapshots.iter();
        let recent = snapshots.filter(move |snapshot| snapshot.time >= start_time);
        let disks = recent.map(|snapshot| &snapshot.disk);
        disks
            .chain(self.hosts.iter().map(|host| &host.disk))
            .filter(move |disk| disk.node_id == node_id)
    }

    /// Returns whether a fault since `start_time` has replaced a disk of `node_id` on a host in `region`.
    pub(super) fn was_replaced_in_region(
        &self,
        node_id: Hash,
        region: &str,
        start_time: Duration,
    ) -> bool {
        self.oracle.durability.snapshots.iter().any(|snapshot| {
            let host = &self.hosts[snapshot.node];
            snapshot.time >= start_time
                && snapshot.disk.node_id == node_id
                && host.disk.node_id != node_id
                && *host.region == *region
        })
    }

    /// Checks the disks of the replicas of a write that started at `start_time`. They read the
    /// subject's blobs back only if it `has_uploads`.
    pub(super) fn check_ack(
        &mut self,
        subject: Subject,
        ack: &WriteAck,
        start_time: Duration,
        has_uploads: bool,
    ) {
        if ack.replicas.iter().collect::<BTreeSet<_>>().len() < REPLICA_COUNT {
            let message = format!("{subject:?} has the replicas {:?}", ack.replicas);
            return self.report_violation(Check::ThreeReplicas, message);
        }
        let is_named = |node: &usize| ack.replicas.contains(&self.hosts[*node].disk.node_id);
        let named_nodes: Vec<_> = self.list_nodes().filter(is_named).collect();
        if let Some(node) = named_nodes.iter().find(|node| self.is_ephemeral(**node)) {
            let message = format!("the ephemeral node{node} is a replica of {subject:?}");
            return self.report_violation(Check::ThreeReplicas, message);
        }
        for node_id in ack.replicas {
            // A replica may have been damaged since it answered.
            let snapshots = self.oracle.durability.snapshots.iter();
            let recent =
                snapshots.filter(|snapshot| snapshot.time + VERIFICATION_TIME >= start_time);
            let was_damaged = |node| {
                recent.clone().any(|snapshot| snapshot.node == node && snapshot.is_before_fault)
            };
            let disks = recent.clone().map(|snapshot| (snapshot.node, &snapshot.disk));
            let results: Vec<_> = disks
                .chain(named_nodes.iter().map(|node| (*node, &self.hosts[*node].disk)))
                .filter(|(_, disk)| disk.node_id == node_id)
                .map(|(node, disk)| {
                    subject
                        .check_disk(disk, !has_uploads || was_damaged(node))
                        .and_then(|()| subject.check_decodings(disk))
                        .map_err(|part| (node, part))
                })
                .collect();
            if !results.iter().any(Result::is_ok) {
                let message =
                    format!("replica {node_id:?} of {subject:?} lacks (node, part): {results:?}");
                return self.report_violation(Check::ThreeReplicas, message);
            }
        }
        let mut replicas = named_nodes;
        replicas.retain(|node| {
            subject.is_intact_on(&self.hosts[*node].disk)
                && !self.is_evicting_blob(*node, subject, start_time)
        });
        // Of several clones, the acknowledgement does not say which one is the replica.
        let count_clones = |node: usize| {
            self.hosts
                .iter()
                .filter(|host| host.disk.node_id == self.hosts[node].disk.node_id)
                .count()
        };
        let has_survivor = !replicas.is_empty();
        replicas.retain(|node| count_clones(*node) == 1);
        if has_survivor {
            for hash in subject.list_blobs(&self.oracle.ledger).into_iter().flatten().flatten() {
                self.oracle.durability.destroyed_blobs.remove(&hash);
            }
            self.oracle.durability.saved_writes.push(SavedWrite {
                subject,
                time: self.now,
                replicas,
                is_excused: false,
            });
        }
    }

    /// Returns whether the disk has yet to delete a file that `subject` needs, and that was evicted since
    /// `start_time`. A later write may permit that between a replica's answer and the acknowledgement.
    fn is_evicting_blob(&self, node: usize, subject: Subject, start_time: Duration) -> bool {
        let host = &self.hosts[node];
        let evictions = host.process.iter().flat_map(|it| &it.observation.evicted_files);
        let file_ids = evictions.filter(|(_, time)| **time >= start_time).map(|(id, _)| id);
        let mut hashes = file_ids.filter_map(|id| host.disk.files.get(id)?.content_hash);
        hashes.any(|hash| subject.needs_blob(&host.disk.log.ledger, hash))
    }

    /// Checks that the node still holds what it was named for. Any replica may be the last one.
    pub fn check_replica(&mut self, node: usize) {
        let saved_writes = self.oracle.durability.saved_writes.iter();
        let lost = saved_writes.filter(|write| write.replicas.contains(&node)).find_map(|write| {
            write
                .subject
                .check_disk(&self.hosts[node].disk, false)
                .err()
                .map(|part| (write.subject, part))
        });
        if let Some((subject, part)) = lost {
            self.report_violation(
                Check::NoLostWrite,
                format!("node{node} lost {part} of {subject:?}"),
            );
        }
    }

    fn take_snapshot(&mut self, node: usize, is_before_fault: bool) {
        let disk = self.hosts[node].disk.clone();
        self.oracle.durability.snapshots.push(Snapshot {
            node,
            time: self.now,
            is_before_fault,
            disk,
        });
    }

    /// A repair makes a corrupt file unsynced, perhaps after its replica has answered.
    pub fn observe_repair(&mut self, node: usize, file_id: u64) {
        let file = self.hosts[node].disk.files.get(&file_id);
        if file.is_some_and(|file| file.is_durable() && !file.is_intact()) {
            self.take_snapshot(node, false);
        }
    }

    /// Frees the node from keeping the writes that need the blob.
    pub(super) fn excuse_eviction(&mut self, node: usize, hash: Hash) {
        let last = self.oracle.durability.snapshots.last().map(|last| (last.node, last.time));
        if !self.oracle.writes.pending.is_empty() && last != Some((node, self.now)) {
            self.take_snapshot(node, false);
        }
        let ledger = &self.hosts[node].disk.log.ledger;
        for write in &mut self.oracle.durability.saved_writes {
            if write.replicas.contains(&node) && write.subject.needs_blob(ledger, hash) {
                write.replicas.retain(|replica| *replica != node);
                // Another pool's write may keep the blob for now, and be retracted later.
                write.is_excused |= write.replicas.is_empty();
            }
        }
        // While a replica must still keep the blob, this eviction is no excuse for its loss.
        let mut saved_writes = self.oracle.durability.saved_writes.iter();
        let is_kept = saved_writes.any(|write| {
            write.replicas.iter().any(|replica| {
                write.subject.needs_blob(&self.hosts[*replica].disk.log.ledger, hash)
            })
        });
        if !is_kept {
            self.observe_destruction(hash);
        }
    }

    pub fn observe_destruction(&mut self, hash: Hash) {
        self.oracle.durability.destroyed_blobs.insert(hash);
        for write in &mut self.oracle.durability.saved_writes {
            write.is_excused |= write.subject.needs_blob(&self.oracle.ledger, hash);
        }
    }

    /// A start drops the corrupt frames and slots, which a replica may have counted when it answered.
    pub fn observe_log_repair(&mut self, node: usize) {
        let disk = &self.hosts[node].disk;
        let has_corrupt_slot =
            disk.files.values().any(|file| file.is_packed() && file.has_flipped_bits());
        if disk.log.has_corrupt_frame || has_corrupt_slot {
            self.take_snapshot(node, false);
        }
    }

    /// Applies a fault that destroys data on the node's disk.
    pub fn damage_disk(&mut self, node: usize, damage: impl FnOnce(&mut Self)) {
        self.take_snapshot(node, true);
        damage(self);
        let disk = &self.hosts[node].disk;
        for write in &mut self.oracle.durability.saved_writes {
            write.replicas.retain(|replica| *replica != node || write.subject.is_intact_on(disk));
        }
    }

    #[cfg(test)]
    pub fn clear_saved_writes(&mut self) {
        self.oracle.durability.saved_writes.clear();
    }

    /// Returns whether other disks could restore every saved write, and all else that this one could.
    pub fn is_disk_expendable(&self, node: usize) -> bool {
        let ledger = &self.hosts[node].disk.log.ledger;
        let mut subjects: Vec<_> =
            self.oracle.durability.saved_writes.iter().map(|write| write.subject).collect();
        for (pool_id, _) in ledger.iter_pools() {
            subjects.extend(Subject::list_content(ledger, pool_id));
        }
        subjects.iter().all(|subject| {
            let mut others = self.list_persistent_nodes().filter(|other| *other != node);
            let destroyed_blobs = &self.oracle.durability.destroyed_blobs;
            others.any(|other| subject.is_intact_except(&self.hosts[other].disk, destroyed_blobs))
        })
    }
}
