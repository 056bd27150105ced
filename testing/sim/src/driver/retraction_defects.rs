//! The deliberate defects that concern retractions. Each changes a record, or withdraws a version.

use std::time::Duration;

use mergemesh_crdt::{Record, RetractionDetails};
use mergemesh_protocol::{Effect, Message};

use crate::{Defect, world::World};

impl World {
    pub(super) fn omit_prerequisites(&self, effect: &mut Effect) {
        let (
            Some(Defect::OmitPrerequisites),
            Effect::StoreRecords(records)
            | Effect::Send { message: Message::Commit { records, .. }, .. },
        ) = (self.scenario.defect, effect)
        else {
            return;
        };
        for record in records {
            if let Some(operation) = record.decode_operation()
                && !record.decode_prerequisites().is_empty()
                && let Some(details) = record.decode_retraction_details()
            {
                let details = RetractionDetails { prerequisites: Vec::new(), ..details };
                *record = Record::with_details(record.get_timestamp_ms(), &operation, details);
            }
        }
    }

    /// Withdraws versions that the state machine keeps serving.
    pub(super) fn withdraw_served_pools(&mut self, node: usize) {
        let (Some(defect), Some(process)) = (self.scenario.defect, &self.hosts[node].process)
        else {
            return;
        };
        let observation = &process.observation;
        let is_older = |time: Option<Duration>, seconds| {
            time.is_some_and(|time| self.now > time + Duration::from_secs(seconds))
        };
        let served = process.pools.iter().filter(|(_, pool)| pool.get_served().is_some());
        let pool_ids = served.map(|(pool_id, _)| *pool_id).filter(|pool_id| {
            let retraction_time = observation.get_invalidating_retraction_time(pool_id);
            match defect {
                Defect::WithdrawEarly => is_older(retraction_time, 3),
                Defect::WithdrawForLateRecord => {
                    is_older(observation.get_oldest_queue_time(), 1)
                        && self.has_pending_retraction(process, *pool_id)
                }
                _ => false,
            }
        });
        pool_ids.collect::<Vec<_>>().into_iter().for_each(|id| self.withdraw_pool(node, id));
    }
}
