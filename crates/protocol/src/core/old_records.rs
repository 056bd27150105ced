//! Finds the unloaded records that an event will read, so that a driver can load them before it delivers that.

use mergemesh_crdt::{Misses, Record};
use mergemesh_types::{Hash, PayloadId};

use super::Core;
use crate::{Event, Message, WriteRequest, wire::ReservationMessage, write::read_planned_records};

impl Core {
    /// Adds to `misses` the next unloaded records that `event` needs. It changes nothing but caches, and finds
    /// further ones once those are loaded.
    pub fn find_event_misses(&self, event: &Event, misses: &mut Misses) {
        match event {
            // Until then the node serves nothing, and a join would read each record twice.
            Event::RecordsStored(records) if self.catch_up.is_complete() => {
                for record in records {
                    if misses.try_read(|| self.get_records().read_neighbors(record)) != Some(false)
                    {
                        let is_held = |hash: &Hash| self.blobs.is_held(&PayloadId(*hash));
                        self.get_pools().derive_entries(record, is_held, misses);
                    }
                }
            }
            Event::Message { message, .. } => self.find_message_misses(message, misses),
            _ => {}
        }
    }

    /// Reads the records that the plan of `request` needs.
    pub fn read_planned_records(&self, request: &WriteRequest) {
        read_planned_records(write_view!(self), self.context.unix_ms, request);
    }

    fn find_message_misses(&self, message: &Message, misses: &mut Misses) {
        let records = &self.records;
        let look_up_records = |received: &[Record], misses: &mut Misses| {
            for record in received {
                misses.run_read(|| records.get_stored().has_record(record.get_id()));
            }
        };
        match message {
            Message::Records(received)
            | Message::TailResponse { records: received, .. }
            | Message::Commit { records: received, .. }
            | Message::ReplicaStatus { unobserved_records: received, .. } => {
                look_up_records(received, misses)
            }
            Message::SyncResponse { answer, records: received, .. } => {
                look_up_records(received, misses);
                misses.run_read(|| records.read_answer_records(answer));
            }
            Message::TailRequest { step, newest_key, root } => {
                misses.run_read(|| records.answer_tail_request(*step, *newest_key, *root))
            }
            Message::SyncRequest { step, query, record_ids } => {
                misses.run_read(|| records.answer_sync_request(*step, query, &[]));
                record_ids
                    .iter()
                    .for_each(|id| misses.run_read(|| records.get_stored().has_record(id)));
            }
            Message::Prepare { guard, .. } => guard.find_misses(records.get_pools(), misses),
            Message::Reservation(message) => {
                if let ReservationMessage::Request { guard, .. } = &**message {
                    guard.find_misses(records.get_pools(), misses);
                }
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        collections::BTreeSet,
        sync::{Arc, Mutex},
        time::Duration,
    };

    use mergemesh_crdt::{MemoryArchive, RecordArchive, interrupt_read};
    use mergemesh_types::derive_contribution_id;

    use super::*;
    use crate::{
        LinkId, ReplayedRecords,
        core::tests::run_catch_up_with_records,
        test_support::{
            create_add_record, create_payload, create_pool_record, create_retraction_record,
            create_slot_records,
        },
        wire::{Guard, Topic},
    };

    /// Panics at an uninterruptible read of one of `unloaded_indexes`.
    #[derive(Default)]
    struct StrictArchive {
        records: MemoryArchive,
        unloaded_indexes: Mutex<BTreeSet<u32>>,
    }

    impl RecordArchive for StrictArchive {
        fn append_record(&self, record: &Record) {
            self.records.append_record(record);
        }

        fn read_record(&self, index: u32) -> Record {
            if self.unloaded_indexes.lock().unwrap().contains(&index) {
                interrupt_read(index);
                panic!("an event reads record {index} from the disk");
            }
            self.records.read_record(index)
        }

        fn get_cache_capacity(&self) -> usize {
            usize::MAX
        }
    }

    /// Returns `records` with the timestamp `time_ms`.
    fn set_time(time_ms: u64, records: &[Record]) -> Vec<Record> {
        records.iter().map(|it| Record::new(time_ms, &it.decode_operation().unwrap())).collect()
    }

    fn create_push(core: &Core, pool_id: Hash, number: u8) -> Vec<Record> {
        let selections = [("run", create_payload(number))];
        set_time(number.into(), &create_slot_records(core.get_pools(), pool_id, &selections))
    }

    /// Delivers each of the events after its dry runs, to a node whose records are all unloaded. The node holds
    /// no payload, so its publisher reads each of the slot's writes. `create_events` gets the pool's creation.
    fn deliver_events(create_events: impl Fn(&Core, Hash, &Record) -> Vec<Event>) {
        let archive = Arc::new(StrictArchive::default());
        let records = ReplayedRecords::new(archive.clone(), None);
        let (mut core, now) =
            run_catch_up_with_records(&[(1, true), (2, true)], Duration::ZERO, records).unwrap();
        let (pool_id, creation) = create_pool_record(create_payload(0));
        core.handle_event(now, Event::RecordsStored(vec![creation.clone()]));
        for number in 1..50 {
            core.handle_event(now, Event::RecordsStored(create_push(&core, pool_id, number)));
        }
        for event in create_events(&core, pool_id, &creation) {
            // This evicts the derived entries.
            core.create_record_snapshot();
            *archive.unloaded_indexes.lock().unwrap() =
                (0..core.get_records().get_count() as u32).collect();
            for attempt_count in 0.. {
                let mut misses = Misses::default();
                core.find_event_misses(&event, &mut misses);
                if misses.0.is_empty() {
                    assert!(attempt_count > 0, "{event:?} needs no old record");
                    break;
                }
                archive.unloaded_indexes.lock().unwrap().retain(|index| !misses.0.contains(index));
            }
            core.handle_event(now, event);
        }
    }

    #[test]
    fn an_event_reads_only_the_records_that_its_dry_runs_have_found() {
        deliver_events(|core, pool_id, creation| {
            let old_id = derive_contribution_id(&create_payload(7).hash, 0);
            let topics = [Topic::Pushes(old_id), Topic::Selections(old_id)].into();
            let guard = Guard { pool_id, topics, ..Guard::default() };
            let record_ids = vec![*creation.get_id()];
            let messages = [
                Message::Records(vec![creation.clone()]),
                Message::TailRequest { step: 1, newest_key: None, root: Hash::default() },
                Message::SyncRequest { step: 2, query: Vec::new(), record_ids },
                Message::Prepare { write_id: 1, poll_ms: 0, blobs: Vec::new(), guard },
            ];
            let stored = [
                create_push(core, pool_id, 100),
                set_time(101, &[create_retraction_record(pool_id, create_payload(5))]),
                set_time(102, &[create_add_record(pool_id, create_payload(6))]),
            ];
            let messages = messages.map(|message| Event::Message { link: LinkId(1), message });
            messages.into_iter().chain(stored.map(Event::RecordsStored)).collect()
        });
    }

    /// An open bug; see README.md.
    #[test]
    #[should_panic(expected = "from the disk")]
    fn a_purge_reads_no_record_under_the_lock() {
        deliver_events(|core, pool_id, _| {
            let purges = core.get_pools().get_pool(&pool_id).unwrap().create_purges(pool_id);
            let create_record =
                |purge| Record::new(100, &mergemesh_crdt::Operation::PurgeObserved(purge));
            vec![Event::RecordsStored(purges.into_iter().map(create_record).collect())]
        });
    }
}
