//! The bulk connection: each frame is a [`ChunkHeader`] and the chunk's bytes.
//!
//! These connections run on their own threads, which read, hash and write chunks without a thread
//! switch. A slow disk blocks only those threads, so it delays other chunks but no message.

use std::{io, sync::Arc};

use mergemesh_protocol::{Event, LinkId};
use mergemesh_tensor::chunk::hash_chunk;
use mergemesh_types::{BlobFile, CHUNK_SIZE, Hash, get_chunk_range};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::mpsc::Receiver,
};
use tokio_rustls::TlsStream;

use super::connection::Stream;
use crate::{driver::Driver, storage};

const HEADER_SIZE: usize = 72;

#[derive(Clone, Copy)]
pub(crate) struct OutgoingChunk {
    pub file: BlobFile,
    pub index: u32,
    pub requested_hash: Hash,
}

#[derive(Serialize, Deserialize)]
struct ChunkHeader {
    blob_hash: Hash,
    /// The sender's stored hash. When a blob is complete, these must combine into `blob_hash`.
    chunk_hash: Hash,
    #[serde(with = "postcard::fixint::le")]
    index: u32,
    #[serde(with = "postcard::fixint::le")]
    size: u32,
}

pub(super) async fn run_lane(
    driver: Arc<Driver>,
    link: LinkId,
    mut stream: Stream,
    queue: Receiver<OutgoingChunk>,
) -> io::Result<()> {
    stream.get_mut().0.start_bulk_mode()?;
    // A whole frame is encrypted and then sent with one system call. Each frame is flushed, which
    // bounds the buffer.
    match &mut *stream {
        TlsStream::Client(stream) => stream.get_mut().1.set_buffer_limit(None),
        TlsStream::Server(stream) => stream.get_mut().1.set_buffer_limit(None),
    }
    let (reader, writer) = tokio::io::split(stream);
    tokio::select! {
        result = receive_chunks(&driver, link, reader) => result,
        result = send_chunks(&driver, writer, queue) => result,
    }
}

async fn send_chunks(
    driver: &Arc<Driver>,
    mut writer: impl AsyncWrite + Unpin,
    mut queue: Receiver<OutgoingChunk>,
) -> io::Result<()> {
    while let Some(chunk) = queue.recv().await {
        // While the chunk was queued, its upload may have ended and its file been renamed.
        let read_renamed_file = |_| {
            let file = driver.lock_state().core.resolve_file(chunk.file);
            read_frame(driver, OutgoingChunk { file, ..chunk })
        };
        match read_frame(driver, chunk).or_else(read_renamed_file) {
            Ok(frame) => {
                writer.write_all(&frame).await?;
                drop(frame);
                writer.flush().await?;
            }
            Err(_) => driver.handle_event(Event::FileUnreadable(chunk.file)),
        }
    }
    Ok(())
}

fn read_frame(driver: &Driver, chunk: OutgoingChunk) -> io::Result<Vec<u8>> {
    let OutgoingChunk { file, index, requested_hash } = chunk;
    let mut frame = vec![0; HEADER_SIZE];
    let chunk_hash = driver.disk.blobs.append_unverified_chunk(file, index, &mut frame)?;
    let size = (frame.len() - HEADER_SIZE) as u32;
    let header = ChunkHeader { blob_hash: requested_hash, chunk_hash, index, size };
    postcard::to_slice(&header, &mut frame[..HEADER_SIZE]).map_err(io::Error::other)?;
    Ok(frame)
}

async fn receive_chunks(
    driver: &Arc<Driver>,
    link: LinkId,
    mut reader: impl AsyncRead + Unpin,
) -> io::Result<()> {
    loop {
        let mut header = [0; HEADER_SIZE];
        reader.read_exact(&mut header).await?;
        let header: ChunkHeader = postcard::from_bytes(&header).map_err(io::Error::other)?;
        if header.size as usize > CHUNK_SIZE {
            return Err(io::Error::other(format!(
                "a chunk of {} bytes exceeds the limit",
                header.size
            )));
        }
        let mut bytes = Vec::with_capacity(header.size as usize);
        let mut body = (&mut reader).take(header.size.into());
        while body.limit() > 0 {
            if body.read_buf(&mut bytes).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        store_chunk(driver, link, &header, &bytes);
    }
}

fn store_chunk(driver: &Arc<Driver>, link: LinkId, header: &ChunkHeader, bytes: &[u8]) {
    let index = header.index;
    let Some(file) = driver.lock_state().core.get_chunk_target(&header.blob_hash, index) else {
        return;
    };
    let range = get_chunk_range(file.blob.size, index);
    let is_valid = range.end - range.start == bytes.len() as u64
        && hash_chunk(file.blob.size, index, bytes) == header.chunk_hash;
    let event = if !is_valid {
        Event::ChunkCorrupt { link, file, index }
    } else if let Err(error) = driver.disk.blobs.write_chunk(file, index, bytes, &header.chunk_hash)
    {
        tracing::debug!(%error, "cannot write a chunk");
        Event::FileUnwritable(file)
    } else {
        Event::ChunkStored { link, file, index }
    };
    let mut state = driver.lock_state();
    if storage::is_writeback_due(index) && state.core.is_likely_replica(&file.blob.hash) {
        storage::start_writeback(driver, file);
    }
    driver.handle_locked_event(&mut state, event);
}
