//! A node whose disk is late with a record may publish the retractions that it has only received.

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

impl Observation {
    /// Returns whether a late retraction removes `entry` from the pool.
    pub(super) fn has_late_retraction(&self, pool_id: Hash, entry: &Contribution) -> bool {
        let mut tags = self.late_retractions.values().filter_map(decode_removed_tag);
        tags.any(|tag| {
            (tag.pool_id, tag.payload_hash) == (pool_id, entry.payload_hash)
                && (0..=tag.revision).any(|revision| {
                    Tag { revision, ..tag }.get_contribution_id() == entry.contribution_id
                })
        })
    }

    /// Returns the ledger after the late retractions of the contributions that `job` lacks, if there are any.
    pub(super) fn apply_late_retractions(&self, job: &MergeJob) -> Option<Ledger> {
        let tags = self.late_retractions.values().filter_map(decode_removed_tag).filter(|tag| {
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
        }
    }

    /// Returns whether the pool's last version has a contribution with a late retraction.
    pub(super) fn has_pending_late_retraction(&self, process: &Process, pool_id: Hash) -> bool {
        process.get_latest(&pool_id).is_some_and(|latest| {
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
