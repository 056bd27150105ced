//! A link's bulk connection, which sends and stores one chunk at a time.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use mergemesh_protocol::{EARLY_CHUNK_TIMEOUT, Event, LinkId};
use mergemesh_types::{BlobFile, BlobName, StoredBlob, get_chunk_range};

use super::transport::RETRANSMISSION_TIMEOUT;
use crate::{Defect, world::World};

const CHUNK_QUEUE_SIZE: usize = 1024;
const EARLY_CHUNK_POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct BulkLane {
    /// The first chunk of each queue is in progress.
    outgoing: VecDeque<(BlobFile, u32, BlobName, Duration)>,
    incoming: VecDeque<Chunk>,
}

#[derive(Clone, Copy)]
struct Chunk {
    /// The name under which the receiver has requested it.
    name: BlobName,
    /// The blob that the bytes belong to.
    blob: StoredBlob,
    index: u32,
    is_intact: bool,
    arrival: Duration,
}

impl Chunk {
    fn get_size(&self) -> u64 {
        let range = get_chunk_range(self.blob.size, self.index);
        range.end - range.start
    }
}

impl World {
    pub(super) fn queue_chunk(
        &mut self,
        node: usize,
        link: LinkId,
        file: BlobFile,
        index: u32,
        requested_name: BlobName,
        deadline: Duration,
    ) {
        let content_hash =
            self.hosts[node].disk.files.get(&file.file_id).and_then(|file| file.content_hash);
        if content_hash.is_some() && content_hash == self.faults.withheld_blob
            || self.draw_bool(self.faults.loss_probability)
        {
            return;
        }
        let starved_node = self.faults.starved_node;
        let Some(end) = self.get_link(node, link) else { return };
        if starved_node == Some(end.peer)
            && content_hash.is_some_and(|hash| hash.get_prefix() % 2 == 0)
        {
            return;
        }
        let outgoing = &mut end.bulk.outgoing;
        let iter_queued = || outgoing.iter().skip(1);
        if outgoing.len() >= CHUNK_QUEUE_SIZE
            || iter_queued().any(|other| (other.0.file_id, other.1) == (file.file_id, index))
        {
            return;
        }
        let later_count = iter_queued().rev().take_while(|other| other.3 > deadline).count();
        outgoing.insert(outgoing.len() - later_count, (file, index, requested_name, deadline));
        if outgoing.len() == 1 {
            self.schedule_work(node, Duration::ZERO, move |world| world.read_chunk(node, link));
        }
    }

    pub(super) fn cancel_queued_chunks(&mut self, node: usize, file_ids: &BTreeSet<u64>) {
        for end in self.get_process(node).into_iter().flat_map(|it| it.links.values_mut()) {
            let outgoing = &mut end.bulk.outgoing;
            let queued = outgoing.split_off(outgoing.len().min(1));
            outgoing.extend(queued.into_iter().filter(|it| !file_ids.contains(&it.0.file_id)));
        }
    }

    fn read_chunk(&mut self, node: usize, link: LinkId) {
        let next = self.get_link(node, link).and_then(|end| end.bulk.outgoing.front());
        let Some(&(file, index, name, _)) = next else { return };
        let has_failed = self.draw_io_error(node) || !self.hosts[node].disk.seal_file(file);
        match self.hosts[node].disk.files.get(&file.file_id).filter(|_| !has_failed) {
            Some(state) => {
                let blob = state.content.unwrap_or(file.blob);
                let is_intact = state.is_chunk_valid(index);
                let chunk = Chunk { name, blob, index, is_intact, arrival: Duration::ZERO };
                self.send_segment(node, link, chunk, chunk.get_size());
            }
            None => {
                self.deliver_event(node, Event::FileUnreadable(file));
                self.send_next_chunk(node, link);
            }
        }
    }

    fn send_next_chunk(&mut self, node: usize, link: LinkId) {
        self.get_link(node, link).map(|end| end.bulk.outgoing.pop_front());
        self.read_chunk(node, link);
    }

