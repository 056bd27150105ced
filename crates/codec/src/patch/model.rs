//! The patch of a whole model: one frame for each chunk, which is a 32-bit size and that chunk's
//! patch. A chain of such patches is interleaved by chunk, so that a reader needs only one pass.

use std::{
    fs::File,
    io::{self, ErrorKind, Read},
    ops::Range,
    os::unix::fs::FileExt,
};

use mergemesh_merge::map_in_parallel;
use mergemesh_tensor::{
    ChunkSource, Layout,
    chunk::{combine_chunk_hashes, hash_chunk, read_whole_chunk},
};
use mergemesh_types::{CHUNK_SIZE, Hash, count_chunks, get_chunk_range};
use parking_lot::Mutex;

use super::{MAX_PATCH_SIZE, PatchDecoder, PatchEncoder};
use crate::{
    error::{add_context, describe_malformed},
    parallel::map_in_order,
};

/// The most patches in a chain. A reader's thread holds one frame of each.
pub const MAX_CHAIN_LENGTH: usize = 32;
/// The consecutive chunks that one thread encodes.
const BATCH_LENGTH: u32 = 16;
const PREFIX_SIZE: usize = size_of::<u32>();

/// These patches go to clients, which may be of any release.
struct ClientEncoder(PatchEncoder);

impl Default for ClientEncoder {
    fn default() -> Self {
        Self(PatchEncoder::for_clients())
    }
}

/// Passes the frames from `reference` to `target` to `consume`, in batches.
pub fn encode_model_patch(
    reference: &dyn ChunkSource,
    target: &dyn ChunkSource,
    thread_count: usize,
    consume: impl FnMut(Vec<u8>) -> io::Result<()>,
) -> io::Result<()> {
    let (size, reference_size) = (target.get_size(), reference.get_size());
    if size != reference_size {
        return Err(io::Error::other(format!("the models have {reference_size} and {size} bytes")));
    }
    let (layout, chunk_count) =
        (Layout::read_model(target).map_err(io::Error::other)?, count_chunks(size));
    let encode_batch = |state: &mut (ClientEncoder, Vec<u8>, Vec<u8>), batch_index: usize| {
        let ((ClientEncoder(encoder), reference_buffer, target_buffer), mut frames) =
            (state, Vec::new());
        for index in (batch_index as u32 * BATCH_LENGTH..chunk_count).take(BATCH_LENGTH as usize) {
            let reference = read_whole_chunk(reference, index, reference_buffer)?;
            let target = read_whole_chunk(target, index, target_buffer)?;
            let (start, offset) = (frames.len(), get_chunk_range(size, index).start);
            frames.extend([0; PREFIX_SIZE]);
            encoder.write_patch(&layout, offset, reference, target, &mut frames);
            let patch_size = (frames.len() - start - PREFIX_SIZE) as u32;
            frames[start..][..PREFIX_SIZE].copy_from_slice(&patch_size.to_le_bytes());
        }
        Ok(frames)
    };
    map_in_order(thread_count, chunk_count.div_ceil(BATCH_LENGTH) as usize, encode_batch, consume)
}

/// Appends the frame at `offset` in a patch's file to `output`, and returns the offset of the next one.
pub fn append_stored_frame(file: &File, offset: u64, output: &mut Vec<u8>) -> io::Result<u64> {
    let mut prefix = [0; PREFIX_SIZE];
    file.read_exact_at(&mut prefix, offset)?;
    let (start, size) = (output.len(), PREFIX_SIZE + decode_frame_size(prefix)?);
    output.resize(start + size, 0);
    file.read_exact_at(&mut output[start..], offset).map(|()| offset + size as u64)
}

fn decode_frame_size(prefix: [u8; PREFIX_SIZE]) -> io::Result<usize> {
    let size = u32::from_le_bytes(prefix) as usize;
    if size > MAX_PATCH_SIZE {
        let cause = format!("a frame has {size} bytes; the limit is {MAX_PATCH_SIZE}");
        return Err(describe_malformed(cause));
    }
    Ok(size)
}

/// The stream of a chain, from which threads take the frames of one chunk at a time.
struct FrameReader<R> {
    input: R,
    /// The chunks that no thread has taken yet. An error empties it.
    indexes: Range<u32>,
}

impl<R: Read> FrameReader<R> {
    fn read_frames(&mut self, patches: &mut [Vec<u8>]) -> io::Result<()> {
        for patch in patches {
            let mut prefix = [0; PREFIX_SIZE];
            self.input.read_exact(&mut prefix)?;
            patch.resize(decode_frame_size(prefix)?, 0);
            self.input.read_exact(patch)?;
        }
        Ok(())
    }

    /// Fills `patches` with those of the next chunk, and returns its index.
    fn read_chunk(&mut self, patches: &mut [Vec<u8>]) -> io::Result<Option<u32>> {
        let Some(index) = self.indexes.next() else { return Ok(None) };
        self.read_frames(patches).map(|()| Some(index)).map_err(|error| {
            self.indexes = 0..0;
            match error.kind() {
                ErrorKind::UnexpectedEof => describe_malformed(format!("it ends in chunk {index}")),
                _ => error,
            }
        })
    }
}

/// Applies a chain of `chain_length` patches from `input` to `reference`, and returns the hash of
/// the result. `write_chunk` gets each chunk's offset and bytes, in nearly ascending order.
pub fn apply_model_patches(
    input: impl Read + Send,
    chain_length: usize,
    reference: &dyn ChunkSource,
    thread_count: usize,
    write_chunk: impl Fn(u64, &[u8]) -> io::Result<()> + Sync,
) -> io::Result<Hash> {
    if !(1..=MAX_CHAIN_LENGTH).contains(&chain_length) {
        let cause = format!("a chain has {chain_length} patches; expected 1 to {MAX_CHAIN_LENGTH}");
        return Err(describe_malformed(cause));
    }
    let (size, chunk_count) = (reference.get_size(), count_chunks(reference.get_size()));
    let reader = Mutex::new(FrameReader { input, indexes: 0..chunk_count });
    let hashes = Mutex::new(vec![Hash::default(); chunk_count as usize]);
    let create_state =
        || (PatchDecoder::default(), vec![0; CHUNK_SIZE], vec![Vec::new(); chain_length]);
    // The stream's order decides which chunk a call gets, so the item's index is not used.
    let patch_next_chunk = |state: &mut (PatchDecoder, Vec<u8>, Vec<Vec<u8>>), _| {
        let (decoder, buffer, patches) = state;
        let Some(index) = reader.lock().read_chunk(patches)? else { return Ok(()) };
        let range = get_chunk_range(size, index);
        let bytes = &mut buffer[..(range.end - range.start) as usize];
        reference.read_unverified(range.start, bytes)?;
        (patches.iter().try_for_each(|patch| decoder.apply_patch(patch, bytes)))
            .map_err(|error| add_context(error, &format!("chunk {index}")))?;
        let hash = hash_chunk(size, index, bytes);
        hashes.lock()[index as usize] = hash;
        write_chunk(range.start, bytes)
    };
    let thread_count = thread_count.min(chunk_count.div_ceil(BATCH_LENGTH) as usize);
    map_in_parallel(thread_count, chunk_count as usize, create_state, patch_next_chunk)?;
    Ok(combine_chunk_hashes(&hashes.into_inner()))
}
