//! A node whose disk is late with a record may publish the retractions that it has only received.

use std::time::Duration;

use mergemesh_crdt::{Operation, Record};
use mergemesh_protocol::MergeJob;
use mergemesh_types::{Contribution, Hash};

use super::{Ledger, Observation, ledger::Tag, readiness::MIN_LATE_TIME};
use crate::{driver::Process, world::World};

/// Returns the highest revision that `record` removes. A resubmission removes the earlier ones.
fn decode_removed_tag(record: &Record) -> Option<Tag> {
    match record.decode_operation()? {
        Operation::Retract { pool_id, payload_hash, revision, .. } => {
            Some(Tag { pool_id, payload_hash, revision })
        }
        other => {
            let add = other.into_add()?;
            let revision = add.revision.checked_sub(1)?;
            Some(Tag { pool_id: add.pool_id, payload_hash: add.payload.hash, revision })
        }
    }
}

/// Returns whether the retraction of `tag` removes `entry` from the pool.
fn is_removed_by(tag: Tag, pool_id: Hash, entry: &Contribution) -> bool {
    (tag.pool_id, tag.payload_hash) == (pool_id, entry.payload_hash)
        && (0..=tag.revision)
            .any(|revision| Tag { revision, ..tag }.get_contribution_id() == entry.contribution_id)
}

impl Observation {
    /// Iterates over the late retractions that a merge may reflect, since the batches that they name are stored.
    fn iter_late_tags(&self) -> impl Iterator<Item = Tag> {
        self.late_retractions.values().filter_map(|record| {
            let tag = decode_removed_tag(record)?;
            let mut prefixes = record.decode_prerequisites().into_iter();
            prefixes.all(|prefix| self.ledger.has_batch(&tag.pool_id, prefix)).then_some(tag)
        })
    }

    /// Returns whether the disk has not answered a retraction or a resubmission that removes an entry of `set`.
    pub(super) fn has_queued_removal(&self, pool_id: Hash, set: &[Contribution]) -> bool {
        let mut tags = self.queued_records.values().filter_map(|(_, it)| decode_removed_tag(it));
        tags.any(|tag| set.iter().any(|entry| is_removed_by(tag, pool_id, entry)))
    }

    /// Notes the late records whose effect no merge can have before they are stored.
    fn update_blocking_records(&mut self, now: Duration) {
        let late_tags = Vec::from_iter(self.iter_late_tags());
        let is_reflected = |record: &Record| {
            let tag = match record.decode_operation() {
                Some(Operation::RestrictResubmission { pool_id, payload_hash, revision }) => {
                    Some(Tag { pool_id, payload_hash, revision })
                }
                _ => decode_removed_tag(record),
            };
            tag.is_some_and(|tag| late_tags.contains(&tag))
        };
        let blocking = (self.queued_records.iter())
            .filter(|(_, (time, record))| now >= *time + MIN_LATE_TIME && !is_reflected(record));
        self.blocking_ids.extend(blocking.map(|(id, _)| *id));
    }

    /// Returns whether a late retraction removes `entry` from the pool.
    pub(super) fn has_late_retraction(&self, pool_id: Hash, entry: &Contribution) -> bool {
        self.iter_late_tags().any(|tag| is_removed_by(tag, pool_id, entry))
    }

    /// Returns the ledger after the late retractions of the contributions that `job` lacks, if there are any.
    pub(super) fn apply_late_retractions(&self, job: &MergeJob) -> Option<Ledger> {
        let tags = self.iter_late_tags().filter(|tag| {
            tag.pool_id == job.pool_id
                && !job.contributions.iter().any(|it| it.payload_hash == tag.payload_hash)
        });
        let mut ledger = None;
        for Tag { pool_id, payload_hash, revision } in tags {
            let operation =
                Operation::Retract { pool_id, payload_hash, revision, team: String::new() };
            ledger
                .get_or_insert_with(|| self.ledger.clone())
                .apply_record(&Record::new(0, &operation));
        }
        ledger
    }
}

impl World {
    /// Must be called before every event.
    pub(super) fn observe_late_retractions(&mut self, node: usize) {
        let now = self.now;
        let Some(Process { observation, .. }) = self.get_process(node) else { return };
        if observation.queue_times.values().any(|time| now >= *time + MIN_LATE_TIME) {
            let queued = observation.queued_records.iter();
            let retractions =
                queued.filter(|(_, (_, record))| decode_removed_tag(record).is_some());
            observation.late_retractions.extend(retractions.map(|(id, (_, it))| (*id, it.clone())));
            observation.update_blocking_records(now);
        }
    }

    /// Returns whether the pool's last version has a contribution with a late retraction.
    pub(super) fn has_pending_late_retraction(&self, process: &Process, pool_id: Hash) -> bool {
        let latest = process
            .get_latest(&pool_id)
            .filter(|_| !process.observation.late_retractions.is_empty());
        latest.is_some_and(|latest| {
            latest
                .contributions
                .iter()
                .any(|it| process.observation.has_late_retraction(pool_id, it))
        })
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_protocol::Event;

    use super::*;
    use crate::oracle::errors::tests::create_fleet;

    #[test]
    fn a_retraction_is_late_behind_a_duplicate_record_only_until_the_disk_has_answered_that() {
        for (is_answered, expected_count) in [(false, 1), (true, 0)] {
            let (mut world, payload_hash) = create_fleet();
            let (pool_id, _) = world.oracle.ledger.iter_pools().next().unwrap();
            let [duplicate, retraction] = [0, 1].map(|revision| {
                let team = String::new();
                Record::new(1, &Operation::Retract { pool_id, payload_hash, revision, team })
            });
            let (now, duplicates) = (world.now, vec![duplicate]);
            let observation = &mut world.get_process(0).unwrap().observation;
            observation.ledger.apply_record(&duplicates[0]);
            observation.record_queued_records(&duplicates, now - MIN_LATE_TIME);
            if is_answered {
                world.observe_event(0, &Event::RecordsStored(duplicates));
            }
            world.get_process(0).unwrap().observation.record_queued_records(&[retraction], now);
            world.observe_late_retractions(0);
            let observation = &world.get_process(0).unwrap().observation;
            assert_eq!(observation.late_retractions.len(), expected_count);
        }
    }
}
