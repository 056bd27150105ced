//! Writes a held payload again without a dependency.

use mergemesh_protocol::{Event, RebaseCause};
use mergemesh_types::{BlobFile, PayloadId, StoredBlob, count_chunks};
use rand::RngExt;

use super::encodings::describe_rebased_blob;
use crate::{Defect, disk::Name, world::World};

impl World {
    pub(super) fn rebase_file(
        &mut self,
        node: usize,
        old_file: BlobFile,
        cause: RebaseCause,
        max_loan_size: u64,
    ) {
        let (payload, payload_id) = (old_file.blob.get_payload(), old_file.get_payload_id());
        let blob = match old_file.blob.get_base().filter(|_| cause != RebaseCause::PurgedBase) {
            Some(base) => describe_rebased_blob(payload, base),
            None => StoredBlob::for_payload(payload),
        };
        let file = BlobFile { blob, file_id: self.rng.random() };
        self.observe_rebase_start(node, file);
        let finish = move |world: &mut Self, is_success: bool| {
            if !is_success {
                world.hosts[node].disk.delete_file(file.file_id);
            }
            world.report.rebase_count += u64::from(is_success);
            let new_file = is_success.then_some(file);
            world.deliver_event(node, Event::FileRebased { payload_id, cause, new_file });
            world.observe_rebase_end(node, file);
        };
        let read_back = move |world: &mut Self, is_durable: bool| {
            let is_success = is_durable && world.find_unreadable_payload(node, file).is_none();
            finish(world, is_success);
        };
        let sync = move |world: &mut Self, unreadable_id: Option<PayloadId>| match unreadable_id {
            Some(_) => finish(world, false),
            None if world.scenario.defect == Some(Defect::SkipRebaseSync) => read_back(world, true),
            None => world.sync_file(node, file, read_back),
        };
        // A thread at idle priority may get little of its core.
        let delay = self.draw_duration(if cause.is_urgent() { 0.01..1.0 } else { 0.01..5.0 });
        self.schedule_work(node, delay, move |world| {
            let is_read = !world.draw_io_error(node)
                && world.find_unreadable_blob(node, payload_id).is_none();
            let defect = world.scenario.defect;
            match is_read
                && defect != Some(Defect::FailRebases)
                && world.write_rebased_file(node, file, max_loan_size)
            {
                true => world.verify_encoding(node, file, sync),
                false => finish(world, false),
            }
        });
    }

    /// Returns false if the disk is full. A rebase that frees space borrows that of the reserve.
    fn write_rebased_file(&mut self, node: usize, file: BlobFile, max_loan_size: u64) -> bool {
        let loan_size =
            max_loan_size * u64::from(!self.faults.get_condition(node).lacks_model_space);
        let disk = &mut self.hosts[node].disk;
        let capacity = disk.capacity;
        disk.capacity = capacity.max(disk.get_used_size()).saturating_add(loan_size);
        let is_created = disk.create_file(file, Name::Upload);
        disk.capacity = capacity;
        is_created
            && (0..count_chunks(file.blob.size))
                .all(|it| disk.write_chunk(file.file_id, file.blob, it))
            && disk.files.get_mut(&file.file_id).is_some_and(|it| it.check_hashes(file.blob.hash))
    }
}
