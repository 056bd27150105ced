//! The bulk connection: each frame is a [`ChunkHeader`] and the chunk's bytes.
//!
//! These connections run on their own threads, which read, hash and write chunks without a thread
//! switch. A slow disk blocks only those threads, so it delays other chunks but no message.

use std::{
    cell::RefCell,
    collections::VecDeque,
    future::poll_fn,
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use mergemesh_protocol::{EARLY_CHUNK_TIMEOUT, Event, LinkId};
use mergemesh_tensor::chunk::hash_chunk;
use mergemesh_types::{BlobFile, BlobName, CHUNK_SIZE, Hash};
use serde::{Deserialize, Serialize};

use super::{
    Transport, chunk_events,
    outbox::{Activity, Outbox},
    tls::TlsStream,
};

const HEADER_SIZE: usize = 104;
const MAX_FRAME_SIZE: usize = HEADER_SIZE + CHUNK_SIZE;
const MAX_FREE_BUFFERS: usize = 4;
const EARLY_CHUNK_POLL_INTERVAL: Duration = Duration::from_millis(1);

thread_local! {
    /// The last buffer is likely to be in the CPU cache, while a new one causes page faults.
    static FREE_BUFFERS: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

fn take_buffer() -> Vec<u8> {
    FREE_BUFFERS.with_borrow_mut(Vec::pop).unwrap_or_else(|| Vec::with_capacity(MAX_FRAME_SIZE))
}

fn release_buffer(mut buffer: Vec<u8>) {
    buffer.clear();
    FREE_BUFFERS.with_borrow_mut(|buffers| {
        if buffers.len() < MAX_FREE_BUFFERS && buffer.capacity() >= MAX_FRAME_SIZE {
            buffers.push(buffer);
        }
    });
}

#[derive(Clone, Copy)]
pub(crate) struct OutgoingChunk {
    pub file: BlobFile,
    pub index: u32,
    pub requested_name: BlobName,
    /// A link sends its queued chunks in ascending order of this time.
    pub deadline: Duration,
}

impl OutgoingChunk {
    /// Returns `None` if the chunk is queued already, as when a peer repeats a request that has timed out.
    pub(super) fn find_queue_index(&self, queued: &VecDeque<Self>) -> Option<usize> {
        let is_same =
            |other: &Self| other.index == self.index && other.file.file_id == self.file.file_id;
        (!queued.iter().any(is_same))
            .then(|| queued.partition_point(|other| other.deadline <= self.deadline))
    }
}

#[derive(Serialize, Deserialize)]
struct ChunkHeader {
    name: BlobName,
    /// The sender's stored hash. When a blob is complete, these must combine into its hash.
    chunk_hash: Hash,
    #[serde(with = "postcard::fixint::le")]
    index: u32,
    #[serde(with = "postcard::fixint::le")]
    size: u32,
}

pub(super) async fn run_lane(
    transport: Arc<Transport>,
    link: LinkId,
    mut stream: Box<TlsStream>,
    outbox: Arc<Outbox<OutgoingChunk>>,
) -> io::Result<()> {
    stream.move_to_current_runtime()?;
    let mut awaited_size = store_chunks(&transport, link, stream.get_received(), true)?;
    loop {
        let mut deadline = None;
        while awaited_size.is_none() {
            tokio::time::sleep(EARLY_CHUNK_POLL_INTERVAL).await;
            let now = Instant::now();
            let may_wait = now < *deadline.get_or_insert(now + EARLY_CHUNK_TIMEOUT);
            awaited_size = store_chunks(&transport, link, stream.get_received(), may_wait)?;
            stream.set_awaited_size(awaited_size.unwrap_or(0))?;
        }
        // Only a connection with an incomplete frame holds a buffer.
        let activity = poll_fn(|context| {
            let received = stream.get_received();
            if received.capacity() == 0 {
                *received = take_buffer();
            }
            // Reading no further than the frame's end avoids moving the start of the next one.
            let missing_size = MAX_FRAME_SIZE - received.len();
            let activity = outbox.poll_activity(context, &mut stream, missing_size);
            let received = stream.get_received();
            awaited_size = store_chunks(&transport, link, received, true)?;
            if received.is_empty() {
                release_buffer(std::mem::take(received));
            }
            stream.set_awaited_size(awaited_size.unwrap_or(0))?;
            activity
        });
        match activity.await? {
            Activity::Item(chunk) => send_chunk(&transport, &mut stream, chunk)?,
            Activity::Received => {}
            Activity::Closed => return Ok(()),
        }
        chunk_events::deliver_overdue_events(&transport);
    }
}

fn send_chunk(
    transport: &Arc<Transport>,
    stream: &mut TlsStream,
    chunk: OutgoingChunk,
) -> io::Result<()> {
    let mut frame = take_buffer();
    // While the chunk was queued, its upload may have ended and its file been renamed.
    let result = read_frame(transport, chunk, &mut frame).or_else(|_| {
        let file = transport.host.resolve_file(chunk.file);
        read_frame(transport, OutgoingChunk { file, ..chunk }, &mut frame)
    });
    match result {
        Ok(()) => stream.send(&frame)?,
        Err(_) => transport.host.send_event(Event::FileUnreadable(chunk.file)),
    }
    release_buffer(frame);
    Ok(())
}

fn read_frame(transport: &Transport, chunk: OutgoingChunk, frame: &mut Vec<u8>) -> io::Result<()> {
    let OutgoingChunk { file, index, requested_name, .. } = chunk;
    frame.resize(HEADER_SIZE, 0);
    let chunk_hash = transport.disk.blobs.append_unverified_chunk(file, index, frame)?;
    let size = (frame.len() - HEADER_SIZE) as u32;
    let header = ChunkHeader { name: requested_name, chunk_hash, index, size };
    postcard::to_slice(&header, &mut frame[..HEADER_SIZE]).map(drop).map_err(io::Error::other)
}

/// Stores the complete frames of `received`, and removes them. Returns how many bytes of the next
/// chunk are missing, or 0 if its header is incomplete. With `may_wait`, it stops at a chunk that is
/// early, and returns `None`.
fn store_chunks(
    transport: &Arc<Transport>,
    link: LinkId,
    received: &mut Vec<u8>,
    may_wait: bool,
) -> io::Result<Option<usize>> {
    let (mut unread, mut missing_size) = (&received[..], Some(0));
    while let Some((header, rest)) = unread.split_at_checked(HEADER_SIZE) {
        let header: ChunkHeader = postcard::from_bytes(header).map_err(io::Error::other)?;
        if header.size as usize > CHUNK_SIZE {
            let message = format!("a chunk of {} bytes exceeds the limit", header.size);
            return Err(io::Error::other(message));
        }
        let Some((bytes, rest)) = rest.split_at_checked(header.size as usize) else {
            missing_size = Some(header.size as usize - rest.len());
            break;
        };
        let find_target = || transport.host.get_chunk_target(&header.name, header.index);
        let mut target = find_target();
        if target.is_none() && may_wait {
            if transport.host.is_chunk_early(link, &header.name) {
                missing_size = None;
                break;
            }
            // The file may have been created between the two calls.
            target = find_target();
        }
        match target {
            Some(file) => store_chunk(transport, link, file, &header, bytes),
            None => {
                let ChunkHeader { name, index, .. } = header;
                chunk_events::queue_event(transport, Event::ChunkDiscarded { link, name, index });
            }
        }
        unread = rest;
    }
    received.drain(..received.len() - unread.len());
    Ok(missing_size)
}

fn store_chunk(
    transport: &Arc<Transport>,
    link: LinkId,
    file: BlobFile,
    header: &ChunkHeader,
    bytes: &[u8],
) {
    let index = header.index;
    let is_valid = file.blob.is_chunk_size_valid(index, bytes.len())
        && hash_chunk(file.blob.size, index, bytes) == header.chunk_hash;
    let event = if !is_valid {
        Event::ChunkCorrupt { link, file, index }
    } else if let Err(error) =
        transport.disk.blobs.write_chunk(file, index, bytes, &header.chunk_hash)
    {
        tracing::debug!(%error, "cannot write a chunk");
        Event::FileUnwritable(file)
    } else {
        Event::ChunkStored { link, file, index }
    };
    chunk_events::queue_event(transport, event);
}

#[cfg(test)]
mod tests {
    use mergemesh_types::{BlobRef, StoredBlob};

    use super::*;

    #[test]
    fn a_chunk_is_queued_once_and_behind_those_with_no_later_deadline() {
        let blob = StoredBlob::for_payload(BlobRef { hash: Hash::default(), size: 1 << 30 });
        let create_chunk = |file_id, index, seconds| OutgoingChunk {
            file: BlobFile { blob, file_id },
            index,
            requested_name: blob.get_name(),
            deadline: Duration::from_secs(seconds),
        };
        let queued = VecDeque::from([create_chunk(1, 0, 1), create_chunk(1, 200, 6)]);
        assert_eq!(create_chunk(2, 0, 1).find_queue_index(&queued), Some(1));
        assert_eq!(create_chunk(1, 201, 6).find_queue_index(&queued), Some(2));
        assert_eq!(create_chunk(1, 0, 2).find_queue_index(&queued), None);
    }
}