    fn send_segment(&mut self, node: usize, link: LinkId, chunk: Chunk, unsent_size: u64) {
        let Some(peer) = self.get_link(node, link).map(|end| end.peer) else { return };
        if self.network.is_blocked_either_way(node, peer) {
            return self.schedule_work(node, RETRANSMISSION_TIMEOUT, move |world| {
                world.send_segment(node, link, chunk, unsent_size);
            });
        }
        let size = unsent_size.min(self.scenario.segment_size);
        let delay = self.network.transmit_segment(self.now, node, peer, size);
        self.schedule_work(node, delay, move |world| {
            let latency = world.network.get_round_trip(node, peer) / 2;
            let is_last = size == unsent_size;
            if is_last || world.network.queue_limit.is_some() {
                world.schedule_work(peer, latency, move |world| {
                    world.receive_last_hop(peer, link, size, is_last.then_some(chunk));
                });
            }
            if is_last {
                world.send_next_chunk(node, link);
            } else {
                world.send_segment(node, link, chunk, unsent_size - size);
            }
        });
    }

    /// Passes a segment of `size` bytes through the downlink's queue, if any. It may complete `chunk`.
    fn receive_last_hop(&mut self, node: usize, link: LinkId, size: u64, chunk: Option<Chunk>) {
        let delay =
            self.network.queue_limit.map(|_| self.network.download_segment(self.now, node, size));
        let Some(chunk) = chunk else { return };
        match delay {
            Some(delay) => {
                self.schedule_work(node, delay, move |world| world.receive_chunk(node, link, chunk))
            }
            None => self.receive_chunk(node, link, chunk),
        }
    }

    fn receive_chunk(&mut self, node: usize, link: LinkId, chunk: Chunk) {
        let arrival = self.now;
        let Some(end) = self.get_link(node, link) else { return };
        end.bulk.incoming.push_back(Chunk { arrival, ..chunk });
        if end.bulk.incoming.len() == 1 {
            self.store_next_chunk(node, link);
        }
    }

    fn store_next_chunk(&mut self, node: usize, link: LinkId) {
        let now = self.now;
        let (chunk, file) = loop {
            let Some(process) = self.get_process(node) else { return };
            let Some(end) = process.links.get_mut(&link) else { return };
            let Some(&chunk) = end.bulk.incoming.front() else { return };
            match process.core.get_chunk_target(&chunk.name, chunk.index) {
                Some(file) => break (chunk, file),
                None if process.core.is_chunk_early(link, &chunk.name)
                    && now < chunk.arrival + EARLY_CHUNK_TIMEOUT =>
                {
                    return self.schedule_work(node, EARLY_CHUNK_POLL_INTERVAL, move |world| {
                        world.store_next_chunk(node, link)
                    });
                }
                None => {
                    end.bulk.incoming.pop_front();
                    let Chunk { name, index, .. } = chunk;
                    self.schedule_work(node, Duration::ZERO, move |world| {
                        world.deliver_event(node, Event::ChunkDiscarded { link, name, index })
                    });
                }
            };
        };
        let index = chunk.index;
        let write = move |world: &mut Self| {
            if !chunk.is_intact || !file.blob.is_growing() && chunk.blob.size != file.blob.size {
                return Event::ChunkCorrupt { link, file, index };
            }
            let has_failed = world.draw_io_error(node) || !world.hosts[node].disk.seal_file(file);
            let is_dropped =
                world.scenario.defect == Some(Defect::SkipVerification) && world.draw_bool(0.1);
            world.observe_repair(node, file.file_id);
            let disk = &mut world.hosts[node].disk;
            if has_failed || !is_dropped && !disk.write_chunk(file.file_id, chunk.blob, index) {
                return Event::FileUnwritable(file);
            }
            Event::ChunkStored { link, file, index }
        };
        let duration = self.draw_access_time(node, chunk.get_size());
        self.run_disk_work(node, duration, write, move |world, event| {
            let is_first = matches!(event, Event::ChunkStored { index: 0, .. });
            world.deliver_event(node, event);
            let process = world.get_process(node).filter(|_| is_first);
            if process.is_some_and(|process| process.core.should_decode_blob(&file.blob)) {
                world.open_reference(node, chunk.blob);
            }
            world.get_link(node, link).map(|end| end.bulk.incoming.pop_front());
            world.store_next_chunk(node, link);
        });
    }
}
